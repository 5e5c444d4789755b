"""The leader's choice of split members and noise, against the log's mirror of the charges."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from blindtune.coordinator.state.exposure import ExposureMirror
from blindtune.privacy.exposure import ExposureBalances, compute_noise_factors
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import plan_builder
from blindtune.protocol.messages import NO_IDS, SiteProfile
from blindtune.protocol.plan import PlanCohorts, StudyCatalog
from blindtune.protocol.plan_values import PlanValues
from blindtune.protocol.trial_table import TrialTable
from blindtune.schema.study import MAX_RUNG_COUNT
from tests.lying_coordinator.coordinator import create_terms
from tests.lying_coordinator.sites import create_roster

PROFILE = SiteProfile(SiteBudget(1.0, 1000, 0.2), 0)


class Leader:
    """Plans one study with a total noise of 0.2, at which a split member pays 0.25."""

    def __init__(self, site_count, cohort_size):
        self.roster, _ = create_roster(site_count, cohort_size, 0, group_size=4)
        self.dataset = self.roster.datasets[0]
        self.catalog, self.trials, self.mirror = StudyCatalog(), TrialTable(), ExposureMirror()
        self.catalog.add_study(create_terms(0))
        self.mirror.adopt_roster(self.roster)

    def get_balances(self):
        return self.mirror.get_balances("default", [PROFILE] * self.roster.site_count)

    def replace_trials(self, count):
        trials = self.trials
        trials.close_evaluations(trials.evaluation_ids, NO_IDS)
        ids = (trials.trial_limit + np.arange(count)) * MAX_RUNG_COUNT
        trials.add_trials(ids, np.zeros_like(ids), np.zeros(count), [1])
        trials.trial_limit += count
        return ids

    def plan_last_attempt(self, ids, sites, **changes):
        balances, ready = self.get_balances(), np.tile(sites, (len(ids), 1))
        cohorts = plan_builder.split_all_groups(self.dataset, ready, balances)
        plan = plan_builder.create_plan(
            1, sites, self.dataset, ids, np.zeros_like(ids), cohorts, 240, self.catalog, balances
        )
        plan = replace(plan, **changes)
        self.mirror.charge_plan(plan, self.roster, self.catalog, self.trials)
        return plan


def test_releases_that_are_too_noisy_to_use_spend_little_exposure():
    leader, survivors = Leader(24, 6), np.arange(24) % 4 == 0
    leader.plan_last_attempt(leader.replace_trials(200), survivors)
    remaining = leader.get_balances().remaining.min()
    leader.plan_last_attempt(leader.replace_trials(5000), survivors)
    assert leader.get_balances().remaining.min() > 0.95 * remaining


@pytest.mark.parametrize("cohort_size", [160, 60])
def test_exactly_k_sites_afford_16000_evaluations_in_each_of_three_outages(cohort_size):
    leader = Leader(240, cohort_size)
    survivors = np.random.default_rng(0).permutation(240) < cohort_size
    for _ in range(3):
        for ids in np.split(leader.replace_trials(16_000), 2):
            plan = leader.plan_last_attempt(ids, survivors)
            cohorts = PlanCohorts(plan, leader.roster)
            PlanValues(plan, cohorts, leader.catalog, np.zeros_like(ids))
            assert cohorts.meets_floors(cohorts.select_survivors(survivors))
            assert leader.get_balances().remaining.min() > 0.05


@settings(deadline=None, max_examples=60)
@given(
    st.lists(st.floats(1e-8, 1e12), min_size=1, max_size=4),
    st.floats(1e-3, 1e6),
    st.floats(1e-6, 1),
    st.floats(0, 1e6),
)
def test_no_plan_exhausts_a_budget(distinct_charges, budget, remaining_fraction, demand):
    charges = np.tile(distinct_charges, 2000)
    balances = ExposureBalances(np.array([budget]), np.array([budget * remaining_fraction]), demand)
    factors = compute_noise_factors(charges, np.ones((len(charges), 1), np.bool_), balances)
    assert (charges / factors**2).sum() < balances.remaining[0]


def test_noise_is_unchanged_for_half_a_budget_and_then_grows_linearly():
    balances = ExposureBalances(np.array([50.0]), np.array([50.0]))
    factors = compute_noise_factors(np.full(800, 0.25), np.ones((800, 1), np.bool_), balances)
    assert factors[[0, 99, 199, 399, 799]] == pytest.approx([1, 1, 2, 4, 8])


def test_expected_demand_raises_the_noise_from_the_first_release():
    balances = ExposureBalances(np.array([50.0]), np.array([50.0]), expected_demand=5000.0)
    factors = compute_noise_factors(np.array([0.25]), np.ones((1, 1), np.bool_), balances)
    assert factors == pytest.approx([10], rel=1e-3)


def test_whole_groups_come_first_and_then_the_sites_with_most_budget_left():
    ready = np.array([[1] * 8, [0] + [1] * 7, [0, 1, 1, 1, 0, 1, 1, 1]], np.bool_)
    balances = ExposureBalances(np.full(8, 50.0), np.array([50, 10, 30, 20, 50, 50, 50, 0.0]))
    cohorts = plan_builder.add_split_members(Leader(8, 6).dataset, ready, 6, balances)
    assert cohorts.groups.tolist() == [[True, True], [False, True], [False, False]]
    members = [np.flatnonzero(row).tolist() for row in cohorts.split_members]
    assert members == [[], [2, 3], [1, 2, 3, 5, 6]]


def test_an_evaluation_costs_the_maximum_over_its_attempts():
    leader = Leader(8, 6)
    ids = leader.replace_trials(1)
    for first_site, factor in ((0, 2.0), (2, 1.0), (1, 5.0)):
        leader.plan_last_attempt(ids, np.arange(8) >= first_site, noise_factors=np.array([factor]))
    assert leader.mirror.spent["default"] == pytest.approx([0.0625] * 2 + [0.25] * 6)
    statement = leader.mirror.create_statement(7, leader.roster, leader.trials)
    assert statement.evaluation_ids == ids
    assert statement.charges == pytest.approx([0.25])


def test_mirror_adopts_a_ledgers_charges_and_keeps_them_for_a_new_key():
    leader = Leader(8, 6)
    for amount in (7.0, 3.0):
        leader.mirror.record_profile(0, replace(PROFILE, spent_exposure={"default": amount}))
    first, *others = leader.roster.sites
    sites = (replace(first, revoked=True), *others, replace(first, identity_key=bytes(32)))
    leader.mirror.adopt_roster(replace(leader.roster, version=2, sites=sites))
    assert leader.mirror.get_site_spending(8) == {"default": 7.0}
