"""Trainings that a site runs for itself. They cost no budget, and their results stay local."""

import time
from typing import Any

import numpy as np
from msgspec.structs import replace

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training.failure_regions import Observation
from blindtune.site.training.trainer_process import TrainingError
from blindtune.site.training.training import Scores, TrainerId, Training
from blindtune.site.training.training_slot import TrainingSlot

# Some settings may always fail, so a trainer is healthy if one of this many configurations works.
CANDIDATE_COUNT = 8


async def run_local_training(
    slot: TrainingSlot, trainer_id: TrainerId, request: Observation
) -> tuple[Observation, Scores]:
    """Train up to `request.completed_epochs`, and resume. Raises TrainingError."""
    metrics = slot.policy.get_trainer(*trainer_id).metrics
    training = Training(
        trainer_id=trainer_id, params=request.params, epochs=request.epochs, metrics=metrics
    )
    step = f"with {request.params}"
    try:
        with slot.checkpoints.open_scratch_directory() as directory:
            if request.completed_epochs:
                await slot.run_training(
                    replace(training, epochs=request.completed_epochs), directory
                )
                step += ", resuming from its checkpoint"
            start_time = time.monotonic()
            scores = await slot.run_training(training, directory)
    except TrainingError as error:
        raise TrainingError(f"{step}: {error}") from error
    return replace(request, seconds=time.monotonic() - start_time), scores


async def check_new_trainer(slot: TrainingSlot, trainer_id: TrainerId) -> Observation:
    """Return a training that resumes and has a plausible score, or raise the first error."""
    trainer = slot.policy.get_trainer(*trainer_id)
    space, epochs = SearchSpace(trainer.settings), min(2, trainer.max_epochs)
    points = np.random.default_rng(0).random((CANDIDATE_COUNT, len(space.names)))
    points[0] = np.where(space.choice_counts, 0, 0.5)
    errors, diverged = [], []
    for params in _decode_distinct_points(space, points):
        try:
            request = Observation(params, epochs - 1, epochs)
            observation, scores = await run_local_training(slot, trainer_id, request)
        except TrainingError as error:
            errors.append(str(error))
            continue
        if scores.problem:
            errors.append(f"with {params}: {scores.problem}")
        elif scores.has_diverged:
            diverged.append(observation)
        else:
            return observation
    if errors:
        raise TrainingError(errors[0])
    return diverged[0]


def list_corners(trainer: TrainerPolicy) -> list[dict[str, Any]]:
    """Return configurations that cover each choice, and each corner of any two settings."""
    space = SearchSpace(trainer.settings)
    indices = np.arange(len(space.names))
    # Any two indices differ in some bit, and the highest bit is 0 in all of them.
    bits = indices >> np.arange(int(indices[-1]).bit_length() + 1)[:, None] & 1
    choice_indices = np.arange(1, space.choice_counts.max() - 1)[:, None]
    choices = (choice_indices + 0.5) / np.maximum(space.choice_counts, 1) % 1
    return _decode_distinct_points(space, np.vstack([bits, 1 - bits, choices]))


def _decode_distinct_points(space: SearchSpace, points: FloatArray) -> list[dict[str, Any]]:
    configurations = space.decode_params(space.convert_from_unit(points))
    return list({repr(params): params for params in configurations}.values())
