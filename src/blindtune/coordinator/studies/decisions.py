"""Logs the prunes of waiting trials."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol import records
from blindtune.schema.arrays import BoolArray, IntArray
from blindtune.schema.study import Outcome


def find_waiting_ids(study: Study, numbers: IntArray) -> IntArray:
    """Return the evaluations of those of the study's trials `numbers` that wait."""
    numbers = np.unique(numbers).astype(np.int64)
    indices, rungs = np.nonzero(study.trials.outcomes[numbers] == Outcome.WAITING.value)
    return study.get_evaluation_ids(numbers[indices], rungs)


def prune_trials(outbox: Outbox, ids: IntArray, now: float) -> None:
    """Prune the trials of the waiting evaluations `ids`."""
    if len(ids):
        outcomes = np.full(len(ids), Outcome.PRUNED, np.uint8)
        outbox.log_event(records.TrialsDecided(ids, outcomes), now)


@dataclass(frozen=True)
class Pruner:
    """Ends only the trials that `Leases.select_prunable` allows. Callers retry the others."""

    state: CampaignState
    outbox: Outbox
    select_prunable: Callable[[IntArray, float], BoolArray]

    def try_prunes(self, ids: IntArray, now: float) -> None:
        """Prune the trials of the evaluations `ids`, as far as those still wait."""
        rows = self.state.waiting.find_open_rows(np.sort(ids))
        rows = rows[self.select_prunable(rows, now)]
        prune_trials(self.outbox, self.state.waiting.evaluation_ids[rows], now)

    def end_waiting_trials(self, study: Study, now: float) -> None:
        """Stop the trial of the study's final recommendation, and prune the others."""
        if not study.progress.waiting_count:
            return
        waiting, recommendation = self.state.waiting, study.recommendation
        rows = np.flatnonzero(waiting.study_indices == study.index)
        if len(rows := rows[self.select_prunable(rows, now)]):
            outcomes = np.full(len(rows), Outcome.PRUNED, np.uint8)
            if recommendation:
                outcomes[waiting.trial_number[rows] == recommendation.trial] = Outcome.STOPPED
            event = records.TrialsDecided(waiting.evaluation_ids[rows], outcomes)
            self.outbox.log_event(event, now)
