"""The model of one rung: its warp, kernel and posterior, and when each is fitted again."""

from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.model.cohorts import CohortEmbedding
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.kernel import KernelColumns, Points
from blindtune.search.model.likelihood import KernelFitter, Sample
from blindtune.search.model.offsets import extract_evidence
from blindtune.search.model.posterior import Posterior, Prediction
from blindtune.search.model.warp import ScoreWarp

# Times the cube root of a rung's releases, this is the number of its inducing points.
INDUCING_FACTOR = 30
# The kernel is fitted to this many releases, and the posterior is exact for as many.
FITTED_RELEASE_COUNT = 240
# The growth of the releases after which a sparse posterior gets new inducing points.
REBUILD_GROWTH_FACTOR = 1.13
# The same for the kernel's fit.
REFIT_GROWTH_FACTOR = 1.5
# The mean and the standard deviation of the coefficient of `FeatureEncoder.compute_prior_means`.
PRIOR_MEAN_WEIGHT = 0.7
# The logarithm of the best release's sampling weight over the worst one's.
SAMPLE_FOCUS = 3.0
# An outlier is this many standard deviations below what the other releases predict.
OUTLIER_SDS = 4.0
# Its noise variance grows by this fraction of the square of that deficit.
OUTLIER_NOISE = 0.1
# With fewer releases, the first rung has no outliers, and a higher one follows the lower's refits.
FEW_RELEASE_COUNT = 30
# From this many releases on, the first rung chooses between the two kinds of warp for all rungs.
MIN_CONVEX_RELEASE_COUNT = 150
# The other kind replaces the present one if its log likelihood is higher by this much.
MIN_WARP_EVIDENCE = 5.0
# A convex warp shrinks the differences among the best scores, so it needs a precise model: a
# release's median standard deviation, given the others, must be at most this many spreads.
MAX_CONVEX_RESIDUAL_SD = 0.25
# The part of the nugget that belongs to the trial. The rest belongs to the release.
TRIAL_NUGGET_FRACTION = 0.5
# The offsets' prior scales with `score_range` up to this many spreads, to stay well conditioned.
_MAX_RANGE_SPREADS = 1000.0


class Releases(NamedTuple):
    """Releases of one rung.

    Attributes:
        scores: Without the groups' offsets.
        inputs: Shape (releases, inputs): what the lower rungs predict.
    """

    trials: IntArray
    points: Points
    scores: FloatArray
    noise_sds: FloatArray
    is_precise: BoolArray
    inputs: FloatArray

    def select_rows(self, rows: IntArray | slice) -> "Releases":
        return Releases(
            self.trials[rows],
            self.points.select_rows(rows),
            self.scores[rows],
            self.noise_sds[rows],
            self.is_precise[rows],
            self.inputs[rows],
        )


class RungModel:
    """A rung's warped score is a constant, plus a linear function of inputs, plus a process.

    `fit_releases` and `expect_releases` must precede predictions. Only the first rung needs a
    release.

    Args:
        input_priors: The mean and the standard deviation of each input's coefficient.

    Attributes:
        trials: The trial of each release, in the posterior's order.
        prior_means: Of the coefficients, which end with those of the inputs.
        is_rebuilt: The latest `fit_releases` replaced the warp and the inducing points.
        is_refitted: It replaced the kernel too.
        future_noise: The noise variance of a future release that is as good as the best one.
    """

    warp: ScoreWarp
    future_noise: float
    _posterior: Posterior
    _deficits: FloatArray

    def __init__(
        self, encoder: FeatureEncoder, input_priors: FloatArray, lower: "RungModel | None"
    ) -> None:
        self._encoder, self._lower = encoder, lower
        self._fitter = KernelFitter(encoder.feature_settings, encoder.numeric_count)
        own_priors = [(0.0, 1.0), (0.0, 0.0)] if lower else [(0.0, 2.0), (PRIOR_MEAN_WEIGHT,) * 2]
        self.prior_means, self._prior_sds = np.vstack([own_priors, input_priors]).T
        self.trials: IntArray = np.zeros(0, dtype=np.int64)
        self._rebuilt_count = self._refitted_count = -1
        self.is_rebuilt = self.is_refitted = self._is_convex = False

    @property
    def input_coefficients(self) -> FloatArray:
        return np.asarray(self.prior_means + self._prior_sds * self._posterior.coefficients)[2:]

    def fit_releases(self, releases: Releases, default: Points, offsets: FloatArray) -> None:
        """Condition on `releases`, which start with those of `trials`.

        Args:
            default: One point with the population's shares.
            offsets: The groups' offsets that `releases.scores` lack.
        """
        count, lower = len(releases.trials), self._lower
        if lower is not None and lower._is_convex != self._is_convex:
            # The old fit does not apply to the new inputs, and would find false outliers.
            self._is_convex, self._rebuilt_count, self._refitted_count = lower._is_convex, -1, -1
        is_exact, has_grown = count <= FITTED_RELEASE_COUNT, count > self._rebuilt_count
        has_new_inputs = lower is not None and lower.is_rebuilt
        self.is_refitted = (has_grown and count >= REFIT_GROWTH_FACTOR * self._refitted_count) or (
            lower is not None and lower.is_refitted and count <= FEW_RELEASE_COUNT
        )
        self.is_rebuilt = self.is_refitted or (
            has_grown or has_new_inputs
            if is_exact
            else count >= REBUILD_GROWTH_FACTOR * self._rebuilt_count
        )
        is_first = self._rebuilt_count < 0
        if has_new_inputs and not is_first:
            # With the old coefficients, the shifted inputs would make every release an outlier.
            self._solve_weights(releases.select_rows(slice(len(self.trials))))
            self.expect_releases(default.select_rows(slice(0)), releases.inputs[:0])
        if self.is_rebuilt:
            self._rebuild_posterior(releases, default, offsets)
        else:
            added = releases.select_rows(slice(len(self.trials), None))
            self._add_observations(added, self._measure_outliers(added, 0))
        self._solve_weights(releases)
        if is_first and count > FEW_RELEASE_COUNT:
            # A new instance has no earlier posterior that would have shown the collapsed trials.
            self.expect_releases(default.select_rows(slice(0)), releases.inputs[:0])
            self._deficits = self._measure_outliers(releases, count)

    def expect_releases(self, points: Points, inputs: FloatArray) -> None:
        """Make variances count these open evaluations."""
        noise = self.future_noise + self.kernel.nugget
        regressors = self._build_regressors(points, inputs)[1]
        self._posterior.expect_observations(points, self._embed_cohorts(points), regressors, noise)

    def estimate_deviations(self, releases: Releases) -> tuple[FloatArray, FloatArray]:
        """Return what the fitted `releases` add to their own trials' means.

        Also return the fraction of each release's residual that this is.
        """
        means, regressors = self._build_regressors(releases.points, releases.inputs)
        means += self._posterior.compute_fitted_values(regressors)
        noise = self._noise + (1 - TRIAL_NUGGET_FRACTION) * self.kernel.nugget
        fractions = 1 - noise / self._posterior.variances
        return fractions * (self.warp.warp_scores(releases.scores) - means), fractions

    def find_collapsed_trials(self) -> IntArray:
        """Return the outliers that are so low that some sites probably diverged."""
        return self.trials[self._deficits > self.warp.spread]

    def predict_means(self, points: Points, inputs: FloatArray) -> FloatArray:
        means, regressors = self._build_regressors(points, inputs)
        cohorts = self._embed_cohorts(points)
        return means + self._posterior.predict_means(points, cohorts, regressors)

    def predict_points(self, points: Points, inputs: FloatArray) -> Prediction:
        """Return the distribution given the inputs' coefficients.

        Their uncertainty grows with a score's distance below the best one. With it, the worst
        trials would have the highest expected improvement until this rung has releases.
        """
        prediction = self._predict_marginal(points, inputs)
        return prediction._replace(spreads=prediction.spreads[:, : -inputs.shape[1] or None])

    def _predict_marginal(self, points: Points, inputs: FloatArray) -> Prediction:
        means, regressors = self._build_regressors(points, inputs)
        prediction = self._posterior.predict_points(points, self._embed_cohorts(points), regressors)
        return prediction._replace(means=means + prediction.means)

    def build_columns(self, points: Points) -> KernelColumns:
        return KernelColumns(self.kernel, points, self._embed_cohorts(points))

    def _embed_cohorts(self, points: Points) -> FloatArray:
        return self._cohorts.embed_shares(points.shares)

    def _build_regressors(
        self, points: Points, inputs: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return the linear term's prior mean, and regressors with standard normal coefficients."""
        columns = np.empty((len(inputs), len(self._prior_sds)))
        columns[:, 0] = self.warp.spread
        columns[:, 1] = self.warp.spread * self._encoder.compute_prior_means(points.features)
        columns[:, 2:] = inputs
        return columns @ self.prior_means, columns * self._prior_sds

    def _solve_weights(self, releases: Releases) -> None:
        means, regressors = self._build_regressors(releases.points, releases.inputs)
        self._posterior.solve_weights(self.warp.warp_scores(releases.scores) - means, regressors)

    def _compute_noise(self, releases: Releases) -> tuple[FloatArray, FloatArray]:
        """Return the variances of the privacy noise, and the distances below the best score."""
        # The slope at a mean far below the range would make an imprecise release look precise.
        slopes = np.where(releases.is_precise, self.warp.compute_slopes(releases.scores), 1.0)
        noise = (releases.noise_sds * slopes) ** 2
        return noise, np.maximum(-self.warp.warp_scores(releases.scores), 0.0)

    def _measure_outliers(self, releases: Releases, known_count: int) -> FloatArray:
        """Return how far each outlier is below its prediction, and 0 for other releases.

        The first `known_count` are in the posterior, so their leave-one-out predictions count.
        """
        has_few = self._rebuilt_count < (0 if self._lower else FEW_RELEASE_COUNT)
        if has_few or not len(releases.trials):
            return np.zeros(len(releases.trials))
        prediction = self._predict_marginal(releases.points, releases.inputs)
        variances = np.vecdot(prediction.spreads, prediction.spreads)
        leverages = np.zeros(len(variances))
        leverages[:known_count] = variances[:known_count] / self._posterior.variances[:known_count]
        factors = 1 / np.maximum(1 - leverages, 1e-6)
        deficits = factors * (prediction.means - self.warp.warp_scores(releases.scores))
        variances = factors * variances + prediction.omitted_variances + self.kernel.nugget
        sds = np.sqrt(variances + self._compute_noise(releases)[0])
        return np.asarray(deficits * (deficits > OUTLIER_SDS * sds))

    def _add_observations(self, releases: Releases, deficits: FloatArray) -> None:
        if not len(deficits):
            return
        noise, shortfalls = self._compute_noise(releases)
        noise += self.kernel.shortfall_variance * shortfalls**2
        # An outlier says little about its neighbors, but counts in full against its own trial.
        variances = noise + self.kernel.nugget + OUTLIER_NOISE * deficits**2
        cohorts = self._embed_cohorts(releases.points)
        self._posterior.add_observations(releases.points, cohorts, variances)
        self.trials = np.concatenate([self.trials, releases.trials])
        self._noise: FloatArray = np.concatenate([self._noise, noise])
        self._deficits = np.concatenate([self._deficits, deficits])

    def _rebuild_posterior(self, releases: Releases, default: Points, offsets: FloatArray) -> None:
        deficits = self._measure_outliers(releases, len(self.trials))
        self._rebuilt_count = len(deficits)
        regular = releases.select_rows(np.flatnonzero((deficits == 0) & releases.is_precise))
        if not len(regular.trials) and not self._lower:
            regular = releases
        self._fit_warp(regular)
        ranks = regular.scores.argsort().argsort() / max(len(regular.trials), 1)
        gumbels = np.random.default_rng(len(ranks)).gumbel(size=len(ranks))
        order = np.argsort(-SAMPLE_FOCUS * ranks - gumbels)
        if self.is_refitted:
            self._refitted_count = len(deficits)
            sample = regular.select_rows(order[:FITTED_RELEASE_COUNT])
            prior = self._fit_kernel(sample, default, offsets)
            if not self._lower and self._replace_warp(regular, sample.scores, *prior):
                self._fit_kernel(sample, default, offsets)
        inducing_count = max(int(INDUCING_FACTOR * np.cbrt(len(ranks))), FITTED_RELEASE_COUNT)
        rows = order[: 2 * inducing_count]
        candidates = regular.points.select_rows(rows) if len(rows) else default
        qualities = np.exp(SAMPLE_FOCUS * ranks[rows]) if len(rows) else np.ones(1)
        self._posterior = Posterior(self.build_columns(candidates), qualities, inducing_count)
        self.trials, self._noise, self._deficits = self.trials[:0], np.zeros(0), np.zeros(0)
        self._add_observations(releases, deficits)

    def _fit_warp(self, releases: Releases) -> None:
        lower = self._lower
        if lower and not len(releases.trials):
            self.warp, self.future_noise = lower.warp, lower.future_noise
            return
        lower_warp = lower.warp if lower else None
        self.warp = ScoreWarp(releases.scores, releases.noise_sds, lower_warp, self._is_convex)
        self.future_noise = float(releases.noise_sds[releases.scores.argmax()]) ** 2

    def _replace_warp(
        self, releases: Releases, scores: FloatArray, means: FloatArray, inverse: FloatArray
    ) -> bool:
        """Take the other kind of warp if it explains the kernel's `scores` better."""
        if len(releases.trials) < MIN_CONVEX_RELEASE_COUNT:
            return False
        residual_sd = np.median(inverse.diagonal()) ** -0.5 / self.warp.spread
        if not self._is_convex and residual_sd > MAX_CONVEX_RESIDUAL_SD:
            return False
        other = ScoreWarp(releases.scores, releases.noise_sds, is_convex=not self._is_convex)
        loss, other_loss = (
            item.compute_loss(scores, means, inverse) for item in (self.warp, other)
        )
        if is_better := other_loss + MIN_WARP_EVIDENCE < loss:
            self.warp, self._is_convex = other, not self._is_convex
        return is_better

    def _fit_kernel(
        self, releases: Releases, default: Points, offsets: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return the warped scores' prior means, in spreads, and their inverse covariance."""
        if self._lower:
            self._fitter.inherit_prior(self._lower._fitter)
        points, scores, spread = releases.points, releases.scores, self.warp.spread
        self._cohorts = CohortEmbedding(points.shares if len(scores) else default.shares)
        # The warp is linearized once: a release's own slope would reveal its target.
        slope = self.warp.compute_slopes(scores).sum() / max(len(scores), 1)
        design = slope * (points.shares - default.shares)
        means, regressors = self._build_regressors(points, releases.inputs)
        targets = self.warp.warp_scores(scores) - means + design @ offsets
        basis = min(_MAX_RANGE_SPREADS * spread, 1.0) * self._cohorts.offset_basis
        noise, shortfalls = self._compute_noise(releases)
        cohorts = self._embed_cohorts(points)
        self.kernel, inverse_covariance = self._fitter.fit_kernel(
            Sample(points, cohorts, targets, noise, shortfalls, regressors, design @ basis, spread)
        )
        prior = self.kernel.offset_variance * basis @ basis.T
        self.offset_evidence = extract_evidence(prior, design, targets, inverse_covariance)
        return (means - design @ offsets) / spread, inverse_covariance
