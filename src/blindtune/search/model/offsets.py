"""Estimates each group's constant offset from how the releases vary with their cohorts."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import FloatArray

# The variance of a group's offset over the settings, relative to that of its constant part.
OFFSET_VARIATION = 0.1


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
