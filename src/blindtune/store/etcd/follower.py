"""Copies committed entries from etcd, or from another replica's archive, to this replica."""

import asyncio

from blindtune.store.change_signal import ChangeSignal
from blindtune.store.etcd.client import RETRY_INTERVAL_SECONDS, EtcdRequestError
from blindtune.store.etcd.committed_log import CommittedLog
from blindtune.store.etcd.election import Election
from blindtune.store.etcd.peers import Peer, fetch_next_page, fetch_statuses
from blindtune.store.etcd.tail import EtcdTail
from blindtune.store.etcd.tail_adoption import TailAdoption
from blindtune.store.interface import StorageError
from blindtune.store.log_file import continues_chain

# Polling needs no watch, which can stall silently, and doubles as the heartbeat detector.
_POLL_INTERVAL_SECONDS, _URGENT_POLL_INTERVAL_SECONDS = 0.1, 0.03
_MIN_RETRY_DELAY_SECONDS = 0.001


class Follower:
    """Runs whenever this replica does not lead. A leader adds its own appends to the log."""

    def __init__(
        self,
        tail: EtcdTail,
        log: CommittedLog,
        election: Election,
        peers: list[Peer],
        signal: ChangeSignal,
        adoption: TailAdoption,
    ) -> None:
        self._tail = tail
        self._log = log
        self._election = election
        self._peers = peers
        self._signal = signal
        self._adoption = adoption
        self._retry_delay = _MIN_RETRY_DELAY_SECONDS

    async def follow_log(self) -> None:
        """Runs until it is cancelled. Raises StorageError if the archive contradicts etcd."""
        while True:
            await self._signal.wait_until(lambda: self._election.own_record is None)
            await self._signal.wait_until(self._log.has_capacity)
            try:
                if not await self._copy_page():
                    await self._wait_for_next_poll()
            except EtcdRequestError:
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _wait_for_next_poll(self) -> None:
        """Return early for an entry that the leader awaits. This member may not yet have it."""
        log, is_late = self._log, self._election.is_heartbeat_late()
        interval = _URGENT_POLL_INTERVAL_SECONDS if is_late else _POLL_INTERVAL_SECONDS
        if log.awaited_index > log.head.index:
            await asyncio.sleep(self._retry_delay)
            self._retry_delay = min(2 * self._retry_delay, interval)
        else:
            await self._signal.wait_until(lambda: log.awaited_index > log.head.index, interval)

    async def _copy_page(self) -> bool:
        """Copy the next entries. Return True if more can be copied at once."""
        if not await self._adoption.try_adoption():
            return False
        local_head = self._log.head
        state, entries = await self._tail.read_tail(local_head.index)
        if state and (
            state.head.index < local_head.index
            or state.leader.term < self._log.term
            or self._election.may_be_stale(state)
        ):
            # A linearizable read tells whether this member lags. A hung member does not answer
            # it, so the client penalizes that endpoint.
            state, entries = await self._tail.read_tail(local_head.index, serializable=False)
        if state is None:
            await self._adoption.initialize_tail(None)
        if state is None or self._adoption.describe_problem():
            return False
        if state.head.index <= local_head.index and state.head != local_head:
            raise self._log.create_divergence_error(f"etcd, at index {state.head.index}")
        if not continues_chain(local_head.index, local_head.entry_hash, entries):
            raise self._log.create_divergence_error("etcd")
        if not entries and state.head.index > local_head.index:
            # The leader is asked last, to keep the load off it.
            leader_name = self._election.get_leader_name()
            peers = sorted(self._peers, key=lambda peer: peer.name == leader_name)
            entries = await fetch_next_page(peers, local_head)
            if not entries:
                await self._require_archived_entry(local_head.index + 1)
        if entries:
            self._retry_delay = _MIN_RETRY_DELAY_SECONDS
        self._log.add_entries(entries)
        self._election.observe_state(state)
        return bool(entries) and self._log.head.index < state.head.index

    async def _require_archived_entry(self, index: int) -> None:
        statuses = await fetch_statuses(self._peers)
        lacking_count = sum(status.archive_head.index < index for status in statuses)
        if lacking_count == len(self._peers) and self._log.head.index < index:
            raise StorageError(
                f"etcd has committed log entry {index}, but neither etcd nor any replica has it. "
                "Restore a backup; with an external etcd, also give all replicas a new "
                "--etcd-key-prefix."
            )
