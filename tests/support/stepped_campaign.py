"""Real leader and site cores, whose trainings, disks, policies and log the test controls."""

import dataclasses
import random
from contextlib import closing

import numpy as np

from blindtune.audit.verification import audit_log
from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.roster_changes import change_roster
from blindtune.site.core.effects import SiteRules
from blindtune.site.core.state_machine import SiteCore
from blindtune.site.ledger import entries
from blindtune.site.ledger.file import LedgerFile
from blindtune.site.ledger.store import create_ledger_owner
from blindtune.store.log_file import LogFile, chain_payloads
from tests.deterministic.scenario import build_study_spec
from tests.lying_coordinator.sites import create_roster, replay_ledger

TOTAL_NOISE = 0.2
RECORD_COUNT = 100


def compute_rho(record_count=RECORD_COUNT):
    return 0.5 / (TOTAL_NOISE * record_count) ** 2


class Agent:
    """A data directory, a policy and a process.

    Attributes:
        running: The study index of each unfinished training, by evaluation id.
        revealed_rho: By evaluation id, the highest cost of a submitted score or a failure.
        retry_rho: The cost of all attempts that followed a failed retry.
        violation: Why the policy declines every study, if it does.
        rule_fields: They replace those of its `SiteRules`.
    """

    def __init__(self, campaign, index, record_count=RECORD_COUNT, rho_budget=1.0):
        self._campaign, self.index = campaign, index
        self.record_count, self.rho_budget = record_count, rho_budget
        self.payloads, self.alarms, self.notices = [], [], []
        self.revealed_rho, self.retry_rho, self.violation = {}, 0.0, None
        self.rule_fields = {}
        self.restart_process()

    def restart_process(self):
        campaign, budget = self._campaign, SiteBudget(self.rho_budget, self.record_count, 0.0)
        checkpoint = replay_ledger(self.payloads).create_checkpoint()
        self.running, datasets = {}, {"default": messages.DatasetProfile(budget)}
        rules = SiteRules(None, 0, lambda terms: self.violation, datasets)
        self.core = SiteCore(
            campaign.roster,
            self.index,
            campaign.keys[self.index],
            dataclasses.replace(rules, **self.rule_fields),
            replay_ledger([entries.encode_entry(checkpoint)]),
            campaign.rng.randbytes,
            np.zeros_like,
            get_time=lambda: campaign.now,
        )

    @property
    def spent_rho(self):
        return self.core.ledger.spent_units / 2**80

    def finish_trainings(self):
        ids, self.running = np.array(sorted(self.running), np.int64), {}
        # The score names its record count, also in a copy of the ledger.
        self.core.handle_results(ids, np.full(len(ids), 1 / self.record_count))

    def fail_attempts(self):
        for evaluation_id, study_index in self.running.items():
            self.core.handle_failed_attempt(study_index, evaluation_id, False)
            self._reveal_evaluation(evaluation_id, self.record_count)

    def fail_retries(self):
        """Fail each retry in an outage. A further attempt costs as much as an evaluation."""
        for evaluation_id in list(self.running):
            self.core.handle_failed_retry(evaluation_id)
            del self.running[evaluation_id]
            if self.core.charge_retry(evaluation_id):
                self.retry_rho += compute_rho(self.record_count)
                self.core.handle_interruptions(np.array([evaluation_id]))
            else:
                self.core.handle_failures(np.array([evaluation_id]))

    def _reveal_evaluation(self, evaluation_id, record_count):
        """A score from before a policy edit costs at least what the current policy declares."""
        earlier_rho = self.revealed_rho.get(evaluation_id, 0)
        self.revealed_rho[evaluation_id] = max(
            earlier_rho, compute_rho(min(record_count, self.record_count))
        )

    def collect_messages(self):
        effects, trials = self.core.collect_effects(), self.core.ledger.trials
        for evaluation_id in self.core.collect_cancelled_ids().tolist():
            self.running.pop(evaluation_id, None)
        self.payloads += map(entries.encode_entry, effects.entries)
        self.alarms += effects.alarms
        self.notices += effects.notices
        for entry in effects.entries:
            if isinstance(entry, entries.PlanAccepted) and entry.has_submitted:
                for row in trials.find_rows(entry.cohort_evaluation_ids):
                    self._reveal_evaluation(
                        int(trials.evaluation_ids[row]), 1 / trials.score.item(row)
                    )
        for batch in effects.trainings:
            self.running |= dict.fromkeys(batch.evaluation_ids.tolist(), batch.terms.index)
        encoded = (messages.encode_message(message) for _, message in effects.messages)
        return list(map(messages.decode_site_message, encoded))


class SteppedCampaign:
    """Sites in pairs. `agents` has the connected ones by site index, and `sites` all."""

    def __init__(self, site_count=6, minimum_cohort_size=4, dataset_names=(), group_size=2):
        pairs = [[index, index + 1] for index in range(0, site_count, 2)]
        self.roster, self.keys = create_roster(
            site_count,
            minimum_cohort_size,
            0,
            group_size=group_size,
            dataset_groups=dict.fromkeys(dataset_names, pairs) or None,
        )
        self.rng, self.now, self.term, self.payloads = random.Random(0), 1.0, 0, []
        self.sites = [Agent(self, index) for index in range(site_count)]
        self.agents = dict(enumerate(self.sites))
        self.elect_leader()
        self.run_steps(3)

    @property
    def state(self):
        return self.leader.state

    def elect_leader(self):
        state = CampaignState()
        for payload in self.payloads:
            state.apply_payload(payload)
        self.term, self._worker = self.term + 1, ProposalWorker()
        self.leader = LeaderCore(state, self.roster, self.term, self.now)
        for agent in list(self.agents.values()):
            self.connect_agent(agent)

    def connect_agent(self, agent):
        self.agents[agent.index] = agent
        agent.core.handle_connect(0)
        self.leader.handle_connect(agent.index)

    def disconnect_site(self, index):
        if agent := self.agents.pop(index, None):
            agent.core.handle_disconnect(0)
            self.leader.handle_disconnect(index)

    def restart_agent(self, agent, **attributes):
        vars(agent).update(attributes)
        agent.restart_process()
        self.connect_agent(agent)

    def change_roster(self, **changes):
        """Restart the leader and the connected sites with the next roster."""
        self.roster = change_roster(self.roster, **changes)
        self.agents = {i: item for i, item in self.agents.items() if self.roster.active_mask[i]}
        for agent in self.agents.values():
            agent.restart_process()
        self.elect_leader()

    def replace_site_key(self, agent):
        """The agent keeps its ledger, and has yet to connect with its new roster entry."""
        index, name = self.roster.site_count, self.roster.sites[agent.index].name
        larger, self.keys = create_roster(index + 1, self.roster.minimum_cohort_size, 0)
        added_keys = {name: larger.sites[index].identity_key}
        self.change_roster(revoked_indices=[agent.index], added_keys=added_keys)
        agent.index = index
        agent.restart_process()

    def restore_log(self, backup, has_marker=True):
        """Without the marker of `log restore`, it stands for a disk that was rolled back.

        The check of the sites has then passed, as it does if their ledgers were restored too.
        """
        rollback_events = [records.RollbackSuspected(), records.RollbackExcluded()]
        events = [records.LogRestored()] if has_marker else rollback_events
        self.payloads = backup + [records.encode_record(self.now, event) for event in events]
        self.change_roster()

    def create_study(self, name="study", **fields):
        defaults = {"total_noise": TOTAL_NOISE, "deadline_base_seconds": 600.0, "rung_epochs": (1,)}
        self.execute_command(CreateStudy(build_study_spec(name, **defaults | fields)))

    def execute_command(self, command):
        self.leader.execute_command(command, self.now)
        self.run_steps(1, is_training=False)

    def run_steps(self, count, is_training=True):
        for _ in range(count):
            for agent in list(self.agents.values()):
                if is_training:
                    agent.finish_trainings()
                self._deliver_responses(agent)
            effects = self.leader.run_step(self.now)
            self.payloads += effects.payloads
            self.now += 0.2
            for request in effects.proposal_requests:
                self.leader.handle_proposals(self._worker.answer_request(request))
            for indices, message in effects.messages:
                for index in filter(self.agents.__contains__, indices):
                    self._deliver_message(self.agents[index], messages.encode_message(message))

    def _deliver_message(self, agent, payload):
        try:
            agent.core.handle_message(0, messages.decode_coordinator_message(payload))
        except RemoteProtocolError:
            self.disconnect_site(agent.index)
            self.connect_agent(agent)
        self._deliver_responses(agent)

    def _deliver_responses(self, agent):
        for message in agent.collect_messages():
            self.leader.handle_message(agent.index, message, self.now)

    def run_until(self, is_reached, is_training=True):
        for _ in range(2000):
            if is_reached():
                return
            self.run_steps(1, is_training)
        raise AssertionError("the condition is false after 2000 steps")

    def run_to_end(self):
        self.run_until(lambda: all(study.is_settled for study in self.state.studies))
        self.run_steps(8)

    def run_audit(self, agent, directory, **options):
        log_path, ledger_path = directory / "log.sqlite", directory / "ledger.sqlite"
        with closing(LogFile(log_path, is_writable=True)) as log:
            log.insert_entries(chain_payloads(GENESIS_HASH, 1, self.payloads))
        with LedgerFile(ledger_path, create_ledger_owner(self.roster, agent.index)) as file:
            file.append_entries(agent.payloads, is_durable=False)
        return audit_log(log_path, ledger_path, **options)
