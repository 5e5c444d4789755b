"""How a metric's first releases scatter around a smooth function of the settings.

A Gaussian process can fit the seeds' variance with short length scales, and a quadratic cannot.
"""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.search.history import History

RIDGE_PENALTIES = (1e-4, 1e-2, 1.0)


def estimate_scatter(history: History, features: FloatArray) -> tuple[FloatArray, float]:
    """Return each trial's leave-one-out residual, and their deviation beyond the noise."""
    residuals = np.zeros(len(features))
    trials = np.flatnonzero(history.is_precise[:, 0] & ~history.has_diverged[:, 0])
    if len(trials) < 3:
        return residuals, 0.0
    design = np.hstack([features[trials], features[trials] ** 2])
    design, scores = design - design.mean(axis=0), history.scores[trials, 0]
    vectors, values, _ = np.linalg.svd(design, full_matrices=False)
    scores, fits = scores - scores.mean(), []
    for penalty in RIDGE_PENALTIES:
        shrunk = vectors * values**2 / (values**2 + penalty)
        leverages = (shrunk * vectors).sum(axis=1) + 1 / len(trials)
        fits.append((scores - shrunk @ (scores @ vectors)) / (1 - leverages))
    best = min(fits, key=lambda fit: float(fit @ fit))
    variance = max(np.mean(best**2 - history.noise_sds[trials, 0] ** 2), 0)
    residuals[trials] = best * variance / (variance + history.noise_sds[trials, 0] ** 2)
    return residuals, float(np.sqrt(variance))
