"""Each tracked metric of each evaluation has its own noise, and is charged."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.costs import compute_evaluation_costs
from tests.lying_coordinator.coordinator import LyingCoordinator, create_terms
from tests.lying_coordinator.test_budgets import RHO, decode_without_noise, get_spending
from tests.metrics.test_encoded_sensitivity import is_accepted

RUNG_COUNT = len(create_terms(1).rung_epochs)
FIELDS = {
    "metric": "accuracy",
    "tracked_metrics": ("latency_ms:200.0:0.0", "brier"),
    "tracked_noise": ((0.2,) * RUNG_COUNT, (0.4,) * RUNG_COUNT),
    "reported_metrics": ("dice",),
    "reported_noise": (0.2,),
}


def submit_values(extra_counts):
    coordinator = LyingCoordinator(4, 3, 0)
    ids = coordinator.start_trials(2, 1, studies=[create_terms(1, **FIELDS)])
    for site in coordinator.sites.values():
        scores = site.core.ledger.reported_scores
        scores[ids[0]], scores[ids[1]] = [30.0, 0.1], [np.nan if site.index else 40.0, 0.3]
    counts = np.array(extra_counts, np.uint8)
    return coordinator, coordinator.submit_round(ids, split_sites=[0], extra_value_counts=counts)


def test_every_evaluation_releases_and_pays_for_its_tracked_metrics():
    coordinator, plan = submit_values([2, 2])
    release = decode_without_noise(coordinator, plan)
    assert release.tracked_means == pytest.approx(np.array([[30, 0.1], [160, 0.3]]), rel=1e-5)
    expected_sds = np.outer(release.noise_sds, [200, 2])
    assert release.tracked_noise_sds == pytest.approx(expected_sds, rel=1e-5)
    assert release.reported == {}
    assert get_spending(coordinator.sites[0]) == (2 * 2.25 * RHO, 2 * 2.25 * 25)


@pytest.mark.parametrize(("counts", "message"), [([3, 2], "outside a"), ([1, 2], "differs from")])
def test_a_plan_with_other_values_gets_no_submission(counts, message):
    coordinator, _ = submit_values(counts)
    assert coordinator.sites[0].submissions == [] and message in coordinator.get_alarms()[0]


def test_each_rung_has_its_own_charge_and_noise_floor():
    noise = {"total_noise": (0.4, 0.4), "tracked_noise": ((0.4, 0.2), (0.4, 0.1))}
    terms = replace(create_terms(1, **FIELDS), rung_epochs=(1, 3), **noise)
    costs = compute_evaluation_costs(terms, SiteBudget(1, 1000, 0), 1)
    assert costs[:2] == pytest.approx([0.75 * RHO, 5.25 * RHO], rel=1e-3)
    assert [is_accepted(terms, SiteBudget(1, 1000, floor)) for floor in (0.1, 0.11)] == [
        True,
        False,
    ]
