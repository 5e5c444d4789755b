"""Follows the version of each trainer's code while the agent runs."""

import asyncio
import contextlib
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from blindtune.protocol.messages import DatasetProfile
from blindtune.protocol.trainer_versions import find_entry
from blindtune.site.policy import SitePolicy
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training.runner import main
from blindtune.site.training.runner.code_files import read_file_status
from blindtune.site.training.trainer_process import TrainingError
from blindtune.site.training.training import TrainerId, Training

POLL_INTERVAL_SECONDS = 2.0
SCAN_TIMEOUT_SECONDS = 120.0


class TrainerVersionError(TrainingError):
    """The trainer's code is not the version that the study pins."""


class CodeSnapshot(msgspec.Struct, frozen=True):
    """A trainer's code at one time.

    Attributes:
        version: None if the code cannot be read, because of `error`.
        digests: By path, the files that `version` covers.
        statuses: By path, all that the scan has read. While none changes, a scan has this result.
        may_read_trial_number: See `TrainerLimits`.
    """

    version: str | None = None
    digests: dict[str, str] = {}
    statuses: dict[str, list[int] | None] = {}
    error: str | None = None
    may_read_trial_number: bool = True

    def is_current(self) -> bool:
        return self.version is not None and all(
            read_file_status(path) == status for path, status in self.statuses.items()
        )

    def list_written_paths(self, earlier: "CodeSnapshot") -> list[str]:
        """Return the files that were added, removed or written to, even with the same content."""
        return sorted(
            path
            for path in self.digests.keys() | earlier.digests.keys()
            if self.statuses.get(path) != earlier.statuses.get(path)
        )

    def describe_version(self) -> str:
        return f"version {self.version}" if self.version else f"unreadable code ({self.error})"


async def scan_code(trainer: TrainerPolicy, working_directory: Path) -> CodeSnapshot:
    """Scan in the trainer's interpreter, which has its import path and knows its syntax."""
    try:
        process = await asyncio.create_subprocess_exec(
            *(trainer.python or sys.executable, main.__file__, main.SCAN_ARGUMENT),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
            cwd=working_directory,
            env=os.environ | trainer.environment,
        )
    except OSError as error:
        return CodeSnapshot(error=str(error))
    try:
        async with asyncio.timeout(SCAN_TIMEOUT_SECONDS):
            output, error_output = await process.communicate(msgspec.json.encode(trainer))
        return msgspec.json.decode(output.rstrip().rpartition(b"\n")[2], type=CodeSnapshot)
    except TimeoutError:
        return CodeSnapshot(error=f"reading it took over {SCAN_TIMEOUT_SECONDS:g} s")
    except msgspec.DecodeError:
        last_line = error_output.rstrip().rpartition(b"\n")[2].decode(errors="replace")
        return CodeSnapshot(error=last_line or f"python exited with code {process.returncode}")
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


class TrainerCode:
    """The code of all trainers. `on_change` gets a description of each change of a version."""

    def __init__(
        self,
        policy: SitePolicy,
        working_directory: Path,
        on_change: Callable[[str], None] = lambda description: None,
    ) -> None:
        self._policy = policy
        self._working_directory = working_directory.absolute()
        self._on_change = on_change
        self._locks = {TrainerId(*names): asyncio.Lock() for names in policy.list_trainers()}
        self._datasets = policy.describe_datasets()
        self._snapshots: dict[TrainerId, CodeSnapshot] = {}

    async def refresh_snapshot(self, trainer_id: TrainerId) -> CodeSnapshot:
        async with self._locks[trainer_id]:
            earlier = self._snapshots.get(trainer_id)
            if earlier is not None and bool(await asyncio.to_thread(earlier.is_current)):
                return earlier
            trainer = self._policy.get_trainer(*trainer_id)
            snapshot = await scan_code(trainer, self._working_directory)
            written_paths = snapshot.list_written_paths(earlier or snapshot)
            await asyncio.to_thread(_delete_bytecode, written_paths)
            self._snapshots[trainer_id] = snapshot
            dataset = self._datasets[trainer_id.dataset]
            limits = replace(
                dataset.trainer_limits[trainer_id.name],
                version=snapshot.version,
                may_read_trial_number=snapshot.may_read_trial_number,
            )
            self._datasets[trainer_id.dataset] = replace(
                dataset, trainer_limits=dataset.trainer_limits | {trainer_id.name: limits}
            )
            if earlier and earlier.version != snapshot.version:
                self._on_change(
                    f"trainer {trainer_id} has changed from {earlier.describe_version()} to "
                    f"{snapshot.describe_version()}, in {written_paths[:5]}; it serves no study "
                    "that pins another version"
                )
            return snapshot

    async def refresh_snapshots(self) -> None:
        for trainer_id in self._locks:
            await self.refresh_snapshot(trainer_id)

    async def watch_files(self) -> NoReturn:
        """Trainings check the code themselves. This keeps the declared versions up to date."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            await self.refresh_snapshots()

    async def require_version(self, training: Training) -> CodeSnapshot:
        """Return the trainer's current code, unless the study of `training` pins another."""
        snapshot = await self.refresh_snapshot(training.trainer_id)
        if training.trainer_version not in (None, snapshot.version):
            raise TrainerVersionError(
                f"the study pins version {training.trainer_version}, but trainer "
                f"{training.trainer_id} has {snapshot.describe_version()}"
            )
        return snapshot

    async def require_unchanged(self, training: Training, earlier: CodeSnapshot) -> None:
        """A write that restored a file's content may have followed an import of other content."""
        if training.trainer_version:
            snapshot = await self.require_version(training)
            if paths := snapshot.list_written_paths(earlier):
                raise TrainingError(f"{paths[0]} was written to during the training")

    def get_version(self, trainer_id: TrainerId) -> str | None:
        return self._datasets[trainer_id.dataset].trainer_limits[trainer_id.name].version

    def add_versions(self, dataset_name: str, dataset: DatasetProfile) -> DatasetProfile:
        return replace(dataset, trainer_limits=self._datasets[dataset_name].trainer_limits)

    def find_entry(self, trainer_id: TrainerId, version: str | None) -> TrainerId | None:
        """Return the entry that serves `version` of a study's trainer, or None if no entry does.

        A trainer that the policy lacks is returned as it is, because the policy then declines it.
        """
        if (dataset := self._datasets.get(trainer_id.dataset)) is None:
            return trainer_id
        if name := find_entry(dataset, trainer_id.name, version):
            return trainer_id._replace(name=name)
        return None if trainer_id.name in dataset.trainer_limits else trainer_id

    def select_entry(self, training: Training) -> Training:
        """Return `training` for the entry that has its version, if that is a previous one."""
        entry = self.find_entry(training.trainer_id, training.trainer_version)
        if entry is None or entry == training.trainer_id:
            return training
        return replace(training, trainer_id=entry, requested_name=training.trainer_id.name)


def _delete_bytecode(source_paths: list[str]) -> None:
    """Python would reuse it after an edit that keeps a file's size and the second of its mtime."""
    for path in map(Path, source_paths):
        with contextlib.suppress(OSError):
            for bytecode_path in (path.parent / "__pycache__").glob(f"{path.stem}.*.pyc"):
                bytecode_path.unlink()
