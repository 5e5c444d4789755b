"""The clocks of a process at one moment, for the cores, which read no clock themselves."""

from typing import NamedTuple


class ClockReading(NamedTuple):
    """Two readings of `monotonic_time` are comparable only if their `process_id` is equal."""

    wall_time: float
    monotonic_time: float
    process_id: int

    def add_seconds(self, seconds: float) -> "ClockReading":
        return ClockReading(
            self.wall_time + seconds, self.monotonic_time + seconds, self.process_id
        )
