"""The command that sets a quota, and the checks of a study against its owner's."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from blindtune.coordinator.leader.holdings import (
    compute_held_fractions,
    describe_holdings,
    list_competing_studies,
)
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol.records import QuotaSet
from blindtune.schema.api import RevisionConflictError, StudyConflictError
from blindtune.schema.quotas import QuotaOverride, QuotaRequest
from blindtune.schema.study import StudyState

_TOLERANCE = 1e-9
_REMEDY = "An operator can raise a quota with `blindtune quota set`."


@dataclass(frozen=True)
class SetQuota:
    """Executes `request` only at the quotas' `expected_revision`, or with None at any."""

    request: QuotaRequest
    operator: str
    expected_revision: int | None = None


def set_quota(state: CampaignState, command: SetQuota) -> QuotaSet | None:
    """A request that changes no limit is logged too, so that a delayed one cannot undo it."""
    request, quotas = command.request, state.quotas
    current = quotas.get_override(request.user)
    kept = QuotaOverride() if request.reset else current
    override = QuotaOverride(
        kept.budget_fraction if request.budget_fraction is None else request.budget_fraction,
        kept.max_priority if request.max_priority is None else request.max_priority,
    )
    if command.expected_revision in (None, quotas.revision):
        return QuotaSet(request.user, override, command.operator)
    if override != current:
        raise RevisionConflictError(
            f"expected_revision = {command.expected_revision}, but another request has changed the "
            f"quotas to revision = {quotas.revision}; check them, and repeat this one if it applies"
        )
    return None


def require_allowed_priority(state: CampaignState, owner: str | None, priority: float) -> None:
    if priority > (limit := state.quotas.get_quota(owner).max_priority):
        raise StudyConflictError(
            f"priority = {priority:g} is above max_priority = {limit:g} of user {owner!r}. "
            + _REMEDY
        )


def has_budget_quota(state: CampaignState, owner: str | None) -> bool:
    return state.quotas.get_quota(owner).budget_fraction < 1


def _list_owned_studies(state: CampaignState, study: Study) -> list[Study]:
    """Return the studies that count towards the same quota as `study`."""
    studies = list_competing_studies(state, study.dataset)
    return [other for other in studies if other.definition.owner == study.definition.owner]


def _is_over_quota(state: CampaignState, study: Study) -> bool:
    if not has_budget_quota(state, owner := study.definition.owner):
        return False
    held = sum(compute_held_fractions(state, _list_owned_studies(state, study)))
    return held > state.quotas.get_quota(owner).budget_fraction + _TOLERANCE


def select_reserving_studies(state: CampaignState, studies: Sequence[Study]) -> list[Study]:
    """Return the unfinished `studies`, but no paused one whose owner is above the quota."""
    paused = {s.definition.owner: s for s in studies if s.progress.state == StudyState.PAUSED}
    owners = {owner for owner, study in paused.items() if _is_over_quota(state, study)}
    return [
        study
        for study in studies
        if not study.progress.state.is_terminal
        and (study.progress.state != StudyState.PAUSED or study.definition.owner not in owners)
    ]


def require_owner_within_quota(state: CampaignState, study: Study) -> None:
    """Raise `StudyConflictError` if the paused `study` has lost its reservation."""
    if _is_over_quota(state, study):
        owner = study.definition.owner
        raise StudyConflictError(
            f"study {study.spec.name!r} cannot resume while user {owner!r} holds more than the "
            f"quota budget_fraction = {state.quotas.get_quota(owner).budget_fraction:.4g}."
            f"{describe_holdings(state, _list_owned_studies(state, study))} {_REMEDY}"
        )


def require_budget_quota(state: CampaignState, study: Study) -> None:
    """Raise `StudyConflictError` if the new or extended `study` takes its owner over the quota."""
    if not has_budget_quota(state, owner := study.definition.owner):
        return
    limit = state.quotas.get_quota(owner).budget_fraction
    studies = _list_owned_studies(state, study)
    required, *fractions = compute_held_fractions(state, [study, *studies])
    held = {other.index: fraction for other, fraction in zip(studies, fractions, strict=True)}
    increase = required - held.get(study.index, 0.0)
    if increase > _TOLERANCE and sum(fractions) + increase > limit + _TOLERANCE:
        left = max(math.floor((limit - sum(fractions) + _TOLERANCE) * 1e6) / 1e6, 0)
        raise StudyConflictError(
            f"study {study.spec.name!r} needs {increase:.6g}{' more' * (study.index in held)} of "
            f"the sites' budgets, but user {owner!r} has {left:.6g} "
            f"left of the quota budget_fraction = {limit:.4g}."
            f"{describe_holdings(state, studies)} {_REMEDY}"
        )
