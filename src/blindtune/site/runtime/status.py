"""A site's status. The ledger gives its budget and alarms, and `status.json` its activity."""

import asyncio
import contextlib
import os
from pathlib import Path
from typing import TYPE_CHECKING, Literal

import msgspec

from blindtune.privacy.accounting import convert_budget_to_units
from blindtune.schema.errors import InputError
from blindtune.schema.files import write_file_atomically
from blindtune.site.ledger.file import LEDGER_FILE_NAME, Alarm, LedgerFile
from blindtune.site.ledger.store import restore_ledger_state
from blindtune.site.runtime.directory_lock import is_directory_locked

if TYPE_CHECKING:  # The status command does not pay for importing aiohttp.
    from blindtune.site.runtime.agent import SiteAgent

STATUS_FILE_NAME = "status.json"
STATUS_INTERVAL_SECONDS = 1.0


class ReplicaStatus(msgspec.Struct, frozen=True):
    name: str
    is_connected: bool
    error: str | None


class Activity(msgspec.Struct, frozen=True):
    """What a running agent publishes."""

    format_version: Literal[1]
    process_id: int
    rho_budget: float
    replicas: list[ReplicaStatus]
    trainings: dict[str, int]
    notices: list[str] = []


class SiteStatus(msgspec.Struct, frozen=True):
    """`budget_fraction_spent` is relative to the policy that the agent last ran with."""

    site_name: str
    consortium: str
    is_running: bool
    rho_spent: float
    rho_budget: float | None
    budget_fraction_spent: float | None
    replicas: list[ReplicaStatus]
    trainings: dict[str, int]
    notices: list[str]
    alarms: list[Alarm]


async def publish_activity(agent: "SiteAgent") -> None:
    """Rewrite the status file after changes, at most once per `STATUS_INTERVAL_SECONDS`."""
    await agent.has_started.wait()
    while True:
        agent.has_changed.clear()
        activity = Activity(
            format_version=1,
            process_id=os.getpid(),
            rho_budget=agent.rules.budget.rho_budget,
            replicas=[
                ReplicaStatus(item.endpoint.name, item.is_connected, item.last_error)
                for item in agent.connections
            ],
            trainings=dict(agent.backend.get_counts()),
            notices=list(agent.notices),
        )
        path = agent.data_directory / STATUS_FILE_NAME
        with contextlib.suppress(OSError):  # The ledger reports a full disk.
            await asyncio.to_thread(write_file_atomically, path, msgspec.json.encode(activity))
        await asyncio.sleep(STATUS_INTERVAL_SECONDS)
        await agent.has_changed.wait()


def get_ledger_path(data_directory: Path) -> Path:
    """Return the path of the ledger in `data_directory`, which must exist."""
    path = data_directory / LEDGER_FILE_NAME
    if not os.access(path, os.R_OK):
        raise InputError(f"{path} is missing or unreadable; is this the agent's data directory?")
    return path


def read_status(data_directory: Path) -> SiteStatus:
    with LedgerFile(get_ledger_path(data_directory)) as file:
        state, _ = restore_ledger_state(file)
        owner, alarms = file.owner, file.read_alarms()
    activity = None
    with contextlib.suppress(OSError, msgspec.DecodeError):
        content = (data_directory / STATUS_FILE_NAME).read_bytes()
        activity = msgspec.json.decode(content, type=Activity)
    is_running = is_directory_locked(data_directory)
    rho_spent = state.spent_units / convert_budget_to_units(1.0)
    rho_budget = activity.rho_budget if activity else None
    return SiteStatus(
        site_name=owner.site_name,
        consortium=owner.consortium,
        is_running=is_running,
        rho_spent=rho_spent,
        rho_budget=rho_budget,
        budget_fraction_spent=rho_spent / rho_budget if rho_budget else None,
        replicas=activity.replicas if activity and is_running else [],
        trainings=activity.trainings if activity and is_running else {},
        notices=activity.notices if activity else [],
        alarms=alarms,
    )
