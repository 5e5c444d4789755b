"""A study's result, from its confirmations: fresh last-rung releases of the best candidates.

The search's model supplies the differences between the candidates, and between the groups. The
level of the scores comes from the confirmations alone, which are independent of the releases that
selected the candidates. journal/decisions/confirmation-interval.md compares other intervals.
"""

from collections.abc import Callable
from itertools import product
from typing import NamedTuple

import numpy as np
from scipy.special import softmax

from blindtune.privacy.planner import MAX_USEFUL_NOISE
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import MIN_REPEAT_COUNT, Estimate, Recommendation, StudySpec
from blindtune.search.absent_sites import select_measured_sites, select_unproven_candidates
from blindtune.search.coverage import (
    MIN_MEASURED_WEIGHT,
    UNKNOWN_GROUP_SD,
    Coverage,
    compute_mismatch_sd,
    compute_weight_factors,
    convert_to_shares,
    measure_coverage,
    select_dropouts,
    select_finished_sites,
)
from blindtune.search.failed_sites import select_failing_candidates
from blindtune.search.intervals import build_estimate, estimate_seed_variance, has_seed_effect
from blindtune.search.results import StudyResults

# A confirmation with this multiple of its study's lowest noise had an outage.
OUTAGE_NOISE_RATIO = 4.0
# The largest standard deviation of any distribution of scores, as a fraction of the range.
MAX_SCORE_SD = 0.5
# Unequal unfinished sites can reverse a lead of this many of their standard deviations.
MISMATCH_SDS = 2.0
# A collapse loses this fraction of the scores' magnitude, which counts as at most the range.
MIN_COLLAPSE = 0.15
# The sites that releases often lack, the slow ones, differ from the others in a common direction.
# This share of the variance between groups is linear in their participation.
PARTICIPATION_VARIANCE_SHARE = 1 / 3


class CandidatePrior(NamedTuple):
    """What the releases other than confirmations say of some configurations, in the study's units.

    Attributes:
        means: Per candidate, the true score. `sds` has its standard deviation.
        group_effects: Per group, its score minus the true score. `group_sds` has the same.
    """

    means: FloatArray
    sds: FloatArray
    group_effects: FloatArray
    group_sds: FloatArray


def recommend_confirmed(
    spec: StudySpec,
    results: StudyResults,
    predict_prior: Callable[[FloatArray], CandidatePrior],
    is_eligible: BoolArray | bool = True,
) -> Recommendation | None:
    """Return the best configuration, or None if no eligible confirmation has been released.

    The baseline wins unless another candidate leads it by more than their `compute_mismatch_sd`,
    or also leads it in confirmations at the same sites. None of `select_failing_candidates` wins.
    There is no gain without confirmations of both. The intervals allow for any score at a missing
    site, unless it is a dropout that another release has measured.
    """
    candidates = list_candidates(spec, results, is_eligible)
    if not candidates:
        return None
    codes = results.codes[[trials[0] for trials in candidates]]
    prior = predict_prior(codes)
    scores, covariance, coverages = _estimate_scores(spec, results, candidates, prior)
    variances, sign = covariance.diagonal().copy(), _get_sign(spec)
    is_baseline = match_codes(codes, encode_baseline(spec))
    # The prior knows nothing of collapsed repeats, and would undo their effect on the score.
    is_pooled = ~is_baseline & [not has_collapsed_repeats(spec, results, row) for row in candidates]
    if len(rows := np.flatnonzero(is_pooled)) > 1:
        scores[rows], variances[rows] = _shrink_scores(
            scores[rows], covariance[np.ix_(rows, rows)], prior.means[rows], prior.sds[rows]
        )
    rows = np.flatnonzero(~is_baseline)
    # A wide `score_range` would otherwise put the margin above any gain.
    group_sds = np.hypot(prior.group_sds, prior.group_effects)
    group_sds = group_sds.clip(max=UNKNOWN_GROUP_SD * np.abs(scores).max())
    is_excluded = is_baseline.copy()
    is_excluded[rows] = select_unproven_candidates(
        results, [candidates[row] for row in rows], sign * scores[rows], group_sds
    )
    worst_score = spec.score_range[spec.direction == "minimize"]
    is_failing = select_failing_candidates(results, candidates, sign * (scores - worst_score))
    is_excluded |= is_failing
    winner, gain = int(np.where(is_excluded, -np.inf, sign * scores).argmax()), None
    if is_baseline.any() and len(rows):
        baseline = int(is_baseline.argmax())

        def estimate_gain(row: int, variance: float) -> Estimate:
            pair = [row, baseline][:: int(sign)]
            return _estimate_gain(spec, scores[pair], variance, [coverages[item] for item in pair])

        pairs = [(trials, candidates[baseline]) for trials in candidates]
        margins = [
            0.0
            if sign * _compute_matched_difference(results, pair) > 0
            else compute_mismatch_sd(results, pair, group_sds)
            for pair in pairs
        ]
        if (is_better := ~is_excluded & (sign * (scores - scores[baseline]) > margins)).any():
            winner = int(np.where(is_better, sign * scores, -np.inf).argmax())
            gain = estimate_gain(winner, variances[[winner, baseline]].sum())
        elif not is_failing[baseline]:
            winner = baseline
            if all(estimate_gain(row, 0.0).upper_bound < 1e-9 for row in rows.tolist()):
                gain = Estimate(0.0, 0.0, 0.0)  # Unmeasured sites cannot reverse any order.
    score = build_estimate(scores[winner], variances[winner], spec.score_range, coverages[winner])
    trials = candidates[winner]
    is_measured = (compute_weight_factors(results, trials) >= MIN_MEASURED_WEIGHT).any(axis=0)
    is_missing = (results.population.weights > 0) & ~is_measured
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


def has_collapsed_repeats(spec: StudySpec, results: StudyResults, trials: IntArray) -> bool:
    """Return whether some confirmations trail the others by their spread plus `MIN_COLLAPSE`."""
    scores = np.sort(_get_sign(spec) * results.means[trials, -1])
    magnitude = min(np.abs(scores).max(), np.ptp(spec.score_range))
    has_gap = np.diff(scores) > MIN_COLLAPSE * magnitude + scores[-1] - scores[1:]
    return len(trials) > MIN_REPEAT_COUNT and bool(has_gap.any())


def match_cohorts(results: StudyResults, pair: tuple[IntArray, IntArray]) -> BoolArray:
    """Return whether each confirmation in `pair[0]` has the same sites as each in `pair[1]`."""
    first_sites, second_sites = (select_measured_sites(results, trials, -1) for trials in pair)
    return np.asarray((first_sites[:, None] == second_sites).all(axis=2))


def _compute_matched_difference(results: StudyResults, pair: tuple[IntArray, IntArray]) -> float:
    """Return the mean difference of the `pair`'s confirmations that have the same sites, or 0."""
    is_matched = match_cohorts(results, pair)
    differences = results.means[pair[0], -1, None] - results.means[pair[1], -1]
    return float(differences[is_matched].mean()) if is_matched.any() else 0.0


def _estimate_gain(
    spec: StudySpec, scores: FloatArray, variance: float, coverages: list[Coverage]
) -> Estimate:
    """Return the first of two `scores` minus the second. Each lacks its own sites."""
    span, clipped = float(np.ptp(spec.score_range)), scores.clip(*spec.score_range)
    gain = build_estimate(scores[0] - scores[1], variance, (-span, span))
    first_shifts, second_shifts = (
        np.subtract(coverage.bound_mean(score, spec.score_range), score)
        for score, coverage in zip(clipped, coverages, strict=True)
    )
    bounds = first_shifts - second_shifts[::-1] + [gain.lower_bound, gain.upper_bound]
    return Estimate(gain.estimate, *bounds.clip(-span, span).tolist())


def encode_baseline(spec: StudySpec) -> FloatArray:
    """Return one row with the code of `spec.baseline`, or no row."""
    params = [] if spec.baseline is None else [spec.baseline]
    return SearchSpace(spec.search_space).encode_params(params)


def match_codes(codes: FloatArray, other_codes: FloatArray) -> BoolArray:
    """Return, per row of `codes`, whether `other_codes` has the same configuration."""
    keys = {row.tobytes() for row in other_codes}
    return np.array([row.tobytes() in keys for row in codes], dtype=np.bool_)


def select_noisy_confirmations(results: StudyResults, score_span: float) -> BoolArray:
    """Return, by trial, the confirmations that an outage made too noisy. They are repeated."""
    is_noisy = _select_outage_releases(results, MAX_USEFUL_NOISE * score_span)
    return np.asarray(results.is_confirmation & is_noisy[:, -1])


def select_pure_noise(results: StudyResults, score_span: float) -> BoolArray:
    """Return, by trial and rung, the releases that an outage made noisier than `MAX_SCORE_SD`.

    Such a release passes a test about as often as its significance level, whatever the true score.
    """
    return _select_outage_releases(results, MAX_SCORE_SD * score_span)


def _select_outage_releases(results: StudyResults, min_noise_sd: float) -> BoolArray:
    lowest_noise = np.fmin.reduce(results.noise_sds, axis=None, initial=np.inf)
    return np.asarray(results.noise_sds > max(min_noise_sd, OUTAGE_NOISE_RATIO * lowest_noise))


def select_outdated_confirmations(results: StudyResults) -> BoolArray:
    """Return, by trial, the confirmations from before a change of the sites. They are repeated."""
    return np.isin(np.arange(len(results.codes)), list(results.outdated_trials))


def select_mismatched_confirmations(spec: StudySpec, results: StudyResults) -> BoolArray:
    """Return, by trial, the first confirmations that are repeated for their unfinished sites.

    The other one of a baseline and a candidate has those sites, and they can reverse the order. If
    the baseline's repeat lacks them too, a leading candidate is repeated, to obtain equal cohorts.
    """
    is_mismatched = np.zeros(len(results.codes), np.bool_)
    candidates = list_candidates(spec, results)
    trials = np.array([row[0] for row in candidates], np.int64)
    is_baseline = match_codes(results.codes[trials], encode_baseline(spec))
    group_sd = float(UNKNOWN_GROUP_SD * np.ptp(spec.score_range))
    for pair in product(trials[is_baseline, None], trials[~is_baseline, None]):
        pair_trials, baseline_trials = np.concatenate(pair), candidates[is_baseline.argmax()]
        margin = MISMATCH_SDS * compute_mismatch_sd(results, pair, group_sd)
        (lead,) = _get_sign(spec) * np.diff(results.means[pair_trials, -1])
        if abs(lead) < margin:
            is_finished = np.array([select_finished_sites(results, row) for row in pair])
            is_mismatched[pair_trials] |= (is_finished[::-1] & ~is_finished).any(axis=1)
            if lead > 0 and len(baseline_trials) > 1:
                is_missing = is_finished[1] & ~select_finished_sites(results, baseline_trials)
                is_mismatched[pair[1]] |= is_missing.any()
    return is_mismatched


def _get_sign(spec: StudySpec) -> float:
    return 1.0 if spec.direction == "maximize" else -1.0


def list_candidates(
    spec: StudySpec, results: StudyResults, is_eligible: BoolArray | bool = True
) -> list[IntArray]:
    """Return the released confirmations, as one array of trials per configuration.

    Noisy ones, and those of a former population, count only if there are no others.
    """
    is_used = results.is_confirmation & is_eligible & ~np.isnan(results.means[:, -1])
    is_noisy = select_noisy_confirmations(results, np.ptp(spec.score_range))
    is_pure_noise = select_pure_noise(results, np.ptp(spec.score_range))[:, -1]
    for is_inferior in (is_pure_noise, is_noisy, select_outdated_confirmations(results)):
        if (is_used & ~is_inferior).any():
            is_used &= ~is_inferior
    trials_by_code: dict[bytes, list[int]] = {}
    for trial in np.flatnonzero(is_used).tolist():
        trials_by_code.setdefault(results.codes[trial].tobytes(), []).append(trial)
    return [np.array(trials) for trials in trials_by_code.values()]


def _measure_participation(results: StudyResults) -> tuple[BoolArray, FloatArray]:
    """Return, per site, whether a release measured it, and its scaled count of search ones."""
    trials, rungs = np.nonzero(~np.isnan(results.means))
    cohorts = compute_weight_factors(results, trials, rungs) >= MIN_MEASURED_WEIGHT
    cohorts &= results.population.weights > 0
    is_observed, counts = cohorts.any(axis=0), cohorts[~results.is_confirmation[trials]].sum(axis=0)
    if not is_observed.any():  # Every site of the releases has left.
        is_observed = results.population.weights > 0
    return np.asarray(is_observed), counts / max(counts[is_observed].std(), 1.0)


def _estimate_scores(
    spec: StudySpec, results: StudyResults, candidates: list[IntArray], prior: CandidatePrior
) -> tuple[FloatArray, FloatArray, list[Coverage]]:
    """Return the candidates' means over the observed sites, their covariance and their coverages.

    A candidate's releases are pooled by generalized least squares. Releases that lack the same
    sites share an error. The groups' effects are averages over the settings, so at a candidate each
    is uncertain by its own size. A candidate without repeats gets the lowest variance between
    training seeds that the repeats of another have measured, if it is significant.
    """
    trials, groups = np.concatenate(candidates), results.population.group_indices
    is_observed, participation = _measure_participation(results)
    target_weights = results.population.weights * is_observed
    factors = compute_weight_factors(results, trials)
    weights = factors * results.population.weights
    shares = weights / weights.sum(axis=1, keepdims=True).clip(1e-12)
    excess = shares - target_weights / target_weights.sum()
    is_modeled = select_dropouts(results, trials) & is_observed
    modeled_shares = convert_to_shares(results, np.maximum(factors, is_modeled))
    unmeasured_shares = np.array([measure_coverage(results, row)[0] for row in modeled_shares])
    scores = results.means[trials, -1] - excess @ prior.group_effects[groups]
    group_sizes = np.bincount(groups, target_weights > 0)
    site_excess = excess * np.sqrt(group_sizes[groups])
    group_variances = (prior.group_sds**2 + prior.group_effects**2)[groups]
    loadings = np.sqrt(PARTICIPATION_VARIANCE_SHARE) * participation
    common_sds = excess @ loadings * np.sqrt(np.average(group_variances, weights=target_weights))
    own_variances = (1 - loadings[target_weights > 0].var()) * group_variances
    covariance = np.outer(common_sds, common_sds) + own_variances * site_excess @ site_excess.T
    covariance += np.diag(results.noise_sds[trials, -1] ** 2)

    worst_score = spec.score_range[spec.direction == "minimize"]
    candidate_rows = [np.flatnonzero(np.isin(trials, own_trials)) for own_trials in candidates]
    seed_variances, shared_variances = {}, []
    for index, rows in enumerate(candidate_rows):
        block, mean = np.ix_(rows, rows), scores[rows].mean()
        # Some groups may fail at this candidate alone. This is the variance between groups if its
        # shortfall is concentrated in as few as the range allows (Bhatia and Davis, 2000).
        shortfall = max(_get_sign(spec) * (prior.means[index] - mean), 0.0)
        depth = min(np.count_nonzero(group_sizes) * shortfall, abs(mean - worst_score))
        covariance[block] += shortfall * depth * site_excess[rows] @ site_excess[rows].T
        if len(rows) > MIN_REPEAT_COUNT:
            seed_variances[index] = estimate_seed_variance(scores[rows], covariance[block])
            shared_variances += _list_shared_variances(spec, scores[rows], covariance[block])

    pooling_weights = np.zeros((len(candidates), len(trials)))
    for index, rows in enumerate(candidate_rows):
        block = np.ix_(rows, rows)
        covariance[rows, rows] += seed_variances.get(index, min(shared_variances, default=0))
        # A release that lacks more sites than the others would widen the interval.
        penalties = (unmeasured_shares[rows] - unmeasured_shares[rows].min()) ** 2
        errors = covariance[block] + np.diag(penalties * np.ptp(spec.score_range) ** 2)
        precisions = np.linalg.lstsq(errors, np.ones(len(rows)))[0]
        pooling_weights[index, rows] = precisions / precisions.sum()
    coverages = [measure_coverage(results, row) for row in pooling_weights @ modeled_shares]
    return pooling_weights @ scores, pooling_weights @ covariance @ pooling_weights.T, coverages


def _list_shared_variances(
    spec: StudySpec, scores: FloatArray, covariance: FloatArray
) -> list[float]:
    """Return the seed variance that these repeats imply for other settings, if they imply one.

    A collapse is a property of its own settings, so those `scores` are omitted.
    """
    values = _get_sign(spec) * scores
    magnitude = min(np.abs(scores).max(), np.ptp(spec.score_range))
    rows = np.flatnonzero(values >= values.max() - MIN_COLLAPSE * magnitude)
    if len(rows) <= MIN_REPEAT_COUNT:
        return []
    scores, covariance = scores[rows], covariance[np.ix_(rows, rows)]
    return [has_seed_effect(scores, covariance) * estimate_seed_variance(scores, covariance)]


def _shrink_scores(
    scores: FloatArray, covariance: FloatArray, prior_means: FloatArray, prior_sds: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the true scores' posterior means and variances, which allow for choosing the best.

    The model is hierarchical: a true score is its prior mean, plus a common bias with a flat prior,
    plus an own term. `prior_sds` give only the ratios of those terms. Their scale s has a density
    proportional to 1 / sqrt(s), from half of a score's standard error upward.
    """
    error_variance = covariance.diagonal().min()
    own_variances = prior_sds**2 + error_variance
    own_variances *= error_variance / own_variances.min()
    scales = np.geomspace(1 / 2, 1024, 12)
    contrasts = np.diff(np.eye(len(scores)), axis=0)
    residuals = contrasts @ (scores - prior_means)
    own_covariances = np.multiply.outer(scales**2, np.diag(own_variances))
    totals = contrasts @ (covariance + own_covariances) @ contrasts.T
    precisions = np.linalg.inv(totals)
    deviances = np.linalg.slogdet(totals)[1] + precisions @ residuals @ residuals
    probabilities = softmax((np.log(scales) - deviances) / 2)
    gains = covariance @ contrasts.T @ precisions
    means = scores - gains @ residuals
    variances = (covariance - gains @ contrasts @ covariance).diagonal(axis1=1, axis2=2)
    mean = probabilities @ means
    return mean, probabilities @ (variances + (means - mean) ** 2)
