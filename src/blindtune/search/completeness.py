"""Chooses the evaluations that wait for every group."""

import numpy as np

from blindtune.schema.arrays import BoolArray, IntArray

# The share of complete evaluations at the first rung.
COMPLETE_FRACTION = 0.2
# At higher rungs, where waiting costs more, the share falls with this power of the epochs.
COMPLETE_POWER = 0.7
# The shares grow by this factor per unit of `TrialModel.cohort_bias`.
BIAS_GAIN = 50.0


def select_complete(
    rungs: IntArray, ordinals: IntArray, rung_epochs: tuple[int, ...], cohort_bias: float
) -> BoolArray:
    """Return whether each step is complete, given the number of earlier steps at its rung."""
    epochs = np.array(rung_epochs)
    fractions = (
        COMPLETE_FRACTION
        * (1 + BIAS_GAIN * cohort_bias)
        * (epochs[rungs] / epochs[0]) ** -COMPLETE_POWER
    )
    return np.asarray(np.floor((ordinals + 1) * fractions) > np.floor(ordinals * fractions))
