"""Predicts the cohorts and survivor floors that the leader will plan for a roster."""

from collections.abc import Sequence

import numpy as np

from blindtune.coordinator.scheduling.cohort_units import compute_dropout_slack
from blindtune.privacy.forecast import CohortForecast, CohortSize

# The parts of the sites in a usual cohort, after dropouts, slow sites and, if any, their groups.
GROUPED_COHORT_FRACTION = 0.76
UNGROUPED_COHORT_FRACTION = 0.88
# The chance that a member misses the submission step.
DROPOUT_PROBABILITY = 0.01


def forecast_cohorts(
    groups: Sequence[int], has_budget: Sequence[bool], minimum_cohort_size: int, colluder_count: int
) -> CohortForecast:
    """`groups` and `has_budget` have one element per site."""

    def predict_size(unit_sizes: Sequence[int], fraction: float) -> CohortSize:
        totals = np.cumsum(unit_sizes)
        target = max(minimum_cohort_size, round(fraction * totals[-1]))
        size = max(int(totals[min(totals.searchsorted(target), len(totals) - 1)]), target)
        slack = compute_dropout_slack(size, max(unit_sizes), DROPOUT_PROBABILITY)
        return CohortSize(size, max(size - slack, minimum_cohort_size))

    sizes = np.bincount(groups)
    sizes = np.sort(sizes[(sizes > 0) & (np.bincount(groups, np.logical_not(has_budget)) == 0)])[
        ::-1
    ]
    fallback = predict_size([1] * max(sum(has_budget), 1), UNGROUPED_COHORT_FRACTION)
    regular, tolerated_count = None, 0
    if sizes.sum() >= minimum_cohort_size:
        fraction = GROUPED_COHORT_FRACTION if sizes[0] > 1 else UNGROUPED_COHORT_FRACTION
        regular = predict_size(sizes[::-1].tolist(), fraction)
        tolerated_count = int((sizes.sum() - sizes.cumsum() >= minimum_cohort_size).sum())
    return CohortForecast(minimum_cohort_size, colluder_count, regular, fallback, tolerated_count)
