"""A new leader or connection costs the round trip of its handshake, and no further one."""

import numpy as np
import pytest

from blindtune.coordinator.rounds import engine
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.protocol import messages, records
from blindtune.protocol.bitmaps import decode_bitmap
from blindtune.simulation.scenario_faults import (
    DisconnectLeader,
    DisconnectSites,
    KillLeader,
    PowerLossReplicas,
)
from blindtune.simulation.trace.events import Received
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.faults import ResetConnections
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.site import VirtualSite
from tests.virtual.support import (
    build_cluster,
    create_study,
    list_cohorts,
    list_events,
    list_times,
    run_without_failures,
)
from tests.virtual.test_committed_rounds import call_after_events

LATENCY = 0.6
ROUND_TRIP = 2 * LATENCY
# The steps of the leader and of the sites.
MARGIN_SECONDS = 0.3
KILL = KillLeader(at_seconds=0.05, duration_seconds=1.0)
CUT = DisconnectLeader(at_seconds=0.0)


def build_slow_cluster(**fields):
    """The pool's rounds are prepared before the only trial's training ends."""
    site_count = fields.setdefault("site_count", 4)
    study = create_study(1, seconds_per_epoch=3.0)
    return build_cluster(study, latency=LATENCY, training_seconds=(3.0,) * site_count, **fields)


def record_lead_times(cluster):
    """Return the list of the times at which a site has answered `Lead`."""
    times = []

    def intercept_message(site_index, message):
        if isinstance(message, messages.Hello):
            times.append(cluster.loop.now - LATENCY)
        return message

    cluster.network.intercept_message = intercept_message
    return times


def measure_round_trips_to_release(cluster, abandoned_count=0):
    """Count from the last `Lead`."""
    lead_times = record_lead_times(cluster)
    assert run_without_failures(cluster).counts["abandoned"] == abandoned_count
    true_clock = cluster.clocks.build_true_clock(cluster.log.payloads)
    release_time = true_clock.convert_time(list_times(cluster, records.RoundReleased)[0])
    return (release_time - max(lead_times) - MARGIN_SECONDS) / ROUND_TRIP


def start_fault_before_results(cluster, fault):
    """The fault starts when the first result has been sent."""
    finish_trainings = cluster.sites[0]._finish_trainings

    def finish_and_start_fault(*arguments):
        finish_trainings(*arguments)
        if not cluster.fault_counts:
            cluster.start_fault(fault)

    cluster.sites[0]._finish_trainings = finish_and_start_fault


@pytest.mark.parametrize(
    "fault",
    [KILL, CUT, ResetConnections(at_seconds=0.0, duration_seconds=0.1)],
    ids=lambda fault: fault.kind,
)
def test_ready_evaluations_are_released_three_round_trips_after_lead(fault):
    cluster = build_slow_cluster()
    start_fault_before_results(cluster, fault)
    assert 2 < measure_round_trips_to_release(cluster) <= 3
    assert list_cohorts(cluster.find_leader().core.state)[0] == {0, 1, 2, 3}


@pytest.mark.parametrize("site_count", [4, 66])
def test_a_planned_round_is_released_two_round_trips_after_lead(site_count):
    cluster = build_slow_cluster(site_count=site_count, minimum_cohort_size=site_count - 1)
    kill = KillLeader(at_seconds=LATENCY + 0.1, duration_seconds=1.0)
    call_after_events(cluster, records.RoundPlanned, lambda: cluster.start_fault(kill))
    assert 1 < measure_round_trips_to_release(cluster) <= 2
    round_id = list_events(cluster, records.RoundPlanned)[0].plan.round_id
    assert list_events(cluster, records.RoundReleased)[0].round_id == round_id


@pytest.mark.parametrize("lost_type", [messages.Escrow, messages.Acknowledge])
@pytest.mark.parametrize("has_failover", [False, True])
def test_a_preparation_outlasts_the_reconnection_of_a_needed_site(lost_type, has_failover):
    cluster = build_slow_cluster(minimum_cohort_size=4)
    if has_failover:
        start_fault_before_results(cluster, KILL)
    lost_messages = []

    def reset_at_first_message(site_index, message):
        is_due = cluster.log.term == 1 + has_failover and not lost_messages
        if site_index or not (is_due and isinstance(message, lost_type)):
            return message
        lost_messages.append(message)
        cluster.sites[0].close_connections()
        return None

    cluster.network.intercept_message = reset_at_first_message
    run_without_failures(cluster)
    assert list_events(cluster, records.RoundReleased)[0].round_id == lost_messages[0].round_id


def test_a_planned_round_outlasts_a_restart_of_all_replicas():
    cluster = build_slow_cluster()
    outage = PowerLossReplicas(at_seconds=LATENCY + 0.1, duration_seconds=1.0)
    call_after_events(cluster, records.RoundPlanned, lambda: cluster.start_fault(outage))
    connect_replica = VirtualSite._connect_replica
    for site in cluster.sites:  # The term starts before any site has reconnected.
        site._connect_replica = lambda *arguments, site=site: cluster.loop.call_later(
            2.0 * bool(cluster.fault_counts), connect_replica, site, *arguments
        )
    assert 1 < measure_round_trips_to_release(cluster) <= 2


def test_a_plan_that_reached_no_site_follows_sync():
    cluster = build_slow_cluster()
    call_after_events(cluster, records.RoundPlanned, lambda: cluster.start_fault(CUT))
    assert 2 < measure_round_trips_to_release(cluster) <= 3
    round_id = list_events(cluster, records.RoundPlanned)[0].plan.round_id
    assert list_events(cluster, records.RoundReleased)[0].round_id == round_id


def test_a_resumed_round_omits_a_site_whose_shares_were_not_routed():
    """Site 3 holds the others' shares, and its repeated escrow reaches the new leader."""
    cluster = build_slow_cluster()
    cluster.sites[3].compute_seconds = lambda batch: 1e4  # No plan awaits a round with it.
    start_fault_before_results(cluster, KILL)

    round_ids = set()

    def drop_first_escrows(site_index, message):
        if site_index < 3 or not isinstance(message, messages.Escrow):
            return message
        is_repeated = message.round_id in round_ids
        round_ids.add(message.round_id)
        return message if is_repeated else None

    cluster.network.intercept_message = drop_first_escrows
    run_without_failures(cluster)
    plan = list_events(cluster, records.RoundPlanned)[0].plan
    assert plan.round_id == list_events(cluster, records.RoundOpened)[0].round_id
    assert decode_bitmap(plan.participants, 4).tolist() == [True, True, True, False]


def test_a_barrier_that_an_outage_lost_delays_no_plan():
    cluster = build_slow_cluster()
    start_fault_before_results(cluster, DisconnectSites(at_seconds=0.0, duration_seconds=5.0))
    assert 2 < measure_round_trips_to_release(cluster) <= 3


def test_the_plan_that_follows_sync_splits_no_group():
    """It is a last attempt, which splits the groups unless enough prompt sites make it safe."""
    study = create_study(1, seconds_per_epoch=3.0, deadline_base_seconds=6.0)
    fields = {"site_count": 12, "minimum_cohort_size": 4, "group_size": 2}
    cluster = build_cluster(study, latency=LATENCY, training_seconds=(3.0,) * 12, **fields)
    start_fault_before_results(cluster, KILL)
    assert run_without_failures(cluster).counts["fallback_total"] == 0
    plan = list_events(cluster, records.RoundPlanned)[0].plan
    assert plan.slack == 12 and not plan.split_members


def test_a_plan_that_would_expire_is_not_repeated_after_an_outage():
    studies = tuple(
        build_study_spec(f"base-{seconds}", **create_study(1, deadline_base_seconds=seconds))
        for seconds in (9.5, 16)
    )
    cluster = VirtualCluster(
        build_scenario(studies=studies, latency=LATENCY, training_seconds=(3.0,) * 4)
    )
    cut = DisconnectSites(at_seconds=0.0, duration_seconds=3.5)
    call_after_events(cluster, records.RoundPlanned, lambda: cluster.start_fault(cut))
    assert measure_round_trips_to_release(cluster, abandoned_count=1) <= 3
    assert list_events(cluster, records.EvaluationsClosed)[0].evaluation_ids.tolist() == [
        list_events(cluster, records.RoundPlanned)[0].plan.evaluation_ids[0]
    ]
    first_plan, *_ = (event.plan for event in list_events(cluster, records.RoundPlanned))
    assert len(first_plan.evaluation_ids) == 2
    assert (
        list_times(cluster, records.RoundPlanned)[1]
        < list_times(cluster, records.EvaluationsClosed)[0]
    )


def test_plans_briefly_await_the_sites_that_are_about_to_join():
    sites = SiteDirectory(roster := build_cluster(site_count=50, minimum_cohort_size=30).roster)
    for index in range(roster.site_count):
        sites.set_connected(index, True)
    sites.start_handshakes(messages.Lead(1, 0, roster.version, roster.digest), 0.0)
    for joined in (np.arange(50) < 30, np.arange(50) >= 30):
        for index in np.flatnonzero(joined).tolist():
            sites.end_handshake(index, messages.HeldRounds(1, []), 1.0)
        sites.is_synchronized |= joined
        sites.record_synchronized(joined, joined, 1.0)
        assert [sites.is_joining(time) for time in (1.05, 1.15)] == [joined[0], False]


def test_the_reveal_requests_of_a_large_roster_precede_its_syncs():
    cluster = build_slow_cluster(site_count=66, minimum_cohort_size=44)
    cluster.network.added_delays = dict.fromkeys(range(20, 66), 0.02)
    call_after_events(cluster, records.RoundCommitted, lambda: cluster.start_fault(KILL))
    assert measure_round_trips_to_release(cluster) <= 2
    events = cluster.traces.events[0]
    kinds = [event.kind for event in events if isinstance(event, Received)]
    assert "Sync" in kinds[kinds.index("RevealRequest") :]


def test_a_site_that_has_been_absent_gets_its_sync_first_and_no_late_plan():
    outage = ResetConnections(at_seconds=0.1, duration_seconds=7.0, sites=(65, 66))
    cluster = build_slow_cluster(site_count=66, minimum_cohort_size=44, faults=(outage,))
    cluster.network.added_delays = dict.fromkeys(range(20, 65), 0.02)
    call_after_events(cluster, records.RoundCommitted, lambda: cluster.start_fault(KILL))
    run_without_failures(cluster)
    present_times, absent_times = (
        {item.kind: item.time for item in events if isinstance(item, Received)}
        for events in map(cluster.traces.events.get, (0, 65))
    )
    assert absent_times["Lead"] == pytest.approx(present_times["Lead"], abs=0.01)
    assert absent_times["Sync"] < present_times["Sync"] - 0.01
    assert "LatePlan" not in absent_times


def test_a_large_roster_confirms_before_it_repeats_its_other_responses(monkeypatch):
    monkeypatch.setattr(engine, "_PROMPT_SITE_COUNT", 0)
    monkeypatch.setattr(engine, "_RESUMPTION_DELAY_PER_SITE", 0.08)
    cluster = build_slow_cluster()
    call_after_events(cluster, records.RoundCommitted, lambda: cluster.start_fault(KILL))
    assert measure_round_trips_to_release(cluster) <= 2
    events = [event for event in cluster.traces.events[0] if isinstance(event, Received)]
    times = {event.kind: event.time for event in events}
    assert times["Lead"] + 0.3 <= times["RepeatResponses"] < times["Sync"]


def test_a_resumed_round_does_not_await_a_site_that_has_returned_without_it():
    cut = ResetConnections(at_seconds=1.3, duration_seconds=8.0, sites=(4, 5))
    kill = KillLeader(at_seconds=9.0, duration_seconds=30.0)
    study = create_study(1, seconds_per_epoch=30.0)
    fields = {"site_count": 5, "minimum_cohort_size": 3, "training_seconds": (30.0,) * 5}
    cluster = build_cluster(study, latency=LATENCY, faults=(cut, kill), **fields)
    prepared_counts = []

    def count_prepared_rounds():
        prepared_counts.append(cluster.find_leader().core._engine.count_prepared_rounds())

    def observe_last_hello(site_index, message):
        if site_index == 4 and cluster.log.term == 2 and isinstance(message, messages.Hello):
            cluster.loop.call_later(LATENCY + MARGIN_SECONDS, count_prepared_rounds)
        return message

    cluster.network.intercept_message = observe_last_hello
    run_without_failures(cluster)
    assert prepared_counts == [2]
