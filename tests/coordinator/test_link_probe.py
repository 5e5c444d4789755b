"""The periodic pings of a small roster, in the gateway's ticks."""

from collections import deque
from unittest.mock import Mock

import pytest

from blindtune.coordinator.runtime.gateway import connection as connection_module
from blindtune.coordinator.runtime.gateway.connection import SiteConnection
from blindtune.coordinator.runtime.gateway.probe import ProbeState, compute_overdue_ticks


class Link:
    """A connection whose site answers each ping after `round_trip_ticks`, until `is_cut`."""

    def __init__(self, site_count=12, round_trip_ticks=2):
        self.connection = SiteConnection(Mock(), Mock(), site_count)
        self.is_cut, self.ping_count = False, 0
        self._pongs = deque([[] for _ in range(round_trip_ticks)])

    def advance_ticks(self, count):
        """Return the state after each tick."""
        connection, states = self.connection, []
        for _ in range(count):
            connection._frames.clear()
            connection.advance_tick(0.0)
            connection.advance_probe(0.0)
            states.append(connection.probe_state)
            self._pongs.append([frame for _, frame, _ in connection._frames if frame])
            self.ping_count += len(self._pongs[-1])
            for payload in [] if self.is_cut else self._pongs.popleft():
                connection.record_frame()
                connection.probe.record_pong(payload)
        return states


@pytest.fixture(autouse=True)
def get_silent_seconds(monkeypatch):
    monkeypatch.setattr(connection_module, "get_unacknowledged_offset", lambda _: None)
    monkeypatch.setattr(connection_module, "get_silent_seconds", mock := Mock(return_value=9.0))
    return mock


@pytest.mark.parametrize("site_count", [3, 100, 225])
@pytest.mark.parametrize("round_trip_ticks", [0, 2, 12])
def test_a_site_that_answers_is_always_prompt(site_count, round_trip_ticks):
    link = Link(site_count, round_trip_ticks)
    assert set(link.advance_ticks(200)) == {ProbeState.PROMPT}
    assert 0 < link.ping_count * site_count <= 25 * 200


def test_a_large_roster_gets_no_periodic_pings():
    link = Link(240)
    link.advance_ticks(200)
    assert link.ping_count == 0


@pytest.mark.parametrize("round_trip_ticks", [0, 2])
def test_followers_drop_a_cut_site_no_later_than_the_leader(round_trip_ticks):
    """The replicas' pings have any phase."""
    late_ticks, overdue_ticks = [], []
    for phase in range(2):
        link = Link(round_trip_ticks=round_trip_ticks)
        link.advance_ticks(20 + phase)
        link.is_cut = True
        states = link.advance_ticks(10)
        late_ticks.append(1 + states.index(ProbeState.LATE))
        overdue_ticks.append(1 + states.index(ProbeState.OVERDUE))
    assert max(late_ticks) <= min(overdue_ticks)
    assert max(overdue_ticks) == compute_overdue_ticks(12, round_trip_ticks) <= 6


def test_a_ping_may_wait_behind_a_long_download():
    link = Link(round_trip_ticks=0)
    link.advance_ticks(20)
    link.connection.enqueue_frame(bytes(2**20), 0.0)
    link.is_cut = True
    assert set(link.advance_ticks(60)) == {ProbeState.PROMPT}
    assert link.advance_ticks(20)[-1] is ProbeState.OVERDUE


def test_a_pong_may_wait_behind_a_long_upload(get_silent_seconds):
    link = Link()
    link.advance_ticks(20)
    link.is_cut, get_silent_seconds.return_value = True, 0.0
    assert set(link.advance_ticks(60)) == {ProbeState.PROMPT}
