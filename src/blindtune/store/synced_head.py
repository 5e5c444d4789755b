"""A lower bound of a log's last index, in a file beside the log. All calls block.

SQLite takes a damaged write-ahead log for a torn write, and drops the rest of it without an error.
The bound is written after the log's sync. It is not synced itself, since an old one is valid too.
"""

import os
import struct
import zlib
from pathlib import Path

from blindtune.store.interface import DamagedLogError, StorageError

_RECORD = struct.Struct("<QI")


def get_head_path(log_path: Path) -> Path:
    return log_path.with_suffix(".head")


def _encode_index(index: int) -> bytes:
    return _RECORD.pack(index, zlib.crc32(index.to_bytes(8)))


def write_synced_index(log_path: Path, index: int) -> None:
    path = get_head_path(log_path)
    try:
        with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(_encode_index(index))
    except OSError as error:
        raise StorageError(f"Cannot write {path}: {error}") from error


def read_synced_index(log_path: Path) -> int | None:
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


def require_synced_entries(log_path: Path, last_index: int, synced_index: int | None) -> None:
    """Raise `DamagedLogError` if the log ends before a result of `read_synced_index`."""
    if synced_index is not None and last_index < synced_index:
        raise DamagedLogError(
            f"{log_path} ends at index {last_index}, but {get_head_path(log_path).name} shows that "
            f"it had {synced_index} entries"
        )
