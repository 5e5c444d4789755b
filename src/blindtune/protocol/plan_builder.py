"""Pure functions with which the leader chooses split members, weights and noise for a plan."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from blindtune.privacy.effective_size import (
    MIN_EFFECTIVE_FRACTION,
    SAFE_WEIGHT_RATIO,
    compute_min_effective_sizes,
    compute_min_split_weights,
)
from blindtune.privacy.exposure import (
    MAX_SPLIT_NOISE,
    ExposureBalances,
    compute_noise_factors,
    update_split_rates,
)
from blindtune.protocol.bitmap_compression import compress_cohorts, compress_split_members
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.messages import PLAN_VERSION, Plan
from blindtune.protocol.plan import StudyCatalog, select_whole_groups
from blindtune.protocol.plan_values import (
    compute_exposures,
    compute_value_noise,
    find_distinct_cohorts,
)
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

# Noise factors are rounded up to this many significant bits, so that they compress well.
_FACTOR_BITS = 6
# No score in a range has a standard deviation above half of it, so a mean with more noise is of no
# use. P4 still requires its release. With this further factor, that costs next to no exposure.
_UNINFORMATIVE_MEAN_NOISE = 0.5
_UNINFORMATIVE_NOISE_FACTOR = 30.0
# A site joins a cohort that does not need it only with more than this part of its budget left.
_OPTIONAL_MEMBER_BALANCE = 0.75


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
    groups = dataset.select_complete_groups(ready)
    deficits = target_sizes - dataset.count_members(groups)
    rows = np.flatnonzero(deficits > 0)
    order = np.argsort(-balances.remaining, kind="stable")
    is_outside = ready[rows] & ~dataset.expand_groups(groups[rows])
    candidates = _select_candidates(dataset, is_outside, balances).take(order, axis=1)
    candidates &= candidates.cumsum(axis=1, dtype=np.int32) <= deficits[rows, None]
    split_members = np.zeros(ready.shape, np.bool_)
    split_members[rows] = candidates.take(order.argsort(), axis=1)
    return Cohorts(groups, split_members)


def split_all_groups(dataset: Dataset, ready: BoolArray, balances: ExposureBalances) -> Cohorts:
    """Return cohorts without whole groups. A round of only these needs just any K survivors."""
    groups = np.zeros((len(ready), dataset.group_indices.max() + 1), np.bool_)
    return Cohorts(groups, _select_candidates(dataset, ready, balances))


def add_optional_members(
    dataset: Dataset, cohorts: Cohorts, sites: BoolArray, balances: ExposureBalances
) -> Cohorts:
    """Add those of `sites`, of shape (evaluations, sites), that have exposure budget to spare."""
    is_whole = dataset.expand_groups(cohorts.groups)
    has_surplus = balances.remaining > _OPTIONAL_MEMBER_BALANCE * balances.budgets
    added = _select_candidates(dataset, sites & ~is_whole & has_surplus, balances)
    return Cohorts(cohorts.groups, cohorts.split_members | added)


def _select_candidates(dataset: Dataset, ready: BoolArray, balances: ExposureBalances) -> BoolArray:
    return ready & dataset.active_mask & balances.can_split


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
    """Return a plan, without digests, that sites accept and every split member can afford.

    Split members get the lowest weight that sites accept.
    Each cohort must have K members, and each study an `estimate_release`.
    """
    plan = Plan(
        round_id=round_id,
        participants=encode_bitmap(participants),
        is_grouped=True,
        slack=slack,
        evaluation_ids=evaluation_ids,
        cohorts=compress_cohorts(cohorts.groups),
        version=PLAN_VERSION,
        dataset=dataset.name,
        site_weights={
            index: weights
            for index, weights in catalog.lowered_weights.items()
            if index in study_indices
        },
    )
    counts = catalog.tracked_metric_counts[study_indices]
    if is_confirmation is not None:
        counts += catalog.reported_metric_counts[study_indices] * is_confirmation
    if counts.any():
        plan = replace(plan, extra_value_counts=counts.astype(np.uint8))
    if not cohorts.split_members.any():
        return plan
    total_noise = compute_value_noise(plan, catalog, study_indices)
    _, inverse, whole_weights, usual_weights = find_distinct_cohorts(
        dataset, *cohorts, catalog.apply_weights(plan), study_indices
    )
    sizes = np.count_nonzero(whole_weights + usual_weights, axis=1)
    floors = np.maximum(minimum_cohort_size, sizes - slack)
    split_weights = compute_min_split_weights(
        whole_weights, usual_weights, floors, minimum_cohort_size
    )[inverse]
    members = compress_split_members(cohorts.split_members, cohorts.groups, dataset.group_indices)
    plan = replace(plan, split_members=members, split_weights=split_weights)
    rates = update_split_rates(balances.split_rates, cohorts.split_members, split_weights)
    charges = compute_exposures(plan, total_noise)
    factors = compute_noise_factors(
        charges, cohorts.split_members, balances._replace(split_rates=rates)
    )
    weights = whole_weights.sum(axis=1)[inverse]
    weights += split_weights * usual_weights.sum(axis=1)[inverse]
    is_uninformative = total_noise[: len(factors)] * factors > _UNINFORMATIVE_MEAN_NOISE * weights
    factors[is_uninformative & (factors > 1)] *= _UNINFORMATIVE_NOISE_FACTOR
    limits = np.full(len(factors), np.inf)
    np.minimum.at(limits, plan.get_value_positions(), MAX_SPLIT_NOISE / total_noise)
    return replace(plan, noise_factors=_round_factors(factors, limits))


def _round_factors(factors: FloatArray, limits: FloatArray) -> FloatArray:
    """Round up, to at least 1 and, where `limits` exceed 1, to less than `limits`."""
    mantissas, exponents = np.frexp(np.minimum(factors, limits * (1 - 4 / 2**_FACTOR_BITS)))
    rounded = np.ldexp(np.ceil(mantissas * 2**_FACTOR_BITS), exponents - _FACTOR_BITS)
    return np.asarray(np.maximum(rounded, 1))


class ReleaseEstimate(NamedTuple):
    """The next release of a study, from the whole groups and the fewest split members.

    Attributes:
        mean_noise: The guaranteed noise of its mean, as a fraction of the score range.
        noise_ratio: `mean_noise` over that of K sites of average weight in whole groups.
        exposures: Each site's exposure charge. All are 0 if whole groups reach K.
    """

    mean_noise: float
    noise_ratio: float
    exposures: FloatArray


def estimate_release(
    dataset: Dataset,
    available: BoolArray,
    minimum_cohort_size: int,
    total_noise: float,
    balances: ExposureBalances,
    site_weights: Sequence[float] = (),
) -> ReleaseEstimate | None:
    """Return None unless the `available` sites have an affordable cohort that sites accept."""
    weights = dataset.compute_weights(site_weights)
    weights, floors = weights[None] * dataset.active_mask, np.array([minimum_cohort_size])
    # Only a study of log format 2 has such weights.
    if min(site_weights, default=1) < SAFE_WEIGHT_RATIO and (
        compute_min_effective_sizes(weights, floors) < MIN_EFFECTIVE_FRACTION * minimum_cohort_size
    ):
        return None
    is_whole = select_whole_groups(dataset, available)
    total_weight, factor, exposures = (weights @ is_whole).item(), 1.0, np.zeros(len(available))
    if (deficit := minimum_cohort_size - is_whole.sum()) > 0:
        candidate_count = _select_candidates(dataset, available & ~is_whole, balances).sum()
        if candidate_count < deficit:
            return None
        _, members = add_split_members(dataset, available[None], minimum_cohort_size, balances)
        split_weight = compute_min_split_weights(
            weights * is_whole, weights * members, floors, minimum_cohort_size
        ).item()
        # The candidates take turns.
        balances = balances._replace(split_rates=split_weight**2 * deficit / candidate_count)
        charge = (split_weight / total_noise) ** 2
        factor = compute_noise_factors(np.array([charge]), members, balances).item()
        total_weight += split_weight * (weights * members).sum()
        exposures[members[0]] = charge / factor**2
    usual_total = minimum_cohort_size * weights.sum() / dataset.active_count
    return ReleaseEstimate(
        factor * total_noise / total_weight, factor * usual_total / total_weight, exposures
    )
