"""The training queues of all sites as arrays, with no Python call per training.

The rules are the site core's. A site starts its assigned evaluations in the order of their offers,
only while it follows a leader, and never two of one trial. A running training outlasts its
evaluation unless the trial ends or the queue needs its slot. Each training continues from the
site's own checkpoint.
"""

import math
from typing import NamedTuple

import numpy as np

from blindtune.protocol.messages import MAX_OPEN_EVALUATIONS, NO_IDS
from blindtune.protocol.trial_table import get_rungs, get_trial_ids
from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray
from blindtune.schema.study import MAX_RUNG_COUNT
from blindtune.simulation.model.training_log import TrainingLog

_NO_RUNG = -1


class Trainings(NamedTuple):
    """One element per training of an evaluation at a site."""

    evaluation_ids: IntArray
    site_indices: IntArray


def _find_cells(is_selected: BoolArray) -> tuple[IntArray, IntArray]:
    return np.divmod(np.flatnonzero(is_selected), max(is_selected.shape[1], 1))


class TrainingQueues:
    """Holds one record per trial that has not ended.

    Attributes:
        has_leader: Per site, whether it may start a training.
        log_indices: Per site, the log position up to which it knows the offers.
        cost_factors: Per site, multiplies the duration of the trainings that start from now on.
        has_changed: Per site, whether its running trainings changed. The caller clears it.
        busy_seconds: Per site, the slot time of its started trainings, until they end.
    """

    def __init__(self, slot_counts: IntArray, log_sigma: float, rng: np.random.Generator) -> None:
        """A slot count of 0 means no limit. `log_sigma` is the jitter of each duration."""
        site_count = len(slot_counts)
        self.has_leader = np.zeros(site_count, np.bool_)
        self.log_indices = np.zeros(site_count)
        self.cost_factors: FloatArray = np.ones(site_count)
        self.has_changed = np.zeros(site_count, np.bool_)
        self.busy_seconds: FloatArray = np.zeros(site_count)
        self.log = TrainingLog()
        self._is_limited = slot_counts > 0
        self._free_counts = np.where(self._is_limited, slot_counts, 2 * MAX_OPEN_EVALUATIONS)
        self._log_sigma = log_sigma
        self._rng = rng
        fields = [
            ("evaluation_id", np.int64, ()),
            ("offer_index", np.float64, ()),
            ("deadline_time", np.float64, ()),
            ("next_finish_time", np.float64, ()),
            # The last element is 0, the epochs of `_NO_RUNG`.
            ("rung_epochs", np.int64, (MAX_RUNG_COUNT + 1,)),
            ("is_running", np.bool_, ()),
            ("may_be_queued", np.bool_, ()),
            ("epoch_seconds", np.float64, (site_count,)),
            ("start_times", np.float64, (site_count,)),
            ("finish_times", np.float64, (site_count,)),
            ("log_rows", np.int32, (site_count,)),
            ("is_assigned", np.bool_, (site_count,)),
            ("checkpoint_rungs", np.int8, (site_count,)),
            ("running_rungs", np.int8, (site_count,)),
        ]
        self._trials: AnyArray = np.zeros(0, np.dtype(fields, align=True))
        self._rows_by_trial: dict[int, int] = {}
        self._free_rows: list[int] = []

    def list_trial_ids(self) -> IntArray:
        return np.fromiter(self._rows_by_trial, np.int64)

    def _find_rows(self, evaluation_ids: IntArray) -> IntArray:
        trial_ids = get_trial_ids(evaluation_ids).tolist()
        return np.fromiter(map(self._rows_by_trial.__getitem__, trial_ids), np.int64)

    def add_trials(
        self, evaluation_ids: IntArray, rung_epochs: tuple[int, ...], epoch_seconds: FloatArray
    ) -> None:
        """Add trials of one study. `epoch_seconds` has shape (trials, sites)."""
        if len(self._free_rows) < len(evaluation_ids):
            added = np.zeros(len(evaluation_ids) + len(self._trials) // 2, self._trials.dtype)
            self._free_rows += range(len(self._trials), len(self._trials) + len(added))
            self._trials = np.concatenate([self._trials, added])
        rows, trials = [self._free_rows.pop() for _ in evaluation_ids], self._trials
        self._rows_by_trial.update(zip(get_trial_ids(evaluation_ids).tolist(), rows, strict=True))
        trials["rung_epochs"][rows, : len(rung_epochs)] = rung_epochs
        trials["epoch_seconds"][rows], trials["offer_index"][rows] = epoch_seconds, math.inf
        trials["checkpoint_rungs"][rows] = trials["running_rungs"][rows] = _NO_RUNG

    def open_evaluations(self, evaluation_ids: IntArray) -> None:
        rows = self._find_rows(evaluation_ids)
        is_new = self._trials["evaluation_id"][rows] != evaluation_ids
        self._trials["evaluation_id"][rows] = evaluation_ids
        self._trials["offer_index"][rows[is_new]] = math.inf
        self._trials["is_assigned"][rows] = False

    def dequeue_evaluations(self, evaluation_ids: IntArray) -> None:
        """Start no more trainings of these evaluations."""
        self._trials["is_assigned"][self._find_rows(evaluation_ids)] = False

    def assign_evaluations(
        self,
        evaluation_ids: IntArray,
        sites: BoolArray,
        log_index: int,
        now: float,
        deadline_time: float = math.inf,
    ) -> None:
        """Replace the evaluations' sites. The other sites stop training them."""
        rows, trials = self._find_rows(evaluation_ids), self._trials
        is_running = trials["running_rungs"][rows] == get_rungs(evaluation_ids)[:, None]
        self._stop_trainings(rows, is_running & ~sites, now)
        trials["is_assigned"][rows] = sites
        trials["offer_index"][rows] = np.minimum(trials["offer_index"][rows], log_index)
        trials["deadline_time"][rows] = deadline_time
        trials["may_be_queued"][rows] = True

    def preempt_trainings(self, now: float) -> None:
        """Stop as many trainings that no open evaluation needs as each site's queue lacks slots."""
        trials = self._trials
        rows = np.flatnonzero(trials["is_running"] & self._is_limited.any())
        is_unneeded = (trials["running_rungs"][rows] != _NO_RUNG) & ~trials["is_assigned"][rows]
        if is_unneeded.any():
            missing_counts = self._find_queued()[1].sum(axis=0) - self._free_counts
            is_unneeded &= is_unneeded.cumsum(axis=0) <= missing_counts
            self._stop_trainings(rows, is_unneeded, now)

    def stop_sites(self, sites: BoolArray, now: float) -> None:
        """Return the running trainings of `sites` to their queues."""
        rows = np.flatnonzero(self._trials["is_running"])
        self._stop_trainings(rows, (self._trials["running_rungs"][rows] != _NO_RUNG) & sites, now)
        self._trials["may_be_queued"][rows] = True

    def end_trials(self, trial_ids: IntArray, now: float) -> None:
        rows = np.fromiter(map(self._rows_by_trial.pop, trial_ids.tolist()), np.int64)
        self._stop_trainings(rows, self._trials["running_rungs"][rows] != _NO_RUNG, now)
        self._trials["is_assigned"][rows] = False
        self._free_rows += rows.tolist()

    def get_next_finish_time(self) -> float:
        trials = self._trials
        return float(trials["next_finish_time"].min(initial=math.inf, where=trials["is_running"]))

    def get_finish_times(self, evaluation_ids: IntArray) -> FloatArray:
        """Return when each site finished the evaluations. Valid for the sites that have."""
        finish_times: FloatArray = self._trials["finish_times"][self._find_rows(evaluation_ids)]
        return finish_times

    def get_training_times(self, evaluation_id: int) -> FloatArray:
        """Return the start and finish at each site that runs or has finished it, or infinity."""
        row = self._rows_by_trial.get(evaluation_id // MAX_RUNG_COUNT)
        if row is None:
            return np.full((2, len(self._free_counts)), math.inf)
        trial, rung = self._trials[row], evaluation_id % MAX_RUNG_COUNT
        has_started = (trial["checkpoint_rungs"] == rung) | (trial["running_rungs"] == rung)
        return np.where(has_started, [trial["start_times"], trial["finish_times"]], math.inf)

    def select_idle(self) -> BoolArray:
        """Return the sites that follow a leader, and have a free slot."""
        return np.asarray(self.has_leader & (self._free_counts > 0))

    def list_finished(self, sites: BoolArray) -> Trainings:
        """Return the assigned evaluations that `sites` have finished."""
        trials = self._trials
        is_finished = trials["checkpoint_rungs"] == get_rungs(trials["evaluation_id"])[:, None]
        rows, site_indices = _find_cells(is_finished & trials["is_assigned"] & sites)
        return Trainings(trials["evaluation_id"][rows], site_indices)

    def select_pending(self, evaluation_ids: IntArray, report_time: float) -> BoolArray:
        """Return what had not finished at `report_time`, in the shape (sites, evaluations)."""
        trial_ids, trials = get_trial_ids(evaluation_ids).tolist(), self._trials
        rows = np.array([self._rows_by_trial.get(key, -1) for key in trial_ids], np.int64)
        is_pending = get_rungs(evaluation_ids) > trials["checkpoint_rungs"][rows].T
        return np.asarray(is_pending | (report_time < trials["finish_times"][rows].T) | (rows < 0))

    def list_running(self, sites: BoolArray) -> Trainings:
        """Return `Ready.running_ids` of `sites`."""
        trials, is_listed = self._trials, self._is_limited & sites
        rows = np.flatnonzero(trials["is_running"] & is_listed.any())
        indices, site_indices = _find_cells((trials["running_rungs"][rows] != _NO_RUNG) & is_listed)
        return Trainings(self._get_running_ids(rows[indices], site_indices), site_indices)

    def _get_running_ids(self, rows: IntArray, sites: IntArray) -> IntArray:
        first_ids = get_trial_ids(self._trials["evaluation_id"][rows]) * MAX_RUNG_COUNT
        running_ids: IntArray = first_ids + self._trials["running_rungs"][rows, sites]
        return running_ids

    def finish_trainings(self, now: float) -> Trainings:
        """Return the trainings that have finished. Each slot is reused from its finish time."""
        trials, finished = self._trials, [(NO_IDS, NO_IDS)]
        while (is_due := trials["is_running"] & (trials["next_finish_time"] <= now)).any():
            due_rows = np.flatnonzero(is_due)
            is_finished = trials["running_rungs"][due_rows] != _NO_RUNG
            is_finished &= trials["finish_times"][due_rows] <= now
            indices, sites = _find_cells(is_finished)
            rows = due_rows[indices]
            finished.append((self._get_running_ids(rows, sites), sites))
            trials["checkpoint_rungs"][rows, sites] = trials["running_rungs"][rows, sites]
            self._stop_trainings(due_rows, is_finished, now)
            self._start_queued(sites, trials["finish_times"][rows, sites])
        return Trainings(*np.hstack(finished))

    def fill_slots(self, now: float) -> None:
        """Start queued trainings in the idle slots."""
        queued_counts = self._find_queued()[1].sum(axis=0)
        counts = np.minimum(self._free_counts, queued_counts)
        if len(sites := np.repeat(np.arange(len(counts)), counts)):
            self._start_queued(sites, np.full(len(sites), now))

    def _find_queued(self) -> tuple[IntArray, BoolArray]:
        """Return rows in the order of their offers, and the sites that can start each."""
        trials = self._trials
        rows = np.flatnonzero(trials["may_be_queued"])
        keys = [trials[name][rows] for name in ("evaluation_id", "offer_index", "deadline_time")]
        rows = rows[np.lexsort(keys)]
        rungs = get_rungs(trials["evaluation_id"][rows])
        running_rungs = trials["running_rungs"][rows]
        is_queued = np.maximum(trials["checkpoint_rungs"][rows], running_rungs) < rungs[:, None]
        is_queued &= trials["is_assigned"][rows]
        trials["may_be_queued"][rows] = is_queued.any(axis=1)
        is_queued &= trials["offer_index"][rows, None] <= self.log_indices
        return rows, is_queued & (running_rungs == _NO_RUNG) & self.has_leader

    def _start_queued(self, sites: IntArray, start_times: FloatArray) -> None:
        """Start one training in each slot, which is given by its site and its time."""
        trials, (queued_rows, can_start) = self._trials, self._find_queued()
        if not can_start.any():
            return
        queued_sites, indices = _find_cells(can_start.T)
        order = np.lexsort([start_times, sites])
        sites, start_times = sites[order], start_times[order]
        cells = queued_sites.searchsorted(sites) + np.arange(len(sites)) - sites.searchsorted(sites)
        is_used = cells < queued_sites.searchsorted(sites, "right")
        rows, sites = queued_rows[indices[cells[is_used]]], sites[is_used]
        rungs, rung_epochs = get_rungs(trials["evaluation_id"][rows]), trials["rung_epochs"]
        epochs = (
            rung_epochs[rows, rungs] - rung_epochs[rows, trials["checkpoint_rungs"][rows, sites]]
        )
        durations = epochs * trials["epoch_seconds"][rows, sites] * self.cost_factors[sites]
        durations *= self._rng.lognormal(0.0, self._log_sigma, len(durations))
        trials["running_rungs"][rows, sites] = rungs
        trials["start_times"][rows, sites] = start_times[is_used]
        trials["finish_times"][rows, sites] = start_times[is_used] + durations
        self._record_changes(rows, sites, -1, durations)
        if len(cells := np.flatnonzero(self._is_limited[sites])):
            rows, sites, start_times = rows[cells], sites[cells], start_times[is_used][cells]
            trials["log_rows"][rows, sites] = len(self.log) + np.arange(len(cells))
            self.log.append_rows(
                len(cells),
                evaluation_id=trials["evaluation_id"][rows],
                site_index=sites,
                epochs=epochs[cells],
                start_time=start_times,
                end_time=start_times + durations[cells],
            )

    def _stop_trainings(self, rows: IntArray, is_stopped: BoolArray, now: float) -> None:
        indices, sites = _find_cells(is_stopped)
        if len(rows := rows[indices]):
            self._trials["running_rungs"][rows, sites] = _NO_RUNG
            unused_seconds = np.maximum(self._trials["finish_times"][rows, sites] - now, 0)
            self._record_changes(rows, sites, 1, -unused_seconds)
            is_logged = (unused_seconds > 0) & self._is_limited[sites]
            log_rows = self._trials["log_rows"][rows[is_logged], sites[is_logged]]
            self.log.end_time[log_rows], self.log.is_stopped[log_rows] = now, True

    def _record_changes(
        self, rows: IntArray, sites: IntArray, free_change: int, busy_changes: FloatArray
    ) -> None:
        trials, site_count = self._trials, len(self._free_counts)
        self._free_counts += free_change * np.bincount(sites, minlength=site_count)
        self.busy_seconds += np.bincount(sites, busy_changes, site_count)
        self.has_changed[sites[self._is_limited[sites]]] = True
        rows = np.flatnonzero(np.bincount(rows))
        is_running = trials["running_rungs"][rows] != _NO_RUNG
        finish_times = np.where(is_running, trials["finish_times"][rows], math.inf)
        trials["next_finish_time"][rows] = finish_times.min(axis=1)
        trials["is_running"][rows] = is_running.any(axis=1)
