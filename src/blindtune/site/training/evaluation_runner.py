"""Runs one evaluation so that its outcome and its timing reveal little to the coordinator."""

import asyncio
import contextlib
import logging
import time
from pathlib import Path

from blindtune.site.training.checkpoints import TrialCheckpoint
from blindtune.site.training.failure_regions import Observation
from blindtune.site.training.trainer_health import TrainerHealth
from blindtune.site.training.trainer_process import TrainingCancelledError, TrainingError
from blindtune.site.training.training import Scores, Training
from blindtune.site.training.training_slot import TrainingSlot

logger = logging.getLogger(__name__)

ATTEMPT_COUNT = 2


async def run_evaluation(
    slot: TrainingSlot,
    health: TrainerHealth,
    training: Training,
    trial_directory: Path,
    cancellation: asyncio.Event,
) -> Scores | None:
    """Return the scores, or None after a failure. Raises TrainingCancelledError."""
    if health.is_blocked(training.params, training.epochs):
        return None
    checkpoint = TrialCheckpoint(trial_directory, training.configuration_key)
    completed_epochs = checkpoint.find_completed_epochs(training.epochs)
    for _ in range(ATTEMPT_COUNT):
        start_time = time.monotonic()
        try:
            scores = await slot.run_training(training, trial_directory, cancellation)
            break
        except TrainingError as error:
            logger.warning(
                "study %r, trial %d: %s", training.study_name, training.trial_number, error
            )
    else:
        health.record_failure(Observation(training.params, completed_epochs, training.epochs))
        return None
    seconds = time.monotonic() - start_time
    observation = Observation(training.params, completed_epochs, training.epochs, seconds)
    if scores.problem and scores.problem != health.warning:
        logger.warning("trainer %s: %s", training.trainer_id, scores.problem)
        health.warning = scores.problem
    if scores.has_diverged:
        # The slot stays occupied, because an early start of the next training would show too.
        with contextlib.suppress(TimeoutError):
            delay_seconds = health.estimate_seconds(observation) - seconds
            await asyncio.wait_for(cancellation.wait(), delay_seconds)
    else:
        health.record_success(observation)
    if cancellation.is_set():
        raise TrainingCancelledError
    return scores
