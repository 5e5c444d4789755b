"""Estimates each group's constant offset from how the releases vary with their cohorts."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import FloatArray

# The variance of a group's offset over the settings, relative to that of its constant part.
OFFSET_VARIATION = 0.1
# The standard deviation of a group's unknown offset, as a fraction of the range: a uniform one's.
UNKNOWN_GROUP_SD = 12**-0.5
# Fewer releases give no usable standard error of a slope.
MIN_REGRESSION_COUNT = 5
# Offsets are significant if they lower the deviance by this much, as three standard errors do.
MIN_DEVIANCE_REDUCTION = 9.0


class OffsetEvidence(NamedTuple):
    """What one rung's releases say about the offsets, in information form.

    Attributes:
        prior: The covariance of the offsets under that rung's kernel.
        precision: The likelihood's precision matrix.
        projection: `precision` times the likelihood's mean.
    """

    prior: FloatArray
    precision: FloatArray
    projection: FloatArray


def extract_evidence(
    prior: FloatArray, design: FloatArray, targets: FloatArray, inverse_covariance: FloatArray
) -> OffsetEvidence:
    """Remove the `prior` from the `targets`' `inverse_covariance`, by the Woodbury identity.

    `design` has each target's derivatives by the offsets.
    """
    products = design.T @ inverse_covariance @ np.column_stack([design, targets])
    solution = np.asarray(np.linalg.solve(np.eye(len(prior)) - products[:, :-1] @ prior, products))
    return OffsetEvidence(prior, solution[:, :-1], solution[:, -1])


def estimate_offsets(
    evidence: Sequence[OffsetEvidence], population_shares: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return `TrialModel.group_offsets` and `group_sds`, under the first rung's prior."""
    prior = evidence[0].prior
    identity = np.eye(len(prior))
    precision = np.sum([part.precision for part in evidence], axis=0)
    centering = identity - population_shares
    gains = centering @ np.linalg.solve(identity + prior @ precision, prior)
    variances = np.maximum(np.vecdot(gains, centering), 0.0)
    return (
        gains @ np.sum([part.projection for part in evidence], axis=0),
        np.sqrt(variances + OFFSET_VARIATION * prior.diagonal().min()),
    )


def regress_group_offsets(shares: FloatArray, scores: FloatArray) -> FloatArray:
    """Return the groups' offsets by ridge regression, or zeros unless they are significant.

    `shares` has the groups' shares in the releases of `scores`. The penalty has the highest
    marginal likelihood. The highest and the lowest score are omitted, so no single outlier counts.
    """
    rows = np.argsort(scores)[1:-1]
    shares, scores = shares[rows], scores[rows]
    if len(scores) < MIN_REGRESSION_COUNT or np.ptp(shares, axis=0).max() < 1e-9:
        return np.zeros(shares.shape[1])
    left, values, right = np.linalg.svd(shares - shares.mean(axis=0), full_matrices=False)
    deviations = scores - scores.mean()
    projections = deviations @ left
    ratios = np.geomspace(0.1, 1e4, 16)[:, None] / values[0] ** 2
    gains = ratios * values / (1 + ratios * values**2)
    explained = gains * values @ projections**2 / (deviations @ deviations + 1e-12)
    deviances = (len(scores) - 1) * np.log1p(-explained) + np.log1p(ratios * values**2).sum(axis=1)
    offsets = (gains[deviances.argmin()] * projections) @ right
    return np.asarray(offsets.clip(-1, 1) * (deviances.min() < -MIN_DEVIANCE_REDUCTION))
