"""Keeps a replica's state level with its log, and maintains the snapshot file."""

import asyncio
import contextlib
import logging
from dataclasses import dataclass
from pathlib import Path

from blindtune.coordinator.runtime.snapshot import (
    SnapshotError,
    capture_snapshot,
    read_snapshot,
    write_snapshot,
)
from blindtune.coordinator.runtime.snapshot_archive import (
    EndedStudy,
    FileArchive,
    capture_ended_studies,
)
from blindtune.coordinator.state.archive import ArchivedStudy
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.schema.arrays import AnyArray
from blindtune.schema.errors import BlindtuneError
from blindtune.store.archive import find_entry_hash
from blindtune.store.interface import LogEntry, StorageError

logger = logging.getLogger(__name__)

SNAPSHOT_FILE_NAME = "snapshot.npz"
ARCHIVE_DIRECTORY_NAME = "ended-studies"
# A snapshot is due when the log has grown by this size, and by a fraction of the last snapshot's.
# That keeps both its amortized cost and the replay after a restart proportional to the state.
_MIN_LOG_BYTES = 8 * 2**20
_LOG_TO_SNAPSHOT_RATIO = 0.125
# One is also due when it would free this many releases of ended studies, and half of the history.
_MIN_ENDED_RELEASE_COUNT = 10_000
# Only a site that is further behind costs the leader a read of the log file.
_KEPT_HASH_COUNT = 16_384


@dataclass(frozen=True)
class CapturedSnapshot:
    """`arrays` still has the tables of `ended_studies`. The next snapshot refers to the archive."""

    arrays: dict[str, AnyArray]
    log_index: int
    archived_keys: set[str]
    ended_studies: list[EndedStudy]


def _list_archived_keys(state: CampaignState) -> set[str]:
    return {study.archived.key for study in state.studies if study.archived}


class StateLoader:
    """Owns the `CampaignState` of one replica."""

    def __init__(self, data_directory: Path, log_path: Path) -> None:
        self._snapshot_path = data_directory / SNAPSHOT_FILE_NAME
        self._log_path = log_path
        self._archive = FileArchive(data_directory / ARCHIVE_DIRECTORY_NAME, log_path)
        self.state = CampaignState()
        self._snapshot_bytes = self._log_bytes = self._end_count = self._ended_release_count = 0
        self._writer: asyncio.Task[None] | None = None

    @property
    def has_damaged_archive(self) -> bool:
        """Whether a part of `state` that has left memory cannot be read."""
        keys = self._archive.damaged_keys
        if keys and not keys & _list_archived_keys(self.state):
            keys.clear()  # A reader of an earlier state has met a file that was deleted since.
        return bool(keys) or self._archive.lacks_entry_hash

    async def reset_state(self) -> None:
        """Go back to the snapshot, or to the empty state if the snapshot is not usable."""
        await self.wait_for_snapshot()
        if self.has_damaged_archive:
            logger.warning("replaying the whole log, because a cache of the state is damaged")
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._snapshot_path.unlink)
            self.state = CampaignState()
        else:
            self.state = await asyncio.to_thread(self._read_verified_snapshot)
        self._archive.lacks_entry_hash = False
        self._log_bytes = self._ended_release_count = 0
        self._end_count = len(self.state.study_ends)

    def _read_verified_snapshot(self) -> CampaignState:
        if not self._snapshot_path.exists():
            return CampaignState()
        try:
            state = read_snapshot(self._snapshot_path, self._archive)
            self._archive.require_studies(_list_archived_keys(state))
            index = state.log_index
            if self._archive.read_entry_hash(index) != state.get_entry_hash(index):
                raise SnapshotError(f"the log does not have its entry {index}")
        except SnapshotError as error:
            logger.warning("replaying the whole log instead of the snapshot: %s", error)
            return CampaignState()
        self._snapshot_bytes = self._snapshot_path.stat().st_size
        return state

    def apply_entry(self, entry: LogEntry) -> None:
        """Apply the next committed entry."""
        self.state.apply_payload(entry.payload)
        if self.state.get_entry_hash(entry.index) != entry.entry_hash:
            raise StorageError(f"log entry {entry.index} does not continue the hash chain")
        self.save_snapshot(self.capture_due_snapshot([entry.payload]))

    def capture_due_snapshot(self, payloads: list[bytes]) -> CapturedSnapshot | None:
        """Count the applied `payloads`, and return a copy of the state if a snapshot is due."""
        self._log_bytes += sum(map(len, payloads))
        due_bytes = max(_MIN_LOG_BYTES, _LOG_TO_SNAPSHOT_RATIO * self._snapshot_bytes)
        for _, study_index in self.state.study_ends[self._end_count :]:
            self._ended_release_count += self.state.studies[study_index].progress.release_count
            self._end_count += 1
        due_count = max(_MIN_ENDED_RELEASE_COUNT, len(self.state.history) / 2)
        is_due = self._log_bytes >= due_bytes or self._ended_release_count >= due_count
        if not is_due or (self._writer and not self._writer.done()):
            return None
        arrays = capture_snapshot(self.state)
        self._log_bytes = self._ended_release_count = 0
        self._snapshot_bytes = sum(array.nbytes for array in arrays.values())
        keys, ended_studies = _list_archived_keys(self.state), capture_ended_studies(self.state)
        return CapturedSnapshot(arrays, self.state.log_index, keys, ended_studies)

    def save_snapshot(self, snapshot: CapturedSnapshot | None) -> None:
        """Start to write a result of `capture_due_snapshot`, whose entries must be committed."""
        if snapshot:
            self._writer = asyncio.create_task(self._write_snapshot(snapshot))

    async def _write_snapshot(self, snapshot: CapturedSnapshot) -> None:
        try:
            archived, first_hash_index = await asyncio.to_thread(self._write_files, snapshot)
        except (OSError, BlindtuneError) as error:
            logger.warning("cannot write the snapshot %s: %s", self._snapshot_path, error)
            return
        state = self.state
        state.archive = self._archive
        state.archive_entry_hashes(first_hash_index)
        state.archive_studies(
            {
                ended.study.index: summary
                for ended, summary in zip(snapshot.ended_studies, archived, strict=True)
                if ended.is_current
            }
        )

    def _write_files(self, snapshot: CapturedSnapshot) -> tuple[list[ArchivedStudy], int]:
        """Return the newly archived studies, and the first entry hash that must stay in memory."""
        write_snapshot(self._snapshot_path, snapshot.arrays)
        self._archive.retain_studies(snapshot.archived_keys)
        archived = list(map(self._archive.write_study, snapshot.ended_studies))
        # The local log file can lag behind the committed log.
        index = snapshot.log_index - _KEPT_HASH_COUNT
        return archived, index if index > 0 and find_entry_hash(self._log_path, index) else 0

    async def wait_for_snapshot(self) -> None:
        """Wait until no snapshot is being written."""
        if self._writer is not None:
            await asyncio.shield(self._writer)
