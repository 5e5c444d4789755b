"""The simulators detect a cut when the production gateway does."""

import itertools
from unittest.mock import Mock

import pytest

from blindtune.coordinator.runtime.gateway import connection
from blindtune.coordinator.runtime.gateway.probe import ProbeState
from blindtune.coordinator.runtime.gateway.silence import Silence, SilenceDetector
from blindtune.simulation.virtual_link import select_responsive_sites
from tests.coordinator.test_link_probe import Link


def count_ticks_until(is_detected):
    return next(count for count in itertools.count(1) if is_detected(count))


def count_virtual_ticks(round_trip_ms, other_silent_seconds, site_count=240):
    def is_detected(tick_count):
        silent_seconds = {0: tick_count * connection.TICK_SECONDS, **other_silent_seconds}
        return not select_responsive_sites(silent_seconds, site_count, round_trip_ms)[0]

    return count_ticks_until(is_detected)


@pytest.mark.parametrize("round_trip_ms", [0, 600, 1100])
def test_a_cut_from_all_sites_takes_as_long_as_in_the_silence_detector(round_trip_ms):
    detector = SilenceDetector()
    detector.record_traffic()
    count_ticks_until(lambda _: detector.advance_tick() == Silence.SUSPECTED)
    for _ in range(round_trip_ms // 250):
        detector.advance_tick()
    detector.record_traffic()
    expected_count = count_ticks_until(lambda _: detector.advance_tick() == Silence.CONFIRMED)
    assert count_virtual_ticks(round_trip_ms, {}) == expected_count


def test_a_cut_from_one_site_takes_as_long_as_in_its_connection(monkeypatch):
    monkeypatch.setattr(connection, "get_unacknowledged_offset", lambda socket: None)
    site_connection = connection.SiteConnection(Mock(), Mock())
    expected_count = count_ticks_until(lambda _: site_connection.advance_tick(0.0))
    assert count_virtual_ticks(600, {1: 0.0}) == expected_count


@pytest.mark.parametrize("round_trip_ms", [0, 600, 1000])
def test_a_cut_in_a_small_roster_takes_as_long_as_in_its_probe(monkeypatch, round_trip_ms):
    monkeypatch.setattr(connection, "get_unacknowledged_offset", lambda socket: None)
    monkeypatch.setattr(connection, "get_silent_seconds", lambda socket: 9.0)
    link = Link(12, round_trip_ms // 250)
    link.advance_ticks(20)
    link.is_cut = True
    expected_count = 1 + link.advance_ticks(20).index(ProbeState.OVERDUE)
    assert count_virtual_ticks(round_trip_ms, {1: 0.0}, site_count=12) == expected_count
