"""Fits a kernel by maximum a posteriori estimation (Rasmussen and Williams, 2006, 5.4.1)."""

from typing import NamedTuple

import numpy as np
from scipy.linalg import cholesky
from scipy.linalg.lapack import dpotri
from scipy.optimize import Bounds, minimize

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.search.model.kernel import Kernel, Points, compute_distances, list_term_features
from blindtune.search.model.warp import RUNG_SPREAD_RATIO

# The median and the standard deviation of the logarithm of a relevance. The median is divided by
# the square root of the setting count.
RELEVANCE_PRIOR = (3.5, 0.6)
# The medians of the variances' log-normal priors, and the standard deviation of their logarithms.
MEDIAN_VARIANCE = 0.4  # Of the Matern term in squared spreads, and of the trend relative to that.
MEDIAN_DETAIL_VARIANCE = 0.1  # Of the cosines. Its square is that of the interactions.
MEDIAN_COHORT_VARIANCE = 1.0
MEDIAN_NUGGET = 0.005  # Also that of `Kernel.shortfall_variance`.
MEDIAN_OFFSET_VARIANCE = 0.002  # Of a group's offset, in squared score ranges.
LOG_VARIANCE_SD = 1.5
# A higher rung's log medians move this fraction of the way to the previous rung's fit.
LOWER_RUNG_WEIGHT = 0.6
EVALUATION_LIMIT = 8
# In prior standard deviations. It keeps the covariance matrix well conditioned.
_MAX_DEVIATION = 5.0
_RELATIVE_JITTER = 1e-10


class Sample(NamedTuple):
    """Releases of one rung.

    Attributes:
        cohorts: The cohort coordinates of `points`.
        noise: The variance of each target's known noise.
        shortfalls: Each target's distance below the best one.
        regressors: Their coefficients have standard normal priors.
        offset_design: Each target's derivative by the independent terms of the groups' offsets.
        spread: See `ScoreWarp`.
    """

    points: Points
    cohorts: FloatArray
    targets: FloatArray
    noise: FloatArray
    shortfalls: FloatArray
    regressors: FloatArray
    offset_design: FloatArray
    spread: float


class KernelFitter:
    """Holds the latest fit, from which the next one starts.

    Args:
        feature_settings: For each feature, the index of the setting whose relevance it has.
    """

    def __init__(self, feature_settings: IntArray, numeric_count: int) -> None:
        self._feature_settings = feature_settings
        self._term_features = list_term_features(len(feature_settings), numeric_count)
        self._trend_count = len(feature_settings) + numeric_count
        self._setting_count = count = int(feature_settings.max()) + 1
        variances = [
            MEDIAN_VARIANCE,
            MEDIAN_DETAIL_VARIANCE,
            MEDIAN_VARIANCE,
            MEDIAN_NUGGET,
            MEDIAN_DETAIL_VARIANCE**2,
            MEDIAN_COHORT_VARIANCE,
            MEDIAN_NUGGET,
            MEDIAN_OFFSET_VARIANCE,
        ]
        self._medians = np.r_[np.full(count, RELEVANCE_PRIOR[0] / np.sqrt(count)), variances]
        self._log_sds = np.repeat([RELEVANCE_PRIOR[1], LOG_VARIANCE_SD], [count, len(variances)])
        self._centers: FloatArray = np.zeros(len(self._medians))
        self.deviations: FloatArray = np.zeros(len(self._medians))
        self._has_fitted = False

    def inherit_prior(self, lower: "KernelFitter") -> None:
        """Move the priors towards the fit of the previous rung, with a smaller variance."""
        self._centers = LOWER_RUNG_WEIGHT * lower.deviations
        index = self._setting_count + 2
        self._centers[index] += (1 - LOWER_RUNG_WEIGHT) * lower._centers[index]
        self._centers[index] += np.log(RUNG_SPREAD_RATIO**2) / self._log_sds[index]
        if not self._has_fitted:
            self.deviations = self._centers

    def fit_kernel(self, sample: Sample) -> tuple[Kernel, FloatArray]:
        """Return the kernel, and the inverse covariance of the sample's targets under it."""
        self._inverse: FloatArray = np.zeros((0, 0))
        if len(sample.targets):
            self._has_fitted = True
            # The first step has the length of the gradient, which grows with the sample.
            scale = 1 / (1 + len(sample.targets) / 10)

            def compute_scaled_loss(deviations: FloatArray) -> tuple[float, FloatArray]:
                loss, gradient = self.compute_loss(deviations, sample)
                return scale * loss, scale * gradient

            bounds = self._centers - _MAX_DEVIATION, self._centers + _MAX_DEVIATION
            self.deviations = minimize(
                compute_scaled_loss,
                self.deviations.clip(*bounds),
                jac=True,
                method="L-BFGS-B",
                bounds=Bounds(*bounds),
                options={"maxfun": EVALUATION_LIMIT, "gtol": 0.2 * scale},
            ).x
            self.compute_loss(self.deviations, sample)
        return self.build_kernel(self.deviations, sample.spread), self._inverse

    def build_kernel(self, deviations: FloatArray, spread: float) -> Kernel:
        """Return the kernel whose parameters have these standard scores under the base priors."""
        values = self._medians * np.exp(self._log_sds * deviations)
        relevances = values[self._feature_settings]
        trend, cosine, variance, nugget, *others = values[self._setting_count :].tolist()
        term_variances = relevances[self._term_features] ** 2
        term_variances[: self._trend_count] *= trend
        term_variances[self._trend_count :] *= cosine
        return Kernel(relevances, term_variances, variance * spread**2, nugget * spread**2, *others)

    def compute_loss(self, deviations: FloatArray, sample: Sample) -> tuple[float, FloatArray]:
        """Return the negative log posterior density of `deviations`, and its gradient."""
        points, cohorts, targets, noise, shortfalls, regressors, design, spread = sample
        kernel = self.build_kernel(deviations, spread)
        scaled = points.features * kernel.relevances
        terms = points.terms * np.sqrt(kernel.term_variances)
        distances = compute_distances(scaled)
        decay = np.exp(-distances)
        slopes = (1 + distances) * decay
        products = scaled @ scaled.T
        settings = slopes + distances * distances * decay / 3 + terms @ terms.T
        settings += kernel.interaction_variance * products * products
        coordinates = np.sqrt(kernel.cohort_variance) * cohorts
        scales = kernel.variance * (1 + coordinates @ coordinates.T)
        design = np.sqrt(kernel.offset_variance) * design
        linear = np.hstack([regressors, design])
        covariance = scales * settings + linear @ linear.T
        shortfall_noise = kernel.shortfall_variance * shortfalls**2
        diagonal = noise + kernel.nugget + shortfall_noise
        covariance.flat[:: len(targets) + 1] += diagonal + _RELATIVE_JITTER * covariance.diagonal()
        self._inverse, log_determinant = _invert_covariance(covariance)
        solution = self._inverse @ targets
        scores = deviations - self._centers
        loss = 0.5 * float(targets @ solution + log_determinant + scores @ scores)

        # Twice the derivative of the loss by `covariance`.
        weights = self._inverse - np.outer(solution, solution)
        settings_weights = weights * scales
        slopes *= settings_weights
        products *= settings_weights
        matern_parts = slopes.sum(axis=1) @ scaled**2 - (scaled * (slopes @ scaled)).sum(axis=0)
        interaction_parts = kernel.interaction_variance * (scaled * (products @ scaled)).sum(axis=0)
        term_parts = (terms * (settings_weights @ terms)).sum(axis=0)
        feature_parts = np.bincount(self._term_features, term_parts)
        feature_parts += 2 * interaction_parts - matern_parts * 5 / 3
        variance_parts = [
            term_parts[: self._trend_count].sum(),
            term_parts[self._trend_count :].sum(),
            np.vdot(settings_weights, settings),
            kernel.nugget * np.trace(weights),
            interaction_parts.sum(),
            kernel.variance * np.vdot(coordinates, (weights * settings) @ coordinates),
            shortfall_noise @ weights.diagonal(),
            np.vdot(design, weights @ design),
        ]
        gradient = np.r_[
            np.bincount(self._feature_settings, feature_parts), 0.5 * np.array(variance_parts)
        ]
        return loss, gradient * self._log_sds + scores


def _invert_covariance(covariance: FloatArray) -> tuple[FloatArray, float]:
    """Overwrite `covariance`. Return its inverse and the logarithm of its determinant."""
    factor = cholesky(covariance.T, lower=True, overwrite_a=True, check_finite=False)
    log_determinant = 2 * float(np.log(factor.diagonal()).sum())
    lower_inverse = dpotri(factor, lower=1, overwrite_c=1)[0]
    inverse = lower_inverse + lower_inverse.T
    inverse.flat[:: len(inverse) + 1] *= 0.5
    return inverse, log_determinant
