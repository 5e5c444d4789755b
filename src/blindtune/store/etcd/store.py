"""The log store of one of several replicas. It assembles the parts and runs their tasks."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import AsyncExitStack, suppress
from functools import partial
from typing import Any

from blindtune.clocks import read_clocks
from blindtune.store.change_signal import ChangeSignal
from blindtune.store.config import ETCD_DIRECTORY_NAME, StoreConfig
from blindtune.store.etcd.archive_quorum import ArchiveQuorum
from blindtune.store.etcd.channels import TlsIdentity
from blindtune.store.etcd.client import (
    RETRY_INTERVAL_SECONDS,
    EtcdClient,
    EtcdRequestError,
    create_endpoints,
)
from blindtune.store.etcd.committed_log import CommittedLog
from blindtune.store.etcd.comparison import LogComparison
from blindtune.store.etcd.damage import DamageHandler
from blindtune.store.etcd.election import Election
from blindtune.store.etcd.follower import Follower
from blindtune.store.etcd.member_state import STATE_FILE_NAME, MemberStateFile
from blindtune.store.etcd.peers import (
    ReplicaStatus,
    create_peers,
    start_peer_server,
)
from blindtune.store.etcd.space import SpaceReclaimer
from blindtune.store.etcd.supervisor import MemberSupervisor
from blindtune.store.etcd.tail import EtcdTail, Head, LeaderRecord, split_into_batches
from blindtune.store.etcd.tail_adoption import TailAdoption
from blindtune.store.etcd.verification import DiskVerification
from blindtune.store.interface import LeadershipLostError, StorageError
from blindtune.store.local_log import LocalLog
from blindtune.store.log_file import EXTERNAL_TERM_COUNTER, TERM_COUNTER, chain_payloads

logger = logging.getLogger(__name__)

TRIM_INTERVAL_SECONDS = 3.0
_REPORT_INTERVAL_SECONDS = 10.0
_CLOSE_STEP_TIMEOUT_SECONDS = 0.5
_ISOLATION_TIMEOUT_SECONDS = 1.5


class EtcdStore:
    """Must be used from one event loop. ThreadedEtcdStore adapts it to LogStore."""

    def __init__(self, config: StoreConfig) -> None:
        self._config = config
        self._resources = AsyncExitStack()
        self._tasks: list[asyncio.Task[None]] = []
        self._is_stopped = False
        self._append_lock = asyncio.Lock()
        self.signal = ChangeSignal()
        self.supervisor: MemberSupervisor | None = None
        self.request_handler: Callable[[bytes], Awaitable[bytes]] | None = None

    async def open(self) -> None:
        config = self._config
        async with AsyncExitStack() as resources:
            archive = LocalLog(config.log_path)
            resources.push_async_callback(archive.close)
            await archive.open()
            self.log = CommittedLog(archive, await archive.read_counter(TERM_COUNTER), self.signal)
            identity = TlsIdentity.load_files(
                config.ca_path, config.certificate_path, config.key_path
            )
            self.client = EtcdClient(create_endpoints(config))
            resources.push_async_callback(self.client.close)
            self.peers = create_peers(config, identity)
            for peer in self.peers:
                resources.push_async_callback(peer.channel.close, None)
            self.tail = EtcdTail(self.client, config.etcd_key_prefix)
            self.verification = DiskVerification(config, self.log, self.peers, self._get_status)
            self._adoption = TailAdoption(
                config,
                self.client,
                self.tail,
                self.log,
                self.peers,
                self._get_status,
                self.verification.revoke_verification,
            )
            await self._adoption.load_digest()
            self._archives = ArchiveQuorum(
                self.log, self.client, self.peers, config.quorum_size, self.signal
            )
            self._external_term = await archive.read_counter(EXTERNAL_TERM_COUNTER)
            self._reclaimer = SpaceReclaimer(self.client)
            self._logs = LogComparison(self.log, self.peers, config.quorum_size)
            self.damage_handler = DamageHandler(
                config, self.client, self.log, self.peers, self._logs, self.signal
            )
            self.election = Election(
                config.replica_name,
                self.tail,
                self.log,
                self.peers,
                self.signal,
                self._describe_conflict,
            )
            if not config.etcd_endpoints:
                self.supervisor = MemberSupervisor(
                    config, self.client, self.tail, self.peers, archive.marker, self._get_status
                )
            await archive.open_marker(
                self.supervisor.state_file.member.generation if self.supervisor else 0
            )
            server = await start_peer_server(
                config, identity, self.log, self._get_status, self._answer_request
            )
            resources.push_async_callback(server.stop, None)
            self._resources = resources.pop_all()
        self._start_tasks()

    async def close(self) -> None:
        if self._tasks:
            with suppress(StorageError):
                await self.election.resign_term(_CLOSE_STEP_TIMEOUT_SECONDS)
                await self.log.wait_until_archived(_CLOSE_STEP_TIMEOUT_SECONDS)
            self._stop_with_error(StorageError("The log store is closed"))
            await asyncio.wait(self._tasks)
            self._tasks = []
        await self._resources.aclose()

    async def confirm_leadership(self, term: int) -> None:
        record = self._get_own_record(term)
        await self._repeat_fenced(record, partial(self.tail.confirm_leader, record))
        await self._archives.wait_for_entry(
            self.log.head.index, partial(self._get_own_record, term)
        )

    async def append(self, term: int, first_index: int, payloads: Sequence[bytes]) -> None:
        async with self._append_lock:
            await self.signal.wait_until(
                lambda: self.log.has_capacity() or self.election.leading_term != term
            )
            record, head = self._get_own_record(term), self.log.head
            if first_index != head.index + 1:
                reason = f"first_index is {first_index}, expected {head.index + 1}"
                self.election.end_term(reason)
                raise LeadershipLostError(reason)
            for batch in split_into_batches(chain_payloads(head.entry_hash, first_index, payloads)):
                await self._repeat_fenced(
                    record, partial(self.tail.append_batch, record, head, batch)
                )
                self.election.record_write()
                self.log.add_entries(batch)
                head = Head(batch[-1].index, batch[-1].entry_hash)
                self.verification.checked_term = term
        await self._archives.wait_for_entry(head.index, partial(self._get_own_record, term))

    def _get_own_record(self, term: int) -> LeaderRecord:
        record = self.election.own_record
        if record is None or record.term != term:
            raise LeadershipLostError(f"This replica does not lead term {term}")
        return record

    async def _repeat_fenced(
        self, record: LeaderRecord, send_request: Callable[[], Awaitable[bool]]
    ) -> None:
        """Repeat a request until it succeeds. A result of False means that `record` is fenced."""
        while self.election.own_record == record:
            try:
                if await send_request():
                    return
                self.election.end_term("another replica leads", record)
            except EtcdRequestError as error:
                logger.info("Retrying a request of term %d: %s", record.term, error)
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            except StorageError as error:
                self._stop_with_error(error)
                raise
        self.signal.raise_if_failed()
        raise LeadershipLostError(f"Term {record.term} ended during the request")

    def describe_problem(self) -> str | None:
        """May be called from any thread."""
        if stall := self.log.archive.describe_stall():  # It also blocks the member.
            return stall
        if self.supervisor is not None and (problem := self.supervisor.describe_problem()):
            return problem
        if not self.client.is_available:
            return f"etcd is unavailable: {self.client.describe_endpoints()}"
        if time.monotonic() < self.client.no_space_time + TRIM_INTERVAL_SECONDS:
            return "etcd has exceeded its space quota, and has raised a NOSPACE alarm"
        return self.damage_handler.describe_problem() or self.election.describe_problem()

    def _describe_conflict(self) -> str | None:
        """Return why the other replicas rule out a term of this one."""
        tail_id, quorum_size = self._adoption.get_tail_id(), self._config.quorum_size
        tail_ids = [status.tail_id for peer in self.peers if (status := peer.status)]
        other_ids = set(tail_ids) - {tail_id, None}
        if tail_id and other_ids and 1 + tail_ids.count(tail_id) < quorum_size:
            return (
                f"it uses the etcd cluster and key prefix {tail_id}, but another replica uses "
                f"{other_ids.pop()}"
            )
        # An external etcd accepts the heartbeats of a leader that is cut off from everything else.
        expiry_time = time.monotonic() - _ISOLATION_TIMEOUT_SECONDS
        peer_count = sum(bool(peer.status) or peer.status_time > expiry_time for peer in self.peers)
        if not self.supervisor and not self.election.priority and 1 + peer_count < quorum_size:
            return "it reaches neither a majority of the replicas nor K sites"
        return self._adoption.describe_problem() or self._logs.describe_problem()

    async def _mark_member_abandoned(self) -> None:
        """After a return from an external etcd, the others would wait for this member's quorum."""
        await self.signal.wait_until(self.election.get_leader_name)
        await self.log.archive.write_counter(EXTERNAL_TERM_COUNTER, self.log.term)
        directory = self._config.data_directory / ETCD_DIRECTORY_NAME
        if (directory / STATE_FILE_NAME).exists():
            await MemberStateFile(directory).mark_abandoned()

    def _get_status(self) -> ReplicaStatus:
        member, known_generations = None, {}
        if self.supervisor is not None:
            self.supervisor.record_peer_generations()
            member = self.supervisor.state_file.get_member_with_data()
            known_generations = self.supervisor.state_file.known_generations
        archive_head = Head(self.log.archive.last_index, self.log.archive.last_hash)
        can_lead = self.client.is_available and not self.election.describe_problem()
        return ReplicaStatus(
            archive_head,
            self.log.term,
            self.election.leading_term,
            member,
            known_generations,
            priority=self.election.priority if can_lead else 0,
            is_priority_stale=self.election.is_priority_stale,
            stall_seconds=time.monotonic() - self.election.caller_time,
            has_archive_problem=bool(self.log.damage or self.log.archive.describe_stall()),
            tail_id=self._adoption.get_tail_id(),
            tail_digest=self._adoption.stored_digest,
            peer_priorities=self.election.get_peer_priorities(),
            is_disk_verified=self.log.archive.marker.verified_index is not None,
            has_checked=self.election.leading_term == self.verification.checked_term,
            is_member_admitted=bool(self.supervisor and self.supervisor.is_admitted),
            outdated_names=self.supervisor.starter.outdated_names if self.supervisor else [],
            clocks=read_clocks(),
            synced_index=self.log.archive.initial_synced_index,
            external_term=self._external_term,
            sync_seconds=self.supervisor.sync_seconds if self.supervisor else 0.0,
            has_pending_restart=bool(self.supervisor and self.supervisor.has_pending_restart),
        )

    async def _answer_request(self, request: bytes) -> bytes:
        return await self.request_handler(request) if self.request_handler else b""

    async def _trim_tail(self) -> None:
        """As the leader, delete the entries that a majority had archived one interval ago.

        The delay lets a healthy follower read every entry from etcd. An etcd that is out of space
        elects no leader, so any replica whose request it refused frees the space.
        """
        previous_index = 0
        while True:
            start_time = time.monotonic()
            # A compaction blocks etcd's requests for several syncs.
            await asyncio.sleep(TRIM_INTERVAL_SECONDS + 8 * self.client.extra_seconds)
            statuses = [self._get_status(), *(peer.status for peer in self.peers)]
            indices = sorted(status.archive_head.index if status else 0 for status in statuses)
            archived_index = indices[-self._config.quorum_size]
            last_index = min(previous_index, archived_index)
            with suppress(EtcdRequestError):
                if self.client.no_space_time > start_time:
                    await self._reclaimer.clear_alarms(await self.tail.trim_entries(last_index))
                elif self.election.own_record:
                    await self._reclaimer.compact_history(await self.tail.trim_entries(last_index))
            previous_index = archived_index

    async def _report_problems(self) -> None:
        while True:
            await asyncio.sleep(_REPORT_INTERVAL_SECONDS)
            for peer in self.peers:
                if peer.status is None:
                    logger.warning("Replica %s does not respond: %s", peer.name, peer.last_error)
            if problem := self.describe_problem():
                logger.warning("This replica is not ready: %s", problem)

    def _start_tasks(self) -> None:
        follower = Follower(
            self.tail,
            self.log,
            self.election,
            self.peers,
            self.signal,
            self._adoption,
        )
        coroutines: list[Coroutine[Any, Any, None]] = [
            *(self.client.probe_endpoint(endpoint) for endpoint in self.client.endpoints),
            *(peer.poll_status(self.election.is_heartbeat_late) for peer in self.peers),
            *map(self._logs.compare_logs, self.peers),
            *map(self._archives.request_entries, self.peers),
            self.log.archive_entries(),
            self.damage_handler.scrub_archive(),
            self.damage_handler.request_repair(),
            self.election.send_heartbeats(),
            follower.follow_log(),
            self._trim_tail(),
            self._report_problems(),
            self.verification.verify_disk(
                lambda: not (self.supervisor and self.supervisor.describe_problem()),
                self._adoption.follows_tail,
            ),
        ]
        if self.supervisor is not None:
            coroutines.append(self.supervisor.supervise_member())
        else:
            coroutines.append(self._mark_member_abandoned())
        self._tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
        for task in self._tasks:
            task.add_done_callback(self._handle_task_exit)

    def _handle_task_exit(self, task: asyncio.Task[None]) -> None:
        error = None if task.cancelled() else task.exception()
        if isinstance(error, StorageError):
            self._stop_with_error(error)
        elif error is not None:
            logger.error("A task of the log store failed", exc_info=error)
            self._stop_with_error(StorageError(f"The log store failed: {error!r}"))

    def _stop_with_error(self, error: StorageError) -> None:
        if self._is_stopped:
            return  # A second cancellation would interrupt the tasks' cleanup.
        self._is_stopped = True
        self.signal.set_error(error)
        self.election.end_term(str(error))
        for task in self._tasks:
            task.cancel()
