"""Logs the prunes of waiting trials."""

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.state.study import Study
from blindtune.protocol import records
from blindtune.schema.arrays import IntArray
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


def prune_waiting_trials(outbox: Outbox, study: Study, now: float) -> None:
    """Prune every waiting trial of the study."""
    if study.progress.waiting_count:
        prune_trials(outbox, find_waiting_ids(study, np.arange(len(study.trials))), now)
