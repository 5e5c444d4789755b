import time
from unittest import mock

import pytest

from blindtune.coordinator.runtime.gateway.silence import Silence, SilenceDetector
from blindtune.store.etcd.election import Election
from blindtune.store.etcd.threaded_store import ThreadedEtcdStore


def count_ticks_until(detector, silence):
    return next((count for count in range(1, 100) if detector.advance_tick() == silence), None)


def test_the_timeout_follows_the_round_trip_but_not_an_outage():
    detector = SilenceDetector()
    for silent_ticks, expected_timeout in [(0, 4), (3 + 5, 10), (3 + 2, 4), (40, 4)]:
        for _ in range(silent_ticks):
            detector.advance_tick()
        detector.record_traffic()
        assert count_ticks_until(detector, Silence.SUSPECTED) == 3
        assert count_ticks_until(detector, Silence.CONFIRMED) == expected_timeout
        assert count_ticks_until(detector, Silence.NONE) is None
        detector.record_traffic()


def test_pongs_alone_do_not_keep_the_detector_active():
    detector, ping_count = SilenceDetector(), 0
    detector.record_traffic()
    while ping_count < 10 and count_ticks_until(detector, Silence.SUSPECTED):
        detector.record_traffic(is_pong=True)
        ping_count += 1
    assert ping_count == 4


@pytest.mark.parametrize(
    ("priority", "is_stale", "expected"), [(0, False, True), (0, True, False), (1, True, True)]
)
def test_a_leader_without_sites_yields_only_to_a_replica_that_hears_some(
    priority, is_stale, expected
):
    status = mock.Mock(priority=2, is_priority_stale=is_stale)
    store = ThreadedEtcdStore(None)
    peer = mock.Mock(status=status, status_time=time.monotonic() + 1000)
    store.store.election = Election("leader", None, None, [peer], None, None)
    store.set_priority(priority, is_stale=True)
    assert store.is_outranked() == expected
