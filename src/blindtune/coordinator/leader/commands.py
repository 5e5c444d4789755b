"""Researchers' commands. Each is idempotent, so that a client can retry it across an election."""

from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.leader.study_creation import create_study, plan_extension
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol import records
from blindtune.schema.api import NotFoundError, StudyConflictError, UnavailableError
from blindtune.schema.errors import InputError
from blindtune.schema.study import (
    EndReason,
    Outcome,
    Recommendation,
    RepeatRequest,
    StudySpec,
    StudyState,
)
from blindtune.search.budget import LAST_STEP_TIME_FRACTION, plan_confirmations
from blindtune.search.confirmation import match_codes


class NotLeaderError(UnavailableError):
    """This replica does not lead, or stopped leading while it logged the command."""


@dataclass(frozen=True)
class CreateStudy:
    """Creates a study. Repeating it with the same `spec` changes nothing."""

    spec: StudySpec
    owner: str | None = None


@dataclass(frozen=True)
class SetStudyState:
    """Pauses, resumes or cancels a study. A paused study finishes its open evaluations."""

    name: str
    state: StudyState


@dataclass(frozen=True)
class EnqueueTrials:
    """Runs configurations before further proposals. Each runs once, unless it is abandoned."""

    name: str
    params: list[dict[str, Any]]


@dataclass(frozen=True)
class ExtendStudy:
    """Replaces a study's limits, and runs it again if it has ended. None keeps a limit."""

    name: str
    trial_count: int | None = None
    max_seconds: float | None = None
    max_epochs: int | None = None


@dataclass(frozen=True)
class ConfirmStudy:
    """Repeats the confirmations of an ended study's result, to a total of `repeat_count` times."""

    name: str
    repeat_count: int


Command: TypeAlias = ConfirmStudy | ExtendStudy | CreateStudy | SetStudyState | EnqueueTrials


def find_study(state: CampaignState, name: str) -> Study:
    """Return the study, or raise `NotFoundError`."""
    if name not in state.studies_by_name:
        raise NotFoundError(f"there is no study named {name!r}")
    return state.studies_by_name[name]


def convert_command(state: CampaignState, command: Command, now: float) -> records.LogEvent | None:
    """Validate `command`, and return the event to log, if it changes anything."""
    if isinstance(command, CreateStudy):
        return create_study(state, command.spec, command.owner, now)
    study = find_study(state, command.name)
    if isinstance(command, ExtendStudy):
        return _extend_study(state, study, command, now)
    if isinstance(command, ConfirmStudy):
        return _confirm_study(state, study, command.repeat_count)
    if isinstance(command, SetStudyState) and command.state == study.progress.state:
        return None
    if study.progress.state.is_terminal:
        raise StudyConflictError(
            f"study {command.name!r} has ended with state {study.progress.state.value!r}"
        )
    if isinstance(command, SetStudyState):
        reason = EndReason.CANCELLED if command.state == StudyState.CANCELLED else None
        return records.StudyStateChanged(study.index, command.state, end_reason=reason)
    return _enqueue_trials(study, command.params, now)


def _extend_study(
    state: CampaignState, study: Study, command: ExtendStudy, now: float
) -> records.StudyExtended | None:
    old, progress = study.spec, study.progress
    spec = replace(
        old,
        trial_count=command.trial_count or old.trial_count,
        max_seconds=command.max_seconds or old.max_seconds,
        max_epochs=command.max_epochs or old.max_epochs,
        plateau_trials=None if progress.end_reason == EndReason.PLATEAU else old.plateau_trials,
    )
    if spec == old:
        return None
    if progress.state == StudyState.CANCELLED:
        raise StudyConflictError(f"study {old.name!r} was cancelled; use it as a warm_start")
    for name, limit, used in (
        ("trial_count", spec.trial_count, _count_used_trials(study)),
        ("max_seconds", spec.max_seconds, progress.get_running_seconds(now)),
        ("max_epochs", spec.max_epochs, progress.assigned_epochs),
    ):
        if limit is not None and limit <= used:
            raise InputError(
                f"{name} = {limit:.10g} must be above the {used:.0f} that the study has used"
            )
    return plan_extension(state, study, spec)


def _confirm_study(
    state: CampaignState, study: Study, repeat_count: int
) -> records.StudyExtended | None:
    name, progress, previous = study.spec.name, study.progress, study.repeat_request
    if previous and repeat_count == previous.count:
        return None
    if previous and repeat_count < previous.count:
        raise InputError(
            f"repeats = {repeat_count} is a total, and must be above the {previous.count} that "
            f"study {name!r} has"
        )
    if progress.state == StudyState.CANCELLED:
        raise StudyConflictError(f"study {name!r} was cancelled; enqueue its result in a new study")
    if not progress.state.is_terminal:
        raise StudyConflictError(
            f"study {name!r} is {progress.state}; confirm it once it has ended"
        )
    if (result := study.recommendation) is None:
        raise StudyConflictError(f"study {name!r} has no recommendation to confirm")
    trial = previous.trial if previous else _find_best_candidate(study, result)
    end_reason = previous.end_reason if previous else progress.end_reason
    request = RepeatRequest(trial, repeat_count, end_reason)
    try:
        return plan_extension(state, study, study.spec, request)
    except StudyConflictError as error:
        raise StudyConflictError(f"repeats = {repeat_count} is not affordable: {error}") from error


def _find_best_candidate(study: Study, result: Recommendation) -> int:
    """Return the recommended trial or, if that is the baseline, the best other confirmation."""
    trials = study.trials
    is_other = ~match_codes(trials.codes, trials.codes[[result.trial]])
    others = np.flatnonzero(is_other & trials.is_confirmation & ~np.isnan(trials.means[:, -1]))
    if not result.is_baseline or not len(others):
        return result.trial
    means = trials.means[others, -1]
    return int(others[means.argmax() if study.spec.direction == "maximize" else means.argmin()])


def _count_used_trials(study: Study) -> int:
    return study.progress.started_count + len(study.find_unstarted_enqueued_indices())


def _enqueue_trials(
    study: Study, params: list[dict[str, Any]], now: float
) -> records.TrialsEnqueued | None:
    spec, trials = study.spec, study.trials
    abandoned_indices = trials.enqueued_index[(trials.outcomes == Outcome.ABANDONED).any(axis=1)]
    known_codes = np.delete(study.enqueued_codes, abandoned_indices[abandoned_indices >= 0], axis=0)
    known = {row.tobytes() for row in known_codes}
    rows = {row.tobytes(): row for row in study.space.complete_params(params, study.spec.seed)}
    added = [row for key, row in rows.items() if key not in known]
    if not added:
        return None
    if study.repeat_request:
        raise StudyConflictError(
            f"study {spec.name!r} only repeats its confirmations; "
            "run more trials with `blindtune study extend`"
        )
    _require_capacity(study, len(added), now)
    return records.TrialsEnqueued(study.index, np.concatenate(added))


def _require_capacity(study: Study, added_count: int, now: float) -> None:
    """A new trial needs its first rung, and the study confirms its result again afterwards."""
    spec, progress = study.spec, study.progress
    start_count = added_count + len(study.find_unstarted_enqueued_indices())
    confirmation_count = plan_confirmations(spec)
    epochs = start_count * spec.rung_epochs[0] + confirmation_count * spec.rung_epochs[-1]
    precision = start_count * study.rung_precisions[0]
    precision += confirmation_count * study.confirmation_precision
    if progress.get_running_seconds(now) >= LAST_STEP_TIME_FRACTION * (spec.max_seconds or np.inf):
        cause = f"has used {LAST_STEP_TIME_FRACTION:.0%} of max_seconds = {spec.max_seconds:g}"
        limit_name = "max_seconds"
    elif added_count > (free_count := spec.trial_count - _count_used_trials(study)):
        cause = (
            f"has {free_count} trials left, fewer than the {added_count} enqueued configurations"
        )
        limit_name = "trial_count"
    elif progress.assigned_epochs + epochs > (spec.max_epochs or np.inf):
        cause = (
            f"has used {progress.assigned_epochs} of max_epochs = {spec.max_epochs}, and needs "
            f"{epochs} more for the enqueued configurations and its confirmations"
        )
        limit_name = "max_epochs"
    elif study.spent_precision + precision > study.precision_budget:
        cause = (
            f"has too little of budget_fraction = {spec.budget_fraction:g} left for the enqueued "
            "configurations and its confirmations"
        )
        limit_name = "trial_count"
    else:
        return
    raise StudyConflictError(
        f"study {spec.name!r} {cause}; raise {limit_name} with `blindtune study extend`"
    )
