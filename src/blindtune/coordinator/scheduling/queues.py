"""Predicts the waits in the sites' queues, which run earliest deadline first without preemption."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray

_MAX_LEVEL_COUNT = 8


@dataclass(frozen=True)
class SiteQueues:
    """Matrices have shape (evaluations, sites). All times are seconds from now.

    Attributes:
        slot_counts: Infinite for a site without a limit.
        deadlines: In increasing order.
        running: The remaining time of each running training, or 0.
        queued: The time of each queued training, or 0.
        latency: The time in which an assignment reaches a site.
    """

    slot_counts: FloatArray
    deadlines: FloatArray
    running: FloatArray
    queued: FloatArray
    latency: float

    def add_trainings(self, deadline: float, seconds: FloatArray) -> "SiteQueues":
        """Return the queues with more evaluations. `seconds` is 0 at the unassigned sites."""
        seconds = seconds * np.isfinite(self.slot_counts)
        if not seconds.any():
            return self
        positions = [self.deadlines.searchsorted(deadline, "right")] * len(seconds)
        return replace(
            self,
            deadlines=np.insert(self.deadlines, positions, deadline),
            running=np.insert(self.running, positions, 0, axis=0),
            queued=np.insert(self.queued, positions, seconds, axis=0),
        )

    @cached_property
    def free_counts(self) -> FloatArray:
        """The slots that no running or queued training needs."""
        return np.asarray(self.slot_counts - (self.running + self.queued > 0).sum(axis=0))

    def _compute_waits(self, work: FloatArray, counts: FloatArray) -> FloatArray:
        """Return when a slot is free after `counts` queued trainings that take `work` in total.

        For any k, the k slots that are free first finish that work by their average time.
        """
        running_counts = (self.running > 0).sum(axis=0)
        longest = np.sort(self.running, axis=0)[::-1]
        levels = np.linspace(0, running_counts.max(), _MAX_LEVEL_COUNT).astype(np.int64)
        waits = np.full(work.shape, np.inf)
        for excluded in set(levels.tolist()):
            used = self.slot_counts - excluded
            average = (work + longest[excluded:].sum(axis=0)) / np.maximum(used, 1)
            np.minimum(waits, average, out=waits, where=used > 0)
        return np.where(running_counts + counts < self.slot_counts, 0, waits)

    @cached_property
    def finish_times(self) -> FloatArray:
        """When each running or queued training ends."""
        is_queued = self.queued > 0
        work, counts = self.queued.cumsum(axis=0) - self.queued, is_queued.cumsum(axis=0) - 1.0
        return self.running + is_queued * (self._compute_waits(work, counts) + self.queued)

    @cached_property
    def _blocking_times(self) -> FloatArray:
        """When a slot is free of the trainings that run, or start before an assignment arrives."""
        early = np.minimum(self.queued, self.latency)
        ahead = np.minimum(self.running, self.latency).sum(axis=0) + early.cumsum(axis=0) - early
        started = self.running + self.queued * (ahead < (self.slot_counts - 1e-3) * self.latency)
        longest = np.vstack([np.sort(started, axis=0)[::-1], np.zeros(len(self.slot_counts))])
        ranks = np.minimum(self.slot_counts - 1, len(started)).astype(np.int64)
        return longest[ranks, np.arange(len(ranks))]

    def predict_waits(self, deadline: float) -> FloatArray:
        """Return when each site would start another training with `deadline`."""
        ahead = self.queued[self.deadlines <= deadline]
        waits = self._compute_waits(ahead.sum(axis=0), (ahead > 0).sum(axis=0))
        return np.maximum(waits, self._blocking_times)

    def select_at_deadline_risk(
        self, deadline: float, seconds: FloatArray, safety: float
    ) -> BoolArray:
        """Return the sites where `seconds` of training would overtake one that cannot wait."""
        is_later = self.deadlines > deadline
        times = safety * (self.finish_times[is_later] + seconds)
        is_late = (self.queued[is_later] > 0) & (times > self.deadlines[is_later, None])
        return np.asarray(is_late.any(axis=0) & (self.free_counts < 1))
