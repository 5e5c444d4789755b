"""Real leader and site cores in virtual time, with a filter on the messages of the sites."""

import numpy as np

from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.fixed_point import SCALE
from blindtune.protocol import messages, records
from blindtune.protocol.bitmaps import decode_bitmap
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.schema.study import StudySpec
from tests.lying_coordinator.sites import ObservedSite, create_roster

STEP_SECONDS = 0.1
DEADLINE_SECONDS = 100.0
STUDY = StudySpec(
    name="study",
    trainer="t",
    trainer_version="any",
    search_space={
        "x": {"type": "float", "low": 0.001, "high": 1.0, "log": True},
        "y": {"type": "categorical", "choices": ["a", "b"]},
        "z": {"type": "int", "low": 1, "high": 5, "when": {"y": ["a"]}},
    },
    trial_count=4,
    concurrent_trials=2,
    rung_epochs=(1, 3),
    total_noise=0.2,
    sampler="random",
    enqueued=({"x": 0.25, "y": "a", "z": 2}, *({"x": x, "y": "b"} for x in (0.5, 0.75, 1.0))),
    deadline_base_seconds=DEADLINE_SECONDS,
    deadline_cost_factor=0,
)


class Campaign:
    """Five sites. `filter_message(site_index, message)` returns what the leader gets."""

    def __init__(self, filter_message=lambda site_index, message: [message], minimum_cohort_size=3):
        self.filter_message = filter_message
        self.roster, keys = create_roster(5, minimum_cohort_size, 0)
        self.sites = {i: ObservedSite(self.roster, i, key, 0) for i, key in enumerate(keys)}
        self.now, self.term, self.payloads, self.disconnected_indices = 1.0, 0, [], set()
        self.elect_leader()
        self.leader.execute_command(CreateStudy(STUDY), self.now)

    def replay_log(self):
        state = CampaignState()
        for payload in self.payloads:
            state.apply_payload(payload)
        return state

    def elect_leader(self):
        self.term += 1
        self._worker = ProposalWorker()
        self.leader = LeaderCore(self.replay_log(), self.roster, self.term, self.now)
        for index in self.sites:
            self.reconnect_site(index)

    def reconnect_site(self, index):
        self.sites[index].core.handle_connect(0)
        self.leader.handle_connect(index)

    def get_records(self, event_type):
        decoded = map(records.decode_record, self.payloads)
        return [record for record in decoded if isinstance(record.event, event_type)]

    def get_events(self, event_type):
        return [record.event for record in self.get_records(event_type)]

    def deliver_message(self, index, message):
        try:
            decoded = messages.decode_site_message(messages.encode_message(message))
            self.leader.handle_message(index, decoded, self.now)
        except RemoteProtocolError:
            self.disconnected_indices.add(index)
            self.reconnect_site(index)

    def run_step(self):
        """Return the logged events. Time passes faster while no message is sent."""
        effects = self.leader.run_step(self.now)
        self.payloads += effects.payloads
        self.now += STEP_SECONDS if effects.messages else 5 * STEP_SECONDS
        for request in effects.proposal_requests:
            self.leader.handle_proposals(self._worker.answer_request(request))
        for indices, message in effects.messages:
            for index in indices:
                for response in self.sites[index].receive_message(message):
                    for filtered in self.filter_message(index, response):
                        self.deliver_message(index, filtered)
        return [records.decode_record(payload).event for payload in effects.payloads]

    def run_until_event(self, event_type):
        for _ in range(3000):
            if any(isinstance(event, event_type) for event in self.run_step()):
                return
        raise AssertionError(f"no {event_type} within 3000 steps")

    def compute_expected_totals(self, release):
        """Return the sums of the survivors' scores and noise, from the sites' own records."""
        (commit,) = [
            event
            for event in self.get_events(records.RoundCommitted)
            if event.round_id == release.round_id
        ]
        survivors = decode_bitmap(commit.survivors, self.roster.site_count)
        totals = dict.fromkeys(release.evaluation_ids.tolist(), 0)
        for index in np.flatnonzero(survivors):
            site = self.sites[index]
            (submission,) = [s for s in site.submissions if s.plan.round_id == release.round_id]
            for position, evaluation_id in enumerate(submission.plan.evaluation_ids.tolist()):
                if submission.is_member[position] and evaluation_id in totals:
                    score = round(site.trainings[evaluation_id].score * SCALE)
                    totals[evaluation_id] += score + int(submission.noise[position])
        return list(totals.values())
