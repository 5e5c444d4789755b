"""Describes a cohort by a few coordinates, in which a release's expected score is linear.

A release is a weighted mean of the groups' scores, but the releases identify only the directions
in which the cohorts' weights vary. These are the principal components of the weights. The first
usually separates the cohorts with and without the slowest groups.
"""

import numpy as np

from blindtune.schema.arrays import FloatArray

COORDINATE_COUNT = 3
MIN_VARIANCE = 1e-12


class CohortEmbedding:
    """Fitted to `shares`, of shape (releases, groups): each group's share of a cohort's weight.

    Attributes:
        offset_basis: Maps independent terms to the groups' offsets: one term per group, and one
            per direction, because groups that are absent together can differ together.
    """

    def __init__(self, shares: FloatArray) -> None:
        self._center = shares.mean(axis=0)
        deviations = shares - self._center
        variances, directions = np.linalg.eigh(deviations.T @ deviations)
        directions = directions[:, variances > MIN_VARIANCE][:, -COORDINATE_COUNT:]
        # A coordinate is then the share of the weight that moves between groups.
        self._directions: FloatArray = directions * np.abs(directions).sum(axis=0) / 2
        self.offset_basis = np.hstack([np.eye(len(directions)), self._directions])

    def embed_shares(self, shares: FloatArray) -> FloatArray:
        return np.asarray((shares - self._center) @ self._directions)
