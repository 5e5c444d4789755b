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
# The default noise floor. No release takes a larger part of a budget than one with this noise does.
REFERENCE_NOISE = 0.2

_MAX_CHARGE_FRACTION = 1.001 * (MIN_SPLIT_WEIGHT / REFERENCE_NOISE) ** 2 / DEFAULT_EXPOSURE_BUDGET
_MIN_THRESHOLD = 0.5


class ExposureBalances(NamedTuple):
    """Each site's exposure budget for one dataset, and what is left of it.

    Attributes:
        expected_demand: What the rest of the running studies would cost a site without added noise.
    """

    budgets: FloatArray
    remaining: FloatArray
    expected_demand: float = 0.0


def compute_noise_factors(
    charges: FloatArray, split_members: BoolArray, balances: ExposureBalances
) -> FloatArray:
    """Return the factor on each evaluation's noise with which no budget ever runs out.

    A site that has the fraction r of its budget left needs the factor `max(1, t / r)`, where
    `t = sqrt(expected_demand / budget)`, at least 1/2. At a constant t, `1 / r` and so the noise
    grow linearly with the number of releases. Over a campaign, t falls as r does, which keeps the
    noise nearly level.

    Args:
        charges: Each evaluation's charge at a factor of 1.
        split_members: Shape (evaluations, sites). Each member must have budget left.
    """
    is_used = split_members.any(axis=0)
    members, budgets = split_members[:, is_used], balances.budgets[is_used]
    thresholds = np.maximum(np.sqrt(balances.expected_demand / budgets), _MIN_THRESHOLD)
    ratios = thresholds * budgets / balances.remaining[is_used]
    fractions = members * charges[:, None] / budgets
    # An upper bound on t / r after each evaluation, wherever that exceeds 1.
    ratios = np.where(ratios >= 1, ratios, 2 - 1 / ratios)
    ratios = ratios + np.minimum(fractions, _MAX_CHARGE_FRACTION).cumsum(axis=0) / thresholds
    factors = np.maximum(ratios, 1) * np.sqrt(np.maximum(fractions / _MAX_CHARGE_FRACTION, 1))
    largest: FloatArray = (factors * members).max(axis=1, initial=1.0)
    return largest
