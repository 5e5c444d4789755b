import contextlib

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from blindtune.protocol.messages import NO_IDS, Lease, LogPosition, Sync, Update, encode_message
from blindtune.simulation.report import metrics, timings
from blindtune.simulation.report.timings import SiteQuantile, measure_traces
from blindtune.simulation.trace import events
from blindtune.simulation.trace.files import TraceReader, TraceWriter
from blindtune.simulation.trace.packing import pack_integers, unpack_integers
from blindtune.simulation.trace.recorder import TraceRecorder


@given(st.lists(st.integers(-(2**62), 2**62)))
def test_packed_integers_round_trip(values):
    packed = pack_integers(np.array(values, np.int64))
    assert unpack_integers(packed).tolist() == values


def test_a_torn_frame_loses_only_itself(tmp_path):
    for times in ([1.0, 2.0], [3.0]):
        with contextlib.closing(TraceWriter(tmp_path, 0)) as writer:
            for time in times:
                writer.append_events([events.Connected(time, 0)])
    path = tmp_path / "site-0/000000.trace"
    content = path.read_bytes()
    for size in range(len(content) // 2, len(content)):
        path.write_bytes(content[:size])
        assert [event.time for event in TraceReader(tmp_path).read_events(0)] == [1.0, 3.0]


@pytest.mark.parametrize("site_count", [2, 10, 11, 240])
def test_the_streaming_quantile_equals_the_direct_one(site_count):
    rng = np.random.default_rng(0)
    seconds = rng.random((site_count, 200)).astype(np.float32)
    seconds[rng.random(seconds.shape) < np.linspace(0, 1, 200)] = -np.inf
    quantile = SiteQuantile(site_count, 200)
    for row in seconds:
        quantile.add_site(row)
    columns = [np.sort(column[np.isfinite(column)]) for column in seconds.T]
    expected = [
        column[-(-9 * len(column) // 10) - 1] if len(column) else np.nan for column in columns
    ]
    np.testing.assert_array_equal(quantile.compute_quantiles(), expected)


def create_update(log_index, closed_ids=(), opened_ids=()):
    closed, opened = np.array(closed_ids, np.int64), np.array(opened_ids, np.int64)
    position, outcomes = LogPosition(log_index, bytes(32), 1), np.zeros(len(closed), np.uint8)
    return Update(position, 3, [], closed, outcomes, opened, NO_IDS, np.zeros(0), [])


@pytest.mark.parametrize("cells_per_worker", [4, 1000])
def test_times_count_only_reporting_and_connected_sites(tmp_path, monkeypatch, cells_per_worker):
    """Site 2 is silent, and away for the first decision. All lose the leader before the second."""
    for site_index in range(3):
        with contextlib.closing(TraceWriter(tmp_path, site_index)) as writer:
            recorder, evaluation_ids = TraceRecorder(writer), np.array([0, 8])
            recorder.record_event(events.Connected(100.0, 0))
            finish_times = np.array([101.0, 102.0]) + site_index
            silent_ids = evaluation_ids[: site_index // 2]
            recorder.record_trainings(100.0, evaluation_ids, finish_times, silent_ids)
            if site_index < 2:
                recorder.record_received(105.0 + site_index, 0, create_update(5, [0]), True)
            recorder.record_event(events.Disconnected(107.0, 0))
            recorder.record_event(events.Connected(119.0, 0))
            sync = Sync(create_update(9, opened_ids=[9, 16]), b"", NO_IDS, NO_IDS, [])
            recorder.record_received(120.0 + site_index, 0, sync, True)
            recorder.flush_events()
    evaluation_ids, closed_times = np.array([0, 8, 16]), np.array([104.0, 106.5, 130.0])
    monkeypatch.setattr(timings, "CELLS_PER_WORKER", cells_per_worker)
    cohorts = np.array([[0b001], [0b011], [0]], np.uint8)
    measured = measure_traces(
        TraceReader(tmp_path), 3, 100.0, evaluation_ids, closed_times, cohorts
    )
    np.testing.assert_array_equal(measured.cohort_trained_seconds, [1, 3, np.nan])
    np.testing.assert_array_equal(measured.trained_seconds, [2, 4, np.nan])
    np.testing.assert_array_equal(measured.decided_seconds, [6, 22, np.nan])


def test_a_decision_in_flight_does_not_end_a_failover():
    site = timings.SiteSummary(leads=[(0.0, 1, 0), (10.1, 1, 3), (12.0, 2, 5), (13.4, 2, 8)])
    seconds = np.array([10.2, 13.5])
    measured = timings.TraceMeasurements(seconds, seconds, seconds, np.array([5, 7]), [site])
    failovers = [
        metrics.compute_failover_seconds(time, seconds[measured.select_later_decisions(time)])
        for time in (10.0, 14.0)
    ]
    assert failovers == [3.5, None]


@pytest.mark.parametrize(
    ("regrets", "expected"),
    [([0.01, 0.05, 0.02, 0.01], 30), ([0.01, 0.01, 0.01, 0.03], None), ([0.0] * 4, 10)],
)
def test_time_to_target_requires_that_the_regret_stays_within_the_target(regrets, expected):
    assert metrics.find_time_to_target([10, 20, 30, 40], regrets, 0.02) == expected


def test_peaks():
    assert metrics.count_peak_open(np.array([0.0, 0, 1, 5]), np.array([1.0, 4, np.nan, 6])) == 2
    assert metrics.compute_peak_rate(np.array([0.0, 11, 12, 20, 25])) == 0.3


def test_a_broadcast_is_stored_once_and_read_after_an_incomplete_copy(tmp_path):
    digests = [bytes([index]) * 16 for index in (1, 2)]
    payloads = [encode_message(Lease(index)) for index in (1, 2)]
    for site_index in range(3):
        with contextlib.closing(TraceWriter(tmp_path, site_index)) as writer:
            writer.store_message(digests[0], payloads[0])
    first, *others = sorted((tmp_path / "messages").iterdir())
    assert [path.stat().st_size for path in others] == [0, 0]
    for path, size in zip(others, (-1, 5), strict=True):
        path.write_bytes(first.read_bytes()[:size])
    first.with_name(digests[1].hex()).write_bytes(payloads[1])  # The layout up to 0.3.0.
    messages = map(TraceReader(tmp_path).load_message, digests)
    assert [message.barrier_index for message in messages] == [1, 2]
