"""Flow control: limits the evaluations that load the links and processors at a time."""

import math

import numpy as np

from blindtune.coordinator.scheduling.config import SchedulerConfig
from blindtune.protocol.messages import MAX_OPEN_EVALUATIONS

# A window opens evenly over this time, because a round's messages queue behind a burst.
_PACING_SECONDS = 4.0
_MIN_SIZE = 100
_MAX_SHRINK_FACTOR = 4


class InFlightWindow:
    """Grows while it limits admission, and shrinks while messages wait in queues.

    An evaluation is in flight while it travels to the sites, and from its closing to its release.
    """

    def __init__(self, config: SchedulerConfig) -> None:
        self._growth_rate = config.window_growth_rate
        self.size = float(config.initial_window)

    def count_free(self, in_flight_count: int, seconds: float) -> int:
        """Return how many evaluations may open in an interval of `seconds`."""
        paced_count = self.size * seconds / _PACING_SECONDS
        return max(math.ceil(min(self.size - in_flight_count, paced_count)), 0)

    def adapt_size(self, congestion: float, is_full: bool, seconds: float) -> None:
        """Move towards the size at which `SchedulerContext.congestion` is 1."""
        headroom = float(np.clip(1 - congestion, -_MAX_SHRINK_FACTOR, int(is_full)))
        size = self.size * math.exp(self._growth_rate * headroom * seconds)
        self.size = min(max(size, min(_MIN_SIZE, self.size)), MAX_OPEN_EVALUATIONS)
