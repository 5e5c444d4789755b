"""How a metric's first releases scatter around a smooth function of the settings.

A Gaussian process can fit the seeds' variance with short length scales, and a quadratic cannot.
"""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.search.history import History

RIDGE_PENALTIES = (1e-4, 1e-2, 1.0)
# This many principal components of the cohorts can explain scatter, which is then not the seeds'.
COHORT_COMPONENT_COUNT = 3


def estimate_scatter(history: History, features: FloatArray) -> tuple[FloatArray, float]:
    """Return each trial's leave-one-out residual, and their deviation beyond the noise."""
    residuals = np.zeros(len(features))
    trials = np.flatnonzero(history.is_precise[:, 0] & ~history.has_diverged[:, 0])
    if len(trials) < 3:
        return residuals, 0.0
    settings = np.hstack([features[trials], features[trials] ** 2])
    shares = history.compute_cohort_shares(trials, np.zeros_like(trials))
    vectors, values, _ = np.linalg.svd(shares - shares.mean(axis=0), full_matrices=False)
    cohorts = (vectors * (values > 1e-9))[:, :COHORT_COMPONENT_COUNT] * np.sqrt(len(trials))
    scores, fits = history.scores[trials, 0] - history.scores[trials, 0].mean(), []
    for design in (settings, np.hstack([settings, cohorts])):
        vectors, values, _ = np.linalg.svd(design - design.mean(axis=0), full_matrices=False)
        for penalty in RIDGE_PENALTIES:
            shrunk = vectors * values**2 / (values**2 + penalty)
            leverages = (shrunk * vectors).sum(axis=1) + 1 / len(trials)
            fits.append((scores - shrunk @ (scores @ vectors)) / (1 - leverages))
    best = min(fits, key=lambda fit: float(fit @ fit))
    variance = max(np.mean(best**2 - history.noise_sds[trials, 0] ** 2), 0)
    residuals[trials] = best * variance / (variance + history.noise_sds[trials, 0] ** 2)
    return residuals, float(np.sqrt(variance))
