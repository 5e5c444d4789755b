"""Rule 8: admission follows what the sites have shown that they can read and release."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.rounds.barriers import ROUND_PHASE_COUNT
from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import Progress
from blindtune.protocol.deadlines import HEARTBEAT_SECONDS
from blindtune.protocol.records import Capacities
from blindtune.schema.arrays import BoolArray

_MIN_SIZE = 64.0
# One batch shows at most this multiple of the evaluations that were recently in flight.
_MAX_GROWTH = 4.0
# Before any answer, this many offers leave, and a round is assumed to hold this many.
_INITIAL_OFFER_COUNT, _INITIAL_RELEASE_COUNT = 2000, 1700
# The queue that offers may cause, unless the interval of rounds is longer.
_QUEUE_SECONDS = 1.0
# What an offer, each of its settings, and a release cost a link.
_OFFER_BYTES, _SETTING_BYTES, _RELEASE_BYTES = 4, 1.25, 10
# The load that is admitted. The rest of the time is for a failover, or for a loss of capacity.
_MAX_UTILIZATION = 0.5
# Offers that leave together return together, as a large and slow round. So they leave at most this
# many times as fast as rounds release.
_PACING_GAIN = 2.0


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
    """How many evaluations can be in flight with a bounded queue, as in TCP Vegas.

    Attributes:
        rate: The evaluations per second, if `size` of them take as long as they may.
    """

    def __init__(self, size: float) -> None:
        self.size, self.in_flight_count = max(size, _MIN_SIZE), 0
        self._batches: list[tuple[int, _Batch]] = []
        self._recent_count = self.batch_time = self._fixed_seconds = self.rate = 0.0

    def add_batch(self, key: int, count: int, now: float) -> None:
        """On a short round trip few are in flight, so those of the last second also count."""
        self.in_flight_count += count
        self._recent_count *= math.exp((self.batch_time - now) / _QUEUE_SECONDS)
        self._recent_count, self.batch_time = self._recent_count + count, now
        max_size = _MAX_GROWTH * max(self.in_flight_count, self._recent_count)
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
            # The smallest window causes no queue, so fewer evaluations would not shorten its time.
            is_smallest = batch.window_size == _MIN_SIZE >= batch.in_flight_count / _MAX_GROWTH
            self._fixed_seconds = seconds if is_smallest else min(self._fixed_seconds, seconds)
            fixed = max(base, self._fixed_seconds)
            if (load := (batch.seconds - fixed) / queue) <= 1:
                size = batch.in_flight_count / load if load > 0 else math.inf
                self.size = max(self.size, min(size, batch.max_size))
            elif batch.max_size >= batch.window_size:  # A smaller batch has not tested the window.
                size = max(batch.window_size, batch.in_flight_count)
                self.size = max(size * (fixed + queue) / batch.seconds, _MIN_SIZE)
        self.rate = self.size / (max(base, self._fixed_seconds) + queue)


class Window:
    """Offers are in flight until K sites have read them, and plans until their round ends."""

    def __init__(self, context: SchedulerContext, progress: Progress) -> None:
        """A new leader continues with the capacities that its predecessor has logged."""
        self._context, self._progress, self._barriers = context, progress, context.sites.barriers
        self._queue_seconds = max(_QUEUE_SECONDS, context.min_round_interval)
        logged = context.state.capacities or Capacities(0, _INITIAL_RELEASE_COUNT)
        self._offers, self.plans = Capacity(logged.offer_count), Capacity(logged.plan_count)
        self._initial_count = 0 if len(context.state.evaluations) else _INITIAL_OFFER_COUNT
        self._outage_time, self._size_before_outage = math.inf, 0.0

    def get_capacities(self) -> Capacities:
        return Capacities(int(self._offers.size), int(self.plans.size))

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
        seconds = barriers.last_round_trip - barriers.retransmission_delay
        self._offers.end_batches(
            lambda index, _: seconds if index <= barriers.quorum_index else None,
            barriers.base_round_trip,
            self._queue_seconds,
        )
        base = ROUND_PHASE_COUNT * barriers.base_round_trip
        self.plans.end_batches(
            lambda round_id, time: None if round_id in rounds else now - time,
            base,
            barriers.estimate_attempt_seconds(ROUND_PHASE_COUNT, self._queue_seconds) - base,
        )

    def _estimate_release_rate(self, initial_growth: float) -> float:
        """Until rounds have tested the initial size, the links may show that it is too high."""
        state = self._context.state
        if state.release_count >= _INITIAL_RELEASE_COUNT:
            return self.plans.rate
        counts = [len(study.space.names) for study in state.running_studies.values()]
        offer_bytes = _OFFER_BYTES + _SETTING_BYTES * sum(counts) / max(len(counts), 1)
        link_rate = self._offers.rate * offer_bytes / (offer_bytes + _RELEASE_BYTES)
        return min(initial_growth * self.plans.rate, link_rate)

    def _count_spare(
        self, is_counted: BoolArray, now: float, initial_growth: float = 1
    ) -> tuple[int, bool]:
        """Return how many more evaluations the demand bound admits, and whether it holds.

        An evaluation is *due* when only the time for a retry is left, which also covers a failover,
        or at half of a shorter deadline. For every horizon, those that are due within it must take
        at most `_MAX_UTILIZATION` of it. An offer counts as if its deadline started now, and a new
        one as having the shortest open deadline.
        """
        context, lengths = self._context, self._progress.deadline_seconds
        evaluations, retry_seconds = context.state.evaluations, self._barriers.retry_seconds
        horizons = np.minimum(evaluations.deadline_time - now, lengths)
        horizons -= np.minimum(retry_seconds, lengths / 2)
        # One that is due without K results is outside P4, but sites repeat theirs after `Sync`.
        joined_count = (context.sites.joined_times > now - retry_seconds).sum()
        size = context.state.roster.minimum_cohort_size - joined_count
        has_results = (self._progress.ready_count >= size) | (evaluations.round_id > 0)
        is_counted = is_counted & ((horizons > 0) | has_results)
        length = lengths.min() if len(lengths) else context.closing_seconds
        new_horizon = length - min(retry_seconds, length / 2)
        horizons = np.sort(np.append(horizons[is_counted], new_horizon)).clip(0)
        counts = (
            _MIN_SIZE + _MAX_UTILIZATION * self._estimate_release_rate(initial_growth) * horizons
        )
        counts -= np.arange(len(horizons))
        return max(int(counts[horizons >= new_horizon].min()), 0), bool(counts.min() > 0)

    def count_free_deadlines(self, now: float) -> int:
        """Return how many may start without K results. Offers lack room if the rate is untested."""
        return self._count_spare(self._context.state.evaluations.deadline_time < math.inf, now)[0]

    def count_free_offers(self, now: float) -> int:
        """Return how many offers may leave. They would delay the rounds of any overloaded horizon.

        No study starves meanwhile: a few offers leave once per heartbeat, even without room if a
        study has no open evaluation.
        """
        # A capacity shrinks only once its late batch has ended.
        if self._barriers.is_congested(now):
            return 0
        state = self._context.state
        # The first offers may await their deadlines, at a rate that the first rounds can show.
        count, is_feasible = self._count_spare(~state.select_committed(), now, _MAX_GROWTH)
        if not is_feasible:
            is_due = now >= self._offers.batch_time + HEARTBEAT_SECONDS
            studies = state.running_studies.values()
            min_count = is_due * (int(_MIN_SIZE) + len(studies))
            has_idle_study = is_due and not all(study.progress.open_count for study in studies)
            count = min_count if has_idle_study else min(count, min_count)
        count = min(count, int(self._offers.size) - self._offers.in_flight_count)
        return max(count, self._initial_count, 0)

    def count_paced(self, seconds: float) -> float:
        """Return how many offers may leave within `seconds`, once those in flight are read."""
        rate = max(self.plans.rate, _INITIAL_OFFER_COUNT)
        size = max(self._offers.size, self._offers.in_flight_count, self._initial_count)
        return min(_PACING_GAIN * rate * seconds, size)

    def record_offers(self, offer_count: int, now: float) -> None:
        """Count offers that the next barrier follows."""
        if offer_count:
            self._initial_count -= offer_count
            self._offers.add_batch(self._barriers.sent_index + 1, offer_count, now)
