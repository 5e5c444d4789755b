"""Chooses the evaluations that wait for every group, and the initial design's among them."""

import numpy as np
from scipy.spatial.distance import cdist

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.search.advice import Steps
from blindtune.search.history import History
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.preferences import MIN_RARE_SHARE

# The share of complete evaluations at the first rung.
COMPLETE_FRACTION = 0.3
# At higher rungs, where waiting costs more, the share falls with this power of the epochs.
COMPLETE_POWER = 0.7
# With more settings, the initial design has too few complete evaluations to measure a preference.
MAX_SPREAD_SETTING_COUNT = 4
# A spread configuration is the most distant of this many uniform ones.
SPREAD_SAMPLE_SIZE = 6


def select_complete(rungs: IntArray, ordinals: IntArray, rung_epochs: tuple[int, ...]) -> BoolArray:
    """Return whether each step is complete, given the number of earlier steps at its rung.

    A rung's first step always is, so that even a small study measures every group at every rung.
    """
    epochs = np.array(rung_epochs)
    fractions = COMPLETE_FRACTION * (epochs[rungs] / epochs[0]) ** -COMPLETE_POWER
    return np.asarray(np.ceil((ordinals + 1) * fractions) > np.ceil(ordinals * fractions))


def spread_complete_codes(
    space: SearchSpace,
    history: History,
    queued: Steps,
    codes: FloatArray,
    is_complete: BoolArray,
    rng: np.random.Generator,
) -> None:
    """Replace the complete ones of the initial design's `codes`, once a release has lacked a group.

    The design is densest at the center, where they could not show which settings it prefers.
    """
    if len(space.names) > MAX_SPREAD_SETTING_COUNT or not is_complete.any():
        return
    results = history.results
    is_released = history.release_counts > 0
    cohorts = results.unpack_cohorts(np.flatnonzero(is_released & ~results.is_complete[:, 0]), 0)
    if not (~cohorts @ results.population.shares >= MIN_RARE_SHARE).any():
        return
    encoder = FeatureEncoder(space)
    earlier = np.vstack(
        [history.codes[results.is_complete[:, 0]], queued.codes[queued.is_complete]]
    )
    for row in np.flatnonzero(is_complete):
        sample = space.sample_codes(rng, SPREAD_SAMPLE_SIZE)
        distances = cdist(encoder.encode_codes(sample), encoder.encode_codes(earlier))
        codes[row] = sample[distances.min(axis=1, initial=np.inf).argmax()]
        earlier = np.vstack([earlier, codes[row]])
