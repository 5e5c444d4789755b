"""A sparse Gaussian process plus linear regressors, to which observations can be added.

This is the fully independent training conditional approximation (Snelson and Ghahramani, 2006). It
is exact when every observation is an inducing point.
"""

from typing import NamedTuple

import numpy as np
from scipy.linalg import cho_solve, cholesky
from scipy.linalg.blas import dsyrk, strmm
from scipy.linalg.lapack import spstrf, strtri

from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.search.model.kernel import KernelColumns, Points

_RANK_TOLERANCE = 1e-6


class Prediction(NamedTuple):
    """The distribution of the process plus the regressors' term at some points, without noise.

    Attributes:
        basis: One row per point. Inner products give the prior covariance that the inducing
            points explain.
        spreads: One row per point. Inner products give the posterior covariance of that part.
            Without the last k columns, it is conditional on the last k coefficients.
        omitted_variances: The prior variance that the inducing points do not explain.
    """

    means: FloatArray
    basis: FloatArray
    spreads: FloatArray
    omitted_variances: FloatArray

    def compute_variances(self) -> FloatArray:
        return np.asarray(np.vecdot(self.spreads, self.spreads) + self.omitted_variances)


class Posterior:
    """A process plus regressors whose coefficients have standard normal priors.

    `solve_weights` and `expect_observations` must precede predictions.

    Up to `inducing_count` of the `candidates` become inducing points, greedily by their
    `qualities` times their conditional standard deviation (Moss et al., 2023).

    Attributes:
        coefficients: The regressors' posterior means.
        variances: Each observation's variance, given the process at the inducing points.
    """

    def __init__(
        self, candidates: KernelColumns, qualities: FloatArray, inducing_count: int
    ) -> None:
        self._kernel = candidates.kernel
        covariance = candidates.compute_covariance(candidates.points, candidates.cohorts)
        covariance *= qualities
        covariance *= qualities[:, None]
        tolerance = _RANK_TOLERANCE * covariance.diagonal().max()
        factor, pivots, rank, _ = spstrf(covariance.T, tol=tolerance, lower=1, overwrite_a=1)
        count = min(rank, inducing_count)
        rows = pivots[:count] - 1
        self._inducing = KernelColumns(
            self._kernel, candidates.points.select_rows(rows), candidates.cohorts[rows]
        )
        factor = np.tril(factor[:count, :count]) / qualities[rows, None]
        self._whitening = strtri(factor, lower=1)[0]
        self._precision: AnyArray = np.eye(count, order="F")
        self._basis: AnyArray = np.zeros((0, count))
        self.variances: FloatArray = np.zeros(0)

    def add_observations(self, points: Points, cohorts: FloatArray, noise: FloatArray) -> None:
        """Add observations whose noise, with the nugget, has the variance `noise`."""
        basis, omitted_variances = self._project_points(points, cohorts)
        variances = noise + omitted_variances
        self.variances = np.concatenate([self.variances, variances])
        self._basis = np.vstack([self._basis, basis], dtype=np.float64)
        basis = basis / np.sqrt(variances)[:, None]
        self._precision = dsyrk(1.0, basis.T, 1.0, self._precision, lower=1, overwrite_c=1)

    def solve_weights(self, targets: FloatArray, regressors: FloatArray) -> None:
        """Condition on all observations, which are given in the order of their addition."""
        columns = np.column_stack([targets, regressors])
        weighted = (columns / self.variances[:, None]).T
        products = np.hstack([weighted @ self._basis, weighted @ regressors])
        count, size = len(self._precision), products.shape[1]
        precision = np.eye(size, order="F")
        precision[:count, :count] = self._precision
        precision[count:] += products[1:]
        self._joint_precision = precision
        self._factor = cholesky(precision, lower=True, check_finite=False)
        solution = cho_solve((self._factor, True), products[0], check_finite=False)
        self._weights, self.coefficients = solution[:count], solution[count:]
        self._covariance_weights = (self._weights @ self._whitening).astype(np.float32)

    def expect_observations(
        self, points: Points, cohorts: FloatArray, regressors: FloatArray, noise: float
    ) -> None:
        """Make variances count these pending observations. It must follow `solve_weights`."""
        factor = self._factor
        if len(regressors):
            basis, omitted_variances = self._project_points(points, cohorts)
            rows = np.hstack([basis, regressors]) / np.sqrt(noise + omitted_variances)[:, None]
            precision = dsyrk(1.0, rows.T, 1.0, self._joint_precision, lower=1)
            factor = cholesky(precision, lower=True, overwrite_a=True, check_finite=False)
        self._inverse_factor = strtri(factor, lower=1)[0]

    def compute_fitted_values(self, regressors: FloatArray) -> FloatArray:
        """Return the means at the observations, whose regressors these are."""
        return np.asarray(self._basis @ self._weights + regressors @ self.coefficients)

    def predict_means(
        self, points: Points, cohorts: FloatArray, regressors: FloatArray
    ) -> FloatArray:
        covariance = self._inducing.compute_covariance(points, cohorts)
        means = multiply_vector(covariance, self._covariance_weights)
        return np.asarray(means + regressors @ self.coefficients)

    def predict_points(
        self, points: Points, cohorts: FloatArray, regressors: FloatArray
    ) -> Prediction:
        basis, omitted_variances = self._project_points(points, cohorts)
        means = multiply_vector(basis, self._weights.astype(np.float32))
        means = means + regressors @ self.coefficients
        spreads = _multiply_triangular(
            self._inverse_factor, np.hstack([basis, regressors], dtype=np.float32)
        )
        return Prediction(means, basis, spreads, omitted_variances)

    def _project_points(self, points: Points, cohorts: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the whitened basis, and the variance that it omits."""
        covariance = self._inducing.compute_covariance(points, cohorts)
        basis = _multiply_triangular(self._whitening, covariance)
        variances = self._kernel.compute_variances(points, cohorts) - np.vecdot(basis, basis)
        return basis, np.maximum(variances, 0.0)


@np.errstate(invalid="ignore")
def multiply_vector(matrix: FloatArray, vector: FloatArray) -> FloatArray:
    """For 5 float32 elements, OpenBLAS can raise a false floating-point flag in unused lanes."""
    return matrix @ vector


def _multiply_triangular(lower: FloatArray, rows: FloatArray) -> FloatArray:
    """Return `lower` times each row. May overwrite `rows`."""
    return np.asarray(strmm(1.0, lower, rows.T, lower=1, overwrite_b=1).T)
