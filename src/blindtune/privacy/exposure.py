"""The exposure budget, which bounds what releases reveal about one site's score (P0).

A release *splits* a group unless it has all of its members, with equal weights, or none. Each
member of a split group pays `(weight / total_noise)**2` from a lifelong budget B. Moving d of score
between two members of a group changes no other release, so it changes all releases together by at
most `B * d**2` in zCDP. No unbiased estimate of either score has a standard error below
`1 / sqrt(2 * B)`. journal/exposure-budget.md has the measurements.
"""

from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray

DEFAULT_EXPOSURE_BUDGET = 50.0
MAX_EXPOSURE_BUDGET = 1e30
MIN_SPLIT_WEIGHT = 0.1
# With this noise on a total, a single site's sigma is within the sampler's range.
MAX_SPLIT_NOISE = 2.0**15

# One release at `MIN_SPLIT_WEIGHT` and the default noise floor takes this part of a default budget.
_MAX_CHARGE_FRACTION = 0.005001


class ExposureBalances(NamedTuple):
    """Each site's exposure budget for one dataset, and what is left of it."""

    budgets: FloatArray
    remaining: FloatArray


def compute_noise_factors(
    charges: FloatArray, split_members: BoolArray, balances: ExposureBalances
) -> FloatArray:
    """Return the factor on each evaluation's noise with which no budget ever runs out.

    Let x be the sum of a site's undiscounted charges, as a fraction of its budget. The factor is
    `max(1, 2x)`, so the first half of a budget adds no noise, and afterwards `1 / (4x)` of it is
    left. Noise thus grows linearly with the number of releases, not exponentially.

    Args:
        charges: Each evaluation's charge at a factor of 1.
        split_members: Shape (evaluations, sites). Each member must have budget left.
    """
    is_used = split_members.any(axis=0)
    members, budgets = split_members[:, is_used], balances.budgets[is_used]
    remaining_fractions = balances.remaining[is_used] / budgets
    fractions = members * charges[:, None] / budgets
    demands = np.where(
        remaining_fractions >= 0.5, 1 - remaining_fractions, 0.25 / remaining_fractions
    ) + np.minimum(fractions, _MAX_CHARGE_FRACTION).cumsum(axis=0)
    factors = np.maximum(2 * demands, 1) * np.sqrt(np.maximum(fractions / _MAX_CHARGE_FRACTION, 1))
    largest: FloatArray = (factors * members).max(axis=1, initial=1.0)
    return largest
