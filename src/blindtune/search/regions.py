"""Parts of the search space that are optimized on their own, so that other optima are found."""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.space import SearchSpace

# The radius around an excluded configuration: a root mean square of numeric unit coordinates.
SEPARATION = 0.2
MAX_EXCLUDED_COUNT = 4
# The probability that a region fixes a setting. Otherwise it excludes the best optima.
FIXING_PROBABILITY = 0.7


class Region:
    """The whole space at first. `ranked_codes` are those of the study's trials, best first."""

    def __init__(self, space: SearchSpace, ranked_codes: FloatArray) -> None:
        self.space, self._ranked_codes = space, ranked_codes
        self._fixed_point = np.full(len(space.names), np.nan)
        self._excluded_codes: list[FloatArray] = []

    @property
    def trial_count(self) -> int:
        return len(self._ranked_codes)

    def restrict_randomly(self, rng: np.random.Generator) -> None:
        """Fix one setting to a choice or a bound, or exclude the best few optima."""
        if rng.random() < FIXING_PROBABILITY:
            weights = np.clip(self.space.choice_counts, 1, 4)
            setting = rng.choice(len(weights), p=weights / weights.sum())
            is_categorical = self.space.choice_counts[setting]
            self._fix_setting(setting, rng.random() if is_categorical else float(rng.integers(2)))
        else:
            for _ in range(1 + rng.integers(MAX_EXCLUDED_COUNT)):
                self._exclude_best_optimum()

    def get_parents(self, count: int) -> FloatArray:
        """Return up to `count` of the best known configurations in the region, and at least one."""
        points = self.space.convert_to_unit(self._ranked_codes[:count])
        return self._convert_points(np.nan_to_num(points, nan=0.5))

    def project_points(self, points: FloatArray) -> FloatArray:
        """Return the codes of `points` with the fixed value, without those that are excluded."""
        codes = self._convert_points(points)
        for center in self._excluded_codes:
            codes = codes[self._select_distant(codes, center)]
        return codes

    def _fix_setting(self, setting: int, coordinate: float) -> None:
        self._fixed_point[setting] = coordinate
        moved_best = self.get_parents(1)
        is_inside = self._ranked_codes[:, setting] == moved_best[0, setting]
        self._ranked_codes = np.vstack([moved_best, self._ranked_codes[is_inside]])

    def _exclude_best_optimum(self) -> None:
        is_distant = self._select_distant(self._ranked_codes, self._ranked_codes[0])
        if is_distant.any():
            self._excluded_codes.append(self._ranked_codes[0])
            self._ranked_codes = self._ranked_codes[is_distant]

    def _convert_points(self, points: FloatArray) -> FloatArray:
        is_free = np.isnan(self._fixed_point)
        return self.space.convert_from_unit(np.where(is_free, points, self._fixed_point))

    def _select_distant(self, codes: FloatArray, center: FloatArray) -> BoolArray:
        offsets = self.space.convert_to_unit(codes) - self.space.convert_to_unit(center)
        offsets = offsets[:, self.space.choice_counts == 0]
        return np.asarray(np.nansum(offsets**2, axis=1) > SEPARATION**2 * offsets.shape[1])
