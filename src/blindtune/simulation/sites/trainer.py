"""The synthetic trainer. It has no clock or timer of its own, and no Python call per training.

Scores and costs are computed when a training starts, in one call per objective. The result is
withheld until the training's simulated time has passed. The site core decides what starts when.
"""

import math
from collections import defaultdict
from collections.abc import Mapping

import numpy as np

from blindtune.protocol.trial_table import find_sorted, get_trial_ids
from blindtune.schema.arrays import AnyArray, FloatArray, IntArray
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.sites.checkpoints import CheckpointTable
from blindtune.simulation.sites.traced_core import SiteEnvironment
from blindtune.site.core.effects import TrainingBatch

_TRAINING_TYPE = np.dtype(
    [("evaluation_id", np.int64), ("epochs", np.int64), ("score", float), ("finish_time", float)]
)


class SyntheticTrainer:
    """The running trainings of one site. The caller calls `advance_time` after any other call."""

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
        self._log_sigma = scenario.sites.training_time_log_sigma
        self._environment = environment
        self._checkpoints = checkpoints
        self._rng = np.random.default_rng([scenario.seed, site_index, 1])
        self._new_batches: list[TrainingBatch] = []
        self._running: AnyArray = np.zeros(0, _TRAINING_TYPE)

    def get_counts(self) -> Mapping[str, int]:
        return {"running": len(self._running)}

    def get_next_finish_time(self) -> float:
        return float(self._running["finish_time"].min(initial=math.inf))

    def start_trainings(self, batch: TrainingBatch) -> None:
        self._new_batches.append(batch)

    def cancel_evaluations(self, evaluation_ids: IntArray) -> None:
        self._new_batches = [
            batch.select_rows(~np.isin(batch.evaluation_ids, evaluation_ids))
            for batch in self._new_batches
        ]
        is_kept = find_sorted(np.sort(evaluation_ids), self._running["evaluation_id"]) < 0
        self._running = self._running.compress(is_kept)

    def end_trials(self, trial_ids: IntArray) -> None:
        self._checkpoints.set_epochs(trial_ids, 0)

    def discard_new_batches(self) -> IntArray:
        """Return the evaluations that have not started, and now never will."""
        batches, self._new_batches = self._new_batches, []
        return np.concatenate([np.zeros(0, np.int64), *(batch.evaluation_ids for batch in batches)])

    def evaluate_new_batches(self) -> None:
        """Start the trainings of all calls of `start_trainings` since the last call."""
        batches_by_objective = defaultdict(list)
        for batch in self._new_batches:
            if len(batch.evaluation_ids):
                objective = self._studies_by_name[batch.terms.name].objective
                batches_by_objective[id(objective)].append(batch)
        self._new_batches = []
        if not batches_by_objective:
            return
        now = self._environment.get_time()
        batches = [batch for group in batches_by_objective.values() for batch in group]
        evaluation_ids = np.concatenate([batch.evaluation_ids for batch in batches])
        epochs = np.concatenate([batch.epochs for batch in batches])
        scores, costs = np.hstack(list(map(self._evaluate_batches, batches_by_objective.values())))
        seconds_per_epoch = np.repeat(
            [self._studies_by_name[batch.terms.name].spec.seconds_per_epoch for batch in batches],
            [len(batch.epochs) for batch in batches],
        )
        added_epochs = epochs - self._checkpoints.get_epochs(get_trial_ids(evaluation_ids))
        costs *= self._environment.get_conditions().cost_factor
        jitter = self._rng.lognormal(0.0, self._log_sigma, len(epochs))
        started = np.empty(len(epochs), _TRAINING_TYPE)
        started["evaluation_id"], started["epochs"] = evaluation_ids, epochs
        started["score"] = scores
        started["finish_time"] = now + seconds_per_epoch * added_epochs.clip(0) * costs * jitter
        started = started.take(evaluation_ids.argsort())  # Sorted ids are faster to look up.
        self._environment.record_trainings(started["evaluation_id"], started["finish_time"])
        self._running = np.concatenate([self._running, started], dtype=_TRAINING_TYPE)

    def advance_time(self) -> tuple[IntArray, FloatArray]:
        """Start the new trainings. Return the ids and scores of those that have finished."""
        self.evaluate_new_batches()
        is_finished = self._running["finish_time"] <= self._environment.get_time()
        finished = self._running.compress(is_finished)
        if len(finished):
            self._running = self._running.compress(~is_finished)
            trial_ids = get_trial_ids(finished["evaluation_id"])
            self._checkpoints.set_epochs(trial_ids, finished["epochs"])
        return finished["evaluation_id"].copy(), finished["score"].copy()

    def _evaluate_batches(self, batches: list[TrainingBatch]) -> FloatArray:
        """Return a row of scores and a row of epoch costs for batches with one objective."""
        study = self._studies_by_name[batches[0].terms.name]
        epochs = np.concatenate([batch.epochs for batch in batches])
        params = study.space.decode_columns(np.concatenate([batch.codes for batch in batches]))
        values = np.empty((2, len(epochs)))
        values[1] = study.objective.compute_epoch_costs(self._site_index, params)
        values[0] = study.objective.compute_scores(self._site_index, params, epochs)
        return values
