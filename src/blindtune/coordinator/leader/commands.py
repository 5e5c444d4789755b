"""Researchers' commands. Each is idempotent, so that a client can retry it across an election."""

from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.crypto.fixed_point import SCALE
from blindtune.privacy.planner import StudyPlan, compute_used_fraction, plan_study
from blindtune.protocol import records
from blindtune.schema.api import NotFoundError, StudyConflictError, UnavailableError
from blindtune.schema.errors import InputError
from blindtune.schema.study import MAX_STUDY_COUNT, StudySpec, StudyState
from blindtune.search.scheduler import compute_evaluation_counts


class NotLeaderError(UnavailableError):
    """This replica does not lead, or stopped leading while it logged the command."""


@dataclass(frozen=True)
class CreateStudy:
    """Creates a study. Repeating it with the same `spec` changes nothing."""

    spec: StudySpec


@dataclass(frozen=True)
class SetStudyState:
    """Pauses, resumes or cancels a study. A paused study finishes its open trials."""

    name: str
    state: StudyState


@dataclass(frozen=True)
class EnqueueTrials:
    """Runs configurations before further proposals. Skips those that were enqueued before."""

    name: str
    params: list[dict[str, Any]]


Command: TypeAlias = CreateStudy | SetStudyState | EnqueueTrials


def find_study(state: CampaignState, name: str) -> Study:
    """Return the study, or raise `NotFoundError`."""
    if name not in state.studies_by_name:
        raise NotFoundError(f"there is no study named {name!r}")
    return state.studies_by_name[name]


def convert_command(state: CampaignState, command: Command) -> records.LogEvent | None:
    """Validate `command`, and return the event to log, if it changes anything."""
    if isinstance(command, CreateStudy):
        return _create_study(state, command.spec)
    study = find_study(state, command.name)
    if isinstance(command, SetStudyState) and command.state == study.progress.state:
        return None
    if study.progress.state.is_terminal:
        raise StudyConflictError(
            f"study {command.name!r} has ended with state {study.progress.state.value!r}"
        )
    if isinstance(command, SetStudyState):
        return records.StudyStateChanged(study.index, command.state)
    return _enqueue_trials(study, command.params)


def _create_study(state: CampaignState, spec: StudySpec) -> records.StudyCreated | None:
    if existing := state.studies_by_name.get(spec.name):
        if existing.spec != spec:
            raise StudyConflictError(f"study {spec.name!r} exists with a different definition")
        return None
    if len(state.studies) >= MAX_STUDY_COUNT:
        raise StudyConflictError(f"the campaign has reached its limit of {MAX_STUDY_COUNT} studies")
    if spec.warm_start is not None:
        source = state.studies_by_name.get(spec.warm_start)
        if source is None:
            raise InputError(f"warm_start = {spec.warm_start!r} is not the name of a study")
        if set(source.spec.search_space) != set(spec.search_space):
            raise InputError(f"warm_start = {spec.warm_start!r} is a study with other settings")
    if spec.total_noise is not None:
        return records.StudyCreated(spec, (spec.total_noise,) * len(spec.rung_epochs), None)
    return _plan_study(state, spec)


def _plan_study(state: CampaignState, spec: StudySpec) -> records.StudyCreated:
    roster = state.roster
    budgets = [
        profile.budget
        for profile, is_active in zip(state.profiles, roster.active_mask, strict=True)
        if profile and is_active
    ]
    if len(budgets) < roster.minimum_cohort_size:
        raise UnavailableError(
            f"{len(budgets)} sites have connected and declared their budgets; "
            f"planning a study's noise needs at least K = {roster.minimum_cohort_size}"
        )
    free_fraction = 1 - sum(map(_compute_reserved_fraction, state.studies))
    if spec.budget_fraction > free_fraction + 1e-9:
        raise StudyConflictError(
            f"budget_fraction = {spec.budget_fraction:g} is more than the "
            f"{max(free_fraction, 0):.4g} that other studies have left"
        )
    counts = compute_evaluation_counts(spec)
    plan = plan_study(spec, counts, budgets, roster.minimum_cohort_size, SCALE)
    return records.StudyCreated(spec, *plan)


def _compute_reserved_fraction(study: Study) -> float:
    """Return a planned study's share of the budgets. An ended study keeps only what it used."""
    if study.definition.max_charged_trials is None:
        return 0.0
    if not study.progress.state.is_terminal:
        return study.spec.budget_fraction
    plan = StudyPlan(study.definition.total_noise, study.definition.max_charged_trials)
    used_counts = np.count_nonzero(study.trials["outcomes"], axis=0).tolist()
    used_counts[0] = study.progress.charged_count
    counts = compute_evaluation_counts(study.spec)
    return study.spec.budget_fraction * compute_used_fraction(plan, counts, used_counts)


def _enqueue_trials(study: Study, params: list[dict[str, Any]]) -> records.TrialsEnqueued | None:
    known = {row.tobytes() for row in study.enqueued_codes}
    rows = {row.tobytes(): row for row in study.space.encode_params(params)}
    added = [row for key, row in rows.items() if key not in known]
    progress = study.progress
    free_count = study.spec.trial_count - progress.open_count - progress.finished_count
    free_count -= len(study.get_waiting_enqueued_codes())
    if added and len(added) > free_count:
        raise StudyConflictError(
            f"study {study.spec.name!r} has {free_count} trials left, "
            f"fewer than the {len(added)} enqueued configurations"
        )
    return records.TrialsEnqueued(study.index, np.concatenate(added)) if added else None
