"""Proposes a large study's trials around the best configurations of several parts of the space.

A niche's center maximizes the surrogate's mean, away from the better centers or with another
choice than the best one. Each proposal wins its own tournament, by upper confidence bound, among
random neighbors of one center. Independent tournaments keep hundreds of open trials diverse at a
constant cost each, and their range of radii keeps informing the surrogate about the curvature.
"""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.mutation import mutate_points, sample_radii

# Studies of fewer trials gain more from one batch by expected improvement.
MIN_TRIAL_COUNT = 400
# The least distance between the separated centers. Two random configurations are about 1 apart.
SEPARATION = 0.7
SEPARATED_COUNT = 6
CATEGORY_DISTANCE_WEIGHT = 0.3
# A choice often needs its own numeric settings, and looks bad with those of another choice.
MAX_CHOICE_NICHE_COUNT = 4
CENTER_RADIUS_BOUNDS = (0.01, 0.2)
PROPOSAL_RADIUS_BOUNDS = (0.05, 0.4)
# The best niche's share of the proposals, up to a fifth of the trials and from half of them on.
BEST_FRACTIONS = (0.7, 0.3)
GLOBAL_FRACTION = 0.1
# The best center itself gets at most this share of the proposals.
CENTER_FRACTION = 0.1
UPPER_BOUND_SDS = 2.0
TOURNAMENT_SIZE = 12
# A generation of the centers' search has this many children per center, and more for the best.
CHILD_COUNTS = (16, 80)
# Its generations, and those after the releases have grown by a tenth.
GENERATION_COUNTS = (2, 6)


class Niches:
    """The centers are a cache, which `propose_codes` updates when the surrogate has changed."""

    def __init__(self, space: SearchSpace, surrogate: Surrogate) -> None:
        self._space, self._surrogate = space, surrogate
        self._centers: FloatArray = np.zeros((0, len(space.names)))
        self._version = self._release_count = 0

    def propose_codes(
        self,
        ranked_codes: FloatArray,
        release_count: int,
        progress: float,
        count: int,
        rng: np.random.Generator,
    ) -> FloatArray:
        """Return `count` codes, often after a new best center: only a trial can be recommended.

        Args:
            ranked_codes: Those of the study's trials, best first.
            progress: The fraction of the study's trials that have started.
        """
        is_stale = self._surrogate.version != self._version
        if is_stale:
            generation_count = GENERATION_COUNTS[release_count > 1.1 * self._release_count]
            self._version, self._release_count = self._surrogate.version, release_count
            self._update_centers(ranked_codes, generation_count, rng)
        is_best = rng.random(count) < np.interp(progress, (0.2, 0.5), BEST_FRACTIONS)
        niches = ~is_best * rng.integers(min(1, len(self._centers) - 1), len(self._centers), count)
        radii = sample_radii(PROPOSAL_RADIUS_BOUNDS, count, rng).repeat(TOURNAMENT_SIZE)
        is_global = (rng.random(count) < GLOBAL_FRACTION).repeat(TOURNAMENT_SIZE)
        niches = niches.repeat(TOURNAMENT_SIZE)
        candidates = self._mutate_codes(self._centers[niches], radii, rng)
        candidates[is_global] = self._sample_globally(int(is_global.sum()), rng)
        bounds = self._surrogate.predict_values(candidates, UPPER_BOUND_SDS)
        bounds -= (np.ptp(bounds) + 1) * self._find_outside_rows(candidates, niches)
        winners = bounds.reshape(count, TOURNAMENT_SIZE).argmax(axis=1)
        winners += TOURNAMENT_SIZE * np.arange(count)
        has_center = is_stale and rng.random() < CENTER_FRACTION * count
        return np.vstack([self._centers[: int(has_center)], candidates[winners]])

    def _update_centers(
        self, ranked_codes: FloatArray, generation_count: int, rng: np.random.Generator
    ) -> None:
        """Climb from the previous centers, random points, and the best and other good trials."""
        self._metric = self._compute_metric()
        size = CHILD_COUNTS[0]
        good_codes = rng.choice(ranked_codes[: len(ranked_codes) // 2 + 1], 3 * size)
        codes = np.vstack(
            [self._centers, self._sample_globally(2 * size, rng), ranked_codes[:size], good_codes]
        )
        values = self._surrogate.predict_values(codes)
        self._select_centers(codes, values)
        for _ in range(generation_count):
            counts = np.full(len(self._centers), size)
            counts[0] = best_count = CHILD_COUNTS[1]
            parents = self._centers.repeat(counts, axis=0)
            radii = sample_radii(CENTER_RADIUS_BOUNDS, len(parents), rng)
            children = self._mutate_codes(parents, radii, rng)
            child_values = self._surrogate.predict_values(children)
            best_children = children[np.argsort(-child_values[:best_count])[: size // 2]]
            combined = self._combine_steps(parents[:1], best_children)
            codes = np.vstack([codes, children, combined])
            values = np.r_[values, child_values, self._surrogate.predict_values(combined)]
            self._select_centers(codes, values)

    def _combine_steps(self, parent: FloatArray, children: FloatArray) -> FloatArray:
        """Return `parent` plus parts of the cumulative sums of its `children`'s numeric steps."""
        origin = self._space.convert_to_unit(parent)
        steps = np.nan_to_num(self._space.convert_to_unit(children) - origin)
        sums = np.cumsum(steps * (self._space.choice_counts == 0), axis=0)[1:]
        points = np.nan_to_num(origin, nan=0.5) + np.vstack([sums, sums / 2, sums / 4])
        return self._space.convert_from_unit(points)

    def _select_centers(self, codes: FloatArray, values: FloatArray) -> None:
        codes = codes[np.argsort(-values)]
        points = self._locate_codes(codes)
        separated: list[int] = []
        eligible = np.arange(len(codes))
        while len(eligible) and len(separated) < SEPARATED_COUNT:
            separated.append(int(eligible[0]))
            offsets = points[eligible] - points[eligible[0]]
            eligible = eligible[np.vecdot(offsets, offsets) >= SEPARATION**2]
        settings_by_row = {
            int(row): setting
            for setting in np.flatnonzero(self._space.choice_counts).tolist()
            for row in np.unique(codes[:, setting], return_index=True)[1]
            if row > 0 and not np.isnan(codes[row, setting])
        }
        choice_rows = sorted(settings_by_row)[:MAX_CHOICE_NICHE_COUNT]
        self._centers, self._separated_points = codes[separated + choice_rows], points[separated]
        self._fixed_settings = [settings_by_row[row] for row in choice_rows]

    def _find_outside_rows(self, codes: FloatArray, niches: IntArray) -> BoolArray:
        offsets = self._locate_codes(codes)[:, None] - self._separated_points
        count = len(self._separated_points)
        is_better = (np.arange(count) < niches[:, None]) & (niches[:, None] < count)
        is_outside = ((np.vecdot(offsets, offsets) < SEPARATION**2) & is_better).any(axis=1)
        for niche, setting in enumerate(self._fixed_settings, count):
            is_outside |= (niches == niche) & (codes[:, setting] != self._centers[niche, setting])
        return np.asarray(is_outside)

    def _mutate_codes(
        self, parents: FloatArray, radii: FloatArray, rng: np.random.Generator
    ) -> FloatArray:
        points = mutate_points(self._space, self._space.convert_to_unit(parents), radii, rng)
        return self._space.convert_from_unit(points)

    def _sample_globally(self, count: int, rng: np.random.Generator) -> FloatArray:
        """Return random configurations, with extra probability on the settings' bounds."""
        radii = np.full(count, PROPOSAL_RADIUS_BOUNDS[1])
        return self._mutate_codes(self._space.sample_codes(rng, count), radii, rng)

    def _locate_codes(self, codes: FloatArray) -> FloatArray:
        return self._surrogate.encoder.encode_codes(codes) * self._metric

    def _compute_metric(self) -> FloatArray:
        """Return a scale per feature that grows with the feature's effect on the score."""
        weights = self._surrogate.compute_sensitivities()
        is_numeric = np.arange(len(weights)) < self._surrogate.encoder.numeric_count
        weights[~is_numeric] *= CATEGORY_DISTANCE_WEIGHT
        mean_squared_differences = np.where(is_numeric, 1 / 6, 0.1)
        return np.asarray(np.sqrt(weights / (weights @ mean_squared_differences)))
