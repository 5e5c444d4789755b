"""What the leader sends while the links have a queue, and after it has drained."""

import numpy as np

from blindtune.protocol import messages, records
from blindtune.simulation.scenario_faults import DegradeLinks, DisconnectSites, KillLeader
from blindtune.simulation.virtual_loop import START_TIME
from tests.virtual.support import (
    build_cluster,
    create_study,
    limit_offer_rate,
    list_times,
    run_without_failures,
)


def test_congestion_makes_rounds_fewer(monkeypatch):
    limit_offer_rate(monkeypatch, 10)
    congestion = DegradeLinks(at_seconds=5, round_trip_ms=1600)
    cluster = build_cluster(create_study(250), faults=(congestion,))
    assert run_without_failures(cluster).counts["abandoned"] == 0
    seconds = np.unique(list_times(cluster, records.RoundPlanned)) - START_TIME
    assert np.median(np.diff(seconds[seconds < 5])) < 0.3
    assert np.diff(seconds[seconds > 15]).min() > 1.2


def test_an_evaluation_is_planned_although_recent_rounds_took_longer_than_it_has():
    """The deadline is 17 s. The results arrive 1.2 s before it, as the congestion ends."""
    congestion = DegradeLinks(at_seconds=2, duration_seconds=12, round_trip_ms=3000)
    cluster = build_cluster(create_study(1), faults=(congestion,), training_seconds=(15.7,) * 4)
    assert run_without_failures(cluster).counts["abandoned"] == 0


def test_the_leader_stops_offering_while_no_site_answers():
    cut = DisconnectSites(at_seconds=0.3)
    cluster = build_cluster(create_study(20_000), faults=(cut,), time_limit_seconds=8.0)
    cluster.run_campaign()
    assert 0 < len(cluster.find_leader().core.state.evaluations) <= 2000


def test_a_new_leader_continues_at_the_release_rate_of_the_last_one():
    study = create_study(10**5, concurrent_trials=600)
    cluster = build_cluster(study, faults=(KillLeader(at_seconds=5),), time_limit_seconds=11.0)
    cluster.run_campaign()
    history = cluster.find_leader().core.state.history
    assert history.cohort.any(axis=1).all()
    earlier_count, _, later_count = np.histogram(history.closed_time - START_TIME, [2, 5, 8, 11])[0]
    assert later_count > 0.8 * earlier_count > 1000


def test_a_silent_site_delays_one_round_by_less_than_a_second(monkeypatch):
    limit_offer_rate(monkeypatch, 10)
    cluster = build_cluster(
        create_study(60), site_count=8, faults=(DisconnectSites(at_seconds=3, sites=(0, 1)),)
    )
    run_without_failures(cluster)
    seconds = list_times(cluster, records.RoundCommitted) - list_times(
        cluster, records.RoundPlanned
    )
    assert 0.3 < seconds.max() < 1
    assert np.mean(seconds > 0.3) < 0.25


def test_a_late_submitter_is_no_dropout():
    """Dropouts raise the margins of all later cohorts, which costs noise and exposure."""
    prompt, late, silent = clusters = [
        build_cluster(create_study(10, concurrent_trials=1), site_count=8) for _ in range(3)
    ]
    late.network.added_delays[0] = 0.4
    silent.network.intercept_message = lambda site_index, message: (
        None if site_index == 0 and isinstance(message, messages.Submit) else message
    )
    probabilities = {}
    for cluster in clusters:
        run_without_failures(cluster)
        probabilities[cluster] = cluster.find_leader().core._engine.dropout_probability
    assert probabilities[late] < 1.02 * probabilities[prompt] < probabilities[silent]


def test_a_round_trip_has_at_most_two_plans(monkeypatch):
    limit_offer_rate(monkeypatch, 10)
    cluster = build_cluster(create_study(60), latency=0.5)
    run_without_failures(cluster)
    assert 0.49 < np.diff(np.unique(list_times(cluster, records.RoundPlanned))).min() < 1


def test_no_plan_queues_behind_requests_that_no_site_has_answered(monkeypatch):
    """Only the answers to barriers and plans stop. Results still arrive."""
    limit_offer_rate(monkeypatch, 10)
    cluster = build_cluster(create_study(60), time_limit_seconds=6.0)
    cluster.network.intercept_message = lambda site_index, message: (
        message
        if cluster.loop.now < START_TIME + 3 or isinstance(message, messages.Ready)
        else None
    )
    cluster.run_campaign()
    assert 2.5 < list_times(cluster, records.RoundPlanned).max() - START_TIME < 3.8
