"""The campaign's time origin, shared between the processes of one machine."""

import asyncio
import math
import multiprocessing
import time
from collections.abc import Mapping
from typing import get_args

from blindtune.simulation.scenario_faults import RoundStep

_STEP_INDICES = {name: index for index, name in enumerate(get_args(RoundStep))}


class CampaignClock:
    """Measures seconds since all sites had connected. Pass it to a child process as an argument."""

    def __init__(self) -> None:
        self._start_time = multiprocessing.RawValue("d", math.inf)
        self._step_seconds = multiprocessing.RawArray("d", [-math.inf] * len(_STEP_INDICES))

    @property
    def start_time(self) -> float:
        """A Unix time, or infinity before the start."""
        return float(self._start_time.value)

    def start_campaign(self) -> None:
        self._start_time.value = time.time()

    def get_elapsed_seconds(self) -> float:
        """Return the time since the start, or negative infinity before it."""
        return time.time() - self.start_time

    def record_message(self, message_name: str) -> None:
        """Record that a site sends a message now, if it is a `RoundStep`."""
        if message_name in _STEP_INDICES:
            self._step_seconds[_STEP_INDICES[message_name]] = self.get_elapsed_seconds()

    def get_step_seconds(self) -> dict[str, float]:
        """Return when any site last sent each `RoundStep`."""
        return dict(zip(_STEP_INDICES, self._step_seconds, strict=True))

    def merge_clock(self, start_time: float, step_seconds: Mapping[str, float]) -> None:
        """Adopt what the clock of another machine has recorded."""
        if start_time < self.start_time:
            self._start_time.value = start_time
        for name, index in _STEP_INDICES.items():
            if step_seconds[name] > self._step_seconds[index]:
                self._step_seconds[index] = step_seconds[name]

    async def sleep_until(self, elapsed_seconds: float) -> None:
        """Return at a time of the started campaign, or never if that time is infinite."""
        if math.isinf(elapsed_seconds):
            await asyncio.Event().wait()
        await asyncio.sleep(max(elapsed_seconds - self.get_elapsed_seconds(), 0))
