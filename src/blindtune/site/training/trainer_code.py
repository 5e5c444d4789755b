"""Follows the version of each trainer's code while the agent runs."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NoReturn, Protocol

from msgspec.structs import replace

from blindtune.protocol.messages import DatasetProfile
from blindtune.protocol.trainer_versions import find_entry
from blindtune.site.policy import SitePolicy
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training import executed_code, version_directory
from blindtune.site.training.code_snapshot import CodeSnapshot, scan_code
from blindtune.site.training.directories import compute_path_key
from blindtune.site.training.trainer_process import TrainerProcess, TrainingError
from blindtune.site.training.training import TrainerId, Training

POLL_INTERVAL_SECONDS = 2.0
_OUTPUT_REMEDY = "list it in site_files if it is an output"


class TrainerVersionError(TrainingError):
    """The trainer's code is not the version that the study pins."""


class CodeCheck(Protocol):
    """What a trainer's code must pass before it serves a study."""

    @property
    def needs_code_check(self) -> bool: ...

    @property
    def has_refused_code(self) -> bool: ...

    def set_code_version(self, version: str) -> None:
        """Unreadable code has the version ""."""


class TrainerCode:
    """The code of all trainers. `on_change` gets a description of each change of a version.

    Attributes:
        checks: Each learns its trainer's version at every scan.
    """

    def __init__(
        self,
        policy: SitePolicy,
        working_directory: Path,
        data_directory: Path,
        on_change: Callable[[str], None] = lambda description: None,
        raise_alarm: Callable[[str], None] = lambda message: None,
    ) -> None:
        self.checks: dict[TrainerId, CodeCheck] = {}
        self._policy = policy
        self._working_directory = working_directory.absolute()
        self._data_directory = data_directory.absolute()
        self._on_change = on_change
        self._raise_alarm = raise_alarm
        self._locks = {TrainerId(*names): asyncio.Lock() for names in policy.list_trainers()}
        self._datasets = policy.describe_datasets()
        self._snapshots: dict[TrainerId, CodeSnapshot] = {}

    async def refresh_snapshot(self, trainer_id: TrainerId) -> CodeSnapshot:
        async with self._locks[trainer_id]:
            earlier = self._snapshots.get(trainer_id)
            if earlier is not None and bool(await asyncio.to_thread(earlier.is_current)):
                return earlier
            trainers = self._policy.get_datasets()[trainer_id.dataset].trainers
            directories = self._working_directory, self._data_directory
            snapshot = await scan_code(trainers, trainer_id.name, *directories)
            snapshot = await asyncio.to_thread(self._prepare_files, trainer_id, snapshot)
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
            if check := self.checks.get(trainer_id):
                check.set_code_version(snapshot.version or "")
            if earlier and earlier.version != snapshot.version:
                written_paths = snapshot.list_written_paths(earlier)
                self._on_change(
                    f"trainer {trainer_id} has changed from {earlier.describe_version()} to "
                    f"{snapshot.describe_version()}, in {written_paths[:5]}; it serves no study "
                    "that pins another version"
                )
            return snapshot

    def _prepare_files(self, trainer_id: TrainerId, snapshot: CodeSnapshot) -> CodeSnapshot:
        """Make a training find the files that the scan has read. It blocks on the disk."""
        _delete_stale_bytecode(map(Path, snapshot.digests))
        if not snapshot.replacements:
            return snapshot
        key = compute_path_key(trainer_id, sorted(filter(None, snapshot.replacements.values())))
        root = self._data_directory / version_directory.DIRECTORY_NAME
        try:
            directory = version_directory.update_version_directory(
                root / key, self._working_directory, snapshot.replacements
            )
        except OSError as error:
            return CodeSnapshot(error=f"cannot create its working directory: {error}")
        source = self._working_directory.resolve()
        _delete_stale_bytecode(
            directory / os.path.relpath(path, source) for path in snapshot.replacements
        )
        return replace(snapshot, working_directory=str(directory))

    def list_code_paths(self, trainer_id: TrainerId) -> list[str]:
        """Return the files of the version at the last scan."""
        return list(self._snapshots.get(trainer_id, CodeSnapshot()).digests)

    def create_process(
        self, trainer: TrainerPolicy, snapshot: CodeSnapshot, slot_index: int, directory_id: str
    ) -> TrainerProcess:
        """Return a process in which `trainer` finds the files of `snapshot`."""
        directory = Path(snapshot.working_directory or self._working_directory)
        trainer = snapshot.configure_trainer(trainer)
        return TrainerProcess(trainer, directory, slot_index, directory_id)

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
        check = self.checks.get(training.trainer_id)
        if training.study_name and check and check.needs_code_check:
            raise TrainerVersionError(
                f"{snapshot.describe_version()} of trainer {training.trainer_id} awaits its check"
            )
        return snapshot

    async def require_listed_code(self, training: Training, code_log_path: Path) -> None:
        """Raise TrainingError unless the current version covers all the local code that has run.

        The scan only predicts that from the text of the files.
        """
        snapshot = await self.refresh_snapshot(trainer_id := training.trainer_id)
        if snapshot.version is None:
            raise TrainingError(f"the trainer has {snapshot.describe_version()}")
        trainer = self._policy.get_trainer(*trainer_id)

        def list_unlisted_files() -> list[Path]:
            log = executed_code.read_code_log(code_log_path)
            if log.written_paths and (
                outputs := log.written_paths & {Path(path).resolve() for path in snapshot.digests}
            ):
                raise TrainingError(
                    f"the trainer wrote to {min(outputs)}, which its version covers; "
                    + _OUTPUT_REMEDY
                )
            opened_paths = log.opened_paths
            if opened_paths and (originals := opened_paths & snapshot.resolve_original_paths()):
                return sorted(originals)
            if paths := executed_code.find_changed_files(log.executed_files, snapshot.digests):
                raise TrainingError(f"{paths[0]} had another content during the training")
            return executed_code.find_unlisted_files(
                log,
                [*snapshot.digests, *snapshot.omitted_paths],
                [self._working_directory, self._working_directory / trainer.code_directory],
                self._data_directory,
            )

        if paths := await asyncio.to_thread(list_unlisted_files):
            remedy = (
                "copy it to the directory that code_directory names, and refer to it by a relative "
                "path"
                if trainer.previous_version_of
                else "list it in code_files, or in site_files if each site has its own"
            )
            cause = f"used {paths[0]}, which its version does not cover; {remedy}"
            if training.study_name:
                self._raise_alarm(f"trainer {trainer_id} {cause}")
            raise TrainingError(f"the trainer {cause}")

    async def require_unchanged(self, training: Training, earlier: CodeSnapshot) -> None:
        """A write that restored a file's content may have followed an import of other content."""
        snapshot = await self.require_version(training)
        if training.trainer_version and (paths := snapshot.list_written_paths(earlier)):
            raise TrainingError(f"{paths[0]} was written to during the training; {_OUTPUT_REMEDY}")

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


def _delete_stale_bytecode(source_paths: Iterable[Path]) -> None:
    """Python would reuse it after an edit that keeps a file's size and the second of its mtime."""
    for path in source_paths:
        with contextlib.suppress(OSError):
            for bytecode_path in (path.parent / "__pycache__").glob(f"{path.stem}.*.pyc"):
                if bytecode_path.stat().st_ctime_ns <= path.stat().st_ctime_ns:
                    bytecode_path.unlink()
