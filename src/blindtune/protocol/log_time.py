"""What a follower or a site knows about the log's time, without a wall clock."""

import math

# Two monotonic clocks are assumed to differ in rate by less than this fraction.
MAX_CLOCK_DRIFT = 2e-4


class LogTimeBound:
    """A lower bound on the log's time: one that it has reached, plus the seconds since then."""

    def __init__(self) -> None:
        self._offset = -math.inf

    def record_time(self, log_time: float, monotonic_time: float) -> None:
        """Record that the log had reached `log_time` at or before `monotonic_time`."""
        self._offset = max(self._offset, log_time - (1 - MAX_CLOCK_DRIFT) * monotonic_time)

    def get_time(self, monotonic_time: float) -> float | None:
        """Return the bound, or None before the first `record_time`."""
        if math.isinf(self._offset):
            return None
        return self._offset + (1 - MAX_CLOCK_DRIFT) * monotonic_time
