"""The command that sets a quota, and the check of a study's priority against its owner's."""

from dataclasses import dataclass

from blindtune.coordinator.leader.free_budget import QUOTA_REMEDY
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.records import QuotaSet
from blindtune.schema.api import RevisionConflictError, StudyConflictError
from blindtune.schema.quotas import QuotaOverride, QuotaRequest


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
            + QUOTA_REMEDY
        )
