"""Predicts the cohorts of a dataset, and the noise of their means."""

import math

import msgspec
import numpy as np

from blindtune.privacy.effective_size import compute_min_split_weights
from blindtune.schema.arrays import BoolArray, IntArray


class CohortSize(msgspec.Struct, frozen=True):
    """`noise_ratio` is the noise of the cohort's mean over the guaranteed noise of its total."""

    site_count: int
    noise_ratio: float
    split_weight: float


class CohortForecast(msgspec.Struct, frozen=True):
    """The cohorts of one dataset.

    Attributes:
        largest: All groups whose members have a budget, with no allowance for dropouts.
        smallest: The fewest of those groups that reach K.
        split: The cohort when the fewest absent sites leave too few whole groups.
        tolerated_absence_count: With more absent sites, a release can split a group. None if every
            release does; all three cohorts are then the same.
    """

    largest: CohortSize
    smallest: CohortSize
    split: CohortSize
    tolerated_absence_count: int | None


def forecast_cohorts(
    groups: IntArray, has_budget: BoolArray, minimum_cohort_size: int, colluder_count: int
) -> CohortForecast:
    """`groups` and `has_budget` have one element per site of the dataset."""

    def describe_cohort(whole_count: int, floor: int = minimum_cohort_size) -> CohortSize:
        site_count = max(whole_count, floor)
        is_whole, floors = np.arange(site_count)[None] < whole_count, np.array([floor])
        weight = compute_min_split_weights(
            is_whole.astype(float), (~is_whole).astype(float), floors, minimum_cohort_size
        ).item()
        total_weight = whole_count + weight * (site_count - whole_count)
        honest_count = floor - max(colluder_count, 1)
        return CohortSize(site_count, math.sqrt(site_count / honest_count) / total_weight, weight)

    sizes = np.bincount(groups)
    sizes = np.sort(sizes[(sizes > 0) & (np.bincount(groups, ~has_budget) == 0)])
    totals = [0, *sizes.cumsum().tolist()]
    sufficient = [total for total in totals if total >= minimum_cohort_size]
    split = describe_cohort(totals[-len(sufficient) - 1])
    if not sufficient:
        return CohortForecast(split, split, split, None)
    largest = describe_cohort(totals[-1], floor=totals[-1])
    return CohortForecast(largest, describe_cohort(sufficient[0]), split, len(sufficient) - 1)
