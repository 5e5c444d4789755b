"""The synthetic trainer. It has no clock or timer of its own, and no Python call per training.

Scores and costs are computed when a training is assigned, in one call per objective. The result
is withheld until the training's simulated time has passed.
"""

import math
from collections import defaultdict
from collections.abc import Mapping

import numpy as np

from blindtune.protocol.messages import NO_IDS
from blindtune.protocol.trial_table import get_trial_ids
from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.sites.checkpoints import CheckpointTable
from blindtune.simulation.sites.traced_core import SiteEnvironment
from blindtune.site.core.effects import TrainingBatch
from blindtune.site.training.training_queue import TrainingQueue

_COLUMN_TYPES = {
    "evaluation_id": np.int64,
    "epochs": np.int64,
    "score": np.float64,
    "duration": np.float64,
    "finish_time": np.float64,  # Infinite while the training waits for a slot.
    "is_silent": np.bool_,
}


class SyntheticTrainer:
    """The trainings of one site. The caller calls `advance_time` after any other call."""

    def __init__(
        self,
        scenario: Scenario,
        studies_by_name: Mapping[str, SimulatedStudy],
        site_index: int,
        environment: SiteEnvironment,
        checkpoints: CheckpointTable,
    ) -> None:
        self._studies_by_name = studies_by_name
        self._site_index = site_index
        self._slot_count = scenario.sites.get_training_slots(site_index)
        self._log_sigma = scenario.sites.training_time_log_sigma
        self._environment = environment
        self._checkpoints = checkpoints
        self._rng = np.random.default_rng([scenario.seed, site_index, 1])
        self._assigned_batches: list[TrainingBatch] = []
        self._queue = TrainingQueue()
        self._columns: dict[str, AnyArray] = {
            name: np.zeros(0, dtype) for name, dtype in _COLUMN_TYPES.items()
        }

    def get_counts(self) -> Mapping[str, int]:
        running_count = int(np.isfinite(self._columns["finish_time"]).sum())
        return {"running": running_count, "queued": len(self._queue)}

    def get_next_finish_time(self) -> float:
        return float(self._columns["finish_time"].min(initial=math.inf))

    def start_trainings(self, batch: TrainingBatch) -> None:
        self._assigned_batches.append(batch)

    def cancel_evaluations(self, evaluation_ids: IntArray) -> None:
        self._admit_batches()
        columns, now = self._columns, self._environment.get_time()
        is_cancelled = np.isin(columns["evaluation_id"], evaluation_ids)
        is_queued = np.isinf(columns["finish_time"])
        if (is_cancelled & is_queued).any():
            self._queue.remove_evaluations(evaluation_ids)
            durations = columns["duration"] * self._environment.get_conditions().cost_factor
            remaining_seconds = np.where(is_queued, durations, columns["finish_time"] - now).clip(0)
            earlier_seconds = remaining_seconds.cumsum() - remaining_seconds
            wait_seconds = earlier_seconds / (self._slot_count or math.inf)
            rows = np.flatnonzero(is_cancelled & is_queued)
            self._record_trainings(rows, (now + wait_seconds + durations)[rows], has_started=False)
        self._remove_rows(is_cancelled)

    def end_trials(self, trial_ids: IntArray) -> None:
        self._checkpoints.set_epochs(trial_ids, 0)

    def advance_time(self) -> tuple[IntArray, FloatArray]:
        """Finish and start trainings up to the present. Return the ids and scores to report."""
        now = self._environment.get_time()
        reported_ids, scores = [NO_IDS], [np.zeros(0)]
        while (is_finished := self._columns["finish_time"] <= now).any():
            rows = np.flatnonzero(is_finished)
            finished = {name: column[rows] for name, column in self._columns.items()}
            self._remove_rows(is_finished)
            self._checkpoints.set_epochs(
                get_trial_ids(finished["evaluation_id"]), finished["epochs"]
            )
            reported_ids.append(finished["evaluation_id"][~finished["is_silent"]])
            scores.append(finished["score"][~finished["is_silent"]])
            # A slot is reused from the moment that it was freed, so coarse ticks waste no time.
            self._start_queued(np.sort(finished["finish_time"]))
        self._admit_batches()
        self._fill_free_slots(now)
        self._environment.recorder.flush_events()
        return np.concatenate(reported_ids), np.concatenate(scores)

    def _admit_batches(self) -> None:
        """Add the newly assigned trainings, without starting any."""
        batches, self._assigned_batches = self._assigned_batches, []
        if batches:
            batches_by_objective = defaultdict(list)
            for batch in batches:
                objective = self._studies_by_name[batch.terms.name].objective
                batches_by_objective[id(objective)].append(batch)
            parts = [self._evaluate_batches(group) for group in batches_by_objective.values()]
            self._columns = {
                name: np.concatenate([column, *(part[name] for part in parts)])
                for name, column in self._columns.items()
            }
        if self._slot_count:
            for batch in batches:
                self._queue.push_batch(batch)

    def _fill_free_slots(self, now: float) -> None:
        if self._slot_count:
            free_count = self._slot_count - self.get_counts()["running"]
            self._start_queued(np.full(min(free_count, len(self._queue)), now))
        elif len(rows := np.flatnonzero(np.isinf(self._columns["finish_time"]))):
            self._start_rows(rows, now)

    def _evaluate_batches(self, batches: list[TrainingBatch]) -> dict[str, AnyArray]:
        studies = [self._studies_by_name[batch.terms.name] for batch in batches]
        evaluation_ids = np.concatenate([batch.evaluation_ids for batch in batches])
        epochs = np.concatenate([batch.epochs for batch in batches])
        params = studies[0].space.decode_columns(np.concatenate([batch.codes for batch in batches]))
        seconds_per_epoch = np.repeat(
            [study.spec.seconds_per_epoch for study in studies],
            [len(batch.epochs) for batch in batches],
        )
        added_epochs = (epochs - self._checkpoints.get_epochs(get_trial_ids(evaluation_ids))).clip(
            0
        )
        costs = studies[0].objective.compute_epoch_costs(self._site_index, params)
        jitter = self._rng.lognormal(0.0, self._log_sigma, len(epochs))
        probability = self._environment.get_conditions().evaluation_dropout_probability
        return {
            "evaluation_id": evaluation_ids,
            "epochs": epochs,
            "score": studies[0].objective.compute_scores(self._site_index, params, epochs),
            "duration": seconds_per_epoch * added_epochs * costs * jitter,
            "finish_time": np.full(len(epochs), math.inf),
            "is_silent": self._environment.dropouts.select_silent_evaluations(
                evaluation_ids, probability
            ),
        }

    def _start_queued(self, start_times: FloatArray) -> None:
        if batches := self._queue.pop_batches(len(start_times)):
            popped_ids = np.concatenate([batch.evaluation_ids for batch in batches])
            rows = np.flatnonzero(np.isin(self._columns["evaluation_id"], popped_ids))
            self._start_rows(rows, start_times[: len(rows)])

    def _start_rows(self, rows: IntArray, start_times: FloatArray | float) -> None:
        cost_factor = self._environment.get_conditions().cost_factor
        finish_times = start_times + self._columns["duration"][rows] * cost_factor
        self._columns["finish_time"][rows] = finish_times
        self._record_trainings(rows, finish_times, has_started=True)

    def _record_trainings(
        self, rows: IntArray, finish_times: FloatArray, has_started: bool
    ) -> None:
        evaluation_ids = self._columns["evaluation_id"][rows]
        silent_ids = evaluation_ids[self._columns["is_silent"][rows]]
        self._environment.recorder.record_trainings(
            self._environment.get_time(), evaluation_ids, finish_times, silent_ids, has_started
        )

    def _remove_rows(self, is_removed: BoolArray) -> None:
        kept_rows = np.flatnonzero(~is_removed)
        self._columns = {name: column.take(kept_rows) for name, column in self._columns.items()}
