"""Short reconnections do not hide that a study's deadlines are too short."""

import pytest

from blindtune.protocol import records
from blindtune.schema.study import EndReason
from tests.deterministic.faults import ResetConnections
from tests.virtual.support import build_cluster, list_events
from tests.virtual.test_short_deadlines import STUDY, withhold_results


@pytest.mark.parametrize("interval_seconds", [100, 4])
def test_overdue_trainings_end_the_study_although_sites_reconnect(interval_seconds):
    faults = tuple(
        ResetConnections(at_seconds=start, duration_seconds=0.01, sites=(0, 4))
        for start in range(3, 200, interval_seconds)
    )
    cluster = build_cluster(STUDY, faults=faults, time_limit_seconds=200.0)
    withhold_results(cluster, range(4))
    assert cluster.run_campaign()
    (study,) = cluster.find_leader().core.state.studies
    assert study.progress.end_reason == EndReason.DEADLINE_TOO_SHORT


@pytest.mark.parametrize(("interval_seconds", "duration_seconds"), [(1, 0.01), (6, 3.0)])
def test_sites_that_are_hardly_connected_do_not_end_the_study(interval_seconds, duration_seconds):
    faults = tuple(
        ResetConnections(at_seconds=start, duration_seconds=duration_seconds, sites=(0, 4))
        for start in range(1, 190, interval_seconds)
    )
    cluster = build_cluster(STUDY, faults=faults, time_limit_seconds=200.0)
    withhold_results(cluster, range(4))
    assert not cluster.run_campaign()


def test_rounds_that_reconnections_interrupt_count_as_no_overdue_trainings():
    """Trainings take 0.5 s of a deadline of 4 s. Each second, the next site reconnects."""
    faults = tuple(
        ResetConnections(at_seconds=start, duration_seconds=0.01, sites=(start % 4, start % 4 + 1))
        for start in range(1, 60)
    )
    cluster = build_cluster(
        STUDY | {"trial_count": 60, "concurrent_trials": 4, "deadline_base_seconds": 3.0},
        faults=faults,
        latency=0.125,
        handshake_round_trips=3,
        time_limit_seconds=120.0,
    )
    assert cluster.run_campaign()
    (study,) = cluster.find_leader().core.state.studies
    assert study.progress.end_reason == EndReason.TRIAL_COUNT
    assert len(study.trials) > study.progress.release_count
    assert list_events(cluster, records.TrainingsOverdue) == []
