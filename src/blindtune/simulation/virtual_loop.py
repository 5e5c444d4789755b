"""The virtual clock and its timers."""

import heapq
import itertools
from collections.abc import Callable
from typing import Any

START_TIME = 1000.0


class VirtualLoop:
    """Runs callbacks in the order of their times, and equal times in the order of scheduling."""

    def __init__(self) -> None:
        self.now = START_TIME
        self._timers: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._sequence = itertools.count()

    def get_time(self) -> float:
        return self.now

    def call_at(self, time: float, callback: Callable[..., None], *arguments: Any) -> None:
        timer = max(float(time), self.now), next(self._sequence), callback, arguments
        heapq.heappush(self._timers, timer)

    def call_later(self, delay: float, callback: Callable[..., None], *arguments: Any) -> None:
        self.call_at(self.now + delay, callback, *arguments)

    def run_until(self, end_time: float) -> None:
        """Run the callbacks that are due by `end_time`, and advance the clock to it."""
        timers = self._timers
        while timers and timers[0][0] <= end_time:
            self.now, _, callback, arguments = heapq.heappop(timers)
            callback(*arguments)
        self.now = end_time
