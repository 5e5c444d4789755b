"""The endpoints below `/studies`. Each docstring is a summary in the OpenAPI description."""

import asyncio
import contextlib
import time
import unicodedata
from collections.abc import AsyncIterator, Callable, Iterable
from typing import Annotated

import msgspec
from msgspec import Meta

from blindtune.coordinator.api import views
from blindtune.coordinator.api.analysis import (
    SettingFit,
    build_analysis,
    fit_settings,
    parse_filters,
    sample_indices,
)
from blindtune.coordinator.api.context import ApiContext
from blindtune.coordinator.api.quota_handlers import record_equal_quota
from blindtune.coordinator.api.results import capture_recommendations
from blindtune.coordinator.api.study_cache import (
    StudyCache,
    compute_estimate_version,
    compute_study_version,
)
from blindtune.coordinator.leader.command_order import (
    AnyCommand,
    IdentifiedCommand,
    OrderedCommand,
    StudyChange,
)
from blindtune.coordinator.leader.commands import (
    AcceptResult,
    ConfirmStudy,
    CreateStudy,
    ExtendStudy,
    SetStudyState,
    find_study,
)
from blindtune.coordinator.leader.enqueueing import EnqueueTrials
from blindtune.coordinator.leader.requesting import RequestEvaluation
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study as StoredStudy
from blindtune.schema.api import (
    AuthorizationError,
    ConfirmRequest,
    CreateRequest,
    EnqueueRequest,
    ExtendRequest,
    RecommendedTrial,
    Study,
    StudyAnalysis,
    UnavailableError,
)
from blindtune.schema.errors import InputError
from blindtune.schema.evaluations import Evaluation, EvaluationColumns
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import StudySpec, StudyState
from blindtune.store.model_directory import PartialFile

MAX_STATE_HOLD_SECONDS = 0.01
# A message takes several iterations of the event loop, which a zero pause would each delay.
SLICE_PAUSE_SECONDS = 0.002
MAX_TRIALS_PER_PAGE = 500
# The answer to a cancellation waits this long for the final result, and then has a notice instead.
RESULT_TIMEOUT_SECONDS, RESULT_POLL_SECONDS = 1.0, 0.02
SAMPLED_RECOMMENDATION_COUNT = 200

_analyses = StudyCache[StudyAnalysis](capacity=64)
_setting_fits = StudyCache[SettingFit](capacity=1024)


class AnalysisQuery(msgspec.Struct, frozen=True):
    """`filters` is a JSON list such as [{"setting_index": 0, "low": 0.2, "high": 0.5}].

    The sample has the 10 best trials whose `coordinates` match all filters. Without a
    `setting_index`, a filter applies to the last score.
    """

    filters: str = "[]"


class TrialRange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`first_trial` counts trials, whatever their numbers. An empty list follows the last."""

    first_trial: Annotated[int, Meta(ge=0, le=10**12)] = 0
    trial_count: Annotated[int, Meta(ge=1, le=MAX_TRIALS_PER_PAGE)] = MAX_TRIALS_PER_PAGE


class Precondition(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`expected_revision` is the study's `revision` when the client first sent the request.

    If a conflicting request has overtaken this one, the status is 412. Set `is_retry` in each
    further attempt, so that its refusal also applies to the earlier ones.
    """

    expected_revision: Annotated[int, Meta(ge=0, le=10**18)] | None = None
    is_retry: bool = False


class RequestIdentity(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`request_id` is the same in each attempt of one request, and in no other request.

    Set `is_retry` in each further attempt, so that its refusal also applies to the earlier ones.
    """

    request_id: Annotated[str, Meta(min_length=1, max_length=64)] | None = None
    is_retry: bool = False


def identify_command(
    context: ApiContext,
    command: CreateStudy | EnqueueTrials | RequestEvaluation,
    query: RequestIdentity,
) -> AnyCommand:
    if query.request_id is None:
        return command
    return IdentifiedCommand(command, context.user.name, query.request_id, query.is_retry)


async def create_study(context: ApiContext, body: CreateRequest, query: RequestIdentity) -> Study:
    """Create a study, or return the existing one if its definition is identical."""
    if body.name in (".", ".."):
        raise InputError(f"name = {body.name!r} must not be '.' or '..', which URLs cannot contain")
    if not unicodedata.is_normalized("NFC", body.name):
        raise InputError(
            f"name = {body.name!a} must be in Unicode form NFC, as a keyboard types it: "
            f"{unicodedata.normalize('NFC', body.name)!r}"
        )
    spec = await asyncio.to_thread(body.create_spec)
    if spec.compared_models:
        async with context.replica.read_state() as state:
            is_new = spec.name not in state.studies_by_name
        await require_stored_models(context, spec.compared_models.values() if is_new else ())
    await record_equal_quota(context)
    command = CreateStudy(spec, context.user.name)
    await context.replica.execute_command(identify_command(context, command, query))
    return await get_study(context, body.name)


async def list_studies(context: ApiContext) -> list[Study]:
    """List all studies in the order of creation."""
    studies: list[Study] = []
    while True:
        async with context.replica.read_state() as state:
            deadline_time = time.monotonic() + MAX_STATE_HOLD_SECONDS
            for study in state.studies[len(studies) :]:
                studies.append(views.build_study(context.replica, state, study))
                if time.monotonic() >= deadline_time:
                    break
            else:
                return studies
        await asyncio.sleep(SLICE_PAUSE_SECONDS)


async def get_study(context: ApiContext, name: str) -> Study:
    """Return a study's definition, progress and recommendation."""
    async with context.replica.read_state() as state:
        return views.build_study(context.replica, state, find_study(state, name))


async def pause_study(context: ApiContext, name: str, query: Precondition) -> Study:
    """Start no further trial until the study is resumed."""
    return await change_in_order(context, SetStudyState(name, StudyState.PAUSED), query)


async def resume_study(context: ApiContext, name: str, query: Precondition) -> Study:
    """Resume a paused study."""
    return await change_in_order(context, SetStudyState(name, StudyState.RUNNING), query)


async def cancel_study(context: ApiContext, name: str, query: Precondition) -> Study:
    """End a study and its open trials permanently."""
    await change_in_order(context, SetStudyState(name, StudyState.CANCELLED), query)
    deadline_time = time.monotonic() + RESULT_TIMEOUT_SECONDS
    while time.monotonic() < deadline_time:
        async with context.replica.read_state() as state:
            if not find_study(state, name).progress.is_result_pending:
                break
        await asyncio.sleep(RESULT_POLL_SECONDS)
    return await get_study(context, name)


async def enqueue_trials(
    context: ApiContext, name: str, body: EnqueueRequest, query: RequestIdentity
) -> Study:
    """Run configurations before further proposals. An ended study runs again, for these only."""
    command = EnqueueTrials(name, **msgspec.structs.asdict(body))
    return await _change_study(context, name, identify_command(context, command, query))


async def extend_study(
    context: ApiContext, name: str, body: ExtendRequest, query: Precondition
) -> Study:
    """Raise a study's limits, and run it again if it has ended."""
    command = ExtendStudy(name, **msgspec.structs.asdict(body))
    return await change_in_order(context, command, query)


async def confirm_study(
    context: ApiContext, name: str, body: ConfirmRequest, query: Precondition
) -> Study:
    """Repeat the confirmations of an ended study's result and baseline, with other seeds."""
    command = ConfirmStudy(name, body.repeats, body.max_seconds, body.max_epochs)
    return await change_in_order(context, command, query)


async def accept_result(context: ApiContext, name: str, query: Precondition) -> Study:
    """Adopt an ended study's provisional result. It keeps its status and its reasons."""
    return await change_in_order(context, AcceptResult(name, context.user.name), query)


async def list_recommendations(context: ApiContext, name: str) -> list[RecommendedTrial]:
    """List each recommended trial with the time of its recommendation and its last estimate."""
    async with read_study(context, name) as (state, study):
        convert = capture_recommendations(
            study,
            state.roster,
            study.read_recommendations(),
            state.wall_clock.convert_time,
            state.failures.get(study.index),
        )
    return await asyncio.to_thread(convert)


async def get_analysis(context: ApiContext, name: str, query: AnalysisQuery) -> StudyAnalysis:
    """Return the importance of settings and a sample of learning curves."""
    filters = parse_filters(query.filters)
    async with read_study(context, name) as (state, study):
        summary = views.build_study(context.replica, state, study)
        open_deadlines = state.evaluations.deadline_time[
            state.evaluations.study_indices == study.index
        ]
        version = compute_study_version(state, study), open_deadlines.tobytes()
        if analysis := _analyses.find_value(study, version, query.filters):
            return msgspec.structs.replace(analysis, study=summary)
        history = study.read_recommendations()
        sample = [history[i] for i in sample_indices(len(history), SAMPLED_RECOMMENDATION_COUNT)]
        build_recommendations = capture_recommendations(
            study,
            state.roster,
            sample,
            state.wall_clock.convert_time,
            state.failures.get(study.index),
        )
        join_evaluations = views.capture_evaluations(state, study)
        fit_version = compute_estimate_version(state, study)
        cached_fit = _setting_fits.find_value(study, fit_version)

    def compute_analysis() -> tuple[SettingFit, StudyAnalysis]:
        columns = join_evaluations()
        fit = cached_fit or fit_settings(summary, columns)
        return fit, build_analysis(summary, columns, build_recommendations(), filters, fit)

    fit, analysis = await asyncio.to_thread(compute_analysis)
    _setting_fits.store_value(study, fit_version, fit)
    return _analyses.store_value(study, version, analysis, query.filters)


async def list_evaluations(context: ApiContext, name: str, query: TrialRange) -> list[Evaluation]:
    """List the evaluations of a range of trials."""
    spec, join_evaluations = await _capture_evaluations(context, name)

    def build_records() -> list[Evaluation]:
        columns = join_evaluations().select_trials(query.first_trial, query.trial_count)
        return columns.build_records(spec)

    return await asyncio.to_thread(build_records)


async def download_evaluations(context: ApiContext, name: str) -> bytes:
    """Return all evaluations as a NumPy archive of columns.

    `codes` and `trial_numbers` have a row per trial, and the column `trials` indexes them.
    """
    _, join_evaluations = await _capture_evaluations(context, name)
    return await asyncio.to_thread(lambda: join_evaluations().encode_npz())


async def change_in_order(context: ApiContext, command: StudyChange, query: Precondition) -> Study:
    ordered = OrderedCommand(command, query.expected_revision, query.is_retry)
    return await _change_study(context, command.name, ordered)


async def _change_study(context: ApiContext, name: str, command: AnyCommand) -> Study:
    await execute_as_owner(context, name, command)
    return await get_study(context, name)


async def execute_as_owner(context: ApiContext, name: str, command: AnyCommand) -> None:
    """Execute a command on the study `name`, if the user owns that or is an operator."""
    await require_owner(context, name)
    await record_equal_quota(context)
    await context.replica.execute_command(command)


async def require_stored_models(context: ApiContext, models: Iterable[ModelReference]) -> None:
    """No record may name a file that a minority of the replicas could lose."""
    files = [PartialFile(model.digest, model.size, context.user.name) for model in models]
    if not await context.replica.models.replicate_files(files):
        raise UnavailableError("the replicas are still verifying or copying the models")


async def require_owner(context: ApiContext, name: str) -> None:
    async with context.replica.read_state() as state:
        study = state.studies_by_name.get(name)
    if study is None:
        await context.replica.confirm_leadership()  # A deposed leader can lack the study.
        async with context.replica.read_state() as state:
            study = find_study(state, name)
    user, owner = context.user, study.definition.owner
    if user.role != "operator" and owner not in (None, user.name):
        raise AuthorizationError(
            f"user {user.name!r} cannot change study {name!r}; "
            f"only its owner {owner!r} or an operator can"
        )


@contextlib.asynccontextmanager
async def read_study(
    context: ApiContext, name: str
) -> AsyncIterator[tuple[CampaignState, StoredStudy]]:
    """Hold the state. An archived study's trials are read beforehand, in a thread."""
    async with context.replica.read_state() as state:
        if not (study := find_study(state, name)).archived:
            yield state, study
            return
    trials = await asyncio.to_thread(lambda: study.trials)
    async with context.replica.read_state() as state:
        yield state, find_study(state, name)
    del trials


async def _capture_evaluations(
    context: ApiContext, name: str
) -> tuple[StudySpec, Callable[[], EvaluationColumns]]:
    async with read_study(context, name) as (state, study):
        return study.spec, views.capture_evaluations(state, study)
