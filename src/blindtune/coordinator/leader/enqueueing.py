"""The command that enqueues configurations. An accepted one runs, within the study's limits.

The command can raise those limits in the same log record. After a separate extension, the search
would take the new trials before the configurations arrive.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.leader.free_budget import describe_budget
from blindtune.coordinator.leader.study_creation import plan_extension
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.enqueued import (
    exclude_indices,
    find_missing_indices,
    find_pending_indices,
    select_proposed_codes,
)
from blindtune.coordinator.studies.holdings import compute_remaining_precision
from blindtune.protocol import records
from blindtune.schema.api import StudyConflictError
from blindtune.schema.arrays import FloatArray
from blindtune.schema.errors import InputError
from blindtune.schema.study import EndReason, StudySpec
from blindtune.search.budget import LAST_STEP_TIME_FRACTION, plan_confirmations
from blindtune.search.codes import match_codes


@dataclass(frozen=True)
class EnqueueTrials:
    """Runs configurations before further proposals. Each is released once. None keeps a limit.

    Without `trial_count`, an ended study gets one trial for each, and runs no other.
    """

    name: str
    params: list[dict[str, Any]]
    trial_count: int | None = None
    max_seconds: float | None = None
    max_epochs: int | None = None


def enqueue_trials(
    state: CampaignState, study: Study, command: EnqueueTrials, now: float
) -> records.TrialsEnqueued | records.StudyExtended | None:
    """Return the event to log, if the command changes anything."""
    progress, spec = (
        study.progress,
        raise_limits(
            study.spec,
            trial_count=command.trial_count,
            max_seconds=command.max_seconds,
            max_epochs=command.max_epochs,
        ),
    )
    requested = study.space.complete_params(command.params, spec.seed)
    added = _select_new_codes(study, requested)
    is_enqueued_only = command.trial_count is None and (
        progress.state.is_terminal or study.is_enqueued_only
    )
    # An ended study has returned its share, so it runs again only through `plan_extension`.
    is_extension = progress.state.is_terminal or is_enqueued_only or spec != study.spec
    # An extension also gives new attempts to those that have used theirs.
    waiting = study.enqueued_codes[
        find_missing_indices(study) if is_extension else find_pending_indices(study)
    ]
    untried = added[~select_proposed_codes(study, added) & ~match_codes(added, waiting)]
    if progress.state.is_terminal:
        if not len(untried) and not match_codes(requested, waiting).any() and spec == study.spec:
            return None
    elif not len(added) and spec == study.spec:
        return None
    elif study.repeat_request:
        raise StudyConflictError(
            f"study {spec.name!r} is repeating its confirmations; enqueue once it has ended"
        )
    start_count = len(waiting) + len(untried)
    if not is_extension:
        if len(untried):
            _require_capacity(state, study, study, start_count, now)
        return records.TrialsEnqueued(study.index, added.ravel())
    if is_enqueued_only:
        spec = replace(spec, trial_count=progress.started_count + start_count)
    if progress.end_reason == EndReason.PLATEAU:  # As with `extend`.
        spec = replace(spec, plateau_trials=None)
    extension = plan_extension(state, study, spec)
    _require_capacity(state, study, study.preview_extension(extension), start_count, now)
    return replace(extension, enqueued_codes=added.ravel(), is_enqueued_only=is_enqueued_only)


def raise_limits(spec: StudySpec, **limits: float | None) -> StudySpec:
    """A delayed copy of the command must not lower a limit that a later extension has raised."""
    for name, limit in limits.items():
        if limit is None:
            continue
        if (current := getattr(spec, name)) is None or limit < current:
            raise InputError(
                f"{name} = {limit:.10g} would lower the study's limit; "
                "only `blindtune study extend` does that"
            )
        spec = replace(spec, **{name: limit})
    return spec


def _select_new_codes(study: Study, codes: FloatArray) -> FloatArray:
    """Return the distinct `codes` that were never enqueued, or whose trials were lost."""
    lost_indices = find_missing_indices(study, len(study.spec.rung_epochs))
    lost_indices = exclude_indices(study, lost_indices, find_pending_indices(study))
    codes = codes[list({row.tobytes(): index for index, row in enumerate(codes)}.values())]
    return codes[~match_codes(codes, np.delete(study.enqueued_codes, lost_indices, axis=0))]


def _require_capacity(
    state: CampaignState, study: Study, extended: Study, start_count: int, now: float
) -> None:
    """Each of `start_count` trials needs its first rung, and then the study needs a final stage."""
    progress, spec = study.progress, extended.spec
    trial_count = progress.started_count + start_count
    epochs = study.compute_min_epochs(start_count)
    precision = start_count * study.rung_precisions[0]
    precision += plan_confirmations(spec) * study.confirmation_precision
    if progress.get_running_seconds(now) >= LAST_STEP_TIME_FRACTION * (spec.max_seconds or np.inf):
        cause = f"has used {LAST_STEP_TIME_FRACTION:.0%} of max_seconds = {spec.max_seconds:g}"
        remedy = "a higher --max-seconds"
    elif trial_count > spec.trial_count:
        cause = f"has started {progress.started_count} of trial_count = {spec.trial_count}"
        remedy = f"--trial-count {trial_count}"
    elif epochs > (spec.max_epochs or np.inf):
        cause = f"has used {progress.assigned_epochs} of max_epochs = {spec.max_epochs}"
        remedy = f"--max-epochs {epochs} or more"
    elif precision > compute_remaining_precision(state, extended):
        cause = f"has too little of {describe_budget(spec)} left"
        remedy = f"--trial-count {spec.trial_count + start_count}"
    else:
        return
    raise StudyConflictError(
        f"study {spec.name!r} {cause}, which leaves no room for {start_count} enqueued "
        f"configurations and their confirmations; repeat the request with {remedy}"
    )
