"""The SQLite file that holds a site's ledger entries, its last checkpoint and its alarms.

Entries are only ever appended, so an audit sees all of them. The checkpoint is a cache that spares
a restart from replaying them. All calls block.
"""

import fcntl
import logging
import os
import sqlite3
import time
import zlib
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple, Self

import msgspec

from blindtune.schema.errors import BlindtuneError
from blindtune.schema.sqlite_files import connect_database, connect_read_only

logger = logging.getLogger(__name__)

LEDGER_FILE_NAME = "ledger.sqlite"
APPLICATION_ID = int.from_bytes(b"BTSL")
FORMAT_VERSION = 6
MAX_ALARM_COUNT = 1000
MAX_ALARM_LENGTH = 1000

_TABLES = (
    "owner (consortium TEXT, site_name TEXT, site_index INTEGER, identity_key BLOB)",
    "entries (entry_index INTEGER PRIMARY KEY, checksum INTEGER NOT NULL, payload BLOB NOT NULL)",
    "checkpoint (entry_index INTEGER, checksum INTEGER NOT NULL, payload BLOB NOT NULL)",
    "alarms (message TEXT PRIMARY KEY, first_time REAL, last_time REAL, repeat_count INTEGER)",
    "counters (name TEXT PRIMARY KEY, value INTEGER NOT NULL)",
)


class LedgerError(BlindtuneError):
    """The ledger cannot be read or written. The agent stops, because it may not answer without."""


class LedgerOwner(NamedTuple):
    consortium: str
    site_name: str
    site_index: int
    identity_key: bytes


class Alarm(msgspec.Struct, frozen=True):
    """Something that a site's administrator should look at. Times are Unix seconds."""

    message: str
    first_time: float
    last_time: float
    repeat_count: int


class LedgerFile:
    """One connection to a ledger. With an `owner` it is writable, and created if missing."""

    def __init__(self, path: Path, owner: LedgerOwner | None = None) -> None:
        self.path = path
        with self._translate_errors():
            if owner is not None:
                path.touch(mode=0o600)  # SQLite gives its WAL the same mode.
                _set_aside_foreign_wal(path)
            self._connection = (
                connect_read_only(path) if owner is None else connect_database(path, "mode=rw")
            )
            try:
                self._initialize_file(owner)
            except BaseException:
                self._connection.close()
                raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._connection.close()

    @contextmanager
    def open_snapshot(self) -> Iterator[None]:
        """Make the reads in this context see one state, while an agent goes on writing."""
        with self._translate_errors(), self._connection:
            self._connection.execute("BEGIN")
            yield

    def read_entries(self, after_index: int = 0) -> Iterator[bytes]:
        """Yield the payloads of the entries above `after_index`. Indices start at 1."""
        query = "SELECT * FROM entries WHERE entry_index > ? ORDER BY entry_index"
        with self._translate_errors():
            rows = self._connection.execute(query, (after_index,))
            for expected_index, (index, checksum, payload) in enumerate(rows, after_index + 1):
                if index != expected_index or not _is_intact(checksum, payload):
                    raise LedgerError(f"{self.path}: entry {expected_index} is missing or corrupt")
                yield payload

    def read_checkpoint(self) -> tuple[int, bytes | None]:
        """Return the last index that the checkpoint covers and its payload, or (0, None)."""
        with self._translate_errors():
            row = self._connection.execute("SELECT * FROM checkpoint").fetchone()
        is_intact = row and _is_intact(row[1], row[2], _compute_index_checksum(row[0]))
        return (row[0], row[2]) if is_intact else (0, None)

    def read_alarms(self) -> list[Alarm]:
        with self._translate_errors():
            rows = self._connection.execute("SELECT * FROM alarms ORDER BY last_time DESC")
            return [Alarm(*row) for row in rows]

    def append_entries(
        self, payloads: Sequence[bytes], checkpoint: bytes | None = None, *, is_durable: bool
    ) -> None:
        """Append in one transaction. With `is_durable`, sync it and all earlier transactions.

        `checkpoint` must cover every entry, including `payloads`.
        """
        with self._open_transaction(is_durable) as connection:
            connection.executemany(
                "INSERT INTO entries (checksum, payload) VALUES (?, ?)",
                [(zlib.crc32(payload), payload) for payload in payloads],
            )
            if checkpoint is not None:
                connection.execute("DELETE FROM checkpoint")
                query = "SELECT ifnull(max(entry_index), 0) FROM entries"
                (index,) = connection.execute(query).fetchone()
                connection.execute(
                    "INSERT INTO checkpoint VALUES (?, ?, ?)",
                    (index, zlib.crc32(checkpoint, _compute_index_checksum(index)), checkpoint),
                )
            if not payloads:  # SQLite does not sync a transaction that changes nothing.
                connection.execute(
                    "INSERT INTO counters VALUES ('syncs', 1) "
                    "ON CONFLICT (name) DO UPDATE SET value = value + 1"
                )

    def record_alarms(self, messages: Sequence[str], is_durable: bool = True) -> None:
        """Count `messages`. A flood of new ones evicts its own kind, never the earliest alarms."""
        with self._open_transaction(is_durable) as connection:
            connection.executemany(
                "INSERT INTO alarms VALUES (:message, :time, :time, 1) ON CONFLICT (message) "
                "DO UPDATE SET last_time = :time, repeat_count = repeat_count + 1",
                [{"message": text[:MAX_ALARM_LENGTH], "time": time.time()} for text in messages],
            )
            connection.execute(
                "DELETE FROM alarms WHERE rowid IN (SELECT rowid FROM alarms ORDER BY rowid "
                "LIMIT max(0, (SELECT count(*) FROM alarms) - ?) OFFSET ?)",
                (MAX_ALARM_COUNT, MAX_ALARM_COUNT // 2),
            )

    def clear_alarms(self) -> None:
        with self._open_transaction(is_durable=True) as connection:
            connection.execute("DELETE FROM alarms")

    def _initialize_file(self, owner: LedgerOwner | None) -> None:
        execute = self._connection.execute
        if owner is not None and execute("SELECT count(*) FROM sqlite_master").fetchone()[0] == 0:
            execute("PRAGMA journal_mode = WAL")
            with self._open_transaction(is_durable=True):
                for table in _TABLES:
                    execute(f"CREATE TABLE {table}")
                execute("INSERT INTO owner VALUES (?, ?, ?, ?)", owner)
                execute(f"PRAGMA application_id = {APPLICATION_ID}")
                execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        if execute("PRAGMA application_id").fetchone()[0] != APPLICATION_ID:
            raise LedgerError(f"{self.path} is not a blindtune site ledger")
        if not 1 <= (version := execute("PRAGMA user_version").fetchone()[0]) <= FORMAT_VERSION:
            raise LedgerError(
                f"{self.path} has ledger format version {version}, "
                f"but this release supports only versions 1 to {FORMAT_VERSION}"
            )
        self.owner = LedgerOwner(*execute("SELECT * FROM owner").fetchone())
        if owner is not None:
            self.check_owner(owner)
            execute("PRAGMA journal_mode = WAL")
            execute("PRAGMA fullfsync = ON")
            execute("PRAGMA cache_size = -256")
            if version < FORMAT_VERSION:
                # An earlier release would ignore some charges, so it must refuse the file.
                with self._open_transaction(is_durable=True):
                    execute(f"PRAGMA user_version = {FORMAT_VERSION}")

    def check_owner(self, owner: LedgerOwner) -> None:
        """Raise LedgerError unless the ledger belongs to `owner`. A site may be renamed.

        A site that replaces its key rejoins under its name at a higher index. It continues its
        ledger, because an empty one would reset its spent budget.
        """
        has_rejoined = (
            owner.consortium == self.owner.consortium
            and owner.site_name == self.owner.site_name
            and owner.site_index > self.owner.site_index
        )
        if not has_rejoined and self.owner._replace(site_name=owner.site_name) != owner:
            raise LedgerError(
                f"{self.path} belongs to site {self.owner.site_name!r} of consortium "
                f"{self.owner.consortium!r}, and this kit has another identity (site "
                f"{owner.site_name!r} of {owner.consortium!r}); use one data directory per kit"
            )

    @contextmanager
    def _open_transaction(self, is_durable: bool) -> Iterator[sqlite3.Connection]:
        # In WAL mode, NORMAL survives the death of the process, and FULL also a power loss.
        with self._translate_errors(), self._lock_writes(), self._connection as connection:
            connection.execute(f"PRAGMA synchronous = {'FULL' if is_durable else 'NORMAL'}")
            connection.execute("BEGIN IMMEDIATE")
            yield connection

    @contextmanager
    def _lock_writes(self) -> Iterator[None]:
        """Exclude other writers from a commit and from the WAL checkpoint that follows it.

        SQLite's own write lock ends before that checkpoint. Before version 3.51.3, a commit that
        races with another connection's checkpoint can lose transactions (the "WAL-reset bug").
        """
        descriptor = os.open(f"{self.path}-lock", os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, OSError) as error:
            raise LedgerError(f"cannot use the ledger {self.path}: {error}") from error


def _set_aside_foreign_wal(path: Path) -> None:
    """SQLite would merge a killed agent's WAL into a backup that has since replaced its file.

    No field ties a WAL to its file, so this tests whether the file is intact only without it.
    """
    wal_path = Path(f"{path}-wal")
    if not (wal_path.exists() and wal_path.stat().st_size):
        return
    if not _has_intact_entries(path, "mode=ro") and _has_intact_entries(path, "immutable=1"):
        new_path = wal_path.replace(f"{wal_path}.foreign")
        Path(f"{path}-shm").unlink(missing_ok=True)
        logger.warning(
            "%s belongs to another copy of the ledger, and is now %s", wal_path, new_path
        )


def _has_intact_entries(path: Path, query: str) -> bool:
    try:
        with closing(connect_database(path, query)) as connection:
            if connection.execute("PRAGMA quick_check(1)").fetchone()[0] != "ok":
                return False
            rows = enumerate(connection.execute("SELECT * FROM entries ORDER BY entry_index"), 1)
            return all(row[0] == index and _is_intact(*row[1:]) for index, row in rows)
    except sqlite3.DatabaseError as error:
        # An I/O error or a lock says nothing about the content.
        if error.sqlite_errorcode & 0xFF not in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_ERROR):
            raise
        return False


def _compute_index_checksum(entry_index: object) -> int:
    """A checkpoint's checksum continues this one, since a wrong `entry_index` skips charges."""
    return zlib.crc32(repr(entry_index).encode())


def _is_intact(checksum: object, payload: object, initial_checksum: int = 0) -> bool:
    return isinstance(payload, bytes) and checksum == zlib.crc32(payload, initial_checksum)
