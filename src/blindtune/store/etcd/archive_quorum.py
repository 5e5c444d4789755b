"""Tells the leader when the archives have an entry, so that it outlasts a move to another etcd.

Another etcd continues the longest archive, and any minority of the disks may be lost by then.
"""

import asyncio
import time
from collections.abc import Callable

from blindtune.store.change_signal import ChangeSignal
from blindtune.store.etcd.client import RETRY_INTERVAL_SECONDS, EtcdClient
from blindtune.store.etcd.committed_log import CommittedLog
from blindtune.store.etcd.peers import Peer

ARCHIVE_TIMEOUT_SECONDS = 2.0


class ArchiveQuorum:
    """etcd has a majority's copy, so a replica that is down or far behind must not stop the log."""

    def __init__(
        self,
        log: CommittedLog,
        client: EtcdClient,
        peers: list[Peer],
        quorum_size: int,
        signal: ChangeSignal,
    ) -> None:
        self._log = log
        self._client = client
        self._peers = peers
        self._quorum_size = quorum_size
        self._signal = signal
        self._requested_index = 0
        self._reported_indices = dict.fromkeys(peers, 0)
        # By peer: the index for which it last timed out. It is not awaited until it has that.
        self._overdue_indices = dict.fromkeys(peers, 0)

    async def wait_for_entry(self, index: int, require_leadership: Callable[[], object]) -> None:
        """Return once a majority has archived `index`, or else every replica that keeps up."""
        self._requested_index = max(self._requested_index, index)
        self._signal.notify_waiters()
        end_time = time.monotonic() + ARCHIVE_TIMEOUT_SECONDS + self._client.extra_seconds
        while not await self._signal.wait_until(
            lambda: self._is_archived(index), RETRY_INTERVAL_SECONDS
        ):
            require_leadership()
            if time.monotonic() > end_time:
                for peer in self._list_awaited_peers(index):
                    self._overdue_indices[peer] = index

    async def request_entries(self, peer: Peer) -> None:
        """Make `peer` archive each awaited entry at once. Runs until it is cancelled."""
        while True:
            await self._signal.wait_until(lambda: self._is_awaited(peer, self._requested_index))
            index = self._requested_index
            if await peer.wait_for_archive(index):
                self._reported_indices[peer] = index
                self._signal.notify_waiters()
            else:
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    def _is_archived(self, index: int) -> bool:
        indices = [self._log.archive.last_index, *map(self._get_archived_index, self._peers)]
        count = sum(archived_index >= index for archived_index in indices)
        if count >= self._quorum_size:
            return True
        is_own_awaited = indices[0] < index and not self._log.archive.describe_stall()
        return count > 0 and not is_own_awaited and not self._list_awaited_peers(index)

    def _list_awaited_peers(self, index: int) -> list[Peer]:
        return [peer for peer in self._peers if self._is_awaited(peer, index)]

    def _is_awaited(self, peer: Peer, index: int) -> bool:
        is_behind = self._overdue_indices[peer] <= self._get_archived_index(peer) < index
        return peer.status is not None and is_behind

    def _get_archived_index(self, peer: Peer) -> int:
        index = peer.status.archive_head.index if peer.status else 0
        # A longer archive has another history.
        return max(index if index <= self._log.head.index else 0, self._reported_indices[peer])
