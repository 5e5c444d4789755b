"""Which assigned sites will still report in time: it tells slow sites from silent ones."""

from functools import cached_property

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import Progress
from blindtune.coordinator.scheduling.queues import SiteQueues
from blindtune.protocol.bitmaps import pack_rows
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray


class Forecast:
    """Predictions at one time, which are valid until an evaluation opens or closes."""

    def __init__(self, context: SchedulerContext, progress: Progress, now: float) -> None:
        self.context = context
        self.progress = progress
        self.now = now
        self._has_queue = np.isfinite(progress.slot_counts) & context.sites.is_synchronized

    @cached_property
    def _queue_rows(self) -> IntArray:
        trials = self.context.state.trials
        if not self._has_queue.any():
            return np.zeros(0, np.int64)
        rows = np.flatnonzero((trials.assigned & pack_rows(self._has_queue)).any(axis=1))
        return rows[np.argsort(trials.deadline[rows], kind="stable")]

    def assume_seconds(self, studies: IntArray | int, deadlines: FloatArray | float) -> FloatArray:
        """Return the least time in a slot: a site without a measurement may exceed the prior."""
        is_unknown = self.progress.timing.sample_counts[studies] <= 0
        return np.where(is_unknown, deadlines / self.context.config.deadline_safety, 0.0)

    @cached_property
    def queues(self) -> SiteQueues:
        """They omit the trainings of released evaluations, which sites preempt."""
        context, progress, rows, now = self.context, self.progress, self._queue_rows, self.now
        trials, timing = context.state.trials, context.sites.timing
        pending = progress.select_pending(rows) & self._has_queue
        deadline_seconds = trials.deadline[rows] - trials.opened_time[rows]
        least_seconds = self.assume_seconds(trials.study_indices[rows], deadline_seconds[:, None])
        seconds = np.maximum(progress.predict_seconds(rows), least_seconds)
        elapsed = now - trials.opened_time[rows, None] - progress.start_age[rows]
        is_running = pending & ~np.isnan(elapsed)
        # A training that overruns is expected to overrun as much again.
        latency = timing.round_trip + 2 * context.config.scan_seconds
        running = np.where(is_running, np.abs(seconds - elapsed) + 1e-3, 0)
        # A site with a free slot has started everything that has reached it.
        is_idle = progress.running_counts < progress.slot_counts
        is_idle &= progress.running_counts == is_running.sum(axis=0)
        sent_times = np.maximum(progress.assigned_time[rows, None], context.sites.joined_times)
        is_silent = is_idle & (sent_times < now - timing.hard_timeout - timing.lags)
        queued = seconds * (pending & ~is_running & ~is_silent)
        deadlines = trials.deadline[rows] - now
        return SiteQueues(progress.slot_counts, deadlines, running, queued, latency)

    def predict_reports(self, rows: IntArray) -> FloatArray:
        """Return the seconds until each pending report, or infinity if it will miss the reserve."""
        context, progress, now = self.context, self.progress, self.now
        trials, sites, config = context.state.trials, context.sites, context.config
        studies, seconds = trials.study_indices[rows], progress.predict_seconds(rows)
        factors = progress.timing.get_error_factors(studies, config.overdue_deviations)
        # A confirmation waits for every site that may be fast enough.
        tolerances = trials.is_confirmation[rows] * (1 - 1 / factors)
        columns = now - trials.opened_time[rows], context.compute_cutoffs(rows) - now
        ages, remaining, factors, tolerances = np.array(
            [*columns, factors, tolerances], np.float32
        )[..., None]
        link_seconds = sites.timing.round_trip + sites.timing.lags
        times = seconds - ages + link_seconds.astype(np.float32)
        counts = progress.timing.sample_counts[studies]
        # After a reconnection, a training may have started again.
        elapsed = np.minimum(ages, now - sites.joined_times, dtype=np.float32)
        timeouts = seconds * factors + (link_seconds + 3 * config.scan_seconds).astype(np.float32)
        is_silent = (elapsed > timeouts) & (counts > 0) & np.isnan(progress.start_age[rows])
        if len(self._queue_rows):
            positions = np.zeros(len(trials), np.int64)
            positions[self._queue_rows] = np.arange(len(self._queue_rows))
            times = np.where(self._has_queue, self.queues.finish_times[positions[rows]], times)
            is_silent = np.where(self._has_queue, times == 0, is_silent)
        is_expected = (times - tolerances * seconds <= remaining) | (counts == 0)
        is_expected &= progress.select_pending(rows) & ~is_silent & self.reachable & (remaining > 0)
        return np.where(is_expected, times, np.inf)

    @cached_property
    def reachable(self) -> BoolArray:
        """The sites that respond, or did within the time of a reconnection and a round."""
        grace_seconds = self.context.compute_reserve(np.inf)
        return np.asarray(self.progress.responding_times >= self.now - grace_seconds)
