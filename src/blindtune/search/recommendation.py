"""Turns the model's forecasts and the confirmations into a study's recommendation."""

from functools import partial

import numpy as np
from scipy.special import ndtri

from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.study import Recommendation, StudySpec
from blindtune.search.confirmation import CandidatePrior, recommend_confirmed
from blindtune.search.history import History
from blindtune.search.intervals import QUANTILES, extend_to_all_sites
from blindtune.search.model.forecast import TrialModel
from blindtune.search.ranking import INCUMBENT_FAILURE_LOSS, Ranking

# A trial replaces the provisional recommendation if it leads by this many standard deviations.
MIN_LEAD_SDS = 0.25


def recommend_provisional(
    spec: StudySpec,
    history: History,
    model: TrialModel,
    ranking: Ranking,
    current: Recommendation | None,
) -> Recommendation:
    """Return the trial of `current`, unless it has failed or the best of `ranking` leads it."""
    trial = int(ranking.trials[0])
    if current and history.release_counts[current.trial]:
        forecast = model.forecast_trials(np.array([trial, current.trial]))
        best_value, current_value = forecast.compute_values(INCUMBENT_FAILURE_LOSS)
        has_failed = history.has_failed[current.trial] | history.has_diverged[current.trial]
        if best_value - current_value <= MIN_LEAD_SDS * forecast.sds[0] and not has_failed.any():
            trial = current.trial
    return _recommend_forecast(spec, history, model, trial)


def recommend_finalist(
    spec: StudySpec, history: History, model: TrialModel, is_eligible: BoolArray | bool = True
) -> Recommendation | None:
    """Return the best configuration, or None if no eligible confirmation has been released."""
    predictor = partial(predict_prior, history, model)
    return recommend_confirmed(spec, history.results, predictor, is_eligible)


def recommend_challenger(
    spec: StudySpec, history: History, model: TrialModel, trial: int, confirmed: Recommendation
) -> Recommendation:
    """Return `trial`, unconfirmed, with its latest release as the estimate.

    The interval includes that of `confirmed`, because the trial can fall as short of its releases.
    """
    forecast = _recommend_forecast(spec, history, model, trial)
    mean = history.results.means[trial, history.release_counts[trial] - 1]
    estimate = float(np.clip(mean, *spec.score_range))
    return Recommendation(
        trial,
        estimate,
        min(estimate, forecast.lower_bound, confirmed.lower_bound),
        max(estimate, forecast.upper_bound, confirmed.upper_bound),
    )


def _recommend_forecast(
    spec: StudySpec, history: History, model: TrialModel, trial: int
) -> Recommendation:
    """Return `trial` with its forecast, widened for any score at the sites that never ran it."""
    forecast = model.forecast_trials(np.array([trial]))
    rungs = np.arange(history.release_counts[trial])
    is_observed = history.results.unpack_cohorts(np.full_like(rungs, trial), rungs).any(axis=0)
    scores = model.convert_to_scores(forecast.means + forecast.sds * ndtri(QUANTILES))
    score = extend_to_all_sites(
        history.worst_score + history.score_span * scores,
        spec.score_range,
        float(np.average(~is_observed, weights=history.results.population.weights)),
    )
    return Recommendation(trial, score.estimate, score.lower_bound, score.upper_bound)


def predict_prior(history: History, model: TrialModel, codes: FloatArray) -> CandidatePrior:
    # Of several trials with one code, the one with the most releases comes last.
    trials = {history.codes[trial].tobytes(): trial for trial in np.argsort(history.release_counts)}
    forecast = model.forecast_trials(np.array([trials[row.tobytes()] for row in codes]))
    lower, means, upper = model.convert_to_scores(
        forecast.means + np.outer([-1, 0, 1], forecast.sds)
    )
    span = history.score_span
    return CandidatePrior(
        history.worst_score + span * means,
        abs(span) * (upper - lower) / 2,
        span * model.group_offsets,
        abs(span) * model.group_sds,
    )
