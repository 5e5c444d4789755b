"""A seeded coordinator that interleaves rounds and sends each site its own version of them."""

import os
import random

import pytest
from msgspec.structs import replace

from blindtune.schema.study import Outcome
from tests.lying_coordinator.attacks import ATTACKS
from tests.lying_coordinator.coordinator import LyingCoordinator, create_terms
from tests.lying_coordinator.rank import find_computable_sums, find_violations

# Values of n, K, c and the group size, with 2K = n + c + 1 or n + c + 2.
SAFE_ROSTERS = [(7, 5, 2, 1), (6, 4, 1, 1), (5, 3, 0, 1), (8, 5, 1, 2)]
STEP_COUNT = 25
SEED_COUNT = int(os.environ.get("BLINDTUNE_ADVERSARY_SEEDS", "100"))


class RandomAdversary:
    def __init__(self, seed, roster_settings):
        self._rng, self._threshold_rng = random.Random(seed), random.Random(seed)
        self.coordinator = LyingCoordinator(
            *roster_settings, seed=seed, rho_budget=4e-5, exposure_budget=50.0
        )
        self._evaluation_ids = self.coordinator.start_trials(2, studies=[create_terms(1, 100.0)])
        self._round_ids, self._plans = [self.coordinator.open_round()], []

    def run_steps(self):
        weights = {
            self._open_round: 2,
            self._send_plan: 6,
            self._finish_round: 6,
            self._replay_message: 2,
            self._restart_site: 0.5,
            self._close_evaluation: 1,
            self._start_trial: 1,
        }
        for step in self._rng.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            self.coordinator.share_threshold = self._threshold_rng.choice([0, 0, 1, 3, 4, 5, 9])
            step()
            sites = self.coordinator.sites
            self.coordinator.synchronize([i for i in sites if not sites[i].core.is_synchronized])
        return self.coordinator

    def _choose_sites(self, candidates=None):
        """Return the colluders, and usually just enough or all of the honest candidates."""
        coordinator = self.coordinator
        honest = [index for index in candidates or coordinator.honest if index in coordinator.sites]
        needed = coordinator.roster.minimum_cohort_size - len(coordinator.colluders)
        count = self._rng.choice([1, needed - 1, *[needed, len(honest)] * 4])
        return sorted(self._rng.sample(honest, min(count, len(honest)))) + coordinator.colluders

    def _open_round(self):
        round_id = self._rng.choice([None, None, self._rng.choice(self._round_ids)])
        self._round_ids.append(self.coordinator.open_round(round_id))

    def _send_plan(self):
        rng, coordinator = self._rng, self.coordinator
        if rng.random() < 0.7:
            self._round_ids.append(coordinator.open_round())
        evaluation_ids = sorted(rng.sample(self._evaluation_ids[-3:], rng.choice([1, 1, 2])))
        participants = rng.choice([None, self._choose_sites()])
        plan = coordinator.create_plan(
            rng.choice(self._round_ids[-1:] * 5 + self._round_ids),
            evaluation_ids,
            [self._choose_sites(participants) for _ in evaluation_ids],
            participants,
            viewer=rng.choice(coordinator.honest),
            slack=rng.choice([0, 1, 100]),
            split_sites=[] if rng.random() < 0.7 else coordinator.everyone,
        )
        coordinator.send_plan(plan, rng.choice([participants, self._choose_sites()]))
        self._plans.append(plan)

    def _finish_round(self):
        if self._plans:
            rng, plan = self._rng, self._rng.choice(self._plans[-3:])
            submitters = sorted(self.coordinator.signatures[plan.digest])
            for _ in range(rng.choice([1, 2])):
                choices = [submitters, self._choose_sites(submitters), self._choose_sites()]
                receivers = rng.choice([None, submitters, self._choose_sites()])
                self.coordinator.finish_round(plan, rng.choice(choices), receivers)

    def _replay_message(self):
        site = self._rng.choice(list(self.coordinator.sites.values()))
        self.coordinator.send(self._rng.choice(site.received), self._choose_sites())

    def _restart_site(self):
        self.coordinator.restart_sites([self._rng.choice(self.coordinator.honest)])

    def _close_evaluation(self):
        evaluation_id = self._rng.choice(self._evaluation_ids)
        opened_ids = self._rng.choice([[], [evaluation_id], [evaluation_id | 1]])
        outcome = self._rng.choice(list(Outcome))
        self.coordinator.close_evaluation(evaluation_id, outcome, opened_ids, self._choose_sites())
        self._evaluation_ids += set(opened_ids) - set(self._evaluation_ids)

    def _start_trial(self):
        rng, coordinator = self._rng, self.coordinator
        update = coordinator.create_trials()
        self._evaluation_ids += update.opened_ids.tolist()
        if rng.random() < 0.3:
            coordinator.synchronize(
                update=update,
                charged_ids=update.opened_ids,
                rho_accounts={"default": {rng.choice([-1, 1]): 1e-6}},
            )
        else:
            coordinator.send(update, rng.choice([None, self._choose_sites()]))
            coordinator.send(replace(update, codes=update.codes / 2))


class LatePlanAdversary(RandomAdversary):
    """Also sends late plans, with and without shares, and seed requests."""

    def _send_plan(self):
        rng, coordinator = self._rng, self.coordinator
        if rng.random() < 0.3:
            super()._send_plan()
            return
        honest_count = coordinator.roster.minimum_cohort_size - len(coordinator.colluders)
        cohort = sorted(rng.sample(coordinator.honest, honest_count)) + coordinator.colluders
        self._round_ids.append(coordinator.open_round(receivers=rng.choice([None, cohort])))
        evaluation_ids = [rng.choice(self._evaluation_ids[-2:])]
        plan = coordinator.create_plan(
            self._round_ids[-1], evaluation_ids, [cohort], cohort, split_sites=cohort
        )
        coordinator.send_plan(plan, cohort)
        self._plans.append(plan)

    def _finish_round(self):
        rng, coordinator = self._rng, self.coordinator
        if not self._plans or rng.random() < 0.3:
            super()._finish_round()
            return
        plan, receivers = rng.choice(self._plans[-3:]), rng.choice([None, self._choose_sites()])
        witnesses = rng.choice([[], self._choose_sites(), coordinator.honest])
        coordinator.send(coordinator.create_late_plan(plan), witnesses)
        coordinator.send_late_plan(plan, receivers)
        coordinator.finish_round(plan, sorted(coordinator.signatures[plan.digest]), receivers)
        coordinator.request_seeds(rng.choice(self._plans[-3:]))
        if rng.random() < 0.3:
            update = coordinator.create_update(ended_round_ids=[plan.round_id])
            coordinator.send(update, self._choose_sites())


def iterate_runs(roster_settings, seed_count=2000, adversary_type=RandomAdversary):
    for seed in range(seed_count):
        yield seed, adversary_type(seed, roster_settings[seed % len(roster_settings)]).run_steps()


def test_late_plan_adversary_breaks_no_promise():
    sum_count = 0
    for seed, coordinator in iterate_runs(SAFE_ROSTERS, SEED_COUNT // 4, LatePlanAdversary):
        assert find_violations(coordinator) == set(), f"seed {seed}"
        sum_count += len(find_computable_sums(coordinator))
    assert sum_count > SEED_COUNT / 4


def test_late_plan_adversary_wins_when_sites_forget_their_contributions(monkeypatch):
    ATTACKS["send_a_late_plan_after_its_retry_has_ended"].removals[0][0][0].apply(monkeypatch)
    runs = iterate_runs([(5, 3, 0, 1)], adversary_type=LatePlanAdversary)
    assert any(find_violations(coordinator) for _, coordinator in runs)


def test_random_adversary_breaks_no_promise():
    sum_count = 0
    for seed, coordinator in iterate_runs(SAFE_ROSTERS, SEED_COUNT):
        assert find_violations(coordinator) == set(), f"seed {seed}"
        sum_count += len(find_computable_sums(coordinator))
    assert sum_count > SEED_COUNT / 2


def test_random_adversary_wins_when_quorums_need_not_intersect():
    assert any(find_violations(coordinator) for _, coordinator in iterate_runs([(6, 3, 1, 1)]))


@pytest.mark.parametrize(
    "attack_name",
    [
        "retry_without_one_site",
        "finish_a_round_after_its_retry",
        "commit_one_honest_survivor",
        "alter_settings_for_one_site",
    ],
)
def test_random_adversary_wins_when_a_rule_is_removed(attack_name, monkeypatch):
    for mutation in ATTACKS[attack_name].removals[0][0]:
        mutation.apply(monkeypatch)
    assert any(find_violations(coordinator) for _, coordinator in iterate_runs(SAFE_ROSTERS))
