"""The endpoints for quotas. A handler's docstring is its summary in the OpenAPI description."""

from typing import Annotated

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from blindtune.coordinator.api.context import ApiContext
from blindtune.coordinator.leader.commands import AppendEvent
from blindtune.coordinator.leader.quotas import SetQuota
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.studies.holdings import Holdings
from blindtune.deployment.names import join_names, normalize_name
from blindtune.deployment.users import User
from blindtune.protocol.records import EqualQuotaSet
from blindtune.schema.api import AuthorizationError, NotFoundError
from blindtune.schema.quotas import (
    Quota,
    QuotaList,
    QuotaOverride,
    QuotaRequest,
    StudyHolding,
    UserQuota,
    compute_equal_quota,
)

# A consortium whose log began in an earlier format has no quotas until an operator sets them.
_FIRST_FORMAT_WITH_QUOTAS = 5


class QuotaPrecondition(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The parameters act as for a study, with the `revision` of the quota list."""

    expected_revision: Annotated[int, Meta(ge=0, le=10**18)] | None = None
    is_retry: bool = False


async def list_quotas(context: ApiContext) -> QuotaList:
    """List each user's quota, and what the user's studies hold of the sites' budgets."""
    users = _list_users(context)
    async with context.replica.read_state() as state:
        return _build_quota_list(state, users)


async def set_quota(context: ApiContext, body: QuotaRequest, query: QuotaPrecondition) -> QuotaList:
    """Change a user's quota, or the default. It applies to later requests, and ends no study."""
    if context.user.role != "operator":
        raise AuthorizationError(
            f"user {context.user.name!r} has the role {context.user.role}; "
            "only an operator can change quotas"
        )
    if body.user is not None:
        body = replace(body, user=normalize_name(body.user, "user"))
        if body.user not in (names := [item.user for item in (await list_quotas(context)).users]):
            raise NotFoundError(
                f"there is no researcher or operator named {body.user!r}; "
                f"the leader's kit has {join_names(list(map(repr, names)))}"
            )
    await context.replica.execute_command(
        SetQuota(body, context.user.name, query.expected_revision)
    )
    return await list_quotas(context)


async def record_equal_quota(context: ApiContext) -> None:
    """Log the default for the kit's current researchers. Call it before a request for budget."""
    users = _list_users(context)
    async with context.replica.read_state() as state:
        quota, logged_quota = _derive_equal_quota(state, users), state.quotas.equal_quota
    if quota != logged_quota:
        await context.replica.execute_command(AppendEvent(EqualQuotaSet(quota)))


def _list_users(context: ApiContext) -> list[User]:
    users = context.replica.kit.load_user_table().users.values()
    return [user for user in users if user.role != "viewer"]


def _derive_equal_quota(state: CampaignState, users: list[User]) -> Quota:
    if state.first_format_version < _FIRST_FORMAT_WITH_QUOTAS:
        return Quota()
    return compute_equal_quota(sum(user.role == "researcher" for user in users))


def _build_quota_list(state: CampaignState, users: list[User]) -> QuotaList:
    quotas = replace(state.quotas, equal_quota=_derive_equal_quota(state, users))
    datasets = state.roster.datasets if state.adopted_roster else ()
    names = {user.name for user in users} | {study.definition.owner for study in state.studies}
    entries = {
        name: UserQuota(
            user=name,
            quota=quotas.get_quota(name),
            is_default=quotas.get_override(name) == QuotaOverride(),
            held_fractions={dataset.name: 0.0 for dataset in datasets},
            studies=[],
        )
        for name in sorted(filter(None, names))
    }
    fractions: dict[int, float] = {}
    for dataset in datasets:
        holdings = Holdings(state, dataset)
        fractions |= holdings.held_fractions
        for entry in entries.values():
            lost_fraction = holdings.compute_lost_fraction(entry.user)
            fraction = holdings.owner_fractions.get(entry.user, lost_fraction)
            entry.held_fractions[dataset.name] = fraction
    for study in state.studies:
        if owner := study.definition.owner:
            name, fraction = study.spec.name, fractions[study.index]
            entries[owner].studies.append(
                StudyHolding(name, study.terms.dataset, study.progress.state, fraction)
            )
    return QuotaList(
        default=quotas.get_default(), users=list(entries.values()), revision=quotas.revision
    )
