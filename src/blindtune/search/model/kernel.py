"""The prior covariance of one rung's Gaussian process: cohort factor x settings factor."""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray

# Each numeric setting has the additive terms cos(pi * order * coordinate), scaled by 2 / order.
COSINE_ORDERS = np.arange(2, 8)


class Points(NamedTuple):
    """Evaluations of one rung.

    Attributes:
        features: Shape (points, features): see `FeatureEncoder`.
        terms: Shape (points, terms): see `expand_terms`.
        shares: Each group's share of the cohort's weight: one row per point, or one for all.
    """

    features: FloatArray
    terms: FloatArray
    shares: FloatArray

    def select_rows(self, rows: IntArray | slice) -> "Points":
        return Points(self.features[rows], self.terms[rows], self.shares[rows])


def expand_terms(features: FloatArray, numeric_count: int) -> FloatArray:
    """Return the additive basis: the features, the numeric ones' squares, then their cosines."""
    numeric = features[:, :numeric_count]
    angles = (np.pi * COSINE_ORDERS[:, None] * (numeric[:, None] + 0.5)).astype(np.float32)
    cosines = np.cos(angles) * (2 / COSINE_ORDERS[:, None])
    return np.hstack([features, 3 * numeric**2, *cosines.swapaxes(0, 1)])


def list_term_features(feature_count: int, numeric_count: int) -> IntArray:
    """Return the feature of each column of `expand_terms`."""
    repeated = np.tile(np.arange(numeric_count), 1 + len(COSINE_ORDERS))
    return np.concatenate([np.arange(feature_count), repeated])


@dataclass(frozen=True)
class Kernel:
    """The settings factor is a Matern 5/2 term, pairwise interactions and additive terms.

    Attributes:
        relevances: The inverse length scale of each feature.
        term_variances: The variance of each additive term's coefficient, relative to `variance`.
        variance: Of the Matern term, in squared warped scores.
        nugget: The variance of a release that neither the settings nor the privacy noise explain.
        interaction_variance: Of the products of two scaled features, relative to `variance`.
        cohort_variance: Per squared cohort coordinate, relative to that of the settings factor.
        shortfall_variance: The further variance per squared distance below the good scores.
        offset_variance: The variance of a group's constant offset, before the warp.
    """

    relevances: FloatArray
    term_variances: FloatArray
    variance: float
    nugget: float
    interaction_variance: float
    cohort_variance: float
    shortfall_variance: float
    offset_variance: float

    def compute_variances(self, points: Points, cohorts: FloatArray) -> FloatArray:
        """Return the diagonal of the covariance of `points` with these cohort coordinates."""
        norms = points.features**2 @ self.relevances**2
        settings = 1 + self.interaction_variance * norms**2 + points.terms**2 @ self.term_variances
        factors = 1 + self.cohort_variance * np.vecdot(cohorts, cohorts)
        return np.asarray(self.variance * settings * factors)


@dataclass(frozen=True)
class KernelColumns:
    """The covariances with fixed `points`, whose cohort coordinates are `cohorts`."""

    kernel: Kernel
    points: Points
    cohorts: FloatArray

    @cached_property
    def _scaled(self) -> FloatArray:
        return self.points.features * self.kernel.relevances

    @cached_property
    def _weighted_terms(self) -> FloatArray:
        return self.points.terms * self.kernel.term_variances

    def compute_settings_factor(self, points: Points) -> FloatArray:
        """Return shape (`points`, fixed points). It accounts for much of the search's CPU time."""
        scaled = points.features * self.kernel.relevances
        distances = compute_distances(scaled, self._scaled)
        factor: FloatArray = distances / 3
        factor += 1
        factor *= distances
        factor += 1
        factor *= np.exp(np.negative(distances, out=distances), out=distances)
        factor += np.matmul(points.terms, self._weighted_terms.T, out=distances)
        scaled *= np.sqrt(self.kernel.interaction_variance)
        factor += np.square(np.matmul(scaled, self._scaled.T, out=distances), out=distances)
        return factor

    def compute_covariance(self, points: Points, cohorts: FloatArray) -> FloatArray:
        """`cohorts` has one row per point, or one for all."""
        covariance = self.compute_settings_factor(points)
        factor = (self.kernel.variance * self.kernel.cohort_variance * cohorts) @ self.cohorts.T
        factor += self.kernel.variance
        covariance *= factor
        return covariance


def compute_distances(left: FloatArray, right: FloatArray) -> FloatArray:
    """Return Euclidean distances, multiplied by the square root of 5, with one matrix product."""
    left = np.column_stack([left, np.vecdot(left, left), np.ones(len(left))])
    right = np.column_stack([-2 * right, np.ones(len(right)), np.vecdot(right, right)])
    squares: FloatArray = left @ (5 * right.T)
    np.sqrt(np.abs(squares, out=squares), out=squares)
    return squares
