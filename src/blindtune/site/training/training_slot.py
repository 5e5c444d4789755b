"""One training slot: runs a training from its checkpoint to its scores."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from blindtune.site.policy import SitePolicy
from blindtune.site.training.checkpoints import CheckpointStore, TrialCheckpoint
from blindtune.site.training.score_file import read_scores
from blindtune.site.training.trainer_process import TrainerProcess, TrainingError
from blindtune.site.training.training import Scores, TrainerId, Training

KEPT_OUTPUT_COUNT = 20


class TrainingSlot:
    """Keeps one runner process per trainer, started on first use."""

    def __init__(
        self,
        index: int,
        policy: SitePolicy,
        working_directory: Path,
        checkpoints: CheckpointStore,
        data_directory: Path,
    ) -> None:
        self._index = index
        self.policy = policy
        self._working_directory = working_directory
        self._failure_directory = data_directory / "failed-trainings"
        self.checkpoints = checkpoints
        self.processes: dict[TrainerId, TrainerProcess] = {}

    async def run_training(
        self,
        training: Training,
        trial_directory: Path,
        cancellation: asyncio.Event | None = None,
        before_commit: Callable[[Scores], Awaitable[None]] | None = None,
    ) -> Scores:
        """Raises TrainingError, or TrainingCancelledError once `cancellation` is set."""
        checkpoint = TrialCheckpoint(trial_directory, training.configuration_key)
        with self.checkpoints.open_scratch_directory() as directory:
            try:
                directory.mkdir(mode=0o700)
                scores = await self._compute_scores(
                    directory, training, checkpoint, cancellation or asyncio.Event()
                )
                if before_commit:
                    await before_commit(scores)
                await asyncio.to_thread(checkpoint.commit_working_copy, training.epochs)
                return scores
            except (TrainingError, OSError) as error:
                path = self._keep_output(directory / "output", training)
                raise TrainingError(f"{error}; its output is in {path}") from error
            except asyncio.CancelledError:
                await self.stop_processes()
                raise
            finally:
                await asyncio.to_thread(checkpoint.discard_working_copy)

    async def stop_processes(self) -> None:
        await asyncio.gather(*(process.stop_runner() for process in self.processes.values()))
        self.processes.clear()

    async def _compute_scores(
        self,
        directory: Path,
        training: Training,
        checkpoint: TrialCheckpoint,
        cancellation: asyncio.Event,
    ) -> Scores:
        trainer_id, start_time = training.trainer_id, time.monotonic()
        trainer = self.policy.get_trainer(*trainer_id)
        completed_epochs = checkpoint.find_completed_epochs(training.epochs)
        await asyncio.to_thread(checkpoint.restore_working_copy, completed_epochs)
        request = {
            "params": training.params,
            "epochs": training.epochs,
            "completed_epochs": completed_epochs,
            "study_name": training.study_name,
            "trial_number": training.trial_number,
            "seed": training.seed,
            "checkpoint_directory": checkpoint.working_path,
            "lock_file": checkpoint.lock_path,
            "params_file": directory / "params.json",
            "score_file": directory / "score",
            "output_file": directory / "output",
            "module_list_file": directory / "modules",
        }
        process = self.processes.setdefault(
            trainer_id, TrainerProcess(trainer, self._working_directory, self._index)
        )
        await process.run_request(request, cancellation)
        counts = self.policy.get_datasets()[trainer_id.dataset].get_record_counts()
        scores = await asyncio.to_thread(
            read_scores, directory / "score", training.metrics, counts, trainer.score_range
        )
        return scores._replace(seconds=time.monotonic() - start_time)

    def _keep_output(self, output_file: Path, training: Training) -> Path:
        """Keep the output of the last few failures. It can contain scores, so it is not logged."""
        path = self._failure_directory / f"{training.configuration_key}-{training.epochs}.log"
        with contextlib.suppress(OSError):
            self._failure_directory.mkdir(mode=0o700, exist_ok=True)
            paths = sorted(self._failure_directory.iterdir(), key=lambda p: -p.stat().st_mtime)
            for old_path in paths[KEPT_OUTPUT_COUNT - 1 :]:
                old_path.unlink()
            output_file.replace(path)
        return path
