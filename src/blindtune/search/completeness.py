"""Chooses the evaluations that wait for every group."""

import numpy as np

from blindtune.schema.arrays import BoolArray, IntArray

# The share of complete evaluations at the first rung.
COMPLETE_FRACTION = 0.2
# At higher rungs, where waiting costs more, the share falls with this power of the epochs.
COMPLETE_POWER = 0.7
# The shares double at this `TrialModel.cohort_bias`, and grow by at most this factor.
DOUBLING_BIAS = 0.05
MAX_GROWTH = 10.0


def select_complete(
    rungs: IntArray, ordinals: IntArray, rung_epochs: tuple[int, ...], cohort_bias: float
) -> BoolArray:
    """Return whether each step is complete, given the number of earlier steps at its rung.

    A rung's first step always is, so that even a small study measures every group at every rung.
    """
    epochs = np.array(rung_epochs)
    fractions = (
        COMPLETE_FRACTION
        * min(1 + (cohort_bias / DOUBLING_BIAS) ** 2, MAX_GROWTH)
        * (epochs[rungs] / epochs[0]) ** -COMPLETE_POWER
    )
    return np.asarray(np.ceil((ordinals + 1) * fractions) > np.ceil(ordinals * fractions))
