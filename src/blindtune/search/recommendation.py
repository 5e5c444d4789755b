"""Turns the model's forecasts into a study's recommendation."""

from functools import partial

import numpy as np
from scipy.special import ndtri

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.study import Recommendation, StudySpec
from blindtune.search.confirmation import (
    COVERAGE,
    CandidatePrior,
    extend_to_all_sites,
    recommend_confirmed,
)
from blindtune.search.history import History
from blindtune.search.model.forecast import Forecast, TrialModel
from blindtune.search.ranking import Ranking

_INTERVAL_STANDARD_SCORES = ndtri(0.5 + COVERAGE * np.array([0.0, -0.5, 0.5]))


def recommend_leader(history: History, model: TrialModel, ranking: Ranking) -> Recommendation:
    """Return the model's leader, unconfirmed."""
    return _recommend_first(history, model, ranking.trials, ranking.forecast)


def recommend_finalist(
    spec: StudySpec, history: History, model: TrialModel
) -> Recommendation | None:
    """Return the best confirmed configuration, or None if no confirmation has been released."""
    return recommend_confirmed(spec, history.results, partial(_predict_prior, history, model))


def recommend_challenger(
    history: History, model: TrialModel, trial: int, confirmed: Recommendation
) -> Recommendation:
    """Return `trial`, unconfirmed, with its latest release as the estimate.

    The interval includes that of `confirmed`, because the trial can fall as short of its releases.
    """
    trials = np.array([trial])
    forecast = _recommend_first(history, model, trials, model.forecast_trials(trials))
    score = min(history.scores[trial, history.release_counts[trial] - 1], 1.0)
    estimate = float(history.worst_score + history.score_span * score)
    return Recommendation(
        trial,
        estimate,
        min(estimate, forecast.lower_bound, confirmed.lower_bound),
        max(estimate, forecast.upper_bound, confirmed.upper_bound),
    )


def _recommend_first(
    history: History, model: TrialModel, trials: IntArray, forecast: Forecast
) -> Recommendation:
    """Return the first of `trials` with its forecast, widened for the sites that never ran it.

    They can have any score. A trial without a release takes the sites of the next one.
    """
    measured = trials[history.release_counts[trials].nonzero()[0][0]]
    rungs = np.arange(history.release_counts[measured])
    is_observed = history.results.unpack_cohorts(np.full_like(rungs, measured), rungs).any(axis=0)
    values = forecast.means[0] + forecast.sds[0] * _INTERVAL_STANDARD_SCORES
    score = extend_to_all_sites(
        history.worst_score + history.score_span * model.convert_to_scores(values),
        float(np.average(~is_observed, weights=history.results.population.weights)),
        *sorted([history.worst_score, history.worst_score + history.score_span]),
    )
    return Recommendation(int(trials[0]), score.estimate, score.lower_bound, score.upper_bound)


def _predict_prior(history: History, model: TrialModel, codes: FloatArray) -> CandidatePrior:
    # Of several trials with one code, the one with the most releases comes last.
    trials = {history.codes[trial].tobytes(): trial for trial in np.argsort(history.release_counts)}
    forecast = model.forecast_trials(np.array([trials[row.tobytes()] for row in codes]))
    lower, means, upper = model.convert_to_scores(
        forecast.means + np.outer([-1, 0, 1], forecast.sds)
    )
    return CandidatePrior(
        history.worst_score + history.score_span * means,
        np.diag((history.score_span * (upper - lower) / 2) ** 2),
        np.tile(history.score_span * model.group_offsets, (len(codes), 1)),
        np.tile(abs(history.score_span) * model.group_sds, (len(codes), 1)),
    )
