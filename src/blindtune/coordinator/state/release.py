"""Conversion of a round's unmasked totals to cohort means and their standard deviations."""

from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from blindtune.crypto.fixed_point import SCALE, decode_means
from blindtune.protocol.bitmaps import count_members, pack_rows
from blindtune.protocol.messages import Plan
from blindtune.protocol.plan import PlanCohorts, StudyCatalog
from blindtune.protocol.plan_values import PlanValues
from blindtune.protocol.roster import Roster
from blindtune.protocol.trial_table import TrialTable, group_indices_by_value
from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray, UInt64Array

# In a fallback plan of version 1, each site multiplied its noise, and added a secret offset.
_FALLBACK_NOISE_FACTOR = 2
_FALLBACK_OFFSET_SD = 0.25


@dataclass(frozen=True)
class Release:
    """The released values of some open evaluations, in the studies' units.

    Attributes:
        cohorts: Shape (evaluations, sites), as is `split_members`, a subset of it.
        split_weights: The factor on the weights of each evaluation's split members.
        effective_sizes: The size of a cohort of equal weights that averages as much.
        reported: By position, the means and the noise of a confirmation's reported metrics.
        tracked_means: Shape (evaluations, most tracked metrics), like `tracked_noise_sds`.
    """

    rows: IntArray
    cohorts: BoolArray
    means: FloatArray
    noise_sds: FloatArray
    split_members: BoolArray
    split_weights: FloatArray
    effective_sizes: FloatArray
    reported: dict[int, tuple[FloatArray, FloatArray]]
    tracked_means: FloatArray
    tracked_noise_sds: FloatArray

    @property
    def is_split(self) -> BoolArray:
        """Whether each evaluation has a split member."""
        return np.asarray(self.split_members.any(axis=1))


def decode_release(
    evaluation_ids: IntArray,
    totals: UInt64Array,
    *,
    plan: Plan,
    survivors: BoolArray,
    roster: Roster,
    catalog: StudyCatalog,
    trials: TrialTable,
    record_counts: IntArray,
) -> Release:
    """Return the release of `evaluation_ids`, a subset of the plan's, from their values' totals.

    `survivors` has one element per site. So has `record_counts`, the validation records from which
    the weights of a version 1 plan follow.
    """
    plan = restrict_plan(plan, evaluation_ids)
    plan_cohorts = PlanCohorts(plan, roster)
    rows, count = trials.find_rows(evaluation_ids), len(evaluation_ids)
    study_indices = trials.study_indices[rows]
    values = PlanValues(plan, plan_cohorts, catalog, study_indices)
    cohorts = plan_cohorts.expand_to_sites() & survivors
    split_members = plan_cohorts.split_members & survivors
    split_weights = plan.split_weights if plan.split_members else np.ones(count)
    member_counts = plan_cohorts.count_members(survivors)[values.positions]
    if plan.version == 1:
        record_caps = catalog.record_caps[study_indices, None]
        weights = cohorts * np.minimum(record_counts, record_caps) / record_caps
        total_weights, squared_weights = _sum_weights(weights)
    elif plan.version == 2 or (catalog.apply_weights(plan).min_weights[study_indices] < 1).any():
        total_weights, squared_weights = _sum_weights(values.compute_weights() * survivors)
    else:
        # Split weights are multiples of `MIN_SPLIT_WEIGHT`, so these sums are exact, as those are.
        split_counts = count_members(pack_rows(split_members))[values.positions]
        factors, whole_counts = split_weights[values.positions], member_counts - split_counts
        total_weights = whole_counts + factors * split_counts
        squared_weights = whole_counts + factors**2 * split_counts
    variances = (values.sigmas / SCALE) ** 2 * member_counts
    if not plan.is_grouped:
        variances = _FALLBACK_NOISE_FACTOR**2 * variances + _FALLBACK_OFFSET_SD**2 * squared_weights
    means = decode_means(totals, total_weights, values.lows, values.highs)
    noise_sds = np.sqrt(variances) / total_weights * (values.highs - values.lows)
    positions, ordinals = values.positions[count:], plan.get_extra_ordinals()
    tracked_counts = catalog.tracked_metric_counts[study_indices]
    is_tracked = ordinals < tracked_counts[positions]
    tracked = np.full((2, count, tracked_counts.max(initial=0)), np.nan)
    extras = np.array([means[count:], noise_sds[count:]])
    tracked[:, positions[is_tracked], ordinals[is_tracked]] = extras[:, is_tracked]
    reported_means, reported_sds = extras[:, ~is_tracked]
    return Release(
        rows=rows,
        cohorts=cohorts,
        means=means[:count],
        noise_sds=noise_sds[:count],
        split_members=split_members,
        split_weights=split_weights,
        effective_sizes=(total_weights**2 / squared_weights)[:count],
        reported={
            position: (reported_means[indices], reported_sds[indices])
            for position, indices in group_indices_by_value(positions[~is_tracked])
        },
        tracked_means=tracked[0],
        tracked_noise_sds=tracked[1],
    )


def _sum_weights(weights: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the sum of each row, and the sum of its squares."""
    return weights.sum(axis=1), np.einsum("ij,ij->i", weights, weights)


def restrict_plan(plan: Plan, evaluation_ids: IntArray) -> Plan:
    """Return `plan` with only `evaluation_ids`."""
    positions = plan.evaluation_ids.searchsorted(evaluation_ids)

    def restrict_array(array: AnyArray) -> AnyArray:
        row_size = len(array) // len(plan.evaluation_ids)
        return array.reshape(len(plan.evaluation_ids), row_size)[positions].ravel()

    return replace(
        plan,
        evaluation_ids=evaluation_ids,
        cohorts=restrict_array(np.frombuffer(plan.cohorts, np.uint8)).tobytes(),
        split_members=restrict_array(np.frombuffer(plan.split_members, np.uint8)).tobytes(),
        split_weights=restrict_array(plan.split_weights),
        noise_factors=restrict_array(plan.noise_factors),
        extra_value_counts=restrict_array(plan.extra_value_counts),
        deadline_ranks=restrict_array(plan.deadline_ranks),
        cohort_classes=restrict_array(plan.cohort_classes),
    )
