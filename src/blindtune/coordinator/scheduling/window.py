"""Flow control: limits the open evaluations to what the links and processors can release."""

import math

import numpy as np

from blindtune.coordinator.scheduling.config import SchedulerConfig
from blindtune.schema.arrays import FloatArray

_AVERAGE_SECONDS = 2.0
# Without any release, the window assumes this fraction of the opening rate.
_ASSUMED_RATE_FRACTION = 0.3
_MIN_RATE = 50.0
_MAX_SHRINK_FACTOR = 1


class InFlightWindow:
    """Admits what the recent releases show can be released well within the deadlines.

    Attributes:
        rate: The most evaluations that open per second. A round's messages queue behind a burst.
    """

    def __init__(self, config: SchedulerConfig, release_count: int) -> None:
        self._config = config
        self._release_count, self._release_rate = release_count, 0.0
        self.rate = config.initial_rate

    def count_free(self, open_deadlines: FloatArray, deadline: float) -> int:
        """Return how many evaluations with `deadline` may open. Deadlines count from openings."""
        config = self._config
        assumed_rate = min(self.rate, config.initial_rate) * _ASSUMED_RATE_FRACTION
        capacity = (self._release_rate + assumed_rate) / config.window_safety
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
        headroom = float(np.clip(1 - congestion, -_MAX_SHRINK_FACTOR, int(is_full)))
        exponent = self._config.rate_growth * headroom * min(seconds, _AVERAGE_SECONDS)
        self.rate = max(self.rate * math.exp(exponent), min(_MIN_RATE, self.rate))
