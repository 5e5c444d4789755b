"""How far each site has read the leader's messages (rule 3). All times are in seconds.

A site answers a `Barrier` after everything that preceded it. So its answer shows which responses it
has omitted, and which bytes have left its link. A site is late only relative to the K-th answer:
a delay that all sites share, such as the leader's own backlog, makes none of them look dead.
"""

import math

import numpy as np

from blindtune.protocol.deadlines import HEARTBEAT_SECONDS
from blindtune.schema.arrays import BoolArray, FloatArray

# A link may queue this much beyond its round trip, and a prompt site may lag as much behind others.
QUEUE_SECONDS = 0.5
_KEPT_BARRIER_COUNT = 256
_SMOOTHING = 0.3
# A longer handshake has met an outage or a backlog.
_MAX_HANDSHAKE_SECONDS = 2.0
# The base round trip is the minimum of this many heartbeat intervals with an answer (RFC 6817).
_BASE_HISTORY_COUNT = 16
# A phase is a request and K answers. A retry takes an aborted round, a preparation and a round.
ROUND_PHASE_COUNT, RETRY_PHASE_COUNT = 2, 6


class Barriers:
    """Barriers are numbered from 1 in each term.

    Attributes:
        quorum_index: The last barrier that K sites have answered.
        quorum_joined_time: Since when K sites have had their connections. Too few of them have
            received an earlier barrier.
        last_round_trip: How long the latest quorum took, queueing and computing included.
        base_round_trip: The shortest such time of the last half minute.
        lags: How long after the quorum each site's latest answer arrived.
        overdue_times: When the first barrier that a site has not answered got its quorum.
        lossy_count: The sites that have reported packet loss without congestion.
    """

    def __init__(self, site_count: int, minimum_cohort_size: int) -> None:
        self._minimum_cohort_size = minimum_cohort_size
        self.sent_index = self.quorum_index = 0
        self.lossy_count = 0
        self.last_sent_time = self.quorum_joined_time = -math.inf
        self.round_trip = self.last_round_trip = self.base_round_trip = 0.0
        self.lags: FloatArray = np.zeros(site_count)
        self.overdue_times: FloatArray = np.full(site_count, np.inf)
        self.handshake_seconds: FloatArray = np.full(site_count, np.inf)
        self.answered_indices = np.zeros(site_count, np.int64)
        self._sent_times: dict[int, float] = {}
        self._quorum_times: dict[int, float] = {}
        self._base_history: dict[float, float] = {}

    @property
    def hard_timeout(self) -> float:
        """The longest wait for a site that sends nothing."""
        return 2.0 + 3 * self.round_trip

    def estimate_attempt_seconds(self, phase_count: int, queue_seconds: float = 0.0) -> float:
        """Return how long `phase_count` phases take at the current load, or with a given queue.

        A phase takes a round trip, the queue beyond `QUEUE_SECONDS`, and half of that allowance.
        """
        queue_seconds = queue_seconds or max(self.congestion_delay - QUEUE_SECONDS, 0.0)
        return phase_count * (self.base_round_trip + queue_seconds + QUEUE_SECONDS / 2)

    @property
    def retry_seconds(self) -> float:
        return self.estimate_attempt_seconds(RETRY_PHASE_COUNT)

    @property
    def queueing_delay(self) -> float:
        return max(self.round_trip - self.base_round_trip, 0.0)

    @property
    def retransmission_delay(self) -> float:
        """The part of a quorum's time that fewer bytes would not shorten."""
        spare_count = int((self.answered_indices > 0).sum()) - self._minimum_cohort_size
        return self.base_round_trip if self.lossy_count > max(spare_count, 0) else 0.0

    @property
    def congestion_delay(self) -> float:
        return max(self.queueing_delay - self.retransmission_delay, 0.0)

    @property
    def unanswered_time(self) -> float:
        """When the first barrier that awaits its quorum was sent, or infinity."""
        times = (time for time in self._sent_times.values() if time >= self.quorum_joined_time)
        return next(times, math.inf)

    def find_unanswered_times(self, joined_times: FloatArray) -> FloatArray:
        """Return when each site was sent its first barrier that awaits a quorum, or infinity."""
        times = np.array([*self._sent_times.values(), math.inf])
        return times[times.searchsorted(joined_times)]

    def is_congested(self, now: float) -> bool:
        """Return whether a barrier has lacked its quorum for longer than the recent ones took."""
        return now > self.unanswered_time + self.round_trip + QUEUE_SECONDS

    def start_barrier(self, now: float) -> int:
        """Return the index of a barrier that is sent now."""
        self.sent_index, self.last_sent_time = self.sent_index + 1, now
        self._sent_times[self.sent_index] = now
        return self.sent_index

    def record_answer(self, site_index: int, index: int, now: float) -> None:
        """Record that the site has answered all barriers up to `index`."""
        if self.answered_indices[site_index] < index <= self.sent_index:
            self.answered_indices[site_index] = index
            self.lags[site_index] = max(now - self._quorum_times.get(index, now), 0.0)
            self.overdue_times[site_index] = self._quorum_times.get(index + 1, math.inf)

    def select_answered(self, index: int) -> BoolArray:
        """Return the sites that have sent every response to the requests before a barrier."""
        return self.answered_indices >= index

    def _record_base_sample(self, seconds: float, now: float) -> None:
        history, key = self._base_history, now // HEARTBEAT_SECONDS
        history[key] = min(history.get(key, math.inf), seconds)
        if len(history) > _BASE_HISTORY_COUNT:
            del history[min(history)]
        self.base_round_trip = min(history.values())

    def advance_quorum(self, joined_times: FloatArray, now: float) -> None:
        """Apply the answers since the last call."""
        size = self._minimum_cohort_size
        # A term's first plans precede its first barrier's quorum.
        if not self.quorum_index and np.isfinite(self.handshake_seconds).sum() >= size:
            seconds = min(float(np.sort(self.handshake_seconds)[size - 1]), _MAX_HANDSHAKE_SECONDS)
            self.round_trip = self.base_round_trip = seconds
        index = int(np.sort(self.answered_indices)[-size])
        if index <= self.quorum_index:
            return
        # A barrier from before the quorum's connections would measure their outage, not a queue.
        joined_time = np.sort(joined_times[self.select_answered(index)])[size - 1]
        sent_times = (time for time in self._sent_times.values() if time >= joined_time)
        self.last_round_trip = now - min(next(sent_times, math.inf), self._sent_times[index])
        # One outage, also of the leader itself, must not hold back the rounds that follow it.
        seconds = min(self.last_round_trip, self.hard_timeout)
        if not self.quorum_index:
            # The first barrier follows `Sync`, so the handshakes usually have less of a queue.
            self.round_trip = min(seconds, self.round_trip or seconds)
            self._record_base_sample(self.round_trip, now)
        self.round_trip += _SMOOTHING * (seconds - self.round_trip)
        # A high estimate makes barriers rare, so it would decay long after the congestion.
        self.round_trip = min(self.round_trip, 2 * seconds + QUEUE_SECONDS)
        self._record_base_sample(seconds, now)
        for answered_index in range(self.quorum_index + 1, index + 1):
            del self._sent_times[answered_index]
            self._quorum_times[answered_index] = now
            self._quorum_times.pop(answered_index - _KEPT_BARRIER_COUNT, None)
        self.quorum_index = index
        self.overdue_times[(self.answered_indices < index) & (self.overdue_times > now)] = now
