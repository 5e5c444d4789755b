"""The 90% intervals of scores, gains and reported metrics."""

import numpy as np
from scipy.special import ndtri, stdtrit

from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import MIN_REPEAT_COUNT, Estimate
from blindtune.search.coverage import Coverage

# Of the lower bound, the estimate and the upper bound.
QUANTILES = (0.05, 0.5, 0.95)
ALL_SITES = Coverage()


def build_estimate(
    mean: float, variance: float, value_range: tuple[float, float], coverage: Coverage = ALL_SITES
) -> Estimate:
    """Return a normal interval. It keeps its inner half if noise puts `mean` outside the range."""
    values = np.clip(mean, *value_range) + ndtri(QUANTILES) * np.sqrt(variance)
    return extend_to_all_sites(values, value_range, coverage)


def extend_to_all_sites(
    values: FloatArray, value_range: tuple[float, float], coverage: Coverage
) -> Estimate:
    """Widen the measured sites' `QUANTILES` for any value of the range at the other sites."""
    lower, estimate, upper = np.sort(values.clip(*value_range)).tolist()
    return Estimate(
        estimate,
        coverage.bound_mean(lower, value_range)[0],
        coverage.bound_mean(upper, value_range)[1],
    )


def estimate_seed_variance(scores: FloatArray, covariance: FloatArray) -> float:
    """Return the variance of one configuration's `scores` that `covariance` does not explain.

    It is scaled so that a normal interval has the width of Student's. Without `MIN_REPEAT_COUNT`
    repeats it is 0, and an interval describes the trained models, not their configuration.
    """
    repeat_count = len(scores) - 1
    if repeat_count < MIN_REPEAT_COUNT:
        return 0.0
    explained_variance = (covariance.trace() - covariance.sum() / len(scores)) / repeat_count
    factor = stdtrit(repeat_count, QUANTILES[-1]) / ndtri(QUANTILES[-1])
    return float(factor**2 * max(scores.var(ddof=1) - explained_variance, 0.0))
