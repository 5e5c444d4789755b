"""The SQLite file that holds a whole log. All calls block."""

import os
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

from blindtune.crypto.hash_chain import GENESIS_HASH, compute_entry_hash
from blindtune.crypto.redaction import is_redacted
from blindtune.schema.sqlite_files import connect_database, connect_read_only
from blindtune.store.interface import DamagedLogError, LogEntry, StorageError

APPLICATION_ID = int.from_bytes(b"BTLG")
FORMAT_VERSION = 1
TERM_COUNTER = "term"
EXTERNAL_TERM_COUNTER = "external_term"
# See `etcd/tail_adoption.py`. A new, restored, repaired or upgraded log has `UNKNOWN_TAIL`.
TAIL_COUNTER, UNKNOWN_TAIL, NO_TAIL = "tail_digest", 0, 1
PAGE_ENTRY_LIMIT = 512
PAGE_BYTE_LIMIT = 4 * 2**20
# The statements are constant, so SQLITE_ERROR means that the schema or the header is damaged.
_DAMAGE_CODES = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_CONSTRAINT,
)

_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE entries (
    entry_index INTEGER PRIMARY KEY, entry_hash BLOB NOT NULL, payload BLOB NOT NULL
);
CREATE TABLE counters (name TEXT PRIMARY KEY, value INTEGER NOT NULL);
PRAGMA application_id = {APPLICATION_ID};
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""


def chain_payloads(
    previous_hash: bytes, first_index: int, payloads: Sequence[bytes]
) -> list[LogEntry]:
    """Return the entries for `payloads` that follow the entry with `previous_hash`."""
    entries = []
    for index, payload in enumerate(payloads, first_index):
        previous_hash = compute_entry_hash(previous_hash, index, payload)
        entries.append(LogEntry(index, bytes(payload), previous_hash))
    return entries


def find_chain_break(previous_hash: bytes, entries: Sequence[LogEntry]) -> int | None:
    """Return the index of the first entry whose hash does not follow from `previous_hash`.

    A redacted entry counts too: a replica that applied it would forget charges.
    """
    for entry in entries:
        expected_hash = compute_entry_hash(previous_hash, entry.index, entry.payload)
        if entry.entry_hash != expected_hash or is_redacted(entry.payload):
            return entry.index
        previous_hash = entry.entry_hash
    return None


def continues_chain(last_index: int, last_hash: bytes, entries: Sequence[LogEntry]) -> bool:
    """Return whether `entries` follow the entry with `last_index` and `last_hash`."""
    return (
        all(entry.index == index for index, entry in enumerate(entries, last_index + 1))
        and find_chain_break(last_hash, entries) is None
    )


def take_page(entries: Iterable[LogEntry]) -> list[LogEntry]:
    """Return the prefix of `entries` that reaches PAGE_ENTRY_LIMIT or PAGE_BYTE_LIMIT."""
    page = []
    byte_count = 0
    for entry in entries:
        page.append(entry)
        byte_count += len(entry.payload)
        if len(page) == PAGE_ENTRY_LIMIT or byte_count >= PAGE_BYTE_LIMIT:
            break
    return page


class LogFile:
    """One connection to a log file. SQLite errors are raised as StorageError."""

    def __init__(self, path: Path, *, is_writable: bool, allow_truncation: bool = False) -> None:
        self.path = path
        with self._translate_errors():
            self._connection = (
                connect_database(path, "mode=rwc") if is_writable else connect_read_only(path)
            )
            try:
                if allow_truncation:
                    # SQLite then accepts a file with fewer pages than its header states.
                    self._connection.execute("PRAGMA writable_schema = ON")
                self._initialize_file(is_writable)
            except BaseException:
                self._connection.close()
                raise

    def close(self) -> None:
        self._connection.close()

    def read_head(self) -> tuple[int, bytes]:
        """Return the last entry's index and hash, or (0, GENESIS_HASH)."""
        query = "SELECT entry_index, entry_hash FROM entries ORDER BY entry_index DESC LIMIT 1"
        with self._translate_errors():
            row = self._connection.execute(query).fetchone()
        if row is None:
            return 0, GENESIS_HASH
        if row[0] < 1:  # SQLite reads the missing end of a truncated file as zeros.
            raise DamagedLogError(f"The last page of {self.path} is truncated or damaged")
        return row[0], row[1]

    def verify_structure(self) -> None:
        """Raise `DamagedLogError` for damage that hides the last entries from the hash chain."""
        with self._translate_errors():
            (result,) = self._connection.execute("PRAGMA quick_check(entries)").fetchone()
        if result != "ok":
            raise DamagedLogError(f"{self.path} is damaged: {' '.join(result.split())}")

    def read_verified_head(self) -> tuple[int, bytes]:
        """Return `read_head`, or raise `DamagedLogError`."""
        index, entry_hash = self.read_head()
        if self.find_entry_hash(index) != entry_hash:
            raise DamagedLogError(f"The last entry of {self.path}, at index {index}, is damaged")
        return index, entry_hash

    def find_entry_hash(self, index: int) -> bytes | None:
        """Return the verified hash of an entry, or None past the end of the log."""
        if index == 0:
            return GENESIS_HASH
        page = self.read_verified_page(index - 1, entry_limit=1)
        return page[0].entry_hash if page else None

    def read_verified_page(
        self, after_index: int, entry_limit: int = PAGE_ENTRY_LIMIT
    ) -> list[LogEntry]:
        """Return `read_page`, or raise `DamagedLogError` unless it follows the preceding hash."""
        if not (page := self.read_page(after_index, entry_limit)):
            return page
        if not continues_chain(after_index, self.read_stored_hash(after_index), page):
            raise DamagedLogError(
                f"The hash chain of {self.path} breaks between the indices {after_index} and "
                f"{after_index + len(page)}"
            )
        return page

    def read_stored_hash(self, index: int) -> bytes:
        """Return the unverified hash of an entry, or GENESIS_HASH without one."""
        with self._translate_errors():
            query = "SELECT entry_hash FROM entries WHERE entry_index = ?"
            row = self._connection.execute(query, (index,)).fetchone()
        return row[0] if row and isinstance(row[0], bytes) else GENESIS_HASH

    def read_page(self, after_index: int, entry_limit: int = PAGE_ENTRY_LIMIT) -> list[LogEntry]:
        """Return a bounded page of the entries above `after_index`."""
        query = (
            "SELECT entry_index, CAST(ifnull(payload, '') AS BLOB), entry_hash FROM entries "
            "WHERE entry_index > ? ORDER BY entry_index LIMIT ?"
        )
        with (
            self._translate_errors(),
            closing(self._connection.execute(query, (after_index, entry_limit))) as rows,
        ):
            return take_page(map(LogEntry._make, rows))

    def insert_entries(self, entries: Sequence[LogEntry]) -> None:
        """Insert `entries` in one transaction that is synced to disk before this returns."""
        statement = "INSERT INTO entries (entry_index, payload, entry_hash) VALUES (?, ?, ?)"
        with self._translate_errors(), self._connection:
            self._connection.execute("BEGIN IMMEDIATE")
            self._connection.executemany(statement, entries)

    def read_counter(self, name: str) -> int:
        with self._translate_errors():
            query = "SELECT value FROM counters WHERE name = ?"
            row = self._connection.execute(query, (name,)).fetchone()
        return 0 if row is None else int(row[0])

    def write_counter(self, name: str, value: int) -> None:
        with self._translate_errors():
            self._connection.execute("REPLACE INTO counters VALUES (?, ?)", (name, value))

    def merge_write_ahead_log(self) -> None:
        """Make the file self-contained, so that it can be moved or read on read-only media."""
        with self._translate_errors():
            self._connection.execute("PRAGMA journal_mode = DELETE")

    def _initialize_file(self, is_writable: bool) -> None:
        execute = self._connection.execute
        if is_writable and execute("SELECT count(*) FROM sqlite_master").fetchone()[0] == 0:
            execute("PRAGMA page_size = 16384")
            self._connection.executescript(_SCHEMA)
        if execute("PRAGMA application_id").fetchone()[0] != APPLICATION_ID:
            raise DamagedLogError(f"{self.path} is not a blindtune log")
        version = execute("PRAGMA user_version").fetchone()[0]
        if version != FORMAT_VERSION:
            raise StorageError(
                f"{self.path} has log format version {version}, "
                f"but this release supports only version {FORMAT_VERSION}"
            )
        if is_writable:
            with closing(sqlite3.connect(":memory:")) as reference:
                reference.executescript(_SCHEMA)
                query = "SELECT sql FROM sqlite_master WHERE type = 'table' ORDER BY name"
                if execute(query).fetchall() != reference.execute(query).fetchall():
                    raise DamagedLogError(f"The schema of {self.path} is damaged")
            execute("PRAGMA journal_mode = WAL")
            execute("PRAGMA synchronous = FULL")
            execute("PRAGMA fullfsync = ON")
            execute(f"PRAGMA journal_size_limit = {64 * 2**20}")

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, UnicodeDecodeError) as error:
            # Without a code, Python has failed to decode a stored text.
            code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
            # SQLite treats a file whose header has an unknown write version as read-only.
            is_damaged = code in _DAMAGE_CODES or (
                code == sqlite3.SQLITE_READONLY
                and all(os.access(path, os.W_OK) for path in (self.path, self.path.parent))
            )
            error_type = DamagedLogError if is_damaged else StorageError
            raise error_type(f"Cannot use the log file {self.path}: {error}") from error
