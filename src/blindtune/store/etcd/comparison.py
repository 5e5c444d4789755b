"""Compares this replica's log with those of the others.

They can differ after a rollback that the start rules cannot see, such as that of a machine's
memory. Raft misses it if both histories have the same terms.
"""

import asyncio
from contextlib import suppress

from blindtune.store.etcd.committed_log import CommittedLog
from blindtune.store.etcd.peers import Peer
from blindtune.store.interface import DamagedLogError

_COMPARISON_INTERVAL_SECONDS = 0.25


class LogComparison:
    """Tracks which of the replicas that respond share this replica's hash chain."""

    def __init__(self, log: CommittedLog, peers: list[Peer], quorum_size: int) -> None:
        self._log = log
        self._quorum_size = quorum_size
        self._is_equal: dict[str, bool | None] = {peer.name: None for peer in peers}

    def describe_problem(self) -> str | None:
        """Return a contradiction that no majority resolves. May be called from any thread."""
        names = self._list_peers(is_equal=False)
        if names and 1 + len(self._list_peers(is_equal=True)) < self._quorum_size:
            return f"its log contradicts that of {', '.join(names)}, and no majority confirms it"
        return None

    def has_same_chain(self, peer: Peer) -> bool:
        return self._is_equal[peer.name] is True

    async def compare_logs(self, peer: Peer) -> None:
        """Run until cancelled. Raises StorageError once a majority contradicts this log."""
        while True:
            with suppress(DamagedLogError):  # `CommittedLog.damage` has it.
                self._is_equal[peer.name] = await self._compare_last_common_entry(peer)
            if len(names := self._list_peers(is_equal=False)) >= self._quorum_size:
                raise self._log.create_divergence_error(f"replicas {', '.join(names)}")
            await asyncio.sleep(_COMPARISON_INTERVAL_SECONDS)

    def _list_peers(self, is_equal: bool) -> list[str]:
        return [name for name, result in self._is_equal.items() if result is is_equal]

    async def _compare_last_common_entry(self, peer: Peer) -> bool | None:
        if peer.status is None:
            return None
        head, peer_head = self._log.head, peer.status.archive_head
        if peer_head.index <= head.index:
            return await self._log.find_entry_hash(peer_head.index) == peer_head.entry_hash
        peer_hash = await peer.fetch_entry_hash(head.index)
        return None if peer_hash is None else peer_hash == head.entry_hash
