"""The one rule for a study's result. It needs only the releases, so a study can end at any time."""

import numpy as np
from msgspec.structs import replace
from scipy.special import ndtri

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import MIN_REPEAT_COUNT, Recommendation, StudySpec
from blindtune.search.budget import needs_baseline_trial
from blindtune.search.confirmation import (
    encode_baseline,
    has_collapsed_repeats,
    list_candidates,
    match_codes,
)
from blindtune.search.coverage import compute_weight_factors, select_finished_sites
from blindtune.search.failed_sites import select_failed_sites
from blindtune.search.former_result import compute_baseline_leads, estimate_former_lead
from blindtune.search.history import History, find_latest_rungs
from blindtune.search.intervals import QUANTILES
from blindtune.search.model.forecast import TrialModel
from blindtune.search.ranking import Ranking, select_failed
from blindtune.search.recommendation import (
    recommend_challenger,
    recommend_finalist,
    recommend_noisy_finalist,
    recommend_provisional,
)
from blindtune.search.stability import select_unstable, select_unverified

# Overfitting and dropouts are assumed to explain at most this fraction of the range in a release.
RELEASE_MARGIN = 0.05


def recommend_result(
    spec: StudySpec,
    history: History,
    model: TrialModel,
    ranking: Ranking,
    current: Recommendation | None,
    is_repeated: BoolArray | None = None,
) -> Recommendation | None:
    """Return the best confirmed configuration, unless an unconfirmed trial is clearly better.

    Without a confirmation that is not refuted, it is the best of `ranking`.
    """
    if (winner := _find_winner(spec, history, model, is_repeated)) is None:
        provisional = recommend_provisional(spec, history, model, ranking, current)
        return provisional or recommend_noisy_finalist(spec, history, model)
    threshold = compute_best_bound(history, winner)
    if (trial := _find_better_trial(spec, history, threshold)) is not None:
        return recommend_challenger(spec, history, model, trial, winner)
    if winner.is_baseline and len(list_confirmed_codes(spec, history, ~history.is_refuted)) == 1:
        rival = recommend_provisional(spec, history, model, ranking, current)
        if rival is None or history.usable_rungs[rival.trial] < 0:
            return winner
        if _cannot_beat_baseline(spec, history, rival.trial, history.periods[winner.trial]):
            return winner
        if needs_baseline_trial(spec):  # Missing sites must not favor the only confirmation.
            threshold = compute_measured_bound(history, winner)
        if (rival.estimate - history.worst_score) / history.score_span > threshold:
            is_complete = history.usable_rungs[rival.trial] == history.rung_count - 1
            if is_complete or not _has_last_rung_failure(history):
                return rival
    return winner


def compute_best_bound(history: History, result: Recommendation) -> float:
    """Return the better end of the result's interval, on the scale of `History.scores`."""
    return float(_scale_bounds(history, result).max())


def compute_measured_bound(history: History, winner: Recommendation) -> float:
    """Return the same with only the noise of the confirmation, and no allowance for other sites."""
    score = (winner.estimate - history.worst_score) / history.score_span
    return float(score + ndtri(QUANTILES[-1]) * history.noise_sds[winner.trial, -1])


def _scale_bounds(history: History, result: Recommendation) -> FloatArray:
    bounds = np.array([result.lower_bound, result.upper_bound])
    return np.asarray((bounds - history.worst_score) / history.score_span)


def list_confirmed_codes(
    spec: StudySpec, history: History, is_eligible: BoolArray | bool = True
) -> FloatArray:
    """Return the configurations of `list_candidates`."""
    candidates = list_candidates(spec, history.results, is_eligible)
    return history.codes[[trials[0] for trials in candidates]]


def bound_scores_by_releases(
    spec: StudySpec, history: History, challenged_trial: int | None = None
) -> FloatArray:
    """Return a lower bound of each trial's true score, from its latest usable release alone.

    The bounds hold for all trials at once (Bonferroni). They give the worst score to the sites that
    a cohort lacks, and the best to those that have left the population. If a confirmation will
    check the trial against the confirmation `challenged_trial`, a complete evaluation counts as
    lacking none, and a partial one loses at most what the difference of their cohorts can explain.
    """
    results, weights = history.results, history.results.population.weights
    is_unstable = select_unstable(SearchSpace(spec.search_space), history)
    is_excluded = select_failed(history) | is_unstable & np.isnan(history.usable_scores[:, -1])
    trials = np.flatnonzero((history.usable_rungs >= 0) & ~is_excluded)
    rungs = history.usable_rungs[trials]
    margins = ndtri(QUANTILES[0] / max(len(trials), 1)) * history.noise_sds[trials, rungs]
    cohorts = results.unpack_cohorts(trials, rungs)
    cohort_weights, former_weights = cohorts @ weights, cohorts[:, weights == 0].sum(axis=1)
    scores = history.scores[trials, rungs] + margins - RELEASE_MARGIN
    scores -= (1 - scores).clip(0) * former_weights / cohort_weights.clip(1e-12)
    bounds = np.zeros(len(history.codes))
    bounds[trials] = scores * _compute_measured_shares(history, trials)
    if challenged_trial is not None and len(trials):
        leads = history.bound_cohort_leads(trials, rungs, np.array([challenged_trial]))
        leads = leads.clip(0) * ~results.is_complete[trials, rungs]
        bounds[trials] = np.maximum(bounds[trials], scores - leads)
    return bounds


def _compute_measured_shares(history: History, trials: IntArray) -> FloatArray:
    """Return the share of the population that each trial's latest usable release has measured."""
    results, rungs = history.results, history.usable_rungs[trials]
    weights = results.population.weights
    return np.asarray(compute_weight_factors(results, trials, rungs) @ weights / weights.sum())


def _find_best_confirmed(
    spec: StudySpec, history: History, model: TrialModel
) -> Recommendation | None:
    """A configuration with only noisy or outdated confirmations wins if it is clearly better.

    For the baseline, any lead suffices.
    """
    if (winner := recommend_finalist(spec, history, model)) is None:
        return None
    trials = np.flatnonzero(history.results.is_confirmation)
    is_omitted = np.zeros(len(history.codes), np.bool_)
    listed_codes = list_confirmed_codes(spec, history, ~history.is_refuted)
    is_omitted[trials] = ~match_codes(history.codes[trials], listed_codes)
    if (omitted := recommend_finalist(spec, history, model, is_omitted)) is None:
        return winner
    if _scale_bounds(history, omitted).min() > compute_best_bound(history, winner):
        return omitted
    has_failed = match_codes(
        history.codes[[omitted.trial]], history.codes[history.has_failed[:, -1]]
    )
    if not has_failed[0] and estimate_former_lead(spec, history, omitted, winner) > RELEASE_MARGIN:
        return replace(omitted, gain=None)
    is_baseline = is_omitted & match_codes(history.codes, encode_baseline(spec))
    baseline = recommend_finalist(spec, history, model, is_baseline)
    if baseline and estimate_former_lead(spec, history, baseline, winner) >= 0:
        return baseline
    return winner


def _cannot_beat_baseline(spec: StudySpec, history: History, trial: int, period: int) -> bool:
    """Return whether `trial` has the baseline's settings, or lost to it at the former sites."""
    codes, _ = compute_baseline_leads(spec, history)
    is_former = len(codes) > 0 and history.periods[trial] < period
    codes = np.vstack([codes, encode_baseline(spec)])
    return bool(is_former or match_codes(history.codes[[trial]], codes)[0])


def _find_winner(
    spec: StudySpec, history: History, model: TrialModel, is_repeated: BoolArray | None
) -> Recommendation | None:
    """Prefer the repeated configurations, since another's one confirmation can be a lucky seed."""
    winner = _find_best_confirmed(spec, history, model)
    if winner is None or is_repeated is None:
        return winner
    if _is_failed_replacement(history, winner.trial, is_repeated):
        is_other = ~match_codes(history.codes, history.codes[[winner.trial]])
        winner = recommend_finalist(spec, history, model, is_other) or winner
    for trials in list_candidates(spec, history.results):  # Requests from before an extension.
        is_same = match_codes(history.codes, history.codes[trials[:1]])
        if len(trials) > MIN_REPEAT_COUNT and not history.has_collapsed[is_same].any():
            is_repeated = is_repeated | is_same
    repeated = recommend_finalist(spec, history, model, is_repeated)
    if repeated is None or history.has_collapsed[is_repeated].any():
        return winner
    score = (winner.estimate - history.worst_score) / history.score_span
    if score - RELEASE_MARGIN > compute_best_bound(history, repeated):
        return winner
    if repeated.is_baseline and not (winner.is_baseline and winner.gain):
        return replace(repeated, gain=None)  # A candidate that was not repeated may be better.
    return repeated


def _is_failed_replacement(history: History, trial: int, is_repeated: BoolArray) -> bool:
    """Return whether the confirmation `trial` follows the repeats, and its settings fail since.

    A site's failure counts only if that site finished a confirmation of the repeated settings.
    """
    results = history.results
    is_released = results.is_confirmation & ~np.isnan(results.means[:, -1])
    repeats = np.flatnonzero((is_repeated & is_released)[:trial])
    if is_repeated[trial] or len(repeats) <= MIN_REPEAT_COUNT:
        return False
    trials = trial + np.flatnonzero(match_codes(results.codes[trial:], results.codes[[trial]]))
    has_failed = select_failed_sites(results, trials) & select_finished_sites(results, repeats)
    return bool(has_failed.any() or results.has_failed[trials, -1].any())


def find_stable_trial(
    spec: StudySpec, history: History, ranking: Ranking, repeated_trial: int
) -> int | None:
    """Return the unconfirmed trial that may replace `repeated_trial` if some repeats collapsed.

    It must be distant from all collapses. At their highest common rung, it may trail the original
    of `repeated_trial` by less than the collapses cost.
    """
    is_same = match_codes(history.codes, history.codes[[repeated_trial]])
    if not (candidates := list_candidates(spec, history.results, is_same)):
        return None
    (confirmations,) = candidates
    scores, has_collapsed = (
        history.all_scores[confirmations, -1],
        history.has_collapsed[confirmations],
    )
    if has_collapsed.all() or not has_collapsed.any():
        return None
    stable_scores = scores[~has_collapsed]
    if not has_collapsed_repeats(spec, history.results, confirmations):
        return None  # An ordinary variance between seeds applies to other settings too.
    is_eligible = ~select_unstable(SearchSpace(spec.search_space), history, ~is_same)
    is_eligible &= ~(select_failed(history) | select_unverified(history) | history.has_collapsed)
    attempted_codes = history.codes[history.results.select_confirmation_attempts()]
    is_eligible &= (history.release_counts > 0) & ~match_codes(history.codes, attempted_codes)
    trials = np.flatnonzero(is_eligible)
    (original_trial,) = history.find_original_trials(history.codes[[repeated_trial]])
    original_scores = history.usable_scores[original_trial]
    if history.usable_rungs[original_trial] < 0:  # As for a baseline without a trial.
        original_scores = np.full(history.rung_count, stable_scores.mean())
    deficits = original_scores - history.usable_scores[trials]
    deficits = deficits[np.arange(len(trials)), find_latest_rungs(deficits)]
    trials = trials[deficits < stable_scores.mean() - scores.mean()]
    return int(trials[ranking.scores[trials].argmax()]) if len(trials) else None


def _has_last_rung_failure(history: History) -> bool:
    return bool((history.has_failed[:, -1] | history.has_collapsed).any())


def _find_better_trial(spec: StudySpec, history: History, threshold: float) -> int | None:
    """Return the unconfirmed trial whose own release exceeds `threshold` by most, if any does.

    A release can be too high, from a lucky seed or a lower rung. It must therefore also exceed the
    releases of the confirmed configurations, and at a lower rung those of failed or collapsed ones.
    """
    results, scores = history.results, bound_scores_by_releases(spec, history).clip(max=1)

    def find_best_release(is_selected: BoolArray, first_rung: int = 0) -> float:
        trials = history.find_original_trials(history.codes[results.is_confirmation & is_selected])
        releases = history.usable_scores[trials, first_rung:]
        return float(np.fmax.reduce(releases, axis=None, initial=np.nan))

    is_released = ~np.isnan(results.means[:, -1])
    last_rung_limits = [
        find_best_release(is_released & ~history.has_collapsed),
        find_best_release(is_released & ~history.has_diverged[:, -1], first_rung=-1),
    ]
    is_comparable = np.where(
        history.usable_rungs == history.rung_count - 1,
        scores > np.fmax.reduce(last_rung_limits, initial=0),
        scores > find_best_release(is_released | history.has_failed[:, -1]),  # A baseline has NaN.
    )
    trials = np.flatnonzero((scores > threshold) & is_comparable & ~select_unverified(history))
    trials = trials[~match_codes(history.codes[trials], list_confirmed_codes(spec, history))]
    return int(trials[scores[trials].argmax()]) if len(trials) else None
