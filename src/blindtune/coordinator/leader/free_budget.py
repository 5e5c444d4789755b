"""The checks of every command that gives a study budget, and the size of what it reserves."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.site_costs import list_rho_budgets, select_outliers
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.holdings import (
    TOLERANCE,
    Holdings,
    StudyCosts,
    compute_expected_precision,
    has_reported_charges,
    is_spending_limited,
)
from blindtune.coordinator.studies.site_shares import sum_open_precision
from blindtune.deployment.names import join_names
from blindtune.protocol.records import ShareFreed, ShareRaised
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.api import StudyConflictError
from blindtune.schema.study import StudySpec

QUOTA_REMEDY = "An operator can raise a quota with `blindtune quota set`."
_MAX_NAMED_STUDY_COUNT = 3


def require_reported_charges(
    state: CampaignState, dataset: Dataset, error_type: type[Exception]
) -> None:
    """Raise `error_type` until K sites have reported the charges that a restore has lost."""
    if not has_reported_charges(state, dataset):
        names = {site.name for site in state.roster.sites} - set(state.unreported_site_names)
        raise error_type(
            f"the log was restored, and {len(names)} sites have since reported what they "
            f"have spent; repeat this request once K = {state.roster.minimum_cohort_size} sites "
            "run the reissued roster"
        )


def require_budget(state: CampaignState, candidate: Study) -> None:
    """Raise `StudyConflictError` unless a new or extended study fits the budgets and the quota.

    `candidate` is the study as it would be after the command.
    """
    holdings, name = Holdings(state, candidate.dataset, candidate), candidate.spec.name
    is_new = candidate.index == len(state.studies)
    increase, reservation = holdings.held_fractions[candidate.index], 0.0
    if not is_new:
        reservation = (study := state.studies[candidate.index]).reserved_fraction
        increase -= max(holdings.costs.compute_fraction(study), reservation)
    # A reservation below the charges at the costliest site still takes budget at the other sites.
    if max(increase, candidate.reserved_fraction - reservation) <= TOLERANCE:
        return
    owner, free_fraction = candidate.definition.owner, holdings.compute_free_fraction(candidate)
    free_quota = holdings.compute_free_quota(owner) if increase > TOLERANCE else math.inf
    if free_quota >= -TOLERANCE <= free_fraction:
        return
    current = Holdings(state, candidate.dataset)
    if free_fraction < -TOLERANCE and not candidate.spec.total_noise:
        has_quota = any(
            current.compute_free_quota(holder.definition.owner) < math.inf
            for holder in current.reserving_studies
        )
        increase = max(increase, current.compute_free_fraction(candidate) - free_fraction)
        raise StudyConflictError(
            f"budget_fraction = {increase:.10g} is more than the "
            f"{max(increase + free_fraction, 0):.10g} that other studies have left."
            + _describe_holdings(current, current.studies)
            + " If its owner is above the quota, a pause is enough." * has_quota
        )
    if free_quota < -TOLERANCE:
        left = max(math.floor((increase + free_quota + TOLERANCE) * 1e6) / 1e6, 0)
        raise StudyConflictError(
            f"study {name!r} needs {increase:.6g}{' more' * (not is_new)} of the sites' budgets, "
            f"but user {owner!r} has {left:.6g} left of {_describe_quota(state, current, owner)}"
        )
    holder = holdings.list_protected_studies(candidate)[0]
    raise StudyConflictError(
        f"total_noise = {candidate.spec.total_noise:g} costs {-free_fraction:.4g} of the sites' "
        f"budgets more than unfinished studies such as {holder.spec.name!r} have left."
        + _describe_holdings(current, [item for item in current.studies if item.spec.name != name])
    )


def require_resumable_share(state: CampaignState, study: Study) -> None:
    """Raise `StudyConflictError` if others may take the paused study's share, or have taken it."""
    holdings, owner, name = Holdings(state, study.dataset), study.definition.owner, study.spec.name
    if holdings.compute_free_quota(owner) < -TOLERANCE:
        raise StudyConflictError(
            f"study {name!r} cannot resume while user {owner!r} holds more than "
            + _describe_quota(state, holdings, owner)
        )
    current, holdings = holdings, Holdings(state, study.dataset, study.preview_resume())
    free = 0.0 if study.spec.total_noise else holdings.compute_unreserved_fraction()
    # Only another owner can have taken the share.
    if any(
        holder.definition.owner != owner and (holder.spec.total_noise or study.spec.total_noise)
        for holder in holdings.reserving_studies
    ):
        free = min(free, holdings.compute_unclaimed_fraction())
    if owner and study.reserved_fraction and free < -TOLERANCE:
        raise StudyConflictError(
            f"study {name!r} cannot resume, because the studies' shares of the budgets "
            f"would sum to {1 - free:.10g}." + _describe_holdings(current, current.studies)
        )


def describe_budget(spec: StudySpec) -> str:
    """Return what limits a study's spending."""
    if spec.total_noise:
        return "the budget that its owner's quota and the other studies leave it"
    return f"budget_fraction = {spec.budget_fraction:g}"


def _describe_quota(state: CampaignState, holdings: Holdings, owner: str | None) -> str:
    studies = [study for study in holdings.studies if study.definition.owner == owner]
    lost = holdings.compute_lost_fraction(owner)
    lost_text = f" Studies that a restore of the log has lost have spent {lost:.3g}." * (lost > 0)
    return (
        f"the quota budget_fraction = {state.quotas.get_quota(owner).budget_fraction:.4g}."
        f"{_describe_holdings(holdings, studies)}{lost_text} {QUOTA_REMEDY}"
    )


def _describe_holdings(holdings: Holdings, studies: Sequence[Study]) -> str:
    """Return sentences that name who holds what, the largest first, each after a space."""
    by_owner: dict[str | None, list[tuple[float, Study]]] = {}
    for study in sorted(studies, key=lambda study: -holdings.held_fractions[study.index]):
        if fraction := holdings.held_fractions[study.index]:
            by_owner.setdefault(study.definition.owner, []).append((fraction, study))
    totals = {owner: sum(fraction for fraction, _ in items) for owner, items in by_owner.items()}
    descriptions = []
    for owner in sorted(totals, key=lambda owner: -totals[owner]):
        largest = by_owner[owner][:_MAX_NAMED_STUDY_COUNT]
        names = [
            f"{study.progress.state} study {study.spec.name!r} {fraction:.3g}"
            for fraction, study in largest
        ]
        names += [f"{count} more"] if (count := len(by_owner[owner]) - len(largest)) else []
        subject = "no user" if owner is None else f"user {owner!r}"
        descriptions.append(f"{totals[owner]:.3g} by {subject} ({', '.join(names)})")
    if not descriptions:
        return ""
    text = f" Held: {join_names(descriptions)}."
    if not all(study.progress.state.is_terminal for study in studies):
        text += " A study returns what it has not spent when it ends or is cancelled."
    return text


def create_share_events(state: CampaignState) -> Iterator[ShareRaised]:
    """Fit provisional shares to the reported spending. Log each event before taking the next."""
    for study in state.studies:
        is_planned = not (study.spec.total_noise or study.progress.state.is_terminal)
        if is_planned and study.progress.is_share_provisional:
            fraction = study.spec.budget_fraction
            required = compute_extended_fraction(state, study, study.precision_budget)
            limit = min(fraction + Holdings(state, study.dataset).compute_headroom(study), 1.0)
            yield ShareRaised(study.index, max(fraction, min(required, limit)))


def list_freed_shares(state: CampaignState) -> list[ShareFreed]:
    """Others may take such a share, so a higher quota must not reserve it a second time."""
    studies = [
        study
        for (owner, _), indices in state.unfinished_indices.items()
        if state.quotas.get_quota(owner).budget_fraction < 1
        for study in map(state.studies.__getitem__, sorted(indices - state.running_studies.keys()))
        if not study.progress.is_share_freed
    ]
    datasets = {study.terms.dataset: study.dataset for study in studies}
    holdings = {name: Holdings(state, dataset) for name, dataset in datasets.items()}
    return [
        ShareFreed(study.index)
        for study in studies
        if holdings[study.terms.dataset].compute_free_quota(study.definition.owner) < -TOLERANCE
    ]


def create_reduction_events(state: CampaignState, previous: Holdings) -> Iterator[ShareRaised]:
    """Take from the shares what reported charges have put their owners above the quota.

    Lost entries can have ended a study, and spent its share on another. `previous` precedes the
    reports. Log each event before taking the next.
    """
    holdings = Holdings(state, previous.dataset)
    excesses = {
        owner: min(fraction - previous.owner_fractions[owner], -holdings.compute_free_quota(owner))
        for owner, fraction in holdings.owner_fractions.items()
    }
    for study in holdings.studies[::-1]:
        if excesses[owner := study.definition.owner] > TOLERANCE:
            unspent = study.reserved_fraction - holdings.costs.compute_fraction(study)
            if (reduction := min(excesses[owner], unspent)) > 0:
                excesses[owner] -= reduction
                yield ShareRaised(study.index, max(study.reserved_fraction - reduction, TOLERANCE))


def create_reservation_events(state: CampaignState) -> Iterator[ShareRaised]:
    """Reserve for the studies whose cost has become known. Log each event before taking the next.

    `Holdings` reads every study, so a call computes it at most once.
    """
    for study in [state.studies[index] for index in sorted(state.unpriced_indices)]:
        required = compute_reservation(state, study)
        if required is None or not has_reported_charges(state, study.dataset):
            continue
        if is_spending_limited(state, study):
            holdings = Holdings(state, study.dataset)
            if _was_checked_against_quota(state, holdings.costs, study):
                headroom = max(holdings.compute_free_fraction(study), 0.0)
            else:
                headroom = holdings.compute_headroom(study)
            limit = holdings.held_fractions[study.index] + headroom
            yield ShareRaised(study.index, min(required, limit))
            return
        yield ShareRaised(study.index, required)


def _was_checked_against_quota(state: CampaignState, costs: StudyCosts, study: Study) -> bool:
    """Return whether its creation knew K sites' costs. Formats up to 5 logged no reservation.

    A quota that has fallen since then takes nothing from the study.
    """
    is_known = costs.select_declared(study) & (state.rho.first_covering_indices <= study.index)
    return bool(is_known.sum() >= state.roster.minimum_cohort_size)


def compute_reservation(state: CampaignState, study: Study, attempt_count: int = 0) -> float | None:
    """Return what a study with `total_noise` will have been charged under successive halving.

    Requested repeats need `attempt_count` confirmations. Return None if too few sites have declared
    their budgets.
    """
    costs = StudyCosts(state)
    if costs.select_declared(study).sum() < state.roster.minimum_cohort_size:
        return None
    if study.repeat_request:
        return costs.compute_fraction(study, attempt_count * study.confirmation_precision)
    precision = compute_expected_precision(study, study.spec, study.progress, study.repeat_count)
    return costs.compute_fraction(study, precision)


def compute_extended_fraction(state: CampaignState, study: Study, precision_budget: float) -> float:
    """Return the share with which K sites in whole groups can spend `precision_budget`.

    That is the planned one, unless a restore has lost releases or a policy has changed.
    """
    planned = (
        study.definition.spec.budget_fraction * precision_budget / study.initial_precision_budget
    )
    budgets = list_rho_budgets(state.profiles, study.terms.dataset)
    rates = state.get_rho_per_precision(study)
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
    required = float(lowest[np.isfinite(lowest)].max(initial=0)) * (1 + TOLERANCE)
    return max(planned, required)
