"""Waits until this replica's etcd member may start, and prepares that start."""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from blindtune.store.config import StoreConfig
from blindtune.store.etcd.client import EtcdClient, EtcdRequestError
from blindtune.store.etcd.member_state import MemberStateFile
from blindtune.store.etcd.membership import Membership, list_outdated_replicas
from blindtune.store.etcd.peers import Peer, ReplicaStatus, fetch_statuses, get_statuses
from blindtune.store.etcd.process import (
    EtcdProgram,
    check_version_skew,
    format_member_name,
    format_url,
    parse_etcd_version,
)
from blindtune.store.etcd.start_policy import (
    StartAction,
    get_known_generation,
    list_former_members,
    select_start_action,
)
from blindtune.store.etcd.tail import EtcdTail

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.1
# The members that go first may be unable to form a quorum, as when one of them is a learner.
_DEFERRAL_TIMEOUT_SECONDS = 10.0
_JOIN_TIMEOUT_SECONDS = 10.0
_WAIT_REASONS = {
    StartAction.AWAIT_FIRST_START: "a first start needs all replicas{absent}",
    StartAction.AWAIT_QUORUM: (
        "its disk may be an old copy, so it needs all replicas or a quorum of the others{absent}. "
        "If a replica is gone for good, see `blindtune log confirm --help`"
    ),
    StartAction.DEFER: "replicas with longer logs start first",
}


class MemberStart(NamedTuple):
    """The `--initial-cluster*` flags and, for a new learner, the ID that it must have."""

    cluster_flags: dict[str, str]
    learner_id: int | None = None


class MemberStarter:
    """Carries out `select_start_action`.

    Attributes:
        wait_reason: Why the member may not start, or None if it may.
        outdated_names: See `ReplicaStatus`. The caller clears it once the member has its ID.
    """

    def __init__(
        self,
        config: StoreConfig,
        program: EtcdProgram,
        client: EtcdClient,
        tail: EtcdTail,
        peers: list[Peer],
        state_file: MemberStateFile,
        get_status: Callable[[], ReplicaStatus],
    ) -> None:
        self._config = config
        self._program = program
        self._client = client
        self._tail = tail
        self._peers = peers
        self._state_file = state_file
        self._get_status = get_status
        self._name = config.replica_name
        self.peer_url = format_url(config.local_replica.host, config.local_replica.etcd_peer_port)
        self.membership = Membership(client, format_member_name(self._name), self.peer_url)
        self.wait_reason: str | None = None
        self.outdated_names: list[str] = []

    async def prepare_start(self, is_data_corrupt: bool) -> MemberStart:
        """Wait until the member may start."""
        deferral_time = math.inf
        while True:
            action = await self._select_action(is_data_corrupt)
            is_deferred = action is StartAction.DEFER
            deferral_time = min(deferral_time, time.monotonic()) if is_deferred else math.inf
            if time.monotonic() > deferral_time + _DEFERRAL_TIMEOUT_SECONDS:
                action = StartAction.RESUME
            try:
                start = await self._apply_action(action)
            except EtcdRequestError as error:
                self.wait_reason = (
                    f"it must rejoin, which needs a quorum of the others{self._describe_absent()}: "
                    f'{error}. If most disks are lost, see "Back up and restore" in '
                    "docs/how-to-operate.md"
                )
                start = None
            if start is not None:
                logger.info("Starting the etcd member of %s to %s", self._name, action.value)
                self.wait_reason = None
                return start
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _select_action(self, is_data_corrupt: bool) -> StartAction:
        await fetch_statuses(self._peers)
        while names := self.list_joining_names():
            self.wait_reason = f"its member list is outdated, and {', '.join(names)} is joining"
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        await self.abandon_former_member()
        self._check_versions()
        statuses = self._get_all_statuses()
        replica_count = len(self._config.replicas)
        action = select_start_action(self._name, self.peer_url, statuses, replica_count)
        member = statuses[self._name].member
        if member and member.may_resume:
            if member.generation < get_known_generation(self._name, statuses):
                logger.warning("The disk of replica %s was rolled back", self._name)
                # The replica that knew this may be unreachable at the next start.
                await self._state_file.mark_stale()
            elif is_data_corrupt and self._client.is_available:
                return StartAction.REJOIN
        is_waiting = action in (StartAction.AWAIT_QUORUM, StartAction.DEFER)
        if is_waiting and (self._state_file.is_confirmed() or await self._commit_barrier()):
            return StartAction.RESUME
        return action

    async def _commit_barrier(self) -> bool:
        """Return True if a majority without this member has all that this one can have lost."""
        if self._client.is_available:
            with suppress(EtcdRequestError):
                await self._tail.commit_barrier()
                return True
        return False

    async def abandon_former_member(self) -> None:
        """Mark the data if the log has since been in an external etcd, which this disk missed."""
        if self._name in list_former_members(self._get_all_statuses()):
            await self._state_file.mark_abandoned()

    def _get_all_statuses(self) -> dict[str, ReplicaStatus]:
        return get_statuses(self._peers) | {self._name: self._get_status()}

    def list_joining_names(self) -> list[str]:
        """Return the replicas that need this one's member to stay stopped."""
        statuses = get_statuses(self._peers).items()
        return [name for name, status in statuses if self._name in status.outdated_names]

    def _describe_absent(self) -> str:
        names = [peer.name for peer in self._peers if peer.status is None]
        return f" (waiting for {', '.join(names)})" if names else ""

    def _check_versions(self) -> None:
        """A member that is two minor versions ahead makes the others panic when it connects."""
        members = {peer.name: peer.status.member for peer in self._peers if peer.status}
        members[self._name] = self._state_file.get_member_with_data()
        versions = {
            f"the etcd data of {name}": member.etcd_full_version or member.etcd_version or ()
            for name, member in members.items()
            if member and member.may_resume
        }
        for endpoint in self._client.endpoints[1:]:
            if status := endpoint.status:
                versions[f"etcd at {endpoint.address}"] = parse_etcd_version(status.version)
        check_version_skew(self._program, versions)

    async def _apply_action(self, action: StartAction) -> MemberStart | None:
        own_entry = f"{format_member_name(self._name)}={self.peer_url}"
        if reason := _WAIT_REASONS.get(action):
            self.wait_reason = reason.format(absent=self._describe_absent())
            return None
        learner_id = None
        if action is StartAction.RESUME:
            return MemberStart({"initial-cluster": own_entry, "initial-cluster-state": "existing"})
        if action is StartAction.BOOTSTRAP:
            flags = {"initial-cluster": own_entry, "initial-cluster-token": secrets.token_hex(16)}
        else:
            learner_id, initial_cluster = await self.membership.add_learner()
            await self._wait_for_member_lists(learner_id)
            flags = {"initial-cluster": initial_cluster, "initial-cluster-state": "existing"}
        # The old data is deleted only after a quorum has committed its member's removal.
        statuses = self._get_all_statuses().values()
        term = max(max(status.term, status.external_term) for status in statuses)
        await self._state_file.delete_data(term)
        return MemberStart(flags, learner_id)

    async def _wait_for_member_lists(self, member_id: int) -> None:
        """etcd takes its ID from the first member that answers, even if that one is cut off.

        Such a member would supply the removed voter's ID, so its replica is asked to stop it.
        """
        end_time = time.monotonic() + _JOIN_TIMEOUT_SECONDS
        while names := await list_outdated_replicas(self._config, member_id):
            if time.monotonic() > end_time:
                self.outdated_names = []
                raise EtcdRequestError(f"the etcd member list of {', '.join(names)} is outdated")
            endpoints = zip(self._peers, self._client.endpoints[1:], strict=True)
            cut_names = {peer.name for peer, endpoint in endpoints if endpoint.raft_term is None}
            self.outdated_names = sorted(cut_names.intersection(names).union(self.outdated_names))
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
