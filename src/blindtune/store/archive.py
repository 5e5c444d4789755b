"""Offline reading, backup and restore of log files. All calls block. gRPC is not needed."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from pathlib import Path

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.crypto.redaction import is_redacted
from blindtune.schema.errors import BlindtuneError, InputError
from blindtune.schema.files import sync_path
from blindtune.store.config import ETCD_DIRECTORY_NAME, LOG_FILE_NAME
from blindtune.store.interface import DamagedLogError, LogEntry, StorageError
from blindtune.store.local_log import lock_log_file
from blindtune.store.log_file import (
    PAGE_ENTRY_LIMIT,
    TERM_COUNTER,
    LogFile,
    chain_payloads,
    find_chain_break,
)
from blindtune.store.synced_head import get_head_path, require_last_entries

# Returns a payload to append after the given last one. The returned index does not count it.
MarkerFactory = Callable[[bytes], bytes]


def _open_log_file(path: Path, *, allow_truncation: bool = False) -> closing[LogFile]:
    log_path = path / LOG_FILE_NAME if path.is_dir() else path
    if not log_path.is_file():
        raise InputError(f"The log file {log_path} does not exist")
    return closing(LogFile(log_path, is_writable=False, allow_truncation=allow_truncation))


def _iterate_pages(log_file: LogFile, after_index: int) -> Iterator[list[LogEntry]]:
    """Read up to the current head, with one short transaction per page."""
    last_index, _ = log_file.read_head()
    while after_index < last_index:
        if not (page := log_file.read_page(after_index)):
            raise DamagedLogError(f"{log_file.path} is damaged after index {after_index}")
        yield page
        after_index = page[-1].index


def iterate_log_entries(path: Path, after_index: int = 0) -> Iterator[LogEntry]:
    """Yield the entries of a log file or data directory, whose replica may be running.

    The hash chain is not verified, so that an audit can report each violation itself.
    """
    with _open_log_file(path) as log_file:
        for page in _iterate_pages(log_file, after_index):
            yield from page


def find_entry_hash(path: Path, index: int) -> bytes | None:
    """Return the hash of an entry of a log file or data directory, if it has that entry."""
    with _open_log_file(path) as log_file:
        return log_file.find_entry_hash(index)


def read_last_index(path: Path) -> int:
    """Return the index of the last entry, or raise `DamagedLogError`."""
    with _open_log_file(path) as log_file:
        return log_file.read_verified_head()[0]


def read_term(path: Path) -> int:
    """Return the highest term that the log's replica has seen."""
    with _open_log_file(path) as log_file:
        return log_file.read_counter(TERM_COUNTER)


def read_intact_entries(
    path: Path, after_index: int, entry_limit: int = PAGE_ENTRY_LIMIT
) -> list[LogEntry]:
    """Return a verified page above `after_index` that ends before the first damaged entry."""
    # The damage can prevent opening the file.
    with suppress(BlindtuneError), _open_log_file(path, allow_truncation=True) as log_file:
        return _read_intact_page(log_file, after_index, entry_limit)
    return []


def _read_intact_page(log_file: LogFile, after_index: int, entry_limit: int) -> list[LogEntry]:
    while entry_limit > 0:
        try:
            return log_file.read_verified_page(after_index, entry_limit)
        except DamagedLogError:
            entry_limit //= 2
    return _recompute_damaged_hash(log_file, after_index)


def _recompute_damaged_hash(log_file: LogFile, after_index: int) -> list[LogEntry]:
    """Return the next entry if only its stored hash, or that of its predecessor, is damaged.

    The stored hash of the following entry then confirms the recomputed one.
    """
    for start_index in range(max(after_index - 1, 0), after_index + 1):
        with suppress(DamagedLogError):
            previous_hash = log_file.read_stored_hash(start_index)
            stored = log_file.read_page(start_index, entry_limit=1)
            stored += log_file.read_page(start_index + 1, entry_limit=1)
            entries = chain_payloads(previous_hash, start_index + 1, [e.payload for e in stored])
            is_confirmed = len(stored) == 2 and entries[1] == stored[1]
            if is_confirmed and find_chain_break(previous_hash, entries) is None:
                return [entries[after_index - start_index]]
    return []


def _iterate_intact_pages(log_file: LogFile, after_index: int) -> Iterator[list[LogEntry]]:
    """Read up to the first damaged entry. Raises `DamagedLogError` if no entry precedes it."""
    page = log_file.read_verified_page(after_index, entry_limit=1)
    while page:
        yield page
        page = _read_intact_page(log_file, page[-1].index, PAGE_ENTRY_LIMIT)


def back_up_log(path: Path, backup_path: Path, create_marker: MarkerFactory | None = None) -> int:
    """Copy a log file or data directory's log, and return the copy's last index.

    The replica may be running: the log is append-only, so any prefix is consistent. The hash
    chain is verified. `backup_path` must not exist, and appears only when it is complete.
    """
    if backup_path.exists():
        raise InputError(f"{backup_path} already exists")
    with _open_log_file(path) as log_file:
        require_last_entries(log_file)
    return _write_copy(path, backup_path, create_marker)


def _write_copy(
    path: Path,
    backup_path: Path,
    create_marker: MarkerFactory | None,
    allow_lost_entries: bool = False,
) -> int:
    try:
        backup_path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=backup_path.parent, prefix=".backup-") as directory:
            temporary_path = Path(directory) / LOG_FILE_NAME
            temporary_path.touch(mode=0o600)
            last_index = _copy_verified_log(path, temporary_path, create_marker, allow_lost_entries)
            temporary_path.rename(backup_path)
        sync_path(backup_path.parent)
    except OSError as error:
        raise StorageError(f"Cannot write {backup_path}: {error}") from error
    return last_index


def restore_log(
    backup_path: Path,
    data_directory: Path,
    create_marker: MarkerFactory | None = None,
    *,
    allow_lost_entries: bool = False,
) -> int:
    """Make an unused data directory continue a backup, and return the last index.

    Restore to at least one replica, and start the others with empty data directories. The new
    cluster continues the indices, the hash chain and the terms of the longest log among them.
    """
    log_path = data_directory / LOG_FILE_NAME
    with lock_log_file(log_path):
        for name in (LOG_FILE_NAME, f"{LOG_FILE_NAME}-wal", ETCD_DIRECTORY_NAME):
            if (data_directory / name).exists():
                raise InputError(
                    f"data_directory {data_directory} already contains {name}. "
                    "Restore into an empty directory."
                )
        with _open_log_file(backup_path, allow_truncation=allow_lost_entries) as backup:
            if not allow_lost_entries:
                require_last_entries(backup)
            if not backup.read_page(0, entry_limit=1):
                raise InputError(f"The backup {backup_path} has no entries")
        get_head_path(log_path).unlink(missing_ok=True)
        return _write_copy(backup_path, log_path, create_marker, allow_lost_entries)


def _reject_site_export(source: LogFile, index: int) -> None:
    """Raise `StorageError` if the hash chain ends at `index` because that entry is redacted."""
    page: list[LogEntry] = []
    with suppress(StorageError):  # An unreadable entry is damage.
        page = source.read_page(index - 1, entry_limit=1)
    if page and isinstance(page[0].payload, bytes) and is_redacted(page[0].payload):
        raise StorageError(
            f"{source.path} is an export for one site, which lacks the other sites' charges. "
            "Use a backup, or an export without --site."
        )


def _copy_verified_log(
    source_path: Path,
    target_path: Path,
    create_marker: MarkerFactory | None,
    allow_lost_entries: bool,
) -> int:
    iterate_pages = _iterate_intact_pages if allow_lost_entries else _iterate_pages
    last_index, last_hash = 0, GENESIS_HASH
    with (
        _open_log_file(source_path, allow_truncation=allow_lost_entries) as source,
        closing(LogFile(target_path, is_writable=True)) as target,
    ):
        for page in iterate_pages(source, 0):
            if (broken_index := find_chain_break(last_hash, page)) is not None:
                _reject_site_export(source, broken_index)
                raise StorageError(
                    f"The hash chain of {source.path} breaks at index {broken_index}"
                )
            target.insert_entries(page)
            last_index, last_hash = page[-1].index, page[-1].entry_hash
        if allow_lost_entries:
            _reject_site_export(source, last_index + 1)
        if create_marker and last_index:
            marker = create_marker(page[-1].payload)
            target.insert_entries(chain_payloads(last_hash, last_index + 1, [marker]))
        target.write_counter(TERM_COUNTER, source.read_counter(TERM_COUNTER))
        target.merge_write_ahead_log()
    return last_index
