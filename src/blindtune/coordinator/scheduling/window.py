"""Rule 8: admission follows what the sites have shown that they can read and release."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.rounds.barriers import QUEUE_SECONDS
from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import Progress
from blindtune.schema.arrays import FloatArray

_MIN_SIZE = 64.0
# One batch shows at most this multiple of its size. Each plan admits two deadlines.
_OFFER_GROWTH, _PLAN_GROWTH = 4.0, 2.0
# Before any answer, this many offers leave, and this many releases are assumed to be possible.
_INITIAL_OFFER_COUNT, _INITIAL_RELEASE_COUNT = 2000, 1500
# Offers that may wait for the first rounds to show their capacity. Each release takes one away.
_EARLY_OFFER_COUNT = 8000
# What even an empty round takes beyond its round trips.
_ROUND_SECONDS = 0.5
# Rounds become fewer at a shorter delay, because most of their cost is fixed.
_QUEUE_SECONDS = 1.0
# What an offer, each of its settings, and a release cost a link.
_OFFER_BYTES, _SETTING_BYTES, _RELEASE_BYTES = 4, 1.25, 10
# After a failover and the round that it aborts, this much of a closing window is left for bytes.
_RELEASE_FRACTION = 0.2
# Up to this many closing windows of a deadline lose time to a failover. The others have two plans.
_FAILOVER_WINDOW_COUNT = 5
# Offers that leave together return together, as a large and slow round. So they are spread over
# time: at most this much faster than the offers of the last few seconds.
_PACING_GAIN, _PACING_SECONDS = 1.5, 3.0
# While more than this many evaluations have no time for a retry, a study gets this many offers.
_MAX_URGENT_COUNT, _BACKLOG_OFFERS_PER_STUDY, _MIN_BACKLOG_OFFER_COUNT = 64, 2, 64
# Any offer makes every site report, so a congested leader then sends them only at this interval.
_BACKLOG_OFFER_SECONDS = 3.0


def _count_plans(window_counts: FloatArray) -> FloatArray:
    """Return how many plans of the full size fit before deadlines that are so many windows away."""
    return np.asarray(window_counts.clip(2) + (window_counts - _FAILOVER_WINDOW_COUNT).clip(0))


@dataclass
class _Batch:
    """`seconds` is the longest time that it, or a batch in flight ahead of it, has taken."""

    count: int
    in_flight_count: int
    window_size: float
    max_size: float
    start_time: float
    seconds: float = 0.0


class Capacity:
    """How many evaluations can be in flight with a bounded queue, as in TCP Vegas."""

    def __init__(self, size: float, growth: float = _OFFER_GROWTH) -> None:
        self.size, self.in_flight_count = max(size, _MIN_SIZE), 0
        self.was_congested, self._growth = False, growth
        self._batches: list[tuple[int, _Batch]] = []

    def add_batch(self, key: int, count: int, now: float, recent_count: float = 0.0) -> None:
        """On a short round trip, few are in flight, so `recent_count` also permits growth."""
        self.in_flight_count += count
        max_size = self._growth * max(self.in_flight_count, recent_count)
        self._batches.append((key, _Batch(count, self.in_flight_count, self.size, max_size, now)))

    def restore_size(self, size: float) -> None:
        """Return to an earlier `size`, and take no measurement from the batches in flight."""
        self.size, self._batches, self.in_flight_count = max(self.size, size), [], 0

    def end_batches(
        self, measure_seconds: Callable[[int, float], float | None], base: float, queue: float
    ) -> None:
        """Fit the size to the batches that have ended, which may take `base` + `queue` seconds."""
        batches, self._batches, longest_seconds = self._batches, [], 0.0
        for key, batch in batches:
            seconds = measure_seconds(key, batch.start_time)
            longest_seconds = max(longest_seconds, seconds or 0)
            batch.seconds = max(batch.seconds, longest_seconds)
            if seconds is None:
                self._batches.append((key, batch))
                continue
            self.in_flight_count -= batch.count
            if (load := (batch.seconds - base) / queue) <= 1:
                size = batch.in_flight_count / load if load > 0 else math.inf
                self.size = max(self.size, min(size, batch.max_size))
            else:
                size, self.was_congested = max(batch.window_size, batch.in_flight_count), True
                self.size = max(size * (base + queue) / batch.seconds, _MIN_SIZE)


class Window:
    """Offers are in flight until K sites have read them, and plans until their round ends."""

    def __init__(self, context: SchedulerContext, progress: Progress) -> None:
        """A new leader infers both capacities and the pace from the open evaluations of its log."""
        self._context, self._progress, self._barriers = context, progress, context.sites.barriers
        self._queue_seconds = max(_QUEUE_SECONDS, context.min_round_interval)
        open_count = len(context.state.evaluations)
        self._offers = Capacity(open_count / 2)
        self.plans = Capacity(open_count / 2 or _INITIAL_RELEASE_COUNT, _PLAN_GROWTH)
        self._initial_count = 0 if open_count else _INITIAL_OFFER_COUNT
        times = context.state.evaluations.opened_time
        recent_count = (times > times.max(initial=0) - _PACING_SECONDS).sum()
        self._recent_rate = self._offer_time = self._batch_time = self._round_trip = 0.0
        self._inherited_rate = float(recent_count / _PACING_SECONDS)
        self._outage_time, self._size_before_outage = math.inf, 0.0

    def _discount_outage(self, now: float) -> None:
        """Rounds that lacked K sites until some reconnected measured an outage, not a queue."""
        sites, size = self._context.sites, self._context.state.roster.minimum_cohort_size
        if sites.is_responding.sum() < size:
            if self._outage_time == math.inf:
                self._outage_time, self._size_before_outage = now, self.plans.size
        elif self._outage_time < math.inf:
            if (sites.joined_times[sites.is_responding] < self._outage_time).sum() < size:
                self.plans.restore_size(self._size_before_outage)
            self._outage_time = math.inf

    def apply_answers(self, now: float) -> None:
        self._discount_outage(now)
        barriers, rounds = self._barriers, self._context.state.rounds
        seconds, queue = barriers.last_round_trip, self._queue_seconds
        # The smallest window causes no queue, so the round trip itself has grown.
        is_smallest = self._offers.size == _MIN_SIZE >= self._offers.in_flight_count
        self._round_trip = seconds if is_smallest else min(self._round_trip, seconds)
        base = max(self._round_trip, barriers.base_round_trip)
        seconds -= barriers.retransmission_delay
        self._offers.end_batches(
            lambda index, _: seconds if index <= barriers.quorum_index else None, base, queue
        )
        # No time of a round counts as fixed: an overestimated round trip would inflate the size.
        limit = 2 * (base + queue) + _ROUND_SECONDS
        self.plans.end_batches(
            lambda round_id, time: None if round_id in rounds else now - time, 0.0, limit
        )

    def count_free_deadlines(self, now: float) -> tuple[int, int]:
        """Return how many more evaluations the links, and the rounds, can close in one window."""
        state, seconds = self._context.state, self._context.closing_seconds
        remaining, lengths = state.evaluations.deadline_time - now, self._progress.deadline_seconds
        counts = [len(study.space.names) for study in state.running_studies.values()]
        offer_bytes = _OFFER_BYTES + _SETTING_BYTES * sum(counts) / max(len(counts), 1)
        rate = self._offers.size / (self._barriers.base_round_trip + self._queue_seconds)
        link_count = _RELEASE_FRACTION * seconds * rate * offer_bytes / _RELEASE_BYTES
        is_recent = (remaining > lengths - seconds) & (remaining < math.inf)
        link_count -= (is_recent | (remaining < seconds)).sum()
        # Evaluations with distant deadlines can wait for several windows.
        round_count = 2 * self.plans.size - (2 / _count_plans(remaining / seconds)).sum()
        round_count *= _count_plans(lengths / seconds).min() / 2 if len(lengths) else 1
        return max(int(link_count), 0), max(int(round_count), 0)

    def count_free_offers(self, now: float) -> int:
        """Return how many offers may leave. Only the first ones may wait for a deadline."""
        state, (link_count, round_count) = self._context.state, self.count_free_deadlines(now)
        # A capacity shrinks only once its late batch has ended.
        if (barriers := self._barriers).is_congested(now):
            return 0
        if not self.plans.was_congested and barriers.congestion_delay < QUEUE_SECONDS:
            round_count += max(_EARLY_OFFER_COUNT - state.release_count, 0)
        count = min(link_count, round_count) - int(
            (state.evaluations.deadline_time == math.inf).sum()
        )
        count = min(count, int(self._offers.size) - self._offers.in_flight_count)
        if self._has_urgent_backlog(has_queue := barriers.congestion_delay > QUEUE_SECONDS, now):
            if has_queue and now < self._batch_time + _BACKLOG_OFFER_SECONDS:
                return 0
            study_count = _BACKLOG_OFFERS_PER_STUDY * len(state.running_studies)
            count = min(count, max(study_count, _MIN_BACKLOG_OFFER_COUNT))
        return max(count, self._initial_count, 0)

    def _has_urgent_backlog(self, has_queue: bool, now: float) -> bool:
        """Return whether many evaluations that can have K results have no time for a retry.

        That follows an outage or a loss of capacity, and offers would delay their last attempts.
        """
        state, barriers = self._context.state, self._barriers
        seconds = barriers.retry_seconds + 2 * barriers.congestion_delay
        # Some deadlines are too short for a retry at any load.
        max_seconds = math.inf if has_queue else self._progress.deadline_seconds / 2
        is_urgent = state.evaluations.deadline_time < now + np.minimum(seconds, max_seconds)
        joined_count = (self._context.sites.joined_times > now - seconds).sum()
        has_sites = self._progress.ready_count + joined_count >= state.roster.minimum_cohort_size
        return bool((is_urgent & has_sites).sum() > _MAX_URGENT_COUNT)

    def _get_recent_rate(self) -> float:
        seconds = _PACING_GAIN * (self._barriers.base_round_trip + self._queue_seconds)
        return max(self._recent_rate, self._inherited_rate, 2 * _INITIAL_OFFER_COUNT / seconds)

    def count_paced(self, seconds: float) -> float:
        """Return how many offers may leave within `seconds`, once those in flight are read."""
        count = seconds * _PACING_GAIN * self._get_recent_rate()
        return min(count, max(self._offers.size, self._offers.in_flight_count, self._initial_count))

    def record_offers(self, offer_count: int, now: float) -> None:
        """Count offers that the next barrier follows."""
        self._recent_rate = self._get_recent_rate() * math.exp(
            (self._offer_time - now) / _PACING_SECONDS
        )
        self._recent_rate, self._offer_time = self._recent_rate + offer_count / _PACING_SECONDS, now
        if offer_count:
            self._initial_count, self._batch_time = self._initial_count - offer_count, now
            recent_count = self._recent_rate * _PACING_SECONDS / 2
            self._offers.add_batch(self._barriers.sent_index + 1, offer_count, now, recent_count)
