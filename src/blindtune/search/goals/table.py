"""The part of the candidate table that describes the tracked metrics, and their posterior."""

import itertools
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.special import ndtr, ndtri, softmax

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.goals import REQUIRED_PROBABILITY, TrackedMetric
from blindtune.search.goals.models import list_thresholds
from blindtune.search.history import MAX_SCORE_SD

# How wrong the forecasts are: a factor of the models' own deviations, a further deviation as a
# fraction of the range, and the prior. The models are too sure of the candidates that they have
# selected, too unsure of a rung without releases, and blind to what only a confirmation shows.
FORECAST_ERRORS = ((0.15, 0, 0.2), (0.5, 0, 0.2), (1.3, 0, 0.55), (2, 0.03, 0.04), (1, 0.3, 0.01))
# This share of a forecast's error is common to similar candidates.
SHARED_VARIANCE_FRACTION = 0.6
# How one training differs from the mean over seeds, in `GoalTable.units`, and the prior. The rest
# of the prior is that the seeds cause all of the trials' scatter, so a lucky trial is just that.
SEED_SDS = ((0.001, 0.25), (0.007, 0.2), (0.025, 0.06), (0.07, 0.03), (0.2, 0.01))
_BISECTION_COUNT = 30


class _Mixture(NamedTuple):
    """Normal components, with the shape (components, rows or 1, columns)."""

    weights: FloatArray
    means: FloatArray
    sds: FloatArray
    seed_sds: FloatArray

    def compute_exceedances(self, limits: FloatArray) -> FloatArray:
        return np.asarray((self.weights * ndtr((self.means - limits) / self.sds)).sum(axis=0))


@dataclass(frozen=True)
class GoalTable:
    """The rows of the candidate table, and then any further trials of the search's Pareto front.

    The columns are those of `JointForecast`, and so is the scale. True values average over seeds.

    Attributes:
        trials: A released trial of each row, or -1. `epochs` has the row's highest released rung.
        forecasts: From the search's releases, each of which has its own seed.
        releases: One row per confirmation, like `release_sds`. `release_rows` has its candidate.
        noise_sds: By column, the noise of a further confirmation.
        units: By column, twice the magnitude of the values, but at most 1.
        scatter_residuals: See `estimate_scatter`, as for `scatter_sds`.
    """

    metrics: tuple[TrackedMetric, ...]
    trials: IntArray
    epochs: IntArray
    correlations: FloatArray
    forecasts: FloatArray
    forecast_sds: FloatArray
    release_rows: IntArray
    releases: FloatArray
    release_sds: FloatArray
    noise_sds: FloatArray
    units: FloatArray
    scatter_residuals: FloatArray
    scatter_sds: FloatArray

    @cached_property
    def probabilities(self) -> FloatArray:
        """That each value meets its constraint: 1 without one."""
        return self._posterior.compute_exceedances(list_thresholds(self.metrics)).clip(max=1)

    @property
    def feasibilities(self) -> FloatArray:
        """The least probability that a row meets all constraints, however they covary."""
        return np.asarray((1 - (1 - self.probabilities).sum(axis=1)).clip(0))

    @property
    def admission_chances(self) -> FloatArray:
        """The probability that a further confirmation shows a row to meet the constraints."""
        weights, means, sds, seed_sds = self._posterior
        noise_sds = np.hypot(self.noise_sds, seed_sds)
        release_sds = np.hypot(sds, noise_sds)
        margins = means - list_thresholds(self.metrics)
        margins -= ndtri(REQUIRED_PROBABILITY) * sds * noise_sds / release_sds
        return np.asarray((weights * ndtr(margins * release_sds / sds**2)).sum(axis=0).prod(axis=1))

    @property
    def violations(self) -> FloatArray:
        """By how much a row's medians miss the constraints in total, as fractions of the ranges."""
        gaps = list_thresholds(self.metrics) - self.compute_quantiles(0.5)
        return np.asarray(gaps.clip(0).sum(axis=1))

    def compute_quantiles(self, probability: float) -> FloatArray:
        """Return that quantile of each true value, within its range."""
        values = np.full(self.forecasts.shape, 0.5)
        for step in 0.5 ** np.arange(2, _BISECTION_COUNT):
            values += step * np.sign(self._posterior.compute_exceedances(values) - 1 + probability)
        return values

    @cached_property
    def _posterior(self) -> _Mixture:
        columns = [self._compute_posterior(column) for column in range(1 + len(self.metrics))]
        return _Mixture(*(np.stack(parts, axis=-1) for parts in zip(*columns, strict=True)))

    def _compute_posterior(self, column: int) -> _Mixture:
        """Weigh each forecast error and seed deviation by its likelihood."""
        own_forecasts = self.forecasts[:, column]
        seeds = [(sd * self.units[column], own_forecasts, prior) for sd, prior in SEED_SDS]
        smooth_forecasts = own_forecasts - self.scatter_residuals[:, column]
        seeds.append(
            (self.scatter_sds[column], smooth_forecasts, 1 - sum(seed[-1] for seed in seeds))
        )
        rows, model_sds = self.release_rows, self.forecast_sds[:, column]
        # No agreement makes a forecast more certain than a release, or a guess certain at all.
        min_sds = model_sds.clip(max=self.noise_sds[column])
        min_sds[model_sds == MAX_SCORE_SD] = MAX_SCORE_SD
        identity, components = np.eye(len(model_sds)), []
        correlations = identity + SHARED_VARIANCE_FRACTION * (self.correlations - identity)
        for error, (seed_sd, forecasts, seed_prior) in itertools.product(FORECAST_ERRORS, seeds):
            factor, extra_sd, prior = error
            residuals = self.releases[:, column] - forecasts[rows]
            sds = np.hypot(np.maximum(factor * model_sds, min_sds), extra_sd)
            covariance = correlations * np.outer(sds, sds) + seed_sd**2 * identity
            observed = covariance[np.ix_(rows, rows)]
            observed += np.diag(self.release_sds[:, column] ** 2 + seed_sd**2)
            solved = np.linalg.solve(observed, np.column_stack([residuals, covariance[rows]]))
            log_likelihood = -(residuals @ solved[:, 0] + np.linalg.slogdet(observed)[1]) / 2
            variances = np.diag(covariance) - (solved[:, 1:] * covariance[rows]).sum(axis=0)
            means = forecasts + solved[:, 0] @ covariance[rows]
            log_weight = log_likelihood + np.log(prior * seed_prior)
            components.append(([log_weight], means, np.sqrt(variances.clip(1e-24)), [seed_sd]))
        log_weights, *parts = map(np.array, zip(*components, strict=True))
        return _Mixture(softmax(log_weights), *parts)
