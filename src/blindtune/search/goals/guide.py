"""Ranks, promotes and proposes trials by their expected feasible improvement.

That is the expected improvement of the score, or of the hypervolume with two objectives, times the
probability that the constraints hold (Gardner et al., 2014).
"""

import numpy as np
from scipy.spatial.distance import cdist

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.goals import REQUIRED_PROBABILITY
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec
from blindtune.search.acquisition import INFORMATION_POWER, PARENT_COUNT, weigh_bounds
from blindtune.search.goals.models import (
    JointForecast,
    JointModel,
    compute_log_feasibilities,
    list_objectives,
    list_thresholds,
)
from blindtune.search.goals.pareto import compute_improvements, find_front
from blindtune.search.history import History
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.forecast import TrialModel
from blindtune.search.mutation import SAMPLE_SIZE, redraw_points, sample_neighbors
from blindtune.search.ranking import (
    LOWER_BOUND_SDS,
    MIN_WAITING_COUNT,
    Promotions,
    Ranking,
    select_failed,
)

# The search aims inside each bound by this multiple of a release's noise, because a configuration
# on the bound could never be confirmed.
MARGIN_FACTOR = 1.0
GENERATION_COUNT = 3
# This share of each generation redraws a random part of its parent's settings.
JUMP_FRACTION = 0.2
# Within this distance of a batch's earlier pick, in unit coordinates, a candidate loses its gain.
BATCH_RADIUS = 0.15
# The hypervolume's reference point lies below the front by this share of its extent.
REFERENCE_MARGIN = 0.1
_MIN_GAIN = 1e-300


class GoalGuide:
    """Replaces the search's ranking, promotions and acquisition. `rank_trials` comes first.

    Attributes:
        front_trials: The probably feasible trials that no other one dominates.
    """

    def __init__(self, spec: StudySpec, score_model: TrialModel) -> None:
        self.model, self._score_model = JointModel(spec, score_model), score_model
        self._spec, self._space = spec, SearchSpace(spec.search_space)
        self._encoder, self._incumbent = FeatureEncoder(self._space), 0
        self._objectives = list_objectives(spec.tracked_metrics)
        self._thresholds = list_thresholds(spec.tracked_metrics)

    def rank_trials(self, history: History) -> Ranking | None:
        """The best probably feasible trials alternate with those that may replace them.

        `Ranking.scores` has only that order.
        """
        if not len(trials := np.flatnonzero(history.release_counts)):
            return None
        self.model.update_models(history, history.codes[self._incumbent])
        forecast, has_failed = self.model.forecast_trials(trials), select_failed(history)[trials]
        forecast.risks[has_failed] = 1
        self._update_front(trials, forecast)
        sds = np.hypot(forecast.relative_sds, forecast.sds)
        self._log_gains = np.full(len(history.codes), -np.inf)
        self._log_gains[trials] = self._compute_log_gains(forecast, sds)
        logs = compute_log_feasibilities(forecast.means, forecast.sds, self._thresholds).sum(axis=1)
        survivals = 1 - forecast.risks.max(axis=1)
        values = survivals * (forecast.means - LOWER_BOUND_SDS * forecast.sds)[:, 0]
        is_feasible = (logs >= np.log(REQUIRED_PROBABILITY)) & ~has_failed
        positions = np.empty(len(trials))
        positions[is_feasible] = _compute_ranks(values[is_feasible])
        positions[~is_feasible] = _compute_ranks(self._log_gains[trials[~is_feasible]]) + 0.5
        positions[has_failed] = np.inf
        scores = np.full(len(history.codes), -np.inf)
        scores[trials] = -positions
        trials = trials[np.argsort(positions, kind="stable")]
        self._incumbent = int(trials[0])
        return Ranking(trials, self._score_model.forecast_trials(trials), scores)

    def _update_front(self, trials: IntArray, forecast: JointForecast) -> None:
        self._targets = self._thresholds + MARGIN_FACTOR * self.model.noise_sds
        logs = compute_log_feasibilities(forecast.means, forecast.sds, self._targets).sum(axis=1)
        rows = np.flatnonzero((logs > np.log(0.5)) & (forecast.risks.max(axis=1) < 0.5))
        points = forecast.means[:, self._objectives]
        rows = rows[find_front(points[rows])]
        self.front_trials, self._front = trials[rows], points[rows]
        # Without a feasible trial, any improves on this reference, so feasibility decides.
        self._reference = points.min(axis=0) - 1
        if len(rows):
            nadir = self._front.min(axis=0) - REFERENCE_MARGIN * np.ptp(self._front, axis=0)
            self._reference = np.minimum(nadir, np.median(points, axis=0))

    def _compute_log_gains(self, forecast: JointForecast, sds: FloatArray) -> FloatArray:
        columns = self._objectives
        gains = compute_improvements(
            forecast.means[:, columns], sds[:, columns], self._front, self._reference
        )
        gains *= (1 - forecast.risks.max(axis=1)) * forecast.information[:, 0] ** INFORMATION_POWER
        logs = compute_log_feasibilities(forecast.means, forecast.sds, self._targets).sum(axis=1)
        return np.asarray(np.log(np.maximum(gains, _MIN_GAIN)) + logs)

    def queue_promotions(self, history: History, waiting: IntArray) -> Promotions:
        """Return the `waiting` trials to keep, after a `rank_trials` that returned a ranking."""
        trials = waiting[~select_failed(history)[waiting]]
        trials = trials[np.argsort(-self._log_gains[trials], kind="stable")]
        limit = max(MIN_WAITING_COUNT, self._spec.concurrent_trials // 3)
        rungs = history.release_counts[trials]
        queues = [trials[rungs == rung][:limit] for rung in range(history.rung_count)]
        gains = np.exp(self._log_gains - self._log_gains.max())
        return Promotions(queues, [gains[queue] for queue in queues])

    def search_candidates(
        self, ranked_codes: FloatArray, count: int, rng: np.random.Generator
    ) -> FloatArray:
        """Return candidates, of which the first `count` form a diverse batch."""
        space, all_codes = self._space, self.model.histories[0].codes
        promising = np.argsort(-self._log_gains, kind="stable")[:PARENT_COUNT]
        parents = all_codes[np.r_[self.front_trials, promising]]
        size, codes, log_gains = SAMPLE_SIZE + 4 * count, parents[:0], np.zeros(0)
        for _ in range(GENERATION_COUNT):
            points = sample_neighbors(space, rng.choice(parents, size), rng)
            rates = (rng.random((size, 1)) < JUMP_FRACTION) * rng.random((size, 1))
            rates[:PARENT_COUNT] = 1.0
            children = space.convert_from_unit(redraw_points(space, points, rates, rng))
            forecast = self.model.forecast_codes(children)
            gains = self._compute_log_gains(
                forecast, np.minimum(forecast.relative_sds, forecast.sds)
            )
            gains += np.log(np.maximum(weigh_bounds(space, children, ranked_codes), _MIN_GAIN))
            codes, log_gains = np.vstack([codes, children]), np.r_[log_gains, gains]
            rows = np.argsort(-log_gains)[:size]
            codes, log_gains, parents = codes[rows], log_gains[rows], codes[rows[:PARENT_COUNT]]
        return np.vstack([self._select_batch(codes, log_gains, count), codes])

    def _select_batch(self, codes: FloatArray, log_gains: FloatArray, count: int) -> FloatArray:
        """Pick greedily, with a local penalty around each pick (González et al., 2016)."""
        features, rows = self._encoder.encode_codes(codes), []
        for _ in range(count):
            rows.append(row := log_gains.argmax())
            distances = cdist(features[[row]], features, "sqeuclidean")[0] / BATCH_RADIUS**2
            log_gains = log_gains + np.log(np.maximum(-np.expm1(-distances), _MIN_GAIN))
            log_gains[row] = -np.inf
        return codes[rows]


def _compute_ranks(values: FloatArray) -> IntArray:
    """Return 0 for the highest value, 1 for the next, and so on."""
    return np.argsort(-values, kind="stable").argsort()
