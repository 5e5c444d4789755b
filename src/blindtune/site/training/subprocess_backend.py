"""The back end that runs a site's real trainers in subprocesses."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from blindtune.protocol.messages import StudyTerms
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.site.core.effects import TrainingBatch
from blindtune.site.policy import SitePolicy
from blindtune.site.training.backend import ResultSink
from blindtune.site.training.checkpoints import CheckpointStore, TrialCheckpoint
from blindtune.site.training.evaluation_runner import run_evaluation
from blindtune.site.training.study_store import StudyStore
from blindtune.site.training.trainer_health import TrainerHealth
from blindtune.site.training.trainer_process import TrainingCancelledError, TrainingError
from blindtune.site.training.training import Evaluation, TrainerId, Training, list_evaluations
from blindtune.site.training.training_slot import TrainingSlot

logger = logging.getLogger(__name__)

# An idle slot then stops its runners, which frees the memory of their imports.
IDLE_TIMEOUT_SECONDS = 300.0


class SubprocessBackend:
    """Implements `TrainerBackend` with `policy.training_slots` concurrent trainings.

    A free slot runs a due health check, or else an evaluation, or else a winner whose confirmation
    the site missed. An evaluation that finds no free slot interrupts such a winner's training.
    """

    _checkpoints: CheckpointStore
    _sink: ResultSink

    def __init__(
        self,
        policy: SitePolicy,
        working_directory: Path,
        data_directory: Path,
        raise_alarm: Callable[[str], None],
        on_change: Callable[[], None] = lambda: None,
        has_leader: Callable[[], bool] = lambda: True,
    ) -> None:
        self._policy = policy
        self._working_directory = working_directory
        self._data_directory = data_directory
        self._on_change = on_change
        self._has_leader = has_leader
        self.health = {
            trainer_id: TrainerHealth(trainer_id, policy, data_directory, raise_alarm)
            for trainer_id in map(TrainerId._make, policy.list_trainers())
        }
        self._studies = StudyStore(data_directory)
        self._study_executor = ThreadPoolExecutor(1, "studies")
        self._queue: list[Evaluation] = []
        self._has_work = asyncio.Event()
        self._running: dict[asyncio.Event, Evaluation] = {}
        self._ended_trial_ids: set[int] = set()
        self._missing_winners: dict[str, Training] = {}
        self._winner_cancellation: asyncio.Event | None = None
        self._slot_cleanup = contextlib.AsyncExitStack()
        self._workers: list[asyncio.Task[None]] = []
        self._counts = {"completed": 0, "failed": 0, "cancelled": 0}

    async def open(self, sink: ResultSink) -> None:
        """Return once every new trainer has been checked."""
        self._sink = sink
        self._checkpoints = checkpoints = CheckpointStore(self._data_directory)
        for record in self._studies.list_records():
            if (winner := record.winner) and not record.find_winning_model():
                self._missing_winners[record.name] = winner
        arguments = (self._policy, self._working_directory, checkpoints, self._data_directory)
        slots = [TrainingSlot(index, *arguments) for index in range(self._policy.training_slots)]
        async with contextlib.AsyncExitStack() as cleanup:
            async with asyncio.TaskGroup() as checks:
                for slot in slots:
                    cleanup.push_async_callback(slot.stop_processes)
                    checks.create_task(self._run_due_checks(slot))
            self._slot_cleanup = cleanup.pop_all()
        self._workers = [asyncio.create_task(self._serve_slot(slot)) for slot in slots]

    async def close(self) -> None:
        for worker in self._workers:
            worker.cancel()
        await asyncio.gather(*self._workers, return_exceptions=True)
        # A worker that is cancelled before its first step does not stop its slot's runners.
        await self._slot_cleanup.aclose()
        self._study_executor.shutdown()
        for health in self.health.values():
            health.save_record()

    def start_trainings(self, batch: TrainingBatch) -> None:
        self._queue += list_evaluations(batch)
        self._has_work.set()
        needed_count = len(self._queue) + len(self._running)
        if self._winner_cancellation and needed_count >= self._policy.training_slots:
            self._winner_cancellation.set()

    def wake_slots(self) -> None:
        """Start the evaluations that waited for `has_leader`."""
        self._has_work.set()

    def cancel_evaluations(self, evaluation_ids: IntArray) -> None:
        cancelled_ids = set(evaluation_ids.tolist())
        self._cancel_where(lambda evaluation: evaluation.evaluation_id in cancelled_ids)

    def end_trials(self, trial_ids: IntArray) -> None:
        self._ended_trial_ids.update(trial_ids.tolist())
        self._cancel_where(lambda evaluation: evaluation.trial_id in self._ended_trial_ids)
        self._delete_ended_trials()

    def end_study(self, study_name: str, winner: Training | None) -> None:
        """Durably keep only the winner's model, and train it if the site lacks it."""
        is_missing = self._study_executor.submit(
            self._studies.end_study, study_name, winner
        ).result()
        self._study_executor.submit(self._studies.delete_unlisted_models, study_name)
        if winner:
            self._missing_winners.pop(study_name, None)
            if is_missing:
                self._missing_winners[study_name] = winner
                self._has_work.set()

    def select_blocked(self, terms: StudyTerms, codes: FloatArray) -> BoolArray:
        """Return whether each configuration is blocked at every rung of the study."""
        health = self.health[TrainerId(terms.dataset, terms.trainer)]
        if not health.list_blocked_regions():
            return np.zeros(len(codes), np.bool_)
        configurations = SearchSpace(terms.search_space).decode_params(codes)
        epochs = min(terms.rung_epochs)
        return np.array([health.is_blocked(item, epochs) for item in configurations], np.bool_)

    def get_checkpointed_trial_ids(self) -> IntArray:
        return np.fromiter(self._checkpoints.trial_ids, np.int64)

    def get_counts(self) -> Mapping[str, int]:
        return {
            "queued": len(self._queue),
            "running": len(self._running),
            **self._counts,
            "checkpoints": len(self._checkpoints.trial_ids),
        }

    def _cancel_where(self, should_cancel: Callable[[Evaluation], bool]) -> None:
        self._queue = [evaluation for evaluation in self._queue if not should_cancel(evaluation)]
        for cancellation, evaluation in self._running.items():
            if should_cancel(evaluation):
                cancellation.set()

    def _list_running_trials(self) -> set[int]:
        return {evaluation.trial_id for evaluation in self._running.values()}

    def _delete_ended_trials(self) -> None:
        """A training that is still stopping may write to its directory, so that one waits."""
        stopped_ids = self._ended_trial_ids - self._list_running_trials()
        self._checkpoints.delete_trials(stopped_ids)
        self._ended_trial_ids -= stopped_ids

    def _pop_evaluation(self) -> Evaluation | None:
        running_ids = self._list_running_trials()
        for index, evaluation in enumerate(self._queue):
            health = self.health[evaluation.training.trainer_id]
            if evaluation.trial_id not in running_ids and not health.is_check_pending:
                return self._queue.pop(index)
        return None

    async def _serve_slot(self, slot: TrainingSlot) -> None:
        try:
            while True:
                await self._run_due_checks(slot)
                if self._has_leader() and (evaluation := self._pop_evaluation()):
                    await self._run_evaluation(slot, evaluation)
                elif self._missing_winners and self._winner_cancellation is None:
                    await self._train_winner(slot, next(iter(self._missing_winners.values())))
                else:
                    await self._wait_for_work(slot)
        except Exception:
            logger.exception("a training slot has stopped; restart the agent")
        finally:
            await slot.stop_processes()

    async def _wait_for_work(self, slot: TrainingSlot) -> None:
        self._has_work.clear()
        delays = [health.next_check_time - time.monotonic() for health in self.health.values()]
        timeout_seconds = min([IDLE_TIMEOUT_SECONDS, *delays])
        try:
            async with asyncio.timeout(timeout_seconds):
                await self._has_work.wait()
        except TimeoutError:
            if timeout_seconds == IDLE_TIMEOUT_SECONDS:
                await slot.stop_processes()

    async def _run_due_checks(self, slot: TrainingSlot) -> None:
        for health in self.health.values():
            if health.is_check_due:
                await health.run_check(slot)
                self._has_work.set()
                self._on_change()

    async def _run_evaluation(self, slot: TrainingSlot, evaluation: Evaluation) -> None:
        training, cancellation, start_time = evaluation.training, asyncio.Event(), time.monotonic()
        health, ids = self.health[training.trainer_id], np.array([evaluation.evaluation_id])
        directory = self._checkpoints.register_trial(evaluation.trial_id)
        self._running[cancellation] = evaluation
        try:
            scores = await run_evaluation(slot, health, training, directory, cancellation)
        except TrainingCancelledError:
            self._counts["cancelled"] += 1
        else:
            self._counts["completed" if scores else "failed"] += 1
            if scores is None:
                self._sink.report_failures(ids)
            else:
                if evaluation.is_confirmation:
                    await self._keep_model(training, directory)
                values = np.array(scores.values)
                reported_scores = {evaluation.evaluation_id: values[1:]} if len(values) > 1 else {}
                self._sink.report_results(ids, values[:1], reported_scores)
        finally:
            del self._running[cancellation]
            self._delete_ended_trials()
            self._has_work.set()
            self._on_change()
            seconds = time.monotonic() - start_time
            self._study_executor.submit(
                self._studies.add_training_time, training.study_name, seconds
            )

    async def _train_winner(self, slot: TrainingSlot, winner: Training) -> None:
        self._winner_cancellation, start_time = asyncio.Event(), time.monotonic()
        try:
            if winner.trainer_id not in self.health:
                raise TrainingError(f"trainer {winner.trainer_id} is not in the policy")
            with self._checkpoints.open_scratch_directory() as directory:
                await slot.run_training(winner, directory, self._winner_cancellation)
                await self._keep_model(winner, directory)
        except TrainingCancelledError:
            return
        except TrainingError as error:
            logger.warning("cannot train the winner of study %r: %s", winner.study_name, error)
        finally:
            self._winner_cancellation = None
            seconds = time.monotonic() - start_time
            self._study_executor.submit(self._studies.add_training_time, winner.study_name, seconds)
        if self._missing_winners.get(winner.study_name) is winner:
            del self._missing_winners[winner.study_name]

    async def _keep_model(self, training: Training, trial_directory: Path) -> None:
        checkpoint = TrialCheckpoint(trial_directory, training.configuration_key)
        path = checkpoint.get_path(training.epochs)
        future = self._study_executor.submit(self._studies.keep_model, training, path)
        try:
            await asyncio.wrap_future(future)
        except OSError as error:
            logger.error("cannot keep a model of study %r: %s", training.study_name, error)
