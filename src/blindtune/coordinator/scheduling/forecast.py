"""Predicts when each site would finish an evaluation, from its running and queued trainings."""

from typing import NamedTuple

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import READY, Progress
from blindtune.coordinator.scheduling.slots import SiteSlots
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

# A running training has at least this fraction of its predicted duration left.
_MIN_REMAINING_FRACTION = 0.1
# An overdue training has at most this multiple of its excess time left.
_MAX_OVERDUE_FACTOR = 2


class Backlog(NamedTuple):
    """Per site, the number and the seconds of some queued trainings."""

    counts: FloatArray
    seconds: FloatArray

    def add_trainings(self, sites: BoolArray | IntArray, durations: FloatArray) -> "Backlog":
        """`sites` has each site's number of added trainings."""
        return Backlog(self.counts + sites, self.seconds + sites * durations)


class QueueForecast:
    """The sites' queues at one time. The arrays have the shape (`rows`, sites).

    Attributes:
        rows: Open evaluations, in the order in which sites start them.
        durations: The seconds of a whole training.
        remaining_seconds: Those of a running training, and 0 for a result.
        is_running, is_queued: The site is assigned, and has or has not started.
        is_overdue: The training has run for about its predicted duration, or longer.
        is_backlog: By row. A queued shared model may await its file, while others use the slot.
    """

    def __init__(
        self,
        context: SchedulerContext,
        progress: Progress,
        slots: SiteSlots,
        rows: IntArray,
        now: float,
    ) -> None:
        evaluations, self._slot_counts = context.state.evaluations, slots.counts
        rows = rows[np.lexsort([evaluations.opened_time[rows], evaluations.deadline_time[rows]])]
        self.rows, ids = rows, evaluations.evaluation_ids[rows]
        self.statuses = statuses = progress.get_statuses(rows)
        work = slots.compute_row_work(rows)
        self.durations = slots.predict_durations(evaluations.study_indices[rows], ids, work)
        is_pending = progress.select_pending(rows, statuses)
        self.is_running = is_pending & slots.select_started(rows, statuses)
        # Sites neither start a committed evaluation, nor report it to a new leader.
        self.is_queued = is_pending & ~self.is_running
        self.is_queued &= ~context.state.select_committed()[rows, None]
        self.is_backlog = ~context.state.catalog.has_shared_models[evaluations.study_indices[rows]]
        elapsed = slots.measure_running_seconds(rows, now)
        # A small excess is jitter. A large one shows a slower site, so it counts by its ratio too.
        factors = (elapsed / self.durations.clip(1e-9)).clip(1, _MAX_OVERDUE_FACTOR)
        seconds = factors * abs(self.durations - elapsed)
        seconds = np.maximum(seconds, _MIN_REMAINING_FRACTION * self.durations)
        self.is_overdue = self.is_running & (seconds > self.durations - elapsed)
        self.remaining_seconds = np.where(statuses & READY, 0, seconds)
        self._running_counts = self.is_running.sum(axis=0)
        self._running_seconds = seconds.sum(axis=0, where=self.is_running)
        first_seconds = seconds.min(axis=0, where=self.is_running, initial=np.inf)
        self._first_free_seconds = np.where(self._running_counts < slots.counts, 0, first_seconds)

    def sum_backlog(self, positions: slice) -> Backlog:
        is_queued = self.is_queued[positions] & self.is_backlog[positions, None]
        seconds = self.durations[positions].sum(axis=0, where=is_queued)
        return Backlog(is_queued.sum(axis=0, dtype=np.float64), seconds)

    def count_free_slots(self, backlog: Backlog) -> FloatArray:
        return np.asarray(self._slot_counts - self._running_counts - backlog.counts)

    def predict_waits(self, backlog: Backlog) -> FloatArray:
        """Return the seconds until each site starts a training that follows `backlog`.

        At the latest, the first free slot has trained all of it, or all slots have done their work.
        """
        all_slots_seconds = (self._running_seconds + backlog.seconds) / self._slot_counts
        seconds = np.minimum(self._first_free_seconds + backlog.seconds, all_slots_seconds)
        return np.where(self.count_free_slots(backlog) > 0, 0, seconds)
