"""Tracks the surrogate's optima in several parts of the space, for a large study's proposals.

A niche's center maximizes the surrogate locally. A new niche starts far from the others, and must
keep a distance from them that shrinks as it gets trials. So it reaches its own optimum if there is
one, and otherwise merges with a better niche and is replaced.
"""

from functools import partial

import numpy as np
from scipy.spatial.distance import cdist

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.mutation import SAMPLE_SIZE, mutate_points, sample_radii
from blindtune.search.refinement import refine_code

# A new niche's least distance, at its first and last trial. Random points are about 1 apart.
SEPARATIONS = (0.7, 0.25)
# This many niches are new, each for this many trials. As many other local optima are kept.
NICHE_COUNT = 3
NEW_NICHE_TRIAL_COUNT = 150
# The generations of the centers' evolution after each refit, and the candidates per center in one.
GENERATION_COUNT = 4
CHILD_COUNT = 24
# The best center maximizes the mean less this many standard deviations. The mean alone often peaks
# far along a direction that few releases have measured.
BEST_CENTER_SDS = 2.0
# Per unit of distance. It only has to exceed the surrogate's slopes.
_VIOLATION_LOSS = 30.0


class Niches:
    """A cache: a new instance finds the good optima again from the study's trials.

    Attributes:
        centers: One code per niche, best first.
        trial_counts: The trials that each niche has had.
    """

    def __init__(self, space: SearchSpace, surrogate: Surrogate) -> None:
        self._space, self._surrogate = space, surrogate
        self.centers: FloatArray = np.zeros((0, len(space.names)))
        self.trial_counts: IntArray = np.zeros(0, dtype=np.int64)

    def update_centers(self, ranked_codes: FloatArray, rng: np.random.Generator) -> None:
        """Follow a change of the surrogate. `ranked_codes` are those of the trials, best first."""
        self._metric = self._compute_metric()
        count, codes = len(self.centers), np.vstack([self.centers, ranked_codes[:CHILD_COUNT]])
        values = self._surrogate.predict_values(codes)
        if (row := int(values.argmax())) >= count:
            self._add_niche(codes[row], NEW_NICHE_TRIAL_COUNT)
            values[count] = values[row]
        self._merge_niches(values[: len(self.centers)])
        for _ in range(NICHE_COUNT - np.count_nonzero(self.trial_counts < NEW_NICHE_TRIAL_COUNT)):
            self._seed_niche(ranked_codes, rng)
        for _ in range(GENERATION_COUNT):
            self._improve_centers(rng)
        predict_bounds = partial(self._surrogate.predict_values, sd_count=-BEST_CENTER_SDS)
        self.centers[0] = refine_code(self._space, predict_bounds, self.centers[0], rng)

    def _add_niche(self, code: FloatArray, trial_count: int) -> None:
        self.centers = np.vstack([self.centers, code])
        self.trial_counts = np.append(self.trial_counts, trial_count)

    def _seed_niche(self, ranked_codes: FloatArray, rng: np.random.Generator) -> None:
        """Start at the best trial of a sample that is far from the centers.

        The best of all trials would nearly always lie on the flattest side of a known optimum.
        """
        codes = ranked_codes[np.unique(rng.integers(len(ranked_codes), size=SAMPLE_SIZE))]
        distances = self._measure_distances(codes, self.centers).min(axis=1)
        self._add_niche(codes[np.minimum(distances, SEPARATIONS[0]).argmax()], 0)

    def _merge_niches(self, values: FloatArray) -> None:
        """Sort by `values`. Remove the niches near a better one, and the worst local optima."""
        order = np.argsort(-values)
        centers, counts = self.centers[order], self.trial_counts[order]
        counts[0] = max(counts.max(), NEW_NICHE_TRIAL_COUNT)
        is_near = self._measure_distances(centers, centers) < SEPARATIONS[1]
        is_kept = ~np.tril(is_near, -1).any(axis=1)
        is_optimum = is_kept & (counts >= NEW_NICHE_TRIAL_COUNT)
        is_kept &= ~is_optimum | (np.cumsum(is_optimum) <= 1 + NICHE_COUNT)
        self.centers, self.trial_counts = centers[is_kept], counts[is_kept]

    def _improve_centers(self, rng: np.random.Generator) -> None:
        """Run one generation of an evolution strategy per niche, and two for the best."""
        space, niches = self._space, np.r_[0, 0 : len(self.centers)]
        parents = space.convert_to_unit(self.centers[niches])
        radii = sample_radii(len(parents) * CHILD_COUNT, rng)
        points = mutate_points(space, parents.repeat(CHILD_COUNT, axis=0), radii, rng)
        children = space.convert_from_unit(points).reshape(len(parents), CHILD_COUNT, -1)
        children[:, 0] = self.centers[niches]
        values = self._evaluate_children(children, niches)
        rows = np.argsort(-values)[:, : CHILD_COUNT // 4, None]
        combined = self._combine_steps(parents, np.take_along_axis(children, rows, axis=1))
        children = np.hstack([children, combined])
        values = np.hstack([values, self._evaluate_children(combined, niches)])
        rows = np.r_[values[:2].max(axis=1).argmax(), 2 : len(niches)]
        self.centers = children[rows, values[rows].argmax(axis=1)]
        self._merge_niches(self._surrogate.predict_values(self.centers))

    def _evaluate_children(self, children: FloatArray, niches: IntArray) -> FloatArray:
        """`children` have shape (niches, children, settings)."""
        codes, niches = children.reshape(-1, children.shape[2]), niches.repeat(children.shape[1])
        counts = self.trial_counts
        separations = np.interp(counts, (0, NEW_NICHE_TRIAL_COUNT - 1), SEPARATIONS, right=0.0)
        ranks = np.argsort(-counts, kind="stable").argsort()
        limits = separations[:, None] * (ranks < ranks[:, None])
        violations = (limits[niches] - self._measure_distances(codes, self.centers)).max(axis=1)
        values = self._surrogate.predict_values(codes)
        values -= _VIOLATION_LOSS * np.maximum(violations, 0.0)
        return values.reshape(children.shape[:2])

    def _combine_steps(self, parents: FloatArray, children: FloatArray) -> FloatArray:
        """Add all or half of the cumulative sums of the `children`'s numeric steps to `parents`.

        `parents` are unit coordinates. `children` and the result are codes, grouped by parent.
        """
        steps = np.nan_to_num(self._space.convert_to_unit(children) - parents[:, None])
        sums = np.cumsum(steps * (self._space.choice_counts == 0), axis=1)[:, 1:]
        points = np.nan_to_num(parents, nan=0.5)[:, None] + np.hstack([sums, sums / 2])
        return self._space.convert_from_unit(np.vstack(points)).reshape(points.shape)

    def _measure_distances(self, left: FloatArray, right: FloatArray) -> FloatArray:
        points = self._surrogate.encoder.encode_codes(np.vstack([left, right])) * self._metric
        return np.asarray(cdist(points[: len(left)], points[len(left) :]))

    def _compute_metric(self) -> FloatArray:
        """Return a scale per feature that grows with the feature's effect on the score."""
        weights = self._surrogate.compute_sensitivities()
        is_numeric = np.arange(len(weights)) < self._surrogate.encoder.numeric_count
        mean_squared_differences = np.where(is_numeric, 1 / 6, 0.1)
        return np.asarray(np.sqrt(weights / (weights @ mean_squared_differences)))
