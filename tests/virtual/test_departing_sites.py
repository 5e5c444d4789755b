"""Sites that leave one by one abort every preparation with a high share threshold (P4)."""

import pytest

from blindtune.coordinator.rounds.engine import RoundEngine
from blindtune.simulation.scenario_faults import DisconnectSites
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.verdict import verify_campaign


@pytest.mark.parametrize("has_fallback", [True, False])
def test_the_least_threshold_keeps_the_plans_going_while_sites_leave(has_fallback, monkeypatch):
    if not has_fallback:
        monkeypatch.setattr(RoundEngine, "_can_repeat_preparation", lambda _: True)
    faults = tuple(
        DisconnectSites(
            at_seconds=15 + 1.8 * index, duration_seconds=90.0, sites=(47 - index, 48 - index)
        )
        for index in range(16)
    )
    fields = {"trial_count": 24, "concurrent_trials": 2, "deadline_base_seconds": 15.0}
    studies = tuple(build_study_spec(name, rung_epochs=(1,), **fields) for name in "abc")
    scenario = build_scenario(
        studies=studies, site_count=48, minimum_cohort_size=32, latency=0.3, faults=faults
    )
    verdict = verify_campaign(VirtualCluster(scenario))
    assert (verdict.counts["abandoned"] == 0, verdict.failures == []) == (has_fallback,) * 2
