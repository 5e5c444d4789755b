"""A site's status. The ledger gives its budget and alarms, and `status.json` its activity."""

import contextlib
import os
from pathlib import Path

import msgspec

from blindtune.privacy.accounting import convert_units_to_amount
from blindtune.protocol.messages import SiteProfile
from blindtune.schema.errors import InputError
from blindtune.schema.files import write_file_atomically
from blindtune.site.core.budgets import summarize_spending
from blindtune.site.ledger.file import LEDGER_FILE_NAME, Alarm, LedgerFile
from blindtune.site.ledger.state import LedgerState
from blindtune.site.ledger.store import restore_ledger_state
from blindtune.site.runtime.directory_lock import is_directory_locked
from blindtune.site.training.checksums import decode_intact_json, encode_with_checksum

STATUS_FILE_NAME = "status.json"


class ReplicaStatus(msgspec.Struct, frozen=True):
    """`is_connected` also requires that the site has caught up with a leader's log."""

    name: str
    is_connected: bool
    error: str | None


class TrainerStatus(msgspec.Struct, frozen=True):
    dataset: str
    name: str
    is_healthy: bool
    problems: list[str]
    version: str | None = None


class BudgetStatus(msgspec.Struct, frozen=True):
    """A privacy budget and an exposure budget, and the datasets that spend them."""

    datasets: list[str]
    rho_spent: float
    rho_budget: float
    exposure_spent: float
    exposure_budget: float


class Activity(msgspec.Struct, frozen=True, kw_only=True):
    """What a running agent publishes."""

    format_version: int = 1
    process_id: int = 0
    profile: SiteProfile | None = None
    replicas: list[ReplicaStatus] = []
    trainings: dict[str, int] = {}
    trainers: list[TrainerStatus] = []
    notices: list[str] = []


class SiteStatus(msgspec.Struct, frozen=True):
    """Budgets are those of the policy that the agent last ran with.

    `rho_spent`, `rho_budget` and `budget_fraction_spent` describe the most depleted of `budgets`.
    """

    site_name: str
    consortium: str
    is_running: bool
    rho_spent: float
    rho_budget: float | None
    budget_fraction_spent: float | None
    budgets: list[BudgetStatus]
    replicas: list[ReplicaStatus]
    trainings: dict[str, int]
    trainers: list[TrainerStatus]
    notices: list[str]
    alarms: list[Alarm]


def get_ledger_path(data_directory: Path) -> Path:
    """Return the path of the ledger in `data_directory`, which must exist."""
    path = data_directory / LEDGER_FILE_NAME
    if not os.access(path, os.R_OK):
        raise InputError(f"{path} is missing or unreadable; is this the agent's data directory?")
    return path


def _read_activity(data_directory: Path) -> Activity:
    with contextlib.suppress(OSError):
        encoded = (data_directory / STATUS_FILE_NAME).read_bytes()
        return decode_intact_json(encoded, Activity) or Activity()
    return Activity()


def write_activity(data_directory: Path, activity: Activity) -> None:
    with contextlib.suppress(OSError):  # The ledger reports a full disk.
        encoded = encode_with_checksum(activity, msgspec.json.encode)
        write_file_atomically(data_directory / STATUS_FILE_NAME, encoded)


def reset_activity(data_directory: Path) -> None:
    """Remove an earlier agent's connections and trainings, which the new lock would validate."""
    if (activity := _read_activity(data_directory)).replicas:
        write_activity(data_directory, msgspec.structs.replace(activity, replicas=[], trainings={}))


def read_status(data_directory: Path) -> SiteStatus:
    with LedgerFile(get_ledger_path(data_directory)) as file:
        state, _ = restore_ledger_state(file)
        owner, alarms = file.owner, file.read_alarms()
    activity = _read_activity(data_directory)
    is_running = is_directory_locked(data_directory)
    budgets = _list_budgets(activity.profile, state) if activity.profile else []
    rho_spent, rho_budget = convert_units_to_amount(state.spent_units), None
    if budgets:
        depleted = max(
            budgets, key=lambda item: item.rho_budget and item.rho_spent / item.rho_budget
        )
        rho_spent, rho_budget = depleted.rho_spent, depleted.rho_budget
    return SiteStatus(
        site_name=owner.site_name,
        consortium=owner.consortium,
        is_running=is_running,
        rho_spent=rho_spent,
        rho_budget=rho_budget,
        budget_fraction_spent=rho_spent / rho_budget if rho_budget else None,
        budgets=budgets,
        replicas=activity.replicas if is_running else [],
        trainings=activity.trainings if is_running else {},
        trainers=activity.trainers,
        notices=activity.notices,
        alarms=alarms,
    )


def _list_budgets(profile: SiteProfile, state: LedgerState) -> list[BudgetStatus]:
    budgets: dict[str, BudgetStatus] = {}
    for name, spending in summarize_spending(profile, state).items():
        dataset = profile.datasets[name]
        budget = BudgetStatus(
            [], spending.rho, dataset.budget.rho_budget, spending.exposure, dataset.exposure_budget
        )
        budgets.setdefault(dataset.budget_name, budget).datasets.append(name)
    return list(budgets.values())
