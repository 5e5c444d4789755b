"""A study's result, from its confirmations: fresh last-rung releases of the best candidates.

The search's model helps to choose the winner and to fill in missing groups. The winner's score and
interval otherwise come from its confirmations, which are independent of the releases that made it
a candidate. journal/confirmation-interval.md compares other intervals.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from scipy.optimize import brentq
from scipy.special import ndtri

from blindtune.privacy.planner import MAX_USEFUL_NOISE
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Estimate, Recommendation, StudySpec
from blindtune.search.results import StudyResults

COVERAGE = 0.9
# A confirmation with this multiple of its study's lowest noise had an outage.
OUTAGE_NOISE_RATIO = 4.0


class CandidatePrior(NamedTuple):
    """What the releases other than confirmations say of some configurations, in the study's units.

    Attributes:
        means: Shape (candidates,): the true scores.
        covariance: Shape (candidates, candidates): their covariance.
        group_effects: Shape (candidates, groups): each group's score minus the true score.
        group_sds: Shape (candidates, groups): the standard deviations of `group_effects`.
    """

    means: FloatArray
    covariance: FloatArray
    group_effects: FloatArray
    group_sds: FloatArray


def recommend_confirmed(
    spec: StudySpec, results: StudyResults, predict_prior: Callable[[FloatArray], CandidatePrior]
) -> Recommendation | None:
    """Return the best confirmed configuration, or None if no confirmation has been released.

    The baseline wins unless the best other candidate's confirmations are better than its own. The
    intervals allow for any score at a site that is in none of the study's releases.
    """
    candidates = _list_candidates(spec, results)
    if not candidates:
        return None
    codes = results.codes[[trials[0] for trials in candidates]]
    prior = predict_prior(codes)
    weights = results.population.weights
    observed_weights = weights * _select_observed_sites(results)
    unobserved_share = 1 - observed_weights.sum() / weights.sum()
    scores, variances = _estimate_scores(spec, results, candidates, observed_weights, prior)
    sign = _get_sign(spec)
    is_baseline = _match_baseline(spec, codes)
    utilities = sign * _compute_posterior_means(prior, scores, variances)
    winner = int(np.where(is_baseline, -np.inf, utilities).argmax())
    low, high = spec.score_range
    margins = _compute_margins(len(candidates))
    gain = None
    if is_baseline.any():
        baseline = int(is_baseline.argmax())
        difference = sign * (scores[winner] - scores[baseline])
        if difference > 0:
            gains = difference + margins * np.sqrt(variances[winner] + variances[baseline])
            gain = extend_to_all_sites(gains, unobserved_share, low - high, high - low)
        else:
            winner, gain = baseline, Estimate(0.0, 0.0, 0.0)
    values = scores[winner] + sign * margins * np.sqrt(variances[winner])
    score = extend_to_all_sites(values, unobserved_share, low, high)
    trials = candidates[winner]
    is_missing = (weights > 0) & ~results.unpack_cohorts(trials, -1).any(axis=0)
    return Recommendation(
        trial=int(trials[0]),
        estimate=score.estimate,
        lower_bound=score.lower_bound,
        upper_bound=score.upper_bound,
        confirmation_count=len(trials),
        missing_site_indices=tuple(np.flatnonzero(is_missing).tolist()),
        is_baseline=bool(is_baseline[winner]),
        gain=gain,
    )


def _get_sign(spec: StudySpec) -> float:
    return 1.0 if spec.direction == "maximize" else -1.0


def select_noisy_confirmations(results: StudyResults, score_span: float) -> BoolArray:
    """Return, by trial, the confirmations that an outage made too noisy. They are repeated."""
    lowest_noise = np.fmin.reduce(results.noise_sds, axis=None, initial=np.inf)
    limit = max(MAX_USEFUL_NOISE * score_span, OUTAGE_NOISE_RATIO * lowest_noise)
    return np.asarray(results.is_confirmation & (results.noise_sds[:, -1] > limit))


def _list_candidates(spec: StudySpec, results: StudyResults) -> list[IntArray]:
    """Return the released confirmations, as one array of trials per configuration.

    Noisy ones count only if there are no others.
    """
    is_released = results.is_confirmation & ~np.isnan(results.means[:, -1])
    is_precise = is_released & ~select_noisy_confirmations(results, np.ptp(spec.score_range))
    trials_by_code: dict[bytes, list[int]] = {}
    for trial in np.flatnonzero(is_precise if is_precise.any() else is_released).tolist():
        trials_by_code.setdefault(results.codes[trial].tobytes(), []).append(trial)
    return [np.array(trials) for trials in trials_by_code.values()]


def _match_baseline(spec: StudySpec, codes: FloatArray) -> BoolArray:
    if spec.baseline is None:
        return np.zeros(len(codes), dtype=np.bool_)
    baseline_code = SearchSpace(spec.search_space).encode_params([spec.baseline])[0]
    return np.array([np.array_equal(code, baseline_code, equal_nan=True) for code in codes])


def _select_observed_sites(results: StudyResults) -> BoolArray:
    trials, rungs = np.nonzero(~np.isnan(results.means))
    return np.asarray(results.unpack_cohorts(trials, rungs).any(axis=0))


def _estimate_scores(
    spec: StudySpec,
    results: StudyResults,
    candidates: list[IntArray],
    target_weights: FloatArray,
    prior: CandidatePrior,
) -> FloatArray:
    """Return the candidates' scores and their variances, with shape (2, candidates).

    The groups' effects are averages over the settings, so at one candidate each is uncertain by
    its own size. A score below the forecast can mean that some groups fail at this candidate
    alone. That adds the variance between groups that the shortfall has if it is concentrated in
    as few of them as the score range allows (Bhatia and Davis, 2000).
    """

    def pool_candidates(group_variances: FloatArray) -> FloatArray:
        rows = zip(candidates, prior.group_effects, group_variances, strict=True)
        return np.transpose([_pool_releases(results, target_weights, *row) for row in rows])

    group_variances = prior.group_sds**2 + prior.group_effects**2
    scores = pool_candidates(group_variances)[0]
    sign, worst_score = _get_sign(spec), spec.score_range[spec.direction == "minimize"]
    shortfalls = np.maximum(sign * (prior.means - scores), 0.0)
    group_count = len(np.unique(results.population.group_indices[target_weights > 0]))
    depths = np.minimum(group_count * shortfalls, np.abs(scores - worst_score))
    return pool_candidates(group_variances + (shortfalls * depths)[:, None])


def _pool_releases(
    results: StudyResults,
    target_weights: FloatArray,
    trials: IntArray,
    group_effects: FloatArray,
    group_variances: FloatArray,
) -> tuple[float, float]:
    """Return one configuration's mean score under `target_weights`, and its variance.

    This is generalized least squares: releases that lack the same sites share an error.
    """
    weights, groups = results.population.weights, results.population.group_indices
    is_same_group = (groups[:, None] == groups) & (weights > 0)[:, None]
    cohorts = results.unpack_cohorts(trials, -1)
    is_split = ~cohorts @ is_same_group
    shares = cohorts * weights * np.where(is_split, results.split_weights[trials, -1, None], 1.0)
    excess = shares / shares.sum(axis=1, keepdims=True) - target_weights / target_weights.sum()
    site_variances = group_variances[groups] * is_same_group.sum(axis=0)
    covariance = (excess * site_variances) @ excess.T + np.diag(results.noise_sds[trials, -1] ** 2)
    precisions = np.linalg.solve(covariance, np.ones(len(trials)))
    scores = results.means[trials, -1] - excess @ group_effects[groups]
    return precisions @ scores / precisions.sum(), 1 / precisions.sum()


def _compute_posterior_means(
    prior: CandidatePrior, scores: FloatArray, variances: FloatArray
) -> FloatArray:
    """Update the prior, first widened by any variance of `scores` that it does not explain."""
    residuals = scores - prior.means
    unexplained_variance = max(
        float(np.mean(residuals**2 - prior.covariance.diagonal() - variances)), 0.0
    )
    covariance = prior.covariance + unexplained_variance * np.eye(len(scores))
    return prior.means + covariance @ np.linalg.solve(covariance + np.diag(variances), residuals)


def _compute_margins(candidate_count: int) -> FloatArray:
    """Return (-c, 0, d), where the largest unit normal draw x has its mean in [x - c, x + d].

    That has probability `COVERAGE` both if one mean is far ahead and if all are equal, and no less
    in between (Fuentes, Casella and Wells, 2018, for equal variances). Up to 2 draws, c = d.
    """
    count = max(candidate_count, 2)
    tail = brentq(lambda p: (p + COVERAGE) ** count - p**count - COVERAGE, 0.0, 1 - COVERAGE)
    return -ndtri(np.array([tail + COVERAGE, 0.5, tail]))


def extend_to_all_sites(
    values: FloatArray, unobserved_share: float, low: float, high: float
) -> Estimate:
    """Widen the observed sites' bounds and estimate for any value in [low, high] at the others."""
    lower, estimate, upper = np.sort(values.clip(low, high)).tolist()
    return Estimate(
        estimate,
        float(lower + unobserved_share * (low - lower)),
        float(upper + unobserved_share * (high - upper)),
    )
