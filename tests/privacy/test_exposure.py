"""The leader's choice of split members and noise, against the log's mirror of the charges."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from blindtune.coordinator.state.exposure import ExposureMirror
from blindtune.privacy.exposure import (
    ExposureBalances,
    compute_noise_factors,
)
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import plan_builder
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.messages import NO_IDS, SiteProfile
from blindtune.protocol.plan import PlanCohorts, StudyCatalog
from blindtune.protocol.plan_values import PlanValues
from blindtune.protocol.trial_table import TrialTable
from blindtune.schema.study import MAX_RUNG_COUNT
from tests.lying_coordinator.coordinator import create_terms
from tests.lying_coordinator.sites import create_roster
from tests.studies.support import ScriptedCampaign

PROFILE = SiteProfile(SiteBudget(1.0, 1000, 0.2), 0)
BASE_CHARGE = (26 / 256 / 0.2) ** 2


class Leader:
    """Plans one study with a total noise of 0.2, at which the base weight costs `BASE_CHARGE`."""

    def __init__(self, site_count, cohort_size, site_weights=()):
        self.roster, _ = create_roster(site_count, cohort_size, 0, group_size=4)
        self.dataset = self.roster.datasets[0]
        self.catalog, self.trials, self.mirror = StudyCatalog(), TrialTable(), ExposureMirror()
        self.catalog.add_study(create_terms(0, site_weights=tuple(site_weights)))
        self.mirror.adopt_roster(self.roster)
        self.release_count = 0

    def get_balances(self):
        balances = self.mirror.get_balances("default", [PROFILE] * self.roster.site_count)
        return balances._replace(study_precision=self.release_count / 0.2**2)

    def check_plan(self, plan):
        studies = np.zeros_like(plan.evaluation_ids)
        return PlanValues(plan, PlanCohorts(plan, self.roster), self.catalog, studies)

    def replace_trials(self, count):
        trials = self.trials
        trials.close_evaluations(trials.evaluation_ids, NO_IDS)
        ids = (trials.trial_limit + np.arange(count)) * MAX_RUNG_COUNT
        trials.add_trials(ids, np.zeros_like(ids), np.zeros(count), [1])
        trials.trial_limit += count
        return ids

    def plan_last_attempt(self, ids, sites, **changes):
        ready = np.tile(sites, (len(ids), 1))
        cohorts = plan_builder.split_all_groups(self.dataset, ready, self.get_balances())
        return self._plan_cohorts(ids, sites, cohorts, 240, changes)

    def plan_first_attempt(self, ids, sites, margin=0, **changes):
        ready, size = np.tile(sites, (len(ids), 1)), self.roster.minimum_cohort_size + margin
        cohorts = plan_builder.add_split_members(self.dataset, ready, size, self.get_balances())
        return self._plan_cohorts(ids, sites, cohorts, margin, changes)

    def _plan_cohorts(self, ids, sites, cohorts, slack, changes):
        is_confirmation = np.full(len(ids), changes.pop("is_confirmation", False))
        plan = plan_builder.create_plan(
            1, sites, self.dataset, ids, np.zeros_like(ids), cohorts, slack, self.catalog,
            self.get_balances(), self.roster.minimum_cohort_size, is_confirmation,
        )  # fmt: skip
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


@pytest.mark.parametrize("cohort_size", [160, 60])
def test_each_of_three_short_outages_under_full_load_spends_under_5_percent(cohort_size):
    leader = Leader(240, cohort_size)
    survivors = np.random.default_rng(0).permutation(240) < cohort_size
    leader.release_count = 296_000
    for _ in range(3):
        remaining = leader.get_balances().remaining
        for _ in range(50):
            leader.plan_first_attempt(leader.replace_trials(200), np.ones(240, np.bool_))
        for ids in np.split(leader.replace_trials(16_000), 8):
            leader.plan_first_attempt(ids, survivors)
        assert (remaining - leader.get_balances().remaining).max() < 2.5


def test_noise_follows_the_split_rate_of_the_evaluations_own_members():
    balances = ExposureBalances(*np.full((2, 2), 50.0), 2500.0, np.array([0.0, 1.0]))
    factors = compute_noise_factors(np.full(2, 0.25), np.eye(2, dtype=np.bool_), balances)
    assert factors == pytest.approx([1, 10], rel=1e-3)


@pytest.mark.parametrize(("margin", "expected"), [(0, 1 / 1024), (4, 55 / 1024)])
def test_split_weight_is_the_lowest_that_is_safe_after_the_permitted_dropouts(margin, expected):
    leader, sites = Leader(24, 16), ~np.isin(np.arange(24), [0, 4, 8, 12])
    plan = leader.plan_first_attempt(leader.replace_trials(1), sites, margin)
    assert plan.split_weights == pytest.approx([expected])
    leader.check_plan(plan)
    with pytest.raises(RemoteProtocolError, match="split_weights"):
        leader.check_plan(replace(plan, split_weights=plan.split_weights - 1 / 1024))


def test_a_confirmation_has_the_lowest_split_weight_too():
    leader, sites = Leader(12, 8), ~np.isin(np.arange(12), [0, 4])
    plan = leader.plan_first_attempt(leader.replace_trials(1), sites, is_confirmation=True)
    assert plan.split_weights == 1 / 1024


def test_optional_members_are_outside_whole_groups_and_have_budget_to_spare():
    dataset, ready = Leader(8, 4).dataset, np.arange(8)[None] > 0
    balances = ExposureBalances(np.full(8, 50.0), np.array([50, 50, 37, 38, 50, 50, 50, 50.0]))
    cohorts = plan_builder.add_split_members(dataset, ready, 4, balances)
    cohorts = plan_builder.add_optional_members(dataset, cohorts, ready, balances)
    assert np.flatnonzero(cohorts.split_members).tolist() == [1, 3]


@settings(deadline=None, max_examples=60)
@given(
    st.lists(st.floats(1e-8, 1e12), min_size=1, max_size=4),
    st.floats(1e-3, 1e6),
    st.floats(1e-6, 1),
    st.floats(0, 1e6),
)
def test_no_plan_exhausts_a_budget(distinct_charges, budget, remaining_fraction, demand):
    charges = np.tile(distinct_charges, 2000)
    remaining = np.array([budget * remaining_fraction])
    balances = ExposureBalances(np.array([budget]), remaining, demand, split_rates=1.0)
    factors = compute_noise_factors(charges, np.ones((len(charges), 1), np.bool_), balances)
    assert (charges / factors**2).sum() < balances.remaining[0]


def test_noise_is_unchanged_for_half_a_budget_and_then_grows_linearly():
    balances = ExposureBalances(np.array([50.0]), np.array([50.0]))
    factors = compute_noise_factors(np.full(800, 0.25), np.ones((800, 1), np.bool_), balances)
    assert factors[[0, 99, 199, 399, 799]] == pytest.approx([1, 1, 2, 4, 8])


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
    assert leader.mirror.spent["default"] == pytest.approx(
        [BASE_CHARGE / 4] * 2 + [BASE_CHARGE] * 6
    )
    statement = leader.mirror.create_statement(7, leader.roster, leader.trials)
    assert statement.evaluation_ids == ids
    assert statement.charges == pytest.approx([BASE_CHARGE])


def test_mirror_adopts_a_ledgers_charges_and_keeps_them_for_a_new_key():
    leader = Leader(8, 6)
    for amount in (7.0, 3.0):
        leader.mirror.record_profile(0, replace(PROFILE, spent_exposure={"default": amount}))
    first, *others = leader.roster.sites
    sites = (replace(first, revoked=True), *others, replace(first, identity_key=bytes(32)))
    leader.mirror.adopt_roster(replace(leader.roster, version=2, sites=sites))
    assert leader.mirror.get_site_spending(8) == {"default": 7.0}


def test_the_last_releases_of_a_study_are_paced_like_its_first():
    campaign = ScriptedCampaign()
    state, study = campaign.state, campaign.create_study(total_noise=0.5)
    study.progress.release_count = 43
    balances = state.exposure.get_balances("default", state.profiles, [study])
    assert balances.study_precision == pytest.approx((30 + 10 + 4) / 0.5**2)
