"""The trainings that wait for a slot."""

from collections import deque

import numpy as np

from blindtune.schema.arrays import BoolArray, IntArray
from blindtune.site.core.effects import TrainingBatch


def select_trainings(batch: TrainingBatch, rows: slice | BoolArray) -> TrainingBatch:
    """Return the given rows of `batch`."""
    return TrainingBatch(
        terms=batch.terms,
        evaluation_ids=batch.evaluation_ids[rows],
        trial_ids=batch.trial_ids[rows],
        codes=batch.codes[rows],
        epochs=batch.epochs[rows],
    )


class TrainingQueue:
    """A FIFO queue, so that all sites train the same evaluations first and cohorts fill early."""

    def __init__(self) -> None:
        self._batches: deque[TrainingBatch] = deque()

    def __len__(self) -> int:
        return sum(len(batch.evaluation_ids) for batch in self._batches)

    def push_batch(self, batch: TrainingBatch) -> None:
        if len(batch.evaluation_ids):
            self._batches.append(batch)

    def pop_batches(self, training_count: int) -> list[TrainingBatch]:
        """Remove and return the oldest trainings, at most `training_count` in total."""
        popped = []
        while self._batches and training_count > 0:
            batch = self._batches.popleft()
            if len(batch.evaluation_ids) > training_count:
                self._batches.appendleft(select_trainings(batch, slice(training_count, None)))
                batch = select_trainings(batch, slice(training_count))
            popped.append(batch)
            training_count -= len(batch.evaluation_ids)
        return popped

    def remove_evaluations(self, evaluation_ids: IntArray) -> None:
        """Remove the given evaluations, with one set operation over the whole queue."""
        if not self._batches:
            return
        batches, self._batches = self._batches, deque()
        queued_ids = [batch.evaluation_ids for batch in batches]
        is_kept = np.isin(np.concatenate(queued_ids), evaluation_ids, invert=True)
        offsets = np.cumsum([len(ids) for ids in queued_ids])[:-1]
        for batch, rows in zip(batches, np.split(is_kept, offsets), strict=True):
            self.push_batch(batch if rows.all() else select_trainings(batch, rows))
