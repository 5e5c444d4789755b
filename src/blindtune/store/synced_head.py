"""A lower bound of a log's last index, in a file beside the log. All calls block.

SQLite takes a damaged write-ahead log for a torn write, and drops the rest of it without an error.
The bound is written after the log's sync. An old one is valid too, so it is synced only beside the
log's only copy, where nothing else would show the loss of the last entries after a power cut.
"""

import os
import struct
import zlib
from pathlib import Path

from blindtune.schema.files import write_file_atomically
from blindtune.store.interface import DamagedLogError, StorageError
from blindtune.store.log_file import LogFile

_RECORD = struct.Struct("<QI")


def get_head_path(log_path: Path) -> Path:
    return log_path.with_name(log_path.name.removesuffix(".sqlite") + ".head")


def _encode_index(index: int) -> bytes:
    return _RECORD.pack(index, zlib.crc32(index.to_bytes(8)))


class SyncedIndexFile:
    """Stays open, so that an append needs no free file descriptor."""

    def __init__(self, log_path: Path, *, is_durable: bool = False) -> None:
        self._path = get_head_path(log_path)
        self._is_durable = is_durable
        self.initial_index = _read_synced_index(log_path) or 0
        self._descriptor = self._open_file()

    def _open_file(self) -> int:
        try:
            if self._is_durable and not self._path.exists():
                write_file_atomically(self._path, b"")
            return os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
        except OSError as error:
            raise StorageError(f"Cannot open {self._path}: {error}") from error

    def write_index(self, index: int) -> None:
        """Keep a higher stored index until a replica has fetched its lost entries again."""
        if index < self.initial_index:
            return
        try:
            if not os.fstat(self._descriptor).st_nlink:
                deleted_descriptor, self._descriptor = self._descriptor, self._open_file()
                os.close(deleted_descriptor)
            os.pwrite(self._descriptor, _encode_index(index), 0)
            if self._is_durable:
                os.fdatasync(self._descriptor)
        except OSError as error:
            raise StorageError(f"Cannot write {self._path}: {error}") from error

    def close(self) -> None:
        os.close(self._descriptor)


def _read_synced_index(log_path: Path) -> int | None:
    """Return None if the file is missing or damaged."""
    path = get_head_path(log_path)
    try:
        content = path.read_bytes()[: _RECORD.size].ljust(_RECORD.size, b"\0")
    except FileNotFoundError:
        return None
    except OSError as error:
        raise StorageError(f"Cannot read {path}: {error}") from error
    index: int = _RECORD.unpack(content)[0]
    return index if content == _encode_index(index) else None


def require_last_entries(log_file: LogFile) -> None:
    """Raise `DamagedLogError` if they are lost, which the hash chain cannot show."""
    if (synced_index := _read_synced_index(log_file.path)) is None:
        log_file.verify_structure()
    elif (last_index := log_file.read_head()[0]) < synced_index:
        raise DamagedLogError(
            f"{log_file.path} ends at index {last_index}, but "
            f"{get_head_path(log_file.path).name} shows that it had {synced_index} entries"
        )
