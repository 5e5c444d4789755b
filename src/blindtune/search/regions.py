"""Parts of the search space that are optimized on their own, so that other optima are found."""

from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.space import SearchSpace

# The radius around an excluded configuration: the root mean square of the unit coordinates.
SEPARATION = 0.2
MAX_EXCLUDED_COUNT = 4
FIXED_FRACTION = 0.5


class Region(NamedTuple):
    """The configurations that have the `fixed` values, and are far from all `excluded` ones.

    Attributes:
        fixed: One unit coordinate per setting, or NaN if the setting is free.
        excluded: Codes.
    """

    space: SearchSpace
    fixed: FloatArray
    excluded: FloatArray

    @classmethod
    def create_unbounded(cls, space: SearchSpace) -> "Region":
        return cls(space, np.full(len(space.names), np.nan), np.zeros((0, len(space.names))))

    def project_points(self, points: FloatArray) -> FloatArray:
        """Return the codes of `points` with the fixed values, without those that are excluded."""
        codes = self.space.convert_from_unit(np.where(np.isnan(self.fixed), points, self.fixed))
        for center in self.excluded:
            codes = codes[_select_distant(self.space, codes, center)]
        return codes


def sample_region(
    space: SearchSpace, ranked_codes: FloatArray, rng: np.random.Generator
) -> tuple[Region, FloatArray]:
    """Return a region, and those of `ranked_codes`, best first, from which to search it.

    It either fixes one setting to a choice or a bound, or excludes the best few optima.
    """
    region = Region.create_unbounded(space)
    if rng.random() < FIXED_FRACTION:
        setting = rng.choice(np.repeat(np.arange(len(space.names)), np.clip(space.choice_counts, 1, 4)))
        region.fixed[setting] = rng.random() if space.choice_counts[setting] else rng.integers(2)
        value = region.project_points(np.nan_to_num(space.convert_to_unit(ranked_codes[:1])))[0, setting]
        # The best trials inside, and the best one outside, which is moved inside.
        return region, np.vstack([ranked_codes[:1], ranked_codes[ranked_codes[:, setting] == value]])
    for _ in range(1 + rng.integers(MAX_EXCLUDED_COUNT)):
        is_distant = _select_distant(space, ranked_codes, ranked_codes[0])
        if is_distant.any():
            region = region._replace(excluded=np.vstack([region.excluded, ranked_codes[0]]))
            ranked_codes = ranked_codes[is_distant]
    return region, ranked_codes


def _select_distant(space: SearchSpace, codes: FloatArray, center: FloatArray) -> BoolArray:
    offsets = (space.convert_to_unit(codes) - space.convert_to_unit(center))[:, space.choice_counts == 0]
    return np.asarray(np.nansum(offsets**2, axis=1) > SEPARATION**2 * offsets.shape[1])
