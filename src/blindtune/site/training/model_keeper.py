"""Moves confirmed models into the study store, and trains the winners that the site lacks."""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from blindtune.concurrency import run_thread_to_completion
from blindtune.schema.errors import BlindtuneError
from blindtune.site.training.checkpoints import read_manifest, read_whole_manifest
from blindtune.site.training.local_queue import LocalQueue
from blindtune.site.training.study_record import StudyRecord
from blindtune.site.training.study_store import StudyStore
from blindtune.site.training.trainer_health import TrainerHealth
from blindtune.site.training.training import StudyId, TrainerId, Training, find_policy_violation

logger = logging.getLogger(__name__)

MIN_RETRY_SECONDS = 5.0
MAX_RETRY_SECONDS = 3600.0
MOUNT_POLL_SECONDS = 10.0


@dataclass
class _Backoff:
    interval_seconds: float = 0.0
    due_time: float = 0.0
    failure_count: int = 0

    def record_failure(self) -> None:
        self.failure_count += 1
        seconds = max(2 * self.interval_seconds, MIN_RETRY_SECONDS)
        self.interval_seconds = min(seconds, MAX_RETRY_SECONDS)
        self.due_time = time.monotonic() + self.interval_seconds


class ModelKeeper:
    """Retries every failure with a growing interval, and raises an alarm if it could persist.

    Attributes:
        unkept_confirmations: By trial id, the confirmations whose only copy is still the trial's
            checkpoint, which must therefore outlast the trial.
    """

    def __init__(
        self,
        studies: StudyStore,
        queue: LocalQueue,
        health: Mapping[TrainerId, TrainerHealth],
        raise_alarm: Callable[[str], None],
    ) -> None:
        self._studies = studies
        self._queue = queue
        self._health = health
        self._raise_alarm = raise_alarm
        self._copy_lock = asyncio.Lock()
        self._has_unkept_confirmation = asyncio.Event()
        self._has_new_winner = asyncio.Event()
        self._has_new_model = asyncio.Event()
        self._missing_winners: dict[StudyId, tuple[Training, _Backoff]] = {}
        self.unkept_confirmations: dict[int, Training] = {}
        for path in studies.list_damaged_paths():
            raise_alarm(
                f"studies/{path.parent.name}/{path.name} is damaged; restore it from a backup. "
                "If its study is still running, the site starts a new record instead"
            )
        if missing_count := len(studies.describe_missing_records()):
            raise_alarm(
                f"studies/ has no study.json for {missing_count} of the ended studies; mount or "
                "restore it, and restart the agent. `blindtune site studies` lists them"
            )
        for record in studies.list_records():
            with contextlib.suppress(OSError):  # An unreadable model may be intact.
                while model_path := studies.release_damaged_winner(record.study_id, False):
                    self._report_damage(record.study_id, model_path)
        for record in studies.list_records():
            studies.delete_discarded_models(record.study_id)
            if winner := record.find_missing_winner():
                self._missing_winners[record.study_id] = winner, _Backoff()
        for trial_id in list(queue.checkpoints.trial_ids):
            directory = queue.checkpoints.register_trial(trial_id)
            try:
                manifest = read_manifest(directory)
            except OSError as error:  # The directory can have the only copy of a confirmed model.
                raise BlindtuneError(f"cannot read {directory}: {error.strerror}") from error
            if manifest and manifest.training.is_confirmation:
                self.unkept_confirmations[trial_id] = manifest.training

    def _report_damage(self, study_id: StudyId, model_path: Path) -> None:
        self._raise_alarm(
            f"the model of study {study_id.name!r} in {model_path} was deleted or changed; the "
            "site trains the winner again unless it has another model of it, and exports that one "
            "until these files are restored"
        )

    async def _list_records_if_readable(self) -> list[StudyRecord]:
        with contextlib.suppress(OSError):  # The next model, mount or start repeats the attempt.
            return await run_thread_to_completion(self._studies.list_records)
        return []

    async def add_content_digests(self) -> None:
        """Hash the models of format 3. No report or slot waits for this."""
        while True:
            self._has_new_model.clear()
            records = await self._list_records_if_readable()
            for model in (model for record in records for model in record.models):
                with contextlib.suppress(OSError):
                    await run_thread_to_completion(self._studies.add_content_digest, model)
            await self._has_new_model.wait()

    async def verify_winners(self) -> None:
        """Read every winner's bytes after the start, and again after each mount of `studies/`."""
        while True:
            root_id = await asyncio.to_thread(self._studies.get_root_id)
            for record in await self._list_records_if_readable():
                with contextlib.suppress(OSError):  # An unreadable model may be intact.
                    await self._verify_winner(record.study_id)
            while await asyncio.to_thread(self._studies.get_root_id) == root_id:
                await asyncio.sleep(MOUNT_POLL_SECONDS)

    async def _verify_winner(self, study_id: StudyId) -> None:
        release = functools.partial(self._studies.release_damaged_winner, study_id, True)
        while model_path := await run_thread_to_completion(release):
            self._report_damage(study_id, model_path)
        record = await run_thread_to_completion(self._studies.find_record, study_id)
        if record and (winner := record.find_missing_winner()):
            self._missing_winners.setdefault(study_id, (winner, _Backoff()))
            self._has_new_winner.set()

    def keep_confirmation(self, training: Training) -> None:
        """Queue a model for `retry_confirmations`, whose time would show that a model exists."""
        self.unkept_confirmations[training.trial_id] = training
        self._has_unkept_confirmation.set()

    async def retry_confirmations(self, on_kept: Callable[[], None]) -> None:
        backoff = _Backoff()
        while True:
            self._has_unkept_confirmation.clear()
            trial_ids = list(self.unkept_confirmations)
            results = [await self._store_confirmation(trial_id) for trial_id in trial_ids]
            on_kept()
            if all(results):
                backoff = _Backoff()
                await self._has_unkept_confirmation.wait()
            else:
                if backoff.due_time <= time.monotonic():
                    backoff.record_failure()
                with contextlib.suppress(TimeoutError):  # A new model's first copy must not wait.
                    async with asyncio.timeout(backoff.due_time - time.monotonic()):
                        await self._has_unkept_confirmation.wait()

    def end_study(
        self,
        study_id: StudyId,
        winner: Training | None,
        confirmation_numbers: Sequence[int],
        previous_winner_number: int | None = None,
    ) -> None:
        """Durably keep only the winner's model, and train it if the site lacks it."""
        try:
            missing_winner = self._studies.end_study(
                study_id,
                winner,
                confirmation_numbers,
                previous_winner_number,
                self._list_unkept_names(study_id),
            )
        except OSError as error:  # The agent exits, and receives the end again at its next start.
            message = f"cannot record the end of study {study_id.name!r}: {error}"
            raise BlindtuneError(message) from error
        loop = asyncio.get_running_loop()
        loop.run_in_executor(None, self._studies.delete_discarded_models, study_id)
        self._missing_winners.pop(study_id, None)
        if missing_winner:
            self._missing_winners[study_id] = missing_winner, _Backoff()
            self._has_new_winner.set()

    def _list_unkept_names(self, study_id: StudyId) -> list[str]:
        names = []
        for trial_id, training in self.unkept_confirmations.items():
            if training.study_id == study_id:
                with contextlib.suppress(OSError):  # That model then stays until the next end.
                    manifest = read_manifest(self._queue.checkpoints.register_trial(trial_id))
                    if manifest and manifest.content:
                        names.append(manifest.content.directory_name)
        return names

    def is_training_winner(self) -> bool:
        """Return whether a copy, or a winner's first attempt or first retry, has yet to end."""
        return self._copy_lock.locked() or any(
            backoff.failure_count < 2 for _, backoff in self._missing_winners.values()
        )

    async def train_missing_winners(self) -> None:
        while True:
            self._has_new_winner.clear()
            if not self._missing_winners:
                await self._has_new_winner.wait()
                continue
            entry = min(self._missing_winners.values(), key=lambda item: item[1].due_time)
            winner, backoff = entry
            if (seconds := backoff.due_time - time.monotonic()) > 0:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(seconds):
                        await self._has_new_winner.wait()
            elif not await self._obtain_winner(winner, is_retry=backoff.failure_count > 0):
                backoff.record_failure()
            elif self._missing_winners.get(winner.study_id) is entry:
                del self._missing_winners[winner.study_id]

    async def _store_confirmation(self, trial_id: int) -> bool:
        async with self._copy_lock:
            if training := self.unkept_confirmations.get(trial_id):
                try:
                    if not await self._store_model(
                        self._queue.checkpoints.register_trial(trial_id)
                    ):
                        self._raise_alarm(
                            f"the checkpoint of study {training.study_name!r}, trial "
                            f"{training.trial_number}, was deleted or changed before its model "
                            "was kept; the site trains it again if it wins"
                        )
                except (OSError, BlindtuneError) as error:
                    self._raise_alarm(
                        f"cannot keep the model of study {training.study_name!r}, trial "
                        f"{training.trial_number}, in studies/; it stays in checkpoints/ until a "
                        "retry succeeds, and the agent's log has the cause"
                    )
                    logger.error("cannot keep a model of study %r: %s", training.study_name, error)
                    return False
                if self.unkept_confirmations[trial_id] is training:
                    del self.unkept_confirmations[trial_id]
            return True

    async def _store_model(self, trial_directory: Path) -> bool:
        """Return False if the directory has no whole checkpoint."""
        if manifest := await asyncio.to_thread(read_whole_manifest, trial_directory):
            await run_thread_to_completion(self._studies.keep_model, manifest, trial_directory)
            self._has_new_model.set()
        return manifest is not None

    async def _obtain_winner(self, winner: Training, is_retry: bool) -> bool:
        """Return whether the site has the winner's model afterwards."""
        if any(item.trial_key == winner.trial_key for item in self.unkept_confirmations.values()):
            return False
        try:
            if not self._is_missing(winner):
                return True
            if not (problem := self._find_refusal(winner)):
                await self._train_winner(winner, is_retry)
                return not self._is_missing(winner)
        except (OSError, BlindtuneError) as error:
            problem = f"its training failed, and will be retried: {error}"
            logger.warning("cannot train the winner of study %r: %s", winner.study_name, error)
            if is_retry:
                self._raise_alarm(
                    f"cannot train the winner of study {winner.study_name!r}; "
                    "`blindtune site studies` has the cause"
                )
        with contextlib.suppress(OSError, BlindtuneError):  # The cause can be the store itself.
            await run_thread_to_completion(self._studies.set_winner_problem, winner, problem)
        return False

    def _is_missing(self, winner: Training) -> bool:
        record = self._studies.find_record(winner.study_id)
        return bool(record and record.find_missing_winner())

    def _find_refusal(self, winner: Training) -> str | None:
        if violation := find_policy_violation(self._queue.policy, winner):
            return f"the policy does not allow its training: {violation}"
        health = self._health[winner.trainer_id]
        if health.is_blocked(winner.params, winner.epochs):
            return f"trainer {winner.trainer_id} does not serve its settings; see `site status`"
        return None

    async def _train_winner(self, winner: Training, is_retry: bool) -> None:
        if not is_retry:
            await run_thread_to_completion(self._studies.set_winner_problem, winner, None)
        # The scores are not used, so only the policy's current metrics have to fit the trainer.
        metrics = self._queue.policy.get_trainer(*winner.trainer_id).metrics
        training = replace(winner, metrics=metrics, is_confirmation=False)
        with self._queue.checkpoints.open_scratch_directory() as directory:
            seconds = (await self._queue.run_training(training, directory)).seconds
            await self._store_model(directory)
        await run_thread_to_completion(self._studies.add_training_time, winner.study_id, seconds)
