"""Estimates of link delays, which give each site its own timeout in each step of a round.

A site's timeout counts from the median response of the same step, so that a delay that all sites
share, such as a large plan on the link, expires nobody. All times are in seconds.
"""

import math
from collections.abc import Hashable

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray

TIMEOUT_MARGIN = 0.03
_SMOOTHING = 0.2
_CONGESTION_SECONDS = 1.0
# A step that timed out is the only evidence of a round trip that has grown past the timeout.
_MAX_REFERENCE_WAIT_SECONDS = 60.0
_MAX_EXCESS_SECONDS = 0.5
# The shortest round trip ages this slowly, so that a standing queue does not pass for distance.
_BASE_DRIFT_RATE = 0.001


class StepTimer:
    """The response times of one request to many sites.

    Attributes:
        reference_time: When the median site responded, or the K-th if that is earlier.
    """

    def __init__(self, sent_time: float, asked: BoolArray, reference_count: int) -> None:
        self.sent_time = sent_time
        self.asked = asked
        self.has_responded = np.zeros_like(asked)
        self.is_learned = np.zeros_like(asked)
        self.has_new_responses = False
        self.response_times = np.zeros(len(asked))
        self.last_response_time = sent_time
        self.reference_time: float | None = None
        self._missing_count = reference_count

    def record_response(self, site_index: int, now: float) -> None:
        """Record a site's first response."""
        if self.asked[site_index] and not self.has_responded[site_index]:
            self.has_responded[site_index] = self.has_new_responses = True
            self.response_times[site_index] = self.last_response_time = now
            self._missing_count -= 1
            if self._missing_count == 0:
                self.reference_time = now


class LinkTiming:
    """Learns the round trip of the median site and each site's lag behind it.

    Attributes:
        round_trip: From a request to the reference response, queueing and computing included.
        queueing_delay: How much longer it is than the shortest one, or an unanswered request is.
        backlogs: How long ago the median site answered a request that a site has yet to reach.
    """

    def __init__(self, site_count: int, minimum_cohort_size: int) -> None:
        self._minimum_cohort_size = minimum_cohort_size
        self.round_trip = 0.0
        self.queueing_delay = 0.0
        self.lags: FloatArray = np.zeros(site_count)
        self.backlogs: FloatArray = np.zeros(site_count)
        self._deviations: FloatArray = np.zeros(site_count)
        self._handshake_seconds: FloatArray = np.full(site_count, np.nan)
        self._base_round_trip = math.inf
        self._sample_time: float | None = None
        self._timers: dict[Hashable, StepTimer] = {}

    @property
    def hard_timeout(self) -> float:
        """The longest wait for a step that lacks the responses that it needs."""
        return 2.0 + 3 * self.round_trip

    @property
    def base_round_trip(self) -> float:
        """The round trip without queues."""
        return min(self._base_round_trip, self.round_trip)

    @property
    def is_congested(self) -> bool:
        """Whether optional rounds must wait, because each would slow the others further."""
        return self.queueing_delay > _CONGESTION_SECONDS

    def record_handshake(self, site_index: int, seconds: float) -> None:
        """Record the time from `Lead` to `Hello`."""
        self._handshake_seconds[site_index] = seconds

    def apply_handshakes(self) -> None:
        """Set the estimates from the handshakes, unless a round has given better ones."""
        if self._sample_time is None and not np.isnan(self._handshake_seconds).all():
            self.round_trip = float(np.nanmedian(self._handshake_seconds))
            self.lags = np.nan_to_num(self._handshake_seconds - self.round_trip)

    def start_timer(self, key: Hashable, now: float, asked: BoolArray) -> StepTimer:
        """Return a timer from which the estimates learn."""
        self.apply_handshakes()
        reference_count = min((int(asked.sum()) + 1) // 2, self._minimum_cohort_size)
        timer = self._timers[key] = StepTimer(now, asked, reference_count)
        return timer

    def record_response(self, key: Hashable, site_index: int, now: float) -> None:
        """Record a response, also a late one to a step that has ended."""
        if timer := self._timers.get(key):
            had_reference = timer.reference_time is not None
            timer.record_response(site_index, now)
            if not had_reference and timer.reference_time is not None:
                self._record_round_trip(now, now - timer.sent_time)

    def update_lags(self, now: float) -> None:
        """Learn from the responses since the last call, and forget old timers."""
        expiry = now - 3 * self.hard_timeout
        for key, timer in list(self._timers.items()):
            if timer.reference_time is not None and timer.has_new_responses:
                sites = timer.has_responded & ~timer.is_learned
                errors = (timer.response_times - timer.reference_time - self.lags)[sites]
                self.lags[sites] += _SMOOTHING * errors
                self._deviations[sites] += _SMOOTHING * (np.abs(errors) - self._deviations[sites])
                timer.is_learned |= sites
                timer.has_new_responses = False
            has_no_reference = timer.reference_time is None
            if timer.sent_time < expiry - has_no_reference * _MAX_REFERENCE_WAIT_SECONDS:
                del self._timers[key]
        self._record_unanswered_requests(now)

    def _record_unanswered_requests(self, now: float) -> None:
        """Sites answer in order, so an overdue request shows a queue before any response does."""
        sent_time, has_reference = now, False
        self.backlogs[:], has_responded = 0, np.zeros(len(self.lags), np.bool_)
        for timer in reversed(self._timers.values()):
            has_responded |= timer.has_responded
            if timer.reference_time is not None:
                has_reference = True
                self.backlogs[timer.asked & ~has_responded] = now - timer.reference_time
            elif not has_reference:
                sent_time = timer.sent_time
        if self.round_trip:
            self.queueing_delay = max(self.round_trip, now - sent_time) - self.base_round_trip

    def _record_round_trip(self, now: float, seconds: float) -> None:
        # One stall, also of the leader itself, must not hold back the rounds that follow it.
        seconds = min(seconds, self.hard_timeout)
        self.round_trip += (1 if self._sample_time is None else _SMOOTHING) * (
            seconds - self.round_trip
        )
        self.round_trip = min(self.round_trip, 2 * seconds + _MAX_EXCESS_SECONDS)
        drift = _BASE_DRIFT_RATE * (now - (self._sample_time or now))
        self._base_round_trip = min(self._base_round_trip + drift, seconds)
        self._sample_time = now
        self.queueing_delay = max(self.round_trip - self._base_round_trip, 0.0)

    def has_timed_out(
        self,
        timer: StepTimer,
        awaited: BoolArray,
        now: float,
        max_lag: float,
        margin: float = TIMEOUT_MARGIN,
    ) -> bool:
        """Return whether each awaited site has responded, or is past its own timeout."""
        missing = awaited & ~timer.has_responded
        if not missing.any():
            return True
        if timer.reference_time is None:
            return False
        lag = float((self.lags[missing] + 2 * self._deviations[missing]).max())
        lag = max(lag, timer.last_response_time - timer.reference_time)
        return now >= timer.reference_time + min(lag, max_lag) + margin
