"""The files that hold the secrets of a site's rounds in flight.

SQLite leaves deleted rows in its WAL, and ledgers are copied for backups and audits. So the secrets
have files of their own, one per round. When a round ends, its file is overwritten with zeros and
synced, and a later round reuses it.
"""

import os
import struct
import zlib
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path

from blindtune.schema.files import sync_path
from blindtune.site.ledger.file import LedgerError

SECRETS_DIRECTORY_NAME = "round-secrets"

_HEADER = struct.Struct("<QII")  # The round id, and the size and checksum of the secrets.
_sync_data = getattr(os, "fdatasync", os.fsync)


class SecretFiles:
    """Call `load_secrets` once, before any write. It and the writes block."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._paths: dict[int, Path] = {}
        self._free_paths: list[Path] = []

    def load_secrets(self) -> dict[int, bytes]:
        """Return the secrets by round id, and erase any file that a crash left incomplete."""
        secrets_by_round = {}
        try:
            if not self._directory.exists():
                self._directory.mkdir(mode=0o700)
                sync_path(self._directory.parent)
            for path in sorted(self._directory.glob("*.slot")):
                content = path.read_bytes().ljust(_HEADER.size, b"\0")
                round_id, size, _ = _HEADER.unpack_from(content)
                secrets = content[_HEADER.size : _HEADER.size + size]
                is_intact = size and content.startswith(_encode_file(round_id, secrets))
                if is_intact and round_id not in self._paths:
                    secrets_by_round[round_id], self._paths[round_id] = secrets, path
                    continue
                if any(content):
                    _overwrite_file(path, b"")
                self._free_paths.append(path)
        except OSError as error:
            raise LedgerError(f"cannot read {self._directory}: {error}") from error
        return secrets_by_round

    def save_secrets(self, secrets_by_round: Mapping[int, bytes]) -> None:
        """Durably erase the secrets of all other rounds, and store those of the new ones."""
        for write in self.prepare_writes(secrets_by_round):
            write()

    def prepare_writes(self, secrets_by_round: Mapping[int, bytes]) -> list[Callable[[], None]]:
        """Return the writes of `save_secrets`, without blocking. They may run concurrently.

        A new round takes the file of one that has ended, so one write both erases and stores.
        """
        contents: dict[Path, bytes] = {}
        for round_id in self._paths.keys() - secrets_by_round.keys():
            self._free_paths.append(path := self._paths.pop(round_id))
            contents[path] = b""
        new_paths = set()
        for round_id in secrets_by_round.keys() - self._paths.keys():
            if self._free_paths:
                path = self._free_paths.pop()
            else:
                paths = {self._directory / f"{index}.slot" for index in range(len(self._paths) + 1)}
                new_paths.add(path := min(paths.difference(self._paths.values())))
            self._paths[round_id] = path
            contents[path] = _encode_file(round_id, secrets_by_round[round_id])
        return [
            partial(self._write_file, path, content, is_new=path in new_paths)
            for path, content in contents.items()
        ]

    def _write_file(self, path: Path, content: bytes, is_new: bool) -> None:
        try:
            if is_new:
                path.touch(mode=0o600)
                sync_path(self._directory)
            _overwrite_file(path, content)
        except OSError as error:
            raise LedgerError(f"cannot write to {self._directory}: {error}") from error


def _encode_file(round_id: int, secrets: bytes) -> bytes:
    checksum = zlib.crc32(secrets, zlib.crc32(round_id.to_bytes(8, "little")))
    return _HEADER.pack(round_id, len(secrets), checksum) + secrets


def _overwrite_file(path: Path, content: bytes) -> None:
    """Replace every byte in place. Truncation would leave the old blocks on the disk."""
    with path.open("r+b") as file:
        file.write(content.ljust(os.fstat(file.fileno()).st_size, b"\0"))
        file.flush()
        _sync_data(file.fileno())
