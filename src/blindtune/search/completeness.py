"""Chooses the evaluations that wait for every group."""

import numpy as np

from blindtune.schema.arrays import BoolArray, IntArray

COMPLETE_FRACTION = 0.35
COMPLETE_POWER = 0.0


def select_complete(rungs: IntArray, ordinals: IntArray, rung_epochs: tuple[int, ...]) -> BoolArray:
    """Return whether each step is complete, given the number of earlier steps at its rung."""
    epochs = np.array(rung_epochs)
    fractions = COMPLETE_FRACTION * (epochs[rungs] / epochs[0]) ** -COMPLETE_POWER
    return np.asarray(np.ceil((ordinals + 1) * fractions) > np.ceil(ordinals * fractions))
