"""The commands of an external sampler. An accepted request has room within the study's limits."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from blindtune.coordinator.leader.free_budget import describe_budget
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.holdings import compute_remaining_precision
from blindtune.coordinator.studies.requested import (
    RequestTable,
    accepts_requests,
    compute_confirmation_reserve,
    find_request_index,
    tabulate_requests,
)
from blindtune.protocol import records
from blindtune.schema.api import StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudySpec, StudyState
from blindtune.search.budget import EARLIEST_TIME_FRACTION


@dataclass(frozen=True)
class RequestEvaluation:
    """Trains a configuration once, up to `epochs` or with None to the last rung."""

    name: str
    params: dict[str, Any]
    epochs: int | None = None


@dataclass(frozen=True)
class FinishSearch:
    """Accepts no further request. The accepted ones run, and then the confirmations."""

    name: str


def require_external_sampler(spec: StudySpec) -> None:
    if spec.sampler != "external":
        raise StudyConflictError(
            f"study {spec.name!r} has sampler = {spec.sampler!r}, and this request needs "
            "sampler = 'external'; `blindtune study enqueue` adds configurations to its search"
        )


def find_rung(spec: StudySpec, epochs: int | None) -> int:
    """Return the rung that ends after `epochs`, or with None the last."""
    if epochs is not None and epochs not in spec.rung_epochs:
        raise InputError(f"epochs = {epochs} must be one of rung_epochs = {list(spec.rung_epochs)}")
    return spec.rung_epochs.index(epochs or spec.rung_epochs[-1])


def request_evaluation(
    state: CampaignState, study: Study, command: RequestEvaluation, now: float
) -> records.EvaluationRequested | None:
    """Return the event to log, unless an earlier request covers this one."""
    require_external_sampler(study.spec)
    rung = find_rung(study.spec, command.epochs)
    (code,) = study.space.encode_params([command.params])
    index = find_request_index(study, code.tobytes())
    table = tabulate_requests(study)
    if index is not None:
        if (table.has_failed | table.is_abandoned)[index]:
            if not _may_retry(study, index, rung, now):
                return None
            rung = max(rung, study.progress.requested_rungs[index])
        elif rung <= study.progress.requested_rungs[index]:
            return None
    if not accepts_requests(study, now):
        raise StudyConflictError(f"study {study.spec.name!r} {_describe_refusal(study)}")
    _require_capacity(state, study, table, index, rung)
    if index is None:
        return records.EvaluationRequested(study.index, len(study.enqueued_codes), rung, code)
    return records.EvaluationRequested(study.index, index, rung)


def _may_retry(study: Study, index: int, rung: int, now: float) -> bool:
    """Return whether an extension has followed the attempts of a request that lacks `rung`."""
    rows = np.flatnonzero(study.trials.enqueued_index == index)
    is_extended = rows.max() < study.progress.first_attempt_trial and accepts_requests(study, now)
    return bool(is_extended and np.isnan(study.trials.means[rows, rung]).all())


def finish_search(study: Study) -> records.SearchFinished | None:
    """Return the event to log, unless the study accepts no request anyway."""
    require_external_sampler(study.spec)
    progress = study.progress
    if progress.is_search_finished or progress.state.is_terminal or study.repeat_request:
        return None
    return records.SearchFinished(study.index)


def _describe_refusal(study: Study) -> str:
    progress, spec = study.progress, study.spec
    if progress.state == StudyState.CANCELLED:
        return "was cancelled, and has ended permanently"
    if progress.state.is_terminal:
        return f"has ended with state {progress.state.value!r}; `blindtune study extend` reopens it"
    if progress.is_search_finished or study.repeat_request:
        return "is confirming its result; once it has ended, `blindtune study extend` reopens it"
    return (
        f"has used {EARLIEST_TIME_FRACTION:.0%} of max_seconds = {spec.max_seconds:g}, and needs "
        "the rest for its confirmations; raise it with `blindtune study extend`"
    )


def _require_capacity(
    state: CampaignState, study: Study, table: RequestTable, index: int | None, rung: int
) -> None:
    """Add up the rungs that this request and the outstanding ones have yet to open."""
    spec, progress = study.spec, study.progress
    is_other = table.is_outstanding & (np.arange(len(table.trials)) != index)
    starts = np.append(table.next_rungs[is_other], 0 if index is None else table.next_rungs[index])
    ends, rungs = np.append(table.requested_rungs[is_other], rung), np.arange(len(spec.rung_epochs))
    counts = ((starts[:, None] <= rungs) & (rungs <= ends[:, None])).sum(axis=0)
    epochs, precision = compute_confirmation_reserve(study)
    epochs += progress.assigned_epochs + int(counts @ study.added_epochs)
    precision += float(counts @ study.rung_precisions)
    if (trial_count := progress.started_count + int(counts[0])) > spec.trial_count:
        cause, remedy = f"all of trial_count = {spec.trial_count}", f"--trial-count {trial_count}"
    elif epochs > (spec.max_epochs or np.inf):
        cause, remedy = f"max_epochs = {spec.max_epochs}", f"--max-epochs {epochs}"
    elif precision > compute_remaining_precision(state, study):
        cause = describe_budget(spec)
        remedy = f"--trial-count {spec.trial_count + 1}"
    else:
        return
    raise StudyConflictError(
        f"earlier requests and the confirmations of study {spec.name!r} need {cause}; run "
        f"`blindtune study finish`, or `blindtune study extend` with {remedy} or more"
    )
