"""A sparse Gaussian-process posterior that is exact within each trial.

This is the partially independent conditional approximation (Snelson and Ghahramani, 2007) with one
block per trial. It is exact when every release is an inducing point.
"""

from typing import NamedTuple

import numpy as np
from scipy.linalg import cho_solve, cholesky
from scipy.linalg.blas import dsyrk, dtrmm
from scipy.linalg.lapack import dpstrf, dtrtri

from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray
from blindtune.search.model.kernel import Kernel, Points

_RANK_TOLERANCE = 1e-8


class Blocks(NamedTuple):
    """Trials whose leading evaluations have been released.

    Attributes:
        targets: Shape (trials, releases).
        noise: Shape (trials, block size): the noise variance of every evaluation.
    """

    points: Points
    targets: FloatArray
    noise: FloatArray


class Prediction(NamedTuple):
    """The distribution of each block's evaluations that have no release, without their noise.

    Attributes:
        means: Shape (trials, evaluations).
        covariances: Shape (trials, evaluations, evaluations).
        reference_covariances: Shape (trials, evaluations): see `Posterior.set_reference`.
    """

    means: FloatArray
    covariances: FloatArray
    reference_covariances: FloatArray


class Posterior:
    """Accumulates releases. `solve_weights` must precede predictions.

    Up to `inducing_count` of the `candidates` become inducing points, greedily by their
    `qualities` times their conditional standard deviation (Moss et al., 2023).
    """

    def __init__(
        self, kernel: Kernel, candidates: Points, qualities: FloatArray, inducing_count: int
    ) -> None:
        self._kernel = kernel
        covariance = kernel.compute_covariance(candidates, candidates)[:, 0]
        covariance *= qualities
        covariance *= qualities[:, None]
        tolerance = _RANK_TOLERANCE * covariance.diagonal().max()
        factor, pivots, rank, _ = dpstrf(covariance.T, tol=tolerance, lower=1, overwrite_a=1)
        count = min(rank, inducing_count)
        rows = pivots[:count] - 1
        self._inducing = candidates.select_trials(rows)
        self._whitening = dtrtri(factor[:count, :count] / qualities[rows, None], lower=1)[0]
        self._precision: AnyArray = np.eye(count, order="F")
        self._projection = np.zeros(count)

    def add_releases(self, blocks: Blocks, is_new: BoolArray) -> None:
        """Add the releases that `is_new` selects. Earlier ones of their trials must be known."""
        basis, decorrelation = self._decorrelate_blocks(blocks)
        targets = np.matvec(decorrelation, blocks.targets)[is_new]
        basis = basis[is_new]
        self._projection += targets @ basis
        self._precision = dsyrk(1.0, basis.T, 1.0, self._precision, lower=1, overwrite_c=1)

    def solve_weights(self, pending: list[Blocks]) -> None:
        """Solve for the means. Variances also count the last evaluation of each `pending` block."""
        factor = cholesky(self._precision, lower=True, check_finite=False)
        self._weights = cho_solve((factor, True), self._projection, check_finite=False)
        if pending:
            basis = np.vstack([self._decorrelate_blocks(blocks)[0][:, -1] for blocks in pending])
            precision = dsyrk(1.0, basis.T, 1.0, self._precision, lower=1)
            factor = cholesky(precision, lower=True, overwrite_a=True, check_finite=False)
        self._inverse_factor = dtrtri(factor, lower=1, overwrite_c=1)[0]

    def set_reference(self, point: Points) -> float:
        """Choose the new trial's evaluation that predictions are compared with.

        Return its variance, without the trial's own term.
        """
        self._reference = point
        basis = self._project_points(point)[0].ravel()
        spread = self._inverse_factor @ basis
        self._reference_weights = spread @ self._inverse_factor - basis
        prior_variance = self._kernel.compute_covariance(point, point).item()
        return float(prior_variance + basis @ self._reference_weights)

    def predict_blocks(self, blocks: Blocks) -> Prediction:
        basis, residuals = self._project_points(blocks.points)
        count = blocks.targets.shape[1]
        queries, covariances = basis[:, count:], residuals[:, count:, count:]
        means = np.zeros(queries.shape[:2])
        references = self._kernel.compute_covariance(blocks.points, self._reference)[:, :, 0]
        references += basis @ self._reference_weights
        if count:
            released = self._add_noise(residuals[:, :count, :count], blocks.noise[:, :count])
            gains = np.linalg.solve(released, residuals[:, :count, count:]).mT
            queries = queries - gains @ basis[:, :count]
            covariances = covariances - gains @ residuals[:, :count, count:]
            means = np.matvec(gains, blocks.targets)
            references = references[:, count:] - np.matvec(gains, references[:, :count])
        means += queries @ self._weights
        spreads = _multiply_triangular(self._inverse_factor, queries)
        return Prediction(means, covariances + _compute_gram_matrices(spreads), references)

    def predict_joint_covariance(self, points: Points) -> FloatArray:
        """Return the covariance of new trials' differences to the reference, for blocks of 1."""
        points = Points._make(map(np.concatenate, zip(self._reference, points, strict=True)))
        basis = self._project_points(points)[0][:, 0]
        covariance = self._kernel.compute_covariance(points, points)[:, 0]
        covariance -= basis @ basis.T
        spreads = _multiply_triangular(self._inverse_factor, basis)
        covariance += spreads @ spreads.T
        differences = covariance[1:] - covariance[:1]
        return differences[:, 1:] - differences[:, :1]

    def _project_points(self, points: Points) -> tuple[FloatArray, FloatArray]:
        """Return the whitened basis, and the covariance within each block that it omits."""
        covariance = self._kernel.compute_covariance(points, self._inducing)
        basis = _multiply_triangular(self._whitening, covariance)
        return basis, self._kernel.compute_block_covariances(points) - _compute_gram_matrices(basis)

    def _decorrelate_blocks(self, blocks: Blocks) -> tuple[FloatArray, FloatArray]:
        """Return the basis with independent errors of variance 1, and the causal map to it."""
        basis, residuals = self._project_points(blocks.points)
        decorrelation = np.linalg.inv(np.linalg.cholesky(self._add_noise(residuals, blocks.noise)))
        return decorrelation @ basis, np.asarray(decorrelation)

    def _add_noise(self, covariances: FloatArray, noise: FloatArray) -> FloatArray:
        variances = noise + self._kernel.release_variance
        return covariances + variances[:, None] * np.eye(noise.shape[1])


def _multiply_triangular(lower: FloatArray, vectors: FloatArray) -> FloatArray:
    """Return `lower` times each vector along the last axis. May overwrite `vectors`."""
    columns = vectors.reshape(-1, len(lower)).T
    return np.asarray(dtrmm(1.0, lower, columns, lower=1, overwrite_b=1).T.reshape(vectors.shape))


def _compute_gram_matrices(vectors: FloatArray) -> FloatArray:
    return np.asarray(np.vecdot(vectors[:, :, None], vectors[:, None]))
