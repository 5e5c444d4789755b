import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from blindtune.metrics.catalog import count_effective_records
from blindtune.privacy.accounting import compute_evaluation_rho, compute_rho_budget
from blindtune.privacy.planner import (
    SiteBudget,
    compute_evaluation_counts,
    count_confirmations,
    plan_rungs,
    plan_study,
)
from blindtune.schema.study import MAX_TOTAL_NOISE, StudySpec

SCALE = 2**24
COUNTS = [5000, 1667, 556, 186]
GROUP_INDICES = np.arange(240) // 4


def create_budget(epsilon=3.0, records=2000, floor=0.2):
    return SiteBudget(compute_rho_budget(epsilon, 1e-6), records, floor)


def create_spec(**fields):
    space = {"rate": {"type": "float", "low": 0, "high": 1}}
    defaults = {"trial_count": 5000, "budget_fraction": 1 / 40}
    return StudySpec(name="chest", trainer="chest", search_space=space, **defaults | fields)


def plan_total_noise(budgets, counts, fraction, cohort_size):
    counts = np.maximum(counts, 1).astype(np.float64)
    return tuple(plan_rungs(budgets, counts, fraction, cohort_size)[0].tolist())


def plan_noise(budgets, fraction=1 / 40):
    return plan_total_noise(budgets, COUNTS, fraction, 160)


def compute_spent_fraction(budget, noise, counts=COUNTS, weight=1.0, metric=None):
    record_count = count_effective_records(metric, budget)
    costs = [compute_evaluation_rho(value, record_count, weight, SCALE) for value in noise]
    return np.dot(costs, counts) / budget.rho_budget


@pytest.mark.parametrize("floor", [0.0, 0.2, 0.4])
def test_study_spends_its_share_with_less_noise_on_higher_rungs(floor):
    budget = create_budget(floor=floor)
    noise = plan_noise([budget] * 240)
    assert compute_spent_fraction(budget, noise) == pytest.approx(1 / 40, rel=1e-5)
    assert noise[0] > noise[1] >= noise[2] >= noise[3] >= floor


@pytest.mark.parametrize(
    ("counts", "concurrent_trials", "records", "least_trials", "most_trials"),
    [
        (COUNTS, 16, 2000, 5500, 5500),
        (COUNTS, 400, 2000, 5800, 5800),
        ([30, 10, 4, 2], 100, 20, 90, 90),
        ([30, 10, 4, 2], 16, 2000, 1400, 1500),
    ],
)
def test_share_pays_for_replacement_trials_and_no_more(
    counts, concurrent_trials, records, least_trials, most_trials
):
    budget = create_budget(records=records)
    spec = create_spec(trial_count=counts[0], concurrent_trials=concurrent_trials)
    assert compute_evaluation_counts(spec) == counts
    plan = plan_study(spec, [budget] * 240, GROUP_INDICES, 160)
    higher_counts = [*counts[1:-1], counts[-1] + count_confirmations(spec)]
    precisions = np.array(plan.total_noise) ** -2.0
    paid_count = int(
        (plan.precision_budget - precisions[1:] @ higher_counts) / precisions[0] + 1e-6
    )
    within, beyond = (
        compute_spent_fraction(budget, plan.total_noise, [trial_count, *higher_counts])
        for trial_count in (paid_count, paid_count + 1)
    )
    assert least_trials <= paid_count <= most_trials
    assert within <= 1 / 40 < beyond


def test_ample_budget_gives_the_highest_floor():
    budgets = [create_budget()] * 239 + [create_budget(floor=0.3)]
    assert plan_noise(budgets, fraction=1.0) == (0.3,) * 4


@pytest.mark.parametrize("small_count", [1, 24, 120])
@pytest.mark.parametrize("record_cap", [None, 1000])
def test_small_sites_last_to_the_end(small_count, record_cap):
    small = create_budget(records=200)
    budgets = [small] * small_count + [create_budget(records=5000)] * (240 - small_count)
    plan = plan_study(create_spec(record_cap=record_cap), budgets, GROUP_INDICES, 160)
    weight = plan.site_weights[0] if record_cap else 1
    spent_fraction = compute_spent_fraction(small, [1.0], [plan.precision_budget], weight)
    assert 0.99 / 40 < spent_fraction <= 1 / 40


def test_record_cap_sets_the_noise_in_place_of_the_smallest_site():
    budgets = [create_budget(records=int(count)) for count in np.geomspace(200, 5000, 240)]
    expected = plan_study(create_spec(), [create_budget(records=1000)] * 240, GROUP_INDICES, 160)
    plan = plan_study(create_spec(record_cap=1000), budgets, GROUP_INDICES, 160)
    assert plan.total_noise == pytest.approx(expected.total_noise, rel=1.1e-3)


def test_record_cap_counts_validation_records_whatever_the_metric():
    budgets = [SiteBudget(1.0, 4000, 0.2, count, 4000 - count) for count in [200] * 4 + [1000] * 4]
    plan = plan_study(create_spec(metric="auc", record_cap=2000), budgets, GROUP_INDICES[:8], 6)
    assert plan.site_weights == (1.0,) * 8


@pytest.mark.parametrize("fields", [{"record_cap": 2000}, {"metric": "auc"}])
def test_weights_do_not_distinguish_similar_record_counts(fields):
    def plan_weights(small_count):
        counts = [small_count] + [2000] * 7
        budgets = [SiteBudget(0.01, count, 0.001, count // 2, count // 2) for count in counts]
        return plan_study(create_spec(**fields), budgets, GROUP_INDICES[:8], 6).site_weights

    assert plan_weights(1200) == plan_weights(1298) == (0.6,) * 4 + (1.0,) * 4


def test_a_constraint_keeps_the_weights_equal():
    sizes = np.geomspace(100, 5000, 12).astype(int).tolist()
    budgets = [SiteBudget(compute_rho_budget(3, 1e-6), n, 0.2, n // 10, n // 2) for n in sizes]
    for constraints in ((), ("accuracy >= 0.5",)):
        spec = create_spec(metric="auc", constraints=constraints, trial_count=12)
        weights = plan_study(spec, budgets, GROUP_INDICES[:12], 8).site_weights
        assert (min(weights, default=1) == 1) == bool(constraints)


def test_class_weights_lower_the_noise_and_no_reported_metric_costs_more_than_a_last_rung():
    rho = compute_rho_budget(3, 1e-6)
    sizes = np.geomspace(100, 5000, 12).astype(int).tolist()
    budgets = [SiteBudget(rho, size, 0.2, size // 10, size // 2) for size in sizes]
    spec = create_spec(
        metric="auc", reported_metrics=("sensitivity",), trial_count=12, budget_fraction=1.0
    )
    plan = plan_study(spec, budgets, GROUP_INDICES[:12], 8)
    assert plan.total_noise[-1] / sum(plan.site_weights) < 0.04
    for budget, weight in zip(budgets, plan.site_weights, strict=True):
        assert compute_spent_fraction(budget, [1.0], [plan.precision_budget], weight, "auc") <= 1
        last_rung = compute_spent_fraction(budget, plan.total_noise[-1:], [1], weight, "auc")
        reported = compute_spent_fraction(budget, plan.reported_noise, [1], weight, "sensitivity")
        assert reported <= last_rung * (1 + 1e-4)


def test_reported_metrics_use_the_budget_that_the_noise_floor_leaves():
    budget = SiteBudget(compute_rho_budget(8, 1e-6), 2000, 0.2, 400, 1600)
    spec = create_spec(
        metric="accuracy", reported_metrics=("sensitivity",), trial_count=30, budget_fraction=0.1
    )
    plan = plan_study(spec, [budget] * 8, GROUP_INDICES[:8], 6)
    assert (plan.total_noise[-1], *plan.reported_noise) == (0.2, 0.2)
    assert compute_spent_fraction(budget, plan.reported_noise, [1], 1, "sensitivity") < 0.01


@pytest.mark.parametrize(
    "outlier",
    [
        create_budget(epsilon=0.0),
        create_budget(epsilon=0.3),
        create_budget(records=10),
        create_budget(floor=50.0),
        SiteBudget(5e-324, 2000, 0.2),
        SiteBudget(math.nan, 2000, 0.2),
        SiteBudget(math.inf, 0, math.nan),
    ],
)
def test_a_few_outliers_do_not_change_the_noise(outlier):
    regular = create_budget()
    assert plan_noise([outlier] * 20 + [regular] * 220) == plan_noise([regular] * 240)


@pytest.mark.parametrize(("epsilon", "count"), [(1.0, 1), (0.3, 41)])
def test_lower_budgets_are_planned_for_if_moderate_or_needed_for_the_cohort(epsilon, count):
    low = create_budget(epsilon)
    assert plan_noise([low] * count + [create_budget()] * (240 - count)) == plan_noise([low] * 240)


@pytest.mark.parametrize("budgets", [[], [create_budget(epsilon=0.0)] * 240])
def test_without_any_budget_the_noise_is_the_maximum(budgets):
    assert plan_noise(budgets) == (MAX_TOTAL_NOISE,) * 4


@given(
    st.lists(
        st.builds(SiteBudget, st.floats(1e-3, 1e9), st.integers(1, 10**12), st.floats(0, 10)),
        min_size=2,
        max_size=12,
    ),
    st.lists(st.integers(1, 10**4), min_size=1, max_size=8),
    st.floats(1e-2, 1),
)
def test_at_least_a_cohort_of_sites_can_finish_the_study(budgets, counts, fraction):
    cohort_size = math.ceil(2 * len(budgets) / 3)
    noise = plan_total_noise(budgets, counts, fraction, cohort_size)
    can_finish = [
        min(noise) >= budget.minimum_total_noise
        and compute_spent_fraction(budget, noise, counts) <= fraction
        for budget in budgets
    ]
    assert 0 < min(noise) <= max(noise) <= MAX_TOTAL_NOISE
    assert sum(can_finish) >= cohort_size or max(noise) == MAX_TOTAL_NOISE
