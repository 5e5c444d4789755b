"""The prior covariance of warped scores: rung factor x cohort factor x settings factor."""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import AnyArray, FloatArray, IntArray

# The prior variance of the first rung's mean, and of the mean's change from rung to rung.
LEVEL_VARIANCE = 1.0


class Points(NamedTuple):
    """Evaluations, in blocks of equal size that each belong to one trial.

    Attributes:
        features: Shape (trials, features).
        rungs: Shape (trials, block size).
        cohorts: Shape (trials, block size, coordinates): see `CohortEmbedding`.
    """

    features: FloatArray
    rungs: IntArray
    cohorts: FloatArray

    def select_trials(self, rows: AnyArray) -> "Points":
        return Points(self.features[rows], self.rungs[rows], self.cohorts[rows])


@dataclass(frozen=True)
class Kernel:
    """An intrinsic coregionalization model (Bonilla et al., 2008).

    The settings factor is a Matern 5/2 term plus an additive quadratic trend.

    Attributes:
        relevances: The inverse length scale of each feature. It scales the feature's trend too.
        rung_scales: The standard deviation of the Matern term at each rung.
        rung_positions: Rungs correlate by a Matern 3/2 function of these positions.
        trend_variance: The variance of the trend's coefficients.
        cohort_variance: The variance of the difference per unit of a cohort coordinate.
        trial_variance: The variance of a term that the evaluations of only one trial share.
        release_variance: The variance of a release that the privacy noise does not explain.
        offset_variance: The variance of a group's constant offset, before the warp.
        mean_weight: The factor of `FeatureEncoder.compute_prior_means`.
    """

    relevances: FloatArray
    rung_scales: FloatArray
    rung_positions: FloatArray
    trend_variance: float
    cohort_variance: float
    trial_variance: float
    release_variance: float
    offset_variance: float
    mean_weight: float

    @cached_property
    def rung_covariance(self) -> FloatArray:
        distances = np.abs(self.rung_positions[:, None] - self.rung_positions)
        scales = np.outer(self.rung_scales, self.rung_scales)
        return np.asarray(scales * (1 + distances) * np.exp(-distances))

    @cached_property
    def level_covariance(self) -> FloatArray:
        variances = LEVEL_VARIANCE * np.arange(1, len(self.rung_scales) + 1)
        return np.asarray(np.minimum.outer(variances, variances))

    def compute_covariance(self, points: Points, others: Points) -> FloatArray:
        """Return shape (trials, block size, `others`), for `others` with a block size of 1."""
        settings = self.compute_settings_factor(points.features, others.features)
        left, right = self._encode_tasks(points), self._encode_tasks(others)
        covariance = (left @ right.T).reshape(*points.rungs.shape, len(right))
        covariance *= settings[:, None]
        covariance += self.level_covariance[:, others.rungs[:, 0]][points.rungs]
        return covariance

    def compute_block_covariances(self, points: Points) -> FloatArray:
        """Return each trial's own covariance, with shape (trials, block size, block size)."""
        trends = self.compute_trends(points.features)
        variances = 1 + self.trial_variance + np.vecdot(trends, trends)
        tasks = self._encode_tasks(points).reshape(*points.rungs.shape, -1)
        levels = self.level_covariance[points.rungs[:, :, None], points.rungs[:, None]]
        return np.asarray(variances[:, None, None] * (tasks @ tasks.mT) + levels)

    def compute_settings_factor(self, left: FloatArray, right: FloatArray) -> FloatArray:
        distances = compute_distances(left * self.relevances, right * self.relevances)
        # In place, because these matrices account for much of the search's CPU time.
        factor: FloatArray = distances / 3
        factor += 1
        factor *= distances
        factor += 1
        factor *= np.exp(np.negative(distances, out=distances), out=distances)
        factor += np.matmul(self.compute_trends(left), self.compute_trends(right).T, out=distances)
        return factor

    def compute_trends(self, features: FloatArray) -> FloatArray:
        """Return the linear and the quadratic terms, scaled by their prior standard deviations."""
        linear = features * (self.relevances * np.sqrt(self.trend_variance))
        return np.hstack([linear, 3 * linear * features])

    @cached_property
    def _rung_factor(self) -> FloatArray:
        values, vectors = np.linalg.eigh(self.rung_covariance)
        return np.asarray(vectors * np.sqrt(np.maximum(values, 0.0)))

    def _encode_tasks(self, points: Points) -> FloatArray:
        """Return one row per evaluation. Inner products give rung factor x cohort factor."""
        rungs = self._rung_factor[points.rungs.ravel()]
        cohorts = np.ones((len(rungs), 1 + points.cohorts.shape[2]))
        cohorts[:, 1:] = np.sqrt(self.cohort_variance) * points.cohorts.reshape(
            cohorts[:, 1:].shape
        )
        return (rungs[:, :, None] * cohorts[:, None]).reshape(len(rungs), -1)


def compute_distances(left: FloatArray, right: FloatArray) -> FloatArray:
    """Return Euclidean distances, multiplied by the square root of 5, with one matrix product."""
    left = np.column_stack([left, np.vecdot(left, left), np.ones(len(left))])
    right = np.column_stack([-2 * right, np.ones(len(right)), np.vecdot(right, right)])
    squares: FloatArray = left @ (5 * right.T)
    np.sqrt(np.abs(squares, out=squares), out=squares)
    return squares
