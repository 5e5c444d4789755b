"""The result of an audit."""

from typing import Literal, TypeAlias

import msgspec

Check: TypeAlias = Literal["chain", "ledger", "format", "P0", "P1", "P2", "P3", "quota"]


class Finding(msgspec.Struct, frozen=True):
    """A failed check. The fault lies in the log records from `first_index` to `last_index`.

    Both are None for a fault of the ledger alone.
    """

    check: Check
    first_index: int | None
    last_index: int | None
    message: str


class BudgetUse(msgspec.Struct, frozen=True):
    """A budget, and its spending in the site's ledger and in the log's committed rounds."""

    ledger: float
    log: float
    budget: float


class AuditReport(msgspec.Struct, kw_only=True):
    """The counts cover the records before the first one that breaks a rule.

    Attributes:
        witnessed_index: The ledger holds this record's hash, which fixes it and all before it.
        split_release_count: Releases that have this site outside a whole group.
        log_rho: The cost of the site's contributions to the log's committed rounds.
        ledger_rho: What the site's ledger has charged, including evaluations not yet planned.
        rho: By dataset, the budget that it uses. The same holds for `exposure`.
    """

    site_name: str
    record_count: int = 0
    witnessed_index: int = 0
    release_count: int = 0
    site_release_count: int = 0
    split_release_count: int = 0
    smallest_cohort_size: int | None = None
    log_rho: float = 0.0
    ledger_rho: float = 0.0
    rho: dict[str, BudgetUse] = {}
    exposure: dict[str, BudgetUse] = {}
    findings: list[Finding] = []
    notes: list[str] = []


class RecordError(Exception):
    """The record under verification fails `check`."""

    def __init__(self, check: Check, message: str) -> None:
        super().__init__(message)
        self.check: Check = check
