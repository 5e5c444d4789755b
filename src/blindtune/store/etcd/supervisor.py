"""Runs this replica's etcd member, promotes it, and restarts it when it exits."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress

from blindtune.concurrency import run_until_first_exit
from blindtune.store.config import ETCD_DIRECTORY_NAME, StoreConfig
from blindtune.store.etcd.client import EtcdClient, EtcdRequestError
from blindtune.store.etcd.member_state import MemberStateFile
from blindtune.store.etcd.membership import is_voter_everywhere
from blindtune.store.etcd.messages import MOVE_LEADER
from blindtune.store.etcd.peers import Peer, ReplicaStatus, get_statuses
from blindtune.store.etcd.process import EtcdProcess, build_etcd_command, find_etcd_program
from blindtune.store.etcd.raft_timing import MAX_FAST_SYNC_SECONDS, RaftTiming
from blindtune.store.etcd.start_policy import get_known_generation
from blindtune.store.etcd.starter import MemberStarter
from blindtune.store.etcd.tail import EtcdTail
from blindtune.store.interface import StorageError
from blindtune.store.restart_marker import RestartMarker

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.1
_GENERATION_INTERVAL_SECONDS = 0.5
_STABLE_RUN_SECONDS = 30.0
# In this time, the replicas learn of each other's pending restarts.
_RESTART_DELAY_SECONDS = 2.0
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
    """Owns `etcd/` in the data directory and the etcd child process."""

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
        self._peers = peers
        self._marker = marker
        self._program = find_etcd_program()
        self._name = config.replica_name
        self._failure_count = 0
        self._is_data_corrupt = False
        self._voter_id: int | None = None
        self._may_resume = False
        self._generation_lock = asyncio.Lock()
        self.state_file = MemberStateFile(config.data_directory / ETCD_DIRECTORY_NAME)
        self.process: EtcdProcess | None = None
        self.timing = RaftTiming(config.quorum_size)
        self.has_pending_restart = False
        self.starter = MemberStarter(
            config, self._program, client, tail, peers, self.state_file, get_status
        )

    @property
    def is_admitted(self) -> bool:
        """Whether the member may resume without the other replicas' help, unless it is stale."""
        return self.process is not None or self._marker.verified_index is not None

    @property
    def sync_seconds(self) -> float:
        """The duration of a sync, or 0 while the member cannot be part of a quorum."""
        return 0.0 if self.starter.wait_reason else self.timing.sync_seconds

    async def supervise_member(self) -> None:
        """Run the member until this is cancelled. Raises StorageError if it cannot run."""
        while True:
            cluster_flags, learner_id = await self.starter.prepare_start(self._is_data_corrupt)
            self._may_resume = learner_id is None
            await self._advance_generation()
            if self.state_file.sync_seconds > MAX_FAST_SYNC_SECONDS:
                await self._advance_generation()  # A second sample tells a slow disk from a stall.
            if self.state_file.member.is_abandoned:
                continue
            self._update_timing()
            timeout = self.timing.member_timeout = self.timing.required_timeout
            command = build_etcd_command(
                self._program,
                self._config,
                self.state_file.etcd_data_directory,
                cluster_flags,
                timeout,
            )
            start_time = time.monotonic()
            self.process = EtcdProcess(command)
            try:
                await run_until_first_exit(
                    self._watch_process(self.process),
                    self._track_role(learner_id),
                    self._watch_timing(),
                    self._transfer_raft_leadership(),
                )
                has_exited = not self.process.is_running
            finally:
                self.starter.outdated_names = []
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
        while process.is_running and not self.starter.list_joining_names():
            await self._advance_generation()
            if self.state_file.member.is_abandoned:
                return
            await asyncio.sleep(_GENERATION_INTERVAL_SECONDS)

    async def _watch_timing(self) -> None:
        """Return once the member needs another election timeout, which only a start can set."""
        endpoint, pending_time = self._client.endpoints[0], math.inf
        await endpoint.probe_member()  # The last status can be that of the previous process.
        leader_time = time.monotonic()
        while True:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            self._update_timing()
            has_leader, now = endpoint.raft_term is not None, time.monotonic()
            leader_time = now if has_leader else leader_time
            needs_restart = self.timing.needs_restart(None if has_leader else now - leader_time)
            # The last restart is pending until the member has a leader: probes can miss its stop.
            if needs_restart or has_leader:
                self.has_pending_restart = needs_restart
            pending_time = min(pending_time, now) if needs_restart else math.inf
            is_next = now > pending_time + _RESTART_DELAY_SECONDS and self._is_next_to_restart()
            if needs_restart and (is_next or not has_leader):
                logger.warning(
                    "Restarting the etcd member of %s with an election timeout of %g s, which "
                    "follows the disks of a majority. A local sync takes %.2f s",
                    *(self._name, self.timing.required_timeout, self.timing.sync_seconds),
                )
                return

    async def _transfer_raft_leadership(self) -> None:
        """Keep a member that is slower than a quorum from leading Raft. Runs until it is cancelled.

        The others cannot depose it while one of them has a long election timeout. Such a member
        rarely answers a probe in time, so the request is sent whether or not it leads.
        """
        timing, local_endpoint = self.timing, self._client.endpoints[0]
        while True:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            successors = [
                endpoint.status
                for peer, endpoint in zip(self._peers, self._client.endpoints[1:], strict=True)
                if endpoint.status and endpoint.raft_term is not None
                if peer.status and peer.status.sync_seconds <= timing.quorum_sync_seconds
            ]
            if successors and timing.is_slower_than_quorum:
                successor = max(successors, key=lambda status: status.raft_applied_index)
                request = MOVE_LEADER.request_class(id=successor.header.member_id)
                with suppress(EtcdRequestError):
                    await local_endpoint.send_request(MOVE_LEADER, request, _POLL_INTERVAL_SECONDS)

    def _is_next_to_restart(self) -> bool:
        """Members that have a Raft leader restart one at a time, in the order of their names."""
        return not any(
            endpoint.raft_term is None or (status.has_pending_restart and peer.name < self._name)
            for peer, endpoint in zip(self._peers, self._client.endpoints[1:], strict=True)
            if (status := peer.status)
        )

    def _update_timing(self) -> None:
        statuses = get_statuses(self._peers).values()
        self.timing.update_requirement(
            (status.sync_seconds for status in statuses if status.sync_seconds), time.monotonic()
        )
        self._client.extend_timeouts(self.timing.extra_seconds)

    async def _track_role(self, learner_id: int | None) -> None:
        """Promote the member whenever it is a learner that has caught up. Return to discard it."""
        endpoint = self._client.endpoints[0]
        await endpoint.probe_member()  # The last status can be that of the previous process.
        while True:
            if self.state_file.get_member_with_data():
                self.starter.outdated_names = []
            status = endpoint.status
            if status is not None and (member_id := status.header.member_id) != self._voter_id:
                if learner_id not in (None, member_id):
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
        if await self.starter.membership.has_caught_up(member_id, applied_index):
            if not self._may_resume:
                self._may_resume = True
                await self._advance_generation()
            await self.starter.membership.promote_learner(member_id)

    def describe_problem(self) -> str | None:
        """Return why the member has no vote. May be called from any thread."""
        status = self._client.endpoints[0].status
        if status is None and self.process and self.process.is_running:
            return (
                "its etcd member is starting or does not respond, and the last sync of its disk "
                f"took {self.state_file.sync_seconds:.2f} s"
            )
        if status is None:
            return f"its etcd member is not running: {self.starter.wait_reason or 'it is starting'}"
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

    async def _advance_generation(self) -> None:
        async with self._generation_lock:
            await self.starter.abandon_former_member()
            self.record_peer_generations()
            known_generation = get_known_generation(self._name, get_statuses(self._peers))
            await self.state_file.advance_generation(
                self.starter.peer_url, self._program.version, known_generation, self._may_resume
            )
            self.timing.record_sync(self.state_file.sync_seconds)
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
