"""The endpoints for replicas, sites and the log. Each docstring is an OpenAPI summary."""

import asyncio
import time
from typing import Annotated

import msgspec
from msgspec import Meta

from blindtune.coordinator.api import site_views
from blindtune.coordinator.api.context import ApiContext
from blindtune.coordinator.api.study_handlers import MAX_STATE_HOLD_SECONDS, SLICE_PAUSE_SECONDS
from blindtune.coordinator.api.workload import capture_workload
from blindtune.coordinator.leader.study_creation import DatasetChoice, choose_dataset
from blindtune.schema.api import (
    LogPage,
    LogPosition,
    ReplicaHealth,
    ReplicaStatus,
    SiteStatus,
    TrainerOffer,
    UnavailableError,
)
from blindtune.schema.workload import Workload, WorkloadRequest


class LogRange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The page starts after the entry `after_index`."""

    after_index: Annotated[int, Meta(ge=0)] = 0


class HealthResponse(msgspec.Struct, frozen=True):
    """A passed health check."""

    status: str = "ok"


async def get_status(context: ApiContext) -> ReplicaStatus:
    """Return the leader's name, the number of connected sites and the campaign's counters."""
    async with context.replica.read_state() as state:
        return site_views.build_status(context.replica, state)


async def list_sites(context: ApiContext) -> list[SiteStatus]:
    """List each site's connection, participation and budget, in roster order."""
    async with context.replica.read_state() as state:
        return site_views.build_sites(context.replica, state)


async def list_offers(context: ApiContext) -> list[TrainerOffer]:
    """List the trainers of each dataset, with the sites that offer them."""
    async with context.replica.read_state() as state:
        return site_views.build_offers(state)


async def get_workload(context: ApiContext, body: WorkloadRequest) -> Workload:
    """Return the sites and the running studies that the given studies would meet. Create none."""
    replica, choices = context.replica, list[DatasetChoice]()
    while len(choices) < len(body.studies):
        async with replica.read_state() as state:
            deadline_time = time.monotonic() + MAX_STATE_HOLD_SECONDS
            for spec in body.studies[len(choices) :]:
                choices.append(choose_dataset(state, spec))
                if time.monotonic() >= deadline_time:
                    break
        await asyncio.sleep(SLICE_PAUSE_SECONDS)
    async with replica.read_state() as state:
        timing = replica.get_site_timing()
        build = capture_workload(state, timing, body.studies, choices, replica.get_time())
    return await asyncio.to_thread(build)


async def check_replicas(context: ApiContext) -> list[ReplicaHealth]:
    """List each replica's own status, or the reason why it does not answer."""
    return await context.peers.check_replicas(context.token)


async def get_log_position(context: ApiContext) -> LogPosition:
    """Return the index of the last committed log entry."""
    async with context.replica.read_state() as state:
        return LogPosition(state.log_index)


async def download_log_page(context: ApiContext, query: LogRange) -> bytes:
    """Return the next entries of the hash-chained log as MessagePack."""
    log_index = (await get_log_position(context)).log_index
    page = LogPage([], log_index)
    if query.after_index < log_index:  # The store would wait for a new entry otherwise.
        entries = await context.replica.store.read_entries(query.after_index)
        page.entries.extend((entry.index, entry.payload, entry.entry_hash) for entry in entries)
    return msgspec.msgpack.encode(page)


async def check_liveness(context: ApiContext) -> HealthResponse:
    """Succeed while the process serves requests."""
    return HealthResponse()


async def check_readiness(context: ApiContext) -> HealthResponse:
    """Succeed while this replica votes, and leads or has applied the leader's last entry."""
    context.replica.kit.load_user_table()  # Without it, every authenticated request fails.
    if problem := context.replica.describe_problem():
        raise UnavailableError(f"{context.replica.name} is not ready: {problem}")
    return HealthResponse()
