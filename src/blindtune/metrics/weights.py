"""Site weights that are equal within each group, so that no release separates its members."""

import math
from collections.abc import Sequence

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

MIN_SITE_WEIGHT = 0.1
# Weights keep a mean's effective number of sites at the default K or above.
MIN_EFFECTIVE_FRACTION = 2 / 3
_WEIGHT_STEP_COUNT = 20


def round_weights(ratios: FloatArray) -> FloatArray:
    """Round down to multiples of 0.05. Exact weights would reveal record counts to every site."""
    step_counts = np.floor(np.round(ratios * _WEIGHT_STEP_COUNT, 9))
    return np.clip(step_counts / _WEIGHT_STEP_COUNT, MIN_SITE_WEIGHT, 1)


def is_weight_excessive(weight: float, record_count: int, record_cap: int) -> bool:
    """Return whether `weight` is more than one step above what `record_cap` gives the site."""
    return weight > max(record_count / record_cap, MIN_SITE_WEIGHT) + 1 / _WEIGHT_STEP_COUNT


def plan_site_weights(
    effective_counts: IntArray, group_indices: IntArray, max_gain: float = math.inf
) -> tuple[float, ...]:
    """Return weights with which the sites that have few records do not set everyone's noise.

    A group's count is its members' lowest `count_effective_records`, and its weight is proportional
    to that, up to the highest cap that keeps `MIN_EFFECTIVE_FRACTION`. Both arrays are indexed by
    roster position, and sites with a count of 0 are disregarded. `max_gain` is the last rung's
    noise at equal weights over the noise floor: weights below its inverse would only add noise.
    """
    is_serving = effective_counts > 0
    if not is_serving.any():
        return ()
    counts = effective_counts.astype(np.float64)
    group_counts = _compute_group_minima(counts, group_indices, is_serving)
    serving_counts = group_counts[is_serving]
    for cap in np.unique(np.minimum(serving_counts, max_gain * serving_counts.min()))[::-1]:
        weights = round_weights(group_counts / cap)
        serving = weights[is_serving]
        if serving.mean() ** 2 >= MIN_EFFECTIVE_FRACTION * (serving**2).mean():
            break
    return tuple(weights.tolist()) if weights.min() < 1 else ()


def equalize_weights(
    site_weights: Sequence[float], group_indices: IntArray, active_mask: BoolArray
) -> FloatArray:
    """Return each site's weight: the lowest of `site_weights` among its group's active members.

    Sites beyond the end of `site_weights` count as 1, so a study outlasts a change of the roster.
    """
    weights = np.ones(len(group_indices))
    weights[: len(site_weights)] = site_weights[: len(weights)]
    return np.clip(_compute_group_minima(weights, group_indices, active_mask), MIN_SITE_WEIGHT, 1)


def _compute_group_minima(
    values: FloatArray, group_indices: IntArray, is_included: BoolArray
) -> FloatArray:
    minima = np.full(group_indices.max() + 1, np.inf)
    np.fmin.at(minima, group_indices[is_included], values[is_included])
    return minima[group_indices]


def compute_lowest_weight(weights: FloatArray) -> float:
    """Return the lowest positive weight as a fraction of the highest."""
    return float((weights[weights > 0] / weights.max()).min(initial=1))


def describe_lowest_weight(lowest_weight: float) -> list[str]:
    """Return the sentence with which a view discloses unequal weights, or none."""
    sentence = (
        "The score and the metrics are weighted means, in which the sites with the fewest records "
        f"count {lowest_weight:.2g} times as much as those with the most."
    )
    return [sentence] * (lowest_weight < 1)
