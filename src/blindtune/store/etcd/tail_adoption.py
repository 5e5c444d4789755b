"""Decides when a replica may follow the tail in its configured etcd cluster and key prefix.

A tail that the replicas have left lacks later entries, and can end with unacknowledged ones. Each
archive therefore stores a digest of the tail that it follows, or `NO_TAIL`. The log moves only when
no replica stores another tail's digest, so a stored digest proves that its tail is current.
"""

import hashlib
from collections.abc import Callable

from blindtune.store.config import StoreConfig
from blindtune.store.etcd.client import EtcdClient
from blindtune.store.etcd.committed_log import CommittedLog
from blindtune.store.etcd.membership import count_voters
from blindtune.store.etcd.peers import Peer, ReplicaStatus, fetch_statuses
from blindtune.store.etcd.tail import EtcdTail, Head, TailState
from blindtune.store.interface import StorageError
from blindtune.store.log_file import NO_TAIL, TAIL_COUNTER, UNKNOWN_TAIL, continues_chain


class TailAdoption:
    """`stored_digest` is always on disk."""

    def __init__(
        self,
        config: StoreConfig,
        client: EtcdClient,
        tail: EtcdTail,
        log: CommittedLog,
        peers: list[Peer],
        get_status: Callable[[], ReplicaStatus],
        revoke_verification: Callable[[], None],
    ) -> None:
        self._config = config
        self._client = client
        self._tail = tail
        self._log = log
        self._peers = peers
        self._get_status = get_status
        self._revoke_verification = revoke_verification
        self.stored_digest = UNKNOWN_TAIL

    async def load_digest(self) -> None:
        self.stored_digest = await self._log.archive.read_counter(TAIL_COUNTER)

    def get_tail_id(self) -> str | None:
        cluster_id = self._client.cluster_id
        return None if cluster_id is None else f"{cluster_id:x}/{self._config.etcd_key_prefix}"

    def follows_tail(self) -> bool:
        """Return whether the configured etcd is available, and its tail is the current one."""
        return self.get_tail_id() is not None and not self.describe_problem()

    def describe_problem(self) -> str | None:
        """May be called from any thread."""
        if (tail_id := self.get_tail_id()) and _compute_digest(tail_id) != self.stored_digest:
            return f"it waits until all replicas use the etcd cluster and key prefix {tail_id}"
        return None

    async def try_adoption(self) -> bool:
        """Return whether the configured tail is current. Raises StorageError for a foreign one."""
        if (tail_id := self.get_tail_id()) is None:
            return False
        if (digest := _compute_digest(tail_id)) == self.stored_digest:
            return True
        statuses = await self._fetch_all_statuses()
        # While the log cannot move, the old digest lets a majority return to its tail.
        if self.stored_digest != UNKNOWN_TAIL and self._is_used_by_all(tail_id, statuses):
            # Without the old etcd, an empty or old disk can have had the last entries' only copy.
            if not all(status.is_disk_verified for status in statuses):
                self._revoke_verification()
            await self._store_digest(NO_TAIL)
        digests = [status.tail_digest for status in statuses]
        has_no_history = not any(digests) and len(digests) >= self._config.quorum_size
        state, _ = await self._tail.read_tail(self._log.head.index, serializable=False)
        # Without any digest, as after an upgrade, only a longer archive shows an outdated tail.
        last_index = max(status.archive_head.index for status in statuses)
        if state and (digest in digests or (has_no_history and state.head.index >= last_index)):
            self._log.record_term(state.leader.term)
            await self._store_digest(digest)
        else:
            await self.initialize_tail(state)
        return self.stored_digest == digest

    async def initialize_tail(self, state: TailState | None) -> None:
        """Continue the longest archive, once all replicas use this etcd and all members vote."""
        statuses = await self._fetch_all_statuses()
        tail_id, replica_count = statuses[0].tail_id, len(self._config.replicas)
        if not tail_id or not self._is_used_by_all(tail_id, statuses):
            return
        digest = _compute_digest(tail_id)
        followed_digests = {status.tail_digest for status in statuses} - {UNKNOWN_TAIL, NO_TAIL}
        if followed_digests - {digest} or (state and followed_digests):
            return
        if not self._config.etcd_endpoints and await count_voters(self._client) < replica_count:
            return
        head = max((status.archive_head for status in statuses), key=lambda head: head.index)
        term = max(status.term for status in statuses)
        if state:
            if head != self._log.head:
                return  # The comparison with the tail needs the longest archive.
            head, term = await self._select_head(state.head), max(term, state.leader.term)
        if (synced_index := max(status.synced_index for status in statuses)) > head.index:
            raise StorageError(
                f"The longest log ends at index {head.index}, but a replica's log.head shows that "
                f"it had {synced_index} entries. Return to the etcd that has them, or see "
                "`blindtune log restore --allow-lost-entries`."
            )
        # The unused term makes the new keys supersede any that a replica has observed before.
        if await self._tail.initialize_keys(term + 1, head, state):
            self._log.record_term(term + 1)
            await self._store_digest(digest)

    async def _select_head(self, tail_head: Head) -> Head:
        """Return `tail_head` if it continues the log, or the log's head if it has branched off."""
        head = self._log.head
        if await self._log.find_entry_hash(tail_head.index) == tail_head.entry_hash:
            return head
        # Index 0 is common to all logs, so it shows no relation to an archive that has entries.
        for index in range(min(head.index, tail_head.index - 1), 0 if head.index else -1, -1):
            _, entries = await self._tail.read_tail(index, serializable=False)
            if not entries:
                break
            entry_hash = await self._log.find_entry_hash(index)
            if entry_hash and continues_chain(index, entry_hash, entries):
                return tail_head if index == head.index else head
        state, _ = await self._tail.read_tail(head.index, serializable=False)
        if state and state.head != tail_head:
            return head  # Another replica has initialized the tail, so the transaction will fail.
        raise self._log.create_divergence_error(f"etcd, at index {tail_head.index}")

    def _is_used_by_all(self, tail_id: str, statuses: list[ReplicaStatus]) -> bool:
        return [status.tail_id for status in statuses] == [tail_id] * len(self._config.replicas)

    async def _fetch_all_statuses(self) -> list[ReplicaStatus]:
        return [self._get_status(), *await fetch_statuses(self._peers)]

    async def _store_digest(self, digest: int) -> None:
        if digest != self.stored_digest:
            await self._log.archive.write_counter(TAIL_COUNTER, digest)
            self.stored_digest = digest


def _compute_digest(tail_id: str) -> int:
    return int.from_bytes(hashlib.sha256(tail_id.encode()).digest()[:8], signed=True)
