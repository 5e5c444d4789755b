"""The endpoints of shared models. Each docstring is a summary in the OpenAPI description."""

import asyncio
import time
from typing import Annotated

import msgspec
from msgspec import Meta

from blindtune.coordinator.api.context import ApiContext
from blindtune.coordinator.api.model_views import build_noise_forecast
from blindtune.coordinator.api.study_handlers import (
    execute_as_owner,
    require_owner,
    require_stored_models,
)
from blindtune.coordinator.leader import jobs
from blindtune.coordinator.leader.commands import AppendEvent, find_study
from blindtune.coordinator.leader.study_creation import create_study
from blindtune.coordinator.state.study import Study, StudyProgress
from blindtune.schema.api import CreateRequest, UnavailableError
from blindtune.schema.comparisons import NoiseForecast
from blindtune.schema.jobs import JobLease, JobReceipt, JobResult, LeaseRequest, UploadProgress
from blindtune.schema.shared_models import MAX_MODEL_BYTES, ModelDigest
from blindtune.store.model_directory import PartialFile

DOWNLOAD_CHUNK_BYTES = 4 * 2**20


class ModelRange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`digest` is the file's SHA-256, and `size` its length.

    `offset` is the chunk's first byte: in an upload, the `received_bytes` of the last reply.
    """

    digest: ModelDigest
    size: Annotated[int, Meta(ge=1, le=MAX_MODEL_BYTES)]
    offset: Annotated[int, Meta(ge=0, le=MAX_MODEL_BYTES)] = 0


async def upload_model(context: ApiContext, body: bytes, query: ModelRange) -> UploadProgress:
    """Append a chunk to a safetensors file. After the last, send empty ones until `is_stored`."""
    partial = PartialFile(query.digest, query.size, context.user.name)
    return await context.replica.models.receive_chunk(partial, query.offset, body)


async def download_model(context: ApiContext, query: ModelRange) -> bytes:
    """Return up to 4 MiB of a model. Viewers may not, since weights can reveal records."""
    models = context.replica.models
    data = await models.read_range(query.digest, query.size, query.offset, DOWNLOAD_CHUNK_BYTES)
    if not data:
        raise UnavailableError(f"this replica lacks model {query.digest} at offset {query.offset}")
    return data


async def forecast_noise(context: ApiContext, body: CreateRequest) -> NoiseForecast:
    """Return the noise and the exposure charges of a study, without creating it."""
    spec = await asyncio.to_thread(body.create_spec)
    async with context.replica.read_state() as state:
        study = state.studies_by_name.get(spec.name)
        event = create_study(state, spec, context.user.name, state.time)
        if event:
            study = Study(len(state.studies), event, StudyProgress(state.time), state.roster)
        assert study is not None
        return build_noise_forecast(state, study)


async def lease_job(context: ApiContext, name: str, body: LeaseRequest) -> JobLease:
    """Lease a job that trains a shared model, or renew that lease."""
    await require_owner(context, name)
    await context.replica.confirm_leadership()
    async with context.replica.read_state() as state:
        lease = jobs.lease_job(study := find_study(state, name), body, time.monotonic())
        event = jobs.create_lease_event(study, lease)
    if event:
        await context.replica.execute_command(AppendEvent(event))
    return lease


async def finish_job(context: ApiContext, name: str, body: JobResult) -> JobReceipt:
    """Attach an uploaded model to a job, or report the job's failure. The first result counts."""
    await require_owner(context, name)
    await require_stored_models(context, [body.model] if body.model else [])
    await execute_as_owner(context, name, jobs.FinishJob(name, body))
    async with context.replica.read_state() as state:
        job = find_study(state, name).jobs.jobs.get(body.job_index)
        return JobReceipt(job is not None and job.has_result and job.model == body.model)
