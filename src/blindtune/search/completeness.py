"""Chooses the evaluations that wait for every group."""

import numpy as np

from blindtune.schema.arrays import BoolArray, IntArray

# The share of complete evaluations at the first rung.
COMPLETE_FRACTION = 0.3
# At higher rungs, where waiting costs more, the share falls with this power of the epochs.
COMPLETE_POWER = 0.7


def select_complete(rungs: IntArray, ordinals: IntArray, rung_epochs: tuple[int, ...]) -> BoolArray:
    """Return whether each step is complete, given the number of earlier steps at its rung.

    A rung's first step always is, so that even a small study measures every group at every rung.
    """
    epochs = np.array(rung_epochs)
    fractions = COMPLETE_FRACTION * (epochs[rungs] / epochs[0]) ** -COMPLETE_POWER
    return np.asarray(np.ceil((ordinals + 1) * fractions) > np.ceil(ordinals * fractions))
