"""One training slot: runs a training from its checkpoint to its scores."""

import asyncio
import contextlib
import os
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

from blindtune.concurrency import run_thread_to_completion
from blindtune.schema.files import create_private_directory
from blindtune.site.policy import SitePolicy
from blindtune.site.training.checkpoints import CheckpointStore, TrialCheckpoint
from blindtune.site.training.code_snapshot import CodeSnapshot
from blindtune.site.training.directories import list_modification_times
from blindtune.site.training.failure_output import keep_output
from blindtune.site.training.process_cleanup import KILL_TIMEOUT_SECONDS, wait_until_unlocked
from blindtune.site.training.save_markers import SaveMarkers
from blindtune.site.training.score_file import limit_recovery, read_scores
from blindtune.site.training.trainer_code import TrainerCode, TrainerVersionError
from blindtune.site.training.trainer_process import (
    TrainerProcess,
    TrainingCancelledError,
    TrainingDeferredError,
    TrainingError,
)
from blindtune.site.training.training import Scores, TrainerId, Training


class CheckpointLostError(Exception):
    """The checkpoint that a training has to resume is missing or damaged."""


class TrainingSlot:
    """Keeps one runner process per trainer, started on first use."""

    def __init__(
        self,
        index: int,
        policy: SitePolicy,
        checkpoints: CheckpointStore,
        data_directory: Path,
        code: TrainerCode,
        seed_key: bytes = b"",
    ) -> None:
        self._code, self._seed_key = code, seed_key
        self._loaded_code: dict[TrainerId, CodeSnapshot] = {}
        self._index = index
        self.policy = policy
        self._data_directory = data_directory
        self.checkpoints = checkpoints
        self.processes: dict[TrainerId, TrainerProcess] = {}

    async def run_training(
        self,
        training: Training,
        trial_directory: Path,
        cancellation: asyncio.Event | None = None,
        before_commit: Callable[[Scores], Awaitable[None]] | None = None,
        may_start: Callable[[], bool] = lambda: True,
        must_resume: bool = False,
    ) -> Scores:
        """Raises the errors of `TrainerProcess.run_request`, or TrainerVersionError.

        With `must_resume`, it raises CheckpointLostError instead of training from epoch 0.
        """
        checkpoint = TrialCheckpoint(trial_directory, training, self.policy)
        with self.checkpoints.open_scratch_directory() as directory:
            try:
                for path in (directory.parent, trial_directory):
                    await asyncio.to_thread(create_private_directory, path)
                directory.mkdir(mode=0o700)
                return await self._advance_checkpoint(
                    directory,
                    training,
                    checkpoint,
                    cancellation or asyncio.Event(),
                    before_commit,
                    may_start,
                    must_resume,
                )
            except (
                TrainingCancelledError,
                TrainingDeferredError,
                TrainerVersionError,
                CheckpointLostError,
            ):
                raise
            except asyncio.CancelledError:
                await self.stop_processes()
                raise
            except Exception as error:
                # The text of an unexpected error can quote the score file.
                is_expected = isinstance(error, TrainingError | OSError)
                cause = error if is_expected else f"the agent raised {type(error).__name__}"
                code_paths = self._code.list_code_paths(training.trainer_id)
                path = keep_output(
                    self._data_directory, directory / "output", training, str(cause), code_paths
                )
                raise TrainingError(f"{cause}; its output is in {path}") from error
            finally:
                await run_thread_to_completion(checkpoint.discard_working_copy)

    async def stop_processes(self) -> None:
        await asyncio.gather(*(process.stop_runner() for process in self.processes.values()))
        self.processes.clear()

    async def _advance_checkpoint(
        self,
        directory: Path,
        training: Training,
        checkpoint: TrialCheckpoint,
        cancellation: asyncio.Event,
        before_commit: Callable[[Scores], Awaitable[None]] | None,
        may_start: Callable[[], bool],
        must_resume: bool,
    ) -> Scores:
        grace_seconds = self.policy.get_trainer(*training.trainer_id).stop_grace_seconds
        lock_path = checkpoint.lock_path
        if not await wait_until_unlocked(lock_path, grace_seconds + KILL_TIMEOUT_SECONDS):
            raise TrainingError(f"a process of an earlier training still holds {lock_path}")
        start_time = time.monotonic()
        manifest = await run_thread_to_completion(checkpoint.restore_working_copy)
        if must_resume and manifest is None:
            raise CheckpointLostError
        content = manifest.content if manifest else None
        seed = manifest.get_seed() if manifest else training.derive_seed(self._seed_key)
        initial_times = await asyncio.to_thread(list_modification_times, checkpoint.working_path)
        if manifest and manifest.scores.has_lost_model:
            scores = manifest.scores
        else:
            with _detect_deletion(checkpoint.working_path.parent):
                scores = await self._compute_scores(
                    directory,
                    training,
                    seed,
                    content.epochs if content else 0,
                    checkpoint,
                    cancellation,
                    may_start,
                )
        if manifest:
            scores = limit_recovery(scores, manifest.scores, training.metrics)
        # A diverged training is hashed too, so that `before_commit` has no more time to conceal.
        try:
            content_digest = await run_thread_to_completion(checkpoint.prepare_commit)
        except OSError:
            if not scores.has_lost_model:
                raise
            content_digest = None  # The files are discarded, and a failure would be visible.
        scores = scores._replace(seconds=time.monotonic() - start_time)
        if before_commit:
            await before_commit(scores)
        if scores.has_lost_model or await run_thread_to_completion(
            self._detect_skipped_save, training, checkpoint, initial_times, content is not None
        ):
            # `content` can refer to external state, which this call has advanced.
            await run_thread_to_completion(checkpoint.commit_scores, scores, None, seed)
        else:
            await run_thread_to_completion(
                checkpoint.commit_working_copy, scores, content_digest, seed
            )
        return scores._replace(seconds=time.monotonic() - start_time)

    def _detect_skipped_save(
        self,
        training: Training,
        checkpoint: TrialCheckpoint,
        initial_times: dict[Path, int],
        is_resumed: bool,
    ) -> bool:
        """Return whether the trainer omitted a write that `SaveMarkers` expects."""
        markers = SaveMarkers(self._data_directory, training.trainer_id, self.policy)
        has_written = initial_times != list_modification_times(checkpoint.working_path)
        if not training.study_name:
            markers.record_check(is_resumed, has_written)
        return not has_written and markers.expects_write(is_resumed)

    async def _compute_scores(
        self,
        directory: Path,
        training: Training,
        seed: int,
        completed_epochs: int,
        checkpoint: TrialCheckpoint,
        cancellation: asyncio.Event,
        may_start: Callable[[], bool],
    ) -> Scores:
        trainer_id = training.trainer_id
        trainer = self.policy.get_trainer(*trainer_id)
        request = {
            "params": trainer.convert_params(training.params),
            "epochs": training.epochs,
            "completed_epochs": completed_epochs,
            "study_name": training.study_name,
            "trial_number": training.trainer_trial_number,
            "seed": seed,
            "measurements": list(trainer.measurements),
            "checkpoint_directory": checkpoint.working_path,
            "lock_file": checkpoint.lock_path,
            "params_file": directory / "params.json",
            "score_file": directory / "score",
            "output_file": directory / "output",
            "module_list_file": directory / "modules",
            "code_log_file": directory / "code-log",
        }
        snapshot = await self._code.require_version(training)
        process = await self._obtain_process(trainer_id, snapshot)
        if trainer.function and not snapshot.may_read_trial_number:
            del request["trial_number"]  # A library could read it from the environment.
        try:
            await process.run_request(request, cancellation, may_start)
        except TrainingError:
            await self._code.require_version(training)  # Other code's crash is no failure.
            raise
        counts = self.policy.get_datasets()[trainer_id.dataset].get_record_counts()
        try:
            await self._code.require_unchanged(training, snapshot)
            await self._code.require_listed_code(training, directory / "code-log")
            return await asyncio.to_thread(
                read_scores, directory / "score", training.metrics, counts, trainer.score_range
            )
        except TrainingError:
            await process.stop_runner()  # It has preloaded other code, or a module that fails.
            raise

    async def _obtain_process(
        self, trainer_id: TrainerId, snapshot: CodeSnapshot
    ) -> TrainerProcess:
        """Replace a runner that can have preloaded other code than that of `snapshot`."""
        process, loaded = (
            self.processes.get(trainer_id),
            self._loaded_code.get(trainer_id, snapshot),
        )
        if process and (
            snapshot.list_written_paths(loaded)
            or snapshot.working_directory != loaded.working_directory
            or snapshot.import_paths != loaded.import_paths
        ):
            await process.stop_runner()
            del self.processes[trainer_id]
        if trainer_id not in self.processes:
            self.processes[trainer_id] = self._code.create_process(
                self.policy.get_trainer(*trainer_id),
                snapshot,
                self._index,
                self.checkpoints.directory_id,
            )
        self._loaded_code[trainer_id] = snapshot
        return self.processes[trainer_id]


@contextlib.contextmanager
def _detect_deletion(directory: Path) -> Iterator[None]:
    """A trainer that creates a deleted directory again would leave only a part of a checkpoint."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        yield
        if not os.path.samestat(os.fstat(descriptor), directory.stat()):
            raise TrainingError(f"{directory} was deleted during the training")
    finally:
        os.close(descriptor)
