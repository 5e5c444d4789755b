"""Fits the kernel by maximum a posteriori estimation (Rasmussen and Williams, 2006, 5.4.1)."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.linalg import cholesky
from scipy.linalg.lapack import dpotri
from scipy.optimize import minimize

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.search.model.kernel import Kernel, Points, compute_distances

# Log-normal priors, as (median, standard deviation of the logarithm).
RELEVANCE_PRIOR = (2.8, 0.7)  # The median is divided by the square root of the setting count.
SCALE_PRIOR = (0.5, 0.7)
SCALE_RATIO_PRIOR = (1.5, 0.3)  # Of consecutive rungs.
RUNG_DISTANCE_PRIOR = (0.38, 0.4)  # Per unit of log(epochs).
TREND_VARIANCE_PRIOR = (0.3, 1.0)
COHORT_VARIANCE_PRIOR = (1.0, 2.0)
TRIAL_VARIANCE_PRIOR = (0.025, 1.6)
RELEASE_VARIANCE_PRIOR = (0.005, 1.2)
OFFSET_VARIANCE_PRIOR = (0.002, 1.5)  # Of a group's offset, in squared score ranges.
MEAN_WEIGHT_PRIOR = (1.0, 1.0)
EVALUATION_LIMIT = 15
# In prior standard deviations. It keeps the covariance matrix well conditioned.
_MAX_DEVIATION = 5.0


class Sample(NamedTuple):
    """Releases, in blocks of 1.

    Attributes:
        noise: The variance of each target's known noise.
        offset_design: Each target's derivative by the independent terms of the groups' offsets.
    """

    points: Points
    trials: IntArray
    targets: FloatArray
    noise: FloatArray
    offset_design: FloatArray
    prior_means: FloatArray


class Fit(NamedTuple):
    """A kernel, and the posterior of the terms of `Sample.offset_design` under it."""

    kernel: Kernel
    offset_means: FloatArray
    offset_covariance: FloatArray


class KernelFitter:
    """Holds the latest fit, from which the next one starts.

    Args:
        feature_settings: For each feature, the index of the setting whose relevance it has.
    """

    def __init__(self, feature_settings: IntArray, rung_epochs: Sequence[int]) -> None:
        self._feature_settings = feature_settings
        setting_count = int(feature_settings.max()) + 1
        log_ratios = np.diff(np.log(rung_epochs))
        priors = [
            *[(RELEVANCE_PRIOR[0] / np.sqrt(setting_count), RELEVANCE_PRIOR[1])] * setting_count,
            SCALE_PRIOR,
            *[SCALE_RATIO_PRIOR] * len(log_ratios),
            *[(RUNG_DISTANCE_PRIOR[0] * ratio, RUNG_DISTANCE_PRIOR[1]) for ratio in log_ratios],
            TREND_VARIANCE_PRIOR,
            COHORT_VARIANCE_PRIOR,
            TRIAL_VARIANCE_PRIOR,
            RELEASE_VARIANCE_PRIOR,
            OFFSET_VARIANCE_PRIOR,
            MEAN_WEIGHT_PRIOR,
        ]
        self._medians, self._log_sds = np.array(priors).T
        self._sections = np.cumsum([setting_count, len(rung_epochs), len(log_ratios)])
        self.deviations: FloatArray = np.zeros(len(priors))

    def fit_kernel(self, sample: Sample) -> Fit:
        self.deviations = minimize(
            self.compute_loss,
            self.deviations,
            args=(sample,),
            jac=True,
            method="L-BFGS-B",
            bounds=[(-_MAX_DEVIATION, _MAX_DEVIATION)] * len(self.deviations),
            options={"maxfun": EVALUATION_LIMIT, "gtol": 0.2},
        ).x
        kernel = self.build_kernel(self.deviations)
        self.compute_loss(self.deviations, sample)
        covariances = kernel.offset_variance * sample.offset_design
        gains = covariances.T @ self._inverse
        prior = kernel.offset_variance * np.eye(len(gains))
        return Fit(
            kernel,
            gains @ (sample.targets - kernel.mean_weight * sample.prior_means),
            prior - gains @ covariances,
        )

    def build_kernel(self, deviations: FloatArray) -> Kernel:
        """Return the kernel whose parameters have these standard scores under their priors."""
        values = self._medians * np.exp(self._log_sds * deviations)
        relevances, scale_ratios, distances, variances = np.split(values, self._sections)
        return Kernel(
            relevances[self._feature_settings],
            np.cumprod(scale_ratios),
            np.cumulative_sum(distances, include_initial=True),
            *variances.tolist(),
        )

    def compute_loss(self, deviations: FloatArray, sample: Sample) -> tuple[float, FloatArray]:
        """Return the negative log posterior density of `deviations`, and its gradient."""
        points, trials, targets, noise, design, prior_means = sample
        kernel = self.build_kernel(deviations)
        targets = targets - kernel.mean_weight * prior_means
        scaled, trends = points.features * kernel.relevances, kernel.compute_trends(points.features)
        distances = compute_distances(scaled, scaled)
        decay = np.exp(-distances)
        slopes = (1 + distances) * decay
        is_same_trial = trials[:, None] == trials
        settings = slopes + distances * distances * decay / 3 + trends @ trends.T
        settings[is_same_trial] += kernel.trial_variance
        indicators = np.eye(len(kernel.rung_scales))[points.rungs[:, 0]]
        rungs = indicators @ kernel.rung_covariance @ indicators.T
        coordinates = np.sqrt(kernel.cohort_variance) * points.cohorts[:, 0]
        cohorts = 1 + coordinates @ coordinates.T
        tasks = rungs * cohorts
        covariance = tasks * settings + indicators @ kernel.level_covariance @ indicators.T
        covariance += kernel.offset_variance * design @ design.T
        covariance.flat[:: len(targets) + 1] += noise + kernel.release_variance
        self._inverse, log_determinant = _invert_covariance(covariance)
        solution = self._inverse @ targets
        loss = 0.5 * float(targets @ solution + log_determinant + deviations @ deviations)

        # Twice the derivative of the loss by `covariance`.
        weights = self._inverse - np.outer(solution, solution)
        task_weights, settings_weights = weights * settings, weights * tasks
        slopes *= settings_weights
        matern_terms = slopes.sum(axis=1) @ scaled**2 - (scaled * (slopes @ scaled)).sum(axis=0)
        trend_terms = (trends * (settings_weights @ trends)).reshape(-1, scaled.shape[1]).sum(0)
        rung_terms = indicators.T @ (task_weights * cohorts) @ indicators * kernel.rung_covariance
        offsets = kernel.rung_positions[:, None] - kernel.rung_positions
        position_terms = -(rung_terms * offsets / (1 + np.abs(offsets))).sum(axis=1)
        gradient = np.r_[
            np.bincount(self._feature_settings, trend_terms - matern_terms * 5 / 3),
            _sum_suffixes(rung_terms.sum(axis=1)),
            _sum_suffixes(position_terms)[1:] * np.diff(kernel.rung_positions),
            0.5 * trend_terms.sum(),
            0.5 * np.vdot(coordinates, (task_weights * rungs) @ coordinates),
            0.5 * kernel.trial_variance * settings_weights[is_same_trial].sum(),
            0.5 * kernel.release_variance * np.trace(weights),
            0.5 * kernel.offset_variance * np.vdot(design, weights @ design),
            -kernel.mean_weight * solution @ prior_means,
        ]
        return loss, gradient * self._log_sds + deviations


def _invert_covariance(covariance: FloatArray) -> tuple[FloatArray, float]:
    """Overwrite `covariance`. Return its inverse and the logarithm of its determinant."""
    factor = cholesky(covariance.T, lower=True, overwrite_a=True, check_finite=False)
    log_determinant = 2 * float(np.log(factor.diagonal()).sum())
    lower_inverse = dpotri(factor, lower=1, overwrite_c=1)[0]
    inverse = lower_inverse + lower_inverse.T
    inverse.flat[:: len(inverse) + 1] *= 0.5
    return inverse, log_determinant


def _sum_suffixes(values: FloatArray) -> FloatArray:
    return np.cumsum(values[::-1])[::-1]
