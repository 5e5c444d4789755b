"""Predicts which configurations fail or diverge.

A cliff has no length scale, so a Gaussian process that fits one loses precision everywhere.
Limits of stability and memory are close to planes in log-scaled settings, which logistic units fit.
"""

import numpy as np
from scipy.special import expit, log_expit

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

LINEAR_PRIOR_SD = 30.0
# A wider prior blames the rung instead of the settings when its first trials all diverge.
RUNG_PRIOR_SD = 3.0
# One logistic unit each: from nearly a plane to an ellipsoid.
SQUARE_PRIOR_SDS = (3.0, 10.0, 100.0)
# Predictions move a cliff by this distance in unit coordinates: a marginally unstable run survives
# the rungs that most labels come from.
CLIFF_MARGIN = 0.01
_NEWTON_STEP_LIMIT = 8
_STEP_SIZES = 0.4 ** np.arange(8)


class FailureModel:
    """A noisy-OR of logistic units over the features, the numeric squares and the rung."""

    def __init__(self, feature_count: int, numeric_count: int, rung_count: int) -> None:
        self._numeric_count, self._rung_count = numeric_count, rung_count
        term_counts = [feature_count, numeric_count, 1, rung_count - 1]
        self._precisions = [
            np.repeat([LINEAR_PRIOR_SD, square_sd, LINEAR_PRIOR_SD, RUNG_PRIOR_SD], term_counts)
            ** -2.0
            for square_sd in SQUARE_PRIOR_SDS
        ]
        self._weights: FloatArray | None = None

    def fit_labels(self, features: FloatArray, rungs: IntArray, has_failed: BoolArray) -> None:
        """Improve each unit in turn, starting from the previous fit."""
        if np.count_nonzero(has_failed) < 2:
            self._weights = None
            return
        has_reached = rungs[:, None] >= np.arange(self._rung_count)
        design = np.hstack([self._expand_features(features), has_reached])
        if self._weights is None:
            # Unequal intercepts let the first unit explain the most common cause.
            self._weights = np.zeros((len(self._precisions), design.shape[1]))
            self._weights[:, -self._rung_count] = -1 - 2.0 * np.arange(len(self._precisions))
        for unit, precision in enumerate(self._precisions):
            other_logits = np.delete(self._weights, unit, axis=0) @ design.T
            other_log_survival = log_expit(-other_logits).sum(axis=0)
            self._weights[unit] = _fit_unit(
                design, has_failed, other_log_survival, precision, self._weights[unit]
            )

    def predict_risks(self, features: FloatArray, next_rungs: IntArray | int) -> FloatArray:
        """Return the probability of a failure at the riskiest rung from `next_rungs` on."""
        if self._weights is None:
            return np.zeros(len(features))
        slopes, increments = np.hsplit(self._weights, [-self._rung_count])
        margins = CLIFF_MARGIN * np.linalg.norm(slopes[:, : self._numeric_count], axis=1)
        intercepts = increments.cumsum(axis=1).T + margins
        intercepts = np.vstack([intercepts, np.full(len(slopes), -np.inf)])
        highest_intercepts = np.maximum.accumulate(intercepts[::-1])[::-1]
        logits = self._expand_features(features) @ slopes.T + highest_intercepts[next_rungs]
        return np.asarray(1 - expit(-logits).prod(axis=1))

    def _expand_features(self, features: FloatArray) -> FloatArray:
        return np.hstack([features, features[:, : self._numeric_count] ** 2])


def _fit_unit(
    design: FloatArray,
    has_failed: BoolArray,
    other_log_survival: FloatArray,
    precision: FloatArray,
    weights: FloatArray,
) -> FloatArray:
    """Return one unit's weights after some damped steps of Fisher scoring."""

    def compute_loss(trial_weights: FloatArray) -> tuple[float, FloatArray, FloatArray]:
        logits = design @ trial_weights
        log_survival = np.minimum(other_log_survival + log_expit(-logits), -1e-12)
        risks = -np.expm1(log_survival)
        likelihood = log_survival[~has_failed].sum() + np.log(risks[has_failed]).sum()
        return 0.5 * precision @ trial_weights**2 - likelihood, logits, risks

    loss, logits, risks = compute_loss(weights)
    for _ in range(_NEWTON_STEP_LIMIT):
        unit_risks = expit(logits)
        errors = unit_risks * (1 - has_failed / risks)
        gradient = errors @ design + precision * weights
        # A confidently wrong prediction has no Fisher information, and would give a huge step.
        information = np.maximum(unit_risks**2 * (1 - risks) / risks, errors**2 / 4)
        is_informative = information > 1e-4
        scaled = design[is_informative] * np.sqrt(information[is_informative])[:, None]
        step = np.linalg.solve(scaled.T @ scaled + np.diag(precision), gradient)
        if gradient @ step < 0.2:
            break
        for size in _STEP_SIZES:
            result = compute_loss(weights - size * step)
            if result[0] < loss:
                (loss, logits, risks), weights = result, weights - size * step
                break
    return weights
