"""The proposals of a study that has too few releases for a surrogate."""

from collections.abc import Sequence

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.search.model.features import Predictor
from blindtune.search.mutation import SAMPLE_SIZE

# The first trials sample the center of the space well, so the later ones have at least this scale.
CENTRAL_TRIAL_COUNT, MIN_SCALE = 40, 0.35


def sample_initial_codes(
    space: SearchSpace,
    predictors: Sequence[Predictor],
    count: int,
    earlier_count: int,
    rng: np.random.Generator,
) -> FloatArray:
    """Return `count` codes. With `predictors`, half of them are their choice from a sample."""
    central_count = min(max(CENTRAL_TRIAL_COUNT - earlier_count, 0), count)
    points = sample_hypercube(space, central_count, 0.0, rng)
    points = np.vstack([points, sample_hypercube(space, count - central_count, MIN_SCALE, rng)])
    codes = space.convert_from_unit(points)
    if predictors:
        for row in np.flatnonzero(rng.integers(2, size=count)):
            candidates = space.convert_from_unit(sample_hypercube(space, SAMPLE_SIZE, 0.0, rng))
            predict = predictors[int(rng.integers(len(predictors)))]
            codes[row] = candidates[predict(candidates).argmax()]
    return codes


def sample_hypercube(
    space: SearchSpace, count: int, min_scale: float, rng: np.random.Generator
) -> FloatArray:
    """Return unit coordinates: a Latin hypercube (McKay et al., 1979) with stratified scales.

    Uniform points in many dimensions all have about the same distance from the center, so they do
    not identify the curvature. Here the rows' scales range from `min_scale` to 1, which reaches the
    settings' bounds. Categorical settings are not scaled.
    """
    intervals = rng.permuted(np.tile(np.arange(count), (1 + len(space.names), 1)), axis=1).T
    points = (intervals + rng.random(intervals.shape)) / count
    scales = np.where(space.choice_counts > 0, 1.0, min_scale + (1 - min_scale) * points[:, :1])
    return np.asarray(0.5 + scales * (points[:, 1:] - 0.5))
