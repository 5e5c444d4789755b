"""Random neighbors of configurations."""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace

# The share of neighbors whose numeric settings start from the mean of two parents.
AVERAGING_RATE = 0.5
RADIUS_BOUNDS = (0.03, 0.3)
# The probability that a numeric setting is drawn anew, per unit of radius.
REDRAW_RATE = 0.4
# A redrawn number is uniform on the unit range widened by this margin, then clipped: the best
# value of a setting is often one of its bounds.
BOUND_MARGIN = 0.25


def sample_log_uniform(
    bounds: tuple[float, float], count: int, rng: np.random.Generator
) -> FloatArray:
    return np.exp(rng.uniform(np.log(bounds[0]), np.log(bounds[1]), count))


def sample_neighbors(
    space: SearchSpace, parents: FloatArray, rng: np.random.Generator
) -> FloatArray:
    """Return the unit coordinates of one neighbor per code in `parents`."""
    points = space.convert_to_unit(parents)
    midpoints = (points + rng.permutation(points)) / 2
    is_averaged = (rng.random((len(points), 1)) < AVERAGING_RATE) & (space.choice_counts == 0)
    points = np.where(is_averaged & ~np.isnan(midpoints), midpoints, points)
    radii = sample_log_uniform(RADIUS_BOUNDS, len(points), rng)
    return mutate_points(space, points, radii, rng, bound_margin=0.0)


def mutate_points(
    space: SearchSpace,
    points: FloatArray,
    radii: FloatArray,
    rng: np.random.Generator,
    bound_margin: float = BOUND_MARGIN,
) -> FloatArray:
    """Return one neighbor per row of the unit coordinates `points`, which it overwrites.

    A random subset of the numeric settings takes a Gaussian step, whose root mean square over all
    of them is the row's radius. Larger radii also redraw more settings.
    """
    radii, is_categorical = radii[:, None], space.choice_counts > 0
    step_rates = rng.uniform(0.2, 1.0, radii.shape)
    is_stepped = (rng.random(points.shape) < step_rates) & ~is_categorical
    points += is_stepped * rng.standard_normal(points.shape) * (radii / np.sqrt(step_rates))
    redraw_rates = np.where(
        is_categorical, 0.1 + 1.5 * radii, 0.03 * space.is_discrete + REDRAW_RATE * radii
    )
    return redraw_points(space, points, redraw_rates, bound_margin, rng)


def redraw_points(
    space: SearchSpace,
    points: FloatArray,
    rates: FloatArray,
    margins: FloatArray | float,
    rng: np.random.Generator,
) -> FloatArray:
    """Draw the inactive coordinates anew, and the others with the probabilities `rates`.

    `margins` are like `BOUND_MARGIN`. Both must broadcast to `points`.
    """
    is_redrawn = np.isnan(points) | (rng.random(points.shape) < rates)
    margins = np.where(space.choice_counts > 0, 0.0, margins)
    redrawn = rng.random(points.shape) * (1 + 2 * margins) - margins
    return np.where(is_redrawn, redrawn, points)
