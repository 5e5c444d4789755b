"""The offer window and the barriers that clock it, on a link with a queue."""

from collections import deque

import numpy as np
import pytest

from blindtune.coordinator.rounds.barriers import Barriers
from blindtune.coordinator.scheduling.window import OfferWindow

STEP_SECONDS = 0.05


def simulate_link(offers_per_second, get_round_trip=lambda now: 0.6):
    """Return the offers and the link's queue, in seconds, at each step of two minutes."""
    barriers = Barriers(1, 1)
    window, answers, free_time, samples = OfferWindow(barriers, 0), deque(), 0.0, []
    for now in np.arange(0, 120, STEP_SECONDS):
        while answers and answers[0][0] <= now:
            barriers.record_answer(0, answers.popleft()[1], now)
        barriers.advance_quorum(now)
        window.apply_answers()
        count = window.count_free(0, 12.0) * (now > 1)
        window.record_offers(count, now)
        free_time = max(free_time, now) + count / offers_per_second
        answers.append((free_time + get_round_trip(now), barriers.start_barrier(now)))
        samples.append((count, free_time - now))
    return np.array(samples).T


@pytest.mark.parametrize("offers_per_second", [300, 5000, 50_000])
def test_the_window_fills_any_link_and_keeps_its_queue_short(offers_per_second):
    counts, queue_seconds = simulate_link(offers_per_second)[:, 600:]
    assert counts.mean() / STEP_SECONDS > 0.6 * offers_per_second
    assert queue_seconds.max() < 1.2


def test_the_window_recovers_when_the_round_trip_itself_grows():
    counts, _ = simulate_link(5000, lambda now: 0.1 if now < 5 else 3.0)
    assert counts[-200:].mean() / STEP_SECONDS > 500


def test_a_closing_window_takes_no_more_than_the_sites_can_release():
    window = OfferWindow(Barriers(1, 1), 0)
    assert window.count_free(0, 8.0) == window.size
    assert window.count_free(int(8 * window.size) - 5, 8.0) == 5


def test_a_site_is_late_only_behind_the_kth_answer():
    barriers = Barriers(4, 2)
    index = barriers.start_barrier(0.0)
    barriers.record_answer(0, index, 50.0)
    barriers.advance_quorum(50.0)
    assert np.isinf(barriers.overdue_times).all()
    barriers.record_answer(1, index, 60.0)
    barriers.advance_quorum(60.0)
    barriers.record_answer(2, index, 63.0)
    barriers.record_answer(3, index + 1, 63.0)  # No such barrier was sent.
    assert barriers.lags.tolist() == [0, 0, 3, 0]
    assert barriers.overdue_times.tolist() == [np.inf] * 3 + [60]
    assert barriers.round_trip < 3
