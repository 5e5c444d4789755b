"""Trainings that a site runs for itself. They cost no budget, and their results stay local."""

import contextlib
import math
from typing import Any, TypeAlias

import numpy as np
from msgspec.structs import replace

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training.failure_regions import Observation, Params
from blindtune.site.training.local_queue import LocalQueue
from blindtune.site.training.trainer_process import TrainingError
from blindtune.site.training.training import Scores, TrainerId, Training
from blindtune.site.training.training_slot import TrainingSlot

# Some settings may always fail, so a trainer is healthy if one of this many configurations works.
CANDIDATE_COUNT = 8
# Probes locate a failure to this fraction of a setting's range, so its region reveals no more.
PROBE_STEP = 1 / 16
# Probes stay this far inside the range, because a bound itself, such as 0, is often invalid.
_PROBE_MARGIN = 2.0**-10

Executor: TypeAlias = TrainingSlot | LocalQueue


async def run_local_training(
    executor: Executor, trainer_id: TrainerId, request: Observation
) -> tuple[Observation, Scores]:
    """Train up to `request.completed_epochs`, and resume. Raises TrainingError.

    The observation of a diverged training has 0 seconds, because its time is not a plausible one.
    """
    metrics = executor.policy.get_trainer(*trainer_id).list_metrics()
    training = Training(
        trainer_id=trainer_id, params=request.params, epochs=request.epochs, metrics=metrics
    )
    step = f"with {request.params}"
    try:
        with executor.checkpoints.open_scratch_directory() as directory:
            if request.completed_epochs:
                await executor.run_training(
                    replace(training, epochs=request.completed_epochs), directory
                )
                step += ", resuming from its checkpoint"
            scores = await executor.run_training(training, directory)
    except TrainingError as error:
        raise TrainingError(f"{step}: {error}") from error
    if scores.has_diverged:
        scores = scores._replace(seconds=0.0)
    return replace(request, seconds=scores.seconds), scores


async def probe_training(
    executor: Executor, trainer_id: TrainerId, request: Observation
) -> Scores | None:
    """Return None if the training fails."""
    with contextlib.suppress(TrainingError):
        return (await run_local_training(executor, trainer_id, request))[1]
    return None


async def check_new_trainer(executor: Executor, trainer_id: TrainerId) -> Observation:
    """Return a training that resumes and has a plausible score, or raise the first error."""
    trainer = executor.policy.get_trainer(*trainer_id)
    epochs, errors, diverged = min(2, trainer.max_epochs), [], []
    for params in _list_candidates(trainer):
        try:
            request = Observation(params, epochs - 1, epochs)
            observation, scores = await run_local_training(executor, trainer_id, request)
        except TrainingError as error:
            errors.append(str(error))
            continue
        if problem := await _check_predictions(executor, trainer_id, params, scores):
            errors.append(f"with {params}: {problem}")
        elif scores.has_diverged:
            diverged.append(observation)
        else:
            return observation
    if errors:
        raise TrainingError(errors[0])
    return diverged[0]


def _list_candidates(trainer: TrainerPolicy) -> list[dict[str, Any]]:
    space = SearchSpace(trainer.settings)
    points = np.random.default_rng(0).random((CANDIDATE_COUNT, len(space.names)))
    points[0] = np.where(space.choice_counts, 0, 0.5)
    return _decode_distinct_points(space, points)


async def _check_predictions(
    executor: Executor, trainer_id: TrainerId, params: Params, scores: Scores
) -> str | None:
    """Raise TrainingError for invalid predictions. Return the problem of a trainer's own score.

    Valid values at other settings prove nothing, as small logits look like probabilities.
    """
    problem = await confirm_problem(executor, trainer_id, scores)
    if problem == scores.padding_problem:  # A refusal would tell the coordinator a class's size.
        return None
    if problem and executor.policy.get_trainer(*trainer_id).metrics:
        raise TrainingError(f"with {params}: {problem}")
    return problem


async def confirm_problem(executor: Executor, trainer_id: TrainerId, scores: Scores) -> str | None:
    """Return `scores.problem`, unless other settings show that the values are accepted logits."""
    trainer = executor.policy.get_trainer(*trainer_id)
    if trainer.metrics and scores.problem != scores.problem_if_logits:
        for params in (*_list_candidates(trainer), *list_corners(trainer)):
            request = Observation(params, 0, min(2, trainer.max_epochs))
            if (other := await probe_training(executor, trainer_id, request)) and other.has_logits:
                return scores.problem_if_logits
    return scores.problem


async def probe_bounds(
    executor: Executor, trainer_id: TrainerId, reference: Params
) -> tuple[list[Observation], list[Observation]]:
    """Move the numeric settings of `reference` to their bounds. Return successes and failures.

    They move all together, and one at a time only if that fails. Invalid predictions raise
    TrainingError.
    """
    trainer = executor.policy.get_trainer(*trainer_id)
    space = SearchSpace(trainer.settings)
    center = np.nan_to_num(space.convert_to_unit(space.encode_params([reference])), nan=0.5)
    is_numeric, successes, failures = space.choice_counts == 0, [], []
    for bound in (_PROBE_MARGIN, 1 - _PROBE_MARGIN) if is_numeric.any() else ():
        is_moved = np.vstack([is_numeric, np.diag(is_numeric)[is_numeric]])
        points = np.where(is_moved, bound, center)
        for index, params in enumerate(space.decode_params(space.convert_from_unit(points))):
            if scores := await probe_training(executor, trainer_id, Observation(params, 0, 1)):
                await _check_predictions(executor, trainer_id, params, scores)
                successes.append(Observation(params, 0, 1, scores.seconds))
                if not index:
                    break
            elif index:
                failures.append(Observation(params, 0, 1))
    return successes, failures


def drop_inactive_settings(trainer: TrainerPolicy, params: Params) -> Params:
    """Return `params` without the settings whose `when` in the policy another value contradicts."""
    space = SearchSpace(trainer.settings)

    def contradicts_condition(parent: int, allowed_codes: FloatArray) -> bool:
        setting = space.settings[parent]
        return (
            setting.name in params
            and setting.encode_value(params[setting.name]) not in allowed_codes
        )

    def is_active(name: str) -> bool:
        requirements = space.collect_requirements(space.names.index(name))
        return not any(contradicts_condition(*item) for item in requirements.items())

    return {name: value for name, value in params.items() if is_active(name)}


async def find_working_epochs(
    executor: Executor, trainer_id: TrainerId, failure: Observation, working_epochs: int
) -> int:
    """Return the most epochs that work, by a bisection in steps of `PROBE_STEP`."""
    step = math.ceil(PROBE_STEP * executor.policy.get_trainer(*trainer_id).max_epochs)
    candidates = [epochs for epochs in range(step, failure.epochs, step) if epochs > working_epochs]
    while candidates:
        index = len(candidates) // 2
        if await probe_training(executor, trainer_id, replace(failure, epochs=candidates[index])):
            working_epochs, candidates = candidates[index], candidates[index + 1 :]
        else:
            candidates = candidates[:index]
    return working_epochs


def list_probe_values(trainer: TrainerPolicy) -> dict[str, list[Any]]:
    """Return each setting's choices, or its values at intervals of `PROBE_STEP`, in order."""
    steps = np.arange(0, 1 + PROBE_STEP, PROBE_STEP).clip(_PROBE_MARGIN, 1 - _PROBE_MARGIN)
    values = {}
    for name, definition in trainer.settings.items():
        space = SearchSpace({name: {key: definition[key] for key in definition if key != "when"}})
        count = int(space.choice_counts[0])
        points = (np.arange(count) + 0.5) / count if count else steps
        values[name] = [item[name] for item in _decode_distinct_points(space, points[:, None])]
    return values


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
