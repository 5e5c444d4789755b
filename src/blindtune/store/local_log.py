"""Asynchronous, exclusive access to a replica's own log file."""

import asyncio
import math
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.locking import acquire_directory_lock
from blindtune.store.interface import DamagedLogError, LogEntry, StorageError
from blindtune.store.log_file import PAGE_ENTRY_LIMIT, LogFile
from blindtune.store.restart_marker import RestartMarker
from blindtune.store.synced_head import SyncedIndexFile, require_last_entries

T = TypeVar("T")

DISK_TIMEOUT_SECONDS = 5.0


def lock_log_file(path: Path) -> ExitStack:
    """Take the exclusive writer lock of the log at `path`. Closing the result releases it."""
    try:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        return acquire_directory_lock(path.with_suffix(".lock"))
    except BlockingIOError:
        raise StorageError(f"Another process is using the data directory {path.parent}") from None
    except OSError as error:
        raise StorageError(f"Cannot use the data directory {path.parent}: {error}") from error


class LocalLog:
    """Runs all operations on a log file in call order, on one worker thread.

    Attributes:
        last_index, last_hash: The last entry that is synced to disk.
        initial_synced_index: What `log.head` showed at `open`.
        marker: Follows `last_index` once `open_marker` has returned.
    """

    def __init__(self, path: Path, *, is_only_copy: bool = False) -> None:
        """With `is_only_copy`, nothing else would show lost last entries, so `open` checks that."""
        self.path = path
        self._is_only_copy = is_only_copy
        self.last_index = self.initial_synced_index = 0
        self.last_hash = GENESIS_HASH
        self.marker = RestartMarker(path.with_suffix(".lock"))
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="log-file")
        self._resources = ExitStack()
        self._is_closed = False
        self._call_start_time = math.inf

    async def open(self) -> None:
        def open_file() -> tuple[int, bytes]:
            with ExitStack() as resources:
                resources.enter_context(lock_log_file(self.path))
                self._file = LogFile(self.path, is_writable=True)
                resources.callback(self._file.close)
                head = self._file.read_verified_head()
                if self._is_only_copy:
                    require_last_entries(self._file)
                self._index_file = SyncedIndexFile(self.path, is_durable=self._is_only_copy)
                self.initial_synced_index = self._index_file.initial_index
                resources.callback(self._index_file.close)
                if self._is_only_copy:  # Otherwise `head` can precede lost entries.
                    self._index_file.write_index(head[0])
                self._inodes = self._list_inodes()
                self._resources = resources.pop_all()
            return head

        self.last_index, self.last_hash = await self._run_in_thread(open_file)

    async def open_marker(self, generation: int = 0) -> None:
        """Verify the data directory, whose etcd member has `generation`, with `marker`."""
        self._resources.callback(self.marker.close)
        await self._run_in_thread(lambda: self.marker.open(self.last_index, generation))

    async def close(self) -> None:
        if not self._is_closed:
            await self._run_in_thread(lambda: self._resources.close())
            self._is_closed = True
            self._executor.shutdown(wait=False)

    async def read_page(
        self, after_index: int, entry_limit: int = PAGE_ENTRY_LIMIT
    ) -> list[LogEntry]:
        """Return verified entries. Raises `DamagedLogError`."""
        has_entries = after_index < self.last_index
        page = await self._run_in_thread(
            lambda: self._file.read_verified_page(after_index, entry_limit)
        )
        if has_entries and not page:
            raise DamagedLogError(f"{self.path} has lost the entries above index {after_index}")
        return page

    async def read_entry_hash(self, index: int) -> bytes:
        """Return the verified hash of an entry up to `last_index`."""
        return (await self.read_page(index - 1, 1))[0].entry_hash if index else GENESIS_HASH

    def describe_stall(self) -> str | None:
        """Return a problem while an operation exceeds its timeout. Any thread may call this."""
        if time.monotonic() - self._call_start_time > DISK_TIMEOUT_SECONDS:
            return f"the disk of {self.path} has not responded for {DISK_TIMEOUT_SECONDS:g} s"
        return None

    async def insert_entries(self, entries: Sequence[LogEntry]) -> None:
        """Durably add `entries`, which must follow `last_index`."""

        def write_entries() -> None:
            # SQLite would keep writing to a file that no longer has a name.
            if self._list_inodes() != self._inodes:
                raise DamagedLogError(f"{self.path} or its write-ahead log was deleted or replaced")
            self._file.insert_entries(entries)
            self._index_file.write_index(entries[-1].index)
            self.marker.record_index(entries[-1].index)

        await self._run_in_thread(write_entries)
        self.last_index, self.last_hash = entries[-1].index, entries[-1].entry_hash

    async def read_counter(self, name: str) -> int:
        return await self._run_in_thread(lambda: self._file.read_counter(name))

    async def write_counter(self, name: str, value: int) -> None:
        await self._run_in_thread(lambda: self._file.write_counter(name, value))

    def _list_inodes(self) -> list[int | None]:
        paths = (Path(f"{self.path.resolve()}{suffix}") for suffix in ("", "-wal", "-shm"))
        return [path.stat().st_ino if path.exists() else None for path in paths]

    def _call_timed(self, function: Callable[[], T]) -> T:
        self._call_start_time = time.monotonic()
        try:
            return function()
        finally:
            self._call_start_time = math.inf

    async def _run_in_thread(self, function: Callable[[], T]) -> T:
        if self._is_closed:
            raise StorageError(f"The log {self.path} is closed")
        return await asyncio.get_running_loop().run_in_executor(
            self._executor, self._call_timed, function
        )
