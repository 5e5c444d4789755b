"""A fifth of 240 links degrade during a round. The other sites are far more than K = 60 (P4)."""

import msgspec
import pytest

from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.model.promise_check import check_model
from blindtune.simulation.scenario import Scenario
from tests.scheduling.support import build_fault

WHOLE_GROUPS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each late site takes its group from a last attempt"
)


def list_violations(deadline_base_seconds, seed):
    """Run scenarios/faults/degraded_links.toml with 400 open trials and shorter deadlines."""
    studies = [
        {
            "name": name,
            "objective": f"blindtune.simulation.objectives:{objective}",
            "count": 2,
            "sampler": "random",
            "trial_count": 2400,
            "concurrent_trials": 100,
            "seconds_per_epoch": seconds,
        }
        for name, objective, seconds in (
            ("chest", "SmoothBowl", 0.5),
            ("retina", "RidgeAndCliff", 1),
        )
    ]
    links = {"sites": [0, 48], "megabits_per_second": 0.2, "round_trip_ms": 3000}
    tables = {
        "seed": seed,
        "time_limit_seconds": 18,
        "replica_count": 3,
        "sites": {"count": 240, "dropout_probability": 0.05},
        "links": {"megabits_per_second": 2.0, "round_trip_ms": 600},
        "aggregation": {
            "minimum_cohort_size": 60,
            "rung_epochs": [1, 3, 9],
            "deadline_base_seconds": deadline_base_seconds,
            "deadline_cost_factor": 3,
        },
        "studies": studies,
        "faults": [build_fault("degrade_links", 10 + seed * 0.37 % 2, 12, **links)],
    }
    return check_model(ModelCampaign(msgspec.convert(tables, Scenario)).run_campaign()).violations


@pytest.mark.parametrize("deadline_base_seconds", [6, pytest.param(3, marks=WHOLE_GROUPS)])
def test_late_sites_in_most_groups_cost_no_evaluation_its_deadline(deadline_base_seconds):
    assert [item for seed in (2, 6) for item in list_violations(deadline_base_seconds, seed)] == []
