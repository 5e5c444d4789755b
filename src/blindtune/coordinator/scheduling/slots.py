"""The training slots of the sites that have a limit."""

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import LOST, STARTED, Progress
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

# A site's slowness averages over about 20 trainings.
_DECAY = 0.95


class SiteSlots:
    """Work is in the seconds that a study's `seconds_per_epoch` predicts.

    Attributes:
        counts: Infinite for a site that has declared no limit.
    """

    def __init__(self, context: SchedulerContext, progress: Progress) -> None:
        self._context, self._progress = context, progress
        site_count = context.state.roster.site_count
        self.counts: FloatArray = np.full(site_count, np.inf)
        # By site and evaluation id, the start time and the work of each running training.
        self._running: list[dict[int, tuple[float, float]]] = [{} for _ in range(site_count)]
        self._seconds, self._work = np.zeros((2, site_count))
        self._training_count = 0
        self.reset_sites(np.ones(site_count, np.bool_))

    def reset_sites(self, sites: BoolArray) -> None:
        """Take the limits of `sites` from the log. They report their running trainings again."""
        for index in np.flatnonzero(sites).tolist():
            profile, self._running[index] = self._context.state.profiles[index], {}
            self.counts[index] = (profile and profile.training_slots) or np.inf
        self.has_limit = np.isfinite(self.counts)

    def count_running(self) -> IntArray:
        return np.array(list(map(len, self._running)))

    def record_running(self, site_index: int, running_ids: IntArray, now: float) -> None:
        """A training that has left its slot without a report is lost."""
        running, ids = self._running[site_index], set(running_ids.tolist())
        if ended_ids := sorted(running.keys() - ids):
            self._progress.add_report(site_index, np.array(ended_ids), LOST)
            self._training_count += len(ended_ids)
            for start_time, work in map(running.pop, ended_ids):
                self._seconds[site_index] = _DECAY * self._seconds[site_index] + now - start_time
                self._work[site_index] = _DECAY * self._work[site_index] + work
        if started_ids := sorted(ids - running.keys()):
            rows = self._progress.add_report(site_index, np.array(started_ids), STARTED)
            started_ids = self._context.state.evaluations.evaluation_ids[rows].tolist()
            entries = [(now, work) for work in self.compute_row_work(rows)[:, site_index].tolist()]
            running.update(zip(started_ids, entries, strict=True))

    def compute_slowness(self) -> FloatArray:
        """Return each site's seconds per unit of work. It only ranks sites: no promise needs it."""
        if not self._work.any():
            return np.ones(len(self._work))
        # One average training is the prior.
        share = 1 / min(self._training_count, len(self._work) / (1 - _DECAY))
        seconds, work = (values + share * values.sum() for values in (self._seconds, self._work))
        return np.asarray(seconds / work)

    def compute_work(
        self, study_indices: IntArray, rungs: IntArray, has_checkpoint: BoolArray
    ) -> FloatArray:
        """Return the work since each site's checkpoint, in the shape (evaluations, sites)."""
        state = self._context.state
        epochs = state.catalog.rung_epochs[study_indices, rungs]
        earlier = np.where(rungs > 0, state.catalog.rung_epochs[study_indices, rungs - 1], 0)
        seconds = np.array([state.studies[index].spec.seconds_per_epoch for index in study_indices])
        return np.asarray(seconds[:, None] * (epochs[:, None] - earlier[:, None] * has_checkpoint))

    def compute_row_work(self, rows: IntArray) -> FloatArray:
        """Return `compute_work` for open evaluations."""
        evaluations = self._context.state.evaluations
        has_checkpoint = self._context.unpack_sites(evaluations.checkpoint_sites[rows])
        rungs = get_rungs(evaluations.evaluation_ids[rows])
        return self.compute_work(evaluations.study_indices[rows], rungs, has_checkpoint)
