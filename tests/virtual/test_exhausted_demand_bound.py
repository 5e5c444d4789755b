"""Other studies' evaluations can fill the demand bound for as long as their deadlines."""

from blindtune.coordinator.scheduling import window
from tests.virtual.support import build_cluster, create_study, run_without_failures


def test_a_study_proceeds_while_the_demand_bound_admits_nothing(monkeypatch):
    monkeypatch.setattr(window, "_INITIAL_OFFER_COUNT", 1)
    monkeypatch.setattr(window.Window, "_count_spare", lambda *_: (0, False))
    run_without_failures(build_cluster(create_study(3), time_limit_seconds=60.0))
