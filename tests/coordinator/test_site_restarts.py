"""Sites that restart between a round's commit and its release, against the leader core."""

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.protocol.roster import build_roster
from blindtune.schema.study import Outcome, StudySpec
from blindtune.site.core.effects import SiteRules
from blindtune.site.core.state_machine import SiteCore
from blindtune.site.ledger.state import LedgerState

RULES = SiteRules(SiteBudget(1.0, 1000, 0.2), 1, lambda terms: None)
STUDY = StudySpec(
    name="study",
    trainer="constant",
    search_space={"x": {"type": "float", "low": 0.0, "high": 1.0}},
    trial_count=2,
    rung_epochs=(1,),
    total_noise=0.2,
    enqueued=({"x": 0.25}, {"x": 0.75}),
    deadline_base_seconds=1e6,
)


class Campaign:
    """Three sites with one training slot each, K = 2, and links without delay."""

    def __init__(self):
        self.keys = [Ed25519PrivateKey.generate() for _ in range(3)]
        public_keys = [key.public_key().public_bytes_raw() for key in self.keys]
        self.roster = build_roster("test", ["a", "b", "c"], public_keys)
        self.now, self.sites = 1.0, {}
        self.leader = LeaderCore(CampaignState(), self.roster, 1, self.now)
        for index in range(3):
            self.start_site(index, LedgerState())
        self.leader.execute_command(CreateStudy(STUDY), self.now)

    def start_site(self, index, ledger):
        self.sites[index] = SiteCore(self.roster, index, self.keys[index], RULES, ledger)
        self.leader.handle_connect(index)

    def replace_leader(self):
        self.leader = LeaderCore(self.leader.state, self.roster, self.leader.term + 1, self.now)
        for index, site in self.sites.items():
            site.handle_connect(0)
            self.leader.handle_connect(index)

    def run_until_event(self, event_type):
        """Return the next such event. The sites' responses to its step are not yet delivered."""
        for _ in range(2000):
            self.now += 0.05
            self._deliver_responses()
            effects = self.leader.run_step(self.now)
            for indices, message in effects.messages:
                for index in indices:
                    frame = messages.encode_message(message)
                    self.sites[index].handle_message(0, messages.decode_coordinator_message(frame))
            for payload in effects.payloads:
                if isinstance(event := records.decode_record(payload).event, event_type):
                    return event
        raise AssertionError(f"no {event_type} within 100 s of virtual time")

    def _deliver_responses(self):
        for index, site in self.sites.items():
            effects = site.collect_effects()
            for batch in effects.trainings:
                site.handle_results(batch.evaluation_ids, np.full(len(batch.evaluation_ids), 0.5))
            for _, message in effects.messages:
                self.leader.handle_message(index, message, self.now)


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("restarted_count", [1, 2])
def test_round_is_abandoned_as_soon_as_fewer_than_k_sites_hold_shares(
    restarted_count, has_failover
):
    campaign = Campaign()
    campaign.run_until_event(records.RoundCommitted)
    for index in range(restarted_count):
        campaign.start_site(index, campaign.sites[index].ledger)
    if has_failover:
        campaign.replace_leader()
    first = campaign.run_until_event(records.RoundReleased | records.EvaluationsClosed)
    if restarted_count == 1:
        assert isinstance(first, records.RoundReleased)
    else:
        assert first.outcome == Outcome.ABANDONED
    second = campaign.run_until_event(records.RoundReleased)
    assert second.evaluation_ids[0] > first.evaluation_ids[0]
