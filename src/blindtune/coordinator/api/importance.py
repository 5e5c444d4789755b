"""The importance of settings, as main effects in an additive model of the scores' ranks.

The model is fitted by weighted backfitting (Hastie and Tibshirani, "Generalized Additive Models",
1990), with one binned term per setting. Ranks keep diverged trials from dominating. An adaptive
search puts most trials near its optimum, where every setting looks equally important, so trials
are weighted by their inverse density: the result then describes the whole search space.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import fdtrc, ndtri

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

MIN_DEGREES_OF_FREEDOM = 8
MAX_BIN_COUNT = 12
ITERATION_COUNT = 8
# A search narrows all settings together, so the product of all marginal densities overstates the
# joint density. It is tempered to the product of this many (journal/decisions/api.md).
EFFECTIVE_SETTING_COUNT = 3
# If the weights leave too small a sample to detect an effect, they are flattened by these powers.
WEIGHT_EXPONENTS = (1.0, 0.5, 0.0)
# The probability that any setting without an effect gets a share.
SIGNIFICANCE = 0.05
UNIFORM_KURTOSIS = 1.8
# The error of a share if nearly all trials are in one place (journal/bugs/dashboard/importance.md).
COVERAGE_MARGIN = 0.2


class Importances(NamedTuple):
    """Each setting's share of the main effects, and half the width of its 90% interval.

    `explained_variance` is a fraction, or None if there are too few trials to tell.
    """

    shares: FloatArray
    explained_variance: float | None
    margins: FloatArray


def compute_importances(
    coordinates: FloatArray, choice_counts: IntArray, scores: FloatArray
) -> Importances:
    """Return the effects, less the variance that each term fits by chance.

    A setting has a share only if its term passes an F-test, with Bonferroni's correction.

    Args:
        coordinates: Shape (trials, settings): unit coordinates, NaN where a setting is inactive.
        choice_counts: Per setting, the number of choices of a category, or 0 for a number.
        scores: One finite score per trial.
    """
    no_effects = np.zeros(len(choice_counts))
    if len(scores) <= MIN_DEGREES_OF_FREEDOM:
        return Importances(no_effects, None, no_effects)
    if np.ptp(scores) == 0:
        return Importances(no_effects, 0.0, no_effects)
    bins = _assign_bins(coordinates, choice_counts, len(scores))
    inverse_densities = _compute_weights(bins, ~np.isnan(coordinates.T))
    result = Importances(no_effects, None, no_effects)
    for exponent in WEIGHT_EXPONENTS:
        weights = inverse_densities**exponent / np.sum(inverse_densities**exponent)
        if fit := _fit_effects(coordinates, choice_counts, scores, weights):
            result = fit
            if fit.shares.any():
                break
    # The less of the space the trials cover, the less they say about it.
    spread = COVERAGE_MARGIN * (1 - 1 / float(inverse_densities @ inverse_densities) / len(scores))
    return result._replace(margins=np.hypot(result.margins, spread))


def _fit_effects(
    coordinates: FloatArray, choice_counts: IntArray, scores: FloatArray, weights: FloatArray
) -> Importances | None:
    """Return None if the effective sample is too small for the model."""
    no_effects, active_masks = np.zeros(len(choice_counts)), ~np.isnan(coordinates.T)
    sample_size = 1 / float(weights @ weights)  # Kish's effective sample size.
    bins = _assign_bins(coordinates, choice_counts, sample_size)
    bin_weights = [np.bincount(row, weights) for row in bins]
    parameter_counts = np.array([np.count_nonzero(totals) - 1 for totals in bin_weights])
    degrees_of_freedom = sample_size - 1 - float(parameter_counts.sum())
    if degrees_of_freedom < MIN_DEGREES_OF_FREEDOM:
        return None

    residuals = _standardize_ranks(scores, weights)
    effects = np.zeros(bins.shape)
    active_weights = weights * active_masks
    active_weights /= np.maximum(active_weights.sum(axis=1, keepdims=True), 1e-300)
    terms = list(zip(bins, bin_weights, effects, active_masks, active_weights, strict=True))
    for _ in range(ITERATION_COUNT):
        for row, totals, effect, is_active, mean_weights in terms:
            # Whether a conditional setting is active is an effect of its parent.
            update = np.bincount(row, weights * residuals)[row] / totals[row]
            update = is_active * (update - update @ mean_weights)
            effect += update
            residuals -= update

    residual_variance = float(residuals**2 @ weights) * sample_size / degrees_of_freedom
    unit_variance = max(residual_variance / sample_size, 1e-30)
    chance_variances = np.maximum(parameter_counts, 1) * unit_variance
    fitted_variances = effects**2 @ weights
    # The terms correlate by chance, which inflates each one's variance.
    inflations = (sample_size - 1) / (degrees_of_freedom + parameter_counts)
    ratios = fitted_variances / (inflations * chance_variances)
    p_values = fdtrc(parameter_counts, degrees_of_freedom, ratios)
    is_significant = p_values < SIGNIFICANCE / len(choice_counts)
    variances = np.maximum(fitted_variances - chance_variances, 0.0)
    if residual_variance >= 1 or not is_significant.any():
        return Importances(no_effects, 0.0, no_effects)
    shares = variances / variances.sum()
    # Each fitted variance is a scaled noncentral chi-square. The shares follow by the delta method.
    errors = unit_variance * (4 * fitted_variances - 2 * chance_variances).clip(0)
    errors += (UNIFORM_KURTOSIS - 1) * fitted_variances**2 / sample_size
    share_errors = (1 - shares) ** 2 * errors + shares**2 * (errors.sum() - errors)
    margins = ndtri(0.95) * np.sqrt(share_errors) / variances.sum()
    return Importances(shares * is_significant, 1 - residual_variance, margins)


def _assign_bins(coordinates: FloatArray, choice_counts: IntArray, sample_size: float) -> IntArray:
    """Return bin indices of shape (settings, trials). Inactive settings have their own bin."""
    numeric_bin_count = min(round(sample_size ** (1 / 3)), MAX_BIN_COUNT)
    bin_counts = np.where(choice_counts > 0, choice_counts, numeric_bin_count)
    bins = np.clip(np.floor(coordinates * bin_counts), 0, bin_counts - 1)
    return np.where(np.isnan(bins), bin_counts, bins).T.astype(np.int64, order="C")


def _compute_weights(bins: IntArray, active_masks: BoolArray) -> FloatArray:
    """Return inverse-density weights that sum to 1. An inactive setting has the uniform density."""
    log_densities = np.zeros(bins.shape)
    for index, is_active in enumerate(active_masks):
        counts = np.bincount(row := bins[index, is_active])
        log_densities[index, is_active] = np.log(counts[row] * np.count_nonzero(counts) / len(row))
    weights = np.exp(-min(EFFECTIVE_SETTING_COUNT, len(bins)) * log_densities.mean(axis=0))
    return np.asarray(weights / weights.sum())


def _standardize_ranks(scores: FloatArray, weights: FloatArray) -> FloatArray:
    """Return weighted mid-ranks with a weighted mean of 0 and a weighted variance of 1."""
    indices = np.unique(scores, return_inverse=True)[1]
    masses = np.bincount(indices, weights)
    ranks = (np.cumsum(masses) - masses / 2)[indices] - 0.5
    return np.asarray(ranks / np.sqrt(ranks**2 @ weights))
