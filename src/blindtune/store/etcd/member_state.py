"""The file beside etcd's data that shows whether that data is current.

A running member increments its *generation* twice a second and syncs it before it tells the other
replicas. They keep the highest generation that they have seen. A disk whose generation is lower
than one that another replica knows was rolled back. A second copy of the generation is among etcd's
write-ahead log files, and shows a rollback of only those.
"""

import asyncio
import logging
import os
import shutil
import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from blindtune.schema.files import sync_path, write_file_atomically
from blindtune.store.etcd.process import EtcdVersion
from blindtune.store.interface import StorageError

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1
STATE_FILE_NAME = "state.json"
_CONFIRMATION_FILE_NAME = "confirmed-generation"
_DATA_GENERATION_FILE_NAME = "blindtune-generation"
_GENERATION_SIZE = 8


class MemberState(msgspec.Struct, frozen=True):
    """`may_resume` is False when the data is stale, of unknown origin, or a new learner's.

    `etcd_version` is the major and minor version of the program that last ran on the data, and
    `etcd_full_version` includes its patch number. Release 0.2 stored only the former.
    `is_abandoned` means that the data counts as absent: it was replaced by an old copy, or the log
    has moved to an external etcd. `data_generation` is the last one that was synced into the data.
    `creation_term` is the log's highest term when the member was created.
    """

    generation: int = 0
    may_resume: bool = False
    peer_url: str = ""
    etcd_version: EtcdVersion | None = None
    etcd_full_version: EtcdVersion = ()
    is_abandoned: bool = False
    data_generation: int = 0
    creation_term: int = 0


class _StateDocument(msgspec.Struct):
    format_version: int
    member: MemberState = MemberState()
    known_generations: dict[str, int] = {}


class MemberStateFile:
    """`member` is always on disk. `known_generations` is written along with it.

    Attributes:
        sync_seconds: The mean duration of a sync in the last write.
    """

    def __init__(self, directory: Path) -> None:
        self.etcd_data_directory = directory / "data"
        self._wal_directory = self.etcd_data_directory / "member" / "wal"
        self._data_generation_path = self._wal_directory / _DATA_GENERATION_FILE_NAME
        self._path = directory / STATE_FILE_NAME
        self._confirmation_path = directory / _CONFIRMATION_FILE_NAME
        try:
            directory.mkdir(mode=0o700, exist_ok=True)
            document = msgspec.json.decode(self._path.read_bytes(), type=_StateDocument)
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            document = _StateDocument(FORMAT_VERSION)
        except OSError as error:
            raise StorageError(f"Cannot read {self._path}: {error}") from error
        if document.format_version != FORMAT_VERSION:
            raise StorageError(
                f"{self._path} has format version {document.format_version}, "
                f"but this release supports only version {FORMAT_VERSION}"
            )
        self.member, self.sync_seconds = document.member, 0.0
        self.known_generations = document.known_generations
        if self._is_data_replaced():
            self.member = msgspec.structs.replace(self.member, is_abandoned=True)

    def get_member_with_data(self) -> MemberState | None:
        """Return `member`, or None if it is abandoned or etcd has no write-ahead log."""
        has_data = self._wal_directory.is_dir()
        return self.member if has_data and not self.member.is_abandoned else None

    def write_confirmation(self) -> None:
        """Record the operator's word that the disk is no old copy. The next start outdates it."""
        write_file_atomically(self._confirmation_path, b"%d" % self.member.generation, 0o644)

    def is_confirmed(self) -> bool:
        try:
            return self._confirmation_path.read_bytes() == b"%d" % self.member.generation
        except FileNotFoundError:
            return False
        except OSError as error:
            raise StorageError(f"Cannot read {self._confirmation_path}: {error}") from error

    def record_generations(self, generations: Mapping[str, int]) -> None:
        for name, generation in generations.items():
            self.known_generations[name] = max(generation, self.known_generations.get(name, 0))

    async def advance_generation(
        self, peer_url: str, etcd_version: EtcdVersion, known_generation: int, may_resume: bool
    ) -> None:
        """Mark the data as current, with a generation above `known_generation`, or as abandoned."""
        if self.member.is_abandoned or await asyncio.to_thread(self._is_data_replaced):
            return await self.mark_abandoned()
        # The clock keeps generations increasing across a wiped disk that no reachable peer knew.
        clock = time.time_ns() // 1_000_000
        generation = max(self.member.generation + 1, known_generation + 1, clock)
        data_generation = generation if self._wal_directory.is_dir() else 0
        await self._save_member(
            MemberState(
                generation,
                may_resume,
                peer_url,
                etcd_version[:2],
                etcd_version,
                data_generation=data_generation,
                creation_term=self.member.creation_term,
            )
        )

    async def delete_data(self, creation_term: int) -> None:
        """Prepare the directory for a new member."""
        await self.mark_abandoned()
        with suppress(FileNotFoundError):
            await asyncio.to_thread(shutil.rmtree, self.etcd_data_directory)
        await self._save_member(MemberState(self.member.generation, creation_term=creation_term))

    async def mark_stale(self) -> None:
        await self._save_member(msgspec.structs.replace(self.member, may_resume=False))

    async def mark_abandoned(self) -> None:
        if not self.member.is_abandoned:
            await self._save_member(msgspec.structs.replace(self.member, is_abandoned=True))

    async def _save_member(self, member: MemberState) -> None:
        data = msgspec.json.encode(_StateDocument(FORMAT_VERSION, member, self.known_generations))

        def write_files() -> None:
            if member.data_generation > self.member.data_generation:
                self._write_data_generation(member.data_generation)
            start_time = time.monotonic()
            write_file_atomically(self._path, data)  # It syncs the file and the directory.
            self.sync_seconds = (time.monotonic() - start_time) / 2

        write = asyncio.ensure_future(asyncio.to_thread(write_files))
        try:
            await asyncio.shield(write)
        except OSError as error:
            raise StorageError(f"Cannot write {self._path}: {error}") from error
        finally:
            # After a cancellation, the write must not outlive the lock on the data directory.
            await asyncio.wait([write])
        self.member = member

    def _write_data_generation(self, generation: int) -> None:
        """Overwrite the file in place, which takes one sync. It cannot tear within a sector."""
        with suppress(FileNotFoundError):  # The next `_is_data_replaced` shows the deletion.
            descriptor = os.open(self._data_generation_path, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.pwrite(descriptor, generation.to_bytes(_GENERATION_SIZE), 0)
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
            if not self.member.data_generation:
                sync_path(self._wal_directory)

    def _is_data_replaced(self) -> bool:
        """Return whether etcd's data is older than `member`, or was deleted."""
        try:
            generation = int.from_bytes(self._data_generation_path.read_bytes())
        except FileNotFoundError:
            generation = 0
        except OSError as error:
            raise StorageError(f"Cannot read {self._data_generation_path}: {error}") from error
        if is_replaced := generation < self.member.data_generation:
            logger.warning("%s was deleted or replaced by an old copy", self.etcd_data_directory)
        return is_replaced
