"""Pareto fronts and expected improvements of one or two objectives. Higher values are better."""

import numpy as np
from scipy.special import ndtr

from blindtune.schema.arrays import FloatArray, IntArray

# Below this standard score, the expected excess would underflow.
_MIN_STANDARD_SCORE = -30.0


def find_front(points: FloatArray) -> IntArray:
    """Return the rows that no other row dominates, by descending first column."""
    order = np.lexsort(-points.T[::-1])
    seconds = points[order, -1]
    return order.compress(seconds > np.maximum.accumulate(np.r_[-np.inf, seconds])[:-1])


def compute_improvements(
    means: FloatArray, sds: FloatArray, front: FloatArray, reference: FloatArray
) -> FloatArray:
    """Return how much each row is expected to add to the hypervolume of `front` above `reference`.

    The objectives are independent and normal (Emmerich et al., 2011). With one objective, that is
    the expected improvement. `front` is in the order of `find_front`.
    """
    corners = np.maximum(front, reference)
    excesses = _compute_excesses(means[:, :1], sds[:, :1], np.r_[corners[:, 0], reference[0]])
    if means.shape[1] == 1:
        return excesses[:, 0]
    heights = _compute_excesses(means[:, 1:], sds[:, 1:], np.r_[reference[1], corners[:, 1]])
    return np.asarray(np.vecdot(np.diff(excesses, prepend=0).clip(0), heights))


def _compute_excesses(means: FloatArray, sds: FloatArray, limits: FloatArray) -> FloatArray:
    gaps = np.maximum((means - limits) / sds, _MIN_STANDARD_SCORE)
    return np.asarray(sds * (gaps * ndtr(gaps) + np.exp(-0.5 * gaps**2) / np.sqrt(2 * np.pi)))


def thin_front(front: FloatArray, count: int) -> IntArray:
    """Return `count` rows of a front of two objectives: its ends, and those that add most."""
    rows = np.arange(len(front))
    while len(rows) > count:
        areas = -np.diff(front[rows[1:], 0]) * np.diff(front[rows[:-1], 1])
        rows = np.delete(rows, 1 + areas.argmin())
    return rows
