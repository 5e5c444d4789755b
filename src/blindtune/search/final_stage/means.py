"""The posterior of a metric's mean over all sites and training seeds: a mixture of Gaussians.

    release = true mean + cohort effect + seed effect + noise

Values are fractions of the metric's range. A *row* is one configuration or model.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.special import ndtr, softmax

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import Estimate
from blindtune.search.final_stage.coverage import (
    COHORT_FACTOR_PRIOR,
    QUANTILES,
    Cohorts,
    SiteDifferences,
    compute_interactions,
)
from blindtune.search.model.likelihood import MEDIAN_OFFSET_VARIANCE
from blindtune.search.results import Population

# The prior variance of a value without a forecast.
_FLAT_VARIANCE = 1e4
_BISECTION_COUNT, _DECIMAL_COUNT = 34, 9


class Hypothesis(NamedTuple):
    """A prior of the rows' true means, and the deviation of one release's seed effect."""

    probability: float
    means: FloatArray
    covariance: FloatArray
    seed_sd: float


class Releases(NamedTuple):
    """One element per last-rung release.

    Attributes:
        is_partial: It awaited only K sites.
    """

    rows: IntArray
    values: FloatArray
    noise_sds: FloatArray
    cohorts: Cohorts
    is_partial: BoolArray


class MeanPosterior:
    """Weighs each hypothesis, with each of `COHORT_FACTOR_PRIOR`, by its likelihood.

    Args:
        correlations: The similarity of the rows.

    Attributes:
        weights: Shape (components, 1), like `seed_sds`.
        means: Shape (components, rows), like `sds`: the true means.
        lasting_sds: Shape (components, 1): the part of `sds` that a further release would leave,
            if it lacks the sites that all releases have lacked.
    """

    def __init__(
        self,
        population: Population,
        hypotheses: Sequence[Hypothesis],
        releases: Releases,
        differences: SiteDifferences,
        correlations: FloatArray,
    ) -> None:
        self._population, count = population, len(correlations)
        memberships = np.arange(count)[:, None] == releases.rows
        self._covered = releases.cohorts.pool_rows(population, memberships, differences.is_seen)
        # The quantities are the true means, those over the covered sites, and the releases.
        complete = Cohorts.create_complete(population, count)
        cohorts = Cohorts.concatenate_rows(complete, self._covered, releases.cohorts)
        rows, observed = np.r_[:count, :count, releases.rows], slice(2 * count, None)
        offsets, loadings, unseen_sds = differences.compute_effects(population, cohorts, rows < 0)
        interactions = compute_interactions(correlations[rows[:, None], releases.rows])
        cohort_term = loadings @ loadings[observed].T * interactions

        factors, factor_priors = np.array([*COHORT_FACTOR_PRIOR.items()] * len(hypotheses)).T
        priors, means, covariances, seed_sds = (
            np.repeat(part, len(COHORT_FACTOR_PRIOR), axis=0)
            for part in zip(*hypotheses, strict=True)
        )
        means = means[:, rows] + offsets
        variances = covariances[:, rows, rows] + np.outer(factors**2, (loadings**2).sum(axis=1))
        cross = covariances[:, rows[:, None], releases.rows] + np.multiply.outer(
            factors**2, cohort_term
        )
        variances += unseen_sds**2
        cross += np.outer(unseen_sds, unseen_sds[observed])
        errors = releases.noise_sds**2 + seed_sds[:, None] ** 2 + 1e-12
        block = cross[:, observed] + errors[:, None] * np.eye(len(releases.rows))
        block += differences.gap_factor**2 * releases.cohorts.compute_repeat_covariance(
            population, releases.rows, releases.is_partial
        )
        residuals = releases.values - means[:, observed]
        solved = np.linalg.solve(block, np.concatenate([residuals[..., None], cross.mT], axis=2))
        deviances = np.vecdot(residuals, solved[..., 0]) + np.linalg.slogdet(block)[1]
        self.weights: FloatArray = softmax(np.log(priors * factor_priors) - deviances / 2)[:, None]
        self.seed_sds: FloatArray = seed_sds[:, None]
        self._means = (means + np.vecdot(cross, solved[:, None, :, 0])).clip(0, 1)
        self._sds = np.sqrt((variances - np.vecdot(cross, solved[..., 1:].mT)).clip(1e-24))
        self.means: FloatArray = self._means[:, :count]
        self.sds: FloatArray = self._sds[:, :count]
        is_any = np.ones((1, len(releases.rows)), np.bool_)
        pooled = releases.cohorts.pool_rows(population, is_any, differences.is_seen)
        pair = Cohorts.concatenate_rows(Cohorts.create_complete(population, 1), pooled)
        _, *effects = differences.compute_effects(population, pair, np.zeros(2, np.bool_))
        gap_sd, unseen_sd = (np.linalg.norm(np.diff(item, axis=0)) for item in effects)
        self.lasting_sds: FloatArray = np.hypot(factors * gap_sd, unseen_sd)[:, None] * is_any.any()

    def compute_exceedances(self, limit: float, is_covered: bool = False) -> FloatArray:
        """Return the probability that each row's true mean exceeds `limit`.

        With `is_covered`, it is the mean over the sites that the row's releases have covered.
        """
        columns = np.arange(count := self.means.shape[1]) + is_covered * count
        margins = (self._means[:, columns] - limit) / self._sds[:, columns]
        return np.asarray((self.weights * ndtr(margins)).sum(axis=0))

    def compute_quantiles(self, rows: IntArray, probabilities: FloatArray) -> FloatArray:
        """Return one quantile of the true mean per element of `rows`, within the range."""
        means, sds, values = self._means[:, rows], self._sds[:, rows], np.full(len(rows), 0.5)
        for step in 0.5 ** np.arange(2, _BISECTION_COUNT):
            values += step * np.sign(
                probabilities - self.weights[:, 0] @ ndtr((values - means) / sds)
            )
        return values.round(_DECIMAL_COUNT)

    def compute_intervals(self, rows: IntArray, is_bounded: bool = True) -> FloatArray:
        """Return shape (`rows`, `QUANTILES`).

        With `is_bounded`, a row that has a release allows for any value at its uncovered sites.
        """
        covered = self._covered.select_rows(rows)
        is_covered = covered.coverage.any(axis=1) & is_bounded
        covered.coverage[~is_covered] = 1
        bounding_rows = rows + is_covered * len(self._covered.shares)
        lows, medians, highs = self.compute_quantiles(
            np.r_[bounding_rows, rows, bounding_rows], np.repeat(QUANTILES, len(rows))
        ).reshape(3, -1)
        lows = covered.bound_values(self._population, lows)[0]
        highs = covered.bound_values(self._population, highs)[1]
        return np.column_stack([lows, medians.clip(lows, highs), highs])


def convert_interval(interval: FloatArray, ends: Sequence[float]) -> Estimate:
    """Map a row of `compute_intervals` to the units in which 0 and 1 are `ends`."""
    lower, estimate, upper = np.interp(interval, [0, 1], ends).tolist()
    return Estimate(estimate, *sorted([lower, upper]))


def estimate_means(
    population: Population,
    releases: Releases,
    value_range: tuple[float, float],
    seed_prior: Sequence[tuple[float, float]] = ((0.0, 1.0),),
) -> list[Estimate]:
    """Estimate each row without a forecast. The releases are in the units of `value_range`.

    `seed_prior` has deviations, as fractions of that range, and their probabilities.
    """
    (low, high), count = value_range, releases.rows.max() + 1
    values, noise_sds = np.divide([releases.values - low, releases.noise_sds], high - low)
    identity, zeros = np.eye(count), np.zeros(population.extended_groups.max() + 1)
    hypotheses = [
        Hypothesis(probability, np.full(count, 0.5), _FLAT_VARIANCE * identity, sd)
        for sd, probability in seed_prior
    ]
    group_sds, coverage = zeros + np.sqrt(MEDIAN_OFFSET_VARIANCE), np.ones_like(population.weights)
    posterior = MeanPosterior(
        population,
        hypotheses,
        releases._replace(values=values, noise_sds=noise_sds),
        SiteDifferences(zeros, group_sds, coverage),
        identity,
    )
    intervals = posterior.compute_intervals(np.arange(count))
    return [convert_interval(interval, value_range) for interval in intervals]
