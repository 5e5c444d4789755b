"""Compares a site's rho (P2) and exposure (P0) with its budgets, and with its ledger's charges."""

import math

import numpy as np

from blindtune.protocol.messages import DatasetProfile
from blindtune.protocol.rho_accounts import MIN_SESSION_ACCOUNT
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION, get_trial_ids
from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.simulation.checker.availability import SiteActivity
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import Evidence, describe_evaluations
from blindtune.simulation.checker.ledger_summary import LedgerSummary
from blindtune.simulation.checker.releases import ReleaseTable, select_site
from blindtune.simulation.checker.site_history import SiteHistory
from blindtune.simulation.checker.spending import SiteSpending

_SUMMATION_TOLERANCE = 1e-12
_CHARGE_TOLERANCE = 1e-9


class BudgetCheck:
    """Holds one site's `violations`."""

    def __init__(
        self,
        evidence: Evidence,
        decisions: DecisionTable,
        releases: ReleaseTable,
        site_index: int,
        history: SiteHistory,
        ledger: LedgerSummary,
        activity: SiteActivity,
        spending: SiteSpending,
    ) -> None:
        self.violations: list[str] = []
        self._decisions = decisions
        self._site_index = site_index
        self._ledger = ledger
        self._spending = spending
        self._may_be_retry = activity.select_retrained() | releases.select_untraced(site_index)
        self._has_failed = activity.select_reported_failures(evidence.reaction_seconds)
        self._precedes_disk_loss = np.zeros(len(decisions.ids), np.bool_)
        precedes_restart = self._precedes_disk_loss.copy()
        disk_start_time = _find_last_disk_start(evidence, site_index, history)
        self._due_exposures: FloatArray = np.zeros(len(decisions.ids))
        log_indices = np.zeros(len(decisions.ids), np.int64)
        for digest, update_count in reversed(history.submissions.items()):
            plan = releases.plans[digest]
            log_index = (
                decisions.log_indices[history.updates[update_count - 1][0]] if update_count else 1
            )
            rows = plan.rows[select_site(plan.cohorts, site_index)]
            log_indices[rows] = log_index
            self._precedes_disk_loss[rows] = history.plan_times[digest] < disk_start_time
            precedes_restart[rows] = any(
                history.plan_times[digest] < start.time for start in history.starts[-1:]
            )
            if log_index < ledger.log_index:
                self._due_exposures[plan.rows] = np.maximum(
                    self._due_exposures[plan.rows], spending.compute_plan_exposures(plan)
                )
        # A `Submit` is traced before the ledger's write, so a crash can lose both.
        self._may_be_unsent = precedes_restart & ~select_site(releases.cohorts, site_index)
        self._log_indices = log_indices
        # A ledger that has not caught up with a submission may be an old copy that awaits a Sync.
        self._is_due = spending.has_submitted & (log_indices < ledger.log_index)
        datasets = spending.datasets
        is_unlisted = spending.has_submitted & ~self._select_datasets(list(datasets))
        self._report("P2", "to a dataset that it does not have", is_unlisted)
        for names in spending.budget_datasets:
            self._check_rho({name: datasets[name] for name in names})
            self._check_exposure(names, datasets[names[0]].exposure_budget)

    def _select_datasets(self, names: list[str]) -> BoolArray:
        return self._decisions.select_datasets(names) & self._spending.has_submitted

    def _report(self, promise: str, description: str, is_violated: BoolArray) -> None:
        self.violations += describe_evaluations(
            promise,
            f"site {self._site_index} contributed {description}",
            self._decisions.ids[is_violated],
        )

    def _check_total(self, promise: str, quantity: str, spent: float, budget: float) -> None:
        if spent > budget * (1 + _SUMMATION_TOLERANCE):
            self.violations.append(
                f"{promise}: site {self._site_index} contributed to evaluations that cost "
                f"{quantity} = {spent:.6g}, above its budget of {budget:.6g}"
            )

    def _check_rho(self, datasets: dict[str, DatasetProfile]) -> None:
        """A failure can depend on a record, so a failed training counts like a contribution."""
        total_noise, spent = self._decisions.total_noise, 0.0
        for name, dataset in datasets.items():
            is_selected, budget = self._select_datasets([name]), dataset.budget
            costs = is_selected * self._spending.costs
            is_paid = is_selected | (self._has_failed & self._decisions.select_datasets([name]))
            spent += float(self._spending.costs[is_paid].sum())
            is_below_floor = is_selected & (total_noise < budget.minimum_total_noise)
            self._report("P2", "with less than its minimum noise", is_below_floor)
            is_undercharged = self._ledger.costs < costs * (1 - _CHARGE_TOLERANCE)
            is_undercharged &= ~self._select_restored(name, costs)
            self._report("P2", "without a sufficient charge", self._is_due & is_undercharged)
        self._check_total("P2", "rho", spent, budget.rho_budget)

    def _select_restored(self, name: str, costs: FloatArray) -> BoolArray:
        """Return the evaluations that an old or empty disk lacks, but a restored sum covers.

        A roster version's sum must cover all contributions before it, also those that the ledger
        has. Only a retry of a failed training is in another account, which all versions share.
        """
        ledger, ids = self._ledger, self._decisions.ids
        amounts, is_restored = ledger.restored_rho.get(name, {}), np.zeros(len(ids), np.bool_)
        versions = get_trial_ids(ids) // IDS_PER_ROSTER_VERSION
        failure_rho = sum(rho for key, rho in amounts.items() if key >= MIN_SESSION_ACCOUNT)
        is_lost = self._is_due & self._precedes_disk_loss & (ledger.costs == 0) & (costs > 0)
        for version in np.unique(versions[is_lost]).tolist():
            is_earlier = self._log_indices < ledger.restored_indices.get((name, version), 0)
            is_earlier &= ~np.isin(ids, list(ledger.failed_ids))
            is_due = (versions == version) & (is_earlier | is_lost)
            shortfall = costs[is_due].sum() * (1 - _CHARGE_TOLERANCE) - amounts.get(version, 0)
            if shortfall <= min(failure_rho, costs[is_due & self._may_be_retry].sum()):
                is_restored |= is_lost & (versions == version)
                failure_rho -= max(shortfall, 0.0)
        return is_restored

    def _check_exposure(self, names: list[str], budget: float) -> None:
        """The log restores only the sum of the charges that a crash or an old disk lost."""
        exposures = self._spending.exposures * self._select_datasets(names)
        self._check_total("P0", "exposure", float(exposures.sum()), budget)
        due_exposures = self._due_exposures * self._select_datasets(names)
        shortfalls = due_exposures * (1 - _CHARGE_TOLERANCE) - self._ledger.exposures
        restored = sum(self._ledger.restored_exposure.get(name, 0.0) for name in names)
        is_undercharged, may_be_lost = (
            shortfalls > 0,
            self._precedes_disk_loss | self._may_be_unsent,
        )
        if shortfalls[is_undercharged & may_be_lost].sum() <= restored:
            is_undercharged &= ~may_be_lost
        self._report("P0", "without a sufficient exposure charge", is_undercharged)


def _find_last_disk_start(evidence: Evidence, site_index: int, history: SiteHistory) -> float:
    """Return when the site last started on an old or empty disk, or negative infinity."""
    start_times = [event.time for event in history.starts[1:]]
    if math.isfinite(evidence.max_silence):  # Without a fault schedule, any restart can be one.
        return max(start_times, default=-math.inf)
    if not (loss_times := evidence.disk_loss_times.get(site_index)):
        return -math.inf
    return min((time for time in start_times if time >= max(loss_times)), default=math.inf)
