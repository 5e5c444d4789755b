"""Tracks the surrogate's optima in several parts of the space, for a large study's proposals.

A niche's center climbs the surrogate's mean. A young niche starts far from the others, and must
keep a distance from them that shrinks as it gets trials. So it reaches its own optimum if there is
one, and otherwise merges with a better niche and is replaced.
"""

import numpy as np
from scipy.spatial.distance import cdist

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.mutation import mutate_points, sample_log_uniform

# The least distances of a new and of a mature niche. Two random configurations are about 1 apart.
SEPARATIONS = (0.75, 0.25)
CATEGORY_DISTANCE_WEIGHT = 0.1
# The trials after which a niche is mature.
MATURE_AGE = 150
# Up to this age, a niche also keeps this distance from where earlier niches were at that age.
SETTLED_AGE = 50
VISITED_SEPARATION = 0.6
_MAX_VISITED_COUNT = 64
# The limit on each of the young, the other mature, and the choice niches.
NICHE_COUNT = 3
CLIMBING_RADIUS_BOUNDS = (0.01, 0.2)
CHILD_COUNT = 24
_COMBINED_CHILD_COUNT = 5
# Per unit of distance. It only has to exceed the surrogate's slopes.
_VIOLATION_LOSS = 30.0


class Niches:
    """A cache: a new instance finds the good optima again from the study's trials.

    Attributes:
        ages: The trials that each separated niche has had, best niche first.
    """

    def __init__(self, space: SearchSpace, surrogate: Surrogate) -> None:
        self._space, self._surrogate = space, surrogate
        self._separated: FloatArray = np.zeros((0, len(space.names)))
        self._visited = self._choice_centers = self._separated
        self._fixed_settings: IntArray = np.zeros(0, dtype=np.int64)
        self.ages: IntArray = np.zeros(0, dtype=np.int64)

    @property
    def centers(self) -> FloatArray:
        """Those of the separated niches, then those that fix another choice than the best one.

        A choice often needs its own numeric settings, and looks bad with those of another choice.
        """
        return np.vstack([self._separated, self._choice_centers])

    def update_centers(
        self, ranked_codes: FloatArray, generation_count: int, rng: np.random.Generator
    ) -> None:
        """Follow a change of the surrogate. `ranked_codes` are those of the trials, best first."""
        self._metric = self._compute_metric()
        count, codes = len(self.ages), np.vstack([self._separated, ranked_codes[:CHILD_COUNT]])
        values = self._surrogate.predict_values(codes)
        if (row := int(values.argmax())) >= count:
            self._add_niche(codes[row], MATURE_AGE)
            values[count] = values[row]
        self._merge_niches(values[: len(self.ages)])
        for _ in range(NICHE_COUNT - np.count_nonzero(self.ages < MATURE_AGE)):
            self._seed_niche(ranked_codes)
        for _ in range(generation_count):
            self._climb_centers(rng)

    def count_trials(self, niches: IntArray) -> None:
        """Age each of `niches` by one trial."""
        ages = self.ages + np.bincount(niches, minlength=len(self.ages))[: len(self.ages)]
        has_settled = (self.ages < SETTLED_AGE) & (ages >= SETTLED_AGE)
        self._visited = np.vstack([self._visited, self._separated[has_settled]])[
            -_MAX_VISITED_COUNT:
        ]
        self.ages = ages

    def compute_separations(self) -> FloatArray:
        """Return the distance that each niche keeps from the older ones."""
        separations = np.interp(self.ages, (0, MATURE_AGE - 1), SEPARATIONS, right=0.0)
        return np.append(separations, np.zeros(len(self._fixed_settings)))

    def compute_penalties(self, codes: FloatArray, niches: IntArray) -> FloatArray:
        """Return what each code's value loses for lying outside its niche."""
        count, ages = len(self.ages), self.ages[:, None]
        is_older = (self.ages > ages) | ((self.ages == ages) & np.tri(count, k=-1, dtype=np.bool_))
        limits = np.zeros((count + len(self._fixed_settings), count + len(self._visited)))
        limits[:count, :count] = self.compute_separations()[:count, None] * is_older
        limits[:count, count:] = VISITED_SEPARATION * (ages < SETTLED_AGE)
        distances = self._measure_distances(codes, np.vstack([self._separated, self._visited]))
        violations = (limits[niches] - distances).max(axis=1)
        for niche, setting in enumerate(self._fixed_settings):
            has_moved = codes[:, setting] != self._choice_centers[niche, setting]
            violations[(niches == count + niche) & has_moved] = 1.0
        return np.asarray(_VIOLATION_LOSS * np.maximum(violations, 0.0))

    def _add_niche(self, code: FloatArray, age: int) -> None:
        self._separated, self.ages = np.vstack([self._separated, code]), np.append(self.ages, age)

    def _seed_niche(self, ranked_codes: FloatArray) -> None:
        """Start at the best trial that is far from the centers and from the visited points."""
        limits = np.repeat(
            [SEPARATIONS[0], VISITED_SEPARATION], [len(self.ages), len(self._visited)]
        )
        distances = self._measure_distances(
            ranked_codes, np.vstack([self._separated, self._visited])
        )
        code = ranked_codes[np.minimum(distances - limits, 0.0).min(axis=1).argmax()]
        self._add_niche(code, 0)

    def _merge_niches(self, values: FloatArray) -> None:
        """Sort by `values`. Remove the niches near a better one, and the worst mature ones."""
        order = np.argsort(-values)
        centers, ages = self._separated[order], self.ages[order]
        ages[0] = max(ages.max(), MATURE_AGE)
        is_near = self._measure_distances(centers, centers) < SEPARATIONS[1]
        is_kept = ~np.tril(is_near, -1).any(axis=1)
        is_mature = is_kept & (ages >= MATURE_AGE)
        is_kept &= ~is_mature | (np.cumsum(is_mature) <= 1 + NICHE_COUNT)
        self._separated, self.ages = centers[is_kept], ages[is_kept]

    def _climb_centers(self, rng: np.random.Generator) -> None:
        """Run one generation of an evolution strategy per niche, and two for the best."""
        space, centers = self._space, self.centers
        niches = np.r_[0, 0 : len(centers)]
        parents = space.convert_to_unit(centers[niches])
        radii = sample_log_uniform(CLIMBING_RADIUS_BOUNDS, len(parents) * CHILD_COUNT, rng)
        radii[::CHILD_COUNT] = 0.0
        points = mutate_points(space, parents.repeat(CHILD_COUNT, axis=0), radii, rng)
        children = space.convert_from_unit(points).reshape(len(parents), CHILD_COUNT, -1)
        children[:, 0] = centers[niches]
        values = self._evaluate_children(children, niches)
        rows = np.argsort(-values)[:, :_COMBINED_CHILD_COUNT, None]
        combined = self._combine_steps(parents, np.take_along_axis(children, rows, axis=1))
        children = np.hstack([children, combined])
        values = np.hstack([values, self._evaluate_children(combined, niches)])

        best_values = values.max(axis=1)
        families = np.r_[best_values[:2].argmax(), 2 : len(self.ages) + 1]
        self._separated = children[families, values[families].argmax(axis=1)]
        self._merge_niches(best_values[families])
        self._select_choice_centers(children.reshape(values.size, -1)[np.argsort(-values.ravel())])

    def _evaluate_children(self, children: FloatArray, niches: IntArray) -> FloatArray:
        """`children` have shape (niches, children, settings)."""
        codes = children.reshape(-1, children.shape[2])
        values = self._surrogate.predict_values(codes)
        values -= self.compute_penalties(codes, niches.repeat(children.shape[1]))
        return values.reshape(children.shape[:2])

    def _combine_steps(self, parents: FloatArray, children: FloatArray) -> FloatArray:
        """Add all or half of the cumulative sums of the `children`'s numeric steps to `parents`.

        `parents` are unit coordinates. `children` and the result are codes, grouped by parent.
        """
        steps = np.nan_to_num(self._space.convert_to_unit(children) - parents[:, None])
        sums = np.cumsum(steps * (self._space.choice_counts == 0), axis=1)[:, 1:]
        points = np.nan_to_num(parents, nan=0.5)[:, None] + np.hstack([sums, sums / 2])
        return self._space.convert_from_unit(np.vstack(points)).reshape(points.shape)

    def _select_choice_centers(self, ranked_codes: FloatArray) -> None:
        settings_by_row = {
            int(row): setting
            for setting in np.flatnonzero(self._space.choice_counts).tolist()
            for row in np.unique(ranked_codes[:, setting], return_index=True)[1]
            if row > 0 and not np.isnan(ranked_codes[row, setting])
        }
        rows = sorted(settings_by_row)[:NICHE_COUNT]
        self._choice_centers = ranked_codes[rows]
        self._fixed_settings = np.array([settings_by_row[row] for row in rows], dtype=np.int64)

    def _measure_distances(self, left: FloatArray, right: FloatArray) -> FloatArray:
        points = self._surrogate.encoder.encode_codes(np.vstack([left, right])) * self._metric
        return np.asarray(cdist(points[: len(left)], points[len(left) :]))

    def _compute_metric(self) -> FloatArray:
        """Return a scale per feature that grows with the feature's effect on the score."""
        weights = self._surrogate.compute_sensitivities()
        is_numeric = np.arange(len(weights)) < self._surrogate.encoder.numeric_count
        weights[~is_numeric] *= CATEGORY_DISTANCE_WEIGHT
        mean_squared_differences = np.where(is_numeric, 1 / 6, 0.1)
        return np.asarray(np.sqrt(weights / (weights @ mean_squared_differences)))
