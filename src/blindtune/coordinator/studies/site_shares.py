"""What a study's share of each site's own budget still pays for."""

import math

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.site_costs import (
    list_rho_budgets,
    select_outliers,
)
from blindtune.coordinator.state.study import Study
from blindtune.protocol.bitmaps import unpack_rows
from blindtune.protocol.rho_accounts import RELATIVE_TOLERANCE
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.arrays import FloatArray, IntArray


def compute_affordable_precision(state: CampaignState, study: Study) -> float:
    """Return the further precision that K sites can pay for within the study's share.

    It is infinite under the roster that the plan knew. A site without a known budget has no limit.
    """
    if study.spec.total_noise or study.progress.created_roster_version == state.roster.version:
        return math.inf
    budgets = list_rho_budgets(state.profiles, study.terms.dataset)
    rates = state.get_rho_per_precision(study)
    rho = study.spec.budget_fraction * budgets * (1 + RELATIVE_TOLERANCE)
    rho -= state.rho.study_rho.get(study.index, 0)
    has_share = (budgets > 0) & (rates > 0) & ~select_outliers(study, state.roster)
    precisions = np.divide(rho, rates, out=np.full(len(rho), np.inf), where=has_share)
    precisions = (precisions - sum_open_precision(state, study))[study.dataset.active_mask]
    return float(np.sort(precisions)[-state.roster.minimum_cohort_size :].min(initial=np.inf))


def sum_open_precision(
    state: CampaignState, study: Study, rows: IntArray | None = None
) -> FloatArray:
    """Return, per site, that of the study's open evaluations which the log has not charged.

    `rows` are those of all of them, if the caller knows them.
    """
    if rows is None:
        rows = np.flatnonzero(state.evaluations.study_indices == study.index)
    precisions, bitmaps = _get_precisions(state, study, rows), state.evaluations.charged[rows]
    has_charges = bitmaps.any(axis=1)  # Few have, so the others are not unpacked.
    is_charged = unpack_rows(bitmaps[has_charges], state.roster.site_count)
    return np.asarray(precisions[~has_charges].sum() + precisions[has_charges] @ ~is_charged)


def sum_failed_precision(state: CampaignState, study: Study) -> FloatArray:
    """Return, per site, that of the open evaluations which are charged but in no round."""
    evaluations = state.evaluations
    rows = np.flatnonzero((evaluations.study_indices == study.index) & (evaluations.round_id == 0))
    is_charged = unpack_rows(evaluations.charged[rows], state.roster.site_count)
    return np.asarray(_get_precisions(state, study, rows) @ is_charged)


def _get_precisions(state: CampaignState, study: Study, rows: IntArray) -> FloatArray:
    evaluations = state.evaluations
    precisions = study.rung_precisions[get_rungs(evaluations.evaluation_ids[rows])]
    precisions[evaluations.is_confirmation[rows]] = study.confirmation_precision
    return precisions
