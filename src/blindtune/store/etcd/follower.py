"""Copies committed entries from etcd, or from another replica's archive, to this replica."""

import asyncio
from collections.abc import Awaitable, Callable

from blindtune.store.change_signal import ChangeSignal
from blindtune.store.etcd.client import RETRY_INTERVAL_SECONDS, EtcdRequestError
from blindtune.store.etcd.committed_log import CommittedLog
from blindtune.store.etcd.election import Election
from blindtune.store.etcd.peers import Peer
from blindtune.store.etcd.tail import EtcdTail, Head
from blindtune.store.interface import LogEntry, StorageError
from blindtune.store.log_file import find_chain_break

# Polling needs no watch, which can stall silently, and doubles as the heartbeat detector.
_POLL_INTERVAL_SECONDS, _URGENT_POLL_INTERVAL_SECONDS = 0.1, 0.03


class Follower:
    """Runs whenever this replica does not lead. A leader adds its own appends to the log."""

    def __init__(
        self,
        tail: EtcdTail,
        log: CommittedLog,
        election: Election,
        peers: list[Peer],
        signal: ChangeSignal,
        initialize_tail: Callable[[], Awaitable[None]],
    ) -> None:
        self._tail = tail
        self._log = log
        self._election = election
        self._peers = peers
        self._signal = signal
        self._initialize_tail = initialize_tail

    async def follow_log(self) -> None:
        """Runs until it is cancelled. Raises StorageError if the archive contradicts etcd."""
        while True:
            await self._signal.wait_until(lambda: self._election.own_record is None)
            await self._log.wait_for_capacity()
            try:
                if not await self._copy_page():
                    is_late = self._election.is_heartbeat_late()
                    await asyncio.sleep(
                        _URGENT_POLL_INTERVAL_SECONDS if is_late else _POLL_INTERVAL_SECONDS
                    )
            except EtcdRequestError:
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _copy_page(self) -> bool:
        """Copy the next entries. Return True if more can be copied at once."""
        local_head = self._log.head
        state, entries = await self._tail.read_tail(local_head.index)
        if state is not None and state.head.index < local_head.index:
            # Either this member lags or etcd has lost entries. A linearizable read tells which.
            state, entries = await self._tail.read_tail(local_head.index, serializable=False)
        if state is None:
            await self._initialize_tail()
            return False
        if state.head.index <= local_head.index and state.head != local_head:
            raise self._create_divergence_error(local_head, f"etcd, at index {state.head.index}")
        source = "etcd"
        if not entries and state.head.index > local_head.index:
            source, entries = await self._fetch_archived_entries(local_head.index)
        if entries and (
            entries[0].index != local_head.index + 1
            or find_chain_break(local_head.entry_hash, entries) is not None
        ):
            raise self._create_divergence_error(local_head, source)
        self._log.add_entries(entries)
        self._election.observe_state(state)
        return bool(entries) and self._log.head.index < state.head.index

    async def _fetch_archived_entries(self, after_index: int) -> tuple[str, list[LogEntry]]:
        # The leader is asked last, to keep the load off it.
        leader_name = self._election.get_leader_name()
        for peer in sorted(self._peers, key=lambda peer: peer.name == leader_name):
            has_entries = peer.status and peer.status.archive_head.index > after_index
            if has_entries and (entries := await peer.fetch_entries(after_index)):
                return f"replica {peer.name}", entries
        return "", []

    def _create_divergence_error(self, local_head: Head, source: str) -> StorageError:
        return StorageError(
            f"The log in {source} does not continue {self._log.archive.path}, which ends at index "
            f"{local_head.index}. One of them is corrupt, has lost entries or belongs to another "
            "cluster. Keep both, and see docs/explanation-replication.md."
        )
