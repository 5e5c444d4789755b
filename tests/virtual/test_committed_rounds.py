"""P4: a committed round is released if it can be, and otherwise stays masked."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.leader import roster_adoption
from blindtune.protocol import messages, records
from blindtune.protocol.roster import encode_signed_fields
from blindtune.protocol.trial_table import convert_evaluation_ids
from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.trace.events import Sent
from tests.deterministic.faults import ResetConnections
from tests.virtual.support import (
    build_cluster,
    create_study,
    list_cohorts,
    list_events,
    list_times,
    run_without_failures,
    silence_sites,
)
from tests.virtual.test_roster_change import RunningChange, audit_events, list_released_ids


def call_after_events(cluster, event_type, callback, count=1):
    """Call `callback` when each of the first `count` records of `event_type` is appended."""
    append_payload = cluster.log.append_payload

    def append_and_call(term, index, payload):
        is_committed = append_payload(term, index, payload)
        is_match = is_committed and isinstance(records.decode_record(payload).event, event_type)
        if is_match and len(list_events(cluster, event_type)) <= count:
            callback()
        return is_committed

    cluster.log.append_payload = append_and_call


def count_revealing_sites(cluster):
    round_id = list_events(cluster, records.RoundCommitted)[0].round_id
    return sum(
        any(
            isinstance(event, Sent)
            and event.round_id == round_id
            and event.kind in ("SealedShares", "Reveal")
            for event in events
        )
        for events in cluster.traces.events.values()
    )


def delay_messages(cluster, seconds_after_deadline):
    """Let what is sent within the next 30 ms arrive at that time after the first deadline."""
    deadline_time = cluster.find_leader().core.state.evaluations.deadline_time.min()
    seconds = deadline_time + seconds_after_deadline - cluster.loop.now - 0.05
    cluster.network.added_delays.update(dict.fromkeys(range(4), seconds))
    cluster.loop.call_later(0.03, cluster.network.added_delays.clear)


def delay_first_shares(cluster, seconds_after_deadline):
    def delay_answers():
        cluster.loop.call_later(0.04, delay_messages, cluster, seconds_after_deadline)

    call_after_events(cluster, records.RoundCommitted, delay_answers)


def test_no_site_answers_a_commit_that_arrives_after_the_deadline():
    cluster = build_cluster(create_study(1))
    call_after_events(cluster, records.RoundCommitted, lambda: delay_messages(cluster, 0.1))
    assert cluster.run_campaign()
    assert list_events(cluster, records.EvaluationsClosed)
    assert count_revealing_sites(cluster) == 0


def test_shares_that_arrive_just_before_the_deadline_are_released():
    cluster = build_cluster(create_study(1))
    delay_first_shares(cluster, -0.05)
    for replica in cluster.replicas:  # Production steps at this interval during a round.
        replica._request_step = lambda core, delay, request=replica._request_step: request(
            core, min(delay, 0.05)
        )
    assert run_without_failures(cluster).counts["abandoned"] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site cannot recall its shares")
def test_shares_in_flight_at_the_deadline_do_not_unmask_an_abandoned_total():
    cluster = build_cluster(create_study(1))
    delay_first_shares(cluster, 1.0)
    cluster.run_campaign()
    assert not list_events(cluster, records.EvaluationsClosed) or count_revealing_sites(cluster) < 2


def build_cluster_with_late_site(start_event_type):
    """Site 3 starts only at that event, and site 0 drops out at the first commit."""
    cluster = build_cluster(create_study(1), latency=0.3)
    start_process, cluster.sites[3].start_process = cluster.sites[3].start_process, lambda _: None
    cluster.network.added_delays[1] = 0.1
    call_after_events(cluster, start_event_type, lambda: start_process(cluster.roster))
    dropout = ResetConnections(at_seconds=0.0, duration_seconds=30.0, sites=(0, 1))
    call_after_events(cluster, records.RoundCommitted, lambda: cluster.start_fault(dropout))
    return cluster


def test_a_round_with_exactly_k_share_holders_is_repeated_with_a_new_session():
    cluster = build_cluster_with_late_site(records.RoundPlanned)
    assert run_without_failures(cluster).counts["abandoned"] == 0


def test_a_session_from_after_the_commit_replaces_a_dropout():
    cluster = build_cluster_with_late_site(records.RoundCommitted)
    cluster.run_campaign()
    assert not list_events(cluster, records.EvaluationsClosed)


@pytest.mark.parametrize("revoked_site", [None, 0])
def test_sites_finish_a_committed_round_under_the_next_roster(revoked_site):
    change = RunningChange(messages.SealedShares, 0.0, revoked_site)
    assert run_without_failures(change.cluster).counts["abandoned"] == 0
    assert len(change.committed_ids)
    assert np.isin(change.committed_ids, list_released_ids(change.cluster)).all()
    audit_events(change.cluster)


def test_sites_reveal_nothing_under_a_forged_former_roster(monkeypatch):
    def encode_lower_threshold(roster):
        return encode_signed_fields(replace(roster, minimum_cohort_size=2))

    monkeypatch.setattr(roster_adoption, "encode_signed_fields", encode_lower_threshold)
    change = RunningChange(messages.SealedShares, 0.0)
    assert change.cluster.run_campaign()
    assert not np.isin(change.committed_ids, list_released_ids(change.cluster)).any()
    new_ids = convert_evaluation_ids(change.committed_ids, 2)
    for event in list_events(change.cluster, records.RoundPlanned):
        assert not np.isin(new_ids, event.plan.evaluation_ids).any()


def test_an_evaluation_outlasts_a_leader_fault_after_every_plan():
    cluster = build_cluster(create_study(1), latency=0.3)
    pause = faults.PauseLeader(at_seconds=0.05, duration_seconds=2.0)
    call_after_events(cluster, records.RoundPlanned, lambda: cluster.start_fault(pause), count=20)
    assert run_without_failures(cluster).counts["abandoned"] == 0


def build_cluster_with_short_terms(seconds_per_epoch):
    """One site is too slow. From the first plan on, 20 leaders in a row are paused at once."""
    study = create_study(1, seconds_per_epoch=seconds_per_epoch)
    cluster = build_cluster(study, latency=0.3, training_seconds=(1e4,), time_limit_seconds=2000.0)

    def start_faults():
        for index in range(20):
            cluster.start_fault(faults.PauseLeader(at_seconds=index + 0.05, duration_seconds=0.95))

    call_after_events(cluster, records.RoundPlanned, start_faults)
    return cluster


def test_a_long_deadline_awaits_a_slow_site_unless_a_leader_has_failed():
    cluster = build_cluster(create_study(1, seconds_per_epoch=100.0), training_seconds=(202.0,))
    assert list_cohorts(run_without_failures(cluster).state)[0] == {0, 1, 2, 3}


@pytest.mark.parametrize("has_earlier_failover", [True, False])
def test_a_long_deadline_has_room_for_several_failovers(has_earlier_failover):
    cluster = build_cluster_with_short_terms(seconds_per_epoch=250.0)
    if has_earlier_failover:
        cluster.start_fault(faults.KillLeader(at_seconds=10.0, duration_seconds=1.0))
    assert cluster.run_campaign() and cluster.log.term > 10
    assert not list_events(cluster, records.EvaluationsClosed)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no term lasts two round trips")
def test_an_evaluation_outlasts_leader_faults_throughout_its_closing_window():
    """Whether one schedule passes depends on the phase of the pauses."""
    for seconds_per_epoch in (0.3, 0.5, 1.0):
        cluster = build_cluster_with_short_terms(seconds_per_epoch)
        cluster.run_campaign()
        assert not list_events(cluster, records.EvaluationsClosed)


@pytest.mark.parametrize("absence_seconds", [0.7, 1.3], ids=["before Open", "before Shares"])
def test_a_new_leader_has_shares_for_a_site_that_returns_after_the_commit(absence_seconds):
    outage = ResetConnections(at_seconds=absence_seconds, duration_seconds=11.0, sites=(3, 4))
    cluster = build_cluster(create_study(1), latency=0.3, faults=(outage,))

    def start_faults():
        cluster.start_fault(faults.KillLeader(at_seconds=0.1, duration_seconds=1.0))
        cluster.start_fault(ResetConnections(at_seconds=0.0, duration_seconds=30.0, sites=(0, 1)))

    call_after_events(cluster, records.RoundCommitted, start_faults)
    assert run_without_failures(cluster).counts["abandoned"] == 0
    first_round_id = list_events(cluster, records.RoundCommitted)[0].round_id
    assert list_events(cluster, records.RoundReleased)[0].round_id == first_round_id
    audit_events(cluster)


def test_a_continued_round_has_shares_for_a_site_that_missed_its_preparation():
    outage = ResetConnections(at_seconds=0.7, duration_seconds=8.0, sites=(3, 4))
    cluster = build_cluster(
        create_study(1, deadline_base_seconds=12.0), latency=0.3, faults=(outage,)
    )
    kill = faults.KillLeader(at_seconds=0.5, duration_seconds=1.0)
    dropout = ResetConnections(at_seconds=0.0, duration_seconds=30.0, sites=(0, 1))
    call_after_events(cluster, records.RoundPlanned, lambda: cluster.start_fault(kill))
    call_after_events(cluster, records.RoundCommitted, lambda: cluster.start_fault(dropout))
    assert run_without_failures(cluster).counts["abandoned"] == 0
    first_round_id = list_events(cluster, records.RoundPlanned)[0].plan.round_id
    assert list_events(cluster, records.RoundReleased)[0].round_id == first_round_id


def test_a_delayed_handshake_does_not_extend_the_timeout_of_a_continued_round():
    """The new leader's `Lead` takes 9 s of a deadline of 17 s, and site 3 never answers it."""
    cluster = build_cluster(create_study(1))

    def start_faults():
        cluster.start_fault(faults.KillLeader(at_seconds=0.02, duration_seconds=30.0))
        silence_sites(cluster, {3}, messages.Submit)

    def delay_handshakes():
        cluster.network.added_delays.update(dict.fromkeys(range(4), 9.0))
        cluster.loop.call_later(0.03, cluster.network.added_delays.clear)

    call_after_events(cluster, records.RoundPlanned, start_faults)
    call_after_events(cluster, records.RoundsAborted, delay_handshakes)
    assert cluster.run_campaign()
    assert not list_events(cluster, records.EvaluationsClosed)
    plan_time = list_times(cluster, records.RoundPlanned)[0]
    assert list_times(cluster, records.RoundReleased)[0] > plan_time + 9
