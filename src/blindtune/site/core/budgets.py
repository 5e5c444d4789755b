"""A site's two privacy filters: the rho budget (P2) and the exposure budget (P0). No I/O."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from blindtune.metrics.catalog import count_effective_records, parse_metric
from blindtune.privacy.accounting import (
    check_score_ranges,
    convert_budget_to_units,
    convert_units_to_amount,
    count_rho_units,
)
from blindtune.privacy.exposure import MAX_EXPOSURE_BUDGET
from blindtune.protocol.costs import SURCHARGE_INDEX, compute_evaluation_costs
from blindtune.protocol.messages import NO_FLOATS, NO_IDS, SiteProfile, StudyTerms, Sync
from blindtune.protocol.plan_values import compute_usual_weights
from blindtune.protocol.roster import Roster
from blindtune.protocol.share_holder import RuleViolationError
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION, get_rungs, get_trial_ids
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.site.core.effects import SiteRules
from blindtune.site.ledger import entries
from blindtune.site.ledger.state import SCORED, LedgerState


class Spending(NamedTuple):
    """What a pair of budgets has spent."""

    rho: float
    exposure: float


def summarize_spending(profile: SiteProfile, ledger: LedgerState) -> dict[str, Spending]:
    """Return, by dataset, the spending of the budgets that it uses."""
    return {
        name: Spending(
            convert_units_to_amount(profile.sum_spending(ledger.rho_units, name)),
            convert_units_to_amount(profile.sum_spending(ledger.exposure_units, name)),
        )
        for name in profile.datasets
    }


class SiteBudgets:
    """Decides what the site can afford, and persists every charge."""

    def __init__(
        self,
        roster: Roster,
        site_index: int,
        rules: SiteRules,
        ledger: LedgerState,
        persist: Callable[[entries.LedgerEntry], None],
    ) -> None:
        self._roster = roster
        self._site_index = site_index
        self._profile = rules.profile
        if roster.sites[site_index].name in roster.non_splitting_sites:
            datasets = {
                name: replace(dataset, exposure_budget=0.0)
                for name, dataset in rules.profile.datasets.items()
            }
            self._profile = replace(rules.profile, named_datasets=datasets)
        self._datasets = self._profile.datasets
        self._ledger = ledger
        self._persist = persist
        self._study_costs: dict[tuple[int, bool], tuple[StudyTerms, FloatArray]] = {}
        self._reported_failure_rho: dict[str, float] = {}

    def create_profile(self) -> SiteProfile:
        """Return the profile for a `Hello`."""
        spent = {
            name: min(convert_units_to_amount(units), MAX_EXPOSURE_BUDGET)
            for name, units in self._ledger.exposure_units.items()
        }
        return replace(self._profile, spent_exposure=spent)

    def check_study(self, terms: StudyTerms) -> None:
        """Raise `InputError` unless the site's charges would cover the study's releases."""
        is_member = self._roster.get_dataset(terms.dataset).active_mask[self._site_index]
        if not is_member or terms.dataset not in self._datasets:
            raise InputError(f"this site does not serve dataset {terms.dataset!r}")
        budget = self._datasets[terms.dataset].budget
        if (noise := min(terms.total_noise + terms.reported_noise)) < budget.minimum_total_noise:
            raise InputError(
                f"total_noise = {noise:g} is below "
                f"minimum_total_noise = {budget.minimum_total_noise:g}"
            )
        if terms.record_cap and budget.validation_records < terms.record_cap:
            raise InputError(
                f"record_cap = {terms.record_cap} of an earlier release gives unequal weights "
                "within a group; create the study again, with warm_start"
            )
        if terms.metric and terms.score_range != parse_metric(terms.metric).score_range:
            raise InputError(
                f"score_range = {list(terms.score_range)} is not that of metric {terms.metric!r}"
            )
        metrics = (terms.metric, *terms.reported_metrics)
        check_score_ranges(terms.score_range, metrics)
        for metric in metrics:
            if not count_effective_records(metric, budget):
                raise InputError(f"metric {metric!r} needs positive_records and negative_records")

    def _compute_weight(self, terms: StudyTerms, is_former_roster: bool) -> float:
        """Return the site's weight or, for an earlier roster version, the highest of its groups."""
        dataset, sites = self._roster.get_dataset(terms.dataset), self._roster.sites
        weight = float(compute_usual_weights(terms, dataset)[self._site_index])
        listed_weights = dict(enumerate(terms.site_weights))
        for group in dataset.former_groups if is_former_roster else ():
            if any(sites[index].name == sites[self._site_index].name for index in group):
                weight = max(weight, min(listed_weights.get(index, 1.0) for index in group))
        return weight

    def _get_study_costs(self, terms: StudyTerms, is_former_roster: bool) -> FloatArray:
        key = terms.index, is_former_roster
        cached = self._study_costs.get(key)
        if cached is None or cached[0] is not terms:
            weight = self._compute_weight(terms, is_former_roster)
            # The log can have charges for a dataset that the policy no longer lists.
            listed = self._datasets.get(terms.dataset)
            costs = [
                compute_evaluation_costs(terms, dataset.budget, weight)
                for dataset in ([listed] if listed else self._datasets.values())
            ]
            cached = self._study_costs[key] = terms, np.max(costs, axis=0)
        return cached[1]

    def _compute_costs(
        self,
        studies: Sequence[StudyTerms],
        study_indices: IntArray,
        evaluation_ids: IntArray,
        is_confirmation: BoolArray,
    ) -> FloatArray:
        is_former = get_trial_ids(evaluation_ids) < self._roster.version * IDS_PER_ROSTER_VERSION
        keys, indices = np.unique(2 * study_indices + is_former, return_inverse=True)
        table = np.array(
            [self._get_study_costs(studies[key // 2], bool(key % 2)) for key in keys.tolist()]
        )
        surcharges = is_confirmation * table[indices, SURCHARGE_INDEX]
        costs: FloatArray = table[indices, get_rungs(evaluation_ids)] + surcharges
        return costs

    def charge_evaluations(self, rows: IntArray) -> BoolArray:
        """Charge those of the ledger's `rows` that the site can afford. Return which it may serve.

        Their studies must have passed `check_study`.
        """
        ledger, may_serve = self._ledger, np.zeros(len(rows), np.bool_)
        for name, indices in ledger.catalog.group_by_dataset(ledger.trials.study_indices[rows]):
            remaining_units = self._count_remaining_units(name)
            # Charges restored from the log bypass the filter, so they can exceed the budget.
            if remaining_units >= 0:
                selected = rows[indices]
                is_undercharged = self._select_undercharged(selected)
                if len(uncharged := selected[ledger.trials.cost[selected] == 0]):
                    self._charge_within_budget(uncharged, remaining_units)
                may_serve[indices] = (ledger.trials.cost[selected] > 0) & ~is_undercharged
        return may_serve

    def _count_remaining_units(self, dataset_name: str) -> int:
        budget_units = convert_budget_to_units(self._datasets[dataset_name].budget.rho_budget)
        return budget_units - self._profile.sum_spending(self._ledger.rho_units, dataset_name)

    def select_affordable_after_refunds(self, rows: IntArray) -> BoolArray:
        """Return which of `rows` the site could pay for if it freed all refundable charges."""
        ledger, is_affordable = self._ledger, np.zeros(len(rows), np.bool_)
        for name, indices in ledger.catalog.group_by_dataset(ledger.trials.study_indices[rows]):
            refunds = ledger.sum_refundable_units(np.arange(len(ledger.trials)))
            units = self._count_remaining_units(name) + self._profile.sum_spending(refunds, name)
            costs = self._compute_row_costs(rows[indices])
            is_affordable[indices] = costs <= convert_units_to_amount(max(units, 0))
        return is_affordable

    def _select_undercharged(self, rows: IntArray) -> BoolArray:
        """Return which rows have no score yet, and were charged for a higher record count."""
        paid = self._ledger.trials.cost[rows]
        is_selected: BoolArray = (paid > 0) & ~self._ledger.select_flag(rows, SCORED)
        if is_selected.any():
            is_selected[is_selected] = paid[is_selected] < self._compute_row_costs(
                rows[is_selected]
            )
        return is_selected

    def _compute_row_costs(self, rows: IntArray) -> FloatArray:
        ledger = self._ledger
        ids, study_indices = ledger.trials.evaluation_ids[rows], ledger.trials.study_indices[rows]
        is_confirmation = ledger.trials.is_confirmation[rows]
        return self._compute_costs(ledger.catalog.terms, study_indices, ids, is_confirmation)

    def _charge_within_budget(self, rows: IntArray, remaining_units: int) -> None:
        ids, costs = self._ledger.trials.evaluation_ids[rows], self._compute_row_costs(rows)
        is_affordable = _select_affordable(costs, remaining_units)
        if is_affordable.any():
            self._persist(entries.EvaluationsCharged(ids[is_affordable], costs[is_affordable]))

    def record_failures(self, evaluation_ids: IntArray) -> None:
        """Keep the charges of failed trainings permanently: a failure can depend on a record."""
        if len(evaluation_ids):
            self._persist(entries.TrainingsFailed(evaluation_ids))

    def charge_failed_attempt(
        self, study_index: int, evaluation_id: int, is_confirmation: bool
    ) -> None:
        """Keep the charge, or repeat it within the budget if a close has already freed it."""
        ledger, ids = self._ledger, np.array([evaluation_id])
        if ledger.trials.cost[ledger.trials.find_open_rows(ids)].any():
            self.record_failures(ids)
            return
        studies = ledger.catalog.terms
        costs = self._compute_costs(
            studies, np.array([study_index]), ids, np.array([is_confirmation])
        )
        name = studies[study_index].dataset
        if count_rho_units(costs) <= self._count_remaining_units(name):
            self._persist(entries.TrainingsFailed(NO_IDS, {name: float(costs[0])}))

    def collect_failure_rho(self) -> dict[str, float]:
        """Return `Decline.failure_rho`: those sums that the leader has not received."""
        amounts = {
            name: amount
            for name, units in self._ledger.failure_units.items()
            if (amount := convert_units_to_amount(units)) > self._reported_failure_rho.get(name, 0)
        }
        self._reported_failure_rho |= amounts
        return amounts

    def charge_exposure(self, dataset_name: str, rows: IntArray, charges: FloatArray) -> IntArray:
        """Raise the exposure charges of all `rows`, or else return the ids that are too costly."""
        if not len(rows):
            return NO_IDS
        trials, budget = self._ledger.trials, self._datasets[dataset_name].exposure_budget
        spent_units = self._profile.sum_spending(self._ledger.exposure_units, dataset_name)
        remaining_units = convert_budget_to_units(budget) - spent_units
        if remaining_units < 0 or charges.max() > budget:
            return trials.evaluation_ids[rows]
        is_raised = charges > trials.exposure[rows]
        rows, charges = rows[is_raised], charges[is_raised]
        ids, paid_units = trials.evaluation_ids[rows], count_rho_units(trials.exposure[rows])
        is_affordable = _select_affordable(charges, remaining_units + paid_units)
        if len(ids) and is_affordable.all():
            self._persist(entries.ExposureCharged(ids, charges))
        return ids[~is_affordable]

    def restore_charges(self, sync: Sync, studies: Sequence[StudyTerms]) -> None:
        """Persist the log's rho charges and locks, before the ledger applies the checked update."""
        ledger = self._ledger
        is_flagged = ledger.trials.is_confirmation
        known_ids = np.r_[sync.update.confirmation_ids, ledger.trials.evaluation_ids[is_flagged]]
        names = np.array([terms.dataset for terms in studies], object)[sync.charged_study_indices]
        restored = []
        for name in sorted(set(names)):
            is_selected = names == name
            ids, indices = sync.charged_ids[is_selected], sync.charged_study_indices[is_selected]
            try:
                costs = self._compute_costs(studies, indices, ids, np.isin(ids, known_ids))
            except InputError as error:
                raise RuleViolationError(f"a restored charge is invalid: {error}") from error
            if np.isnan(costs).any():
                raise RuleViolationError("a restored charge is for a rung that its study lacks")
            restored.append(entries.ChargesRestored(ids, costs, sync.locked_ids, name))
        for entry in restored or [entries.ChargesRestored(NO_IDS, NO_FLOATS, sync.locked_ids)]:
            self._persist(entry)

    def restore_sums(self, sync: Sync) -> None:
        """Persist the log's exposure and failure charges, once the ledger has the update."""
        self._reported_failure_rho, units = dict(sync.failure_rho), self._ledger.failure_units
        if missing := {
            name: amount
            for name, amount in sync.failure_rho.items()
            if amount > convert_units_to_amount(units[name])
        }:
            self._persist(entries.FailureChargesRestored(missing))
        if sync.exposure.spent:
            self._persist(entries.ExposureRestored(sync.exposure))


def _select_affordable(costs: FloatArray, remaining_units: int) -> BoolArray:
    """Return costs whose sum is within `remaining_units`, preferring the higher ones."""
    is_affordable = np.ones(len(costs), np.bool_)
    if count_rho_units(costs) > remaining_units:
        for cost in np.unique(costs)[::-1]:
            indices = np.flatnonzero(costs == cost)
            cost_units = count_rho_units(costs[indices[:1]])
            accepted_count = min(len(indices), max(remaining_units, 0) // cost_units)
            remaining_units -= accepted_count * cost_units
            is_affordable[indices[accepted_count:]] = False
    return is_affordable
