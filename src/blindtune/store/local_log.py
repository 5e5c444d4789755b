"""Asynchronous, exclusive access to a replica's own log file."""

import asyncio
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.locking import acquire_directory_lock
from blindtune.store.interface import LogEntry, StorageError
from blindtune.store.log_file import LogFile

T = TypeVar("T")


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
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self.last_index = 0
        self.last_hash = GENESIS_HASH
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="log-file")
        self._resources = ExitStack()
        self._is_closed = False

    async def open(self) -> None:
        def open_file() -> tuple[int, bytes]:
            with ExitStack() as resources:
                resources.enter_context(lock_log_file(self.path))
                self._file = LogFile(self.path, is_writable=True)
                resources.callback(self._file.close)
                head = self._file.read_head()
                self._resources = resources.pop_all()
            return head

        self.last_index, self.last_hash = await self._run_in_thread(open_file)

    async def close(self) -> None:
        if not self._is_closed:
            await self._run_in_thread(lambda: self._resources.close())
            self._is_closed = True
            self._executor.shutdown(wait=False)

    async def read_page(self, after_index: int) -> list[LogEntry]:
        return await self._run_in_thread(lambda: self._file.read_page(after_index))

    async def insert_entries(self, entries: Sequence[LogEntry]) -> None:
        """Durably add `entries`, which must follow `last_index`."""
        await self._run_in_thread(lambda: self._file.insert_entries(entries))
        self.last_index, self.last_hash = entries[-1].index, entries[-1].entry_hash

    async def read_counter(self, name: str) -> int:
        return await self._run_in_thread(lambda: self._file.read_counter(name))

    async def write_counter(self, name: str, value: int) -> None:
        await self._run_in_thread(lambda: self._file.write_counter(name, value))

    async def _run_in_thread(self, function: Callable[[], T]) -> T:
        if self._is_closed:
            raise StorageError(f"The log {self.path} is closed")
        return await asyncio.get_running_loop().run_in_executor(self._executor, function)
