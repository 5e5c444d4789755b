"""The endpoints below `/studies`. Each docstring is a summary in the OpenAPI description."""

import asyncio
import time
from collections.abc import Callable
from typing import Annotated

import msgspec
from msgspec import Meta

from blindtune.coordinator.api import views
from blindtune.coordinator.api.analysis import build_analysis, sample_indices
from blindtune.coordinator.api.context import ApiContext
from blindtune.coordinator.leader.commands import (
    CreateStudy,
    EnqueueTrials,
    SetStudyState,
    find_study,
)
from blindtune.schema.api import EnqueueRequest, RecommendedTrial, Study, StudyAnalysis
from blindtune.schema.errors import InputError
from blindtune.schema.evaluations import Evaluation, EvaluationColumns
from blindtune.schema.study import StudySpec, StudyState

MAX_STATE_HOLD_SECONDS = 0.01
MAX_TRIALS_PER_PAGE = 500
SAMPLED_RECOMMENDATION_COUNT = 200


class TrialRange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    first_trial: Annotated[int, Meta(ge=0, le=10**12)] = 0
    trial_count: Annotated[int, Meta(ge=1, le=MAX_TRIALS_PER_PAGE)] = MAX_TRIALS_PER_PAGE


async def create_study(context: ApiContext, body: StudySpec) -> Study:
    """Create a study, or return the existing one if its definition is identical."""
    if body.name in (".", ".."):
        raise InputError(f"name = {body.name!r} must not be '.' or '..', which URLs cannot contain")
    await context.replica.execute_command(CreateStudy(body))
    return await get_study(context, body.name)


async def list_studies(context: ApiContext) -> list[Study]:
    """List all studies in the order of creation."""
    studies: list[Study] = []
    while True:
        async with context.replica.read_state() as state:
            deadline = time.monotonic() + MAX_STATE_HOLD_SECONDS
            for study in state.studies[len(studies) :]:
                studies.append(views.build_study(context.replica, study))
                if time.monotonic() >= deadline:
                    break
            else:
                return studies
        await asyncio.sleep(0)


async def get_study(context: ApiContext, name: str) -> Study:
    """Return a study's definition, progress and recommendation."""
    async with context.replica.read_state() as state:
        return views.build_study(context.replica, find_study(state, name))


async def pause_study(context: ApiContext, name: str) -> Study:
    """Start no further trial until the study is resumed."""
    return await _set_state(context, name, StudyState.PAUSED)


async def resume_study(context: ApiContext, name: str) -> Study:
    """Resume a paused study."""
    return await _set_state(context, name, StudyState.RUNNING)


async def cancel_study(context: ApiContext, name: str) -> Study:
    """End a study and its open trials permanently."""
    return await _set_state(context, name, StudyState.CANCELLED)


async def enqueue_trials(context: ApiContext, name: str, body: EnqueueRequest) -> Study:
    """Run configurations before further proposals, except those that were enqueued before."""
    await context.replica.execute_command(EnqueueTrials(name, body.params))
    return await get_study(context, name)


async def list_recommendations(context: ApiContext, name: str) -> list[RecommendedTrial]:
    """List each recommended trial with the time of its recommendation and its last estimate."""
    async with context.replica.read_state() as state:
        study = find_study(state, name)
        codes, history = study.trials["codes"], list(study.progress.recommendations)
    return await asyncio.to_thread(views.build_recommendations, study.space, codes, history)


async def get_analysis(context: ApiContext, name: str) -> StudyAnalysis:
    """Return the importance of settings and a sample of learning curves."""
    async with context.replica.read_state() as state:
        study = find_study(state, name)
        summary, history = views.build_study(context.replica, study), study.progress.recommendations
        indices = sample_indices(len(history), SAMPLED_RECOMMENDATION_COUNT)
        sampled_history = [history[index] for index in indices]
        join_evaluations = views.capture_evaluations(state, study)

    def analyze_study() -> StudyAnalysis:
        columns = join_evaluations()
        recommendations = views.build_recommendations(study.space, columns.codes, sampled_history)
        return build_analysis(summary, columns, recommendations)

    return await asyncio.to_thread(analyze_study)


async def list_evaluations(context: ApiContext, name: str, query: TrialRange) -> list[Evaluation]:
    """List the evaluations of a range of trials."""
    spec, join_evaluations = await _capture_evaluations(context, name)

    def build_records() -> list[Evaluation]:
        columns = join_evaluations().select_trials(query.first_trial, query.trial_count)
        return columns.build_records(spec)

    return await asyncio.to_thread(build_records)


async def download_evaluations(context: ApiContext, name: str) -> bytes:
    """Return all evaluations as a NumPy archive of columns."""
    _, join_evaluations = await _capture_evaluations(context, name)
    return await asyncio.to_thread(lambda: join_evaluations().encode_npz())


async def _set_state(context: ApiContext, name: str, state: StudyState) -> Study:
    await context.replica.execute_command(SetStudyState(name, state))
    return await get_study(context, name)


async def _capture_evaluations(
    context: ApiContext, name: str
) -> tuple[StudySpec, Callable[[], EvaluationColumns]]:
    async with context.replica.read_state() as state:
        study = find_study(state, name)
        return study.spec, views.capture_evaluations(state, study)
