"""Capacities, and the barriers that clock them."""

import numpy as np
import pytest

from blindtune.coordinator.rounds.barriers import Barriers
from blindtune.coordinator.scheduling.window import Capacity

STEP_SECONDS = 0.05


@pytest.mark.parametrize("evaluations_per_second", [300, 5000, 50_000])
def test_a_capacity_fills_any_link_and_keeps_its_queue_short(evaluations_per_second):
    capacity, end_times, free_time, samples = Capacity(2000), [], 0.0, []
    for now in np.arange(0, 120, STEP_SECONDS):
        capacity.end_batches(
            lambda key, time, now=now: now - time if end_times[key] <= now else None, 0.6, 1.0
        )
        count = max(int(capacity.size) - capacity.in_flight_count, 0)
        capacity.add_batch(len(end_times), count, now)
        free_time = max(free_time, now) + count / evaluations_per_second
        end_times.append(free_time + 0.6)
        samples.append((count, free_time - now))
    counts, queue_seconds = np.array(samples[600:]).T
    assert counts.mean() / STEP_SECONDS > 0.5 * evaluations_per_second
    assert queue_seconds.max() < 1.2


def test_a_site_is_late_only_behind_the_kth_answer():
    barriers = Barriers(4, 2)
    index = barriers.start_barrier(0.0)
    barriers.record_answer(0, index, 50.0)
    barriers.advance_quorum(np.zeros(4), 50.0)
    assert np.isinf(barriers.overdue_times).all()
    barriers.record_answer(1, index, 60.0)
    barriers.advance_quorum(np.zeros(4), 60.0)
    barriers.record_answer(2, index, 63.0)
    barriers.record_answer(3, index + 1, 63.0)  # No such barrier was sent.
    assert barriers.lags.tolist() == [0, 0, 3, 0]
    assert barriers.overdue_times.tolist() == [np.inf] * 3 + [60]
    assert barriers.round_trip < 3


@pytest.mark.parametrize(
    ("count", "seconds", "expected_size"),
    [
        (1, 0.5, 1000),
        (1000, 0.5, 4000),
        (1000, 1.0, 2000),
        (249, 3.0, 1000),
        (250, 3.0, 500),
        (1000, 600.0, 64),
    ],
)
def test_one_answer_changes_a_capacity_within_limits(count, seconds, expected_size):
    capacity = Capacity(1000)
    capacity.add_batch(0, count, 0.0)
    capacity.end_batches(lambda key, start_time: seconds, 0.5, 1.0)
    assert capacity.size == expected_size


def test_an_outage_of_the_sites_is_not_measured_as_a_queue():
    barriers = Barriers(2, 2)
    barriers.start_barrier(0.0)
    index = barriers.start_barrier(4.0)
    for site_index in range(2):
        barriers.record_answer(site_index, index, 4.5)
    barriers.advance_quorum(np.full(2, 4.0), 4.5)
    assert barriers.last_round_trip == 0.5


def test_a_first_batch_that_is_slightly_late_still_opens_the_window():
    capacity = Capacity(0)
    capacity.add_batch(1, 2000, 0.0)
    capacity.end_batches(lambda *_: 1.1, 0.0, 1.0)
    assert 1500 < capacity.size < 2000


def answer_barriers(barriers, start_times, round_trip_seconds):
    for start_time in start_times:
        barriers.record_answer(0, barriers.start_barrier(start_time), start_time)
        barriers.advance_quorum(np.zeros(1), start_time + round_trip_seconds)


def test_the_base_round_trip_follows_a_lasting_rise_but_no_brief_one():
    barriers = Barriers(1, 1)
    answer_barriers(barriers, range(0, 10, 2), 0.25)
    answer_barriers(barriers, range(10, 30, 2), 1.5)
    assert barriers.base_round_trip == 0.25
    answer_barriers(barriers, range(30, 50, 2), 1.5)
    assert (barriers.base_round_trip, barriers.congestion_delay) == (1.5, 0)


def test_a_capacity_recovers_if_even_its_smallest_batches_are_late():
    """Every batch takes 3 s, whatever its size, as on overloaded processors."""
    capacity = Capacity(2000)
    for index in range(20):
        capacity.add_batch(index, int(capacity.size), 3.0 * index)
        capacity.end_batches(lambda *_: 3.0, 0.1, 1.0)
    assert capacity.size > 2000
