"""The syntax of constraints and of the second objective, and their share of the budget."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.privacy.forecast import Campaign, CampaignForecaster
from blindtune.privacy.planner import SiteBudget, count_planned_values, plan_study
from blindtune.protocol.costs import compute_evaluation_costs
from blindtune.protocol.records import StudyCreated
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudySpec

LATENCY = {"measurements": {"latency_ms": (0, 200)}}


def build_spec(**fields):
    space = {"x": {"type": "float", "low": 0, "high": 1}}
    return StudySpec(name="study", trainer="net", search_space=space, **{"metric": "auc"} | fields)


@pytest.mark.parametrize("text", ["latency_ms <= 50", " Latency_MS<5e1 ", "latency_ms\u00a0≤ 50.0"])
def test_spellings_of_a_constraint_are_equal(text):
    (metric,) = build_spec(constraints=[text], **LATENCY).tracked_metrics
    assert (metric.describe_constraint(), metric.name) == (
        "latency_ms <= 50",
        "latency_ms:200.0:0.0",
    )


def test_a_metric_of_both_a_constraint_and_the_objective_is_released_once():
    spec = build_spec(constraints=["brier <= 0.2", "auprc >= 0.5"], second_objective="auprc")
    assert spec.released_metrics == ("auc", "brier", "auprc")
    assert [item.is_objective for item in spec.tracked_metrics] == [False, True]


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"constraints": "brier <= 0.2"}, "must be a list"),
        ({"constraints": ["brier = 0.2"]}, "must be 'METRIC >= NUMBER'"),
        ({"constraints": ["0.1 < brier < 0.2"]}, "must be 'METRIC >= NUMBER'"),
        ({"constraints": ["brier <= 0,2"]}, "must end in a number"),
        ({"constraints": ["brier <= nan"]}, "must end in a number"),
        ({"constraints": ["latency_ms <= 50ms"], **LATENCY}, "without a unit"),
        ({"constraints": ["sensitivity >= 90"]}, r"inside the range \[0.0, 1.0\]"),
        ({"constraints": ["sensitivity <= 0.9"]}, "is reversed"),
        ({"constraints": ["latency_ms <= 50"]}, r"measurements.NAME = \[LOW, HIGH\]"),
        ({"constraints": ["latency_ms:200:0 <= 50"]}, "must be one of"),
        ({"constraints": ["brier < 0.2", "brier < 0.3"]}, "twice"),
        ({"constraints": ["auc >= 0.8"]}, "first objective"),
        ({"constraints": ["brier < 0.2"], "reported_metrics": ("brier",)}, "remove it"),
        ({"constraints": ["brier < 0.2"], "metric": None}, "needs metric"),
        ({"second_objective": "latency_ms", **LATENCY}, "'minimize latency_ms'"),
        ({"second_objective": "maximize brier"}, "is reversed"),
        ({"second_objective": "lower the latency"}, "must be 'maximize METRIC'"),
        (
            {
                "second_objective": "maximize latency_ms",
                "constraints": ["latency_ms < 9"],
                **LATENCY,
            },
            "opposite",
        ),
        (LATENCY, "is in no constraint"),
        ({"measurements": {"auc": (0, 1)}}, "be none of"),
        ({"measurements": {"size": (1, 1)}}, r"must be \[low, high\]"),
        ({"metric": "latency_ms:200:0"}, "must be one of"),
    ],
)
def test_an_invalid_goal_names_its_cause(fields, message):
    with pytest.raises(InputError, match=message):
        build_spec(**fields)


@pytest.mark.parametrize("seed", range(20))
def test_the_planned_evaluations_fit_every_sites_share(seed):
    rng, constraints = np.random.default_rng(seed), ["sensitivity >= 0.9", "latency_ms <= 50"]
    counts = rng.integers(2000, 6000, 8)
    positives = (counts * rng.uniform(0.2, 0.4, 8)).astype(int)
    budgets = [
        SiteBudget(0.2, n, 0.01, p, n - p)
        for n, p in zip(counts.tolist(), positives.tolist(), strict=True)
    ]
    spec = build_spec(metric=rng.choice(["auc", "accuracy"]), constraints=constraints, **LATENCY)
    plan = plan_study(spec, budgets, np.arange(8), 6)
    terms = StudyCreated(spec, **plan._asdict()).create_terms(0)
    shares = [
        compute_evaluation_costs(terms, budget, weight)[:4] @ count_planned_values(spec) / 0.2
        for budget, weight in zip(budgets, plan.site_weights or [1] * 8, strict=True)
    ]
    assert 0.5 * spec.budget_fraction < max(shares) <= spec.budget_fraction


def test_a_constraint_uses_the_share_that_the_noise_floor_leaves():
    budget, last_noise = SiteBudget(0.2, 1200, 0.2, 300, 900), []
    for fraction in (0.001, 0.05, 0.1, 0.25, 1.0):
        spec = build_spec(
            constraints=["sensitivity@0.9 >= 0.9", "latency_ms <= 50"],
            budget_fraction=fraction,
            trial_count=16,
            concurrent_trials=1,
            **LATENCY,
        )
        plan = plan_study(spec, [budget] * 8, np.arange(8), 6)
        terms = StudyCreated(spec, **plan._asdict()).create_terms(0)
        costs = compute_evaluation_costs(terms, budget, 1)[:4]
        assert costs @ count_planned_values(spec) <= 1.0001 * 0.2 * fraction
        score_terms = replace(terms, tracked_metrics=(), tracked_noise=())
        limits = plan.precision_factor * compute_evaluation_costs(score_terms, budget, 1)[:4]
        assert (costs <= 1.001 * limits).all() and np.min(plan.tracked_noise) >= 0.2
        last_noise.append(plan.tracked_noise[0][-1])
    assert last_noise[-1] < 0.7 * last_noise[-2] < 0.49 * last_noise[-3]


def test_the_forecast_has_the_noise_the_margin_and_the_cost_of_a_constraint():
    def forecast_study(**fields):
        budgets = {name: SiteBudget(0.2, 1000, 0) for name in "abcdefgh"}
        spec = build_spec(metric="accuracy", total_noise=0.4, **fields)
        return CampaignForecaster(
            Campaign(budgets, 50, np.arange(8), 6, 0, [spec])
        ).forecast_campaign(0.01)

    plain, constrained = forecast_study(), forecast_study(constraints=["latency_ms<50"], **LATENCY)
    (study,) = constrained.studies
    noise = 200 * study.rungs[-1].lowest_mean_noise
    assert study.tracked_noise == {"latency_ms": pytest.approx(noise)}
    assert study.constraint_margins == {"latency_ms <= 50": pytest.approx(1.2816 * noise, rel=1e-3)}
    fractions = [forecast.sites[0].required_fraction for forecast in (plain, constrained)]
    assert fractions[1] == pytest.approx(2 * fractions[0])
