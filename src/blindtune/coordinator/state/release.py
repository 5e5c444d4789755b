"""Conversion of a round's unmasked totals to cohort means and their standard deviations."""

from dataclasses import dataclass

import numpy as np

from blindtune.crypto.fixed_point import SCALE, decode_means
from blindtune.privacy.fallback import compute_common_offset_sd, compute_fallback_variances
from blindtune.protocol.messages import Plan
from blindtune.protocol.plan import PlanCohorts, StudyCatalog
from blindtune.protocol.roster import Roster
from blindtune.protocol.trial_table import TrialTable, group_indices_by_value
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt64Array


@dataclass(frozen=True)
class Release:
    """The released values of some open evaluations. `cohorts` has shape (evaluations, sites)."""

    rows: IntArray
    cohorts: BoolArray
    means: FloatArray
    noise_sds: FloatArray
    cohort_slowness: FloatArray
    offset_sds: FloatArray
    is_fallback: bool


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
    """Return the release of `evaluation_ids`, a subset of the plan's, in the studies' units.

    `survivors` and `record_counts` (validation records) have one element per site.
    """
    plan_cohorts = PlanCohorts(plan, roster)
    positions = plan.evaluation_ids.searchsorted(evaluation_ids)
    rows = trials.find_rows(evaluation_ids)
    study_indices = trials.study_indices[rows]
    total_noise = np.ones(len(plan.evaluation_ids))
    total_noise[positions] = catalog.get_total_noise(study_indices, evaluation_ids)
    sigmas = plan_cohorts.compute_sigmas(total_noise) / SCALE
    variances = (sigmas**2 * plan_cohorts.count_members(survivors))[positions]
    cohorts = plan_cohorts.expand_to_sites()[positions] & survivors
    total_weights, offset_sds = np.zeros((2, len(rows)))
    for record_cap, indices in group_indices_by_value(catalog.record_caps[study_indices]):
        weights = np.minimum(record_counts, record_cap) / record_cap
        total_weights[indices] = cohorts[indices] @ weights
        if not plan.is_grouped:
            variances[indices] += compute_fallback_variances(cohorts[indices] @ weights**2, 1)
            offset_sds[indices] = compute_common_offset_sd(roster.active_count)
    low, high = catalog.score_ranges[study_indices].T
    return Release(
        rows=rows,
        cohorts=cohorts,
        means=decode_means(totals, total_weights, low, high),
        noise_sds=np.sqrt(variances) / total_weights * (high - low),
        cohort_slowness=trials["slowness"][rows],
        offset_sds=offset_sds * (high - low),
        is_fallback=not plan.is_grouped,
    )
