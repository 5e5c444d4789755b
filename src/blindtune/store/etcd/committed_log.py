"""A replica's copy of the committed log: its archive file, and the entries queued for it."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from blindtune.store.change_signal import ChangeSignal
from blindtune.store.etcd.tail import Head
from blindtune.store.interface import DamagedLogError, LogEntry, StorageError
from blindtune.store.local_log import LocalLog
from blindtune.store.log_file import PAGE_ENTRY_LIMIT, TERM_COUNTER, take_page

_QUEUE_BYTE_LIMIT = 32 * 2**20


class CommittedLog:
    """Serves an entry as soon as etcd has committed it, and archives it in the background.

    Attributes:
        head: The last committed entry that this replica has.
        term: The highest term seen. It is archived so that a restored cluster continues above it.
        awaited_index: The last entry for whose archiving the leader has waited.
        damage: The error of the first read that found the archive damaged.
    """

    def __init__(self, archive: LocalLog, archived_term: int, signal: ChangeSignal) -> None:
        self.archive = archive
        self.head = Head(archive.last_index, archive.last_hash)
        self.term = archived_term
        self._archived_term = archived_term
        self._signal = signal
        self._queue: list[LogEntry] = []
        self.awaited_index = 0
        self.damage: DamagedLogError | None = None

    def add_entries(self, entries: Sequence[LogEntry]) -> None:
        """Add consecutive committed entries. Those up to `head` are skipped."""
        new_entries = [entry for entry in entries if entry.index > self.head.index]
        if new_entries:
            self._queue += new_entries
            self.head = Head(new_entries[-1].index, new_entries[-1].entry_hash)
            self._signal.notify_waiters()

    def record_term(self, term: int) -> None:
        if term > self.term:
            self.term = term
            self._signal.notify_waiters()

    def has_capacity(self) -> bool:
        return sum(len(entry.payload) for entry in self._queue) < _QUEUE_BYTE_LIMIT

    async def read_entries(self, after_index: int) -> list[LogEntry]:
        await self._signal.wait_until(lambda: self.head.index > after_index)
        offset = after_index - (self.head.index - len(self._queue))
        if offset >= 0:
            return take_page(self._queue[offset:])
        return await self.read_archived_page(after_index)

    async def read_archived_page(
        self, after_index: int, entry_limit: int = PAGE_ENTRY_LIMIT
    ) -> list[LogEntry]:
        with self._record_damage():
            return await self.archive.read_page(after_index, entry_limit)

    async def find_entry_hash(self, index: int) -> bytes | None:
        """Return the hash of an entry, or None above `head`."""
        if index >= self.head.index:
            return self.head.entry_hash if index == self.head.index else None
        if self._queue and index >= self._queue[0].index:
            return self._queue[index - self._queue[0].index].entry_hash
        with self._record_damage():
            return await self.archive.read_entry_hash(index)

    async def wait_for_damage(self) -> DamagedLogError:
        await self._signal.wait_until(lambda: self.damage)
        assert self.damage is not None
        return self.damage

    @contextmanager
    def _record_damage(self) -> Iterator[None]:
        try:
            yield
        except DamagedLogError as error:
            self.damage = self.damage or error
            self._signal.notify_waiters()
            raise

    def create_divergence_error(self, source: str) -> StorageError:
        return StorageError(
            f"The log in {source} does not continue {self.archive.path}, which ends at index "
            f"{self.head.index}. One of them is corrupt, has lost entries or belongs to another "
            "cluster. Keep both, and see docs/explanation-architecture.md."
        )

    async def archive_entries(self) -> None:
        """Write queued entries to the archive. Runs until it is cancelled."""
        while True:
            await self._signal.wait_until(lambda: self._queue or self.term > self._archived_term)
            if (term := self.term) > self._archived_term:
                await self.archive.write_counter(TERM_COUNTER, term)
                self._archived_term = term
            if entries := self._queue.copy():
                await self.archive.insert_entries(entries)
                del self._queue[: len(entries)]
                self._signal.notify_waiters()

    async def wait_for_archive(self, index: int, timeout: float) -> bool:
        """Wake the follower, and return whether the archive gets the entry `index` in time."""
        self.awaited_index = index
        self._signal.notify_waiters()
        return await self._signal.wait_until(lambda: self.archive.last_index >= index, timeout)

    async def wait_until_archived(self, timeout: float) -> None:
        await self._signal.wait_until(lambda: not self._queue, timeout)
