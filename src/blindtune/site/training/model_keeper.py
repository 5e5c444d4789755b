"""Brings `studies/` into line with the study table: keeps, deletes and trains models."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from blindtune.concurrency import run_thread_to_completion
from blindtune.protocol.messages import StudyEnd, StudyTerms
from blindtune.schema.errors import BlindtuneError
from blindtune.site.ledger.state import LedgerState
from blindtune.site.training.checkpoints import read_manifest, read_whole_manifest
from blindtune.site.training.local_queue import LocalQueue
from blindtune.site.training.model_migration import migrate_studies
from blindtune.site.training.model_store import MOUNT_MARKER_NAME, ModelStore, create_model
from blindtune.site.training.reconciliation import Reconciliation, reconcile_models
from blindtune.site.training.retry_queue import RetryQueue
from blindtune.site.training.study_table import (
    DAMAGED_SUFFIX,
    LocalScores,
    StudyResult,
    StudyRow,
    StudyTable,
    create_result,
    iterate_ledger_results,
)
from blindtune.site.training.trainer_health import TrainerHealth
from blindtune.site.training.training import (
    LogTime,
    StudyId,
    TrainerId,
    Training,
    find_policy_violation,
)

logger = logging.getLogger(__name__)

MOUNT_POLL_SECONDS = 10.0


@dataclass
class ModelKeeper:
    """Every event only requests a study's reconciliation, which starts from the files again.

    Attributes:
        select_entry: Returns a training with the policy's entry that has its trainer's version.
        is_member: Whether the site is in the study's dataset.
        on_kept: Called after `unkept_confirmations` has shrunk.
    """

    data_directory: Path
    table: StudyTable
    queue: LocalQueue
    health: Mapping[TrainerId, TrainerHealth]
    select_entry: Callable[[Training], Training]
    ledger: LedgerState
    is_member: Callable[[StudyTerms], bool]
    raise_alarm: Callable[[str], None]
    on_kept: Callable[[], None]

    def __post_init__(self) -> None:
        self._store = ModelStore(self.data_directory)
        self._store_lock = asyncio.Lock()
        self._root_id: tuple[int, int] | None = None
        self._reconciliations, self._trainings = RetryQueue(), RetryQueue()
        self._raised_alarms: set[str] = set()
        # By trial id. Their only copy is the trial's checkpoint, which must outlast the trial.
        self.unkept_confirmations: dict[int, Training] = {}

    def load_studies(self) -> None:
        """Call it once, before any other method."""
        try:
            for trial_id in list(self.queue.checkpoints.trial_ids):
                manifest = read_manifest(self.queue.checkpoints.register_trial(trial_id))
                if manifest and manifest.training.is_confirmation:
                    self.keep_confirmation(manifest.training)
            migrate_studies(self.data_directory, self.table, None, self._get_log_time())
            for terms, result in iterate_ledger_results(self.ledger):
                self._record_result(terms, result)
            rows, damaged_paths = self.table.read_rows()
            replaced_paths = self.table.list_replaced_paths()
        except OSError as error:
            raise BlindtuneError(f"cannot load the site's studies: {error}") from error
        self._report_damaged_files(damaged_paths + replaced_paths)
        self._request_reconciliations(rows)
        if not (rows or damaged_paths or replaced_paths):  # An empty `studies/` is then a new one.
            with contextlib.suppress(OSError):  # The first model raises the alarm.
                self._store.prepare_new_store()

    def list_workers(self) -> list[Callable[[], Coroutine[Any, Any, None]]]:
        return [
            self._watch_mount,
            lambda: self._reconciliations.serve_requests(self._update_study),
            lambda: self._trainings.serve_requests(self._obtain_winner),
        ]

    def keep_confirmation(self, training: Training) -> None:
        """Queue the model's copy, whose time would show the coordinator that a model exists."""
        self.unkept_confirmations[training.trial_id] = training
        self._reconciliations.add_request(training.study_id)

    def record_end(self, terms: StudyTerms, end: StudyEnd) -> None:
        """Durably record the result. The policy only decides whether a winner is trained."""
        try:
            self._record_result(terms, create_result(terms, end, self._get_log_time()))
        except OSError as error:  # The agent exits, and receives the end again at its next start.
            message = f"cannot record the end of study {terms.name!r}: {error}"
            raise BlindtuneError(message) from error

    def is_busy(self) -> bool:
        return self._reconciliations.is_busy() or self._trainings.is_busy()

    def _get_log_time(self) -> LogTime:
        return LogTime.from_position(self.ledger.position)

    def _record_result(self, terms: StudyTerms, result: StudyResult) -> None:
        study_id = StudyId(terms.name, terms.creation_id)
        paths = self.table.get_path(study_id), self._store.get_study_directory(study_id)
        if self.is_member(terms) or any(map(Path.exists, paths)):
            with self.table.update_row(study_id) as row:
                row.merge_result(result)
            self._reconciliations.add_request(study_id)

    def _raise_alarm_once(self, message: str) -> None:
        if message not in self._raised_alarms:
            self._raised_alarms.add(message)
            self.raise_alarm(message)

    def _report_damaged_files(self, paths: list[Path]) -> None:
        for path in paths:
            message = f"{path} is damaged; restore it from a backup, or delete it"
            if path.suffix == DAMAGED_SUFFIX:
                message = (
                    f"{path.with_suffix('')} is damaged, and its replacement lacks the study's "
                    f"earlier scores; restore it from a backup if you need them, and delete {path}"
                )
            self._raise_alarm_once(message)

    def _request_reconciliations(self, rows: list[StudyRow]) -> None:
        unkept_ids = [training.study_id for training in self.unkept_confirmations.values()]
        for study_id in [row.study_id for row in rows] + unkept_ids:
            self._reconciliations.add_request(study_id)

    async def _watch_mount(self) -> None:
        while True:
            try:
                async with self._store_lock:
                    await self._open_store(is_needed=False)
                self._report_damaged_files(await asyncio.to_thread(self.table.list_replaced_paths))
            except (OSError, BlindtuneError) as error:
                self._raise_alarm_once(f"cannot open {self._store.root}: {error}")
            await asyncio.sleep(MOUNT_POLL_SECONDS)
            while not await asyncio.to_thread(self._store.get_root_id):  # It may be being moved.
                await asyncio.sleep(MOUNT_POLL_SECONDS)

    async def _open_store(self, is_needed: bool = True) -> bool:
        """Return whether `studies/` is mounted. If it is another one, reconcile every study."""
        store = self._store
        if await asyncio.to_thread(store.is_unclaimed):
            await run_thread_to_completion(store.prepare_new_store, is_needed)
        if await asyncio.to_thread(store.is_unclaimed):
            return False
        if await asyncio.to_thread(store.is_unmounted):
            self._root_id = None
            self._raise_alarm_once(
                "cannot keep the models, because studies/ is empty or no directory; mount or "
                f"restore it, or create the file studies/{MOUNT_MARKER_NAME} to train the winners "
                "again. Until then, new models stay in checkpoints/"
            )
            return False
        # The poll must not create a `studies/` while the known one is being moved.
        root_id = await asyncio.to_thread(store.get_root_id)
        if self._root_id and not is_needed and root_id in (None, self._root_id):
            return root_id is not None
        await run_thread_to_completion(store.create_marker)
        if (root_id := await asyncio.to_thread(store.get_root_id)) != self._root_id:
            arguments = self.data_directory, self.table, store, self._get_log_time()
            self._report_damaged_files(await run_thread_to_completion(migrate_studies, *arguments))
            await run_thread_to_completion(self._restore_results)
            rows, _ = await asyncio.to_thread(self.table.read_rows)
            self._request_reconciliations(rows)
            self._root_id = root_id
        return True

    def _restore_results(self) -> None:
        """The later result wins, so an outdated copy is harmless. A damaged row is reported."""
        for copy in self._store.read_results():
            path = self.table.get_path(copy.study_id)
            if not path.exists() or self.table.find_row(copy.study_id):
                with self.table.update_row(copy.study_id) as row:
                    row.restore_result(copy)

    async def _update_study(self, study_id: StudyId, is_retry: bool) -> bool:
        try:
            async with self._store_lock:
                if await asyncio.to_thread(self._store.is_unclaimed):
                    row = await asyncio.to_thread(self.table.find_row, study_id)
                    if not (self.unkept_confirmations or (row and row.result)):
                        return True
                if not await self._open_store():
                    if any(
                        item.study_id == study_id for item in self.unkept_confirmations.values()
                    ):
                        self._report_store_error(study_id, "studies/ is not mounted")
                    return False
                has_kept_all = await self._keep_confirmations(study_id)
                if await self._reconcile_study(study_id) and has_kept_all:
                    self._trainings.add_request(study_id)
                return has_kept_all
        except (OSError, BlindtuneError) as error:
            self._report_store_error(study_id, error)
            return False

    def _report_store_error(self, study_id: StudyId, cause: object) -> None:
        logger.error("cannot keep the models of study %r: %s", study_id.name, cause)
        self.raise_alarm(
            f"cannot keep the models of study {study_id.name!r} in studies/; new ones stay in "
            "checkpoints/ until a retry succeeds, and the agent's log has the cause"
        )

    async def _keep_confirmations(self, study_id: StudyId) -> bool:
        """Return False if a copy has failed, which delays no other."""
        has_kept_all = True
        for trial_id, training in list(self.unkept_confirmations.items()):
            if training.study_id != study_id:
                continue
            directory = self.queue.checkpoints.register_trial(trial_id)
            try:
                if not await run_thread_to_completion(self._store_model, directory):
                    self.raise_alarm(
                        f"the checkpoint of study {study_id.name!r}, trial "
                        f"{training.trial_number}, was deleted or changed before its model was "
                        "kept; the site trains it again if it wins"
                    )
            except OSError as error:
                self._report_store_error(study_id, error)
                has_kept_all = False
                continue
            if self.unkept_confirmations[trial_id] is training:
                del self.unkept_confirmations[trial_id]
                self.on_kept()
        return has_kept_all

    def _store_model(self, trial_directory: Path) -> bool:
        """Return False if the directory has no whole checkpoint. A loser leaves only its scores."""
        if (manifest := read_whole_manifest(trial_directory)) is None:
            return False
        model = create_model(manifest, self._get_log_time())
        training, values = model.training, () if model.has_diverged else model.scores
        with self.table.update_row(training.study_id) as row:
            row.add_scores(
                LocalScores(training.trial_number, training.params, training.metrics, values)
            )
        if not reconcile_models(row.result, [model], lambda model: True).obsolete_models:
            self._store.add_model(model, trial_directory)
        return True

    async def _reconcile_study(self, study_id: StudyId) -> StudyRow | None:
        """Delete the obsolete models. Return the study's row if the site lacks its winner."""

        def reconcile_files() -> tuple[StudyRow | None, Reconciliation, list[Path]]:
            store, row = self._store, self.table.find_row(study_id)
            store.finish_copies(study_id)
            models, damaged_paths = store.read_models(study_id)
            models = list(map(store.add_missing_digests, models))
            plan = reconcile_models(row.result if row else None, models, store.is_intact)
            if row:
                with contextlib.suppress(OSError):  # The deletions can free a full disk.
                    store.save_result(row)
            for model in plan.obsolete_models:
                store.delete_model(model)
            return row, plan, damaged_paths

        row, plan, damaged_paths = await run_thread_to_completion(reconcile_files)
        self._report_damaged_files(damaged_paths)
        if plan.missing_winner is None or self._store.has_opt_out(study_id):
            return None
        for model in plan.damaged_models:
            self._raise_alarm_once(
                f"the model of study {study_id.name!r} in {self._store.get_path(model)} was "
                "deleted or changed; the site trains the winner again, and exports that model "
                "until these files are restored"
            )
        return row

    async def _obtain_winner(self, study_id: StudyId, is_retry: bool) -> bool:
        """Return whether this request is done."""
        try:
            async with self._store_lock:
                row = await self._reconcile_study(study_id) if await self._open_store() else None
            if not (row and row.result and row.result.winner):
                return True
            winner = replace(self.select_entry(row.result.winner), log_time=row.result.log_time)
            # A site that never trained for a study does so only if its policy allows all of it.
            terms = None if row.training_count else row.result.terms
            if not (problem := self._find_refusal(winner, terms)):
                if not is_retry:
                    await run_thread_to_completion(self._set_problem, study_id, None)
                return await self._train_winner(winner)
        except (OSError, BlindtuneError) as error:
            problem = f"its training failed, and will be retried: {error}"
            logger.warning("cannot train the winner of study %r: %s", study_id.name, error)
            if is_retry:
                self.raise_alarm(
                    f"cannot train the winner of study {study_id.name!r}; "
                    "`blindtune site studies` has the cause"
                )
        with contextlib.suppress(OSError):  # The cause can be the disk itself.
            await run_thread_to_completion(self._set_problem, study_id, problem)
        return False

    def _set_problem(self, study_id: StudyId, problem: str | None) -> None:
        with self.table.update_row(study_id) as row:
            row.winner_problem = problem

    def _find_refusal(self, winner: Training, terms: StudyTerms | None) -> str | None:
        policy = self.queue.policy
        violation = find_policy_violation(policy, winner)
        if terms and not violation:
            violation = policy.find_violation(replace(terms, trainer=winner.trainer_id.name))
        if violation:
            return f"the policy does not allow its training: {violation}"
        if self.health[winner.trainer_id].is_blocked(winner.params, winner.epochs):
            return f"trainer {winner.trainer_id} does not serve its settings; see `site status`"
        return None

    async def _train_winner(self, winner: Training) -> bool:
        """Return whether the site has the winner's model afterwards."""
        # The scores are not sent, so a metric that the policy has dropped since is only omitted.
        metrics = self.queue.policy.get_trainer(*winner.trainer_id).select_metrics(winner.metrics)
        training = replace(winner, metrics=metrics, is_confirmation=False)
        with self.queue.checkpoints.open_scratch_directory() as directory:
            seconds = (await self.queue.run_training(training, directory)).seconds
            await run_thread_to_completion(self.table.add_training_time, winner.study_id, seconds)
            async with self._store_lock:
                if await self._open_store():
                    await run_thread_to_completion(self._store_model, directory)
                return await self._reconcile_study(winner.study_id) is None
