"""Seeded fault schedules in which every study has a constraint and a second objective."""

import pytest
from msgspec.structs import replace

from blindtune.site.core import budgets
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.generator import generate_scenario
from tests.deterministic.verdict import verify_campaign

FIELDS = {
    "metric": "accuracy",
    "direction": "maximize",
    "score_range": (0.0, 1.0),
    "reported_metrics": (),
    "constraints": ("dice >= 0.3",),
    "second_objective": "dice",
}


def verify_seed(seed):
    """The sites' dice is 1 less their score."""
    scenario = generate_scenario(seed)
    studies = tuple(replace(spec, **FIELDS) for spec in scenario.studies)
    return verify_campaign(VirtualCluster(replace(scenario, studies=studies)))


@pytest.mark.parametrize("seed", range(12))
def test_promises_hold_for_tracked_metrics(seed):
    assert verify_seed(seed).failures == []


def test_the_checker_finds_a_tracked_metric_without_a_charge(monkeypatch):
    compute_costs = budgets.compute_evaluation_costs

    def omit_tracked_metrics(terms, *arguments):
        return compute_costs(replace(terms, tracked_metrics=(), tracked_noise=()), *arguments)

    monkeypatch.setattr(budgets, "compute_evaluation_costs", omit_tracked_metrics)
    assert any("without a sufficient charge" in failure for failure in verify_seed(0).failures)
