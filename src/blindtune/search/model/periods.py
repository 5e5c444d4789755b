"""Estimates how far each change of the sites has shifted all scores."""

import numpy as np
from scipy.spatial.distance import cdist

from blindtune.schema.arrays import FloatArray
from blindtune.search.history import History
from blindtune.search.model.offsets import UNKNOWN_GROUP_SD

# The estimate uses about this many first-rung releases: the first and the last of each period.
RELEASE_COUNT = 200
# The candidates for a Gaussian process: lengths relative to the median distance, and nuggets.
LENGTH_SCALES = (0.5, 1.0, 2.0, 4.0)
NUGGETS = (1e-3, 1e-2, 1e-1, 1.0)


def estimate_period_shifts(history: History, features: FloatArray) -> FloatArray:
    """Return shape (trials, rungs): what a release's period adds to its score.

    A small Gaussian process on the first rung separates the settings' effect from the periods'
    levels. A level's prior grows with the share of the weight in which its cohorts differ.
    """
    periods = history.release_periods
    trials = np.flatnonzero(history.is_precise[:, 0] & ~history.has_diverged[:, 0])
    labels, inverse = np.unique(periods[trials, 0], return_inverse=True)
    if len(labels) < 2:
        return np.zeros(periods.shape)
    count = max(RELEASE_COUNT // (2 * len(labels)), 1)
    is_used = history.select_period_leaders(trials, count, rung=0)
    is_used |= history.select_period_leaders(trials[::-1], count, rung=0)[::-1]
    trials, indicators = trials[is_used], np.eye(len(labels))[inverse[is_used]]
    shares = indicators.T @ history.compute_cohort_shares(trials, np.zeros_like(trials))
    shares /= shares.sum(axis=1, keepdims=True)
    # Column k is a step between the periods k and k + 1, relative to the latest period.
    step_sds = UNKNOWN_GROUP_SD * np.abs(np.diff(shares, axis=0)).sum(axis=1) / 2
    steps = np.triu(np.ones((len(labels), len(step_sds)))) * step_sds
    scores, design = history.scores[trials, 0], indicators @ steps
    residuals = scores - indicators @ (scores @ indicators / indicators.sum(axis=0))
    variance = residuals.var() + 1e-12
    distances = cdist(features[trials], features[trials], "sqeuclidean")
    distances /= max(np.median(distances), 1e-12)
    known_covariance = 1 + design @ design.T + np.diag(history.noise_sds[trials, 0] ** 2 + 1e-12)
    covariances = np.array(
        [
            known_covariance
            + variance * (length**2 * np.exp(-distances / length**2) + nugget * np.eye(len(trials)))
            for length in LENGTH_SCALES
            for nugget in NUGGETS
        ]
    )
    weights = np.linalg.solve(covariances, scores)
    best_weights = weights[np.argmin(weights @ scores + np.linalg.slogdet(covariances)[1])]
    levels = steps @ (design.T @ best_weights)
    return np.asarray(levels[np.searchsorted(labels, periods).clip(max=len(labels) - 1)])
