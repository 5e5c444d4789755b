"""One training slot: runs a training from its checkpoint to its score, within the time limit."""

import asyncio
import contextlib
import signal
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from blindtune.site.policy import TrainerPolicy
from blindtune.site.training.checkpoints import CheckpointStore, compute_configuration_key
from blindtune.site.training.trainer_process import TrainerProcess, TrainingError

MAX_SCORE_FILE_BYTES = 1024
KEPT_OUTPUT_COUNT = 20


@dataclass
class Training:
    """One evaluation to train. Setting `cancellation` stops it."""

    evaluation_id: int
    trial_id: int
    trainer_name: str
    params: dict[str, Any]
    epochs: int
    cancellation: asyncio.Event = field(default_factory=asyncio.Event)


class TrainingSlot:
    """Keeps one runner process per trainer, started on first use."""

    def __init__(
        self,
        index: int,
        trainers: Mapping[str, TrainerPolicy],
        working_directory: Path,
        checkpoints: CheckpointStore,
        data_directory: Path,
    ) -> None:
        self._index = index
        self._trainers = trainers
        self._working_directory = working_directory
        self._checkpoints = checkpoints
        self._failure_directory = data_directory / "failed-trainings"
        self.processes: dict[str, TrainerProcess] = {}

    async def run_training(self, training: Training) -> float | None:
        """Return the score, or None if the training was cancelled. Raises TrainingError."""
        try:
            scratch_directory = self._checkpoints.create_scratch_directory()
        except OSError as error:
            raise TrainingError(f"cannot create a scratch directory: {error.strerror}") from error
        try:
            return await self._train_in(scratch_directory, training)
        except (TrainingError, OSError) as error:
            path = self._keep_output(scratch_directory / "output", training.evaluation_id)
            raise TrainingError(f"{error}; its output is in {path}") from error
        finally:
            self._checkpoints.delete_directory(scratch_directory)

    async def stop_processes(self) -> None:
        while self.processes:
            await self.processes.popitem()[1].stop()

    async def _train_in(self, directory: Path, training: Training) -> float | None:
        key = compute_configuration_key(training.trainer_name, training.params)
        previous = self._checkpoints.find_checkpoint(training.trial_id, key, training.epochs)
        request = {
            "params": training.params,
            "epochs": training.epochs,
            "completed_epochs": previous.epochs if previous else 0,
            "previous_checkpoint": previous.path if previous else None,
            "checkpoint_directory": directory / "checkpoint",
            "params_file": directory / "params.json",
            "score_file": directory / "score",
            "output_file": directory / "output",
        }
        exit_code = await self._run_request(training, request)
        if exit_code is None or training.cancellation.is_set():
            return None
        if exit_code < 0:
            raise TrainingError(f"the trainer was killed ({signal.strsignal(-exit_code)})")
        if exit_code > 0:
            raise TrainingError(f"the trainer exited with code {exit_code}")
        score = _read_score(directory / "score")
        checkpoint = directory / "checkpoint"
        self._checkpoints.save_checkpoint(training.trial_id, key, training.epochs, checkpoint)
        return score

    async def _run_request(self, training: Training, request: dict[str, Any]) -> int | None:
        """Return the exit code, or None if the training was cancelled while its runner started."""
        name = training.trainer_name
        trainer = self._trainers[name]
        if name in self.processes and self.processes[name].has_exited:
            await self.processes.pop(name).stop()
        try:
            async with asyncio.timeout(trainer.timeout_seconds):
                if name not in self.processes:
                    process = TrainerProcess(trainer, self._working_directory, self._index)
                    self.processes[name] = process
                    await process.start(request["output_file"])
                if training.cancellation.is_set():
                    return None
                return await self.processes[name].run_request(request, training.cancellation)
        except (TrainingError, OSError) as error:
            await self.processes.pop(name).stop()
            if isinstance(error, TimeoutError):
                raise TrainingError(
                    f"the trainer exceeded timeout_seconds = {trainer.timeout_seconds:g}"
                ) from error
            raise

    def _keep_output(self, output_file: Path, evaluation_id: int) -> Path:
        """Keep the output of the last few failures. It can contain scores, so it is not logged."""
        path = self._failure_directory / f"{evaluation_id}.log"
        with contextlib.suppress(OSError):
            self._failure_directory.mkdir(mode=0o700, exist_ok=True)
            paths = sorted(self._failure_directory.iterdir(), key=lambda p: -p.stat().st_mtime)
            for old_path in paths[KEPT_OUTPUT_COUNT - 1 :]:
                old_path.unlink()
            output_file.replace(path)
        return path


def _read_score(path: Path) -> float:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_SCORE_FILE_BYTES)
        return float(text)
    except (OSError, ValueError):
        # The cause quotes the file, which may hold a score, so it is dropped.
        raise TrainingError("the trainer did not write one number to its score file") from None
