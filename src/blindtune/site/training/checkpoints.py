"""The checkpoints of open trials, and the scratch directories of trainings."""

import asyncio
import contextlib
import fcntl
import hashlib
import os
import shutil
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION, convert_trial_ids
from blindtune.schema.files import create_private_directory, sync_path

_FICLONE = 0x40049409


def compute_path_key(*values: Any) -> str:
    """Return a file name for `values`, so that no path contains text from a study."""
    return hashlib.sha256(msgspec.json.encode(values)).hexdigest()[:16]


def copy_directory(source: Path, destination: Path) -> None:
    """Copy a tree. Where the file system has reflinks, as XFS and Btrfs do, no data is copied."""
    shutil.copytree(source, destination, symlinks=True, copy_function=_clone_file)


def _clone_file(source: str, destination: str) -> None:
    if not Path(source).is_file():  # A socket or a named pipe.
        return
    try:
        with Path(source).open("rb") as reader, Path(destination).open("wb") as writer:
            fcntl.ioctl(writer, _FICLONE, reader.fileno())
    except OSError:
        shutil.copyfile(source, destination)
    shutil.copystat(source, destination)


class TrialCheckpoint:
    """One configuration's checkpoint in a trial's directory. Its methods block on the disk.

    The trainer always works in `working_path`, so absolute paths in a checkpoint stay valid. That
    directory starts as a copy of the last complete checkpoint, `<key>-<epochs>`, and replaces it
    only on success, so neither a crash nor a cancellation damages one.
    """

    def __init__(self, trial_directory: Path, configuration_key: str) -> None:
        self._directory = trial_directory
        self._key = configuration_key
        self.working_path = trial_directory / "checkpoint"
        self.lock_path = trial_directory / "lock"

    def get_path(self, epochs: int) -> Path:
        return self._directory / f"{self._key}-{epochs}"

    def find_completed_epochs(self, max_epochs: int) -> int:
        """Return the epochs of the latest checkpoint that has at most `max_epochs`, or 0."""
        paths = self._directory.glob(f"{self._key}-*")
        saved_epochs = [int(path.name.removeprefix(f"{self._key}-")) for path in paths]
        return max((epochs for epochs in saved_epochs if epochs <= max_epochs), default=0)

    def restore_working_copy(self, completed_epochs: int) -> None:
        create_private_directory(self._directory)
        with self.lock_path.open("ab") as lock:  # A killed agent's training may still be stopping.
            fcntl.flock(lock, fcntl.LOCK_EX)
        self.discard_working_copy()
        if completed_epochs:
            copy_directory(self.get_path(completed_epochs), self.working_path)
        else:
            self.working_path.mkdir()

    def discard_working_copy(self) -> None:
        shutil.rmtree(self.working_path, ignore_errors=True)

    def commit_working_copy(self, epochs: int) -> None:
        """Flush before the rename, so that a power loss leaves no truncated checkpoint."""
        self.working_path.mkdir(exist_ok=True)
        for path in [*self.working_path.rglob("*"), self.working_path]:
            if path.is_symlink():
                if (target := path.readlink()).is_relative_to(self.working_path):
                    path.unlink()  # A relative link also resolves in an exported model.
                    path.symlink_to(os.path.relpath(target, path.parent))
            elif path.is_file() or path.is_dir():
                sync_path(path)
        if not (destination := self.get_path(epochs)).exists():
            self.working_path.rename(destination)
            sync_path(self._directory)
        for path in set(self._directory.iterdir()) - {destination, self.lock_path}:
            shutil.rmtree(path, ignore_errors=True)


class CheckpointStore:
    """Gives each trial the directory `checkpoints/<stable trial id>/`."""

    def __init__(self, data_directory: Path) -> None:
        self._root = data_directory.resolve() / "checkpoints"
        self._scratch_root = data_directory.resolve() / "scratch"
        for path in (self._scratch_root, *self._root.glob("*/checkpoint")):
            shutil.rmtree(path, ignore_errors=True)
        for directory in (self._root, self._scratch_root):
            create_private_directory(directory)
        for path in list(self._root.iterdir()):  # Up to 0.2.0, a name had the roster version.
            if path.name.isdecimal() and int(path.name) >= 2 * IDS_PER_ROSTER_VERSION:
                with contextlib.suppress(OSError):  # An ended trial can still have the new name.
                    path.rename(path.with_name(str(convert_trial_ids(int(path.name), 1))))
        self.trial_ids = {int(path.name) for path in self._root.iterdir() if path.name.isdecimal()}

    @contextlib.contextmanager
    def open_scratch_directory(self) -> Iterator[Path]:
        """Yield the path of a directory that does not exist yet, and delete it afterwards."""
        path = self._scratch_root / uuid.uuid4().hex
        try:
            yield path
        finally:
            self.delete_directory(path)

    def register_trial(self, trial_id: int) -> Path:
        """Return the trial's directory."""
        self.trial_ids.add(trial_id)
        return self._root / str(trial_id)

    def delete_trials(self, trial_ids: set[int]) -> None:
        for trial_id in trial_ids & self.trial_ids:
            self.delete_directory(self._root / str(trial_id))
        self.trial_ids -= trial_ids

    def delete_directory(self, path: Path) -> None:
        """Unlink `path` at once, and delete its content in a thread."""
        with contextlib.suppress(OSError):  # If the disk has no space to rename, delete in place.
            path = path.rename(self._scratch_root / uuid.uuid4().hex)
        asyncio.get_running_loop().run_in_executor(None, shutil.rmtree, path, True)
