"""The prior covariance of one rung's Gaussian process: cohort factor x settings factor."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import AnyArray, FloatArray, IntArray

# Each numeric setting has the additive terms cos(pi * order * coordinate), scaled by 2 / order.
COSINE_ORDERS = np.arange(2, 8)
# Blocks of this size stay in the processor's cache.
_BLOCK_ELEMENT_COUNT = 32_000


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
    return np.hstack([features, 3 * numeric**2, *cosines.swapaxes(0, 1)], dtype=np.float32)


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
        shortfall_variance: The further variance per squared distance below the best score.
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


class KernelColumns:
    """The covariances with fixed `points`, whose cohort coordinates are `cohorts`.

    They account for much of the search's CPU time, so they are computed in place, in float32.
    """

    def __init__(self, kernel: Kernel, points: Points, cohorts: FloatArray) -> None:
        self.kernel, self.points, self.cohorts = kernel, points, cohorts
        scaled = points.features * kernel.relevances
        self._distance_factor = _to_single(_expand_right_factor(scaled))
        self._interaction_factor = _to_single(np.sqrt(kernel.interaction_variance) * scaled.T)
        self._term_factor = _to_single((points.terms * kernel.term_variances).T)
        cohort_rows = np.vstack([np.ones(len(cohorts)), kernel.cohort_variance * cohorts.T])
        self._cohort_factor = _to_single(kernel.variance * cohort_rows)

    def compute_covariance(self, points: Points, cohorts: FloatArray) -> AnyArray:
        """Return shape (`points`, fixed points). `cohorts` has a row per point, or one for all."""
        covariance = self._compute_settings_factor(points)
        covariance *= self._cohort_factor[0] + _to_single(cohorts) @ self._cohort_factor[1:]
        return covariance

    def _compute_settings_factor(self, points: Points) -> AnyArray:
        scaled = points.features * self.kernel.relevances
        left_factor, scaled = _to_single(_expand_left_factor(scaled)), _to_single(scaled)
        covariance: AnyArray = _to_single(points.terms) @ self._term_factor
        size = max(_BLOCK_ELEMENT_COUNT // covariance.shape[1], 1)
        for start in range(0, len(scaled), size):
            rows = slice(start, start + size)
            distances = _take_roots(left_factor[rows] @ self._distance_factor)
            block = distances * (1 / 3)
            block += 1
            block *= distances
            block += 1
            block *= np.exp(np.negative(distances, out=distances), out=distances)
            products = np.matmul(scaled[rows], self._interaction_factor, out=distances)
            block += np.square(products, out=products)
            covariance[rows] += block
        return covariance


def _to_single(array: AnyArray) -> AnyArray:
    return np.ascontiguousarray(array, np.float32)


def compute_distances(rows: FloatArray) -> FloatArray:
    """Return all Euclidean distances, multiplied by the square root of 5."""
    return _take_roots(_expand_left_factor(rows) @ _expand_right_factor(rows))


def _expand_left_factor(rows: FloatArray) -> FloatArray:
    return np.column_stack([rows, np.vecdot(rows, rows), np.ones(len(rows))])


def _expand_right_factor(rows: FloatArray) -> FloatArray:
    """Its product with a left factor is 5 times the squared distances."""
    return np.asarray(5 * np.vstack([-2 * rows.T, np.ones(len(rows)), np.vecdot(rows, rows)]))


def _take_roots(squares: FloatArray) -> FloatArray:
    np.sqrt(np.abs(squares, out=squares), out=squares)
    return squares
