"""Sites with one slot that restart on their own disks, or lose their leader."""

import numpy as np
import pytest

from blindtune.schema.study import StudyState
from blindtune.simulation.scenario_faults import RestartSites
from blindtune.simulation.trace import events
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.faults import ChangeRoster, PauseStudy, ResetConnections
from tests.virtual.support import build_cluster, run_without_failures

EXACT_QUORUM = {"site_count": 4, "minimum_cohort_size": 3, "training_slots": (1,) * 4}
OFFLINE_SITE = ResetConnections(at_seconds=0.0, sites=(3, 4))


@pytest.mark.parametrize("first_seconds", np.arange(2.0, 5.0, 0.3).round(1))
def test_a_rolling_restart_of_exactly_k_sites_abandons_and_stalls_nothing(first_seconds):
    restarts = [
        RestartSites(
            at_seconds=first_seconds + 2.3 * index, duration_seconds=1.0, sites=(index, index + 1)
        )
        for index in range(3)
    ]
    cluster = build_cluster(
        {"deadline_base_seconds": 240.0},
        faults=(OFFLINE_SITE, *restarts),
        latency=0.3,
        **EXACT_QUORUM,
    )
    verdict = run_without_failures(cluster)
    history = verdict.state.history
    assert verdict.state.studies[0].progress.state == StudyState.COMPLETED
    assert verdict.counts["abandoned"] == 0
    assert (history.closed_time - history.opened_time).max() < 20


def test_a_disconnected_site_starts_no_queued_training():
    cut = ResetConnections(at_seconds=2.0, duration_seconds=8.0, sites=(0, 1))
    study = {"trial_count": 30, "concurrent_trials": 12}
    cluster = build_cluster(study, faults=(cut,), **EXACT_QUORUM)
    run_without_failures(cluster)
    trained = [event for event in cluster.traces.events[0] if isinstance(event, events.Trained)]
    seconds = np.array([event.time for event in trained]) - START_TIME
    assert (seconds < 2).any() and (seconds > 10).any()
    assert not ((seconds > 2.6) & (seconds < 10)).any()


def test_a_roster_change_while_the_studies_are_paused_abandons_nothing():
    faults = (
        PauseStudy(at_seconds=0.8, duration_seconds=8.0),
        ChangeRoster(at_seconds=5.0, duration_seconds=1.0),
    )
    counts = run_without_failures(build_cluster({"trial_count": 20}, faults=faults)).counts
    assert (counts["change_roster"], counts["abandoned"], counts["study_completed"]) == (1, 0, 1)
