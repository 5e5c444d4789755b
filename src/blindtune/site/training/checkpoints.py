"""Model checkpoints on the site's disk, and the scratch directories that trainings work in."""

import asyncio
import contextlib
import hashlib
import shutil
import tempfile
import uuid
from pathlib import Path
from typing import Any, NamedTuple

import msgspec


class Checkpoint(NamedTuple):
    epochs: int
    path: Path


def compute_configuration_key(trainer_name: str, params: dict[str, Any]) -> str:
    """Return a name that ties a checkpoint to what was trained, whatever trial id it had."""
    return hashlib.sha256(msgspec.json.encode([trainer_name, params])).hexdigest()[:16]


class CheckpointStore:
    """Keeps each trial's last complete checkpoint in `checkpoints/<trial id>/<key>-<epochs>/`.

    A training works on a copy under `scratch/`, which replaces the checkpoint only on success, so
    killing a training never damages one. No path contains text from a study.
    """

    def __init__(self, data_directory: Path) -> None:
        self._root = data_directory.absolute() / "checkpoints"
        self._scratch_root = data_directory.absolute() / "scratch"
        shutil.rmtree(self._scratch_root, ignore_errors=True)
        for directory in (self._root, self._scratch_root):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.trial_ids = {int(path.name) for path in self._root.iterdir() if path.name.isdecimal()}

    def create_scratch_directory(self) -> Path:
        return Path(tempfile.mkdtemp(dir=self._scratch_root))

    def find_checkpoint(self, trial_id: int, key: str, max_epochs: int) -> Checkpoint | None:
        """Return the trial's latest checkpoint with at most `max_epochs` epochs."""
        checkpoints = [
            Checkpoint(int(path.name.removeprefix(f"{key}-")), path)
            for path in (self._root / str(trial_id)).glob(f"{key}-*")
        ]
        return max((item for item in checkpoints if item.epochs <= max_epochs), default=None)

    def save_checkpoint(self, trial_id: int, key: str, epochs: int, source: Path) -> None:
        """Move `source` into the store, and delete the trial's other checkpoints."""
        trial_directory = self._root / str(trial_id)
        trial_directory.mkdir(exist_ok=True)
        self.trial_ids.add(trial_id)
        destination = trial_directory / f"{key}-{epochs}"
        if not destination.exists():
            source.rename(destination)
        for path in trial_directory.iterdir():
            if path != destination:
                self.delete_directory(path)

    def delete_trials(self, trial_ids: set[int]) -> None:
        for trial_id in trial_ids & self.trial_ids:
            self.delete_directory(self._root / str(trial_id))
        self.trial_ids -= trial_ids

    def delete_directory(self, path: Path) -> None:
        """Unlink `path` at once, and delete its content in a thread."""
        with contextlib.suppress(OSError):  # If the disk has no space to rename, delete in place.
            path = path.rename(self._scratch_root / uuid.uuid4().hex)
        asyncio.get_running_loop().run_in_executor(None, shutil.rmtree, path, True)
