"""The back end that runs a site's real trainers in subprocesses."""

import asyncio
import logging
from collections.abc import Mapping
from pathlib import Path

import numpy as np

from blindtune.schema.arrays import IntArray
from blindtune.schema.space import SearchSpace
from blindtune.site.core.effects import TrainingBatch
from blindtune.site.policy import SitePolicy
from blindtune.site.training.backend import ResultSink
from blindtune.site.training.checkpoints import CheckpointStore
from blindtune.site.training.trainer_process import TrainingError
from blindtune.site.training.training_queue import TrainingQueue
from blindtune.site.training.training_slot import Training, TrainingSlot

logger = logging.getLogger(__name__)

# An idle slot then stops its runners, which frees the memory of their imports.
IDLE_TIMEOUT_SECONDS = 300.0


class SubprocessBackend:
    """Implements `TrainerBackend` with `policy.training_slots` concurrent trainings."""

    _checkpoints: CheckpointStore
    _sink: ResultSink

    def __init__(self, policy: SitePolicy, working_directory: Path, data_directory: Path) -> None:
        self._policy = policy
        self._working_directory = working_directory
        self._data_directory = data_directory
        self._queue = TrainingQueue()
        self._has_trainings = asyncio.Event()
        self._running: dict[int, Training] = {}
        self._workers: list[asyncio.Task[None]] = []
        self._counts = {"completed": 0, "failed": 0, "cancelled": 0}

    async def open(self, sink: ResultSink) -> None:
        self._sink = sink
        self._checkpoints = CheckpointStore(self._data_directory)
        for index in range(self._policy.training_slots):
            self._workers.append(asyncio.create_task(self._serve_slot(index)))

    async def close(self) -> None:
        for worker in self._workers:
            worker.cancel()
        await asyncio.gather(*self._workers, return_exceptions=True)

    def start_trainings(self, batch: TrainingBatch) -> None:
        self._queue.push_batch(batch)
        self._has_trainings.set()

    def cancel_evaluations(self, evaluation_ids: IntArray) -> None:
        self._queue.remove_evaluations(evaluation_ids)
        for training in self._running.values():
            if training.evaluation_id in evaluation_ids:
                training.cancellation.set()

    def end_trials(self, trial_ids: IntArray) -> None:
        for training in self._running.values():
            if training.trial_id in trial_ids:
                training.cancellation.set()
        self._checkpoints.delete_trials(set(trial_ids.tolist()))

    def get_checkpointed_trial_ids(self) -> IntArray:
        return np.fromiter(self._checkpoints.trial_ids, np.int64)

    def get_counts(self) -> Mapping[str, int]:
        return {
            "queued": len(self._queue),
            "running": len(self._running),
            **self._counts,
            "checkpoints": len(self._checkpoints.trial_ids),
        }

    async def _serve_slot(self, index: int) -> None:
        slot = TrainingSlot(
            index,
            self._policy.trainers,
            self._working_directory,
            self._checkpoints,
            self._data_directory,
        )
        try:
            while True:
                if batches := self._queue.pop_batches(1):
                    await self._run_training(index, slot, _create_training(batches[0]))
                    continue
                self._has_trainings.clear()
                try:
                    async with asyncio.timeout(IDLE_TIMEOUT_SECONDS if slot.processes else None):
                        await self._has_trainings.wait()
                except TimeoutError:
                    await slot.stop_processes()
        except Exception:
            logger.exception("training slot %d has stopped; restart the agent", index)
        finally:
            await slot.stop_processes()

    async def _run_training(self, index: int, slot: TrainingSlot, training: Training) -> None:
        evaluation_ids = np.array([training.evaluation_id])
        self._running[index] = training
        try:
            score = await slot.run_training(training)
        except TrainingError as error:
            self._counts["failed"] += 1
            logger.warning(
                "trainer %r, trial %d: %s", training.trainer_name, training.trial_id, error
            )
            if not training.cancellation.is_set():
                self._sink.report_failures(evaluation_ids)
        else:
            self._counts["cancelled" if score is None else "completed"] += 1
            if score is not None:
                self._sink.report_results(evaluation_ids, np.array([score]))
        finally:
            del self._running[index]


def _create_training(batch: TrainingBatch) -> Training:
    return Training(
        evaluation_id=int(batch.evaluation_ids[0]),
        trial_id=int(batch.trial_ids[0]),
        trainer_name=batch.terms.trainer,
        params=SearchSpace(batch.terms.search_space).decode_params(batch.codes)[0],
        epochs=int(batch.epochs[0]),
    )
