"""What the sites' budgets have left for a new or extended study."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from blindtune.coordinator.leader.holdings import (
    ClaimEstimator,
    describe_holdings,
    list_competing_studies,
)
from blindtune.coordinator.leader.quotas import (
    has_budget_quota,
    require_owner_within_quota,
    select_reserving_studies,
)
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.site_costs import (
    compute_rho_per_precision,
    list_rho_budgets,
    select_outliers,
)
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.site_shares import sum_open_precision
from blindtune.privacy.planner import (
    count_regular_sites,
)
from blindtune.protocol.records import ShareRaised
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.api import StudyConflictError

_TOLERANCE = 1e-9


def require_free_fraction(state: CampaignState, dataset: Dataset, fraction: float) -> None:
    """Raise `StudyConflictError` unless all shares sum to at most 1, and the sites can pay them."""
    if fraction > (free_fraction := _compute_free_fraction(state, dataset)) + _TOLERANCE:
        studies = list_competing_studies(state, dataset)
        holders = select_reserving_studies(state, studies)
        has_quota = any(has_budget_quota(state, study.definition.owner) for study in holders)
        raise StudyConflictError(
            f"budget_fraction = {fraction:.10g} is more than the "
            f"{free_fraction:.10g} that other studies have left."
            + describe_holdings(state, studies)
            + " If its owner is above the quota, a pause is enough." * has_quota
        )


def _compute_free_fraction(state: CampaignState, dataset: Dataset) -> float:
    studies = list_competing_studies(state, dataset)
    unreserved = _compute_unreserved_fraction(state, studies)
    return max(min(unreserved, _compute_unclaimed_fraction(state, dataset, studies)), 0.0)


def _compute_unreserved_fraction(state: CampaignState, studies: Sequence[Study]) -> float:
    indices = {study.index for study in select_reserving_studies(state, studies)}
    return 1 - sum(
        study.reserved_fraction if study.index in indices else study.spent_fraction
        for study in studies
    )


def require_resumable_share(state: CampaignState, study: Study) -> None:
    """Raise `StudyConflictError` if others may take the paused study's share, or have taken it."""
    require_owner_within_quota(state, study)
    studies = list_competing_studies(state, study.dataset)
    free = _compute_unreserved_fraction(state, studies) if study.reserved_fraction else 0.0
    # Only another owner can have taken the share. Two studies with `total_noise` may overlap.
    if any(
        holder.definition.owner != study.definition.owner
        and (holder.spec.total_noise is None) != (study.spec.total_noise is None)
        for holder in select_reserving_studies(state, studies)
    ):
        free = min(free, _compute_unclaimed_fraction(state, study.dataset, studies))
    if study.definition.owner and free < -_TOLERANCE:
        raise StudyConflictError(
            f"study {study.spec.name!r} cannot resume, because the studies' shares of the budgets "
            f"would sum to {1 - free:.10g}." + describe_holdings(state, studies)
        )


def create_share_events(state: CampaignState) -> Iterator[ShareRaised]:
    """Fit provisional shares to the reported spending. Log each event before taking the next."""
    for study in filter(_is_unfinished, state.studies):
        if study.progress.is_share_provisional and study.spec.total_noise is None:
            fraction = study.spec.budget_fraction
            required = compute_extended_fraction(state, study, study.precision_budget)
            limit = min(fraction + _compute_free_fraction(state, study.dataset), 1.0)
            yield ShareRaised(study.index, max(fraction, min(required, limit)))


def require_unreserved_cost(state: CampaignState, study: Study) -> None:
    """Raise `StudyConflictError` if a study with `total_noise` would spend another's share."""
    studies = [
        other
        for other in list_competing_studies(state, study.dataset)
        if other.index != study.index
    ]
    holders = [item for item in select_reserving_studies(state, studies) if item.reserved_fraction]
    if holders and (
        (free := _compute_unclaimed_fraction(state, study.dataset, [*studies, study])) < -_TOLERANCE
    ):
        raise StudyConflictError(
            f"total_noise = {study.spec.total_noise:g} costs {-free:.4g} of the sites' budgets "
            f"more than unfinished studies such as {holders[0].spec.name!r} have left."
            + describe_holdings(state, studies)
        )


def compute_extended_fraction(state: CampaignState, study: Study, precision_budget: float) -> float:
    """Return the share with which K sites in whole groups can spend `precision_budget`.

    That is the planned one, unless a restore has lost releases or a policy has changed.
    """
    planned = (
        study.definition.spec.budget_fraction * precision_budget / study.initial_precision_budget
    )
    budgets = list_rho_budgets(state.profiles, study.terms.dataset)
    rates = compute_rho_per_precision(study, state.profiles)
    # The charges of open evaluations may not be permanent yet.
    open_precision = sum_open_precision(state, study)
    rho = rates * (precision_budget - study.spent_precision + open_precision)
    spent_rho = state.rho.study_rho.get(study.index, 0.0)
    rho = (rho + spent_rho) * (spent_rho > 0)  # A site that declines the study raises no share.
    fractions = np.divide(rho, budgets, out=np.full(len(rho), np.inf), where=budgets > 0)
    fractions[select_outliers(study, state.roster)] = 0
    is_active, group_indices = study.dataset.active_mask, study.dataset.group_indices
    group_fractions = np.zeros(len(fractions))
    np.maximum.at(group_fractions, group_indices[is_active], fractions[is_active])
    lowest = np.sort(group_fractions[group_indices[is_active]])[: state.roster.minimum_cohort_size]
    required = float(lowest[np.isfinite(lowest)].max(initial=0)) * (1 + _TOLERANCE)
    return max(planned, required)


def _is_unfinished(study: Study) -> bool:
    return not study.progress.state.is_terminal


def _compute_unclaimed_fraction(
    state: CampaignState, dataset: Dataset, studies: Sequence[Study]
) -> float:
    """Return the part of a budget that is neither spent nor reserved by `studies`.

    As many sites as a plan can have outliers may have less, so that no single site blocks a study.
    """
    estimator = ClaimEstimator(state.profiles)
    claimed = dict(state.spent_rho)
    for study in select_reserving_studies(state, studies):
        unspent = estimator.estimate_rho(study) - state.rho.study_rho.get(study.index, 0)
        claimed[study.terms.dataset] = claimed[study.terms.dataset] + np.maximum(unspent, 0)
    fractions, budgets = [], estimator.get_budgets(dataset.name)
    for index in np.flatnonzero(dataset.active_mask & (budgets > 0)).tolist():
        if profile := state.profiles[index]:
            amounts = {name: float(rho[index]) for name, rho in claimed.items()}
            fractions.append(profile.sum_spending(amounts, dataset.name) / float(budgets[index]))
    count = count_regular_sites(len(fractions), state.roster.minimum_cohort_size)
    return 1 - sorted(fractions)[count - 1] if fractions else math.inf
