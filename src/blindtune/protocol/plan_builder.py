"""Pure functions with which the leader chooses split members, weights and noise for a plan."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from blindtune.privacy.exposure import (
    BASE_SPLIT_WEIGHT,
    MAX_SPLIT_NOISE,
    ExposureBalances,
    compute_min_split_weights,
    compute_noise_factors,
    update_split_rates,
)
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.messages import PLAN_VERSION, Plan
from blindtune.protocol.plan import StudyCatalog, compute_split_weight_limits
from blindtune.protocol.plan_values import compute_exposures, compute_value_noise
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

# Factors are sent as float32. This margin covers their rounding.
_ROUNDING_FACTOR = 1 + 2.0**-22
# No score in a range has a standard deviation above half of it, so a mean with more noise is of no
# use. P4 still requires its release. With this further factor, that costs next to no exposure.
_UNINFORMATIVE_MEAN_NOISE = 0.5
_UNINFORMATIVE_NOISE_FACTOR = 30.0
# A site joins a cohort that does not need it only with more than this part of its budget left.
_OPTIONAL_MEMBER_BALANCE = 0.75
# A confirmation's split members get the base weight only if all have more than this part left.
_BASE_WEIGHT_BALANCE = 0.9


class Cohorts(NamedTuple):
    """Whole `groups` with shape (evaluations, groups), and `split_members` (evaluations, sites)."""

    groups: BoolArray
    split_members: BoolArray


def add_split_members(
    dataset: Dataset, ready: BoolArray, target_sizes: IntArray | int, balances: ExposureBalances
) -> Cohorts:
    """Return the whole groups of `ready`, and the fewest other sites that reach `target_sizes`.

    Sites with more exposure budget left come first. A cohort stays below its target if too few
    sites are ready. `ready` has shape (evaluations, sites).
    """
    group_indices = dataset.group_indices
    membership = np.eye(group_indices.max() + 1, dtype=np.float32)[group_indices]
    membership *= dataset.active_mask[:, None] & dataset.has_groups
    groups = ((~ready).astype(np.float32) @ membership == 0) & membership.any(axis=0)
    is_whole = groups.take(group_indices, axis=1) & dataset.active_mask
    deficits = target_sizes - is_whole.sum(axis=1)
    rows = np.flatnonzero(deficits > 0)
    order = np.argsort(-balances.remaining, kind="stable")
    candidates = _select_candidates(dataset, ready[rows] & ~is_whole[rows], balances)[:, order]
    split_members = np.zeros(ready.shape, np.bool_)
    split_members[np.ix_(rows, order)] = candidates & (
        candidates.cumsum(axis=1) <= deficits[rows, None]
    )
    return Cohorts(groups, split_members)


def split_all_groups(dataset: Dataset, ready: BoolArray, balances: ExposureBalances) -> Cohorts:
    """Return cohorts without whole groups. A round of only these needs just any K survivors."""
    groups = np.zeros((len(ready), dataset.group_indices.max() + 1), np.bool_)
    return Cohorts(groups, _select_candidates(dataset, ready, balances))


def add_optional_members(
    dataset: Dataset, cohorts: Cohorts, sites: BoolArray, balances: ExposureBalances
) -> Cohorts:
    """Add those of `sites`, of shape (evaluations, sites), that have exposure budget to spare."""
    is_whole = cohorts.groups.take(dataset.group_indices, axis=1)
    has_surplus = balances.remaining > _OPTIONAL_MEMBER_BALANCE * balances.budgets
    added = _select_candidates(dataset, sites & ~is_whole & has_surplus, balances)
    return Cohorts(cohorts.groups, cohorts.split_members | added)


def _count_whole_members(dataset: Dataset, groups: BoolArray) -> IntArray:
    return np.asarray(groups @ np.bincount(dataset.group_indices, dataset.active_mask), np.int64)


def _select_candidates(dataset: Dataset, ready: BoolArray, balances: ExposureBalances) -> BoolArray:
    return ready & dataset.active_mask & (balances.remaining > 0)


def create_plan(
    round_id: int,
    participants: BoolArray,
    dataset: Dataset,
    evaluation_ids: IntArray,
    study_indices: IntArray,
    cohorts: Cohorts,
    slack: int,
    catalog: StudyCatalog,
    balances: ExposureBalances,
    minimum_cohort_size: int,
    is_confirmation: BoolArray | None = None,
) -> Plan:
    """Return a plan, without digests, that every split member can afford.

    Split members get the lowest weight that sites accept, except in an affordable confirmation.
    """
    plan = Plan(
        round_id=round_id,
        participants=encode_bitmap(participants),
        is_grouped=True,
        slack=slack,
        evaluation_ids=evaluation_ids,
        cohorts=encode_bitmap(cohorts.groups),
        version=PLAN_VERSION,
        dataset=dataset.name,
    )
    if is_confirmation is not None:
        counts = catalog.reported_metric_counts[study_indices] * is_confirmation
        if counts.any():
            plan = replace(plan, extra_value_counts=counts.astype(np.uint8))
    if not cohorts.split_members.any():
        return plan
    total_noise = compute_value_noise(plan, catalog, study_indices)
    whole_counts = _count_whole_members(dataset, cohorts.groups)
    split_counts = cohorts.split_members.sum(axis=1)
    split_weights = compute_split_weight_limits(
        whole_counts, whole_counts + split_counts, slack, minimum_cohort_size
    )
    if is_confirmation is not None:
        is_low = balances.remaining <= _BASE_WEIGHT_BALANCE * balances.budgets
        split_weights[is_confirmation & ~(cohorts.split_members @ is_low)] = BASE_SPLIT_WEIGHT
    plan = replace(
        plan, split_members=encode_bitmap(cohorts.split_members), split_weights=split_weights
    )
    rates = update_split_rates(balances.split_rates, cohorts.split_members, split_weights)
    charges = compute_exposures(plan, total_noise)
    factors = compute_noise_factors(
        charges, cohorts.split_members, balances._replace(split_rates=rates)
    )
    weights = whole_counts + split_weights * split_counts
    is_uninformative = total_noise[: len(factors)] * factors > _UNINFORMATIVE_MEAN_NOISE * weights
    factors[is_uninformative & (factors > 1)] *= _UNINFORMATIVE_NOISE_FACTOR
    limits = np.full(len(factors), np.inf)
    np.minimum.at(limits, plan.get_value_positions(), MAX_SPLIT_NOISE / total_noise)
    return replace(plan, noise_factors=_round_factors(factors, limits))


def _round_factors(factors: FloatArray, limits: FloatArray) -> FloatArray:
    bounded = np.minimum(factors * _ROUNDING_FACTOR, limits / _ROUNDING_FACTOR)
    return np.where(factors > 1, bounded, 1).astype(np.float32).astype(np.float64)


def estimate_noise_ratio(
    dataset: Dataset,
    responding: BoolArray,
    minimum_cohort_size: int,
    total_noise: float,
    balances: ExposureBalances,
) -> float:
    """Return the noise of a mean while only `responding` take part, over that of K whole sites.

    The result is infinite if `responding` has no cohort at all.
    """
    groups, members = add_split_members(dataset, responding[None], minimum_cohort_size, balances)
    whole_counts, split_count = _count_whole_members(dataset, groups), int(members.sum())
    weights = compute_min_split_weights(whole_counts, minimum_cohort_size)
    # The responding sites outside whole groups take turns.
    candidate_count = max(int((responding & dataset.active_mask).sum() - whole_counts[0]), 1)
    balances = balances._replace(split_rates=weights[0] ** 2 * split_count / candidate_count)
    factor = float(compute_noise_factors((weights / total_noise) ** 2, members, balances)[0])
    total_weight = float(whole_counts[0] + weights[0] * split_count)
    return factor * minimum_cohort_size / total_weight if total_weight else np.inf
