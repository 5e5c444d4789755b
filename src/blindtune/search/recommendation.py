"""Turns the model's forecasts and the confirmations into a study's recommendation."""

from functools import partial

import numpy as np
from scipy.special import ndtri

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Recommendation, StudySpec
from blindtune.search.confirmation import (
    CandidatePrior,
    encode_baseline,
    list_candidates,
    match_codes,
    recommend_confirmed,
)
from blindtune.search.coverage import (
    UNKNOWN_GROUP_SD,
    compute_weight_factors,
    convert_to_shares,
    measure_coverage,
)
from blindtune.search.history import History
from blindtune.search.intervals import QUANTILES, extend_to_all_sites
from blindtune.search.model.forecast import TrialModel
from blindtune.search.ranking import (
    INCUMBENT_FAILURE_LOSS,
    UPDATED_TRIAL_COUNT,
    Ranking,
    build_ranking,
    select_failed,
)
from blindtune.search.stability import select_unstable, select_unverified

# A trial replaces the provisional recommendation if it leads by this many standard deviations.
MIN_LEAD_SDS = 0.25
# A confirmation above this fraction of the range is a better result than none.
MAX_DIVERGED_SCORE = 0.1


def rank_candidates(
    spec: StudySpec, history: History, model: TrialModel, ranking: Ranking
) -> Ranking:
    """Return `ranking` without the trials that are likely to diverge, unless no other is left.

    It has the best trials of each period, and the best that has completed.
    """
    if not history.has_collapsed.any() and history.period_count == 1:
        return ranking
    is_stable = ~select_unstable(SearchSpace(spec.search_space), history)
    trials = np.flatnonzero(is_stable & (history.release_counts > 0) & ~select_failed(history))
    trials = trials[np.argsort(-ranking.scores[trials], kind="stable")]
    is_leading = history.select_period_leaders(trials, UPDATED_TRIAL_COUNT)
    is_complete = history.release_counts[trials] == history.rung_count
    parts = [trials[is_leading], trials[is_complete][:1]]
    trials = np.array(list(dict.fromkeys(np.concatenate(parts))), np.int64)
    if not len(trials):
        return ranking
    return build_ranking(history, model, trials, ranking.scores.copy())


def recommend_provisional(
    spec: StudySpec,
    history: History,
    model: TrialModel,
    ranking: Ranking,
    current: Recommendation | None,
) -> Recommendation | None:
    """Return the trial of `current`, unless it has failed or the best of `ranking` leads it.

    A trial that diverged or is unverified is never returned. One whose trainers failed before any
    release of its last rung, in a confirmation too, is returned only if there is no other.
    """
    is_excluded = history.has_diverged.any(axis=1) | history.is_refuted | select_unverified(history)
    if not len(trials := ranking.trials[~is_excluded[ranking.trials]]):
        return None
    has_failed = match_codes(history.codes[trials], history.codes[history.has_failed.any(axis=1)])
    has_failed &= history.release_counts[trials] < history.rung_count
    trials = trials[~has_failed | has_failed.all()]
    trial = int(trials[0])
    if current and current.trial in trials:
        forecast = model.forecast_trials(np.array([trial, current.trial]))
        best_value, current_value = forecast.compute_values(INCUMBENT_FAILURE_LOSS)
        if best_value - current_value <= MIN_LEAD_SDS * forecast.sds[0]:
            trial = current.trial
    return _recommend_forecast(spec, history, model, trial)


def recommend_finalist(
    spec: StudySpec, history: History, model: TrialModel, is_eligible: BoolArray | bool = True
) -> Recommendation | None:
    """Return the best configuration with an eligible confirmation, unless it is refuted."""
    is_eligible = is_eligible & ~history.is_pure_noise[:, -1]
    if (is_refuted := history.is_refuted).any():  # A baseline that diverges still gives the gain.
        is_eligible = is_eligible & (
            ~is_refuted | match_codes(history.codes, encode_baseline(spec))
        )
    predictor = partial(predict_prior, history, model)
    result = recommend_confirmed(spec, history.results, predictor, is_eligible)
    return None if result is None or is_refuted[result.trial] else result


def recommend_noisy_finalist(
    spec: StudySpec, history: History, model: TrialModel
) -> Recommendation | None:
    """Return the best candidate that only its high noise puts near the worst score, if any.

    All its confirmations count, since those above a limit alone would give too high an estimate.
    """
    is_eligible = np.zeros(len(history.codes), np.bool_)
    for trials in list_candidates(spec, history.results):
        is_high = history.all_scores[trials, -1].max() > MAX_DIVERGED_SCORE
        is_reproduced = bound_mean_score(history, trials[1:])[0] > 0
        is_eligible[trials] = (is_high or is_reproduced) and bound_mean_score(history, trials)[
            0
        ] > 0
    predictor = partial(predict_prior, history, model)
    return recommend_confirmed(spec, history.results, predictor, is_eligible)


def bound_mean_score(history: History, confirmations: IntArray) -> tuple[float, float]:
    """Return the 90% interval that their noise gives the mean of `confirmations`."""
    margin = -ndtri(QUANTILES[0]) * np.linalg.norm(history.noise_sds[confirmations, -1])
    total, count = history.all_scores[confirmations, -1].sum(), max(len(confirmations), 1)
    return float(total - margin) / count, float(total + margin) / count


def recommend_challenger(
    spec: StudySpec, history: History, model: TrialModel, trial: int, confirmed: Recommendation
) -> Recommendation:
    """Return `trial`, unconfirmed, with its latest usable release as the estimate.

    The interval includes that of `confirmed`, because the trial can fall as short of its releases.
    """
    forecast = _recommend_forecast(spec, history, model, trial)
    mean = history.results.means[trial, history.usable_rungs[trial]]
    estimate = float(np.clip(mean, *spec.score_range))
    return Recommendation(
        trial,
        estimate,
        min(estimate, forecast.lower_bound, confirmed.lower_bound),
        max(estimate, forecast.upper_bound, confirmed.upper_bound),
        is_baseline=forecast.is_baseline,
    )


def _recommend_forecast(
    spec: StudySpec, history: History, model: TrialModel, trial: int
) -> Recommendation:
    """Return `trial` with its forecast, widened for any score at the sites that never ran it.

    Those that ran only its lower rungs may still diverge. Until a trial has released the last
    rung, the model cannot bound what that rung adds.
    """
    forecast, results = model.forecast_trials(np.array([trial])), history.results
    rungs = np.arange(history.release_counts[trial])
    factors = compute_weight_factors(results, np.full_like(rungs, trial), rungs)
    scores = model.convert_to_scores(forecast.means + forecast.sds * ndtri(QUANTILES))
    any_rung, latest_rung = (
        extend_to_all_sites(scores, (0, 1), measure_coverage(results, shares))
        for shares in convert_to_shares(results, np.array([factors.max(axis=0), factors[-1]]))
    )
    has_last_rung = history.usable_rungs == history.rung_count - 1
    lowest = latest_rung.lower_bound if has_last_rung[trial] else 0.0
    highest = any_rung.upper_bound if has_last_rung.any() else 1.0
    scores = np.array([lowest, any_rung.estimate, highest])
    values = (history.worst_score + history.score_span * scores).clip(*spec.score_range)
    lower_bound, estimate, upper_bound = np.sort(values).tolist()
    is_baseline = bool(match_codes(history.codes[[trial]], encode_baseline(spec))[0])
    return Recommendation(trial, estimate, lower_bound, upper_bound, is_baseline=is_baseline)


def predict_prior(history: History, model: TrialModel, codes: FloatArray) -> CandidatePrior:
    forecast = model.forecast_trials(history.find_original_trials(codes))
    lower, means, upper = model.convert_to_scores(
        forecast.means + np.outer([-1, 0, 1], forecast.sds)
    )
    span, is_known = history.score_span, history.has_known_offset & model.group_offsets.any()
    return CandidatePrior(
        history.worst_score + span * means,
        abs(span) * (upper - lower) / 2,
        span * model.group_offsets,
        abs(span) * np.maximum(model.group_sds, ~is_known * UNKNOWN_GROUP_SD),
    )
