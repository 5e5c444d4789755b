"""Flow control: limits the open evaluations to what the links and processors can release."""

import math

import numpy as np

from blindtune.coordinator.scheduling.config import SchedulerConfig
from blindtune.schema.arrays import FloatArray

_AVERAGE_SECONDS = 3.0
# The window assumes that the releases can grow by this fraction of the opening rate: while
# evaluations get their rounds promptly, and while they do not.
_ADDED_RATE_FRACTIONS = (0.3, 0.1)
_MIN_RATE = 50.0
_RELEASE_RATE_RANGE = (0.8, 1.5)


class InFlightWindow:
    """Admits what the recent releases show can be released well within the deadlines.

    Attributes:
        rate: The most evaluations that open per second. A round's messages queue behind a burst.
    """

    def __init__(self, config: SchedulerConfig, release_count: int, release_rate: float) -> None:
        """`release_rate` is that of the previous leader."""
        self._config = config
        self._release_count, self._release_rate = release_count, release_rate
        self.rate = max(config.initial_rate, release_rate)

    def count_free(self, open_deadlines: FloatArray, deadline: float, has_backlog: bool) -> int:
        """Return how many evaluations with `deadline` may open. Deadlines count from openings."""
        added_rate = min(self.rate, self._config.initial_rate) * _ADDED_RATE_FRACTIONS[has_backlog]
        capacity = (self._release_rate + added_rate) / self._config.window_safety
        free_count = (capacity - float((1 / open_deadlines).sum())) * deadline
        return max(math.ceil(free_count), 0)

    def record_interval(
        self, release_count: int, congestion: float, is_full: bool, seconds: float
    ) -> None:
        """Move `rate` towards the value at which `SchedulerContext.congestion` is 1."""
        sample = (release_count - self._release_count) / seconds
        self._release_rate -= math.expm1(-seconds / _AVERAGE_SECONDS) * (
            sample - self._release_rate
        )
        self._release_count = release_count
        headroom = float(np.clip(1 - congestion, -1, int(is_full)))
        exponent = self._config.rate_growth * headroom * min(seconds, _AVERAGE_SECONDS)
        # Most of a round's cost is fixed, so a rate far below the releases relieves nothing.
        floor = max(_MIN_RATE, _RELEASE_RATE_RANGE[0] * self._release_rate)
        self.rate = max(self.rate * math.exp(exponent), min(floor, self.rate))
        # Evaluations that open together close together, and a large round is slow.
        ceiling = max(self._config.initial_rate, _RELEASE_RATE_RANGE[1] * self._release_rate)
        self.rate = min(self.rate, ceiling)
