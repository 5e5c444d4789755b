"""Which sites a release measures.

A *dropout* finished a training, and was then absent from the release for a reason that its score
cannot influence. Any other missing site can have any score: it may be slow, or fail, because of the
settings. See journal/bugs/results/missing-sites-in-interval.md.
"""

import numpy as np

from blindtune.privacy.planner import MAX_USEFUL_NOISE
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import StudySpec
from blindtune.search.results import StudyResults

# A release has measured a site that has at least this fraction of its usual weight.
MIN_MEASURED_WEIGHT = 0.5
# A result can be confirmed without this share of the weight.
MAX_OFFLINE_WEIGHT = 0.15
# How the uncovered sites differ from the others at given settings: a standard deviation in the unit
# of the values, and by factor of it the probability.
GAP_SD, COHORT_FACTOR_PRIOR = 0.04, {0.7: 0.6, 2.5: 0.3, 8.0: 0.1}
# Dissimilar settings do not share this part of the variance of that difference.
INTERACTION_SHARE = 0.2
# Of an interval's lower bound, the estimate and the upper bound.
QUANTILES = (0.05, 0.5, 0.95)


def select_counted_confirmations(spec: StudySpec, results: StudyResults) -> BoolArray:
    """Return, by trial, the confirmations released by the present sites at ordinary noise."""
    is_noisy = results.select_outage_releases(MAX_USEFUL_NOISE * np.ptp(spec.score_range))
    is_counted = results.is_confirmation & ~np.isnan(results.means[:, -1]) & ~is_noisy[:, -1]
    is_counted[list(results.outdated_trials)] = False
    return np.asarray(is_counted)


def compute_weight_factors(results: StudyResults, trials: IntArray) -> FloatArray:
    """Return shape (last rungs, sites): each site's weight as a fraction of its usual one."""
    cohorts = results.unpack_cohorts(trials, -1)
    is_split = _expand_to_groups(results, ~cohorts)
    factors = cohorts * np.where(is_split, results.split_weights[trials, -1, None], 1.0)
    return np.asarray(factors / factors.max(axis=1, keepdims=True).clip(1e-12))


def convert_to_shares(results: StudyResults, factors: FloatArray) -> FloatArray:
    """Return each site's share of each release. A site that has left gets the highest weight."""
    usual_weights = results.population.weights
    weights = factors * np.where(usual_weights > 0, usual_weights, 1.0)
    return np.asarray(weights / weights.sum(axis=-1, keepdims=True).clip(1e-12))


def select_dropouts(results: StudyResults, trials: IntArray) -> BoolArray:
    """Return shape (confirmations, sites): the groups that only dropouts can have removed."""
    is_unfinished = results.mark_sites(results.unfinished_sites, trials)
    is_unfinished[
        ~np.isin(trials, list(results.unfinished_sites.keys() - results.outdated_trials))
    ] = True
    return np.asarray(~_expand_to_groups(results, is_unfinished) & (results.population.weights > 0))


def compute_gap_loadings(gaps: FloatArray) -> FloatArray:
    """Return factors of the covariance of means that each lack the weights `gaps`, by site.

    The sites that a mean lacks differ together, so its deviation is `GAP_SD` times their share.
    Means that lack the same sites have the same error, which no number of repeats reduces.
    """
    return np.asarray(GAP_SD * np.sqrt(gaps * gaps.sum(axis=1, keepdims=True)))


def _expand_to_groups(results: StudyResults, sites: BoolArray) -> BoolArray:
    """Return, per row, the active sites whose group has an active member among `sites`."""
    groups, is_active = results.population.group_indices, results.population.weights > 0
    members = (groups[:, None] == np.arange(groups.max() + 1)) & is_active[:, None]
    counts = sites.astype(np.float32) @ members.astype(np.float32)
    return np.asarray((counts > 0)[:, groups] & is_active)
