"""Starts this replica's etcd member in a safe way, and restarts it when it exits."""

import asyncio
import logging
import secrets
import shutil
import time
from contextlib import suppress

from blindtune.store.config import ETCD_DIRECTORY_NAME, StoreConfig
from blindtune.store.etcd.client import EtcdClient, EtcdRequestError
from blindtune.store.etcd.member_state import MemberStateFile
from blindtune.store.etcd.membership import Membership, is_voter_everywhere
from blindtune.store.etcd.peers import Peer, fetch_statuses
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
from blindtune.store.interface import StorageError

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.1
_GENERATION_INTERVAL_SECONDS = 0.5
_STABLE_RUN_SECONDS = 30.0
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


def _find_line(lines: list[str], messages: tuple[str, ...]) -> str | None:
    return next((line for line in lines if any(message in line for message in messages)), None)


class MemberSupervisor:
    """Owns `etcd/` in the data directory and the etcd child process.

    Attributes:
        wait_reason: Why the member is not running, or None if it is.
    """

    def __init__(self, config: StoreConfig, client: EtcdClient, peers: list[Peer]) -> None:
        self._config = config
        self._client = client
        self._peers = peers
        self._program = find_etcd_program()
        self._name = config.replica_name
        self._peer_url = format_url(config.local_replica.host, config.local_replica.etcd_peer_port)
        self._membership = Membership(client, format_member_name(self._name), self._peer_url)
        self._failure_count = 0
        self._is_data_corrupt = self._is_discarded = False
        self._voter_id: int | None = None
        self.state_file = MemberStateFile(config.data_directory / ETCD_DIRECTORY_NAME)
        self.process: EtcdProcess | None = None
        self.wait_reason: str | None = None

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
                while self.process.is_running and not self._is_discarded:
                    await self._advance_generation()
                    await asyncio.sleep(_GENERATION_INTERVAL_SECONDS)
            finally:
                exit_status, lines = await self.process.stop()
            if self._is_discarded:
                await self.state_file.mark_stale()
                self._is_discarded = False
                continue
            if time.monotonic() - start_time > _STABLE_RUN_SECONDS:
                # The output can have old warnings. A lasting cause recurs at the next start.
                self._failure_count = 0
                lines = [line for line in lines if not _find_line([line], _FATAL_MESSAGES)]
            await self._handle_exit(exit_status, lines)

    async def discard_member(self) -> None:
        """Return once the member has stopped. It then rejoins without its data."""
        self._is_discarded = True
        while self.process and self.process.is_running and self._is_discarded:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def promote_learner(self) -> None:
        """Promote the member whenever it is a learner that has caught up. Runs until cancelled."""
        while True:
            status = self._client.endpoints[0].status
            if status is not None and (member_id := status.header.member_id) != self._voter_id:
                with suppress(EtcdRequestError):
                    if status.is_learner:
                        applied_index = status.raft_applied_index
                        await self._membership.promote_if_caught_up(member_id, applied_index)
                    elif await is_voter_everywhere(self._client, member_id):
                        self._voter_id = member_id
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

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
        while True:
            action = await self._select_action()
            try:
                flags = await self._apply_action(action)
            except EtcdRequestError as error:
                self.wait_reason = f"it must rejoin, which needs a quorum of the others: {error}"
                flags = None
            if flags is not None:
                logger.info("Starting the etcd member of %s to %s", self._name, action.value)
                self.wait_reason = None
                await self._advance_generation()
                return flags
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _select_action(self) -> StartAction:
        statuses = await fetch_statuses(self._peers)
        self._check_versions()
        names = [replica.name for replica in self._config.replicas]
        member = self.state_file.get_member_with_data()
        action = select_start_action(self._name, names, self._peer_url, member, statuses)
        if member and member.may_resume:
            if member.generation < get_known_generation(self._name, statuses):
                logger.warning("The disk of replica %s was rolled back", self._name)
                # The replica that knew this may be unreachable at the next start.
                await self.state_file.mark_stale()
            elif self._is_data_corrupt and self._client.is_available:
                return StartAction.REJOIN
        return action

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
        if action is StartAction.WAIT:
            self.wait_reason = "a first start needs all replicas, and a restart needs a majority"
            return None
        if action is StartAction.RESUME:
            return {"initial-cluster": own_entry, "initial-cluster-state": "existing"}
        if action is StartAction.BOOTSTRAP:
            flags = {"initial-cluster": own_entry, "initial-cluster-token": secrets.token_hex(16)}
        else:
            initial_cluster = await self._membership.add_learner()
            flags = {"initial-cluster": initial_cluster, "initial-cluster-state": "existing"}
        # The old data is deleted only after a quorum has committed its member's removal.
        await self.state_file.mark_stale()
        with suppress(FileNotFoundError):
            await asyncio.to_thread(shutil.rmtree, self.state_file.etcd_data_directory)
        return flags

    async def _advance_generation(self) -> None:
        self.record_peer_generations()
        statuses = [peer.status for peer in self._peers if peer.status]
        known_generation = get_known_generation(self._name, statuses)
        await self.state_file.advance_generation(
            self._peer_url, self._program.version, known_generation
        )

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
