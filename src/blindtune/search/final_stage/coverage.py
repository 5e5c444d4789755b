"""Which sites a release measures, and how its mean can differ from that over all sites.

The score, the tracked and reported metrics, and comparisons of models all use these functions.
A *dropout* finished a training, and was then absent from the release for a reason that its score
cannot influence. Any other missing site can have any score: it may be slow, or fail, because of the
settings. See journal/decisions/mean-over-all-sites.md.
"""

from typing import NamedTuple

import numpy as np

from blindtune.privacy.planner import MAX_USEFUL_NOISE
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import StudySpec
from blindtune.search.results import Population, StudyResults

# A release has measured a site that has more than this fraction of its usual weight.
MIN_MEASURED_WEIGHT = 0.5
# A result can be confirmed without this share of the weight.
MAX_OFFLINE_WEIGHT = 0.15
# Beyond this site count, the groups of dropouts are a random sample that the others represent.
REPRESENTATIVE_SITE_COUNT = 48
# How the uncovered sites differ from the others at given settings: a standard deviation in the unit
# of the values, and by factor of it and of the groups' deviations, the probability.
GAP_SD, COHORT_FACTOR_PRIOR = 0.1, {1.0: 0.6, 3.5: 0.3, 10.0: 0.1}
# The factor of `GAP_SD` in `Cohorts.compute_repeat_covariance`.
REPEAT_FACTOR = 5.0
# Dissimilar settings do not share this part of the variance of those differences.
INTERACTION_SHARE = 0.1
# The forecasts say nothing about the sites that no release has, which can differ by this much.
UNSEEN_SITES_SD = 0.5
# A former roster's shift covers a part of its groups' errors, and leaves this fraction.
SHIFTED_GROUP_FACTOR = 0.4
# Of an interval's lower bound, the estimate and the upper bound.
QUANTILES = (0.05, 0.5, 0.95)


class Cohorts(NamedTuple):
    """The sites of some means. Both arrays have the shape (means, sites).

    Attributes:
        shares: Each site's share of the mean.
        coverage: 1 if the mean has measured the site, or lacks it only through a dropout.
            Otherwise the site's weight, as a fraction of its usual one.
    """

    shares: FloatArray
    coverage: FloatArray

    @classmethod
    def create_complete(cls, population: Population, count: int) -> "Cohorts":
        shares = np.tile(population.shares, (count, 1))
        return cls(shares, np.ones_like(shares))

    @classmethod
    def concatenate_rows(cls, *parts: "Cohorts") -> "Cohorts":
        return cls._make(map(np.vstack, zip(*parts, strict=True)))

    def select_rows(self, rows: IntArray) -> "Cohorts":
        return Cohorts(self.shares[rows], self.coverage[rows])

    def pool_rows(
        self, population: Population, memberships: BoolArray, is_seen: BoolArray
    ) -> "Cohorts":
        """Return, per row of `memberships`, the sites that any of its member means has covered.

        Nothing bounds the value of a dropout that neither these means nor `is_seen` has measured.
        """
        coverage = self.coverage * (is_seen | self.shares.any(axis=0))
        coverage = np.array([coverage[row].max(axis=0, initial=0) for row in memberships])
        covered = coverage.reshape(-1, len(is_seen)) * population.shares
        totals = covered.sum(axis=1, keepdims=True)
        shares = np.where(totals > 0, covered / totals.clip(1e-12), population.shares)
        return Cohorts(shares, coverage.reshape(shares.shape))

    def select_measured(self, population: Population) -> BoolArray:
        """Return the sites that any of these means has measured."""
        weights = population.weights
        factors = self.shares * (weights > 0) / np.where(weights > 0, weights, 1)
        limits = MIN_MEASURED_WEIGHT * factors.max(axis=1, keepdims=True)
        return np.asarray((factors > limits).any(axis=0))

    def compute_imbalances(self, population: Population) -> FloatArray:
        """Return each group's share of each mean, less its share of the true mean."""
        groups = population.extended_groups
        memberships = groups[:, None] == np.arange(groups.max() + 1)
        return np.asarray((self.shares - population.shares) @ memberships)

    def compute_gap_loadings(self, population: Population) -> FloatArray:
        """Return factors of the covariance of the errors from uncovered sites and former ones.

        Those sites differ together, so an error's deviation is `GAP_SD` times their share. Means
        that lack the same sites have the same error, which no number of repeats reduces.
        """
        weights = population.shares
        gaps = (1 - self.coverage) * weights + self.shares * (weights == 0)
        return np.asarray(GAP_SD * np.sqrt(gaps * gaps.sum(axis=1, keepdims=True)))

    def compute_repeat_covariance(
        self, population: Population, rows: IntArray, is_partial: BoolArray
    ) -> FloatArray:
        """Return a further error of the means `is_partial`, so that they outvote no other one.

        It applies to the sites that they lack and a mean with equal `rows` has. They still show the
        seeds' variance.
        """
        is_same = rows[:, None] == rows
        pooled = self.pool_rows(population, is_same, population.weights > 0)
        coverage = 1 - is_partial[:, None] * (pooled.coverage - self.coverage).clip(0)
        loadings = Cohorts(pooled.shares, coverage).compute_gap_loadings(population)
        return np.asarray(REPEAT_FACTOR**2 * is_same * (loadings @ loadings.T))

    def bound_values(
        self, population: Population, values: FloatArray, max_value: float = 1.0
    ) -> tuple[FloatArray, FloatArray]:
        """Return the means over all sites if the uncovered ones have 0, and `max_value`.

        `values` has these means along its last axis. The bounds are those of Manski (1989).
        """
        totals = (self.coverage @ population.shares).round(12)
        return totals * values, totals * values + (1 - totals) * max_value


class SiteDifferences(NamedTuple):
    """What the search knows about how the sites differ in one metric.

    Attributes:
        group_offsets: By `Population.extended_groups`, the expected value minus the true mean.
        search_coverage: By site, how often the forecasts' releases have measured it, as a fraction
            of a typical site's frequency and at most 1.
        gap_factor: Multiplies `GAP_SD`.
    """

    group_offsets: FloatArray
    group_sds: FloatArray
    search_coverage: FloatArray
    gap_factor: float = 1.0

    @property
    def is_seen(self) -> BoolArray:
        return self.search_coverage > 0

    def compute_effects(
        self, population: Population, cohorts: Cohorts, has_shift: BoolArray
    ) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return by how much `cohorts` differ from a forecast: the means, and covariance factors.

        `COHORT_FACTOR_PRIOR` scales the first factors. The last is one column, for unseen sites.
        `has_shift` marks the means of former rosters, for which the caller has a further term.
        """
        imbalances = cohorts.compute_imbalances(population)
        own_gaps, search_gaps = (
            Cohorts(shares, np.maximum(coverage, ~self.is_seen)).compute_gap_loadings(population)
            for shares, coverage in (cohorts, (population.shares[None], self.search_coverage[None]))
        )
        group_sds = np.outer(np.where(has_shift, SHIFTED_GROUP_FACTOR, 1), self.group_sds)
        gaps = ~has_shift[:, None] * own_gaps - search_gaps
        loadings = np.hstack([imbalances * group_sds, self.gap_factor * gaps])
        unseen_sds = UNSEEN_SITES_SD * cohorts.shares @ (~self.is_seen & (population.weights > 0))
        return imbalances @ self.group_offsets, loadings, unseen_sds


def measure_search_coverage(results: StudyResults, trials: IntArray, rungs: IntArray) -> FloatArray:
    """Return `SiteDifferences.search_coverage`, given the releases behind the forecasts."""
    coverage = measure_cohorts(results, trials, rungs).coverage
    frequencies = (coverage > MIN_MEASURED_WEIGHT).mean(axis=0)
    typical = np.quantile(frequencies[results.population.weights > 0], 0.75)
    return np.asarray((frequencies / max(typical, 1e-12)).clip(max=1))


def measure_cohorts(results: StudyResults, trials: IntArray, rungs: IntArray | int = -1) -> Cohorts:
    """Return the cohorts of these releases. A site that has left gets the highest weight."""
    population, members = results.population, results.unpack_cohorts(trials, rungs)
    is_split = population.expand_to_groups(~members)
    factors = members * np.where(is_split, results.split_weights[trials, rungs, None], 1.0)
    factors = factors / factors.max(axis=1, keepdims=True).clip(1e-12)
    weights = factors * np.where(population.weights > 0, population.weights, 1.0)
    is_unfinished = results.mark_sites(results.unfinished_sites, trials)
    is_reported = np.isin(trials, list(results.unfinished_sites.keys() - results.outdated_trials))
    is_unfinished[~is_reported | ~members.any(axis=1)] = True
    is_dropout = ~population.expand_to_groups(is_unfinished) & (population.weights > 0)
    shares = weights / weights.sum(axis=1, keepdims=True).clip(1e-12)
    return Cohorts(shares, np.maximum(factors, is_dropout))


def compute_dropout_factor(population: Population, gaps: FloatArray) -> float:
    """Return the fraction of the dropouts' `gaps`, by site, that can have any value.

    A random sample can still lack the one group that differs widely.
    """
    weights = np.bincount(population.group_indices, gaps * population.shares)
    if np.count_nonzero(population.weights) <= REPRESENTATIVE_SITE_COUNT or not weights.any():
        return 1.0
    return float(weights.max() / weights.sum())


def compute_interactions(correlations: FloatArray) -> FloatArray:
    """Return the correlations of a site's differences from the others, given those of settings."""
    return 1 + INTERACTION_SHARE * (correlations - 1)


def select_counted_confirmations(spec: StudySpec, results: StudyResults) -> BoolArray:
    """Return, by trial, the confirmations released by the present sites at ordinary noise."""
    is_noisy = results.select_outage_releases(MAX_USEFUL_NOISE * np.ptp(spec.score_range))
    is_counted = results.is_confirmation & ~np.isnan(results.means[:, -1]) & ~is_noisy[:, -1]
    is_counted[list(results.outdated_trials)] = False
    return np.asarray(is_counted)
