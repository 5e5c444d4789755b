"""Which sites a release measures, and how far the others can move the true score.

A *dropout* finished a training, and was then absent from the release for a reason that its score
cannot influence. Any other missing site can have any score: it may be slow, or fail, because of the
settings. See journal/bugs/results/missing-sites-in-interval.md.
"""

from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.results import StudyResults

# A release has measured a site that has at least this fraction of its usual weight.
MIN_MEASURED_WEIGHT = 0.5
# The standard deviation of a group's unknown offset, as a fraction of the range: a uniform one's.
UNKNOWN_GROUP_SD = 12**-0.5
# Fewer releases give no usable standard error of a slope.
MIN_REGRESSION_COUNT = 5
# Offsets are significant if they lower the deviance by this much, as three standard errors do.
MIN_DEVIANCE_REDUCTION = 9.0


class Coverage(NamedTuple):
    """How the sites of a mean differ from the population.

    Attributes:
        unmeasured_share: The share of the population's weight that the mean lacks.
        former_share: The share of the mean's weight that is from sites which have left.
    """

    unmeasured_share: float = 0.0
    former_share: float = 0.0

    def bound_mean(self, mean: float, value_range: tuple[float, float]) -> tuple[float, float]:
        """Return the lowest and the highest mean of the population (Manski, 1989)."""
        limits, former_share = np.array(value_range), self.former_share
        means = (mean - former_share * limits[::-1]) / max(1 - former_share, 1e-12)
        means = means.clip(*value_range)
        lowest, highest = means + self.unmeasured_share * (limits - means)
        return float(lowest), float(highest)


def compute_weight_factors(
    results: StudyResults, trials: IntArray, rungs: IntArray | int = -1
) -> FloatArray:
    """Return shape (releases, sites): each site's weight as a fraction of its usual one."""
    cohorts = results.unpack_cohorts(trials, rungs)
    is_split = _expand_to_groups(results, ~cohorts)
    factors = cohorts * np.where(is_split, results.split_weights[trials, rungs, None], 1.0)
    return np.asarray(factors / factors.max(axis=1, keepdims=True))


def convert_to_shares(results: StudyResults, factors: FloatArray) -> FloatArray:
    """Return each site's share of each release. A site that has left gets the highest weight."""
    usual_weights = results.population.weights
    weights = factors * np.where(usual_weights > 0, usual_weights, 1.0)
    return np.asarray(weights / weights.sum(axis=-1, keepdims=True))


def select_dropouts(results: StudyResults, trials: IntArray) -> BoolArray:
    """Return shape (confirmations, sites): the groups that only dropouts can have removed."""
    is_unfinished = np.ones((len(trials), len(results.population.weights)), np.bool_)
    for row, trial in zip(is_unfinished, trials.tolist(), strict=True):
        if trial in results.unfinished_sites and trial not in results.outdated_trials:
            row[:] = False
            row[results.unfinished_sites[trial]] = True
    is_unfinished = results.population.move_replaced_sites(is_unfinished)
    return np.asarray(~_expand_to_groups(results, is_unfinished) & (results.population.weights > 0))


def measure_coverage(results: StudyResults, shares: FloatArray) -> Coverage:
    """Return the coverage of a mean in which the sites have `shares`."""
    weights = results.population.weights
    is_active = weights > 0
    if not (factors := shares[is_active].clip(0) / weights[is_active]).any():
        return Coverage(1.0, 1.0)
    measured_share = np.average(factors / factors.max(), weights=weights[is_active])
    return Coverage(float(1 - measured_share), float(shares[~is_active].sum()))


def select_finished_sites(results: StudyResults, trials: IntArray) -> BoolArray:
    """Return the sites that a confirmation in `trials` has measured, or lacks as dropouts."""
    is_measured = compute_weight_factors(results, trials) >= MIN_MEASURED_WEIGHT
    return np.asarray((is_measured | select_dropouts(results, trials)).any(axis=0))


def compute_mismatch_sd(
    results: StudyResults, pair: tuple[IntArray, IntArray], group_sds: FloatArray | float
) -> float:
    """Return the standard deviation that unequal unfinished sites add to a difference of scores.

    Args:
        pair: The confirmations of each of the two configurations.
        group_sds: The standard deviation of each group's offset.
    """
    is_finished = np.array([select_finished_sites(results, trials) for trials in pair])
    first_shares, second_shares = convert_to_shares(results, 1.0 * is_finished)
    groups = results.population.group_indices
    site_sds = group_sds if isinstance(group_sds, float) else group_sds[groups]
    return float(np.linalg.norm(np.bincount(groups, (first_shares - second_shares) * site_sds)))


def bound_cohort_effects(
    differences: FloatArray, shares: FloatArray, scores: FloatArray
) -> FloatArray:
    """Return upper bounds of what each row of `differences` in the groups' shares adds to a score.

    A bound is the slope of `scores` along its row plus two standard errors, and at most what any
    scores from 0 to 1 allow. `shares` has the groups' shares in the releases of `scores`.
    """
    limits = np.asarray(differences.clip(0).sum(axis=1))
    if len(scores) < MIN_REGRESSION_COUNT:
        return limits
    norms = (differences**2).sum(axis=1).clip(1e-12)
    positions = (shares - shares.mean(axis=0)) @ differences.T / norms
    squares, deviations = (positions**2).sum(axis=0).clip(1e-12), scores - scores.mean()
    slopes = deviations @ positions / squares
    variances = ((deviations[:, None] - slopes * positions) ** 2).sum(axis=0) / (len(scores) - 2)
    bounds = np.minimum(slopes + 2 * np.sqrt(variances / squares), limits)
    return np.where(squares > 1e-9, bounds, limits)


def regress_group_offsets(shares: FloatArray, scores: FloatArray) -> FloatArray:
    """Return the groups' offsets by ridge regression, or zeros unless they are significant.

    `shares` has the groups' shares in the releases of `scores`. The penalty has the highest
    marginal likelihood. The highest and the lowest score are omitted, so no single outlier counts.
    """
    rows = np.argsort(scores)[1:-1]
    shares, scores = shares[rows], scores[rows]
    if len(scores) < MIN_REGRESSION_COUNT or np.ptp(shares, axis=0).max() < 1e-9:
        return np.zeros(shares.shape[1])
    left, values, right = np.linalg.svd(shares - shares.mean(axis=0), full_matrices=False)
    deviations = scores - scores.mean()
    projections = deviations @ left
    ratios = np.geomspace(0.1, 1e4, 16)[:, None] / values[0] ** 2
    gains = ratios * values / (1 + ratios * values**2)
    explained = gains * values @ projections**2 / (deviations @ deviations + 1e-12)
    deviances = (len(scores) - 1) * np.log1p(-explained) + np.log1p(ratios * values**2).sum(axis=1)
    offsets = (gains[deviances.argmin()] * projections) @ right
    return np.asarray(offsets.clip(-1, 1) * (deviances.min() < -MIN_DEVIANCE_REDUCTION))


def _expand_to_groups(results: StudyResults, sites: BoolArray) -> BoolArray:
    """Return, per row, the active sites whose group has an active member among `sites`."""
    groups, is_active = results.population.group_indices, results.population.weights > 0
    members = (groups[:, None] == np.arange(groups.max() + 1)) & is_active[:, None]
    counts = sites.astype(np.float32) @ members.astype(np.float32)
    return np.asarray((counts > 0)[:, groups] & is_active)
