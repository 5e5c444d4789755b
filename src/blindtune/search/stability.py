"""Keeps a study's result away from the configurations that diverged at the last rung.

The failure model needs several labels on both sides of a cliff, and a small study reaches its last
rung only a few times. This rule needs one. See journal/bugs/results/diverged-recommendation.md.
"""

import numpy as np

from blindtune.privacy.planner import MAX_USEFUL_NOISE
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.search.history import History

# Each divergence adds this fraction of the largest distance to the excluded radius, up to a limit.
RADIUS_FRACTION, MAX_RADIUS_FRACTION = 1 / 6, 1 / 2
# Only this many of the latest last-rung releases of each kind are compared with every trial.
MAX_NEIGHBOR_COUNT = 64
# In a squared distance, relative to the first rung's score. Most settings may be irrelevant.
SETTINGS_WEIGHT = 1 / 9


def select_unstable(
    space: SearchSpace, history: History, is_eligible: BoolArray | bool = True
) -> BoolArray:
    """Return the trials near a last-rung divergence, and nearer than to any eligible success."""
    has_diverged = history.has_collapsed
    if not has_diverged.any():
        return has_diverged
    has_succeeded = ~np.isnan(history.informative_scores[:, -1]) & ~has_diverged & is_eligible
    diverged, succeeded = (
        _compute_distances(space, history, np.flatnonzero(mask)[-MAX_NEIGHBOR_COUNT:])
        for mask in (has_diverged, has_succeeded)
    )
    fraction = min(RADIUS_FRACTION * has_diverged.sum(), MAX_RADIUS_FRACTION)
    radius = fraction * diverged[history.release_counts > 0].max()
    return np.asarray((diverged < succeeded) & (diverged <= radius) & ~has_succeeded)


def select_unverified(history: History) -> BoolArray:
    """Return the trials that need a last-rung release of their own to be a result, and lack it.

    All need one once several configurations diverged at the last rung, if one of those was
    confirmed or every last rung diverged. Their distance from those is then no evidence. A release
    with more than `MAX_USEFUL_NOISE` does not count, since it may be an ordinary low score.
    """
    is_released = ~np.isnan(history.informative_scores[:, -1])
    has_diverged = history.has_diverged[:, -1] & (history.noise_sds[:, -1] <= MAX_USEFUL_NOISE)
    has_cliff = len({row.tobytes() for row in history.codes[has_diverged]}) > 1
    has_cliff &= bool(history.is_refuted.any() or has_diverged[is_released].all())
    return np.asarray(has_cliff & ~is_released)


def _compute_distances(space: SearchSpace, history: History, neighbors: IntArray) -> FloatArray:
    """Return each trial's distance to the nearest of the trials `neighbors`."""
    points = space.convert_to_unit(history.codes)
    scores = np.where(history.has_diverged[:, 0], np.nan, history.usable_scores[:, 0])
    scores /= np.fmax(np.fmax.reduce(scores) - np.fmin.reduce(scores), 1e-12)
    squares = np.full(len(points), np.inf)
    for trial in history.find_original_trials(history.codes[neighbors]):
        differences = np.abs(points - points[trial])
        differences = np.where(space.choice_counts > 0, np.sign(differences), differences)
        differences = np.fmax(differences, np.isnan(points) != np.isnan(points[trial]))
        score_squares = np.nan_to_num(scores - scores[trial]) ** 2
        squares = np.minimum(
            squares, SETTINGS_WEIGHT * (differences**2).mean(axis=1) + score_squares
        )
    return np.asarray(np.sqrt(squares))
