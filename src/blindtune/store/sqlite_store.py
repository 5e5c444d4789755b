"""The log store of a single replica."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from blindtune.clock_reading import ClockReading
from blindtune.store.change_signal import ChangeSignal
from blindtune.store.interface import (
    Leadership,
    LeadershipLostError,
    LogEntry,
    RequestHandler,
    StorageError,
)
from blindtune.store.local_log import LocalLog
from blindtune.store.log_file import NO_TAIL, TAIL_COUNTER, TERM_COUNTER, chain_payloads


class SqliteLogStore:
    """A LogStore on one SQLite file. A file lock excludes other processes."""

    def __init__(self, path: Path, replica_name: str) -> None:
        self._log = LocalLog(path, is_only_copy=True)
        self._replica_name = replica_name
        self._signal = ChangeSignal()
        self._write_lock = asyncio.Lock()
        self._leading_term: int | None = None

    async def open(self) -> None:
        await self._log.open()
        await self._log.open_marker()
        # An external etcd that this replica has used will lack the entries that follow.
        await self._log.write_counter(TAIL_COUNTER, NO_TAIL)

    async def close(self) -> None:
        async with self._write_lock:
            self._set_leading_term(None)
            self._signal.set_error(StorageError("The log store is closed"))
            await self._log.close()

    async def read_entries(self, after_index: int) -> list[LogEntry]:
        await self._signal.wait_until(lambda: self._log.last_index > after_index)
        return await self._log.read_page(after_index)

    async def acquire_leadership(self) -> Leadership:
        async with self._write_lock:
            self._signal.raise_if_failed()
            self._set_leading_term(None)
            term = await self._log.read_counter(TERM_COUNTER) + 1
            await self._log.write_counter(TERM_COUNTER, term)
            self._set_leading_term(term)
            return Leadership(term, self._log.last_index)

    async def may_be_rolled_back(self, term: int) -> bool:
        return self.get_verified_index() is None and self._log.last_index > 0

    async def resign_leadership(self) -> None:
        async with self._write_lock:
            self._set_leading_term(None)

    async def wait_leadership_lost(self, term: int) -> None:
        await self._signal.wait_until(lambda: self._leading_term != term)

    async def confirm_leadership(self, term: int) -> None:
        self._signal.raise_if_failed()
        if term != self._leading_term:
            raise LeadershipLostError(f"This replica does not lead term {term}")

    async def append(self, term: int, first_index: int, payloads: Sequence[bytes]) -> None:
        # The worker thread finishes a write whether or not the caller is cancelled, so the
        # bookkeeping that follows the write must run too.
        await asyncio.shield(self._append_payloads(term, first_index, payloads))

    def get_head(self) -> tuple[int, bytes]:
        return self._log.last_index, self._log.last_hash

    def get_verified_index(self) -> int | None:
        return self._log.marker.verified_index

    def get_leader_name(self) -> str | None:
        return None if self._leading_term is None else self._replica_name

    def set_applied_index(self, index: int) -> None:
        pass

    def set_priority(self, priority: int, is_stale: bool) -> None:
        pass

    def is_outranked(self) -> bool:
        return False

    def list_responsive_peers(self) -> list[str]:
        return []

    def get_peer_clocks(self) -> dict[str, ClockReading]:
        return {}

    def set_request_handler(self, handler: RequestHandler) -> None:
        pass

    async def call_peer(self, name: str, request: bytes) -> bytes:
        raise ConnectionError(f"a single replica has no peer {name!r}")

    def describe_problem(self) -> str | None:
        return self._log.describe_stall()

    async def _append_payloads(
        self, term: int, first_index: int, payloads: Sequence[bytes]
    ) -> None:
        async with self._write_lock:
            await self.confirm_leadership(term)
            if first_index != self._log.last_index + 1:
                self._set_leading_term(None)
                raise LeadershipLostError(
                    f"first_index is {first_index}, expected {self._log.last_index + 1}"
                )
            if not payloads:
                return
            entries = await asyncio.to_thread(
                chain_payloads, self._log.last_hash, first_index, payloads
            )
            try:
                await self._log.insert_entries(entries)
                if self.get_verified_index() is None:
                    self._log.marker.mark_verified(self._log.last_index)
            except StorageError as error:
                self._leading_term = None
                self._signal.set_error(error)
                raise
            self._signal.notify_waiters()

    def _set_leading_term(self, term: int | None) -> None:
        self._leading_term = term
        self._signal.notify_waiters()
