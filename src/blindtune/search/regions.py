"""Tracks the best configurations of several regions, and proposes trials around them."""

from collections.abc import Callable

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.search.old_mutation import mutate_codes, sample_radii
from blindtune.search.surrogate import Surrogate

# The distance that each region's center keeps from the better centers. Two random configurations
# are about 1 apart. Smaller distances keep every region in the first basin that the search finds.
SEPARATIONS = np.array([0.0, 0.65, 0.71, 0.77, 0.83, 0.89])
CATEGORY_DISTANCE_WEIGHT = 0.3
# Each of these regions fixes one choice that the best center does not make. A choice often needs
# its own numeric settings, and looks bad with those of another choice.
MAX_CHOICE_REGION_COUNT = 4
CENTER_RADIUS_BOUNDS = (0.01, 0.2)
PROPOSAL_RADIUS_BOUNDS = (0.05, 0.4)
GLOBAL_RADIUS = 0.3
# Fractions of the proposals, at the start and at the end of a study.
BEST_REGION_FRACTIONS = (0.55, 0.7)
GLOBAL_FRACTIONS = (0.25, 0.05)
CENTER_PROPOSAL_RATE = 0.06
UPPER_BOUND_SD_COUNT = 4.0
# The search for the final trial: generations, parents per generation and children per parent.
FINAL_GENERATION_COUNT = 6
FINAL_PARENT_COUNT = 4
FINAL_CHILD_COUNT = 50


class RegionSearch:
    """A region's center maximizes the posterior mean, away from the better centers.

    Each proposal is the winner, by upper confidence bound, of its own tournament among random
    neighbors of one center at one radius. Independent tournaments keep hundreds of pending trials
    diverse, and the range of radii keeps informing the surrogate about slopes and curvature.
    """

    def __init__(self, space: SearchSpace, surrogate: Surrogate) -> None:
        self._space, self._surrogate = space, surrogate
        self._centers: FloatArray = np.zeros((0, len(space.names)))
        self._release_count = 0

    def update_centers(self, trial_codes: FloatArray, rng: np.random.Generator) -> None:
        """Climb from the previous centers, good trials and random points, if there is new data."""
        surrogate = self._surrogate
        if surrogate.release_count == self._release_count:
            return
        generation_count = 3 if surrogate.release_count < 1.1 * self._release_count else 8
        self._release_count = surrogate.release_count
        self._metric = self._compute_metric()
        starts = [self._centers, self._sample_globally(40, rng)]
        for model in surrogate.models:
            ranking = model.trials[np.argsort(-model.targets)]
            better_half = ranking[: len(ranking) // 2 + 1]
            starts += [trial_codes[ranking[:10]], trial_codes[rng.choice(better_half, 15)]]
        codes = np.vstack(starts)
        points, utilities = self._evaluate_codes(codes, 0.0)
        for _ in range(generation_count):
            centers = _select_centers(points, utilities)
            centers += self._select_choice_centers(codes, utilities)[0]
            parents = np.repeat(codes[centers], [48] + [16] * (len(centers) - 1), axis=0)
            radii = sample_radii(CENTER_RADIUS_BOUNDS, len(parents), rng)
            children = mutate_codes(self._space, parents, radii, rng)
            child_points, child_utilities = self._evaluate_codes(children, 0.0)
            codes, points = np.vstack([codes, children]), np.vstack([points, child_points])
            utilities = np.concatenate([utilities, child_utilities])
        centers = _select_centers(points, utilities)
        choice_centers, self._fixed_settings = self._select_choice_centers(codes, utilities)
        self._centers, self._separated_points = codes[centers + choice_centers], points[centers]

    def propose_codes(
        self,
        count: int,
        progress: float,
        tournament_size: int,
        find_repeats: Callable[[FloatArray], BoolArray],
        rng: np.random.Generator,
    ) -> FloatArray:
        """Return at least `count` codes, at `progress` in [0, 1] through the study's trials."""
        region_count = len(self._centers)
        is_best = rng.random(count) < np.interp(progress, (0, 1), BEST_REGION_FRACTIONS)
        regions = ~is_best * rng.integers(min(1, region_count - 1), region_count, count)
        radii = sample_radii(PROPOSAL_RADIUS_BOUNDS, count, rng)
        is_global = rng.random(count) < np.interp(progress, (0, 1), GLOBAL_FRACTIONS)
        regions, radii = regions.repeat(tournament_size), radii.repeat(tournament_size)
        is_global = is_global.repeat(tournament_size)
        candidates = mutate_codes(self._space, self._centers[regions], radii, rng)
        candidates[is_global] = self._sample_globally(int(is_global.sum()), rng)
        points, utilities = self._evaluate_codes(candidates, UPPER_BOUND_SD_COUNT)
        utilities[self._find_outside_rows(candidates, points, regions)] -= 10.0
        utilities[find_repeats(candidates)] = -np.inf
        winners = utilities.reshape(count, tournament_size).argmax(axis=1)
        proposals: FloatArray = candidates[np.arange(count) * tournament_size + winners]
        # Only a trial can be recommended, so the best center itself has to run.
        if rng.random() < CENTER_PROPOSAL_RATE * count:
            return np.vstack([self._centers[:1], proposals])
        return proposals

    def find_best_code(
        self, find_repeats: Callable[[FloatArray], BoolArray], rng: np.random.Generator
    ) -> FloatArray:
        """Maximize the posterior mean near the best center, over the codes that are no repeats."""
        parents = self._centers[:1].repeat(FINAL_PARENT_COUNT, axis=0)
        for _ in range(FINAL_GENERATION_COUNT):
            children = parents.repeat(FINAL_CHILD_COUNT, axis=0)
            radii = sample_radii(CENTER_RADIUS_BOUNDS, len(children), rng)
            codes = np.vstack([parents, mutate_codes(self._space, children, radii, rng)])
            utilities = self._evaluate_codes(codes, 0.0)[1]
            utilities[find_repeats(codes)] = -np.inf
            parents = codes[np.argsort(-utilities)[:FINAL_PARENT_COUNT]]
        return np.asarray(parents[0])

    def _select_choice_centers(
        self, codes: FloatArray, utilities: FloatArray
    ) -> tuple[list[int], list[int]]:
        """Return the best rows whose choices differ from the best row's, and those settings."""
        order = np.argsort(-utilities)
        rows: dict[int, int] = {}
        for setting in np.flatnonzero(self._space.choice_counts).tolist():
            first_ranks = np.unique(codes[order, setting], return_index=True)[1]
            rows |= {int(rank): setting for rank in first_ranks if rank > 0}
        ranks = sorted(rows)[:MAX_CHOICE_REGION_COUNT]
        return order[ranks].tolist(), [rows[rank] for rank in ranks]

    def _find_outside_rows(
        self, codes: FloatArray, points: FloatArray, regions: IntArray
    ) -> BoolArray:
        """Return which candidates lie outside their region."""
        is_outside = np.zeros(len(codes), dtype=np.bool_)
        separated_count = len(self._separated_points)
        for region in range(1, separated_count):
            rows = np.flatnonzero(regions == region)
            offsets = points[rows, None] - self._separated_points[:region]
            is_outside[rows] = np.vecdot(offsets, offsets).min(axis=1) < SEPARATIONS[region] ** 2
        for region, setting in enumerate(self._fixed_settings, separated_count):
            is_outside |= (regions == region) & (
                codes[:, setting] != self._centers[region, setting]
            )
        return is_outside

    def _sample_globally(self, count: int, rng: np.random.Generator) -> FloatArray:
        """Return random configurations, with extra probability on the settings' bounds."""
        codes = self._space.sample_codes(rng, count)
        return mutate_codes(self._space, codes, np.full(count, GLOBAL_RADIUS), rng)

    def _evaluate_codes(self, codes: FloatArray, sd_count: float) -> tuple[FloatArray, FloatArray]:
        """Return coordinates in the regions' metric, and utilities."""
        features = self._surrogate.encoder.encode_codes(codes)
        return features * self._metric, self._surrogate.compute_utilities(features, sd_count)

    def _compute_metric(self) -> FloatArray:
        """Return a scale per feature that grows with the feature's effect on the score."""
        kernels = [model.kernel for model in self._surrogate.models]
        weights = np.sqrt(np.sum([k.variance / k.length_scales**2 for k in kernels], axis=0))
        is_numeric = np.arange(len(weights)) < self._surrogate.encoder.numeric_count
        weights[~is_numeric] *= CATEGORY_DISTANCE_WEIGHT
        mean_squared_differences = np.where(is_numeric, 1 / 6, 0.1)
        return np.asarray(np.sqrt(weights / (weights @ mean_squared_differences)))


def _select_centers(points: FloatArray, utilities: FloatArray) -> list[int]:
    """Pick the best point repeatedly, each at its separation from the earlier picks."""
    centers = [int(utilities.argmax())]
    squared_distances = np.full(len(points), np.inf)
    for separation in SEPARATIONS[1:]:
        offsets = points - points[centers[-1]]
        squared_distances = np.minimum(squared_distances, np.vecdot(offsets, offsets))
        eligible = np.flatnonzero(squared_distances >= separation**2)
        if not len(eligible):
            break
        centers.append(int(eligible[utilities[eligible].argmax()]))
    return centers
