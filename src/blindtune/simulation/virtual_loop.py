"""The virtual clock and its timers."""

import heapq
import itertools
import math
import types
from collections import defaultdict
from collections.abc import Callable, Coroutine, Generator, Mapping
from typing import Any

START_TIME = 1000.0


@types.coroutine
def wait_for_callback(register: Callable[[Callable[[], None]], None]) -> Generator[Any, None, None]:
    """Suspend a task of a `VirtualLoop`. `register` gets the function that resumes it."""
    yield register


class VirtualLoop:
    """Runs callbacks in the order of their times, and equal times in the order of scheduling.

    It is also a `FaultClock`.
    """

    start_time = START_TIME

    def __init__(self) -> None:
        self.now = START_TIME
        self._timers: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._sequence = itertools.count()
        self._step_seconds: dict[str, float] = defaultdict(lambda: -math.inf)

    def get_time(self) -> float:
        return self.now

    def get_elapsed_seconds(self) -> float:
        return self.now - self.start_time

    def record_message(self, message_name: str) -> None:
        self._step_seconds[message_name] = self.get_elapsed_seconds()

    def get_step_seconds(self) -> Mapping[str, float]:
        return self._step_seconds

    async def sleep_until(self, elapsed_seconds: float) -> None:
        if (time := self.start_time + elapsed_seconds) > self.now:
            await wait_for_callback(lambda resume: self.call_at(time, resume))

    def run_task(self, task: Coroutine[Any, None, None]) -> None:
        """Run `task` until it waits in `wait_for_callback`. It continues when that resumes it."""
        try:
            register = task.send(None)
        except StopIteration:
            return
        register(lambda: self.run_task(task))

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
