"""A site's spending according to the log, and its comparison with the ledger and the budgets."""

import itertools
from collections import Counter
from typing import NamedTuple

import numpy as np

from blindtune.audit.evidence import SiteEvidence
from blindtune.audit.log_rules import LogRules, describe_evaluation
from blindtune.audit.report import AuditReport, BudgetUse, Check, Finding, RecordError
from blindtune.privacy.accounting import convert_units_to_amount, count_rho_units
from blindtune.protocol.costs import SURCHARGE_INDEX, compute_evaluation_costs
from blindtune.protocol.messages import Plan, SiteProfile
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.plan_values import (
    compute_exposures,
    compute_usual_weights,
    compute_value_noise,
)
from blindtune.protocol.trial_table import get_rungs, group_indices_by_value
from blindtune.schema.arrays import FloatArray, IntArray

# The log sums exposure charges in floating point, and a ledger restores those sums.
_RELATIVE_TOLERANCE = 1e-9


class PlanCharges(NamedTuple):
    """What one plan costs the site. The arrays cover the evaluations whose cohort has it."""

    dataset: str
    evaluation_ids: IntArray
    costs: FloatArray
    exposures: FloatArray


def compute_plan_charges(
    plan: Plan, log: LogRules, site_index: int, profile: SiteProfile
) -> PlanCharges | None:
    """Return None if the site's current `profile` lacks the plan's dataset."""
    if plan.dataset not in profile.datasets:
        return None
    cohorts, rows = PlanCohorts(plan, log.roster), log.trials.find_rows(plan.evaluation_ids)
    study_indices, rungs = log.trials.study_indices[rows], get_rungs(plan.evaluation_ids)
    costs, exposures = np.zeros((2, len(rows)))
    for study_index, indices in group_indices_by_value(study_indices):
        terms, budget = log.catalog.terms[study_index], profile.datasets[plan.dataset].budget
        weight = float(compute_usual_weights(terms, cohorts.dataset)[site_index])
        table = compute_evaluation_costs(terms, budget, weight)
        surcharges = log.trials.is_confirmation[rows[indices]] * table[SURCHARGE_INDEX]
        costs[indices] = table[rungs[indices]] + surcharges
    if plan.split_members:
        exposures = compute_exposures(plan, compute_value_noise(plan, log.catalog, study_indices))
        exposures *= cohorts.split_members[:, site_index]
    is_member = cohorts.select_evaluations(site_index)
    return PlanCharges(
        plan.dataset, plan.evaluation_ids[is_member], costs[is_member], exposures[is_member]
    )


class LogSpending:
    """Sums, by dataset, the charges of the committed rounds that have the site's scores."""

    def __init__(self, evidence: SiteEvidence) -> None:
        self._evidence = evidence
        self._rho_units: Counter[str] = Counter()
        self._exposure_units: Counter[str] = Counter()

    def add_contribution(self, log_index: int, charges: PlanCharges) -> None:
        """Raise `RecordError` if the ledger lacks one of the charges."""
        evidence, ids = self._evidence, charges.evaluation_ids.tolist()
        self._rho_units[charges.dataset] += count_rho_units(charges.costs)
        self._exposure_units[charges.dataset] += count_rho_units(charges.exposures)
        # A copy of the ledger that is older than the log lacks the later charges.
        if log_index > evidence.state.position.index:
            return
        # A difference of key views would iterate over every charge of the ledger.
        for evaluation_id in itertools.filterfalse(evidence.costs.__contains__, ids):
            name = describe_evaluation(evaluation_id)
            raise RecordError("P2", f"the site contributed to {name} without a charge")
        for index in np.flatnonzero(charges.exposures).tolist():
            if evidence.exposures.get(ids[index], 0) < charges.exposures[index]:
                name = describe_evaluation(ids[index])
                raise RecordError(
                    "P0", f"{name} split the site's group without its exposure charge"
                )

    def verify_budgets(self, profiles: list[SiteProfile], report: AuditReport) -> None:
        """Check each budget of the last of `profiles`, at the largest value that any gives it."""
        evidence, state = self._evidence, self._evidence.state
        report.ledger_rho = convert_units_to_amount(state.spent_units)
        report.log_rho = convert_units_to_amount(self._rho_units.total())
        if not profiles:
            return
        profile = profiles[-1]
        for name in profile.datasets:
            ledger_rho, log_rho, ledger_exposure, log_exposure = (
                convert_units_to_amount(profile.sum_spending(units, name))
                for units in (
                    state.rho_units,
                    self._rho_units,
                    state.exposure_units,
                    self._exposure_units,
                )
            )
            limits = [item.datasets[name] for item in profiles if name in item.datasets]
            rho_budget = max(item.budget.rho_budget for item in limits)
            exposure_budget = max(item.exposure_budget for item in limits)
            report.rho[name] = BudgetUse(ledger_rho, log_rho, rho_budget)
            report.exposure[name] = BudgetUse(ledger_exposure, log_exposure, exposure_budget)
            peak_units = max(
                (profile.sum_spending(units, name) for units in evidence.rho_history), default=0
            )
            peak = BudgetUse(convert_units_to_amount(peak_units), log_rho, rho_budget)
            report.findings += _find_excess("P2", f"rho for dataset {name!r}", peak, 0)
            report.findings += _find_excess(
                "P0", f"exposure for dataset {name!r}", report.exposure[name], _RELATIVE_TOLERANCE
            )


def _find_excess(check: Check, unit: str, use: BudgetUse, tolerance: float) -> list[Finding]:
    limit = f"above the budget of {use.budget:.6g}"
    return [
        Finding(check, None, None, f"the {source} charges {amount:.6g} of {unit}, {limit}")
        for source, amount in (("ledger", use.ledger), ("log", use.log))
        if amount > use.budget * (1 + tolerance)
    ]
