"""Predicts the cohorts of a dataset, and the noise of their means."""

import math

import msgspec
import numpy as np

from blindtune.privacy.effective_size import compute_min_split_weights
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray


class CohortSize(msgspec.Struct, frozen=True):
    """`noise_ratio` is the noise of the cohort's mean over the guaranteed noise of its total."""

    site_count: int
    noise_ratio: float
    split_weight: float


class CohortForecast(msgspec.Struct, frozen=True):
    """The cohorts of one dataset.

    Attributes:
        largest: All groups whose members have a budget, with no allowance for dropouts.
        smallest: The fewest of those groups that reach K, starting with the lowest weights.
        split: The cohort when the fewest absent sites leave too few whole groups.
        tolerated_absence_count: With more absent sites, a release can split a group. None if every
            release does; all three cohorts are then the same.
    """

    largest: CohortSize
    smallest: CohortSize
    split: CohortSize
    tolerated_absence_count: int | None


def forecast_cohorts(
    groups: IntArray,
    weights: FloatArray,
    has_budget: BoolArray,
    minimum_cohort_size: int,
    colluder_count: int,
) -> CohortForecast:
    """`groups`, `weights` and `has_budget` have one element per site of the dataset."""

    def describe_cohort(whole_count: int, floor: int = minimum_cohort_size) -> CohortSize:
        members = weights[None, order[: max(whole_count, floor)]]
        whole = members * (np.arange(members.size) < whole_count)
        split, floors = members - whole, np.array([floor])
        factor = compute_min_split_weights(whole, split, floors, minimum_cohort_size).item()
        total_noise = math.sqrt(members.size / (floor - max(colluder_count, 1)))
        return CohortSize(members.size, total_noise / float((whole + factor * split).sum()), factor)

    sizes = np.bincount(groups)
    is_whole = (sizes > 0) & (np.bincount(groups, ~has_budget) == 0)
    order = np.lexsort((groups, sizes[groups], weights, ~has_budget, ~is_whole[groups]))
    ends = np.flatnonzero(np.diff(groups[order], append=-1))[: is_whole.sum()] + 1
    split = describe_cohort(int(ends[ends < minimum_cohort_size].max(initial=0)))
    if not (sufficient := ends[ends >= minimum_cohort_size].tolist()):
        return CohortForecast(split, split, split, None)
    largest = describe_cohort(sufficient[-1], floor=sufficient[-1])
    absence_count = int((np.sort(sizes[is_whole]).cumsum() >= minimum_cohort_size).sum()) - 1
    return CohortForecast(largest, describe_cohort(sufficient[0]), split, absence_count)
