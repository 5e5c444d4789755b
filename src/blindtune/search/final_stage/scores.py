"""The posterior of the candidates' true scores: a mixture of Gaussian models.

    true score = forecast + common shift + smooth residual + the forecast's own error
                 + any preference of the groups that the search has rarely had
    release = true score + cohort effect + seed effect + noise

The search's releases have a further common bias, since they have selected the candidates. The
cohort effect depends on the settings, and releases that lack the same sites share it. Each former
roster has a shift. A release may instead have *collapsed* far below its forecast.
The mixture weighs each variance of the grid, with each plausible set of collapses.
"""

import itertools
from collections import defaultdict
from typing import NamedTuple

import numpy as np
from scipy.special import logsumexp, softmax

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.final_stage.coverage import (
    COHORT_FACTOR_PRIOR,
    Cohorts,
    compute_interactions,
)
from blindtune.search.final_stage.regions import (
    PERSISTENT_RATE,
    SAMPLE_COUNT,
    SPORADIC_RATE,
    Fault,
    infer_fault,
)
from blindtune.search.final_stage.table import CandidateTable

# By term of `ScorePosterior._compute_terms`, each standard deviation or factor and its probability.
SCALE_PRIORS = (
    {0.04: 0.82, 0.1: 0.13, 0.3: 0.05},
    {0.005: 0.6, 0.02: 0.33, 0.06: 0.06, 0.25: 0.01},
    {0.1: 0.35, 0.3: 0.45, 1.0: 0.2},
    COHORT_FACTOR_PRIOR,
)
# The deviations of one seed's effect, and their probabilities if all sites share the seed or not.
SEED_SDS = 0.0002, 0.013, 0.047
COMMON_SEED_PRIOR, SITE_SEED_PRIOR = (0.1, 0.45, 0.45), (0.42, 0.22, 0.36)
# The probability that they share it although the study's `common_seed` is false.
HIDDEN_COMMON_PROBABILITY = 0.05
# Forecasts with a common shift also misjudge their differences, by this multiple of its scale.
SHIFT_SLOPE_FACTOR = 2.0
# By the probability of a cohort factor above 1, the factor on the odds of a late preference.
LATE_BOOSTS = (0.6, 0.9), (1.0, 10.0)
# Of a former roster's shift, and of the baseline's own error.
PERIOD_SD, BASELINE_SD = 0.05, 0.15
# A former roster also scales the differences between candidates, by this fraction.
PERIOD_SLOPE_SD = 0.2
# A forecast's deviation beyond this applies at any scale.
MAX_SCALED_SD = 0.1
# The part of the residual, and of a forecast's error, that similar candidates do not share.
OWN_SHARES = 0.1, 0.4
# By Beta prior of a region's collapse rate, the probability of such a region.
COLLAPSE_PRIORS = {PERSISTENT_RATE: 0.2, (9.0, 21.0): 0.04, (9.0, 7.0): 0.015}
# Beyond this many seeds, a release is ever less likely to collapse only sporadically.
SPORADIC_SEED_COUNT = 12
# The probability of a cliff that similarity does not predict, and the candidates' share beyond it.
CLIFF_PROBABILITY, CLIFF_SHARE = 0.1, 0.15
ISOLATED_COLLAPSE_RATE = 0.0002
# A collapse loses at least this much. It ends at the worst score, at another common level such as
# chance, or a common loss below the forecast, as when only some sites diverge.
MIN_COLLAPSE, LEVEL_SPREAD = 0.1, 0.02
LEVEL_DEPTH, LEVEL_SD, LOSS_MEAN, LOSS_SD = 0.4, 0.3, 0.25, 0.15
LOSS_SPREADS = 0.003, 0.015
MAX_COLLAPSE_SET_COUNT = 3
# The samples have this many hypotheses, at equal steps of their cumulative probability.
STRATUM_COUNT = 125


class Quantities(NamedTuple):
    """Means of candidates' scores over some sites.

    Attributes:
        trainings: The training whose seed it has, or -1 for the mean over all seeds.
        periods: As in `Trainings`.
    """

    candidates: IntArray
    cohorts: Cohorts
    trainings: IntArray
    periods: IntArray


def _compute_log_densities(residuals: FloatArray, covariances: FloatArray) -> FloatArray:
    """Omit the constant, which is equal for all hypotheses."""
    squares = np.vecdot(np.linalg.solve(covariances, residuals[..., None])[..., 0], residuals)
    return np.asarray(-(squares + np.linalg.slogdet(covariances)[1]) / 2)


def _compute_seed_prior(table: CandidateTable) -> dict[float, float]:
    """Return the weight of each deviation of a release's mean over its seeds.

    The priors flatten as repeats measure the effect, so the intervals approach Student's.
    """
    power = 1 / (1 + (table.sum_trainings(table.trainings.is_confirmed) - 1).clip(0).sum())
    share = HIDDEN_COMMON_PROBABILITY if table.seed_count > 1 else 1
    weights: dict[float, float] = defaultdict(float)
    for sd, common, own in zip(SEED_SDS, COMMON_SEED_PRIOR, SITE_SEED_PRIOR, strict=True):
        weights[sd] += share * common
        weights[max(sd / table.seed_count**0.5, SEED_SDS[0])] += (1 - share) * own
    return {sd: weight**power for sd, weight in weights.items()}


class ScorePosterior:
    """Holds samples of the hypothesis, given which it samples any `Quantities`.

    Attributes:
        collapse_probabilities: By training, that of its release. `has_collapsed` rounds it.
        has_preference: By sample: the rarely measured groups prefer other settings.
        collapse_rates: Shape (samples, candidates): the share of its trainings that collapse.
    """

    def __init__(
        self, table: CandidateTable, regions: FloatArray, rng: np.random.Generator
    ) -> None:
        self._table, self._rng, trainings = table, rng, table.trainings
        rows = np.flatnonzero(trainings.is_released)
        cohorts = trainings.cohorts.select_rows(rows)
        self._releases = Quantities(
            trainings.candidates[rows], cohorts, rows, trainings.periods[rows]
        )
        self._scores, noise_variances = trainings.scores[rows], trainings.noise_sds[rows] ** 2
        means, terms = self._compute_terms(self._releases)
        is_search = ~trainings.is_confirmation[rows]
        terms[0] += np.outer(is_search, is_search) / 4
        periods = trainings.periods[rows]
        is_former = (periods[:, None] == periods) & (periods > 0)
        spreads = self._scores - is_former @ self._scores / is_former.sum(axis=1).clip(1)
        terms[-1] += PERIOD_SLOPE_SD**2 * is_former * np.outer(spreads, spreads)
        is_partial = trainings.is_partial[rows]
        terms[-1] += cohorts.compute_repeat_covariance(
            table.population, trainings.candidates[rows], is_partial
        )
        terms[-1] += np.diag(noise_variances + trainings.cohort_sds[rows] ** 2 + 1e-12)
        residuals = self._scores - trainings.period_shifts[rows] - means
        probabilities = table.preferences.probabilities if table.preferences else [1.0]
        self._residuals = residuals[np.argmax(probabilities)]
        preference_prior = {index: item for index, item in enumerate(probabilities) if item}
        priors = *SCALE_PRIORS, _compute_seed_prior(table), preference_prior
        grid = np.array(list(itertools.product(*(prior.items() for prior in priors))))
        self._preference_indices = grid[:, -1, 0].astype(np.int64)
        self._grid_residuals, self._terms = residuals[self._preference_indices], terms
        has_terms = self._preference_indices[:, None] > np.arange(2)
        self._variances = np.column_stack([grid[:, :-1, 0] ** 2, has_terms, np.ones(len(grid))])
        log_priors = np.log(grid[..., 1]).sum(axis=1)

        self._collapse_sets = self._list_collapse_sets()
        log_weights, losses = [], []
        for is_collapsed in self._collapse_sets:
            block = terms[:, ~is_collapsed][:, :, ~is_collapsed]
            covariances = np.tensordot(self._variances, block, 1)
            densities = _compute_log_densities(self._grid_residuals[:, ~is_collapsed], covariances)
            log_evidence, *loss = self._sample_collapses(regions, is_collapsed)
            log_weights.append(densities + log_evidence + log_priors)
            losses.append(loss)
        weights = softmax(log_weights)
        # Groups that differ far more than the search has measured probably differ only late.
        surprise = weights.sum(axis=0) @ (grid[:, 3, 0] > 1)
        boost = np.interp(surprise, *LATE_BOOSTS)
        weights = weights * np.where(self._preference_indices == 2, boost, 1)
        weights /= weights.sum()
        quantiles = (np.arange(STRATUM_COUNT) + 0.5) / STRATUM_COUNT
        self._hypotheses = weights.cumsum().searchsorted(quantiles)
        hypotheses = np.repeat(self._hypotheses, SAMPLE_COUNT // STRATUM_COUNT)
        self._set_indices, grid_indices = np.divmod(hypotheses, len(grid))
        self.has_preference: BoolArray = self._preference_indices[grid_indices] > 0
        self.collapse_rates, self._mean_rates, self._levels = (
            np.array(values)[self._set_indices, np.arange(SAMPLE_COUNT)]
            for values in zip(*losses, strict=True)
        )
        self._is_collapsed = np.zeros((SAMPLE_COUNT, len(trainings.scores) + 1), np.bool_)
        self._is_collapsed[:, rows] = self._collapse_sets[self._set_indices]
        self.collapse_probabilities: FloatArray = self._is_collapsed[:, :-1].mean(axis=0)
        self.has_collapsed: BoolArray = self.collapse_probabilities > 0.5

    def _compute_terms(self, quantities: Quantities) -> tuple[FloatArray, FloatArray]:
        """Return the prior means, and a covariance matrix per scale. The last has no scale.

        The means have a row per hypothesis of `CandidatePreferences`.
        """
        table, (candidates, cohorts, trainings, periods) = (
            self._table,
            quantities,
        )
        offsets, cohort_loadings, unseen_sds = table.differences.compute_effects(
            table.population, cohorts, periods > 0
        )
        is_same, sds = candidates[:, None] == candidates, table.forecast_sds[candidates]
        correlations = table.correlations[np.ix_(candidates, candidates)]
        residual_term, error_term = (
            correlations + share * (is_same - correlations) for share in OWN_SHARES
        )
        # An error of a period's shift affects both its releases and the forecasts from them.
        labels = np.setdiff1d(np.r_[periods, table.early_periods], 0)
        loadings = 1.0 * (periods[:, None] == labels) - (
            table.early_periods[candidates, None] == labels
        )
        excess_sds = (sds - MAX_SCALED_SD).clip(0)
        leads = SHIFT_SLOPE_FACTOR * (table.forecasts[candidates] - table.forecasts.max())
        effects, preference_terms = np.zeros((1, len(sds))), np.zeros((2, len(sds), len(sds)))
        if table.preferences is not None:
            imbalances = cohorts.compute_imbalances(table.population)
            effects, preference_terms = table.preferences.compute_effects(candidates, imbalances)
        terms = [
            1 + np.outer(leads, leads),
            residual_term,
            error_term * np.outer(sds, sds),
            cohort_loadings @ cohort_loadings.T * compute_interactions(correlations),
            (trainings[:, None] == trainings) & (trainings >= 0),
            *preference_terms,
            is_same * (BASELINE_SD**2 * table.is_baseline + table.own_sds**2)[candidates]
            + PERIOD_SD**2 * loadings @ loadings.T
            + correlations * np.outer(excess_sds, excess_sds)
            + np.outer(unseen_sds, unseen_sds),
        ]
        return table.forecasts[candidates] + offsets + effects, np.array(terms)

    def _list_collapse_sets(self) -> BoolArray:
        """Return shape (sets, releases): no release, and the lowest of those far too low."""
        table, candidates, scores = self._table, self._releases.candidates, self._scores
        margins = 2 * table.trainings.noise_sds[self._releases.trainings]
        has_forecast = table.trials[candidates] >= 0
        # The search has selected its highest releases, some of them only for their noise.
        biases = margins * ~table.trainings.is_confirmation[self._releases.trainings]
        shift = (self._residuals - margins - biases).max(where=has_forecast, initial=0)
        own_bounds = np.where(candidates[:, None] == candidates, scores - margins - biases, 0)
        shortfalls = own_bounds.max(axis=1, initial=0) - scores
        # A poor candidate's high residual is no reason to expect more than any release has shown.
        losses = np.minimum(shift - self._residuals, (scores - biases).max(initial=0) - scores)
        shortfalls = np.fmax(shortfalls, has_forecast * np.maximum(losses, -self._residuals))
        is_low = shortfalls > MIN_COLLAPSE + margins
        values = np.sort(scores[is_low])
        limits = values[np.argsort(-np.diff(values, append=np.inf))[:MAX_COLLAPSE_SET_COUNT]]
        limits = np.r_[-np.inf, limits][:, None]
        # A baseline can have any score, so only the level of the others shows its collapse.
        is_level = ~has_forecast & (np.abs(scores - limits) <= margins + LEVEL_SPREAD)
        is_level |= ~has_forecast & (scores <= margins) & (limits > -np.inf)
        # Where single sites diverge, every release of those settings loses, but some only a little.
        is_partial = (candidates[:, None] == candidates) @ (shortfalls - MIN_COLLAPSE / 2) > 0
        sets = np.vstack([is_low & (scores <= limits) | is_level, is_partial])
        return np.asarray(np.unique(sets, axis=0))

    def _sample_collapses(
        self, regions: FloatArray, is_collapsed: BoolArray
    ) -> tuple[float, FloatArray, FloatArray, FloatArray]:
        """Return the log evidence, the candidates' collapse rates, their means, and levels."""
        table, rng, count = self._table, self._rng, int(is_collapsed.sum())
        candidates, rows = self._releases.candidates, self._releases.trainings[is_collapsed]
        failures = np.bincount(candidates[is_collapsed], minlength=len(table.codes))
        successes = np.bincount(candidates[~is_collapsed], minlength=len(table.codes))
        # Within a sporadic region, a candidate's own trainings may show another rate.
        priors = np.array([PERSISTENT_RATE] * 2 + [SPORADIC_RATE] * len(COLLAPSE_PRIORS))
        cliff = np.full((1, len(table.codes)), CLIFF_SHARE)
        faults = [Fault(CLIFF_PROBABILITY, PERSISTENT_RATE, cliff, successes, failures)]
        sporadic_odds = min(SPORADIC_SEED_COUNT / table.seed_count, 1) ** 0.5
        for prior, probability in COLLAPSE_PRIORS.items():
            probability *= 1 if prior == PERSISTENT_RATE else sporadic_odds
            faults.append(Fault(probability, prior, regions, successes, failures))
        log_evidence, indices, memberships = infer_fault(faults, ISOLATED_COLLAPSE_RATE, rng)
        if not count:
            return log_evidence, 0 * memberships, 0 * memberships, 0 * memberships
        alphas, betas = priors[indices, :1] + failures, priors[indices, 1:] + successes
        rates = (rng.random(memberships.shape) < memberships) * rng.beta(alphas, betas)
        scores, variances = self._scores[is_collapsed], table.trainings.noise_sds[rows] ** 2
        variances += (LEVEL_SPREAD / 10) ** 2
        depth, noise = np.median(table.forecasts) - LEVEL_DEPTH, np.diag(variances)
        # A site that diverges loses its whole score, so the loss is proportional to the forecast.
        forecasts = table.forecasts.clip(MIN_COLLAPSE)
        factors = forecasts / forecasts[candidates[is_collapsed]].mean()
        losses = -self._residuals[is_collapsed] / factors[candidates[is_collapsed]]
        shares = self._releases.cohorts.shares[is_collapsed]
        spread = np.multiply.outer(np.square(LOSS_SPREADS), np.eye(count))
        # Where each site's own seed decides whether it diverges, their count is binomial.
        spread[-1] += np.diag(max(losses.mean() * scores.mean(), 0) * (shares**2).sum(axis=1))
        densities = np.r_[
            _compute_log_densities(scores, noise),
            _compute_log_densities(scores - depth, LEVEL_SD**2 + noise),
            _compute_log_densities(losses - LOSS_MEAN, LOSS_SD**2 + noise + spread),
        ]
        kinds = rng.choice(len(densities), SAMPLE_COUNT, p=softmax(densities)).clip(max=2)
        level, loss = np.average([scores, losses], axis=1, weights=1 / variances)
        levels = np.array(
            [0 * table.forecasts, 0 * table.forecasts + level, table.forecasts - loss * factors]
        )
        # If only some groups diverge, the loss depends on how many of them the cohorts have.
        # A former roster's groups are part of its shift instead.
        imbalances = self._releases.cohorts.compute_imbalances(table.population)[is_collapsed]
        imbalances *= self._releases.periods[is_collapsed, None] == 0
        mean_imbalances = np.average(imbalances, axis=0, weights=1 / variances)
        cohort_variance = max(loss * level, 0) * (mean_imbalances**2).sum()
        level_sds = np.sqrt(np.array([0, 1, 1]) / (1 / variances).sum() + [0, 0, cohort_variance])
        errors = rng.normal(0, level_sds[kinds])
        levels = levels[kinds] + errors[:, None]
        log_evidence += (
            logsumexp(densities) - np.log(len(densities)) + count * np.log(ISOLATED_COLLAPSE_RATE)
        )
        return log_evidence, rates, memberships * alphas / (alphas + betas), levels

    def sample_true_scores(self) -> tuple[FloatArray, FloatArray]:
        """Return `sample_scores` of each candidate, over all sites and seeds."""
        count = len(self._table.codes)
        cohorts = Cohorts.create_complete(self._table.population, count)
        return self.sample_scores(
            Quantities(np.arange(count), cohorts, np.full(count, -1), np.zeros(count, np.int64))
        )

    def sample_scores(self, quantities: Quantities) -> tuple[FloatArray, FloatArray]:
        """Return shape (samples, quantities), and the means with less sampling error."""
        count, candidates = len(quantities.candidates), quantities.candidates
        releases = self._releases
        joint = Quantities(
            np.r_[candidates, releases.candidates],
            Cohorts.concatenate_rows(quantities.cohorts, releases.cohorts),
            np.r_[quantities.trainings, releases.trainings],
            np.r_[quantities.periods, releases.periods],
        )
        prior_means, terms = self._compute_terms(joint)
        terms[:, count:, count:] = self._terms
        hypotheses, strata = np.unique(self._hypotheses, return_inverse=True)
        set_indices, grid_indices = np.divmod(hypotheses, len(self._variances))
        covariances = np.tensordot(self._variances[grid_indices], terms, 1)
        # A collapsed release says nothing about these scores.
        rows = np.arange(count, len(joint.candidates))
        covariances[:, rows, rows] += 1e9 * self._collapse_sets[set_indices]
        cross = covariances[:, count:, :count]
        gains = np.linalg.solve(covariances[:, count:, count:], cross).mT
        remainders = covariances[:, :count, :count] - gains @ cross + 1e-10 * np.eye(count)
        normals = self._rng.standard_normal((STRATUM_COUNT, SAMPLE_COUNT // STRATUM_COUNT, count))
        samples = (normals @ np.linalg.cholesky(remainders).mT[strata]).reshape(-1, count)
        means = prior_means[self._preference_indices[grid_indices], :count]
        means += np.matvec(gains, self._grid_residuals[grid_indices])
        means = means[strata].repeat(normals.shape[1], 0)
        samples += means
        # The upper bound alone would lower the mean of any candidate whose preference is in doubt.
        means += self.has_preference[:, None] * (-samples).clip(0)
        has_seed, is_collapsed = (
            quantities.trainings >= 0,
            self._is_collapsed[:, quantities.trainings],
        )
        for values, rates in ((samples, self.collapse_rates), (means, self._mean_rates)):
            own_rates = np.where(has_seed, is_collapsed, rates[:, candidates])
            values -= own_rates * (values - self._levels[:, candidates]).clip(0)
        max_score = self._table.max_score
        means -= (samples - max_score).clip(0)
        return samples.clip(0, max_score), means.mean(axis=0)
