"""A slew changes the rate of the monotonic clock, and the time without a leader is no study's."""

import math

import pytest

from blindtune.clock_reading import ClockReading
from blindtune.coordinator.leader.clock import LogClock
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages, records
from blindtune.protocol.deadlines import LEASE_EXPIRY_SECONDS
from blindtune.site.core.lease import Lease
from blindtune.site.training.runner.child import PERMISSION_SECONDS
from tests.support.stepped_campaign import SteppedCampaign


def replay_study(**fields):
    campaign, state = SteppedCampaign(), CampaignState()
    campaign.create_study(**fields)
    for payload in campaign.payloads:
        state.apply_payload(payload)
    return state


def follow_records(clock, state, seconds, rate, is_confirmed=True):
    """Apply a record every 0.1 s. Return the follower's monotonic time, which starts at 0."""
    start_time, reading = state.time, records.ClockRead(0.0, is_confirmed)
    for index in range(1, 10 * seconds + 1):
        state.apply_payload(records.encode_record(start_time + index / 10, reading))
        clock.record_state(state, rate * index / 10)
    return rate * seconds


def start_term(clock, state, monotonic_time):
    event = clock.start_term(state, ClockReading(0.0, monotonic_time, 0), {})
    state.apply_payload(records.encode_record(clock.get_time(monotonic_time), event))


@pytest.mark.parametrize("rate", [0.9, 1.0, 1.1])
def test_a_slew_of_a_follower_does_not_move_the_start_of_its_term(rate):
    clock, state = LogClock("a"), replay_study()
    monotonic_time, last_time = follow_records(clock, state, 300, rate), state.time
    start_term(clock, state, monotonic_time + 2)
    assert state.time == pytest.approx(last_time + 2, abs=0.11)


def test_unconfirmed_records_do_not_erase_the_evidence_of_an_outage():
    clock, state = LogClock("a"), replay_study()
    follow_records(clock, state, 1, 1.0)
    last_time = state.time
    state.apply_payload(records.encode_record(last_time + 5, records.ClockRead(0.0, False)))
    clock.record_state(state, 1 + 60)
    assert clock.estimate_time(state, 1 + 60) == pytest.approx(last_time + 60, abs=0.02)


@pytest.mark.parametrize("follower_seconds", [1, 2, 300])
def test_a_slow_site_loses_its_lease_before_a_fast_replica_counts_it_as_expired(follower_seconds):
    clock, state = LogClock("a"), replay_study()
    monotonic_time, grant_time = follow_records(clock, state, follower_seconds, 1.1), state.time
    start_term(clock, state, monotonic_time)
    site_time = 0.0
    lease = Lease(lambda: site_time, lambda: site_time)
    lease.start_connection()
    lease.accept_grant(messages.Lease(0))
    assert lease.is_valid
    true_seconds = (grant_time + LEASE_EXPIRY_SECONDS - state.time) / 1.1
    site_time = 0.9 * true_seconds - PERMISSION_SECONDS + 1e-3
    assert not lease.is_valid


def test_the_time_without_a_leader_is_no_running_time():
    clock, state = LogClock("a"), replay_study(max_seconds=60)
    monotonic_time, progress = follow_records(clock, state, 5, 1.0), state.studies[0].progress
    running_seconds = progress.get_running_seconds(state.time)
    start_term(clock, state, monotonic_time + 500)
    assert progress.get_running_seconds(state.time) == pytest.approx(running_seconds, abs=0.01)


@pytest.mark.parametrize(("gap_seconds", "expected_seconds"), [(2, 2), (500, 0)])
def test_a_pause_of_the_leader_is_no_running_time(gap_seconds, expected_seconds):
    campaign, clock = SteppedCampaign(), LogClock("a")
    campaign.create_study(max_seconds=60)
    start_time, progress = campaign.state.time, campaign.state.studies[0].progress
    event = clock.start_term(campaign.state, ClockReading(start_time, 0.0, 0), {})
    clock.is_confirmed = True
    campaign.leader.log_events([event], clock.get_time(0.0))
    running_seconds = progress.get_running_seconds(clock.get_time(0.0))

    reading = ClockReading(start_time + gap_seconds, gap_seconds, 0)
    event, now = clock.adjust_time(campaign.leader, reading, {}), clock.get_time(gap_seconds)
    campaign.leader.log_events([event], now)
    assert progress.get_running_seconds(now) - running_seconds == pytest.approx(
        expected_seconds, abs=0.01
    )


@pytest.mark.parametrize(("max_seconds", "interval"), [(20, 1), (500, 5), (None, 30)])
def test_an_idle_leader_records_the_running_time_in_proportion_to_max_seconds(
    max_seconds, interval
):
    campaign, clock = SteppedCampaign(), LogClock("a")
    campaign.create_study(max_seconds=max_seconds)
    state, times = campaign.state, []
    event = clock.start_term(state, ClockReading(state.time, 0.0, 0), {})
    clock.is_confirmed, start_time = True, state.time
    campaign.leader.log_events([event], clock.get_time(0.0))
    for seconds in (index / 10 for index in range(1, 1000)):
        reading = ClockReading(start_time + seconds, seconds, 0)
        if event := clock.adjust_time(campaign.leader, reading, {}):
            campaign.leader.log_events([event], clock.get_time(seconds))
            times.append(seconds)
    assert math.isclose(times[-1] - times[-2], interval, abs_tol=0.15)
