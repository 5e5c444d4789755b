"""The decision of how an etcd member may start. No I/O.

Raft assumes that no voter forgets. See journal/decisions/old-disks.md for the safety argument.
"""

from collections.abc import Mapping
from enum import Enum

from blindtune.store.etcd.peers import ReplicaStatus


class StartAction(Enum):
    BOOTSTRAP = "create a new cluster"
    RESUME = "resume from its data"
    REJOIN = "rejoin as a learner"
    AWAIT_FIRST_START = "await a first start"
    AWAIT_QUORUM = "await a quorum of the others"
    DEFER = "let replicas with longer logs form the quorum"


def get_known_generation(name: str, statuses: Mapping[str, ReplicaStatus]) -> int:
    return max((status.known_generations.get(name, 0) for status in statuses.values()), default=0)


def list_former_members(statuses: Mapping[str, ReplicaStatus]) -> list[str]:
    """Return the replicas whose etcd data is from before a move to an external etcd."""
    external_term = max(status.external_term for status in statuses.values())
    return [
        name
        for name, status in statuses.items()
        if status.member and status.member.creation_term < external_term
    ]


def select_start_action(
    name: str, peer_url: str, statuses: Mapping[str, ReplicaStatus], replica_count: int
) -> StartAction:
    """Decide for replica `name`, given the `statuses` of all replicas that responded, and its own.

    REJOIN is always safe, as it takes a Raft quorum without this member. BOOTSTRAP needs every
    replica to confirm that it has no etcd data, since a silent one may hold the only copy. A disk
    that may be old needs every replica too, since a silent one may be the only one that knows a
    later generation of it. AWAIT_QUORUM and DEFER become RESUME once the others commit a write.
    """
    member, has_all_statuses = statuses[name].member, len(statuses) == replica_count
    if member is None:
        if list_former_members(statuses):  # Their replicas are about to abandon them.
            return StartAction.AWAIT_FIRST_START
        if any(status.member is not None for status in statuses.values()):
            return StartAction.REJOIN
        is_founder = has_all_statuses and name == min(statuses)
        return StartAction.BOOTSTRAP if is_founder else StartAction.AWAIT_FIRST_START
    if not _is_usable(name, statuses) or member.peer_url != peer_url:
        return StartAction.REJOIN
    if statuses[name].is_member_admitted:
        return StartAction.RESUME
    if not has_all_statuses:
        return StartAction.AWAIT_QUORUM
    first_names = _sort_usable_names(statuses)[: replica_count // 2 + 1]
    return StartAction.RESUME if name in first_names else StartAction.DEFER


def _is_usable(name: str, statuses: Mapping[str, ReplicaStatus]) -> bool:
    member, known_generation = statuses[name].member, get_known_generation(name, statuses)
    return member is not None and member.may_resume and member.generation >= known_generation


def _sort_usable_names(statuses: Mapping[str, ReplicaStatus]) -> list[str]:
    """A generation misses a rollback by under a second, so the first quorum has the longest log."""
    return sorted(
        (name for name in statuses if _is_usable(name, statuses)),
        key=lambda name: (
            not statuses[name].is_member_admitted,
            -statuses[name].archive_head.index,
            name,
        ),
    )
