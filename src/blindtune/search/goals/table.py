"""The part of the candidate table that describes the tracked metrics, and their posterior."""

import itertools
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.special import ndtr, ndtri

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.goals import REQUIRED_PROBABILITY, TrackedMetric
from blindtune.search.final_stage.coverage import SiteDifferences
from blindtune.search.final_stage.means import Hypothesis, MeanPosterior, Releases
from blindtune.search.goals.models import list_thresholds
from blindtune.search.history import MAX_SCORE_SD
from blindtune.search.results import Population

# How wrong the forecasts are: a factor of the models' own deviations, a further deviation as a
# fraction of the range, and the prior. The models are too sure of the candidates that they have
# selected, too unsure of a rung without releases, and blind to what only a confirmation shows.
# That can be a common factor of all values, whose deviation is the last element.
FORECAST_ERRORS = (
    (0.15, 0, 0.2, 0),
    (0.5, 0, 0.2, 0),
    (1.3, 0, 0.53, 0),
    (2, 0.03, 0.04, 0),
    (1, 0.3, 0.01, 0),
    (1.3, 0, 0.02, 0.7),
)
# This share of a forecast's error is common to similar candidates.
SHARED_VARIANCE_FRACTION = 0.6
# How one training differs from the mean over seeds, in `GoalColumn.unit`, and the prior. The rest
# of the prior is that the seeds cause all of the trials' scatter, so a lucky trial is just that.
SEED_SDS = ((0.001, 0.25), (0.007, 0.2), (0.025, 0.06), (0.07, 0.03), (0.2, 0.01))
EVEN_ODDS = 0.5


class GoalColumn(NamedTuple):
    """One metric, on the scale of `JointForecast`.

    Attributes:
        forecasts: By row, from the search's releases, each of which has its own seed.
        level_sd: A further error that all `forecasts` share.
        releases: The confirmations.
        noise_sd: That of a further confirmation.
        unit: Twice the magnitude of the values, but at most 1.
        origin: The value 0 on this scale, or the nearest end of the range.
        scatter_residuals: See `estimate_scatter`, as for `scatter_sd`.
    """

    forecasts: FloatArray
    forecast_sds: FloatArray
    level_sd: float
    releases: Releases
    differences: SiteDifferences
    noise_sd: float
    unit: float
    origin: float
    scatter_residuals: FloatArray
    scatter_sd: float

    def list_hypotheses(self, correlations: FloatArray) -> list[Hypothesis]:
        """Return one per forecast error and seed deviation."""
        seeds = [(sd * self.unit, self.forecasts, prior) for sd, prior in SEED_SDS]
        smooth_forecasts = self.forecasts - self.scatter_residuals
        seeds.append((self.scatter_sd, smooth_forecasts, 1 - sum(seed[-1] for seed in seeds)))
        # No agreement makes a forecast more certain than a release, or a guess certain at all.
        min_sds = self.forecast_sds.clip(max=self.noise_sd)
        min_sds[self.forecast_sds == MAX_SCORE_SD] = MAX_SCORE_SD
        identity, hypotheses = np.eye(len(min_sds)), []
        correlations = identity + SHARED_VARIANCE_FRACTION * (correlations - identity)
        for error, (seed_sd, forecasts, seed_prior) in itertools.product(FORECAST_ERRORS, seeds):
            factor, extra_sd, prior, scale_sd = error
            sds = np.hypot(np.maximum(factor * self.forecast_sds, min_sds), extra_sd)
            covariance = correlations * np.outer(sds, sds) + seed_sd**2 * identity
            loadings = scale_sd * (forecasts - self.origin)
            covariance += self.level_sd**2 + np.outer(loadings, loadings)
            hypotheses.append(Hypothesis(prior * seed_prior, forecasts, covariance, seed_sd))
        return hypotheses


@dataclass(frozen=True)
class GoalTable:
    """The rows of the candidate table, and then any further trials of the search's Pareto front.

    Attributes:
        trials: A released trial of each row, or -1. `epochs` has the row's highest released rung.
        is_trainable: The row has no failed trial or confirmation, and the search expects none.
        columns: The score, and then `metrics`.
        has_last_rung: Some trial or confirmation has a release there.
    """

    metrics: tuple[TrackedMetric, ...]
    population: Population
    trials: IntArray
    epochs: IntArray
    is_trainable: BoolArray
    correlations: FloatArray
    columns: tuple[GoalColumn, ...]
    has_last_rung: bool

    @cached_property
    def posteriors(self) -> list[MeanPosterior]:
        return [
            MeanPosterior(
                self.population,
                item.list_hypotheses(self.correlations),
                item.releases,
                item.differences,
                self.correlations,
            )
            for item in self.columns
        ]

    @cached_property
    def probabilities(self) -> FloatArray:
        """By row and column, that the value meets its constraint: 1 without one."""
        pairs = zip(self.posteriors, list_thresholds(self.metrics), strict=True)
        return np.column_stack([item.compute_exceedances(limit) for item, limit in pairs]).clip(
            0, 1
        )

    @cached_property
    def medians(self) -> FloatArray:
        """By row and column."""
        rows, probabilities = np.arange(len(self.trials)), np.full(len(self.trials), 0.5)
        return np.column_stack(
            [item.compute_quantiles(rows, probabilities) for item in self.posteriors]
        )

    @property
    def feasibilities(self) -> FloatArray:
        """The least probability that a row meets all constraints, however they covary."""
        return np.asarray((1 - (1 - self.probabilities).sum(axis=1)).clip(0))

    def bound_probabilities(self, row: int, share: float) -> tuple[FloatArray, float]:
        """Return `probabilities` and the feasibility, given the worst values at `share`.

        The remaining weight has the mean of the sites that the row's confirmations have covered.
        Nothing shows those worst values either, so they lower no probability below even odds.
        """
        probabilities, feasibility = self.probabilities[row], float(self.feasibilities[row])
        if not share:
            return probabilities, feasibility
        limits = list_thresholds(self.metrics) / max(1 - share, 1e-12)
        pairs = zip(self.posteriors, limits, strict=True)
        bounds = np.array([item.compute_exceedances(limit, True)[row] for item, limit in pairs])
        feasibility = min(feasibility, max(1 - float((1 - bounds).sum()), EVEN_ODDS))
        return np.minimum(probabilities, bounds.clip(EVEN_ODDS)), feasibility

    def lacks_margin(self, row: int, share: float) -> bool:
        """Return whether `row` is feasible, but not with the worst values at `share`."""
        bound = self.bound_probabilities(row, share)[1]
        return bool(bound < REQUIRED_PROBABILITY <= self.feasibilities[row])

    def compute_admission_chances(self, has_all_sites: bool) -> FloatArray:
        """Return the probability that a further confirmation shows a row to meet the constraints.

        Without `has_all_sites`, it lacks the sites that all confirmations have lacked.
        """
        chances, limits = np.ones(len(self.trials)), list_thresholds(self.metrics)
        for column, posterior, limit in zip(self.columns, self.posteriors, limits, strict=True):
            lasting_sds = np.minimum(posterior.lasting_sds, posterior.sds) * (not has_all_sites)
            sds = np.sqrt(posterior.sds**2 - lasting_sds**2 + 1e-24)
            noise_sds = np.hypot(column.noise_sd, posterior.seed_sds)
            release_sds = np.hypot(sds, noise_sds)
            margins = posterior.means - limit
            margins -= ndtri(REQUIRED_PROBABILITY) * np.hypot(
                sds * noise_sds / release_sds, lasting_sds
            )
            chances *= (posterior.weights * ndtr(margins * release_sds / sds**2)).sum(axis=0)
        return chances

    @property
    def violations(self) -> FloatArray:
        """By how much a row's medians miss the constraints in total, as fractions of the ranges."""
        return np.asarray((list_thresholds(self.metrics) - self.medians).clip(0).sum(axis=1))
