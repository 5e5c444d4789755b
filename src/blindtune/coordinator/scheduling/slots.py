"""The training slots of the sites that have a limit, and the trainings that they report."""

from typing import NamedTuple

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import LOST, STARTED, Progress
from blindtune.coordinator.scheduling.training_times import TrainingTimes
from blindtune.protocol.bitmaps import select_rows_with_member
from blindtune.protocol.messages import Ready
from blindtune.protocol.trial_table import get_rungs, get_trial_ids
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.schema.study import MAX_RUNG_COUNT

# The dropout rate averages over this many trainings. Its prior of 0 counts as the second number.
_DROPOUT_MEMORY_COUNT, _DROPOUT_PRIOR_COUNT = 2000, 50


class _Training(NamedTuple):
    """`work` is 0 if the training started before the site's `Sync`, and so cannot be timed."""

    start_time: float
    study_index: int
    work: float


class SiteSlots:
    """Records the sites' reports of their slots.

    Attributes:
        counts: Infinite for a site that has declared no limit.
        has_reported: The site has reported its slots and results since its last `Sync`.
        dropout_probability: That a site ends a training without reporting its result.
    """

    def __init__(self, context: SchedulerContext, progress: Progress) -> None:
        self._context, self._progress = context, progress
        site_count = context.state.roster.site_count
        self.counts: FloatArray = np.full(site_count, np.inf)
        self.has_reported = np.zeros(site_count, np.bool_)
        self.times = TrainingTimes(site_count)
        self.dropout_probability, self._ended_count = 0.0, _DROPOUT_PRIOR_COUNT
        # By site and evaluation id.
        self._running: list[dict[int, _Training]] = [{} for _ in range(site_count)]
        # The same before each site's last `Sync`.
        self._earlier_running = list(self._running)
        self.reset_sites(np.ones(site_count, np.bool_))

    def reset_sites(self, sites: BoolArray) -> None:
        """Take the limits of `sites` from the log. They report their running trainings again."""
        for index in np.flatnonzero(sites).tolist():
            self._earlier_running[index] = self._running[index] or self._earlier_running[index]
            profile, self._running[index] = self._context.state.profiles[index], {}
            self.counts[index] = (profile and profile.training_slots) or np.inf
        self.has_limit = np.isfinite(self.counts)
        self.has_reported &= ~sites

    def count_running(self) -> IntArray:
        return np.array(list(map(len, self._running)))

    def record_report(self, site_index: int, report: Ready, now: float) -> None:
        """A training that has left its slot without a result is lost."""
        running, ids = self._running[site_index], set(report.running_ids.tolist())
        if ended_ids := running.keys() - ids:
            ready_ids = ended_ids.intersection(report.evaluation_ids.tolist())
            lost_count = self._record_losses(site_index, sorted(ended_ids - ready_ids))
            count = lost_count + len(ready_ids)
            self._ended_count = min(self._ended_count + count, max(_DROPOUT_MEMORY_COUNT, count))
            excess_count = lost_count - count * self.dropout_probability
            self.dropout_probability += excess_count / self._ended_count
            # No queue has displaced a released evaluation's training if the site is now idle.
            finished_ids = ready_ids | (set() if ids else self._find_waiting(ended_ids))
            for key in sorted(ended_ids):
                self._time_training(site_index, key, running.pop(key), key in finished_ids, now)
        if started_ids := sorted(ids - running.keys()):
            rows = self._progress.add_report(site_index, np.array(started_ids), STARTED)
            evaluations, is_timed = self._context.state.evaluations, self.has_reported[site_index]
            work = self.compute_row_work(rows)[:, site_index] * is_timed
            earlier = {} if is_timed else self._earlier_running[site_index]
            columns = evaluations.evaluation_ids[rows], evaluations.study_indices[rows], work
            for key, *entry in zip(*(column.tolist() for column in columns), strict=True):
                running[key] = _Training(earlier[key].start_time if key in earlier else now, *entry)

    def _find_waiting(self, evaluation_ids: set[int]) -> set[int]:
        """Return the released evaluations whose trial awaits a decision, and so keeps training."""
        ids = np.array(sorted(evaluation_ids))
        return set(ids[self._context.state.waiting.find_rows(ids) >= 0].tolist())

    def _record_losses(self, site_index: int, evaluation_ids: list[int]) -> int:
        """Return how many of the trainings the leader still expected, and had not withdrawn."""
        if not evaluation_ids:
            return 0
        evaluations = self._context.state.evaluations
        rows = evaluations.find_open_rows(np.array(evaluation_ids))
        is_assigned = select_rows_with_member(evaluations.assigned[rows], site_index)
        self._progress.record_cancellation(site_index, rows[~is_assigned])
        lost_ids = evaluations.evaluation_ids[rows[is_assigned]]
        rows = self._progress.add_report(site_index, lost_ids, LOST)
        return int(np.count_nonzero(evaluations.round_id[rows] == 0))

    def _time_training(
        self, site_index: int, evaluation_id: int, training: _Training, is_whole: bool, now: float
    ) -> None:
        """Unless it `is_whole`, it may have been cancelled, so its time is a lower bound."""
        add = self.times.add_training if is_whole else self.times.add_lower_bound
        start_time, study_index, work = training
        add(site_index, study_index, evaluation_id // MAX_RUNG_COUNT, work, now - start_time)

    def _list_running(self) -> tuple[IntArray, IntArray, FloatArray]:
        """Return the evaluation id, the site index and the start time of each running training."""
        ids = [key for running in self._running for key in running]
        times = [training[0] for running in self._running for training in running.values()]
        sites = np.repeat(np.arange(len(self._running)), self.count_running())
        return np.array(ids, np.int64), sites, np.array(times)

    def _find_start_times(self, rows: IntArray) -> FloatArray:
        """Return since when each site trains any rung of the trials in `rows`, or infinity.

        The open rung resumes an earlier one, whose training no queue can displace meanwhile.
        """
        evaluations, times = (
            self._context.state.evaluations,
            np.full((len(rows), len(self.counts)), np.inf),
        )
        ids, sites, start_times = self._list_running()
        # The extra element is for the trials without an open evaluation, whose row is -1.
        positions = np.full(len(evaluations) + 1, -1)
        positions[rows] = np.arange(len(rows))
        positions = positions[evaluations.find_trial_rows(ids)]
        is_open = positions >= 0
        times[positions[is_open], sites[is_open]] = start_times[is_open]
        return times

    def select_started(self, rows: IntArray, statuses: UInt8Array) -> BoolArray:
        """Return where the open evaluations wait in no queue, as (evaluations, sites)."""
        is_started: BoolArray = (statuses & STARTED > 0) | ~self.has_limit
        if self.has_limit.any():
            is_started |= np.isfinite(self._find_start_times(rows))
        return is_started

    def measure_running_seconds(self, rows: IntArray, now: float) -> FloatArray:
        """Return how long each site has trained the open evaluations, as (evaluations, sites).

        A site without a limit starts each training at its offer.
        """
        opened_times = self._context.state.evaluations.opened_time[rows, None]
        start_times = np.where(self.has_limit, self._find_start_times(rows), opened_times)
        return np.asarray(np.maximum(now - start_times, 0))

    def compute_work(
        self, study_indices: IntArray, rungs: IntArray, has_checkpoint: BoolArray
    ) -> FloatArray:
        """Return the work since each site's checkpoint, in the shape (evaluations, sites)."""
        state = self._context.state
        epochs = state.catalog.rung_epochs[study_indices, rungs]
        earlier = np.where(rungs > 0, state.catalog.rung_epochs[study_indices, rungs - 1], 0)
        # The time to score a shared model does not depend on its epochs.
        is_shared = state.catalog.has_shared_models[study_indices]
        epochs[is_shared], earlier[is_shared] = 1, 0
        seconds = np.array([state.studies[index].spec.seconds_per_epoch for index in study_indices])
        return np.asarray(seconds[:, None] * (epochs[:, None] - earlier[:, None] * has_checkpoint))

    def compute_row_work(self, rows: IntArray) -> FloatArray:
        """Return `compute_work` for open evaluations."""
        evaluations = self._context.state.evaluations
        has_checkpoint = self._context.unpack_sites(evaluations.checkpoint_sites[rows])
        rungs = get_rungs(evaluations.evaluation_ids[rows])
        return self.compute_work(evaluations.study_indices[rows], rungs, has_checkpoint)

    def predict_durations(
        self, study_indices: IntArray, evaluation_ids: IntArray, work: FloatArray
    ) -> FloatArray:
        """Return the seconds of `work`, of shape (evaluations, sites). A new trial has id -1."""
        keys = study_indices.tolist(), get_trial_ids(evaluation_ids).tolist()
        factors = np.array(list(map(self.times.get_trial_factor, *keys)))
        return np.asarray(work * factors[:, None] * self.times.site_factors)
