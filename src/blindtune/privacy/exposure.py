"""The exposure budget, which bounds what releases reveal about one site's score (P0).

A release *splits* a group unless it has all of its members, with equal weights, or none. Each
member of a split group pays `(weight / total_noise)**2` from a lifelong budget B. Moving d of score
between two members of a group changes no other release, so it changes all releases together by at
most `B * d**2` in zCDP. No unbiased estimate of either score has a standard error below
`1 / sqrt(2 * B)`. journal/decisions/exposure-budget.md has the measurements.
"""

import math
from typing import NamedTuple

import numpy as np

from blindtune.privacy.effective_size import SAFE_WEIGHT_RATIO
from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.study import StudySpec

DEFAULT_EXPOSURE_BUDGET = 50.0
MAX_EXPOSURE_BUDGET = 1e30
# The split weight of a cohort without whole groups.
BASE_SPLIT_WEIGHT = SAFE_WEIGHT_RATIO
# With this noise on a total, a single site's sigma is within the sampler's range.
MAX_SPLIT_NOISE = 2.0**15
# The default noise floor. No release takes a larger part of a budget than one with this noise does.
REFERENCE_NOISE = 0.2
# Every member pays this multiple of `(weight / total_noise)**2` for a value of an untrusted model,
# whose scores at two sites can move in opposite directions. See journal/decisions/shared-models.md.
UNTRUSTED_MODEL_FACTOR = 2.0
# Such charges must leave this fraction of a budget, which outages need (P4).
UNTRUSTED_MODEL_RESERVE = 0.5
# All values of one trial together are at most as precise as this many at `minimum_total_noise`.
# They share a seed, and so can show which of a group's members have diverged.
MAX_TRIAL_VALUE_COUNT = 16

_MAX_CHARGE_FRACTION = 1.001 * (BASE_SPLIT_WEIGHT / REFERENCE_NOISE) ** 2 / DEFAULT_EXPOSURE_BUDGET
_MIN_THRESHOLD = 0.5
# This balance pays for 2**17 values at `MAX_SPLIT_NOISE`, which is more than a plan has.
_MIN_SPLIT_BALANCE = 2**17 / MAX_SPLIT_NOISE**2
# The budget is lifelong, so it is paced for this multiple of the running studies' whole demand.
_DEMAND_FACTOR = 2.0
# `ExposureBalances.split_rates` follows about this many planned evaluations.
_RATE_WINDOW = 1000


class ExposureBalances(NamedTuple):
    """Each site's exposure budget for one dataset, and what is left of it.

    Attributes:
        study_precision: The sum of `1 / total_noise**2` over all releases of the running studies.
        split_rates: Each site's recent mean of the squared split weight, which is 0 in an
            evaluation that does not have it as a split member.
    """

    budgets: FloatArray
    remaining: FloatArray
    study_precision: float = 0.0
    split_rates: FloatArray | float = 0.0

    @property
    def can_split(self) -> BoolArray:
        """Whether each site can afford to be a split member."""
        return self.remaining > _MIN_SPLIT_BALANCE


def compute_floor_factor(spec: StudySpec) -> float:
    """Return the multiple of `minimum_total_noise` that all of a study's values may have."""
    rung_value_count = len(spec.rung_epochs) * (1 + len(spec.tracked_metrics))
    value_count = max(rung_value_count, len(spec.released_metrics))
    return math.sqrt(max(value_count / MAX_TRIAL_VALUE_COUNT, 1))


def update_split_rates(
    rates: FloatArray | float, split_members: BoolArray, split_weights: FloatArray
) -> FloatArray:
    """Return `ExposureBalances.split_rates` after a plan. Its `split_weights` may be empty."""
    count, decay = len(split_members), math.exp(-len(split_members) / _RATE_WINDOW)
    sums = split_weights**2 @ split_members[: len(split_weights)]
    return np.asarray(decay * rates + (1 - decay) * sums / max(count, 1))


def compute_noise_factors(
    charges: FloatArray, split_members: BoolArray, balances: ExposureBalances
) -> FloatArray:
    """Return the factor on each evaluation's noise with which no budget ever runs out.

    A site that has the fraction r of its budget left needs the factor `max(1, t / r)`, where
    `t = sqrt(demand / budget)`, at least 1/2, and the demand follows from the site's own split
    rate. At a constant t, `1 / r` and so the noise grow linearly with the number of releases. An
    outage during the fraction x of the studies' releases spends at most `x / (2 + x)` of a budget.

    Args:
        charges: Each evaluation's charge at a factor of 1.
        split_members: Shape (evaluations, sites). Each member must have budget left.
    """
    is_used = split_members.any(axis=0)
    members, budgets = split_members.compress(is_used, axis=1), balances.budgets[is_used]
    rates = np.broadcast_to(balances.split_rates, is_used.shape)[is_used]
    demands = _DEMAND_FACTOR * balances.study_precision * rates
    thresholds = np.maximum(np.sqrt(demands / budgets), _MIN_THRESHOLD)
    ratios = thresholds * budgets / balances.remaining[is_used]
    # An upper bound on t / r after each evaluation, wherever that exceeds 1.
    factors = np.outer(charges, 1 / (budgets * thresholds))
    np.minimum(factors, _MAX_CHARGE_FRACTION / thresholds, out=factors)
    factors *= members
    factors[:1] += np.where(ratios >= 1, ratios, 2 - 1 / ratios)
    factors.cumsum(axis=0, out=factors)
    if charges.max(initial=0) > _MAX_CHARGE_FRACTION * budgets.min(initial=np.inf):
        excesses = np.outer(np.sqrt(charges / _MAX_CHARGE_FRACTION), budgets**-0.5)
        factors = np.maximum(factors, 1) * np.maximum(excesses, 1)
    factors *= members
    largest: FloatArray = factors.max(axis=1, initial=1.0)
    return largest
