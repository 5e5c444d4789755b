"""Breaks the log's time or its conversion, and expects the virtual cluster to report it."""

import math

import pytest
from msgspec.structs import replace

from blindtune.coordinator.leader import clock
from blindtune.coordinator.state.wall_clock import WallClock
from blindtune.protocol import records
from blindtune.simulation.scenario_faults import KillLeader, PauseLeader
from tests.deterministic.clocks import Reading, VirtualClocks
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.faults import FreezeLeader, StepClocks
from tests.deterministic.generator import freeze_paused_leaders
from tests.deterministic.scenario import build_scenario
from tests.deterministic.verdict import verify_campaign
from tests.virtual.support import build_cluster, run_without_failures

CLOCK_STEP = StepClocks(at_seconds=1.0, duration_seconds=math.inf, seconds=55.0)


def find_failures(**fields):
    return "\n".join(verify_campaign(build_cluster(**fields)).failures)


def test_served_times_that_are_not_converted(monkeypatch):
    assert find_failures(faults=(CLOCK_STEP,)) == ""
    monkeypatch.setattr(WallClock, "get_offsets", lambda self, log_times: 0 * log_times)
    assert "closed_times: a served time is 55.000 s" in find_failures(faults=(CLOCK_STEP,))


def test_a_leader_that_logs_no_step_of_its_wall_clock(monkeypatch):
    for name in ("CLOCK_TOLERANCE_SECONDS", "_MIN_PAUSE_SECONDS", "_MAX_OFFSET_ERROR_SECONDS"):
        monkeypatch.setattr(clock, name, 60.0)
    assert "record: a served time is 55.000 s" in find_failures(faults=(CLOCK_STEP,))


def test_a_logged_offset_that_is_slightly_wrong(monkeypatch):
    original_start_term = clock.LogClock.start_term

    def start_term(self, *arguments):
        event = original_start_term(self, *arguments)
        return replace(event, wall_offset=event.wall_offset + 0.01)

    monkeypatch.setattr(clock.LogClock, "start_term", start_term)
    assert "opened_times: a served time is 0.010 s" in find_failures()


@pytest.mark.parametrize("effect_count", [1, 2])
def test_a_leader_can_crash_before_and_after_its_clock_reading(effect_count):
    crash = KillLeader(at_seconds=0.0, duration_seconds=1.0)
    cluster = build_cluster(faults=(crash,), effect_counts=[effect_count])
    first_payloads = []
    cluster.loop.call_later(0.3, lambda: first_payloads.extend(cluster.log.payloads))
    run_without_failures(cluster)
    kinds = [type(records.decode_record(payload).event) for payload in first_payloads]
    assert kinds == [records.RosterAdopted, records.ClockRead][:effect_count]


@pytest.mark.parametrize(("term_count", "is_reported"), [(2, False), (3, True)])
def test_small_gains_of_the_logs_time_add_up(term_count, is_reported):
    clocks, payloads = VirtualClocks(None, bool), []
    for term in range(term_count):
        event = records.ClockRead(0.0, is_confirmed=True)
        payloads.append(records.encode_record(10.0 * term, event))
        clocks.readings[10.0 * term, 0.0] = Reading(-0.6 * term, "a", {"a": 0.0}, True, {"a": 0.0})
    assert bool(clocks.check_log_time(payloads, round_trip_seconds=0.1)) == is_reported


def test_the_variant_of_a_paused_leader_stops_its_clock():
    pause = PauseLeader(at_seconds=1.0, duration_seconds=3.0)
    scenario = freeze_paused_leaders(build_scenario(faults=(pause,)))
    assert scenario.faults == (FreezeLeader(at_seconds=1.0, duration_seconds=3.0),)
    run_without_failures(cluster := VirtualCluster(scenario))
    assert max(item.frozen_seconds for item in cluster.clocks.clocks) == pytest.approx(3, abs=0.5)
