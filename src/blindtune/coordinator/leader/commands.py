"""Researchers' commands. Each is idempotent, so that a client can retry it across an election."""

import contextlib
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.leader.enqueueing import EnqueueTrials, enqueue_trials
from blindtune.coordinator.leader.study_creation import create_study, plan_extension
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.enqueued import find_missing_indices, find_pending_indices
from blindtune.protocol import records
from blindtune.schema.api import NotFoundError, StudyConflictError, UnavailableError
from blindtune.schema.errors import InputError
from blindtune.schema.life_cycle import TRANSITIONS, StudyPhase, Trigger, get_state_trigger
from blindtune.schema.study import (
    EndReason,
    Outcome,
    Recommendation,
    RepeatRequest,
    ResultStatus,
    StudySpec,
    StudyState,
)
from blindtune.search.budget import (
    LAST_STEP_TIME_FRACTION,
    compute_required_epochs,
    count_extension_confirmations,
    plan_confirmations,
)
from blindtune.search.confirmation import match_codes
from blindtune.search.finalists import (
    ATTEMPTS_PER_CONFIRMATION,
    count_missing_repeats,
    count_replacement_confirmations,
    select_valid_confirmations,
)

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


Command: TypeAlias = (
    AcceptResult | ConfirmStudy | ExtendStudy | CreateStudy | SetStudyState | EnqueueTrials
)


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
    if isinstance(command, AcceptResult):
        return _accept_result(study, command.user)
    if isinstance(command, SetStudyState):
        return _change_state(study, command.state)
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


def _change_state(study: Study, new_state: StudyState) -> records.StudyStateChanged | None:
    if new_state == study.progress.state:
        return None
    _require_transition(study, get_state_trigger(new_state))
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
    needs_trials = is_at_limit and progress.end_reason != EndReason.MAX_SECONDS
    for name, limit, used, needs_room in (
        ("trial_count", spec.trial_count, _count_used_trials(study), needs_trials),
        ("max_seconds", spec.max_seconds, progress.get_running_seconds(now), True),
        ("max_epochs", spec.max_epochs, progress.assigned_epochs, True),
    ):
        if limit is not None and limit <= used and (needs_room or limit != getattr(old, name)):
            raise InputError(
                f"{name} = {limit:.10g} must be above the {used:.0f} that the study has used"
            )
    _require_confirmation_epochs(study, spec)
    if is_at_limit:
        _require_further_step(study, spec, now)
    return plan_extension(state, study, spec)


def _require_confirmation_epochs(study: Study, spec: StudySpec) -> None:
    """Refuse further trials that could not be compared with the study's earlier confirmations."""
    progress, trials = study.progress, study.trials
    has_new_trials = progress.state.is_terminal or spec.trial_count > study.spec.trial_count
    has_new_trials &= spec.trial_count > progress.started_count
    is_released_or_open = ~np.isnan(trials.means[:, -1]) | (trials.outcomes[:, -1] == Outcome.OPEN)
    required = progress.assigned_epochs + spec.rung_epochs[-1]
    confirmed_codes = trials.codes[select_valid_confirmations(spec, study.get_results())]
    if len(confirmed_codes):  # None is due without a trial.
        required += spec.rung_epochs[0]
        sufficient_spec = replace(spec, max_epochs=max(spec.max_epochs or 0, required))
        baseline_count = count_extension_confirmations(sufficient_spec, confirmed_codes) - 1
        required += baseline_count * spec.rung_epochs[-1]
    is_too_low = spec.max_epochs is not None and spec.max_epochs < required
    if has_new_trials and is_too_low and (trials.is_confirmation & is_released_or_open).any():
        raise InputError(
            f"max_epochs = {spec.max_epochs} allows no confirmation of further trials; "
            f"it must be at least {required}"
        )


def _require_further_step(study: Study, spec: StudySpec, now: float) -> None:
    """Refuse limits under which an ended study would start neither a trial nor a confirmation."""
    progress = study.progress
    seconds = (progress.get_running_seconds(now) + _MIN_EXTENSION_SECONDS) / LAST_STEP_TIME_FRACTION
    epochs = progress.assigned_epochs + spec.rung_epochs[0]
    if not len(find_missing_indices(study)):
        epochs = max(epochs, compute_required_epochs(spec, progress.started_count))
    if plan_confirmations(spec):
        epochs = min(epochs, progress.assigned_epochs + spec.rung_epochs[-1])
    for name, required in (("max_seconds", int(seconds) + 1), ("max_epochs", epochs)):
        if (limit := getattr(spec, name)) is not None and limit < required:
            raise InputError(
                f"{name} = {limit:.10g} allows no further trial; it must be at least {required}"
            )


def _was_cut_short(study: Study) -> bool:
    """Return whether a fault, which may have passed, left work within the study's limits."""
    progress = study.progress
    if progress.end_reason in (EndReason.TRIAL_COUNT, EndReason.SPACE_EXHAUSTED):
        has_room = progress.started_count < study.spec.trial_count
        return has_room and len(find_missing_indices(study)) > 0
    is_fault = progress.state in (StudyState.INSUFFICIENT_SITES, StudyState.FAILED)
    return is_fault or progress.state == StudyState.BUDGET_EXHAUSTED


def _confirm_study(
    state: CampaignState, study: Study, repeat_count: int
) -> records.StudyExtended | None:
    name, progress, previous = study.spec.name, study.progress, study.repeat_request
    is_repeated = previous is not None and repeat_count == previous.count
    if is_repeated and (not progress.state.is_terminal or progress.state == StudyState.CANCELLED):
        return None
    if previous and repeat_count < previous.count:
        raise InputError(
            f"repeats = {repeat_count} is a total, and must be above the {previous.count} that "
            f"study {name!r} has"
        )
    _require_transition(study, Trigger.CONFIRM)
    if (result := study.recommendation) is None:
        raise StudyConflictError(f"study {name!r} has no recommendation to confirm")
    trial = _find_best_candidate(study, result)
    request = RepeatRequest(trial, repeat_count, progress.end_reason, progress.end_detail)
    if previous:
        request = replace(
            previous, trial=previous.trial if result.is_baseline else trial, count=repeat_count
        )
    missing_count = int(count_missing_repeats(study.spec, study.get_results(), request)[1].sum())
    if is_repeated and not missing_count:
        return None
    # One outage can abandon all repeats at once. An ended study returns what it has not used.
    attempt_count = ATTEMPTS_PER_CONFIRMATION * missing_count
    preferred_count = max(attempt_count, missing_count + count_replacement_confirmations(request))
    for count in (preferred_count, attempt_count):
        with contextlib.suppress(StudyConflictError):
            return plan_extension(state, study, study.spec, request, count)
    try:
        return plan_extension(state, study, study.spec, request, missing_count + _MIN_SPARE_COUNT)
    except StudyConflictError as error:
        raise StudyConflictError(f"repeats = {repeat_count} is not affordable: {error}") from error


def _find_best_candidate(study: Study, result: Recommendation) -> int:
    """Return the recommended trial or, for the baseline, the best other confirmation or trial."""
    trials, is_released = study.trials, ~np.isnan(study.trials.means)
    is_other = ~match_codes(trials.codes, trials.codes[[result.trial]]) & is_released.any(axis=1)
    if (is_other & trials.is_confirmation).any():
        is_other &= trials.is_confirmation
    else:
        is_other &= ~match_codes(trials.codes, trials.codes[trials.has_failed.any(axis=1)])
    if not result.is_baseline or not len(others := np.flatnonzero(is_other)):
        return result.trial
    means = trials.means[others, is_released[others].cumsum(axis=1).argmax(axis=1)]
    return int(others[means.argmax() if study.spec.direction == "maximize" else means.argmin()])


def _count_used_trials(study: Study) -> int:
    return study.progress.started_count + len(find_pending_indices(study))
