"""Finds damage to an archive, and keeps its store running until the others have a quorum."""

import asyncio
import logging
import time
from contextlib import suppress

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.store.archive import read_intact_entries
from blindtune.store.change_signal import ChangeSignal
from blindtune.store.config import StoreConfig
from blindtune.store.etcd.client import EtcdClient
from blindtune.store.etcd.committed_log import CommittedLog
from blindtune.store.etcd.comparison import LogComparison
from blindtune.store.etcd.peers import Peer, fetch_statuses
from blindtune.store.etcd.repair import RECOVERY_HINT, find_next_page
from blindtune.store.etcd.tail import Head
from blindtune.store.interface import DamagedLogError, LogEntry

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_SECONDS = 1.0
SCRUB_INTERVAL_SECONDS = 6 * 3600.0
# A scrub shares the archive's thread with the appends, so it reads small pages and then pauses.
_SCRUB_ENTRY_LIMIT, _SCRUB_PAUSE_FACTOR, _MAX_SCRUB_PAUSE_SECONDS = 32, 20, 0.25


class DamageHandler:
    """A repair stops the store and its etcd member, for as long as it takes to copy the log."""

    def __init__(
        self,
        config: StoreConfig,
        client: EtcdClient,
        log: CommittedLog,
        peers: list[Peer],
        comparison: LogComparison,
        signal: ChangeSignal,
    ) -> None:
        self._config = config
        self._client = client
        self._log = log
        self._peers = peers
        self._comparison = comparison
        self._signal = signal
        self._repairable_head = Head(0, GENESIS_HASH)
        self._search_end_index = 0
        self._missing_index: int | None = None
        self._search_lock = asyncio.Lock()

    def describe_problem(self) -> str | None:
        """Return the archive's damage, if any. May be called from any thread."""
        if index := self._missing_index:
            return f"no replica that responds has an intact log entry {index}. {RECOVERY_HINT}"
        return str(self._log.damage) if self._log.damage else None

    async def read_entries(self, after_index: int) -> list[LogEntry]:
        """See `LogStore.read_entries`. Until a repair can start, peers supply damaged entries."""
        while True:
            try:
                return await self._log.read_entries(after_index)
            except DamagedLogError:
                self._signal.raise_if_failed()
                if not self._peers or await self._can_start_repair(after_index + 1):
                    raise
            if page := await self._find_intact_page(after_index):
                return page
            logger.warning(
                "Waiting for a replica with an intact log entry %d. %s",
                *(after_index + 1, RECOVERY_HINT),
            )
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)

    async def scrub_archive(self) -> None:
        """Verify the whole archive, at the start and periodically, until damage is found.

        Nothing else reads the entries before a snapshot, so all their copies could be lost in turn.
        """
        with suppress(DamagedLogError):  # `request_repair` gets it from `CommittedLog.damage`.
            while self._peers:
                index, last_index = 0, self._log.archive.last_index
                while index < last_index:
                    start_time = time.monotonic()
                    index += len(await self._log.read_archived_page(index, _SCRUB_ENTRY_LIMIT))
                    pause_seconds = _SCRUB_PAUSE_FACTOR * (time.monotonic() - start_time)
                    await asyncio.sleep(min(pause_seconds, _MAX_SCRUB_PAUSE_SECONDS))
                await asyncio.sleep(SCRUB_INTERVAL_SECONDS)

    async def request_repair(self) -> None:
        """Raise the archive's damage once a repair can start."""
        damage = await self._log.wait_for_damage()
        last_index = self._log.archive.last_index
        # A replica whose turn has not come also searches, so that it reports a missing entry.
        while not (
            self._peers
            and await self._can_finish_repair()
            and await self._can_peers_take_over(last_index)
        ):
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
        raise damage

    async def _find_intact_page(self, after_index: int) -> list[LogEntry]:
        archive = self._log.archive
        page = await asyncio.to_thread(read_intact_entries, archive.path, after_index)
        for peer in self._peers:
            if not page and self._comparison.has_same_chain(peer):
                page = await peer.fetch_entries(after_index)
        return [entry for entry in page if entry.index <= archive.last_index]

    async def _can_finish_repair(self) -> bool:
        """Read what a repair would copy. A later call resumes at the entry that had no copy."""
        async with self._search_lock:
            # The end is fixed, because the other archives never have a busy leader's last entry.
            last_index = self._search_end_index or self._log.archive.last_index
            path, self._search_end_index = self._log.archive.path, last_index
            while (head := self._repairable_head).index < last_index:
                if not (page := await find_next_page(path, self._peers, head, last_index)):
                    self._missing_index = head.index + 1
                    return False
                self._repairable_head = Head(page[-1].index, page[-1].entry_hash)
                self._missing_index = None
        return True

    async def _can_start_repair(self, last_index: int) -> bool:
        """The peers are checked again, because `_can_finish_repair` reads the whole log."""
        return (
            await self._can_peers_take_over(last_index)
            and await self._can_finish_repair()
            and await self._can_peers_take_over(last_index)
        )

    async def _can_peers_take_over(self, last_index: int) -> bool:
        """Return whether the others have `last_index` and a quorum. Lower names repair first."""
        await fetch_statuses(self._peers)
        statuses = {peer.name: status for peer in self._peers if (status := peer.status)}
        voter_count = len(statuses)
        if not self._config.etcd_endpoints:
            voter_count = sum(
                peer.name in statuses and endpoint.raft_term is not None
                for peer, endpoint in zip(self._peers, self._client.endpoints[1:], strict=True)
            )
        return (
            voter_count >= min(self._config.quorum_size, len(self._peers))
            and any(status.archive_head.index >= last_index for status in statuses.values())
            and not any(
                status.has_archive_problem and name < self._config.replica_name
                for name, status in statuses.items()
            )
        )
