"""Runs one evaluation so that its outcome and its timing reveal little to the coordinator."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from blindtune.site.training.checkpoints import TrialCheckpoint
from blindtune.site.training.failure_regions import Observation
from blindtune.site.training.trainer_code import TrainerVersionError
from blindtune.site.training.trainer_health import TrainerHealth
from blindtune.site.training.trainer_process import TrainingCancelledError, TrainingError
from blindtune.site.training.training import Evaluation, Scores
from blindtune.site.training.training_slot import CheckpointLostError, TrainingSlot

logger = logging.getLogger(__name__)


class TrainingInterruptedError(Exception):
    """The trainer is suspended or has another version, and the evaluation has an attempt left."""


@dataclass
class EvaluationRunner:
    """The callbacks run at once, because the evaluation can be closed during what follows."""

    slot: TrainingSlot
    health: TrainerHealth
    evaluation: Evaluation
    trial_directory: Path
    cancellation: asyncio.Event
    on_first_failure: Callable[[Evaluation], None]
    on_failed_retry: Callable[[Evaluation], None]
    may_start: Callable[[], bool]
    is_last_attempt: bool

    async def run_evaluation(self) -> Scores | None:
        """Return the scores, or None after a failure.

        Raises TrainingCancelledError, TrainingInterruptedError or TrainingDeferredError. After the
        last, a new runner can continue with `self.evaluation`.

        The trainer is called once for each rung that the site has missed. Otherwise the coordinator
        could give the sites of a group different values of `completed_epochs`.
        """
        training, rung_epochs = self.evaluation.training, self.evaluation.rung_epochs
        self._require_no_suspension()
        if any(
            self.health.is_blocked(training.params, epochs, is_resumed=index > 0)
            for index, epochs in enumerate(rung_epochs)
        ):
            return None
        checkpoint = TrialCheckpoint(self.trial_directory, training, self.slot.policy)
        completed_epochs, scores = 0, None
        # After a roster change or a crash, the manifest can have this very rung.
        if manifest := await asyncio.to_thread(checkpoint.find_manifest):
            completed_epochs, scores = manifest.training.epochs, manifest.scores
        try:
            scores = await self._run_rungs(completed_epochs, scores, may_restart=True)
        except CheckpointLostError:
            # Only once, because a checkpoint that never stays intact would restart it forever.
            scores = await self._run_rungs(0, None, may_restart=False)
        if scores and self.cancellation.is_set():
            raise TrainingCancelledError
        return scores

    async def _run_rungs(
        self, completed_epochs: int, scores: Scores | None, may_restart: bool
    ) -> Scores | None:
        for epochs in self.evaluation.rung_epochs:
            if epochs > completed_epochs:
                request = Observation(self.evaluation.training.params, completed_epochs, epochs)
                scores = await self._run_rung(request, may_restart and completed_epochs > 0)
                if scores is None:
                    return None
                completed_epochs = epochs
        return scores

    def _require_no_suspension(self) -> None:
        if self.health.error and self.health.is_offered:
            raise TrainingInterruptedError

    async def _run_rung(self, request: Observation, must_resume: bool) -> Scores | None:
        health, training = self.health, replace(self.evaluation.training, epochs=request.epochs)

        async def delay_if_diverged(scores: Scores) -> None:
            """Hold the slot and the checkpoint too: either would let the next training be early."""
            if scores.has_diverged:
                delay_seconds = health.sample_delay(replace(request, seconds=scores.seconds))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(delay_seconds):
                        await self.cancellation.wait()
                    raise TrainingCancelledError

        # An outage must not use up the retry: a third attempt needs another charge.
        if self.evaluation.is_retry:
            await health.detect_outage(self.slot, self.cancellation)
        while True:
            self._require_no_suspension()
            try:
                scores = await self.slot.run_training(
                    training,
                    self.trial_directory,
                    self.cancellation,
                    delay_if_diverged,
                    self.may_start,
                    must_resume,
                )
            except TrainerVersionError as error:
                if self.cancellation.is_set():
                    raise TrainingCancelledError from error
                raise TrainingInterruptedError from error
            except TrainingError as error:
                logger.warning(
                    "study %r, trial %d: %s", training.study_name, training.trial_number, error
                )
                health.record_failure(request)
                if self.evaluation.is_retry:
                    self.on_failed_retry(self.evaluation)
                    await health.detect_outage(self.slot, self.cancellation)
                    if self.is_last_attempt and health.error:
                        health.block_crash(request)
                    return None
                self.evaluation = self.evaluation._replace(is_retry=True)
                self.on_first_failure(self.evaluation)
                with health.defer_failure_count():
                    await health.detect_outage(self.slot, self.cancellation)
            else:
                self.evaluation = self.evaluation._replace(is_retry=False)
                health.record_scores(request, scores)
                return scores
