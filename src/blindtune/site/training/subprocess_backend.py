"""The back end that runs a site's real trainers in subprocesses."""

import asyncio
import contextlib
import functools
import resource
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from blindtune.protocol.messages import DatasetProfile, StudyTerms
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.space import SearchSpace
from blindtune.site.core.effects import TrainingBatch
from blindtune.site.ledger.file import LEDGER_FILE_NAME
from blindtune.site.ledger.state import LedgerState
from blindtune.site.policy import SitePolicy
from blindtune.site.shared_models.cache import ModelCache
from blindtune.site.shared_models.scorer import ModelScorer
from blindtune.site.shared_models.scoring_runner import ScoringRunner
from blindtune.site.training.backend import ResultSink
from blindtune.site.training.checkpoint_migration import migrate_checkpoints
from blindtune.site.training.checkpoints import CheckpointStore
from blindtune.site.training.evaluation_runner import EvaluationRunner, TrainingInterruptedError
from blindtune.site.training.local_queue import LocalQueue
from blindtune.site.training.model_keeper import ModelKeeper
from blindtune.site.training.process_cleanup import stop_runner_processes
from blindtune.site.training.study_table import StudyTable
from blindtune.site.training.trainer_code import TrainerCode
from blindtune.site.training.trainer_health import TrainerHealth
from blindtune.site.training.trainer_process import (
    TrainingCancelledError,
    TrainingDeferredError,
    TrainingError,
)
from blindtune.site.training.training import (
    Evaluation,
    LogTime,
    TrainerId,
    list_evaluations,
)
from blindtune.site.training.training_slot import TrainingSlot
from blindtune.site.training.worker_group import WorkerGroup

# An idle slot then stops its runners, which frees the memory of their imports.
IDLE_TIMEOUT_SECONDS = 300.0
# After an evaluation, a slot waits this long for the next one before it counts as idle.
IDLE_THRESHOLD_SECONDS = 0.5
# `open` waits this long for the checks that an earlier release's records need. They then continue.
MARKER_CHECK_WAIT_SECONDS = 10.0
# A training has its runner's socket and process, its directory, and one file at a time.
DESCRIPTORS_PER_SLOT, OTHER_DESCRIPTOR_COUNT = 4, 128
# Trainers inherit the limit, and some programs close every possible descriptor.
MAX_DESCRIPTOR_LIMIT = 65_536


def _raise_descriptor_limit(slot_count: int) -> None:
    """The usual soft limit of 1,024 open files allows about 200 slots."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < (needed_count := DESCRIPTORS_PER_SLOT * slot_count + OTHER_DESCRIPTOR_COUNT):
        raise InputError(
            f"training_slots = {slot_count} needs {needed_count} open files, but the hard limit is "
            f"{hard_limit}; raise it with `ulimit -n` or systemd's LimitNOFILE"
        )
    soft_limit = max(soft_limit, min(hard_limit, MAX_DESCRIPTOR_LIMIT))
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


class SubprocessBackend:
    """Implements `TrainerBackend` with `policy.training_slots` concurrent trainings.

    An idle slot runs a health check, or else a winner whose confirmation the site missed. An
    evaluation that finds no free slot preempts these. A check that studies wait for also gets one
    training in after each evaluation. A last attempt, which follows two outages, runs alone: a
    crash that breaks the device would fail the trainings of the other slots too.

    Attributes:
        health: For each trainer that trains.
        scorers: For each trainer of shared models.
    """

    _checkpoints: CheckpointStore
    _local_queue: LocalQueue
    _ledger: LedgerState
    models: ModelKeeper
    _sink: ResultSink

    def __init__(
        self,
        policy: SitePolicy,
        working_directory: Path,
        data_directory: Path,
        raise_alarm: Callable[[str], None],
        on_change: Callable[[], None] = lambda: None,
        may_start: Callable[[Evaluation], bool] = lambda evaluation: True,
        on_first_failure: Callable[[Evaluation], None] = lambda evaluation: None,
        on_failed_retry: Callable[[Evaluation], None] = lambda evaluation: None,
        charge_retry: Callable[[Evaluation], bool] = lambda evaluation: False,
        on_code_change: Callable[[str], None] = lambda description: None,
        get_ledger: Callable[[], LedgerState] = LedgerState,
        on_offer_change: Callable[[], None] = lambda: None,
        is_member: Callable[[StudyTerms], bool] = lambda terms: True,
        seed_key: bytes = b"",
        raise_private_alarm: Callable[[str], None] | None = None,
    ) -> None:
        self.code = TrainerCode(
            policy, working_directory, data_directory, on_code_change, raise_alarm
        )
        self._policy = policy
        self._working_directory = working_directory
        self._data_directory = data_directory
        self._raise_alarm = raise_alarm
        self._raise_private_alarm = raise_private_alarm or raise_alarm
        self._on_change = on_change
        self._on_offer_change = on_offer_change
        self._may_start = may_start
        self._on_first_failure = on_first_failure
        self._on_failed_retry = on_failed_retry
        self._charge_retry = charge_retry
        self._get_ledger = get_ledger
        self._is_member = is_member
        self.seed_key = seed_key
        self._recharged_ids: set[int] = set()
        self._deferring_trainer_ids: set[TrainerId] = set()
        self.health = {
            trainer_id: TrainerHealth(trainer_id, policy, data_directory, raise_alarm)
            for trainer_id in map(TrainerId._make, policy.list_trainers())
            if not policy.get_trainer(*trainer_id).shared_models
        }
        self.scorers: dict[TrainerId, ModelScorer] = {}
        self.model_cache = ModelCache(data_directory, policy.training_slots)
        self._datasets = policy.describe_datasets()
        self._studies = StudyTable(data_directory)
        self._study_executor = ThreadPoolExecutor(1, "studies")
        self._queue: list[Evaluation] = []
        self._has_work = asyncio.Event()
        self._running: dict[asyncio.Event, Evaluation] = {}
        self._ended_trial_ids: set[int] = set()
        self._has_stopped_orphans = asyncio.Event()
        self._has_migrated = False
        self._slots: list[TrainingSlot] = []
        self._workers = WorkerGroup(raise_alarm)
        self._unreported_evaluations: dict[TrainingSlot, Evaluation] = {}
        self._counts = {"completed": 0, "failed": 0, "cancelled": 0}

    async def open(self, sink: ResultSink) -> None:
        """Return once every new or changed trainer has been checked."""
        _raise_descriptor_limit(self._policy.training_slots)
        self._sink = sink
        self._checkpoints = checkpoints = CheckpointStore(self._data_directory)
        arguments = (self._policy, checkpoints, self._data_directory)
        self._slots = [
            TrainingSlot(index, *arguments, self.code, self.seed_key)
            for index in range(self._policy.training_slots)
        ]
        directories = self._working_directory, self._data_directory
        self.scorers = {
            key: ModelScorer(
                key, self._policy, *directories, checkpoints, self.code, self._raise_private_alarm
            )
            for key in map(TrainerId._make, self._policy.list_trainers())
            if key not in self.health
        }
        self._local_queue = LocalQueue(self._policy, checkpoints, self._has_work.set)
        self._ledger = self._get_ledger()
        self.models = ModelKeeper(
            self._data_directory,
            self._studies,
            self._local_queue,
            self.health,
            self.code.select_entry,
            self._ledger,
            self._is_member,
            self._raise_alarm,
            on_kept=self._delete_ended_trials,
        )
        self.models.load_studies()
        for health in self.health.values():
            health.report_damaged_record()
            health.count_pending_failures()
        start_worker = self._workers.start_worker
        start_worker(self._stop_orphans)
        for slot in self._slots:
            start_worker(functools.partial(self._serve_slot, slot))
        self.code.checks = {**self.health, **self.scorers}
        try:
            await self.code.refresh_snapshots()
            marker_checks = {
                health: start_worker(functools.partial(health.run_check, self._local_queue))
                for health in self.health.values()
                if health.error and not health.has_changed_code
            }
            start_worker(self.code.watch_files)
            async with asyncio.TaskGroup() as checks:
                for health in self.health.values():
                    if not health.is_offered or health.has_changed_code:
                        checks.create_task(health.run_check(self._local_queue))
                if marker_checks:
                    await asyncio.wait(marker_checks.values(), timeout=MARKER_CHECK_WAIT_SECONDS)
            await self._check_scorers()
        except BaseException:
            await self.close()
            raise
        for health in self.health.values():
            if health.is_offered:  # Otherwise the next check is at the agent's next start.
                start_worker(
                    functools.partial(self._repeat_checks, health, marker_checks.get(health))
                )
        for worker in self.models.list_workers():
            start_worker(worker)

    async def _check_scorers(self) -> None:
        for scorer in self.scorers.values():
            await self._has_stopped_orphans.wait()
            callbacks = self._on_change, self._on_offer_change
            self._workers.start_worker(functools.partial(scorer.end_suspensions, *callbacks))
            with contextlib.suppress(TrainingError):
                await scorer.check_template()

    async def _stop_orphans(self) -> None:
        """Stop what an earlier agent of this data directory has left running."""
        trainers = [self._policy.get_trainer(*trainer_id) for trainer_id in self.health]
        grace_seconds = max((trainer.stop_grace_seconds for trainer in trainers), default=0)
        await stop_runner_processes(self._checkpoints.directory_id, grace_seconds)
        self._has_stopped_orphans.set()

    async def close(self) -> None:
        await self._workers.stop_workers()
        await asyncio.gather(*(slot.stop_processes() for slot in self._slots))
        self._study_executor.shutdown()
        for health in self.health.values():
            health.save_record()

    def start_trainings(self, batch: TrainingBatch) -> None:
        self._ended_trial_ids -= set(batch.trial_ids.tolist())  # A restored log can reuse an id.
        self._queue += [
            evaluation._replace(training=self.code.select_entry(evaluation.training))
            for evaluation in list_evaluations(batch, LogTime.from_position(self._ledger.position))
        ]
        self.wake_slots()

    def review_queue(self) -> None:
        """Call it whenever `may_start` can have become true."""
        if self._list_unblocked():
            self.wake_slots()

    def wake_slots(self) -> None:
        """Give a slot to each evaluation that can start."""
        self._has_work.set()
        needed_count = len(self._list_startable()) + len(self._running)
        kept_count = None if self._find_last_attempt() else len(self._slots) - needed_count
        self._local_queue.preempt_trainings(kept_count)

    def cancel_evaluations(self, evaluation_ids: IntArray) -> None:
        cancelled_ids = set(evaluation_ids.tolist())
        self._cancel_where(lambda evaluation: evaluation.evaluation_id in cancelled_ids)

    def end_trials(self, trial_ids: IntArray) -> None:
        self._ended_trial_ids.update(trial_ids.tolist())
        self._cancel_where(lambda evaluation: evaluation.trial_id in self._ended_trial_ids)
        self._delete_ended_trials()

    def migrate_checkpoints(self, ledger: LedgerState) -> None:
        """Call it before any evaluation runs. A ledger of format 1 or 2 first needs a `Sync`."""
        if ledger.has_trial_numbers and not self._has_migrated:
            ledger_path = self._data_directory / LEDGER_FILE_NAME
            migrate_checkpoints(self._checkpoints, self._policy, ledger, ledger_path)
            self._has_migrated = True

    def find_entry(self, terms: StudyTerms) -> str | None:
        """See `SiteRules.find_entry`."""
        entry = self.code.find_entry(TrainerId(terms.dataset, terms.trainer), terms.trainer_version)
        return entry.name if entry else None

    def _get_entry_id(self, terms: StudyTerms) -> TrainerId:
        return TrainerId(terms.dataset, self.find_entry(terms) or terms.trainer)

    def is_offered(self, trainer_id: TrainerId) -> bool:
        return trainer_id in self.scorers or self.health[trainer_id].is_offered

    def add_versions(self, dataset_name: str, dataset: DatasetProfile) -> DatasetProfile:
        """See `SiteRules.add_versions`. It also adds layouts, and omits code that is refused."""
        limits = dict(self.code.add_versions(dataset_name, dataset).trainer_limits)
        for trainer_id, scorer in self.scorers.items():
            if trainer_id.dataset == dataset_name:
                limits[trainer_id.name] = scorer.add_layout(limits[trainer_id.name])
        refused_ids = {key for key, check in self.code.checks.items() if check.has_refused_code}
        trainers = dataset.trainers and {
            name: metrics
            for name, metrics in dataset.trainers.items()
            if (dataset_name, name) not in refused_ids
        }
        return replace(dataset, trainers=trainers, trainer_limits=limits)

    def check_model(self, terms: StudyTerms, model: ModelReference) -> bool:
        """See `SiteRules.check_model`."""
        return self.scorers[self._get_entry_id(terms)].check_model(model, self.model_cache)

    def is_suspended(self, terms: StudyTerms) -> bool:
        if (health := self.health.get(trainer_id := self._get_entry_id(terms))) is None:
            return self.scorers[trainer_id].is_suspended(self.model_cache)
        return health.error is not None or health.blocks_all_settings()

    def select_blocked(self, terms: StudyTerms, codes: FloatArray) -> BoolArray:
        """Return whether each configuration is blocked at every rung of the study."""
        health = self.health.get(self._get_entry_id(terms))
        if not health or not (health.error or health.list_blocked_regions()):
            return np.zeros(len(codes), np.bool_)
        configurations = SearchSpace(terms.search_space).decode_params(codes)
        epochs = min(terms.rung_epochs)
        return np.array([health.is_blocked(item, epochs) for item in configurations], np.bool_)

    def select_deferred(self, terms: StudyTerms, codes: FloatArray) -> BoolArray:
        """Return whether each configuration waits for a diagnosis, or for a suspension's end."""
        if (health := self.health.get(self._get_entry_id(terms))) is None:
            return np.zeros(len(codes), np.bool_)
        is_deferred = np.full(len(codes), health.error is not None)
        if health.may_defer and not health.error:
            configurations = SearchSpace(terms.search_space).decode_params(codes)
            is_deferred = np.fromiter(map(health.is_deferred, configurations), np.bool_)
        if is_deferred.any():
            self._deferring_trainer_ids.add(health.trainer_id)
        return is_deferred

    def _list_awaited_checks(self) -> set[TrainerId]:
        """A deferred evaluation itself stops the offers to a site that has only one slot."""
        trainer_ids = {
            trainer_id
            for trainer_id, health in self.health.items()
            if health.needs_code_check and not health.has_refused_code
        }
        return trainer_ids | (self._deferring_trainer_ids if len(self._slots) > 1 else set())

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
        if self._find_last_attempt():  # Its cancellation lets the other evaluations start.
            self._has_work.set()
        self._queue = [evaluation for evaluation in self._queue if not should_cancel(evaluation)]
        for cancellation, evaluation in self._running.items():
            if should_cancel(evaluation):
                cancellation.set()

    def _list_running_trials(self) -> set[int]:
        return {evaluation.trial_id for evaluation in self._running.values()}

    def _delete_ended_trials(self) -> None:
        """A training that is still stopping may write to its directory, so that one waits."""
        stopped_ids = self._ended_trial_ids - self._list_running_trials()
        stopped_ids.difference_update(self.models.unkept_confirmations)
        self._checkpoints.delete_trials(stopped_ids)
        self._ended_trial_ids -= stopped_ids

    def _find_last_attempt(self) -> Evaluation | None:
        """Return the last attempt that runs, or that awaits only the end of other trainings."""
        if not self._recharged_ids:
            return None
        evaluations = [*self._running.values(), *self._list_unblocked()]
        return next(filter(self._is_last_attempt, evaluations), None)

    def _is_last_attempt(self, evaluation: Evaluation) -> bool:
        return evaluation.evaluation_id in self._recharged_ids

    def _list_startable(self) -> list[Evaluation]:
        if last_attempt := self._find_last_attempt():
            return [] if self._running or self._local_queue.is_running else [last_attempt]
        return self._list_unblocked()

    def _list_unblocked(self) -> list[Evaluation]:
        running_ids = self._list_running_trials()
        return [
            evaluation
            for evaluation in self._queue
            if self._may_start(evaluation)
            and evaluation.trial_id not in running_ids
            and not (
                (health := self.health.get(evaluation.training.trainer_id))
                and health.is_deferred(evaluation.training.params)
            )
        ]

    async def _serve_slot(self, slot: TrainingSlot) -> None:
        await self._has_stopped_orphans.wait()
        idle_start_time = 0.0
        if evaluation := self._unreported_evaluations.pop(slot, None):  # After an error.
            # A retry can have been called already, and a further call needs another charge.
            sink = self._sink
            report = sink.report_failures if evaluation.is_retry else sink.report_interruptions
            report(np.array([evaluation.evaluation_id]))
        while True:
            is_checking = any(health.is_checking for health in self.health.values())
            if evaluations := self._list_startable():
                self._queue.remove(evaluations[0])
                self._unreported_evaluations[slot] = evaluations[0]
                await self._run_evaluation(slot, evaluations[0])
                del self._unreported_evaluations[slot]
                if not self._find_last_attempt():
                    await self._local_queue.serve_awaited_check(slot, self._list_awaited_checks())
                idle_start_time = time.monotonic() + IDLE_THRESHOLD_SECONDS
            elif (seconds := idle_start_time - time.monotonic()) > 0:
                await self._wait_for_work(seconds)
            elif self._find_last_attempt():
                await self._wait_for_work(None)
            elif await self._local_queue.serve_request(slot, only_checks=is_checking):
                continue
            elif not await self._wait_for_work(IDLE_TIMEOUT_SECONDS if slot.processes else None):
                await slot.stop_processes()

    async def _wait_for_work(self, timeout_seconds: float | None) -> bool:
        """Return False after a timeout."""
        self._has_work.clear()
        try:
            async with asyncio.timeout(timeout_seconds):
                return await self._has_work.wait()
        except TimeoutError:
            return False

    async def _repeat_checks(
        self, health: TrainerHealth, marker_check: asyncio.Task[None] | None
    ) -> None:
        if marker_check:
            await marker_check
            self.wake_slots()
            self._on_change()
        # A check also lets a trainer remove what a killed training has left, such as a batch job.
        is_due = self._checkpoints.was_interrupted
        while True:
            if not is_due:
                await health.wait_until_check_is_due()
            is_due, was_refused = False, health.has_refused_code
            await health.run_check(self._local_queue)
            self._deferring_trainer_ids.discard(health.trainer_id)
            if health.has_refused_code and not was_refused:
                self._raise_alarm(f"trainer {health.trainer_id} is {health.list_problems()[0]}")
            if health.has_refused_code != was_refused:
                self._on_offer_change()
            self.wake_slots()
            self._on_change()

    def _obtain_charged_retry(self, evaluation: Evaluation, health: TrainerHealth) -> bool:
        """Return whether a retry that failed in an outage may be repeated.

        It may only once, because its own crash can be the outage's cause.
        """
        is_outage = evaluation.is_retry and health.error and health.is_offered
        if not is_outage or self._is_last_attempt(evaluation) or not self._charge_retry(evaluation):
            return False
        self._recharged_ids.add(evaluation.evaluation_id)
        health.count_failure_once_per_outage()
        return True

    def _create_runner(
        self, slot: TrainingSlot, evaluation: Evaluation, cancellation: asyncio.Event
    ) -> EvaluationRunner | ScoringRunner:
        trainer_id, may_start = (
            evaluation.training.trainer_id,
            functools.partial(self._may_start, evaluation),
        )
        callbacks = self._on_first_failure, self._on_failed_retry, may_start
        if health := self.health.get(trainer_id):
            directory = self._checkpoints.register_trial(evaluation.trial_id)
            is_last = self._is_last_attempt(evaluation)
            return EvaluationRunner(
                slot, health, evaluation, directory, cancellation, *callbacks, is_last
            )
        terms = self._ledger.catalog.terms[evaluation.study_index]
        return ScoringRunner(
            self.scorers[trainer_id],
            self.model_cache,
            self._ledger.trials.models[evaluation.evaluation_id],  # A close dequeues it at once.
            self._datasets[terms.dataset].distrusts_study(terms),
            self._slots.index(slot),
            evaluation,
            cancellation,
            *callbacks,
        )

    async def _run_evaluation(self, slot: TrainingSlot, evaluation: Evaluation) -> None:
        training, cancellation, start_time = evaluation.training, asyncio.Event(), time.monotonic()
        health, ids = self.health.get(training.trainer_id), np.array([evaluation.evaluation_id])
        runner = self._create_runner(slot, evaluation, cancellation)
        self._running[cancellation] = evaluation
        try:
            scores = await runner.run_evaluation()
        except TrainingDeferredError:
            if not cancellation.is_set():
                self._queue.insert(0, runner.evaluation)
        except TrainingCancelledError:
            self._counts["cancelled"] += 1
        except TrainingInterruptedError:
            self._sink.report_interruptions(ids)
        else:
            self._counts["completed" if scores else "failed"] += 1
            if scores is None and health and self._obtain_charged_retry(runner.evaluation, health):
                self._sink.report_interruptions(ids)
            elif scores is None:
                self._sink.report_failures(ids)
            else:
                if evaluation.is_confirmation and health:
                    self.models.keep_confirmation(training)
                values = np.array(scores.values)
                reported_scores = {evaluation.evaluation_id: values[1:]} if len(values) > 1 else {}
                self._sink.report_results(ids, values[:1], reported_scores)
        finally:
            del self._running[cancellation]
            self._unreported_evaluations[slot] = runner.evaluation
            self._delete_ended_trials()
            self.wake_slots()
            self._on_change()
            seconds = time.monotonic() - start_time
            self._study_executor.submit(self._studies.add_training_time, training.study_id, seconds)
