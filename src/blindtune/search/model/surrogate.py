"""Predicts the last rung from all of a study's releases, and keeps up to date with them."""

from collections.abc import Sequence

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.history import History
from blindtune.search.model.chain import RungChain
from blindtune.search.model.cohorts import MIN_VARIANCE
from blindtune.search.model.failures import FailureModel
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.forecast import FAILURE_LOSS, Forecast
from blindtune.search.model.kernel import Points, expand_terms
from blindtune.search.model.offsets import estimate_offsets
from blindtune.search.model.periods import estimate_period_shifts
from blindtune.search.model.posterior import multiply_vector
from blindtune.search.model.preferences import PreferenceFitter, Preferences
from blindtune.search.model.rung_model import REBUILD_GROWTH_FACTOR, TRIAL_NUGGET_FRACTION, Releases

# New releases affect only their own trials until they are this fraction of all releases: the first
# value for a refit between two advices, and the second for one that delays an advice.
REFIT_FRACTIONS = (0.05, 0.2)
# With fewer open evaluations, no refit is deferred.
MIN_DEFERRING_OPEN_COUNT = 32


class Surrogate:
    """Predicts the warped score of all sites at the last rung, for trials and for new codes.

    Its unit is the last rung's `ScoreWarp.spread`.

    Attributes:
        version: Changes whenever the predictions for new codes do.
    """

    group_sds: FloatArray

    def __init__(self, encoder: FeatureEncoder, rung_epochs: Sequence[int]) -> None:
        self.encoder, self._rung_count = encoder, len(rung_epochs)
        feature_count = len(encoder.feature_settings)
        self._chain = RungChain(encoder, self._rung_count)
        self._failures = FailureModel(feature_count, encoder.numeric_count, self._rung_count)
        self._features: FloatArray = np.zeros((0, feature_count))
        self._terms = expand_terms(self._features, encoder.numeric_count)
        self._deviations: FloatArray = np.zeros((0, self._rung_count))
        self._own_fractions: FloatArray = np.zeros((0, self._rung_count))
        self._forecasts: FloatArray = np.zeros((len(Forecast._fields), 0))
        self._forecast_counts: IntArray = np.zeros(0, dtype=np.int64)
        self._failure_counts: IntArray = np.zeros(1, dtype=np.int64)
        self.version = self._solved_count = 0
        self.group_offsets: FloatArray = np.zeros(1)
        self._preference_fitter = PreferenceFitter(encoder)
        self.preferences: Preferences | None = None

    def update_model(self, history: History, is_deferred: bool = False) -> None:
        """Catch up with `history`. If `is_deferred`, no advice is waiting for the result."""
        self._history = history
        self._add_trials()
        release_count, open_count = int(history.release_counts.sum()), len(history.open_trials)
        due_count = REFIT_FRACTIONS[not is_deferred] * release_count
        if open_count < MIN_DEFERRING_OPEN_COUNT:
            due_count = max(min(REFIT_FRACTIONS[0] * release_count, open_count // 4), 1)
        if release_count - self._solved_count >= due_count:
            self.version, self._solved_count = self.version + 1, release_count
            self._refit_model()
        if (
            is_deferred
            or release_count == self._solved_count
            or open_count < MIN_DEFERRING_OPEN_COUNT
        ):
            self._fit_failures()

    def _refit_model(self) -> None:
        history, models = self._history, self._chain.models
        is_new = ~np.isnan(history.scores) & ~history.has_diverged
        if not is_new[:, 0].any():
            is_new[:, 0] = ~np.isnan(history.scores[:, 0])
        self._period_shifts = estimate_period_shifts(history, self._features)
        self.preferences = self._preference_fitter.fit_preferences(history)
        for rung, model in enumerate(models):
            is_new[model.trials, rung] = False
            self._refit_rung(rung, np.flatnonzero(is_new[:, rung]))
        self._forecast_counts[:] = -1
        self._unit = models[-1].warp.spread
        self._loadings = self._chain.compute_loadings() / self._unit
        if any(model.is_refitted for model in models):
            evidence = [model.offset_evidence for model in models]
            self.group_offsets, self.group_sds = estimate_offsets(evidence, self._population[0])
        self._reference_code = history.codes[:0]

    def set_reference(self, code: FloatArray) -> None:
        if code.tobytes() == self._reference_code.tobytes():
            return
        self._reference_code = code
        points, deviations = self._build_points(code[None])
        self._reference = self._chain.predict_rungs(points, deviations, self._rung_count)[1]
        self._reference_columns = [model.build_columns(points) for model in self._chain.models]
        self._reference_variances = np.hstack([p.compute_variances() for p in self._reference])

    def forecast_trials(self, trials: IntArray) -> Forecast:
        """A trial keeps its forecast, and the reference of it, until a release or `version`."""
        counts = self._history.release_counts
        stale = trials[self._forecast_counts[trials] != counts[trials]]
        if len(stale):
            self._forecast_counts[stale] = counts[stale]
            self._forecasts[:, stale] = self._forecast_points(
                self._get_points(stale),
                self._deviations[stale],
                self._own_fractions[stale],
                counts[stale],
                self._warp_unfitted_scores(stale),
            )
        return Forecast(*self._forecasts[:, trials])

    def forecast_codes(self, codes: FloatArray) -> Forecast:
        points, zeros = self._build_points(codes)
        counts = np.zeros(len(codes), dtype=np.int64)
        return self._forecast_points(points, zeros, zeros, counts, zeros + np.nan)

    def predict_values(self, codes: FloatArray, sd_count: FloatArray | float = 0.0) -> FloatArray:
        """Return `Forecast.compute_values` of new trials, plus `sd_count` standard deviations."""
        points, deviations = self._build_points(codes)
        full_count = self._rung_count if np.any(sd_count) else 0
        means, predictions = self._chain.predict_rungs(points, deviations, full_count)
        variances = sum(
            loading**2 * prediction.compute_variances()
            for loading, prediction in zip(self._loadings[-1], predictions, strict=False)
        )
        losses = FAILURE_LOSS * self._failures.predict_risks(points.features, 0)
        return np.asarray(means[-1] / self._unit + sd_count * np.sqrt(variances) - losses)

    def predict_joint_covariance(self, codes: FloatArray) -> FloatArray:
        """Return the covariance of new trials' differences to the reference."""
        points, deviations = self._build_points(np.vstack([self._reference_code, codes]))
        predictions = self._chain.predict_rungs(points, deviations, self._rung_count)[1]
        covariance = np.zeros((len(deviations), len(deviations)))
        for model, (_, basis, spreads, _), loading in zip(
            self._chain.models, predictions, self._loadings[-1], strict=True
        ):
            columns = model.build_columns(points)
            prior = columns.compute_covariance(points, columns.cohorts)
            covariance += loading**2 * (prior - basis @ basis.T + spreads @ spreads.T)
        differences = covariance[1:] - covariance[:1]
        return differences[:, 1:] - differences[:, :1]

    def compute_sensitivities(self) -> FloatArray:
        """Return the prior standard deviation of the last rung's slope along each feature."""
        kernels = [model.kernel for model in self._chain.models]
        variances = np.array([kernel.variance * kernel.relevances**2 for kernel in kernels])
        return np.asarray(np.sqrt(self._loadings[-1] ** 2 @ variances))

    def convert_to_scores(self, values: FloatArray) -> FloatArray:
        return self._chain.models[-1].warp.unwarp_values(values * self._unit)

    def _add_trials(self) -> None:
        if not len(self._features):
            self._population = self._history.population_shares[None]
            self.group_offsets = np.zeros(self._population.shape[1])
            self._shares = [self._population[:0]] * self._rung_count
        if len(codes := self._history.codes[len(self._features) :]):
            points, zeros = self._build_points(codes)
            self._features = np.vstack([self._features, points.features])
            self._terms = np.vstack([self._terms, points.terms])
            self._deviations = np.vstack([self._deviations, zeros])
            self._own_fractions = np.vstack([self._own_fractions, zeros])
            self._forecasts = np.pad(self._forecasts, [(0, 0), (0, len(codes))])
            self._forecast_counts = np.append(self._forecast_counts, np.full(len(codes), -1))

    def _refit_rung(self, rung: int, new_trials: IntArray) -> None:
        history, model = self._history, self._chain.models[rung]
        if len(new_trials):
            shares = history.compute_cohort_shares(new_trials, np.full(len(new_trials), rung))
            self._shares[rung] = np.vstack([self._shares[rung], shares])
        trials = np.r_[model.trials, new_trials]
        points, cells = self._get_points(trials)._replace(shares=self._shares[rung]), (trials, rung)
        effects = self._compute_cohort_effects(trials, points.shares)
        releases = Releases(
            trials,
            points,
            history.scores[cells] - self._period_shifts[cells] - effects,
            history.noise_sds[cells],
            history.is_precise[cells],
            self._chain.predict_inputs(points, self._deviations[trials], rung),
        )
        self._chain.adapt_gain_prior(rung)
        model.fit_releases(releases, self._get_points(np.zeros(1, int)), self.group_offsets)
        pending = history.open_trials[history.release_counts[history.open_trials] == rung]
        points = self._get_points(pending)
        inputs = self._chain.predict_inputs(points, self._deviations[pending], rung)
        model.expect_releases(points, inputs)
        self._deviations[cells], self._own_fractions[cells] = model.estimate_deviations(releases)

    def _compute_cohort_effects(self, trials: IntArray, shares: FloatArray) -> FloatArray:
        effects = shares @ self.group_offsets
        if self.preferences is not None:
            effects += self.preferences.compute_effects(self._history.codes[trials], shares)
        return np.asarray(effects)

    def _fit_failures(self) -> None:
        history = self._history
        is_released: BoolArray = ~np.isnan(history.scores)
        has_failed = history.has_failed | history.has_diverged
        for rung, model in enumerate(self._chain.models):
            has_failed[model.find_collapsed_trials(), rung] = True
        counts = np.r_[np.count_nonzero(is_released), np.ones(len(has_failed)) @ has_failed]
        if (counts > REBUILD_GROWTH_FACTOR * self._failure_counts).any():
            self._failure_counts, self._forecast_counts[:] = counts, -1
            trials, rungs = np.nonzero(is_released | has_failed)
            self._failures.fit_labels(self._features[trials], rungs, has_failed[trials, rungs])

    def _build_points(self, codes: FloatArray) -> tuple[Points, FloatArray]:
        """Return the points of new trials, and their deviations."""
        features = self.encoder.encode_codes(codes)
        terms = expand_terms(features, self.encoder.numeric_count)
        return Points(features, terms, self._population), np.zeros((len(codes), self._rung_count))

    def _get_points(self, trials: IntArray) -> Points:
        return Points(self._features[trials], self._terms[trials], self._population)

    def _warp_unfitted_scores(self, trials: IntArray) -> FloatArray:
        """Return shape (trials, rungs): the releases since the latest refit, and otherwise NaN."""
        is_unfitted = self._history.is_precise[trials] & (self._own_fractions[trials] == 0)
        scores = np.where(is_unfitted, self._history.scores[trials], np.nan)
        rows, rungs = np.nonzero(~np.isnan(scores))
        if len(rows):
            shares = self._history.compute_cohort_shares(trials[rows], rungs)
            scores[rows, rungs] -= self._compute_cohort_effects(trials[rows], shares)
            for rung, model in enumerate(self._chain.models):
                scores[:, rung] = model.warp.warp_scores(scores[:, rung])
        return scores

    def _forecast_points(
        self,
        points: Points,
        deviations: FloatArray,
        own_fractions: FloatArray,
        counts: IntArray,
        unfitted_values: FloatArray,
    ) -> Forecast:
        """`counts` are the release counts. The rungs' errors are independent, so variances add.

        Each of the `unfitted_values` updates only its own trial, by one Kalman step.
        """
        if not len(self._reference_code):
            self.set_reference(self._history.codes[0])
        rung_means, predictions = self._chain.predict_rungs(points, deviations, self._rung_count)
        means, remainders = np.column_stack(rung_means), 1 - own_fractions
        nuggets = np.array([model.kernel.nugget for model in self._chain.models])
        noise = (1 - TRIAL_NUGGET_FRACTION) * nuggets
        noise += [model.future_noise for model in self._chain.models]
        variances, references = np.empty((2, *remainders.shape))
        for rung, (_, basis, spreads, omitted_variances) in enumerate(predictions):
            reference, columns = self._reference[rung], self._reference_columns[rung]
            variances[:, rung] = remainders[:, rung] * np.vecdot(spreads, spreads)
            variances[:, rung] += omitted_variances
            references[:, rung] = columns.compute_covariance(points, columns.cohorts)[:, 0]
            explained = multiply_vector(basis, reference.basis[0])
            references[:, rung] += multiply_vector(spreads, reference.spreads[0]) - explained
            rows = np.flatnonzero(~np.isnan(unfitted_values[:, rung]))
            own_variances = variances[rows, rung] + TRIAL_NUGGET_FRACTION * nuggets[rung]
            remainders[rows, rung] = noise[rung] / (noise[rung] + own_variances)
            shifts = (1 - remainders[rows, rung]) * (unfitted_values - means)[rows, rung]
            means[rows] += np.outer(shifts, self._unit * self._loadings[:, rung])
        references *= remainders
        totals = remainders * (variances + TRIAL_NUGGET_FRACTION * nuggets)
        # A new trial's own term would reward near repeats of the best trial.
        differences = np.where(counts[:, None] > 0, totals, variances) - references

        last, next_rungs = self._loadings[-1], np.minimum(counts, self._rung_count - 1)
        following = self._loadings[next_rungs]
        relative_variances = (differences - references + self._reference_variances) @ last**2
        relative_variances = np.maximum(relative_variances, MIN_VARIANCE)
        next_variances = np.vecdot(following**2, totals) + noise[next_rungs] / self._unit**2
        information = ((following * differences) @ last) ** 2 / next_variances / relative_variances
        return Forecast(
            (means[:, -1] + deviations[:, -1]) / self._unit,
            np.sqrt(np.maximum(totals @ last**2, MIN_VARIANCE)),
            np.sqrt(relative_variances),
            np.minimum(information, 1.0),
            self._failures.predict_risks(points.features, counts),
        )
