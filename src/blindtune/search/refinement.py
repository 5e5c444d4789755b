"""Moves a configuration to the nearest optimum of a model, by damped Newton steps.

An evolution needs many generations where the settings are coupled and of unequal importance.
"""

from collections.abc import Callable

import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.space import SearchSpace

STEP_COUNT = 2
# A step changes at most this many settings, since its cost grows with their square.
MAX_SETTING_COUNT = 12
# In unit coordinates: the standard deviation of the sample that a quadratic is fitted to.
SAMPLE_RADIUS = 0.05
# Levenberg's damping, relative to the length of the gradient. A step is at most its inverse long.
DAMPINGS = np.geomspace(0.5, 100, 12)
_EPSILON = 1e-10


def refine_code(
    space: SearchSpace,
    predict_values: Callable[[FloatArray], FloatArray],
    code: FloatArray,
    rng: np.random.Generator,
) -> FloatArray:
    """Return a code whose value is at least that of `code`. Only numeric settings change."""
    for _ in range(STEP_COUNT):
        point = space.convert_to_unit(code[None])[0]
        numeric = np.flatnonzero((space.choice_counts == 0) & ~np.isnan(point))
        if not (count := len(settings := rng.permutation(numeric)[:MAX_SETTING_COUNT])):
            break
        steps = SAMPLE_RADIUS * rng.standard_normal(((count + 1) * (count + 2), count))
        codes = _apply_steps(space, point, settings, steps)
        # Bounds and integers change the steps.
        steps = np.nan_to_num(space.convert_to_unit(codes) - point)[:, settings]
        gradient, hessian = _fit_quadratic(steps, predict_values(codes))
        # A setting that the gradient pushes against its bound stays there.
        is_free = ~np.where(gradient > 0, steps.max(axis=0) <= 0, steps.min(axis=0) >= 0)
        curvatures, axes = np.linalg.eigh(-hessian[np.ix_(is_free, is_free)])
        slopes = gradient[is_free] @ axes
        divisors = curvatures.clip(_EPSILON) + DAMPINGS[:, None] * np.linalg.norm(slopes)
        codes = _apply_steps(space, point, settings[is_free], slopes / divisors @ axes.T)
        codes = np.vstack([code, codes])
        code = codes[predict_values(codes).argmax()]
    return code


def _apply_steps(
    space: SearchSpace, point: FloatArray, settings: IntArray, steps: FloatArray
) -> FloatArray:
    """Return one code per row of `steps`, whose columns are `settings`."""
    points = np.tile(np.nan_to_num(point, nan=0.5), (len(steps), 1))
    points[:, settings] += steps
    return space.convert_from_unit(points)


def _fit_quadratic(steps: FloatArray, values: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the gradient and the Hessian of a least-squares fit."""
    count = steps.shape[1]
    rows, columns = np.triu_indices(count)
    design = np.column_stack([np.ones(len(steps)), steps, steps[:, rows] * steps[:, columns]])
    normal = design.T @ design + _EPSILON * np.eye(design.shape[1])
    coefficients = np.linalg.solve(normal, design.T @ values)
    hessian = np.zeros((count, count))
    hessian[rows, columns] = coefficients[1 + count :]
    return coefficients[1 : 1 + count], hessian + hessian.T
