"""Researchers' commands. Each is idempotent, so that a client can retry it across an election."""

import contextlib
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.leader.enqueueing import EnqueueTrials, enqueue_trials, raise_limits
from blindtune.coordinator.leader.free_budget import require_resumable_share
from blindtune.coordinator.leader.jobs import FinishJob, finish_job
from blindtune.coordinator.leader.quotas import SetQuota, set_quota
from blindtune.coordinator.leader.requesting import (
    FinishSearch,
    RequestEvaluation,
    finish_search,
    request_evaluation,
)
from blindtune.coordinator.leader.study_creation import (
    create_study,
    plan_extension,
    require_serving_sites,
)
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.enqueued import find_missing_indices, find_pending_indices
from blindtune.protocol import records
from blindtune.schema.api import NotFoundError, StudyConflictError, UnavailableError
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.schema.life_cycle import TRANSITIONS, StudyPhase, Trigger, get_state_trigger
from blindtune.schema.study import (
    EndReason,
    Recommendation,
    RepeatRequest,
    ResultStatus,
    StudySpec,
    StudyState,
)
from blindtune.search.budget import (
    LAST_STEP_TIME_FRACTION,
    compute_required_epochs,
)
from blindtune.search.codes import encode_baseline, match_codes
from blindtune.search.final_stage.coverage import select_counted_confirmations
from blindtune.search.final_stage.stage import count_allowed_attempts

# Repeats are refused unless the budget can replace this many abandoned ones.
_MIN_SPARE_COUNT = 2
# An extension needs this much running time to request its first trial.
_MIN_EXTENSION_SECONDS = 1.0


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
    max_seconds: float | None = None
    max_epochs: int | None = None


@dataclass(frozen=True)
class AcceptResult:
    """Records that `user` adopts an ended study's provisional result."""

    name: str
    user: str


@dataclass(frozen=True)
class AppendEvent:
    """Logs what the leader has derived outside its core, from its kit, webhook or leases."""

    event: (
        records.EqualQuotaSet
        | records.StudyStalled
        | records.NotificationsEnded
        | records.JobLeased
    )


Command: TypeAlias = (
    AcceptResult
    | ConfirmStudy
    | ExtendStudy
    | CreateStudy
    | SetStudyState
    | EnqueueTrials
    | RequestEvaluation
    | FinishSearch
    | FinishJob
    | SetQuota
    | AppendEvent
)


def find_study(state: CampaignState, name: str) -> Study:
    """Return the study, or raise `NotFoundError`."""
    if name not in state.studies_by_name:
        raise NotFoundError(f"there is no study named {name!r}")
    return state.studies_by_name[name]


def convert_command(state: CampaignState, command: Command, now: float) -> records.LogEvent | None:
    """Validate `command`, and return the event to log, if it changes anything."""
    if isinstance(command, AppendEvent):
        return command.event
    if isinstance(command, SetQuota):
        return set_quota(state, command)
    if isinstance(command, CreateStudy):
        return create_study(state, command.spec, command.owner, now)
    study = find_study(state, command.name)
    if study.spec.compared_models and not isinstance(command, SetStudyState):
        raise StudyConflictError(
            f"study {command.name!r} compares two models once; run `blindtune evaluate` with "
            "another --name to compare them again"
        )
    if isinstance(command, FinishJob):
        return finish_job(state, study, command.result)
    if isinstance(command, ExtendStudy):
        return _extend_study(state, study, command, now)
    if isinstance(command, ConfirmStudy):
        return _confirm_study(state, study, command, now)
    if isinstance(command, AcceptResult):
        return _accept_result(study, command.user)
    if isinstance(command, SetStudyState):
        return _change_state(state, study, command.state)
    if isinstance(command, RequestEvaluation):
        return request_evaluation(state, study, command, now)
    if isinstance(command, FinishSearch):
        return finish_search(study)
    if study.spec.sampler == "external":
        raise StudyConflictError(
            f"study {command.name!r} has sampler = 'external'; use `blindtune study evaluate`"
        )
    _require_transition(study, Trigger.ENQUEUE)
    return enqueue_trials(state, study, command, now)


def _require_transition(study: Study, trigger: Trigger) -> None:
    """Raise `StudyConflictError` unless the study's phase permits `trigger`."""
    phase, state = study.progress.phase, study.progress.state
    if trigger in TRANSITIONS[phase]:
        return
    if not state.is_terminal:
        cause = f"is {state}; {trigger} it once it has ended"
    elif phase == StudyPhase.CANCELLING and trigger in TRANSITIONS[StudyPhase.CANCELLED]:
        cause = "is updating its result with the last releases; repeat the request afterwards"
    elif state == StudyState.CANCELLED:
        cause = "was cancelled, and has ended permanently; use it as a warm_start"
    else:
        cause = f"has ended with state {state.value!r}"
    raise StudyConflictError(f"study {study.spec.name!r} {cause}")


def _change_state(
    state: CampaignState, study: Study, new_state: StudyState
) -> records.StudyStateChanged | None:
    if new_state == study.progress.state:
        return None
    _require_transition(study, get_state_trigger(new_state))
    if new_state == StudyState.RUNNING:
        require_resumable_share(state, study)
    reason = EndReason.CANCELLED if new_state == StudyState.CANCELLED else None
    is_pending = new_state != StudyState.RUNNING and len(study.trials) > 0
    return records.StudyStateChanged(
        study.index, new_state, end_reason=reason, is_result_pending=is_pending
    )


def _accept_result(study: Study, user: str) -> records.ResultAccepted | None:
    _require_transition(study, Trigger.ACCEPT)
    if (result := study.recommendation) is None:
        raise StudyConflictError(f"study {study.spec.name!r} has no recommendation to accept")
    if result.status == ResultStatus.CONFIRMED or study.progress.acceptance:
        return None
    return records.ResultAccepted(study.index, user)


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
    if spec == old and not _was_cut_short(study):
        return None
    _require_transition(study, Trigger.EXTEND)
    if study.repeat_request and not progress.state.is_terminal:
        raise StudyConflictError(
            f"study {old.name!r} is repeating its confirmations; extend it once it has ended"
        )
    # Unless a limit has ended the study, one that the command keeps may be used up.
    is_at_limit = progress.state.is_terminal and not _was_cut_short(study)
    # The limit that left a result provisional can rise by itself.
    blocking_limit = study.recommendation.blocking_limit if study.recommendation else None
    is_unblocked = is_at_limit and blocking_limit in (EndReason.MAX_EPOCHS, EndReason.MAX_SECONDS)
    is_unblocked &= spec.trial_count == old.trial_count
    needs_trials = is_at_limit and progress.end_reason != EndReason.MAX_SECONDS and not is_unblocked
    for name, limit, used, needs_room in (
        ("trial_count", spec.trial_count, _count_used_trials(study), needs_trials),
        ("max_seconds", spec.max_seconds, progress.get_running_seconds(now), True),
        ("max_epochs", spec.max_epochs, progress.assigned_epochs, True),
    ):
        if limit is not None and limit <= used and (needs_room or limit != getattr(old, name)):
            raise InputError(
                f"{name} = {limit:.10g} must be above the {used:.0f} that the study has used"
            )
    has_new_trials = progress.state.is_terminal or spec.trial_count > old.trial_count
    if is_unblocked:
        _require_room(study, spec, progress.assigned_epochs + spec.rung_epochs[-1], now)
    elif has_new_trials and spec.trial_count > progress.started_count:
        epochs = study.compute_min_epochs(1)
        if is_at_limit and not len(find_missing_indices(study)):
            epochs = max(epochs, compute_required_epochs(spec, progress.started_count))
        _require_room(study, spec, epochs, now)
    return plan_extension(state, study, spec)


def _require_room(study: Study, spec: StudySpec, epochs: int, now: float) -> None:
    """Refuse limits under which the study could not start a request that needs `epochs` in all."""
    seconds = study.progress.get_running_seconds(now) + _MIN_EXTENSION_SECONDS
    seconds = int(seconds / LAST_STEP_TIME_FRACTION) + 1
    for name, required in (("max_seconds", seconds), ("max_epochs", epochs)):
        if (limit := getattr(spec, name)) is not None and limit < required:
            raise InputError(
                f"{name} = {limit:.10g} leaves no room for the requested trainings; it must be at "
                f"least {required}, which --{name.replace('_', '-')} sets"
            )


def _count_confirmations(study: Study, codes: FloatArray) -> IntArray:
    """Return, per row of `codes`, the confirmations that count towards a result."""
    results = study.get_results()
    counted_codes = results.codes[select_counted_confirmations(study.spec, results)]
    return np.array([match_codes(counted_codes, row).sum() for row in codes[:, None]], np.int64)


def _was_cut_short(study: Study) -> bool:
    """Return whether `finish`, or a fault that may have passed, left work within the limits."""
    progress = study.progress
    if progress.end_reason == EndReason.FINISHED:
        return True
    if progress.end_reason in (EndReason.TRIAL_COUNT, EndReason.SPACE_EXHAUSTED):
        has_room = progress.started_count < study.spec.trial_count
        return has_room and len(find_missing_indices(study)) > 0
    is_fault = progress.state in (StudyState.INSUFFICIENT_SITES, StudyState.FAILED)
    return is_fault or progress.state == StudyState.BUDGET_EXHAUSTED


def _confirm_study(
    state: CampaignState, study: Study, command: ConfirmStudy, now: float
) -> records.StudyExtended | None:
    name, progress, count = study.spec.name, study.progress, command.repeat_count
    spec = raise_limits(study.spec, max_seconds=command.max_seconds, max_epochs=command.max_epochs)
    previous = study.repeat_request
    is_repeated = previous is not None and count == previous.count and spec == study.spec
    if is_repeated and (not progress.state.is_terminal or progress.state == StudyState.CANCELLED):
        return None
    if count < study.repeat_count:
        raise InputError(
            f"repeats = {count} is a total, and must be above the {study.repeat_count} that "
            f"study {name!r} has"
        )
    _require_transition(study, Trigger.CONFIRM)
    if (result := study.recommendation) is None:
        raise StudyConflictError(f"study {name!r} has no recommendation to confirm")
    missing_count = _count_missing_repeats(study, result, count)
    if is_repeated and not missing_count and result.status == ResultStatus.CONFIRMED:
        return None
    _require_room(
        study, spec, progress.assigned_epochs + max(missing_count, 1) * spec.rung_epochs[-1], now
    )
    require_serving_sites(state, study)  # Its error is not one of the budget.
    request = RepeatRequest(result.trial, count, progress.end_reason, progress.end_detail)
    # One outage can abandon all repeats at once. An ended study returns what it has not used.
    for attempt_count in (
        count_allowed_attempts(spec, count),
        2 * missing_count + _MIN_SPARE_COUNT,
    ):
        with contextlib.suppress(StudyConflictError):
            return plan_extension(state, study, spec, request, attempt_count)
    try:
        return plan_extension(state, study, spec, request, missing_count + _MIN_SPARE_COUNT)
    except StudyConflictError as error:
        raise StudyConflictError(f"repeats = {count} is not affordable: {error}") from error


def _count_missing_repeats(study: Study, result: Recommendation, repeat_count: int) -> int:
    """Return what the result and the other side of its gain lack."""
    other_codes = encode_baseline(study.spec)
    if result.is_baseline:
        other_codes = study.trials.codes[[] if result.gain_trial is None else [result.gain_trial]]
    counts = _count_confirmations(study, np.vstack([study.trials.codes[result.trial], other_codes]))
    required_count = (1 + repeat_count) * (1 + (study.spec.baseline is not None))
    return required_count - int(counts.clip(max=1 + repeat_count).sum())


def _count_used_trials(study: Study) -> int:
    if study.spec.sampler == "external":
        return study.progress.started_count
    return study.progress.started_count + len(find_pending_indices(study))
