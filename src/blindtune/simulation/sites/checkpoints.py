"""A simulated site's checkpoints: the number of epochs that each trial has reached."""

import os
from pathlib import Path

import numpy as np

from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from blindtune.schema.arrays import AnyArray, IntArray


class CheckpointTable:
    """An array indexed by trial, in a mapped file, which survives SIGKILL."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._epochs: AnyArray = np.zeros(0, np.int32)

    def get_epochs(self, trial_ids: IntArray) -> IntArray:
        rows = self._reserve_rows(trial_ids)
        return self._epochs[rows].astype(np.int64)

    def set_epochs(self, trial_ids: IntArray, epochs: IntArray | int) -> None:
        rows = self._reserve_rows(trial_ids)
        self._epochs[rows] = epochs

    def _reserve_rows(self, trial_ids: IntArray) -> IntArray:
        rows = trial_ids & (IDS_PER_ROSTER_VERSION - 1)
        highest_row = int(rows.max(initial=0))
        if highest_row >= len(self._epochs):
            capacity = max(2 * highest_row, 4096)
            self._path.touch()
            byte_count = max(capacity * self._epochs.itemsize, self._path.stat().st_size)
            os.truncate(self._path, byte_count)
            self._epochs = np.asarray(np.memmap(self._path, np.int32, "r+"))
        return rows
