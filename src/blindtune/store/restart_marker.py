"""Tells a restart of a replica's process from a restart on an old copy of its data directory.

No file of a directory can show that the directory was rolled back. The marker is therefore outside
it, and is valid only in the boot that wrote it: a restore of the whole host takes a new boot. It
holds the highest counters that the directory has synced, and identifies the directory by the inode
and the change time of its lock file, which no copy preserves. It is never synced. All calls block.
"""

import hashlib
import logging
import os
import struct
import tempfile
from pathlib import Path

from blindtune.store.interface import StorageError

logger = logging.getLogger(__name__)

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_CONTENT = struct.Struct("<QQ32s")
_INDEX_OFFSET, _GENERATION_OFFSET, _IDENTITY_OFFSET = 0, 8, 16


def get_marker_path(data_directory: Path) -> Path:
    """Prefer systemd's `RuntimeDirectory`, since each restart empties a service's `PrivateTmp`."""
    root = os.environ.get("RUNTIME_DIRECTORY", "").partition(":")[0] or tempfile.gettempdir()
    digest = hashlib.sha256(os.fsencode(data_directory.resolve())).hexdigest()
    return Path(root, f"blindtune-markers-{os.getuid()}", digest[:32])


class RestartMarker:
    """The caller holds the lock file `lock_path` from `open` to `close`.

    Attributes:
        verified_index: None while the directory may lack what its replica has acknowledged.
            Afterwards an index that the replica's log had at some time in this process.
    """

    def __init__(self, lock_path: Path) -> None:
        self._lock_path = lock_path
        self._descriptor: int | None = None
        self._identity = b""
        self.verified_index: int | None = None

    def open(self, last_index: int, generation: int = 0) -> None:
        """Compare the marker with the directory, which has these counters, and replace it."""
        try:
            expected_identity = self._compute_identity()
            self._lock_path.touch()  # This also invalidates a marker that is in another directory.
            self._identity = self._compute_identity()
            path = get_marker_path(self._lock_path.parent)
            path.parent.mkdir(mode=0o700, exist_ok=True)
            if path.parent.lstat().st_uid != os.getuid():
                raise PermissionError(f"{path.parent} belongs to another user")
            self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
            content = os.read(self._descriptor, _CONTENT.size).ljust(_CONTENT.size, b"\0")
            os.pwrite(self._descriptor, _CONTENT.pack(last_index, generation, b""), 0)
        except OSError as error:
            logger.warning("Without a restart marker, a restart counts as a reboot: %s", error)
            return self.close()
        marked_index, marked_generation, identity = _CONTENT.unpack(content)
        has_counters = last_index >= marked_index and generation >= marked_generation
        if identity == expected_identity and has_counters:
            self.mark_verified(last_index)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def mark_verified(self, last_index: int) -> None:
        """Record that the directory, whose log ends at `last_index`, has caught up."""
        self._write_field(self._identity, _IDENTITY_OFFSET)
        self.verified_index = last_index

    def mark_unverified(self) -> None:
        """Record that the directory may lack an acknowledged entry."""
        self._write_field(bytes(len(self._identity)), _IDENTITY_OFFSET)
        self.verified_index = None

    def record_index(self, last_index: int) -> None:
        """Call this after the log's sync, and before an acknowledgement relies on that."""
        self._write_field(last_index.to_bytes(8, "little"), _INDEX_OFFSET)

    def record_generation(self, generation: int) -> None:
        """Call this after the sync of `MemberState.generation`."""
        self._write_field(generation.to_bytes(8, "little"), _GENERATION_OFFSET)

    def _write_field(self, content: bytes, offset: int) -> None:
        if self._descriptor is not None:
            try:
                os.pwrite(self._descriptor, content, offset)
            except OSError as error:
                path = get_marker_path(self._lock_path.parent)
                raise StorageError(f"Cannot write {path}: {error}") from error

    def _compute_identity(self) -> bytes:
        status = self._lock_path.stat()
        text = f"{_BOOT_ID_PATH.read_text()} {status.st_dev} {status.st_ino} {status.st_ctime_ns}"
        return hashlib.sha256(text.encode()).digest()
