"""Rule 2: a site calls a trainer only while the leader waits for it before a prune (P3)."""

import math
from collections import deque
from collections.abc import Callable

from blindtune.protocol import messages
from blindtune.protocol.deadlines import HEARTBEAT_SECONDS, LEASE_SECONDS, SITE_LEASE_SECONDS
from blindtune.protocol.log_time import MAX_CLOCK_DRIFT, LogTimeBound

# More samples bound the leader's clock more tightly, but follow its steps later.
_CLOCK_SAMPLE_COUNT = 8


class Lease:
    """It runs from the site's own request, so no delay of the grant can extend it."""

    def __init__(
        self, get_time: Callable[[], float], get_monotonic_time: Callable[[], float]
    ) -> None:
        self._get_time, self._get_monotonic_time = get_time, get_monotonic_time
        self._log_time = LogTimeBound()
        self._min_grant_seconds, self._grant_time = LEASE_SECONDS, math.inf
        self._start_time = -math.inf
        self._request_times: dict[int, float] = {}
        self._clock_offsets: deque[float] = deque(maxlen=_CLOCK_SAMPLE_COUNT)

    @property
    def is_valid(self) -> bool:
        return self._get_time() < self._start_time + SITE_LEASE_SECONDS

    def start_connection(self) -> None:
        """Record `Hello` as the request with barrier index 0."""
        self._request_times = {0: self._get_time()}
        self._clock_offsets.clear()

    def request_renewal(self, barrier_index: int) -> bool:
        """Record a request and return True, unless the last one is recent."""
        now, times = self._get_time(), self._request_times
        if now < max(times.values(), default=-math.inf) + HEARTBEAT_SECONDS:
            return False
        times = {index: time for index, time in times.items() if now < time + LEASE_SECONDS}
        self._request_times = times | {barrier_index: now}
        return True

    def accept_grant(self, grant: messages.Lease) -> None:
        request_time = self._request_times.get(grant.barrier_index, -math.inf)
        self._start_time = max(self._start_time, request_time)
        self.record_arrival(grant.barrier_index, grant.request_time)
        if grant.log_time:
            self._grant_time = self._get_monotonic_time()
            self._log_time.record_time(grant.log_time, self._grant_time)
            now = self._get_time()
            self._min_grant_seconds = min(self._min_grant_seconds, now - request_time)
            # An offset below this one is from before a jump of the log's time.
            offsets = (max(offset, grant.log_time - now) for offset in self._clock_offsets)
            self._clock_offsets = deque(offsets, _CLOCK_SAMPLE_COUNT)

    def get_log_time(self) -> float | None:
        """Return a lower bound on the log's time, from which a new leader learns of an outage."""
        return self._log_time.get_time(self._get_monotonic_time())

    def compute_lag_deciseconds(self) -> int:
        """Return how far `get_log_time` can lag: by the fastest grant, and the drift since then."""
        if math.isinf(self._grant_time):
            return 0
        drift_seconds = 2 * MAX_CLOCK_DRIFT * (self._get_monotonic_time() - self._grant_time)
        return math.ceil(10 * min(self._min_grant_seconds + drift_seconds, LEASE_SECONDS))

    def record_arrival(self, barrier_index: int, leader_time: float) -> None:
        """Bound the leader's clock by the time at which it had received a request."""
        if (request_time := self._request_times.get(barrier_index)) is not None:
            self._clock_offsets.append(leader_time - request_time)

    def convert_deadline(self, leader_time: float) -> float:
        """Return the site's time after which a message as fast as the recent requests is late."""
        if math.isinf(leader_time):
            return leader_time
        return leader_time - min(self._clock_offsets, default=math.inf)

    def has_passed(self, site_time: float) -> bool:
        return self._get_time() > site_time
