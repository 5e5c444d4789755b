"""Random neighbors of configurations."""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace

# The size of a random sample of configurations, wherever the search selects from one.
SAMPLE_SIZE = 100
RADIUS_BOUNDS = (0.02, 0.3)
# A redrawn number is uniform on the unit range widened by a random margin up to this, then clipped:
# the best value of a setting is often one of its bounds.
MAX_BOUND_MARGIN = 2.0


def sample_radii(count: int, rng: np.random.Generator) -> FloatArray:
    """Return log-uniform radii."""
    return np.exp(rng.uniform(np.log(RADIUS_BOUNDS[0]), np.log(RADIUS_BOUNDS[1]), count))


def sample_neighbors(
    space: SearchSpace, parents: FloatArray, rng: np.random.Generator
) -> FloatArray:
    """Return the unit coordinates of one neighbor per code in `parents`.

    The numeric settings of half of them start from the mean of two parents.
    """
    points = space.convert_to_unit(parents)
    midpoints = (points + rng.permutation(points)) / 2
    is_averaged = rng.choice([False, True], (len(points), 1)) & (space.choice_counts == 0)
    points = np.where(is_averaged & ~np.isnan(midpoints), midpoints, points)
    return mutate_points(space, points, sample_radii(len(points), rng), rng)


def mutate_points(
    space: SearchSpace, points: FloatArray, radii: FloatArray, rng: np.random.Generator
) -> FloatArray:
    """Return one neighbor per row of the unit coordinates `points`, which it overwrites.

    A random subset of the numeric settings takes a Gaussian step, whose root mean square over all
    of them is the row's radius. Larger radii also redraw more choices.
    """
    radii, is_categorical = radii[:, None], space.choice_counts > 0
    step_rates = rng.uniform(0.2, 1.0, radii.shape)
    is_stepped = (rng.random(points.shape) < step_rates) & ~is_categorical
    points += is_stepped * rng.standard_normal(points.shape) * (radii / np.sqrt(step_rates))
    redraw_rates = np.where(is_categorical, 0.1 + 1.5 * radii, 0.03 * space.is_discrete)
    return redraw_points(space, points, redraw_rates, rng)


def redraw_points(
    space: SearchSpace, points: FloatArray, rates: FloatArray, rng: np.random.Generator
) -> FloatArray:
    """Draw the inactive coordinates anew, and the others with the probabilities `rates`."""
    is_redrawn = np.isnan(points) | (rng.random(points.shape) < rates)
    margins = (space.choice_counts == 0) * rng.uniform(0, MAX_BOUND_MARGIN, (len(points), 1))
    redrawn = rng.random(points.shape) * (1 + 2 * margins) - margins
    return np.where(is_redrawn, redrawn, points)
