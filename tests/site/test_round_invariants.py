"""Random round requests to one site, with the invariants on which the proof of P0 and P1 rests."""

import os
import random

import pytest
from msgspec.structs import replace

from blindtune.protocol import messages
from blindtune.schema.study import Outcome
from blindtune.site.core.round_history import RoundHistory
from tests.lying_coordinator.coordinator import LyingCoordinator

SEED_COUNT = int(os.environ.get("BLINDTUNE_ADVERSARY_SEEDS", "100"))
STEP_COUNT = 30
SURVIVOR_SETS = ([0, 1, 2, 3], [1, 2, 3], [0, 2, 3])


class RequestSequence:
    """Sends site 0 of 4 the requests of conflicting plans. Each step concerns one of them."""

    def __init__(self, seed):
        self._rng = random.Random(seed)
        self._coordinator = coordinator = LyingCoordinator(4, 3, 1, seed=seed)
        self._site, self._evaluation_ids = coordinator.sites[0], coordinator.start_trials(2)
        self._round_ids = [coordinator.open_round(receivers=[1, 2]) for _ in range(3)]
        plans = [
            coordinator.create_plan(round_id, ids, [sites] * len(ids), sites, viewer=1)
            for round_id in self._round_ids
            for ids in (self._evaluation_ids[:1], self._evaluation_ids)
            for sites in SURVIVOR_SETS[:2]
        ]
        self._plans = self._rng.sample(plans, 4)
        self._submitted_plans, self._confirmed_plans, self._statements = [], [], {}
        self._survivors = []

    def run_steps(self):
        weights = {
            self._prepare_rounds: 6,
            self._send_plan: 4,
            self._send_late_plan: 1,
            self._call_witness: 2,
            self._send_commit: 9,
            self._end_round: 1.5,
            self._restart_site: 0.7,
            self._retain_rounds: 1,
            self._close_evaluation: 0.2,
        }
        for step in self._rng.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            plan, response_count = self._rng.choice(self._plans), len(self._site.responses)
            step(plan)
            for response in self._site.responses[response_count:]:
                if isinstance(response, messages.Submit):
                    self._check_submission(plan)
                elif isinstance(response, messages.Confirm | messages.SealedShares):
                    self._check_confirmation(plan, response)

    def _check_submission(self, plan):
        if plan not in self._submitted_plans:
            assert not any(has_overlap(plan, item) for item in self._confirmed_plans), "locked"
            self._submitted_plans.append(plan)

    def _check_confirmation(self, plan, response):
        statement = plan.digest, self._survivors
        assert self._statements.setdefault(plan.round_id, statement) == statement, "two statements"
        is_witness = isinstance(response, messages.Confirm) and response.signature
        assert is_witness or 0 not in self._survivors or plan in self._submitted_plans, "no proof"
        later_plans = [item for item in self._submitted_plans if item.round_id > plan.round_id]
        assert not any(has_overlap(plan, item) for item in later_plans), "superseded"
        self._confirmed_plans.append(plan)

    def _send_request(self, request):
        self._coordinator.send(request, [0])
        if not self._site.core.is_synchronized:
            self._coordinator.synchronize([0])

    def _create_shares(self, round_id):
        coordinator = self._coordinator
        escrows = coordinator.escrows[round_id, coordinator.table_digests[round_id]]
        shares = coordinator._create_shares(round_id, escrows | {0: escrows[1]}, 0)
        is_complete = self._rng.random() < 0.9
        return shares if is_complete else replace(shares, senders=coordinator.encode_sites([0, 1]))

    def _prepare_rounds(self, plan):
        for round_id in [*self._round_ids[: self._rng.randrange(3)], plan.round_id]:
            self._send_request(messages.Open(round_id, self._coordinator._tables[round_id]))
            if self._rng.random() < 0.7:
                self._send_request(self._create_shares(round_id))
        if self._rng.random() < 0.5:
            self._send_plan(plan)

    def _send_plan(self, plan):
        self._send_request(plan)

    def _send_late_plan(self, plan):
        sessions = self._coordinator._tables[plan.round_id]
        shares = self._create_shares(plan.round_id)
        self._send_request(self._coordinator.create_late_plan(plan, sessions, shares))

    def _call_witness(self, plan):
        self._send_request(self._coordinator.create_late_plan(plan))

    def _send_commit(self, plan):
        self._survivors = self._rng.choice(SURVIVOR_SETS)
        bitmap, is_sealed = (
            self._coordinator.encode_sites(self._survivors),
            self._rng.random() < 0.3,
        )
        self._send_request(messages.Commit(plan.round_id, plan.digest, bitmap, is_sealed))

    def _end_round(self, plan):
        self._send_request(self._coordinator.create_update(ended_round_ids=[plan.round_id]))

    def _restart_site(self, _):
        self._coordinator.restart_sites([0])

    def _retain_rounds(self, _):
        round_ids = self._rng.sample(self._round_ids, self._rng.randrange(4))
        self._coordinator.synchronize([0], active_round_ids=round_ids)

    def _close_evaluation(self, _):
        evaluation_id = self._rng.choice(self._evaluation_ids)
        self._coordinator.close_evaluation(evaluation_id, Outcome.ABANDONED, receivers=[0])


def has_overlap(plan, other_plan):
    return not set(plan.evaluation_ids).isdisjoint(other_plan.evaluation_ids)


def run_sequences(seed_count):
    for seed in range(seed_count):
        RequestSequence(seed).run_steps()


def test_a_site_confirms_one_statement_per_round_and_no_superseded_plan():
    run_sequences(SEED_COUNT)


def test_a_site_that_forgets_its_ended_rounds_confirms_two_statements(monkeypatch):
    monkeypatch.setattr(RoundHistory, "has_opened", lambda *_: False)
    with pytest.raises(AssertionError, match="two statements"):
        run_sequences(2000)
