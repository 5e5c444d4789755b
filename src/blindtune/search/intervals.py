"""The 90% intervals of scores, gains and reported metrics."""

import numpy as np
from scipy.special import chdtrc, ndtri, stdtrit

from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import MIN_REPEAT_COUNT, Estimate
from blindtune.search.coverage import Coverage

# Of the lower bound, the estimate and the upper bound.
QUANTILES = (0.05, 0.5, 0.95)
ALL_SITES = Coverage()
# The p-value below which repeats show an effect of the training seed.
SEED_EFFECT_SIGNIFICANCE = 0.01
_ITERATION_COUNT = 20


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

    The estimate has the restricted maximum likelihood, so releases with equal cohorts decide it. It
    is scaled so that a normal interval has the width of Student's. Without `MIN_REPEAT_COUNT`
    repeats it is 0, and an interval describes the trained models, not their configuration.
    """
    if len(scores) <= MIN_REPEAT_COUNT:
        return 0.0
    squares, error_variances = _compute_contrasts(scores, covariance)
    variance = squares.mean()
    for _ in range(_ITERATION_COUNT):
        weights = ((error_variances.min() + variance) / (error_variances + variance)) ** 2
        variance = max(np.average(squares - error_variances, weights=weights), 0.0)
    factor = stdtrit(weights.sum(), QUANTILES[-1]) / ndtri(QUANTILES[-1])
    # Repeats that are noisier than the most precise release can hide a variance of that difference.
    lowest_variance, next_variance = np.sort(covariance.diagonal())[:2]
    hidden_variance = min(error_variances.min(), next_variance) - lowest_variance
    return float(max(factor**2 * variance, hidden_variance))


def has_seed_effect(scores: FloatArray, covariance: FloatArray) -> bool:
    """Return whether one configuration's `scores` differ significantly, given their errors."""
    squares, error_variances = _compute_contrasts(scores, covariance)
    return bool(chdtrc(len(squares), (squares / error_variances).sum()) < SEED_EFFECT_SIGNIFICANCE)


def _compute_contrasts(scores: FloatArray, covariance: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the squares and error variances of independent, orthonormal contrasts of `scores`."""
    basis = np.linalg.qr(np.diff(np.eye(len(scores)))).Q
    error_variances, rotation = np.linalg.eigh(basis.T @ covariance @ basis)
    # Rounding can make an eigenvalue zero or negative.
    lowest_variance = max(1e-15 * covariance.max(), 1e-100)
    return (scores @ basis @ rotation) ** 2, error_variances.clip(lowest_variance)
