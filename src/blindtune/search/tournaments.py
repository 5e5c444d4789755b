"""Proposes a large study's trials around the centers of its niches.

Each proposal wins its own tournament among random variants of one center.
Independent tournaments keep hundreds of open trials diverse at a constant cost each, and
their range of radii keeps informing the surrogate about the curvature.
"""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.search.acquisition import JUMP_SDS
from blindtune.search.initial_design import MIN_SCALE, sample_hypercube
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.mutation import mutate_points, redraw_points, sample_radii
from blindtune.search.niches import Niches

# Studies of fewer trials gain more from one batch by expected improvement.
MIN_TRIAL_COUNT = 400
# The candidates per proposal. A jump has twice as many.
TOURNAMENT_SIZE = 7
# The best niche's share of the proposals, at the start and in the second third of the trials. The
# last third has the first share again, and refines the finalists.
BEST_FRACTIONS = (0.5, 0.15)
# This share of the other tournaments are jumps. Half of those redraw a random part of any center's
# settings, often at their bounds, and half draw all settings as the initial design does.
JUMP_FRACTION = 0.5


class Tournaments:
    """Moves the niches' centers whenever the `surrogate` has changed."""

    def __init__(self, space: SearchSpace, surrogate: Surrogate) -> None:
        self._space, self._surrogate = space, surrogate
        self._niches = Niches(space, surrogate)
        self._version = self._prepared_count = 0
        self._prepared: FloatArray = np.zeros((0, len(space.names)))

    def propose_codes(
        self, ranked_codes: FloatArray, progress: float, count: int, rng: np.random.Generator
    ) -> FloatArray:
        """Return `count` codes, and one substitute for a repeat.

        Args:
            ranked_codes: Those of the study's trials, best first.
            progress: The fraction of the study's trials that have started.
        """
        self._rng, self._prepared_count = rng, count + 1
        self.prepare_codes(ranked_codes, progress)
        self._prepared_count += count // 3
        codes, self._prepared = self._prepared[: count + 1], self._prepared[count + 1 :]
        return codes

    def prepare_codes(self, ranked_codes: FloatArray, progress: float) -> None:
        """Prepare a third more codes than `propose_codes` returned last, under the latest fit.

        After a refit, the first one is often the best center: only a trial can be recommended.
        """
        if not self._prepared_count:
            return
        if self._surrogate.version != self._version:
            self._version = self._surrogate.version
            self._niches.update_centers(ranked_codes, self._rng)
            has_center = self._rng.random() < BEST_FRACTIONS[1] * self._prepared_count
            self._prepared = self._niches.centers[: int(has_center)]
        if (count := self._prepared_count - len(self._prepared)) > 0:
            winners = self._run_tournaments(progress, count, self._rng)
            self._prepared = np.vstack([self._prepared, winners])

    def _run_tournaments(self, progress: float, count: int, rng: np.random.Generator) -> FloatArray:
        space, centers = self._space, self._niches.centers
        best_fraction = np.interp(3 * progress if progress < 2 / 3 else 0, (0, 1), BEST_FRACTIONS)
        is_other = rng.random(count) > best_fraction
        is_jump = is_other & (rng.random(count) < JUMP_FRACTION)
        niches = is_other * rng.integers(~is_jump & (len(centers) > 1), len(centers), count)
        self._niches.trial_counts += np.bincount(niches[~is_jump], minlength=len(centers))

        parents = space.convert_to_unit(centers)[niches]
        codes, jump_size = np.empty_like(parents), 2 * TOURNAMENT_SIZE
        radii = sample_radii(int((~is_jump).sum()), rng).repeat(TOURNAMENT_SIZE)
        points = mutate_points(space, parents[~is_jump].repeat(TOURNAMENT_SIZE, axis=0), radii, rng)
        codes[~is_jump] = self._select_winners(points, TOURNAMENT_SIZE, 0.0)
        rates = rng.random((np.count_nonzero(is_jump), 1)).repeat(jump_size, axis=0)
        points = redraw_points(space, parents[is_jump].repeat(jump_size, axis=0), rates, rng)
        is_global = rng.choice([False, True], len(rates) // jump_size).repeat(jump_size)
        points[is_global] = sample_hypercube(space, int(is_global.sum()), MIN_SCALE, rng)
        codes[is_jump] = self._select_winners(points, jump_size, JUMP_SDS)
        return codes

    def _select_winners(self, points: FloatArray, size: int, sd_count: float) -> FloatArray:
        """Return the code with the highest upper bound among each `size` consecutive `points`."""
        codes = self._space.convert_from_unit(points)
        bounds = self._surrogate.predict_values(codes, sd_count).reshape(-1, size)
        return np.asarray(codes[bounds.argmax(axis=1) + size * np.arange(len(bounds))])
