"""Rule 8: one window limits admission. The sites' answers open it, as in TCP Vegas."""

import math
from collections import deque
from typing import NamedTuple

from blindtune.coordinator.rounds.barriers import Barriers

_INITIAL_SIZE, _MIN_SIZE = 4000.0, 16.0
_MAX_GROWTH = 2.0
# Rounds become fewer at a shorter delay, because most of their cost is fixed.
_QUEUE_SECONDS = 1.0
# Offers that leave together return together, as a large and slow round. So the window is spread
# over time: at most this much faster than the offers of the last few seconds.
_PACING_GAIN, _PACING_SECONDS = 1.25, 3.0


class _Offers(NamedTuple):
    """The offers of one step, with the number in flight and the window's size after them."""

    barrier_index: int
    offer_count: int
    in_flight_count: int
    window_size: float


class OfferWindow:
    """`size` is how many offers the sites can read within a round trip and `_QUEUE_SECONDS`.

    As many releases share their links and processors meanwhile. Releases alone are more than twice
    as fast, so half of a closing window releases what the whole of it admits.
    """

    def __init__(self, barriers: Barriers, open_count: int) -> None:
        """A new leader starts no faster than the `open_count` evaluations of its log suggest."""
        self._barriers = barriers
        self._in_flight: deque[_Offers] = deque()
        self._in_flight_count = 0
        self._recent_rate = self._offer_time = 0.0
        self.size = min(max(open_count, _MIN_SIZE), _INITIAL_SIZE) if open_count else _INITIAL_SIZE

    def apply_answers(self) -> None:
        """Free the offers that K sites have read, and fit the size to how long that took."""
        barriers = self._barriers
        while self._in_flight and self._in_flight[0].barrier_index <= barriers.quorum_index:
            offers = self._in_flight.popleft()
            self._in_flight_count -= offers.offer_count
            ratio = (barriers.base_round_trip + _QUEUE_SECONDS) / (barriers.last_round_trip or 1)
            if ratio >= 1:
                self.size = max(self.size, offers.in_flight_count * min(ratio, _MAX_GROWTH))
            elif offers.window_size > _MIN_SIZE:
                self.size = max(min(self.size, offers.window_size * ratio), _MIN_SIZE)
            else:  # So few offers cause no queue: the round trip itself has grown.
                barriers.base_round_trip = barriers.last_round_trip

    def count_free(self, closing_count: int, closing_seconds: float) -> int:
        """Return how many offers may join the `closing_count` that share a closing window."""
        seconds = self._barriers.base_round_trip + _QUEUE_SECONDS
        releasable_count = self.size * closing_seconds / seconds
        return int(max(min(self.size - self._in_flight_count, releasable_count - closing_count), 0))

    def count_paced(self, seconds: float) -> float:
        """Return how many offers may leave within `seconds`."""
        initial_rate = _INITIAL_SIZE / (self._barriers.base_round_trip + _QUEUE_SECONDS)
        return seconds * max(initial_rate, _PACING_GAIN * self._recent_rate)

    def record_offers(self, offer_count: int, now: float) -> None:
        """Count offers that the next barrier follows."""
        self._recent_rate *= math.exp((self._offer_time - now) / _PACING_SECONDS)
        self._recent_rate, self._offer_time = self._recent_rate + offer_count / _PACING_SECONDS, now
        if offer_count:
            self._in_flight_count += offer_count
            index = self._barriers.sent_index + 1
            self._in_flight.append(_Offers(index, offer_count, self._in_flight_count, self.size))
