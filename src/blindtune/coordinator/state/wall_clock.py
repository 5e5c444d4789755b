"""Converts the log's times to Unix times, which are only displayed."""

import bisect
from collections.abc import Mapping

import msgspec
import numpy as np
from msgspec.structs import replace

from blindtune.clock_reading import ClockReading
from blindtune.protocol.records import ClockRead
from blindtune.schema.arrays import FloatArray

_RESOLUTION_SECONDS = 5e-4
# A deadline minus its length can be rounded to before the record that started it.
_ROUNDING_SECONDS = 1e-6


class WallClock(msgspec.Struct):
    """The leaders' wall clocks minus the log's time. It is 0 before the first `ClockRead`.

    Attributes:
        log_times: From when on each of `offsets` applies.
        confirmed_offset: That of the latest `ClockRead` with a confirmed time.
        replica_offsets: Each replica's latest `ClockRead.replica_offsets`, by name.
        monotonic_offsets: Those of the latest such event. An older one may have drifted.
    """

    log_times: list[float] = []
    offsets: list[float] = []
    confirmed_offset: float = 0.0
    replica_offsets: dict[str, float] = {}
    monotonic_offsets: dict[str, tuple[int, float]] = {}

    def record_reading(self, event: ClockRead, log_time: float) -> None:
        if not self.offsets or abs(event.wall_offset - self.offsets[-1]) > _RESOLUTION_SECONDS:
            self.log_times.append(log_time - _ROUNDING_SECONDS)
            self.offsets.append(event.wall_offset)
        if event.is_confirmed:
            self.confirmed_offset = event.wall_offset
            self.replica_offsets = self.replica_offsets | event.replica_offsets
            self.monotonic_offsets = event.monotonic_offsets

    def estimate_log_time(self, replica_name: str, wall_time: float) -> float:
        """Return the log's time by a replica's wall clock, whose constant error cancels out."""
        return wall_time - self.replica_offsets.get(replica_name, self.confirmed_offset)

    def list_monotonic_times(self, readings: Mapping[str, ClockReading]) -> list[float]:
        """Return the log's time by each replica whose process has run since a confirmed time."""
        return [
            readings[name].monotonic_time - offset
            for name, (process_id, offset) in self.monotonic_offsets.items()
            if name in readings and readings[name].process_id == process_id
        ]

    def convert_time(self, log_time: float) -> float:
        """Return what the leader's wall clock showed at `log_time`, or will show."""
        count = bisect.bisect_right(self.log_times, log_time)
        return log_time + (self.offsets[count - 1] if count else 0.0)

    def get_offsets(self, log_times: FloatArray) -> FloatArray:
        """Return what `convert_time` adds to each of `log_times`."""
        return np.array([0.0, *self.offsets])[np.searchsorted(self.log_times, log_times, "right")]

    def copy(self) -> "WallClock":
        return replace(self, log_times=self.log_times.copy(), offsets=self.offsets.copy())
