"""Forecasts the score and each tracked metric, with one model of the search's own kind each."""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.special import chdtri, log_ndtr, ndtr

from blindtune.metrics.measurements import is_measurement
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.goals import TrackedMetric
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec
from blindtune.search.goals.growth import estimate_growth_factors
from blindtune.search.history import MAX_SCORE_SD, History
from blindtune.search.model.extrapolation import Extrapolation
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.forecast import Forecast, TrialModel
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.results import StudyResults

# A measurement depends on the epochs if its changes exceed this many standard deviations of the
# noise and of a negligible change, which is this share of the differences between trials.
DRIFT_SDS, NEGLIGIBLE_DRIFT = 3.0, 0.03
# A model starts anew once a rung's growth factor has changed by this factor.
GROWTH_TOLERANCE = 1.1
_MIN_SD = 1e-12


class JointForecast(NamedTuple):
    """`Forecast` with a column for the score and for each tracked metric, on `History`'s scale."""

    means: FloatArray
    sds: FloatArray
    relative_sds: FloatArray
    information: FloatArray
    risks: FloatArray


def normalize_values(metric: TrackedMetric, values: FloatArray) -> FloatArray:
    """Map the metric's range to 0, its worst value, to 1."""
    worst, best = metric.score_range[:: 1 if metric.maximize else -1]
    return (values - worst) / (best - worst)


def list_thresholds(metrics: tuple[TrackedMetric, ...]) -> FloatArray:
    """Return each column's normalized bound, or -inf without a constraint."""
    bounds = [
        -np.inf if item.threshold is None else normalize_values(item, np.array(item.threshold))
        for item in metrics
    ]
    return np.array([-np.inf, *bounds])


def list_objectives(metrics: tuple[TrackedMetric, ...]) -> IntArray:
    """Return the columns of the objectives."""
    return np.flatnonzero([True, *(item.is_objective for item in metrics)])


def compute_log_feasibilities(
    means: FloatArray, sds: FloatArray, thresholds: FloatArray
) -> FloatArray:
    """Return the logarithm of the probability that each column meets its constraint."""
    return np.asarray(log_ndtr((means - thresholds) / sds))


class _MetricModel:
    """Forecasts a tracked metric like the score, or from its first rung if it stays constant.

    A latency rarely depends on the epochs. The chain of rungs cannot learn that from the few
    releases of a small study's higher rungs, and would stay unsure about every trial.
    """

    def __init__(self, spec: StudySpec, metric: TrackedMetric, is_fitted: bool) -> None:
        self._encoder, self._is_fitted = FeatureEncoder(SearchSpace(spec.search_space)), is_fitted
        self._spec = msgspec.structs.replace(
            spec,
            metric=None,
            reported_metrics=(),
            constraints=(),
            second_objective=None,
            measurements={},
            shared_models=None,
            direction="maximize" if metric.maximize else "minimize",
            score_range=metric.score_range,
        )
        self._first_spec = msgspec.structs.replace(self._spec, rung_epochs=spec.rung_epochs[:1])
        self._chain_model, self._first_model = map(
            self._create_model, (self._spec, self._first_spec)
        )
        self._growth_factors: FloatArray = np.ones(len(spec.rung_epochs))
        self._may_be_constant = is_measurement(metric.name) and len(spec.rung_epochs) > 1

    def _create_model(self, spec: StudySpec) -> TrialModel:
        encoder = self._encoder
        return Surrogate(encoder, spec.rung_epochs) if self._is_fitted else Extrapolation(encoder)

    def _rescale_rungs(self, history: History) -> History:
        """Return `history` with each rung's values in the scale of the last."""
        factors = estimate_growth_factors(history, self._spec.rung_epochs)
        if np.abs(np.log(factors / self._growth_factors)).max() > np.log(GROWTH_TOLERANCE):
            self._growth_factors, self._chain_model = factors, self._create_model(self._spec)
        results, factors = history.results, self._growth_factors
        means, noise_sds = factors * results.means, factors * results.noise_sds
        return History(self._spec, replace(results, means=means, noise_sds=noise_sds))

    def update_model(
        self, results: StudyResults, open_trials: IntArray
    ) -> tuple[History, TrialModel]:
        """Return the metric's history, and the model that now forecasts it."""
        history = History(self._spec, results)
        self.is_constant = self._may_be_constant and not _has_drift(history)
        # A ratio means nothing for values that can be negative.
        if self._may_be_constant and not self.is_constant and self._spec.score_range[0] >= 0:
            history = self._rescale_rungs(history)
        fitted, model = history, self._chain_model
        if self.is_constant:
            names = ("means", "noise_sds", "outcomes", "cohorts", "split_weights", "is_complete")
            columns = {name: getattr(results, name)[:, :1] for name in (*names, "has_failed")}
            if results.population_indices is not None:
                columns["population_indices"] = results.population_indices[:, :1]
            fitted, model = (
                History(self._first_spec, replace(results, **columns)),
                self._first_model,
            )
        fitted.open_trials = open_trials
        model.update_model(fitted)
        return history, model


def _has_drift(history: History) -> bool:
    """Return whether the trials' later releases differ from their first by more than the noise."""
    is_used = history.is_precise & ~history.has_diverged
    is_pair = is_used[:, 1:] & is_used[:, :1]
    if not (count := np.count_nonzero(is_pair)):
        return False
    changes = (history.scores[:, 1:] - history.scores[:, :1])[is_pair]
    variances = (history.noise_sds[:, 1:] ** 2 + history.noise_sds[:, :1] ** 2)[is_pair]
    variances += (NEGLIGIBLE_DRIFT * history.scores[is_used[:, 0], 0].std()) ** 2
    has_shift = abs((changes / variances).sum()) > DRIFT_SDS * np.sqrt((1 / variances).sum())
    return bool(has_shift or (changes**2 / variances).sum() > chdtri(count, ndtr(-DRIFT_SDS)))


class JointModel:
    """Column 0 is `score_model`, which the search shares.

    Attributes:
        histories: One per column, like `models`.
    """

    histories: list[History]

    def __init__(self, spec: StudySpec, score_model: TrialModel) -> None:
        is_fitted, self.models = isinstance(score_model, Surrogate), [score_model]
        self._tracked = [_MetricModel(spec, item, is_fitted) for item in spec.tracked_metrics]

    def update_models(self, history: History, reference_code: FloatArray) -> None:
        """Catch up with `history`, and make forecasts relative to `reference_code`."""
        results, self.histories, self.models = history.results, [history], self.models[:1]
        self.models[0].update_model(history)
        for index, tracked in enumerate(self._tracked):
            means, sds = results.tracked_means[..., index], results.tracked_noise_sds[..., index]
            own_results = replace(results, means=means, noise_sds=sds)
            own_history, model = tracked.update_model(own_results, history.open_trials)
            self.histories.append(own_history)
            self.models.append(model)
        for model in self.models:
            model.set_reference(reference_code)

    @property
    def noise_sds(self) -> FloatArray:
        """Each column's lowest noise so far."""
        return np.array([np.nanmin(history.noise_sds) for history in self.histories])

    @property
    def final_rungs(self) -> list[int]:
        """By column, a rung whose releases measure the last rung's value."""
        return [-1, *(0 if tracked.is_constant else -1 for tracked in self._tracked)]

    def forecast_trials(self, trials: IntArray) -> JointForecast:
        return self._join_forecasts(lambda model: model.forecast_trials(trials))

    def forecast_codes(self, codes: FloatArray) -> JointForecast:
        """The models must be surrogates."""

        def forecast_codes(model: TrialModel) -> Forecast:
            assert isinstance(model, Surrogate)
            return model.forecast_codes(codes)

        return self._join_forecasts(forecast_codes)

    def _join_forecasts(self, get_forecast: Callable[[TrialModel], Forecast]) -> JointForecast:
        columns = []
        for model in self.models:
            means, sds, relative_sds, information, risks = get_forecast(model)
            lows, centers, highs = model.convert_to_scores(means + np.outer([-1, 0, 1], sds))
            score_sds = ((highs - lows) / 2).clip(_MIN_SD, MAX_SCORE_SD)
            relative_sds = (score_sds * relative_sds / sds).clip(_MIN_SD, MAX_SCORE_SD)
            columns.append([centers.clip(0, 1), score_sds, relative_sds, information, risks])
        return JointForecast(*np.moveaxis(np.array(columns), 0, -1))
