"""Decides whether this replica's disk, and the log as a whole, are known not to be rolled back."""

import asyncio
import time
from collections.abc import Callable

from blindtune.store.config import StoreConfig
from blindtune.store.etcd.committed_log import CommittedLog
from blindtune.store.etcd.peers import Peer, ReplicaStatus, fetch_statuses

_POLL_INTERVAL_SECONDS = 0.05
_QUERY_TIMEOUT_SECONDS = 2.0


class DiskVerification:
    """A disk becomes verified by catching up with a leader that has checked the log.

    Attributes:
        checked_term: The latest own term that found no possible rollback, or has logged one.
    """

    def __init__(
        self,
        config: StoreConfig,
        log: CommittedLog,
        peers: list[Peer],
        get_status: Callable[[], ReplicaStatus],
    ) -> None:
        # The disks of an external etcd are its operator's, and one replica can serve alone with it.
        self._quorum_size = 1 if config.etcd_endpoints else config.quorum_size
        self._log = log
        self._peers = peers
        self._get_status = get_status
        self._has_revocation = asyncio.Event()
        self.checked_term = 0

    async def may_be_rolled_back(self, term: int) -> bool:
        """See `LogStore.may_be_rolled_back`. A verified majority has every committed entry."""
        end_time, has_all_statuses = time.monotonic() + _QUERY_TIMEOUT_SECONDS, False
        while self._log.head.index and not self._has_verified_quorum():
            if has_all_statuses or time.monotonic() > end_time:
                return True
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            has_all_statuses = len(await fetch_statuses(self._peers)) == len(self._peers)
        self.checked_term = term
        return False

    def revoke_verification(self) -> None:
        """Count the disk as unverified until it has caught up with a leader again."""
        self._log.archive.marker.mark_unverified()
        self._has_revocation.set()

    async def verify_disk(
        self, is_voting: Callable[[], bool], follows_tail: Callable[[], bool]
    ) -> None:
        """Runs until it is cancelled. A leader of another tail verifies nothing."""
        archive = self._log.archive
        while True:
            target = None
            while archive.marker.verified_index is None:
                heads = (item.archive_head for item in self._list_statuses() if item.has_checked)
                # A busy leader is always ahead, so its first head remains the target.
                target = (target or next(heads, None)) if follows_tail() else None
                if target and archive.last_index >= target.index and is_voting():
                    archive.marker.mark_verified(archive.last_index)
                    break
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            self._has_revocation.clear()
            await self._has_revocation.wait()

    def _has_verified_quorum(self) -> bool:
        return sum(status.is_disk_verified for status in self._list_statuses()) >= self._quorum_size

    def _list_statuses(self) -> list[ReplicaStatus]:
        return [self._get_status(), *(peer.status for peer in self._peers if peer.status)]
