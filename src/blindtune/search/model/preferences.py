"""Measures whether the groups that a search has rarely had prefer other settings.

    first rung = typical cohort's score + offsets + the rare groups' share x their preference

A *preference* is a quadratic function of the settings. It is either negligible, or has one of a few
scales, in one setting or in all. The releases weigh these hypotheses.
See journal/decisions/group-preferences.md.
"""

import itertools
import math
from typing import NamedTuple

import numpy as np
from scipy.spatial.distance import cdist
from scipy.special import logsumexp, softmax

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.history import History
from blindtune.search.model.features import UNIFORM_SD, FeatureEncoder
from blindtune.search.model.likelihood import MEDIAN_OFFSET_VARIANCE

# A group is rare below this fraction of a typical group's first rungs, and below this many. With
# more of them, the surrogate's own cohort term measures its preference.
RARE_FRACTION, MAX_RARE_COUNT = 0.7, 32
# A smaller share of the weight changes no difference between settings by much.
MIN_RARE_SHARE = 0.05
# The heaviest rare groups can also differ alone, up to this many.
SINGLE_GROUP_COUNT = 3
# A fit has at most this many releases, and needs at least that many.
MAX_RELEASE_COUNT, MIN_RELEASE_COUNT = 96, 8
# The sets' terms together are limited to this many, which bounds the time of a fit.
MAX_COEFFICIENT_COUNT = 160
# By a preference's deviation over the space, in `History.score_unit`, its prior probability.
PREFERENCE_PRIOR = {0.1: 0.1, 0.3: 0.15}
# By the deviation of the rare groups' common offset, its probability without a preference and with
# one. Groups whose level differs widely are likelier to differ in other ways.
OFFSET_PRIORS = {0.05: (0.8, 0.3), 0.25: (0.2, 0.7)}
# The candidates for the typical cohort's score, as fractions of the scores' variance: the variances
# of a smooth term besides the quadratic one, and of what the settings do not explain.
SMOOTH_VARIANCES, NUGGETS = (0.01, 0.1, 1.0), (0.001, 0.01, 0.1, 0.5)
# From this probability of a preference on, the search corrects its scores.
MIN_CORRECTED_PROBABILITY = 0.5
# The growth of the first rungs after which a fit is repeated.
REFIT_GROWTH_FACTOR = 1.05
_JITTER = 1e-8


class Preferences(NamedTuple):
    """The posterior of the rare groups' preferences.

    Attributes:
        group_sets: Shape (groups, sets): all rare groups, and then single ones.
        population_shares: By group, like `typical_shares`, which is the mean of the first rungs.
        centers: Shape (sets, terms): the mean terms of the releases that have the set. There a
            preference is 0, since those releases have measured the set's offset.
        probability: That a preference is not negligible.
        means: Of the coefficients of `build_design` if so. `factor` is one of their covariance.
    """

    encoder: FeatureEncoder
    group_sets: BoolArray
    population_shares: FloatArray
    typical_shares: FloatArray
    centers: FloatArray
    probability: float
    means: FloatArray
    factor: FloatArray

    @property
    def is_corrected(self) -> bool:
        """Whether the search's forecasts include the preferences."""
        return self.probability > MIN_CORRECTED_PROBABILITY

    def build_design(self, codes: FloatArray, imbalances: FloatArray) -> FloatArray:
        """Return the derivatives by the coefficients, if the groups' shares change this much."""
        terms = compute_terms(self.encoder, self.encoder.encode_codes(codes))
        return _build_design(terms, imbalances @ self.group_sets, self.centers)

    def compute_effects(self, codes: FloatArray, shares: FloatArray) -> FloatArray:
        """Return what the search subtracts from releases with these groups' `shares`."""
        if not self.is_corrected:
            return np.zeros(len(codes))
        design = self.build_design(codes, shares - self.population_shares)
        return np.asarray(self.probability * design @ self.means)


class PreferenceFitter:
    """Holds the latest fit."""

    def __init__(self, encoder: FeatureEncoder) -> None:
        self._encoder, self._fitted_count = encoder, 0
        self._preferences: Preferences | None = None

    def fit_preferences(self, history: History) -> Preferences | None:
        """Return None if too few groups are rare. `history` must extend the previous one."""
        trials = np.flatnonzero(history.is_precise[:, 0] & ~history.has_diverged[:, 0])
        if len(trials) >= max(REFIT_GROWTH_FACTOR * self._fitted_count, MIN_RELEASE_COUNT):
            self._fitted_count = len(trials)
            self._preferences = _fit_first_rungs(history, self._encoder, trials)
        return self._preferences


def compute_terms(encoder: FeatureEncoder, features: FloatArray) -> FloatArray:
    """Return the features with a variance of about 1, then the numeric ones' squares."""
    squares = features[:, : encoder.numeric_count] ** 2
    return np.asarray(np.hstack([features, squares]) / UNIFORM_SD)


def _build_design(terms: FloatArray, set_shares: FloatArray, centers: FloatArray) -> FloatArray:
    design = set_shares[:, :, None] * (terms[:, None] - centers)
    return np.asarray(design.reshape(len(terms), centers.size))


def _list_group_sets(history: History, is_measured: BoolArray) -> BoolArray:
    """Return `Preferences.group_sets`, given which first rungs have measured each group.

    A group that none has measured is left to `UNSEEN_SITES_SD` of the result rule.
    """
    counts, shares = is_measured.sum(axis=0), history.population_shares
    limit = min(RARE_FRACTION * np.quantile(counts[shares > 0], 0.75), MAX_RARE_COUNT)
    is_rare = (counts > 0) & (counts < limit) & (shares > 0)
    heaviest = np.argsort(-shares * is_rare, kind="stable")[:SINGLE_GROUP_COUNT]
    singles = np.eye(len(shares), dtype=np.bool_)[heaviest] & is_rare & (is_rare.sum() > 1)
    sets = np.vstack([is_rare, singles])
    return np.asarray(sets[sets @ shares >= MIN_RARE_SHARE].T)


def _select_releases(rare_shares: FloatArray) -> IntArray:
    """Return the half of `MAX_RELEASE_COUNT` with the highest shares, and evenly spaced others."""
    order, count = np.argsort(-rare_shares, kind="stable"), MAX_RELEASE_COUNT // 2
    others = np.sort(order[count:])
    return np.asarray(np.r_[order[:count], others[:: max(math.ceil(len(others) / count), 1)]])


def _fit_first_rungs(
    history: History, encoder: FeatureEncoder, trials: IntArray
) -> Preferences | None:
    population_shares = history.population_shares
    shares = history.compute_cohort_shares(trials, np.zeros_like(trials))
    group_sets = _list_group_sets(history, shares > population_shares / 2)
    settings = np.r_[encoder.feature_settings, : encoder.numeric_count]
    group_sets = group_sets[:, : MAX_COEFFICIENT_COUNT // len(settings)]
    if not group_sets.size:
        return None
    typical_shares = shares.mean(axis=0)
    rows = _select_releases(shares @ group_sets[:, 0])
    trials, shares = trials[rows], shares[rows]
    features = encoder.encode_codes(history.codes[trials])
    terms, set_shares = compute_terms(encoder, features), shares @ group_sets
    weights = set_shares + 1e-9
    centers = weights.T @ terms / weights.sum(axis=0)[:, None]
    imbalances = shares - typical_shares
    design = _build_design(terms, imbalances @ group_sets, centers)

    unit = history.score_unit
    scores = (history.scores[trials, 0] - history.scores[trials, 0].mean()) / unit
    periods = history.release_periods[trials, 0]
    known = (periods[:, None] == periods) + MEDIAN_OFFSET_VARIANCE * imbalances @ imbalances.T
    known += np.diag((history.noise_sds[trials, 0] / unit) ** 2 + _JITTER)
    kernels = known + scores.var() * _list_kernels(terms, features, scores)
    offset_term = imbalances @ group_sets @ (imbalances @ group_sets).T
    covariances = np.vstack([kernels + sd**2 * offset_term for sd in OFFSET_PRIORS])
    columns = np.column_stack([scores, design])
    products = columns.T @ np.linalg.solve(covariances, columns)
    log_weights = -(products[:, 0, 0] + np.linalg.slogdet(covariances)[1]) / 2
    log_weights = log_weights + np.log(list(OFFSET_PRIORS.values())).T.repeat(len(kernels), axis=1)
    probability, means, factor = _weigh_hypotheses(log_weights, products, settings)
    layout = encoder, group_sets, population_shares, typical_shares, centers
    return Preferences(*layout, probability, unit * means, unit * factor)


def _list_kernels(terms: FloatArray, features: FloatArray, scores: FloatArray) -> FloatArray:
    """Return the candidates for the typical cohort's covariance. Poor scores can scatter more."""
    distances = cdist(features, features, "sqeuclidean")
    smooth = np.exp(-distances / max(np.median(distances), 1e-12))
    trend = 4 * terms @ terms.T / features.shape[1]
    shortfalls = (scores.max() - scores) ** 2
    scatters = np.eye(len(scores)), np.diag(shortfalls / max(shortfalls.mean(), 1e-30))
    return np.array(
        [
            trend + variance * smooth + nugget * scatter
            for variance, nugget, scatter in itertools.product(SMOOTH_VARIANCES, NUGGETS, scatters)
        ]
    )


def _weigh_hypotheses(
    log_weights: FloatArray, products: FloatArray, settings: IntArray
) -> tuple[float, FloatArray, FloatArray]:
    """Return the last three attributes of `Preferences`.

    Args:
        log_weights: Shape (2, kernels): the log likelihood without a preference, plus the kernel's
            log prior without one and with one.
        products: By kernel, the inner products of the scores and the design's columns.
        settings: The setting of each term.
    """
    setting_count, size = int(settings.max()) + 1, products.shape[1] - 1
    set_count = size // len(settings)
    masks = [*(settings == np.arange(setting_count)[:, None]), settings >= 0]
    mask_priors = [*[0.5 / setting_count] * setting_count, 0.5]
    set_priors = np.r_[max(set_count - 1, 1), np.ones(set_count - 1)]
    set_priors /= set_priors.sum()
    parts = []
    for (index, set_prior), (mask, mask_prior), (sd, sd_prior) in itertools.product(
        enumerate(set_priors), zip(masks, mask_priors, strict=True), PREFERENCE_PRIOR.items()
    ):
        rows = index * len(settings) + np.flatnonzero(mask)
        variance = sd**2 / len(np.unique(settings[mask]))
        precisions = products[:, rows + 1][:, :, rows + 1] + np.eye(len(rows)) / variance
        covariances, projections = np.linalg.inv(precisions), products[:, 0, rows + 1]
        means = np.matvec(covariances, projections)
        gains = np.vecdot(means, projections) - np.linalg.slogdet(variance * precisions)[1]
        log_prior = np.log(set_prior * mask_prior * sd_prior)
        parts.append((log_weights[1] + gains / 2 + log_prior, rows, means, covariances))
    part_weights = np.array([part[0] for part in parts])
    null_weight = logsumexp(log_weights[0]) + np.log1p(-sum(PREFERENCE_PRIOR.values()))
    probability = float(softmax([null_weight, logsumexp(part_weights)])[1])
    mean, moments = np.zeros(size), np.zeros((size, size))
    for weights, (_, rows, means, covariances) in zip(softmax(part_weights), parts, strict=True):
        mean[rows] += weights @ means
        moments[np.ix_(rows, rows)] += np.tensordot(weights, covariances, 1)
        moments[np.ix_(rows, rows)] += (weights * means.T) @ means
    variances, directions = np.linalg.eigh(moments - np.outer(mean, mean))
    return probability, mean, directions * np.sqrt(variances.clip(0))
