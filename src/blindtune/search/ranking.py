"""Ranks a study's trials by their forecasts: the incumbent, the promotions and the prunes."""

from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import Outcome
from blindtune.search.acquisition import compute_gains
from blindtune.search.history import History
from blindtune.search.model.forecast import Forecast, TrialModel

# The forecasts of this many of the best trials are kept up to date.
UPDATED_TRIAL_COUNT = 32
# Trials are ranked by their mean less this many standard deviations.
LOWER_BOUND_SDS = 0.5
# What a failure loses for an incumbent, which unlike a proposal teaches nothing by failing.
INCUMBENT_FAILURE_LOSS = 15.0
# A waiting trial is pruned if its mean plus this many standard deviations is below the best mean.
PRUNING_SDS = 6.0
# The waiting trials of a rung are limited to the larger of this and a third of `concurrent_trials`.
MIN_WAITING_COUNT = 10


class Ranking(NamedTuple):
    """The forecasts of the trials that still matter, best first.

    Attributes:
        trials: Every waiting trial, and the best of the others.
        scores: For every trial of the study, the lower bound of its latest forecast, or -inf.
    """

    trials: IntArray
    forecast: Forecast
    scores: FloatArray

    @property
    def incumbent_mean(self) -> float:
        return float(self.forecast.means[0])


class Promotions(NamedTuple):
    """For each rung, the waiting trials that are worth promoting to it, best first.

    Attributes:
        gains: Each trial's `compute_gains`.
    """

    trials: list[IntArray]
    gains: list[FloatArray]


class Ranker:
    """Remembers each trial's latest forecast, so that an update costs what has changed."""

    def __init__(self, model: TrialModel) -> None:
        self._model = model
        self._incumbent = 0
        self._scores: FloatArray = np.zeros(0)
        self._release_counts: IntArray = np.zeros(0, dtype=np.int64)

    def rank_trials(self, history: History) -> Ranking | None:
        """Update the model. Return None before the first release."""
        if not history.release_counts.any():
            return None
        self._model.update_model(history)
        added_count = len(history.codes) - len(self._scores)
        self._scores = np.r_[self._scores, np.full(added_count, -np.inf)]
        is_selected = history.release_counts > np.r_[self._release_counts, np.zeros(added_count)]
        self._release_counts = history.release_counts
        is_selected[history.find_trials(Outcome.WAITING)] = True
        is_eligible = history.release_counts > 0
        order = np.argsort(-self._scores)
        order = order[is_eligible[order]]
        is_selected[order[history.select_period_leaders(order, UPDATED_TRIAL_COUNT)]] = True
        trials = np.flatnonzero(is_selected & is_eligible)
        self._model.set_reference(history.codes[self._incumbent])
        ranking = build_ranking(history, self._model, trials, self._scores)
        self._incumbent = int(ranking.trials[0])
        return ranking


def select_failed(history: History) -> BoolArray:
    """Return the trials that failed or diverged."""
    return np.asarray((history.has_failed | history.has_diverged).any(axis=1))


def build_ranking(
    history: History, model: TrialModel, trials: IntArray, scores: FloatArray
) -> Ranking:
    """Forecast and sort `trials`, and update their `scores`."""
    forecast = model.forecast_trials(trials)
    forecast.risks[select_failed(history)[trials]] = 1
    values = forecast.compute_values(INCUMBENT_FAILURE_LOSS) - LOWER_BOUND_SDS * forecast.sds
    values[forecast.risks == 1] = -np.inf
    scores[trials] = model.convert_to_scores(values)
    order = np.argsort(-values, kind="stable")
    return Ranking(trials[order], Forecast(*(column[order] for column in forecast)), scores)


def queue_promotions(
    history: History, ranking: Ranking | None, waiting: IntArray, concurrent_trials: int
) -> Promotions:
    """Return the `waiting` trials to keep. The others are pruned.

    A trial competes with the best one of its own period, whose scores are from the same sites.
    """
    if ranking is None:
        return Promotions([waiting[:0]] * history.rung_count, [np.zeros(0)] * history.rung_count)
    forecast = ranking.forecast
    # Relative to itself the incumbent is certain, so without its own variance it would never run.
    sds = np.hypot(forecast.relative_sds, forecast.sds)
    _, rows, inverse = np.unique(
        history.periods[ranking.trials], return_index=True, return_inverse=True
    )
    leads = forecast.means - forecast.means[rows[inverse]]
    gains = compute_gains(forecast._replace(means=leads, relative_sds=sds), 0.0)
    is_kept = leads + PRUNING_SDS * forecast.relative_sds >= 0
    is_kept &= (forecast.risks < 1) & np.isin(ranking.trials, waiting)
    rows = np.flatnonzero(is_kept)[np.argsort(-gains[is_kept], kind="stable")]
    limit = max(MIN_WAITING_COUNT, concurrent_trials // 3)
    rungs = history.release_counts[ranking.trials[rows]]
    queues = [rows[rungs == rung][:limit] for rung in range(history.rung_count)]
    return Promotions([ranking.trials[rows] for rows in queues], [gains[rows] for rows in queues])
