"""Turns the model's forecasts into a study's recommendation."""

from functools import partial

import numpy as np
from scipy.special import ndtri

from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import Recommendation, StudySpec
from blindtune.search.confirmation import COVERAGE, CandidatePrior, recommend_confirmed
from blindtune.search.history import History
from blindtune.search.model.forecast import TrialModel
from blindtune.search.ranking import Ranking

_INTERVAL_STANDARD_SCORES = ndtri(0.5 + COVERAGE * np.array([0.0, -0.5, 0.5]))


def recommend_trial(
    spec: StudySpec, history: History, model: TrialModel, ranking: Ranking, is_settled: bool
) -> Recommendation:
    """Return the confirmed result once `is_settled`, if there is one, or the model's leader."""
    predict_prior = partial(_predict_prior, history, model)
    if is_settled and (confirmed := recommend_confirmed(spec, history.results, predict_prior)):
        return confirmed
    values = ranking.incumbent + ranking.forecast.sds[0] * _INTERVAL_STANDARD_SCORES
    scores = np.clip(model.convert_to_scores(values), 0.0, 1.0)
    estimate, *bounds = (history.worst_score + history.score_span * scores).tolist()
    return Recommendation(int(ranking.trials[0]), estimate, min(bounds), max(bounds))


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
