"""One Gaussian process over settings, rungs and cohorts, kept up to date with a study."""

from collections.abc import Iterator, Sequence

import numpy as np
from scipy.special import expit

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.search.history import History
from blindtune.search.model.cohorts import CohortEmbedding
from blindtune.search.model.failures import FailureModel
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.forecast import Forecast
from blindtune.search.model.kernel import Points
from blindtune.search.model.likelihood import KernelFitter, Sample
from blindtune.search.model.posterior import Blocks, Posterior
from blindtune.search.model.warp import ScoreWarp

INDUCING_COUNT = 256
FITTED_RELEASE_COUNT = 320
# The kernel is fitted again, and a sparse posterior is rebuilt, once the releases grow this much.
# The first factor applies while the posterior is exact.
GROWTH_FACTORS = (1.12, 1.25)
FAILURE_GROWTH_FACTOR = 1.1
_WARPED_RELEASE_COUNT = 4096
_BLOCKS_PER_BATCH = 512
_MIN_VARIANCE = 1e-12
# The offsets' prior scales with `score_range` up to this warped width, to stay well conditioned.
_MAX_WARPED_RANGE = 1000.0
# The noise variance that removes a diverged release from the Gaussian process.
_IGNORED_VARIANCE = 1e4
# Scores below this quantile of their rung count as noisier, so that the fit favors good ones.
GOOD_QUANTILE = 0.9
# The logarithm of the best trial's sampling weight over the worst one's, by first-rung rank.
SAMPLE_FOCUS = 4.0
# The standard deviation of that noise, per unit of distance from the quantile.
SHORTFALL_NOISE = 0.25
# The variance of a group's offset over the settings, relative to that of its constant part.
OFFSET_VARIATION = 0.1


class Surrogate:
    """Predicts the warped score of all sites at the last rung, for trials and for new codes."""

    def __init__(self, encoder: FeatureEncoder, rung_epochs: Sequence[int]) -> None:
        self._encoder, self._last_rung = encoder, len(rung_epochs) - 1
        feature_count = len(encoder.feature_settings)
        self._fitter = KernelFitter(encoder.feature_settings, rung_epochs)
        self._failures = FailureModel(feature_count, encoder.numeric_count, len(rung_epochs))
        self._features: FloatArray = np.zeros((0, feature_count))
        self._added_counts: IntArray = np.zeros(0, dtype=np.int64)
        self._fitted_count = self._fitted_failure_count = 0
        self.group_offsets: FloatArray = np.zeros(1)
        self.cohort_bias = 0.0

    def update_model(self, history: History) -> None:
        self._history = history
        new_codes = history.codes[len(self._features) :]
        if len(new_codes):
            self._features = np.vstack([self._features, self._encoder.encode_codes(new_codes)])
        added_counts = np.pad(self._added_counts, (0, len(new_codes)))
        release_count = int(history.release_counts.sum())
        growth = GROWTH_FACTORS[release_count > INDUCING_COUNT]
        has_grown = release_count >= growth * self._fitted_count
        failure_count = int(np.count_nonzero(history.has_failed | history.has_diverged))
        if has_grown or failure_count > FAILURE_GROWTH_FACTOR * self._fitted_failure_count:
            self._fitted_failure_count = failure_count
            self._fit_failures()
        if has_grown or added_counts.sum() < release_count <= INDUCING_COUNT:
            rng = np.random.default_rng(release_count)
            if has_grown:
                self._fitted_count = release_count
                self._fit_warp(rng)
                self._fit_kernel_and_offsets(rng)
            self._fit_warp(rng)
            self._select_inducing_points(rng)
            added_counts[:] = 0
        changed = np.flatnonzero(history.release_counts > added_counts)
        for rows, blocks in self._iterate_blocks(changed, 0):
            is_new = blocks.points.rungs >= added_counts[changed[rows], None]
            self._posterior.add_releases(blocks, is_new)
        self._added_counts = history.release_counts
        pending = [blocks for _, blocks in self._iterate_blocks(history.open_trials, 1)]
        self._posterior.solve_weights(pending)
        self.set_reference(history.codes[0])

    def set_reference(self, code: FloatArray) -> None:
        blocks = self._build_new_blocks(code[None], [self._last_rung])
        self._reference_variance = self._posterior.set_reference(blocks.points)

    def forecast_trials(self, trials: IntArray) -> Forecast:
        columns = np.zeros((len(Forecast._fields), len(trials)))
        for rows, blocks in self._iterate_blocks(trials, 2):
            columns[:, rows] = self._forecast_blocks(blocks)
        return Forecast(*columns)

    def forecast_codes(self, codes: FloatArray) -> Forecast:
        return self._forecast_blocks(self._build_new_blocks(codes, [0, self._last_rung]))

    def screen_codes(self, codes: FloatArray) -> Forecast:
        """Return `forecast_codes` without a meaningful `information`, at half of its cost."""
        return self._forecast_blocks(self._build_new_blocks(codes, [self._last_rung]))

    def predict_joint_covariance(self, codes: FloatArray) -> FloatArray:
        blocks = self._build_new_blocks(codes, [self._last_rung])
        return self._posterior.predict_joint_covariance(blocks.points)

    def convert_to_scores(self, values: FloatArray) -> FloatArray:
        return self._warp.unwarp_values(values)

    def _fit_failures(self) -> None:
        history = self._history
        is_released = ~np.isnan(history.scores)
        has_failed = history.has_failed | history.has_diverged
        trials, rungs = np.nonzero(is_released | has_failed)
        self._failures.fit_labels(self._features[trials], rungs, has_failed[trials, rungs])

    def _fit_warp(self, rng: np.random.Generator) -> None:
        history = self._history
        releases = self._sample_releases(_WARPED_RELEASE_COUNT, rng)
        scores = self._remove_offsets(
            history.scores[releases], history.compute_cohort_shares(*releases)
        )
        self._warp = ScoreWarp(scores, history.noise_sds[releases])
        values = self._warp.warp_scores(scores)
        self._good_values = np.full(history.rung_count, -np.inf)
        for rung in np.unique(releases[1]):
            self._good_values[rung:] = np.quantile(values[releases[1] == rung], GOOD_QUANTILE)
        # A future release is assumed to be as good and as noisy as the best of its rung.
        rungs = np.minimum(np.arange(history.rung_count), history.release_counts.max() - 1)
        best = np.nanargmax(history.scores[:, rungs], axis=0), rungs
        slopes = self._warp.compute_slopes(history.scores[best])
        self._future_noise = (history.noise_sds[best] * slopes) ** 2

    def _fit_kernel_and_offsets(self, rng: np.random.Generator) -> None:
        trials, rungs = self._sample_releases(FITTED_RELEASE_COUNT, rng)
        history = self._history
        shares = history.compute_cohort_shares(trials, rungs)
        self._cohorts = CohortEmbedding(shares)
        self._population = self._cohorts.embed_shares(history.population_shares)
        points, targets, noise = self._warp_releases(trials, rungs[:, None])
        # The warp is linearized per rung: a release's own slope would reveal its target.
        sums = np.bincount(rungs, self._warp.compute_slopes(history.scores[trials, rungs]))
        slopes = sums[rungs] / np.bincount(rungs)[rungs]
        design = slopes[:, None] * (shares - history.population_shares)
        targets = targets[:, 0] + (design * self.group_offsets).sum(axis=1)
        unit = min(_MAX_WARPED_RANGE / slopes.max(), 1.0)
        basis = unit * self._cohorts.offset_basis
        prior_means = self._encoder.compute_prior_means(points.features)
        sample = Sample(points, trials, targets, noise[:, 0], design @ basis, prior_means)
        fit = self._fitter.fit_kernel(sample)
        basis = basis - history.population_shares @ basis
        self._kernel, self.group_offsets = fit.kernel, basis @ fit.offset_means
        self.cohort_bias = fit.kernel.cohort_variance * float(self._population @ self._population)
        variances = np.vecdot(basis @ fit.offset_covariance, basis)
        self.group_sds: FloatArray = np.sqrt(
            variances + OFFSET_VARIATION * unit**2 * fit.kernel.offset_variance
        )

    def _remove_offsets(self, scores: FloatArray, shares: FloatArray) -> FloatArray:
        """Return what all sites would have scored, if the groups differed by their offsets only."""
        return np.asarray(scores - (shares * self.group_offsets).sum(axis=-1))

    def _select_inducing_points(self, rng: np.random.Generator) -> None:
        trials, rungs = self._sample_releases(3 * INDUCING_COUNT, rng)
        points, targets, _ = self._warp_releases(trials, rungs[:, None])
        self._posterior = Posterior(self._kernel, points, expit(targets[:, 0]), INDUCING_COUNT)

    def _sample_releases(self, count: int, rng: np.random.Generator) -> tuple[IntArray, IntArray]:
        """Return the trials and rungs of up to `count` releases, preferring good trials."""
        history = self._history
        ranks = np.nan_to_num(history.scores[:, 0], nan=-np.inf).argsort().argsort()
        weights = history.release_counts * np.exp(SAMPLE_FOCUS * ranks / len(ranks))
        order = np.argsort(-weights / rng.exponential(size=len(weights)))
        rows, rungs = np.nonzero((~np.isnan(history.scores) & ~history.has_diverged)[order])
        return order[rows[:count]], rungs[:count]

    def _iterate_blocks(
        self, trials: IntArray, future_count: int
    ) -> Iterator[tuple[IntArray, Blocks]]:
        """Yield indices into `trials` and their blocks.

        A block has the trial's releases, then the first `future_count` of its next and last rungs.
        """
        counts = self._history.release_counts[trials]
        for count in np.unique(counts).tolist():
            future_rungs = [min(count, self._last_rung), self._last_rung][:future_count]
            selected = np.flatnonzero(counts == count)
            for start in range(0, len(selected), _BLOCKS_PER_BATCH):
                rows = selected[start : start + _BLOCKS_PER_BATCH]
                rungs = np.tile(np.arange(count), (len(rows), 1))
                blocks = self._build_released_blocks(trials[rows], rungs)
                yield rows, self._append_future_rungs(blocks, future_rungs)

    def _build_released_blocks(self, trials: IntArray, rungs: IntArray) -> Blocks:
        points, targets, noise = self._warp_releases(trials, rungs)
        targets -= self._compute_prior_means(points.features)[:, None]
        return Blocks(points, targets, noise)

    def _compute_prior_means(self, features: FloatArray) -> FloatArray:
        return self._kernel.mean_weight * self._encoder.compute_prior_means(features)

    def _warp_releases(self, trials: IntArray, rungs: IntArray) -> Blocks:
        history, features, releases = (
            self._history,
            self._features[trials],
            (trials[:, None], rungs),
        )
        shares = history.compute_cohort_shares(*releases)
        scores = self._remove_offsets(history.scores[releases], shares)
        targets = self._warp.warp_scores(scores)
        noise = (history.noise_sds[releases] * self._warp.compute_slopes(scores)) ** 2
        noise[history.has_diverged[releases]] = _IGNORED_VARIANCE
        cohorts = self._cohorts.embed_shares(shares)
        noise += (SHORTFALL_NOISE * np.maximum(self._good_values[rungs] - targets, 0.0)) ** 2
        return Blocks(Points(features, rungs, cohorts), targets, noise)

    def _build_new_blocks(self, codes: FloatArray, rungs: list[int]) -> Blocks:
        return self._build_future_blocks(self._encoder.encode_codes(codes), rungs)

    def _build_future_blocks(self, features: FloatArray, rungs: list[int]) -> Blocks:
        rung_table = np.tile(np.array(rungs, dtype=np.int64), (len(features), 1))
        points = Points(features, rung_table, np.tile(self._population, (*rung_table.shape, 1)))
        return Blocks(points, np.zeros((len(features), 0)), self._future_noise[rung_table])

    def _append_future_rungs(self, blocks: Blocks, rungs: list[int]) -> Blocks:
        future = self._build_future_blocks(blocks.points.features, rungs)
        points = Points(
            blocks.points.features,
            np.hstack([blocks.points.rungs, future.points.rungs]),
            np.hstack([blocks.points.cohorts, future.points.cohorts]),
        )
        return Blocks(points, blocks.targets, np.hstack([blocks.noise, future.noise]))

    def _forecast_blocks(self, blocks: Blocks) -> Forecast:
        features = blocks.points.features
        means, covariances, references = self._posterior.predict_blocks(blocks)
        variances = np.maximum(covariances[:, -1, -1], _MIN_VARIANCE)
        if not blocks.targets.shape[1]:
            # A new trial's own term would reward near repeats of the best trial.
            rungs = blocks.points.rungs[0]
            own = self._kernel.trial_variance * self._kernel.rung_covariance[rungs, rungs[-1]]
            covariances[:, :, -1] -= own
        differences = covariances[:, :, -1] - references
        relative_variances = differences[:, -1] - references[:, -1] + self._reference_variance
        relative_variances = np.maximum(relative_variances, _MIN_VARIANCE)
        noise = blocks.noise[:, blocks.targets.shape[1]] + self._kernel.release_variance
        return Forecast(
            means[:, -1] + self._compute_prior_means(features),
            np.sqrt(variances),
            np.sqrt(relative_variances),
            differences[:, 0] ** 2 / (relative_variances * (covariances[:, 0, 0] + noise)),
            self._failures.predict_risks(features, blocks.targets.shape[1]),
        )
