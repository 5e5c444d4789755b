"""Compares this replica's log and etcd member with those of the others.

Raft identifies an entry by its term and index. After a rollback of a disk two histories can share
both, and members with different keys then evaluate the same transactions without any error.
"""

import asyncio
from contextlib import suppress

from blindtune.store.etcd.client import RETRY_INTERVAL_SECONDS, Endpoint, EtcdRequestError
from blindtune.store.etcd.committed_log import CommittedLog
from blindtune.store.etcd.peers import Peer
from blindtune.store.etcd.tail import EtcdTail, LeaderRecord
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


class MemberComparison:
    """Reads the keys from each supervised member. The first of `endpoints` is the local one."""

    def __init__(self, tail: EtcdTail, endpoints: list[Endpoint], quorum_size: int) -> None:
        self._tail = tail
        self._endpoints = endpoints
        self._quorum_size = quorum_size

    async def confirm_term(self, record: LeaderRecord) -> bool:
        """Return whether a majority of members has `record`.

        It also suffices if all that answer have it, unless that is only the local one.
        A failed request is retried while another member's first request is pending.
        """
        pending_endpoints = set(self._endpoints)

        async def query_member(endpoint: Endpoint) -> bool | None:
            while pending_endpoints:
                with suppress(EtcdRequestError):
                    try:
                        return await self._tail.confirm_leader(record, endpoint)
                    finally:
                        pending_endpoints.discard(endpoint)
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            return None

        tasks = [asyncio.create_task(query_member(endpoint)) for endpoint in self._endpoints]
        results = []
        try:
            for task in asyncio.as_completed(tasks):
                results.append(await task)
                if results.count(True) >= self._quorum_size:
                    return True
        finally:
            for task in tasks:
                task.cancel()
        return any(task.result() for task in tasks[1:]) and False not in results

    async def is_local_member_diverged(self) -> bool:
        """Return whether a majority has other values while the local ones do not change."""
        return await self._count_contradictions(self._endpoints[0]) >= self._quorum_size

    async def is_remote_member_contradicted(self) -> bool:
        """Return whether any member has other values than a remote one, whose values are stable."""
        return any(await asyncio.gather(*map(self._count_contradictions, self._endpoints[1:])))

    async def _count_contradictions(self, endpoint: Endpoint) -> int:
        others = [other for other in self._endpoints if other is not endpoint]
        values = await self._read_values(endpoint)
        other_values = await asyncio.gather(*map(self._read_values, others))
        if values is None or values != await self._read_values(endpoint):
            return 0
        return sum(other not in (None, values) for other in other_values)

    async def _read_values(self, endpoint: Endpoint) -> list[bytes] | None:
        with suppress(EtcdRequestError):
            return await self._tail.read_state_values(endpoint)
        return None
