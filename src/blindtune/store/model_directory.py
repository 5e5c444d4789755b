"""One replica's files of shared models. Each is named by its SHA-256, so an old disk is harmless.

A partial file's name has the digest, the final size and its writer. Every method blocks.
"""

import contextlib
import errno
import hashlib
import os
import shutil
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from blindtune.schema.api import StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.files import create_private_directory, sync_path
from blindtune.schema.model_files import compute_file_digest, read_model_layout

MAX_DIRECTORY_BYTES = 8 * 2**30
# An upload that has stalled for this long holds only the bytes that it has sent.
RESERVATION_SECONDS = 120.0
_PROBE_BYTES = 2**20
_DIGEST_PATTERN = "[0-9a-f]" * 64


@dataclass(frozen=True)
class PartialFile:
    """`writer` keeps one user's bytes from spoiling another's upload of the same digest."""

    digest: str
    size: int
    writer: str

    @property
    def name(self) -> str:
        return f"{self.digest}.{self.size}.{hashlib.sha256(self.writer.encode()).hexdigest()[:16]}"


def read_model_range(directory: Path, digest: str, offset: int, length: int) -> bytes:
    """Return no bytes if `directory` lacks a readable file."""
    with contextlib.suppress(OSError), (directory / digest).open("rb", buffering=0) as file:
        return os.pread(file.fileno(), length, offset)
    return b""


def copy_models(source: Path, target: Path) -> tuple[int, list[str]]:
    """Durably copy the complete files. Return their count, and the digests of the damaged ones."""
    copies, count, damaged_digests = ModelDirectory(target), 0, []
    for path in sorted(source.glob(_DIGEST_PATTERN)):
        create_private_directory(target)
        with contextlib.suppress(FileNotFoundError):  # A running replica has deleted it.
            partial = PartialFile(path.name, path.stat().st_size, "")
            shutil.copy(path, target / partial.name)
            try:
                copies.commit_file(partial)
                count += 1
            except InputError:
                damaged_digests.append(path.name)
    return count, damaged_digests


class ModelDirectory:
    def __init__(self, path: Path, max_bytes: int = MAX_DIRECTORY_BYTES) -> None:
        self.path, self._max_bytes = path, max_bytes
        self._reservation_lock = threading.Lock()
        self._reservation_times: dict[PartialFile, float] = {}

    def list_names(self) -> list[str]:
        """Return those of the complete and the partial files."""
        return [path.name for path in self.path.glob(_DIGEST_PATTERN + "*")]

    def get_size(self, name: str) -> int | None:
        """Return None without that file."""
        with contextlib.suppress(FileNotFoundError):
            return (self.path / name).stat().st_size
        return None

    def delete_file(self, name: str) -> None:
        (self.path / name).unlink(missing_ok=True)

    def probe_disk(self) -> None:
        """Raises OSError unless a chunk can be written."""
        create_private_directory(self.path)
        with tempfile.TemporaryFile(dir=self.path) as file:
            os.posix_fallocate(file.fileno(), 0, _PROBE_BYTES)

    def write_chunk(self, partial: PartialFile, offset: int, data: bytes) -> int:
        """Return the bytes that the file has. A chunk at another offset changes nothing."""
        if offset + len(data) > partial.size:
            raise InputError(
                f"offset = {offset} and the {len(data)} bytes exceed size = {partial.size}"
            )
        self._reserve_space(partial)
        if offset != (size := self.get_size(partial.name) or 0):
            return size
        with (self.path / partial.name).open("r+b") as file:
            file.seek(offset)
            return offset + file.write(data)

    def measure_excess_bytes(self, fraction: float) -> float:
        """Return by how much files and reservations exceed `fraction` of the limit."""
        with self._reservation_lock:
            return sum(self._measure_sizes().values()) - fraction * self._max_bytes

    def count_missing_bytes(self, partial: PartialFile) -> int:
        """Return by how much `partial` would exceed the limit. It is at most 0 if it fits."""
        with self._reservation_lock:
            sizes = self._measure_sizes() | {partial.name: partial.size}
        return sum(sizes.values()) - self._max_bytes

    def _measure_sizes(self) -> dict[str, int]:
        """Return, by name, the bytes that count towards the limit. Ends the lapsed reservations."""
        sizes = {name: self.get_size(name) or 0 for name in self.list_names()}
        self._reservation_times = {
            partial: write_time
            for partial, write_time in self._reservation_times.items()
            if partial.name in sizes and time.monotonic() < write_time + RESERVATION_SECONDS
        }
        return sizes | {partial.name: partial.size for partial in self._reservation_times}

    def _reserve_space(self, partial: PartialFile) -> None:
        with self._reservation_lock:
            if partial not in self._reservation_times or self.get_size(partial.name) is None:
                self._require_space(partial)
                create_private_directory(self.path)
                (self.path / partial.name).touch(0o600)
            self._reservation_times[partial] = time.monotonic()

    def _require_space(self, partial: PartialFile) -> None:
        sizes = self._measure_sizes()
        used_bytes = sum(sizes.values()) - sizes.get(partial.name, 0)
        if used_bytes + partial.size > self._max_bytes:
            raise StudyConflictError(
                f"the replica's models take {used_bytes} bytes, and size = {partial.size} would "
                f"exceed the limit of {self._max_bytes}; it frees the files that no study needs"
            )
        others = self._reservation_times.keys() - {partial}
        own_bytes = sum(item.size for item in others if item.writer == partial.writer)
        if partial.writer and own_bytes and own_bytes + partial.size > self._max_bytes // 4:
            raise StudyConflictError(
                f"this user's unfinished uploads take {own_bytes} bytes, and size = {partial.size} "
                f"would exceed one user's limit of {self._max_bytes // 4}"
            )

    def commit_file(self, partial: PartialFile) -> None:
        """Make a complete file durable under its digest, or delete it and raise InputError."""
        path = self.path / partial.name
        try:
            if (digest := compute_file_digest(path)) != partial.digest:
                raise InputError(f"the file has the SHA-256 {digest}, not {partial.digest}")
            read_model_layout(path)
            sync_path(path)
            path.replace(self.path / digest)
            sync_path(self.path)
        finally:
            path.unlink(missing_ok=True)

    def verify_file(self, digest: str) -> bool:
        """Return whether an intact copy is durable. A damaged one is deleted."""
        try:
            is_intact = compute_file_digest(self.path / digest) == digest
        except FileNotFoundError:
            return False
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            is_intact = False  # A sector is unreadable.
        if is_intact:
            sync_path(self.path)  # A crash can have interrupted `commit_file`.
        else:
            self.delete_file(digest)
        return is_intact
