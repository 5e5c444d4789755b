"""The synthetic trainer. It has no clock or timer of its own, and no Python call per training.

Scores and costs are computed when a training starts, in one call per objective. The result is
withheld until the training's simulated time has passed. The site core decides what starts when.
"""

import math
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from blindtune.protocol.trial_table import find_sorted, get_trial_ids
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.objectives.interface import Objective
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.sites.checkpoints import CheckpointTable
from blindtune.simulation.sites.traced_core import SiteEnvironment
from blindtune.site.core.effects import TrainingBatch


class _ObjectiveCall(NamedTuple):
    objective: Objective
    batches: list[TrainingBatch]
    rows: slice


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
        spaces: dict[str, SearchSpace] = {}
        self._spaces = {
            name: spaces.setdefault(repr(study.spec.search_space), study.space)
            for name, study in studies_by_name.items()
        }
        self._site_index = site_index
        self._log_sigma = scenario.sites.training_time_log_sigma
        self._environment = environment
        self._checkpoints = checkpoints
        self._rng = np.random.default_rng([scenario.seed, site_index, 1])
        self._new_batches: list[TrainingBatch] = []
        # One column per running training. Structured arrays would be several times slower.
        self._integers: IntArray = np.zeros((2, 0), np.int64)  # The evaluation id and the epochs.
        self._floats: FloatArray = np.zeros((2, 0))  # The score and the finish time.
        self._next_finish_time: float | None = None

    def get_counts(self) -> Mapping[str, int]:
        return {"running": self._floats.shape[1]}

    def get_next_finish_time(self) -> float:
        if self._next_finish_time is None:
            self._next_finish_time = float(self._floats[1].min(initial=math.inf))
        return self._next_finish_time

    def start_trainings(self, batch: TrainingBatch) -> None:
        self._new_batches.append(batch)

    def cancel_evaluations(self, evaluation_ids: IntArray) -> None:
        self._new_batches = [
            batch.select_rows(~np.isin(batch.evaluation_ids, evaluation_ids))
            for batch in self._new_batches
        ]
        self._keep_trainings(find_sorted(np.sort(evaluation_ids), self._integers[0]) < 0)

    def _keep_trainings(self, is_kept: BoolArray) -> None:
        indices, self._next_finish_time = is_kept.nonzero()[0], None
        self._integers, self._floats = (
            self._integers.take(indices, 1),
            self._floats.take(indices, 1),
        )

    def end_trials(self, trial_ids: IntArray) -> None:
        self._checkpoints.set_epochs(trial_ids, 0)

    def discard_new_batches(self) -> IntArray:
        """Return the evaluations that have not started, and now never will."""
        batches, self._new_batches = self._new_batches, []
        return np.concatenate([np.zeros(0, np.int64), *(batch.evaluation_ids for batch in batches)])

    def evaluate_new_batches(self) -> None:
        """Start the trainings of all calls of `start_trainings` since the last call."""
        groups: defaultdict[int, list[TrainingBatch]] = defaultdict(list)
        for batch in self._new_batches:
            if len(batch.evaluation_ids):
                groups[id(self._studies_by_name[batch.terms.name].objective)].append(batch)
        self._new_batches = []
        if not groups:
            return
        now = self._environment.get_time()
        batches = [batch for group in groups.values() for batch in group]
        evaluation_ids = np.concatenate([batch.evaluation_ids for batch in batches])
        epochs = np.concatenate([batch.epochs for batch in batches])
        floats = self._evaluate_objectives(list(groups.values()), epochs)
        seconds_per_epoch = np.array(
            [self._studies_by_name[batch.terms.name].spec.seconds_per_epoch for batch in batches]
        ).repeat([len(batch.epochs) for batch in batches])
        added_epochs = epochs - self._checkpoints.get_epochs(get_trial_ids(evaluation_ids))
        costs = floats[1] * self._environment.get_conditions().cost_factor
        jitter = self._rng.lognormal(0.0, self._log_sigma, len(epochs))
        floats[1] = now + seconds_per_epoch * np.maximum(added_epochs, 0) * costs * jitter
        order = evaluation_ids.argsort()  # Sorted ids are faster to look up.
        integers, floats = np.array([evaluation_ids, epochs]).take(order, 1), floats.take(order, 1)
        self._environment.record_trainings(integers[0], floats[1])
        self._integers = np.concatenate([self._integers, integers], axis=1)
        self._floats = np.concatenate([self._floats, floats], axis=1)
        self._next_finish_time = None

    def advance_time(self) -> tuple[IntArray, FloatArray]:
        """Start the new trainings. Return the ids and scores of those that have finished."""
        self.evaluate_new_batches()
        is_finished = self._floats[1] <= self._environment.get_time()
        indices = is_finished.nonzero()[0]
        integers, scores = self._integers.take(indices, 1), self._floats[0].take(indices)
        if len(indices):
            self._keep_trainings(~is_finished)
            self._checkpoints.set_epochs(get_trial_ids(integers[0]), integers[1])
        return integers[0], scores

    def _evaluate_objectives(
        self, groups: list[list[TrainingBatch]], epochs: IntArray
    ) -> FloatArray:
        """Return a row of scores and a row of epoch costs. Each group has one objective.

        Objectives with an equal search space share one decoding of their settings.
        """
        values, end = np.empty((2, len(epochs))), 0
        by_space: defaultdict[SearchSpace, list[_ObjectiveCall]] = defaultdict(list)
        for batches in groups:
            study = self._studies_by_name[batches[0].terms.name]
            start, end = end, end + sum(len(batch.epochs) for batch in batches)
            space = self._spaces[study.spec.name]
            by_space[space].append(_ObjectiveCall(study.objective, batches, slice(start, end)))
        for space, calls in by_space.items():
            codes = np.concatenate([batch.codes for call in calls for batch in call.batches])
            columns, end = space.decode_columns(codes), 0
            for objective, _, rows in calls:
                start, end = end, end + rows.stop - rows.start
                params = {name: column[start:end] for name, column in columns.items()}
                values[1, rows] = objective.compute_epoch_costs(self._site_index, params)
                values[0, rows] = objective.compute_scores(self._site_index, params, epochs[rows])
        return values
