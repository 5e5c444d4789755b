"""Proposes a large study's trials around the centers of its niches.

Each proposal wins its own tournament, by upper confidence bound, among random neighbors of one
center. Independent tournaments keep hundreds of open trials diverse at a constant cost each, and
their range of radii keeps informing the surrogate about the curvature.
"""

import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.mutation import mutate_points, redraw_points, sample_log_uniform
from blindtune.search.niches import Niches

# Studies of fewer trials gain more from one batch by expected improvement.
MIN_TRIAL_COUNT = 400
TOURNAMENT_SIZE = 12
RADIUS_BOUNDS = (0.03, 0.25)
# A young niche's radii grow by this factor per unit of its separation.
YOUNG_RADIUS_GROWTH = 2.0
# The best niche's share of the proposals, up to a fifth of the trials and from half of them on.
BEST_FRACTIONS = (0.4, 0.15)
# A choice niche's share, relative to that of another separated one.
CHOICE_WEIGHT = 0.5
# This share of the other tournaments redraws settings of any center, at a rate in these bounds.
JUMP_FRACTION = 0.3
JUMP_RATE_BOUNDS = (0.3, 1.0)
# Its `mutation.BOUND_MARGIN` is uniform up to this, so that corners of the space are candidates.
MAX_JUMP_MARGIN = 1.4
# The standard deviations in the upper bound of a neighbor. A jump counts twice as many.
UPPER_BOUND_SDS = 1.5
# The best center itself gets at most this share of the proposals.
CENTER_FRACTION = 0.1
# The generations that the centers climb per update, and after the trials have grown by a tenth.
GENERATION_COUNTS = (2, 5)


class Tournaments:
    """Moves the niches' centers whenever the `surrogate` has changed."""

    def __init__(self, space: SearchSpace, surrogate: Surrogate) -> None:
        self._space, self._surrogate = space, surrogate
        self._niches = Niches(space, surrogate)
        self._version = self._trial_count = self._prepared_count = 0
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
            generation_count = GENERATION_COUNTS[len(ranked_codes) > 1.1 * self._trial_count]
            self._version, self._trial_count = self._surrogate.version, len(ranked_codes)
            self._niches.update_centers(ranked_codes, generation_count, self._rng)
            has_center = self._rng.random() < CENTER_FRACTION * self._prepared_count
            self._prepared = self._niches.centers[: int(has_center)]
        if (count := self._prepared_count - len(self._prepared)) > 0:
            winners = self._run_tournaments(progress, count, self._rng)
            self._prepared = np.vstack([self._prepared, winners])

    def _run_tournaments(self, progress: float, count: int, rng: np.random.Generator) -> FloatArray:
        centers, niches = self._niches.centers, self._sample_niches(progress, count, rng)
        is_jump = (niches > 0) & (rng.random(count) < JUMP_FRACTION)
        niches[is_jump] = rng.integers(len(centers), size=np.count_nonzero(is_jump))
        scales = 1 + YOUNG_RADIUS_GROWTH * self._niches.compute_separations()[niches]
        self._niches.count_trials(niches[~is_jump])

        radii = (scales * sample_log_uniform(RADIUS_BOUNDS, count, rng)).repeat(TOURNAMENT_SIZE)
        rates = sample_log_uniform(JUMP_RATE_BOUNDS, count, rng).repeat(TOURNAMENT_SIZE)
        niches, is_jump = niches.repeat(TOURNAMENT_SIZE), is_jump.repeat(TOURNAMENT_SIZE)
        parents = self._space.convert_to_unit(centers)[niches]
        margins = rng.uniform(0, MAX_JUMP_MARGIN, (len(parents), 1))
        jumps = redraw_points(self._space, parents, rates[:, None], margins, rng)
        points = mutate_points(self._space, parents, radii, rng)
        # A tournament shares its choices. Otherwise it would reject those of another niche untried.
        is_choice = self._space.choice_counts > 0
        points[:, is_choice] = points[::TOURNAMENT_SIZE, is_choice].repeat(TOURNAMENT_SIZE, axis=0)
        points[is_jump] = jumps[is_jump]
        codes = self._space.convert_from_unit(points)
        bounds = self._surrogate.predict_values(codes, UPPER_BOUND_SDS * (1.0 + is_jump))
        bounds -= ~is_jump * self._niches.compute_penalties(codes, niches)
        winners = bounds.reshape(count, -1).argmax(axis=1) + TOURNAMENT_SIZE * np.arange(count)
        return np.asarray(codes[winners])

    def _sample_niches(self, progress: float, count: int, rng: np.random.Generator) -> IntArray:
        weights = np.full(len(self._niches.centers), CHOICE_WEIGHT)
        weights[: len(self._niches.ages)] = 1.0
        best_fraction = np.interp(progress, (0.2, 0.5), BEST_FRACTIONS)
        weights[0] = weights[1:].sum() * best_fraction / (1 - best_fraction) or 1.0
        return np.asarray(rng.choice(len(weights), count, p=weights / weights.sum()))
