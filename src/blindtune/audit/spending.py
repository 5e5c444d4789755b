"""A site's spending according to the log, and its comparison with the ledger and the budgets."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterable, Iterator
from operator import itemgetter
from typing import NamedTuple

import numpy as np

from blindtune.audit.evidence import Balance, SiteEvidence
from blindtune.audit.log_rules import LogRules, describe_evaluation
from blindtune.audit.report import AuditReport, BudgetUse, Check, Finding
from blindtune.privacy.accounting import convert_units_to_amount, count_rho_units
from blindtune.protocol.costs import SURCHARGE_INDEX, compute_evaluation_costs
from blindtune.protocol.messages import DatasetProfile, Plan, SiteProfile
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.plan_values import (
    PlanValues,
    compute_exposures,
    compute_usual_weights,
    compute_value_noise,
)
from blindtune.protocol.trial_table import get_rungs, group_indices_by_value
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

# The log sums charges in floating point, and a ledger restores those sums.
_RELATIVE_TOLERANCE = 1e-9
_UNITS: dict[Check, str] = {"P2": "rho", "P0": "exposure"}


class PlanCharges(NamedTuple):
    """What one plan costs the site. The arrays cover the evaluations whose cohort has it."""

    log_index: int
    round_id: int
    dataset: str
    evaluation_ids: IntArray
    costs: FloatArray
    exposures: FloatArray
    distrusts: BoolArray

    def select_evaluations(self, evaluation_ids: IntArray) -> "PlanCharges":
        """Return the charges of those of `evaluation_ids` that the site is a member of."""
        is_kept = np.isin(self.evaluation_ids, evaluation_ids)
        return self._replace(
            evaluation_ids=self.evaluation_ids[is_kept],
            costs=self.costs[is_kept],
            exposures=self.exposures[is_kept],
            distrusts=self.distrusts[is_kept],
        )


def compute_plan_charges(
    log_index: int, plan: Plan, log: LogRules, site_index: int, profile: SiteProfile
) -> PlanCharges | None:
    """Return None if the site's current `profile` lacks the plan's dataset."""
    if plan.dataset not in profile.datasets:
        return None
    cohorts, rows = PlanCohorts(plan, log.roster), log.trials.find_rows(plan.evaluation_ids)
    study_indices, rungs = log.trials.study_indices[rows], get_rungs(plan.evaluation_ids)
    costs, exposures = np.zeros((2, len(rows)))
    dataset, distrusts = profile.datasets[plan.dataset], np.zeros(len(rows), np.bool_)
    for study_index, indices in group_indices_by_value(study_indices):
        terms = log.catalog.terms[study_index]
        distrusts[indices] = is_untrusted = dataset.distrusts_study(terms)
        weight = float(compute_usual_weights(terms, cohorts.dataset)[site_index])
        table = compute_evaluation_costs(terms, dataset.budget, weight, is_untrusted)
        surcharges = log.trials.is_confirmation[rows[indices]] * table[SURCHARGE_INDEX]
        costs[indices] = table[rungs[indices]] + surcharges
    if plan.split_members:
        exposures = compute_exposures(plan, compute_value_noise(plan, log.catalog, study_indices))
        exposures *= cohorts.split_members[:, site_index]
    if distrusts.any():
        values, sites = (
            PlanValues(plan, cohorts, log.catalog, study_indices),
            slice(site_index, site_index + 1),
        )
        exposures[distrusts] = values.compute_untrusted_exposures(sites)[distrusts, 0]
    is_member = cohorts.select_evaluations(site_index)
    return PlanCharges(
        log_index,
        plan.round_id,
        plan.dataset,
        plan.evaluation_ids[is_member],
        costs[is_member],
        exposures[is_member],
        distrusts[is_member],
    )


class _Contribution(NamedTuple):
    """A committed round with the site's scores. `units` is by the check of each budget."""

    plan_index: int
    commit_index: int
    dataset: str
    units: dict[Check, int]


class LogSpending:
    """Sums, by dataset, the charges of the committed rounds that have the site's scores.

    Attributes:
        declarations: Every profile that the site declared, after its log index.
    """

    def __init__(self, evidence: SiteEvidence, report: AuditReport) -> None:
        self._evidence = evidence
        self._report = report
        self.declarations: list[tuple[int, SiteProfile]] = []
        self._contributions: list[_Contribution] = []
        self._restored_datasets: set[str] = set()
        self._failed_checks: set[Check] = set()

    def find_profile(self, log_index: int) -> SiteProfile | None:
        """Return the profile that was in force at `log_index`."""
        count = bisect.bisect_right(self.declarations, log_index, key=itemgetter(0))
        return self.declarations[count - 1][1] if count else None

    def add_contribution(self, log_index: int, charges: PlanCharges) -> None:
        """Report the first charge of each kind that the ledger lacks."""
        evidence, ids = self._evidence, charges.evaluation_ids.tolist()
        rho, exposure = map(count_rho_units, (charges.costs, charges.exposures))
        self._contributions.append(
            _Contribution(
                charges.log_index, log_index, charges.dataset, {"P2": rho, "P0": exposure}
            )
        )
        accepted = evidence.plans.get(charges.round_id)
        if not (accepted and accepted.has_submitted):
            # An old or empty ledger has restored only the sums of such charges.
            self._restored_datasets.add(charges.dataset)
            return
        # A difference of key views would iterate over every charge of the ledger.
        for evaluation_id in itertools.filterfalse(evidence.costs.__contains__, ids):
            name = describe_evaluation(evaluation_id)
            self._report_once("P2", log_index, f"the site contributed to {name} without a charge")
        for index in np.flatnonzero(charges.exposures).tolist():
            if evidence.exposures.get(ids[index], 0) < charges.exposures[index]:
                name = describe_evaluation(ids[index])
                message = f"{name} split the site's group without its exposure charge"
                if charges.distrusts[index]:
                    message = f"{name} scored an untrusted model without its exposure charge"
                self._report_once("P0", log_index, message)

    def _report_once(self, check: Check, log_index: int, message: str) -> None:
        if check not in self._failed_checks:
            self._failed_checks.add(check)
            self._report.findings.append(Finding(check, log_index, log_index, message))

    def _get_ledger_units(self, check: Check) -> Counter[str]:
        state = self._evidence.state
        return state.rho_units if check == "P2" else state.exposure_units

    def _sum_contributions(self, check: Check, last_index: int) -> Counter[str]:
        units: Counter[str] = Counter()
        for item in self._contributions:
            units[item.dataset] += item.units[check] * (item.commit_index <= last_index)
        return units

    def _iterate_log_balances(self, check: Check) -> Iterator[Balance]:
        units: Counter[str] = Counter()
        for item in sorted(self._contributions, key=itemgetter(0)):
            if item.units[check]:
                units[item.dataset] += item.units[check]
                yield Balance(item.plan_index, item.dataset, units)

    def verify_budgets(self, last_index: int) -> None:
        """Check each charge up to the record `last_index` against the budget of its time."""
        evidence, findings = self._evidence, self._report.findings
        for check, unit in _UNITS.items():
            history = evidence.rho_history if check == "P2" else evidence.exposure_history
            balances = (balance for balance in history if balance.log_index <= last_index)
            findings += self._find_excess(check, "ledger", balances)
            findings += self._find_excess(check, "log", self._iterate_log_balances(check))
            due_units = self._sum_contributions(check, evidence.state.position.index)
            for name in sorted(self._restored_datasets):
                charged = convert_units_to_amount(self._get_ledger_units(check)[name])
                if _exceeds(due := convert_units_to_amount(due_units[name]), charged):
                    message = (
                        f"the site contributed {due:.6g} of {unit} for dataset {name!r}, "
                        f"but the ledger charges only {charged:.6g}"
                    )
                    findings.append(Finding(check, None, None, message))

    def _find_excess(self, check: Check, source: str, balances: Iterable[Balance]) -> list[Finding]:
        messages = {}
        for log_index, name, units in balances:
            if (profile := self.find_profile(log_index)) and name in profile.datasets:
                amount = convert_units_to_amount(profile.sum_spending(units, name))
                if _exceeds(amount, budget := _get_budget(check, profile.datasets[name])):
                    messages[name] = (
                        f"the {source} charges {amount:.6g} of {_UNITS[check]} for dataset "
                        f"{name!r}, above the budget of {budget:.6g}"
                    )
        return [Finding(check, None, None, message) for message in messages.values()]

    def summarize_budgets(self, profile: SiteProfile | None) -> None:
        """Report the use of the budgets of `profile`, or else of the last declared one."""
        report = self._report
        profile = profile or self.find_profile(report.record_count) or SiteProfile(None, 0)
        log_units = {check: self._sum_contributions(check, report.record_count) for check in _UNITS}
        report.ledger_rho = convert_units_to_amount(self._evidence.state.spent_units)
        report.log_rho = convert_units_to_amount(log_units["P2"].total())
        for check, (name, dataset) in itertools.product(_UNITS, profile.datasets.items()):
            ledger_amount, log_amount = (
                convert_units_to_amount(profile.sum_spending(units, name))
                for units in (self._get_ledger_units(check), log_units[check])
            )
            use = BudgetUse(ledger_amount, log_amount, _get_budget(check, dataset))
            (report.rho if check == "P2" else report.exposure)[name] = use
            if _exceeds(use.ledger, use.budget):
                report.notes.append(
                    f"dataset {name!r} has spent more {_UNITS[check]} than its current budget, "
                    "so the site accepts no further charge"
                )


def _get_budget(check: Check, dataset: DatasetProfile) -> float:
    return dataset.budget.rho_budget if check == "P2" else dataset.exposure_budget


def _exceeds(amount: float, limit: float) -> bool:
    return amount > limit * (1 + _RELATIVE_TOLERANCE)
