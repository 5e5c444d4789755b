"""Starts this replica's etcd member in a safe way, and restarts it when it exits."""

import asyncio
import logging
import math
import secrets
import shutil
import time
from collections.abc import Callable
from contextlib import suppress

from blindtune.concurrency import run_until_first_exit
from blindtune.store.config import ETCD_DIRECTORY_NAME, StoreConfig
from blindtune.store.etcd.client import EtcdClient, EtcdRequestError
from blindtune.store.etcd.member_state import MemberStateFile
from blindtune.store.etcd.membership import Membership, is_voter_everywhere, list_outdated_replicas
from blindtune.store.etcd.peers import Peer, ReplicaStatus, fetch_statuses
from blindtune.store.etcd.process import (
    EtcdProcess,
    build_etcd_command,
    check_version_skew,
    find_etcd_program,
    format_member_name,
    format_url,
    parse_etcd_version,
)
from blindtune.store.etcd.start_policy import (
    StartAction,
    get_known_generation,
    select_start_action,
)
from blindtune.store.etcd.tail import EtcdTail
from blindtune.store.interface import StorageError
from blindtune.store.restart_marker import RestartMarker

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.1
_GENERATION_INTERVAL_SECONDS = 0.5
_STABLE_RUN_SECONDS = 30.0
# The members that go first may be unable to form a quorum, as when one of them is a learner.
_DEFERRAL_TIMEOUT_SECONDS = 10.0
_JOIN_TIMEOUT_SECONDS = 10.0
_CONSECUTIVE_FAILURE_LIMIT = 6
# Failures of the environment. Any other repeated failure is attributed to the member's data.
_FATAL_MESSAGES = (
    "no space left on device",
    "disk quota exceeded",
    "file too large",
    "read-only file system",
    "address already in use",
    "cannot assign requested address",
    "flag provided but not defined",
    "permission denied",
    "too many open files",
    "cannot allocate memory",
    "is lower than determined cluster version",
)
_STALE_DATA_MESSAGES = ("Was the raft log corrupted, truncated, or lost", "permanently removed")
_WAIT_REASONS = {
    StartAction.AWAIT_FIRST_START: "a first start needs all replicas{absent}",
    StartAction.AWAIT_QUORUM: (
        "its disk may be an old copy, so it needs all replicas or a quorum of the others{absent}. "
        "If a replica is gone for good, see `blindtune log confirm --help`"
    ),
    StartAction.DEFER: "replicas with longer logs start first",
}


def _find_line(lines: list[str], messages: tuple[str, ...]) -> str | None:
    return next((line for line in lines if any(message in line for message in messages)), None)


class MemberSupervisor:
    """Owns `etcd/` in the data directory and the etcd child process.

    Attributes:
        wait_reason: Why the member is not running, or None if it is.
        outdated_names: See `ReplicaStatus`.
    """

    def __init__(
        self,
        config: StoreConfig,
        client: EtcdClient,
        tail: EtcdTail,
        peers: list[Peer],
        marker: RestartMarker,
        get_status: Callable[[], ReplicaStatus],
    ) -> None:
        self._config = config
        self._client = client
        self._tail = tail
        self._peers = peers
        self._marker = marker
        self._get_status = get_status
        self._program = find_etcd_program()
        self._name = config.replica_name
        self._peer_url = format_url(config.local_replica.host, config.local_replica.etcd_peer_port)
        self._membership = Membership(client, format_member_name(self._name), self._peer_url)
        self._failure_count = 0
        self._is_data_corrupt = False
        self._voter_id: int | None = None
        self._learner_id: int | None = None
        self._may_resume = False
        self._generation_lock = asyncio.Lock()
        self.outdated_names: list[str] = []
        self.state_file = MemberStateFile(config.data_directory / ETCD_DIRECTORY_NAME)
        self.process: EtcdProcess | None = None
        self.wait_reason: str | None = None

    @property
    def is_admitted(self) -> bool:
        """Whether the member may resume without the other replicas' help, unless it is stale."""
        return self.process is not None or self._marker.verified_index is not None

    async def supervise_member(self) -> None:
        """Run the member until this is cancelled. Raises StorageError if it cannot run."""
        while True:
            cluster_flags = await self._prepare_start()
            command = build_etcd_command(
                self._program, self._config, self.state_file.etcd_data_directory, cluster_flags
            )
            start_time = time.monotonic()
            self.process = EtcdProcess(command)
            try:
                await run_until_first_exit(self._watch_process(self.process), self._track_role())
                has_exited = not self.process.is_running
            finally:
                self.outdated_names = []
                exit_status, lines = await self.process.stop()
            if not has_exited:
                continue
            if time.monotonic() - start_time > _STABLE_RUN_SECONDS:
                # The output can have old warnings. A lasting cause recurs at the next start.
                self._failure_count = 0
                lines = [line for line in lines if not _find_line([line], _FATAL_MESSAGES)]
            await self._handle_exit(exit_status, lines)

    async def _watch_process(self, process: EtcdProcess) -> None:
        """Return once it has exited, or must stop."""
        while process.is_running and not self._list_joining_names():
            await self._advance_generation()
            await asyncio.sleep(_GENERATION_INTERVAL_SECONDS)

    async def _track_role(self) -> None:
        """Promote the member whenever it is a learner that has caught up. Return to discard it."""
        endpoint = self._client.endpoints[0]
        await endpoint.probe_member()  # The last status can be that of the previous process.
        while True:
            if self.state_file.get_member_with_data():
                self.outdated_names = []
            status = endpoint.status
            if status is not None and (member_id := status.header.member_id) != self._voter_id:
                if self._learner_id not in (None, member_id):
                    logger.warning("An outdated member gave the local one the ID %x", member_id)
                    return
                with suppress(EtcdRequestError):
                    if status.is_learner:
                        await self._promote_learner(member_id, status.raft_applied_index)
                    elif await is_voter_everywhere(self._client, member_id):
                        self._voter_id = member_id
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _promote_learner(self, member_id: int, applied_index: int) -> None:
        """A learner that resumed earlier might know no other member, nor learn of its removal."""
        if await self._membership.has_caught_up(member_id, applied_index):
            if not self._may_resume:
                self._may_resume = True
                await self._advance_generation()
            await self._membership.promote_learner(member_id)

    def describe_problem(self) -> str | None:
        """Return why the member has no vote. May be called from any thread."""
        status = self._client.endpoints[0].status
        if status is None:
            return f"its etcd member is not running: {self.wait_reason or 'it is starting'}"
        if status.header.member_id != self._voter_id:
            return "its etcd member is a learner, and has no vote yet"
        return None if status.leader else "its etcd member has no Raft leader"

    def record_peer_generations(self) -> None:
        self.state_file.record_generations(
            {
                peer.name: peer.status.member.generation
                for peer in self._peers
                if peer.status and peer.status.member
            }
        )

    async def _prepare_start(self) -> dict[str, str]:
        """Wait until the member may start, and return its `--initial-cluster*` flags."""
        deferral_time = math.inf
        while True:
            action = await self._select_action()
            is_deferred = action is StartAction.DEFER
            deferral_time = min(deferral_time, time.monotonic()) if is_deferred else math.inf
            if time.monotonic() > deferral_time + _DEFERRAL_TIMEOUT_SECONDS:
                action = StartAction.RESUME
            try:
                flags = await self._apply_action(action)
            except EtcdRequestError as error:
                self.wait_reason = (
                    f"it must rejoin, which needs a quorum of the others{self._describe_absent()}: "
                    f'{error}. If most disks are lost, see "Back up and restore" in '
                    "docs/how-to-operate.md"
                )
                flags = None
            if flags is not None:
                logger.info("Starting the etcd member of %s to %s", self._name, action.value)
                self.wait_reason, self._may_resume = None, action is not StartAction.REJOIN
                await self._advance_generation()
                return flags
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _select_action(self) -> StartAction:
        await fetch_statuses(self._peers)
        while names := self._list_joining_names():
            self.wait_reason = f"its member list is outdated, and {', '.join(names)} is joining"
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        self._check_versions()
        statuses = self._get_peer_statuses() | {self._name: self._get_status()}
        replica_count = len(self._config.replicas)
        action = select_start_action(self._name, self._peer_url, statuses, replica_count)
        member = statuses[self._name].member
        if member and member.may_resume:
            if member.generation < get_known_generation(self._name, statuses):
                logger.warning("The disk of replica %s was rolled back", self._name)
                # The replica that knew this may be unreachable at the next start.
                await self.state_file.mark_stale()
            elif self._is_data_corrupt and self._client.is_available:
                return StartAction.REJOIN
        is_waiting = action in (StartAction.AWAIT_QUORUM, StartAction.DEFER)
        if is_waiting and (self.state_file.is_confirmed() or await self._commit_barrier()):
            return StartAction.RESUME
        return action

    async def _commit_barrier(self) -> bool:
        """Return True if a majority without this member has all that this one can have lost."""
        if self._client.is_available:
            with suppress(EtcdRequestError):
                await self._tail.commit_barrier()
                return True
        return False

    def _get_peer_statuses(self) -> dict[str, ReplicaStatus]:
        return {peer.name: peer.status for peer in self._peers if peer.status}

    def _list_joining_names(self) -> list[str]:
        statuses = self._get_peer_statuses().items()
        return [name for name, status in statuses if self._name in status.outdated_names]

    def _describe_absent(self) -> str:
        names = [peer.name for peer in self._peers if peer.status is None]
        return f" (waiting for {', '.join(names)})" if names else ""

    def _check_versions(self) -> None:
        """A member that is two minor versions ahead makes the others panic when it connects."""
        members = {peer.name: peer.status.member for peer in self._peers if peer.status}
        members[self._name] = self.state_file.get_member_with_data()
        versions = {
            f"the etcd data of {name}": member.etcd_full_version or member.etcd_version or ()
            for name, member in members.items()
            if member and member.may_resume
        }
        for endpoint in self._client.endpoints[1:]:
            if status := endpoint.status:
                versions[f"etcd at {endpoint.address}"] = parse_etcd_version(status.version)
        check_version_skew(self._program, versions)

    async def _apply_action(self, action: StartAction) -> dict[str, str] | None:
        own_entry = f"{format_member_name(self._name)}={self._peer_url}"
        if reason := _WAIT_REASONS.get(action):
            self.wait_reason = reason.format(absent=self._describe_absent())
            return None
        self._learner_id = None
        if action is StartAction.RESUME:
            return {"initial-cluster": own_entry, "initial-cluster-state": "existing"}
        if action is StartAction.BOOTSTRAP:
            flags = {"initial-cluster": own_entry, "initial-cluster-token": secrets.token_hex(16)}
        else:
            self._learner_id, initial_cluster = await self._membership.add_learner()
            await self._wait_for_member_lists(self._learner_id)
            flags = {"initial-cluster": initial_cluster, "initial-cluster-state": "existing"}
        # The old data is deleted only after a quorum has committed its member's removal.
        await self.state_file.mark_stale()
        with suppress(FileNotFoundError):
            await asyncio.to_thread(shutil.rmtree, self.state_file.etcd_data_directory)
        return flags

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

    async def _advance_generation(self) -> None:
        async with self._generation_lock:
            self.record_peer_generations()
            known_generation = get_known_generation(self._name, self._get_peer_statuses())
            await self.state_file.advance_generation(
                self._peer_url, self._program.version, known_generation, self._may_resume
            )
            self._marker.record_generation(self.state_file.member.generation)

    async def _handle_exit(self, exit_status: int, lines: list[str]) -> None:
        self._is_data_corrupt = False
        if fatal_line := _find_line(lines, _FATAL_MESSAGES):
            raise StorageError(f"The etcd member of {self._name} cannot run: {fatal_line}")
        if exit_status < 0:
            logger.warning("Signal %d ended the etcd member of %s", -exit_status, self._name)
            return
        self._failure_count += 1
        stale_line = _find_line(lines, _STALE_DATA_MESSAGES)
        last_error = _find_line(lines, ("panic", "fatal"))
        error_lines = lines[lines.index(last_error) :] if last_error else lines[-1:]
        self._is_data_corrupt = self._failure_count > 1
        cause = stale_line or "".join(error_lines[:1])
        message = f"The etcd member of {self._name} exited with status {exit_status}: {cause}"
        if stale_line:
            await self.state_file.mark_stale()
        if self._failure_count >= _CONSECUTIVE_FAILURE_LIMIT:
            raise StorageError(message)
        logger.warning("%s", message)
