"""The part of the candidate table that describes the tracked metrics, and their posterior."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.special import ndtr, ndtri, softmax

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.goals import REQUIRED_PROBABILITY, TrackedMetric
from blindtune.search.goals.models import list_thresholds
from blindtune.search.history import MAX_SCORE_SD

# The forecasts' errors, in multiples of the models' own deviations, and their prior. Those are too
# small for candidates that the models have selected, and too large for a rung without releases.
FORECAST_SD_FACTORS, FACTOR_PROBABILITIES = (0.15, 0.5, 1.3, 4.0), (0.2, 0.2, 0.57, 0.03)
# This share of a forecast's error is common to similar candidates.
SHARED_VARIANCE_FRACTION = 0.5


@dataclass(frozen=True)
class GoalTable:
    """The rows of the candidate table, and then any further trials of the search's Pareto front.

    The columns are those of `JointForecast`, and so is the scale.

    Attributes:
        trials: A released trial of each row, or -1. `epochs` has the row's highest released rung.
        forecasts: From the search's releases, which exclude the confirmations.
        releases: The weighted mean of the confirmations. `release_sds` is infinite without any.
        noise_sds: By column, the noise of a further confirmation.
    """

    metrics: tuple[TrackedMetric, ...]
    trials: IntArray
    epochs: IntArray
    correlations: FloatArray
    forecasts: FloatArray
    forecast_sds: FloatArray
    releases: FloatArray
    release_sds: FloatArray
    noise_sds: FloatArray

    @cached_property
    def posterior(self) -> tuple[FloatArray, FloatArray]:
        """The means and the standard deviations of the true values."""
        columns = [self._compute_posterior(column) for column in range(1 + len(self.metrics))]
        means, sds = np.moveaxis(np.array(columns), 0, -1)
        return means, sds

    @cached_property
    def probabilities(self) -> FloatArray:
        """That each value meets its constraint: 1 without one."""
        means, sds = self.posterior
        return np.asarray(ndtr((means - list_thresholds(self.metrics)) / sds))

    @property
    def feasibilities(self) -> FloatArray:
        """The least probability that a row meets all constraints, however they covary."""
        return np.asarray((1 - (1 - self.probabilities).sum(axis=1)).clip(0))

    @property
    def admission_chances(self) -> FloatArray:
        """The probability that a further confirmation shows a row to meet the constraints."""
        means, sds = self.posterior
        next_sds = sds * self.noise_sds / np.hypot(sds, self.noise_sds)
        margins = means - list_thresholds(self.metrics) - ndtri(REQUIRED_PROBABILITY) * next_sds
        return np.asarray(ndtr(margins * np.hypot(sds, self.noise_sds) / sds**2).prod(axis=1))

    @property
    def violations(self) -> FloatArray:
        """By how much a row's means miss the constraints in total, as fractions of their ranges."""
        return np.asarray((list_thresholds(self.metrics) - self.posterior[0]).clip(0).sum(axis=1))

    def _compute_posterior(self, column: int) -> tuple[FloatArray, FloatArray]:
        """Average over the scales of the forecasts' errors, which the confirmations reveal."""
        parts = [self._condition_forecasts(column, factor) for factor in FORECAST_SD_FACTORS]
        means, variances, log_likelihoods = map(np.array, zip(*parts, strict=True))
        weights = softmax(log_likelihoods + np.log(FACTOR_PROBABILITIES))
        mean = weights @ means
        return mean, np.sqrt((weights @ (variances + (means - mean) ** 2)).clip(1e-24))

    def _condition_forecasts(
        self, column: int, factor: float
    ) -> tuple[FloatArray, FloatArray, float]:
        forecasts, sds = self.forecasts[:, column], self.forecast_sds[:, column]
        # No agreement makes a forecast more certain than a release, or a guess certain at all.
        sds = np.maximum(
            factor * sds, np.where(sds < MAX_SCORE_SD, sds.clip(max=self.noise_sds[column]), sds)
        )
        rows = np.flatnonzero(np.isfinite(self.release_sds[:, column]))
        residuals, noise = (
            (self.releases[:, column] - forecasts)[rows],
            self.release_sds[rows, column],
        )
        covariance = SHARED_VARIANCE_FRACTION * self.correlations * np.outer(sds, sds)
        covariance += np.diag((1 - SHARED_VARIANCE_FRACTION) * sds**2)
        observed = covariance[np.ix_(rows, rows)] + np.diag(noise**2)
        squares = residuals @ np.linalg.solve(observed, residuals)
        log_likelihood = -(squares + np.linalg.slogdet(observed)[1]) / 2
        # A confirmation that contradicts its forecast at every scale overrules it.
        excesses = (residuals**2 - np.diag(observed)).clip(0)
        covariance[rows, rows] += excesses
        weights = np.linalg.solve(observed + np.diag(excesses), covariance[rows]).T
        variances = np.diag(covariance) - np.vecdot(weights, covariance[:, rows])
        return forecasts + weights @ residuals, variances, float(log_likelihood)
