"""When a leader that cannot reach K sites lets another replica try (P4).

The leader cannot tell whether the sites are down or only its own path to them is. So it resigns
either way, but after ever longer terms, which makes a real outage of the sites cost few elections.
"""

import math

# A resigned replica stays out of the next election for this long.
ABSTENTION_SECONDS = 3.0
_SHORTAGE_SECONDS = 2.0
# The first value leaves the sites time to reconnect after a restart of all replicas.
_TENURE_RANGE_SECONDS = (8.0, 60.0)
_HEALTHY_SECONDS = 30.0
# While a shortage lasts, one of five replicas leads again within this time.
_MEMORY_SECONDS = 300.0


class ResignationPolicy:
    """One replica's record across its terms. Times are in seconds."""

    def __init__(self) -> None:
        self._min_tenure = _TENURE_RANGE_SECONDS[0]
        self._term_start = self._short_since = self._healthy_since = math.inf
        self._resignation_time = -math.inf

    def start_term(self, now: float) -> None:
        """Begin to observe a new term."""
        if now > self._resignation_time + _MEMORY_SECONDS:
            self._min_tenure = _TENURE_RANGE_SECONDS[0]
        self._term_start, self._short_since, self._healthy_since = now, math.inf, math.inf

    def should_resign(self, lacks_sites: bool, now: float) -> bool:
        """Observe one step. The caller ends the term if the result is True."""
        if not lacks_sites:
            self._short_since, self._healthy_since = math.inf, min(self._healthy_since, now)
            if now >= self._healthy_since + _HEALTHY_SECONDS:
                self._min_tenure = _TENURE_RANGE_SECONDS[0]
            return False
        self._short_since, self._healthy_since = min(self._short_since, now), math.inf
        if now < max(self._short_since + _SHORTAGE_SECONDS, self._term_start + self._min_tenure):
            return False
        self._min_tenure = min(2 * self._min_tenure, _TENURE_RANGE_SECONDS[1])
        self._resignation_time = now
        return True
