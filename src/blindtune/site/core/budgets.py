"""A site's two privacy filters: the rho budget (P2) and the exposure budget (P0). No I/O."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from blindtune.metrics.blocks import BLOCK_COUNT, check_block_metric
from blindtune.metrics.catalog import count_effective_records, parse_metric
from blindtune.metrics.measurements import OWN_SCORE_NAME
from blindtune.privacy.accounting import (
    check_score_ranges,
    convert_budget_to_units,
    convert_units_to_amount,
    count_rho_units,
)
from blindtune.privacy.exposure import (
    MAX_EXPOSURE_BUDGET,
    UNTRUSTED_MODEL_FACTOR,
    UNTRUSTED_MODEL_RESERVE,
)
from blindtune.protocol.costs import SURCHARGE_INDEX, compute_evaluation_costs, limit_weight
from blindtune.protocol.messages import NO_IDS, Plan, SiteProfile, SpendingReport, StudyTerms, Sync
from blindtune.protocol.noise_floor import check_noise_floor
from blindtune.protocol.plan_values import compute_usual_weights
from blindtune.protocol.rho_accounts import (
    MAX_ACCOUNT_COUNT,
    MIN_SESSION_ACCOUNT,
    find_higher_accounts,
)
from blindtune.protocol.roster import Roster
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.site.core.effects import SiteRules
from blindtune.site.core.study_shares import ShareLimits, list_distinct_indices
from blindtune.site.ledger import entries
from blindtune.site.ledger.state import LOCKED, RETRIED, LedgerState

_RHO_ROUNDING_MARGIN = 1e-3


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
        session_account: int = MIN_SESSION_ACCOUNT,
    ) -> None:
        self._roster = roster
        self._site_index = site_index
        self._profile = rules.profile
        self._add_versions = rules.add_versions
        if roster.sites[site_index].name in roster.non_splitting_sites:
            datasets = {
                name: replace(dataset, exposure_budget=0.0)
                for name, dataset in rules.profile.datasets.items()
            }
            self._profile = replace(rules.profile, named_datasets=datasets)
        self._datasets = self._profile.datasets
        self._ledger = ledger
        self._persist = persist
        self.shares = ShareLimits(ledger, self._datasets, persist)
        self._study_costs: dict[int, tuple[StudyTerms, FloatArray]] = {}
        accounts = set[int]().union(*ledger.accounts.values())
        is_full = len(accounts) >= MAX_ACCOUNT_COUNT // 2 and max(accounts) >= MIN_SESSION_ACCOUNT
        self._account = max(accounts) if is_full else session_account
        self._unreported_accounts: dict[str, dict[int, float]] = {}
        self._unreported_ids = NO_IDS
        self._unreported_paid_rho: dict[int, float] = {}
        self._unreported_study_indices: set[int] = set()
        self._reported_study_rho: dict[int, float] = {}
        self._limited_study_indices: set[int] = set()
        self._late_failure_ids: set[int] = set()

    def create_profile(self) -> SiteProfile:
        """Return the profile for a `Hello`."""
        spent = {
            name: min(convert_units_to_amount(units), MAX_EXPOSURE_BUDGET)
            for name, units in self._ledger.exposure_units.items()
        }
        datasets = {
            name: self._add_versions(name, dataset)
            for name, dataset in self._profile.named_datasets.items()
        }
        return replace(self._profile, named_datasets=datasets, spent_exposure=spent)

    def check_study(self, terms: StudyTerms) -> None:
        """Raise `InputError` unless the site's charges would cover the study's releases."""
        is_member = self._roster.get_dataset(terms.dataset).active_mask[self._site_index]
        if not is_member or terms.dataset not in self._datasets:
            raise InputError(f"this site does not serve dataset {terms.dataset!r}")
        budget = self._datasets[terms.dataset].budget
        check_noise_floor(terms, budget.minimum_total_noise)
        if terms.record_cap and budget.validation_records < terms.record_cap:
            raise InputError(
                f"record_cap = {terms.record_cap} of an earlier release gives unequal weights "
                "within a group; create the study again, with warm_start"
            )
        if terms.metric and terms.score_range != parse_metric(terms.metric).score_range:
            raise InputError(
                f"score_range = {list(terms.score_range)} is not that of metric {terms.metric!r}"
            )
        if terms.metric and terms.maximize != parse_metric(terms.metric).maximize:
            raise InputError(f"maximize = {terms.maximize} is not that of metric {terms.metric!r}")
        metrics = terms.released_metrics
        check_score_ranges(terms.score_range, metrics)
        for metric in metrics:
            if not count_effective_records(metric, budget):
                raise InputError(f"metric {metric!r} needs positive_records and negative_records")
            if self._distrusts_study(terms):
                check_block_metric(metric or OWN_SCORE_NAME, budget)

    def _distrusts_study(self, terms: StudyTerms) -> bool:
        dataset = self._datasets.get(terms.dataset)
        return dataset is not None and dataset.distrusts_study(terms)

    def select_untrusted(self, rows: IntArray) -> BoolArray:
        """Return whether each of `rows` has a shared model that the site does not trust."""
        catalog, study_indices = self._ledger.catalog, self._ledger.trials.study_indices[rows]
        is_selected = catalog.has_shared_models[study_indices]
        for index in np.flatnonzero(is_selected).tolist():
            is_selected[index] = self._distrusts_study(catalog.terms[int(study_indices[index])])
        return is_selected

    def can_afford_untrusted(self, row: int, accepted_rows: IntArray = NO_IDS) -> bool:
        """Return whether `charge_exposure` could pay for `row` and the untrusted `accepted_rows`.

        Otherwise the site would report a result, and then abort a round by abstaining.
        """
        trials, catalog = self._ledger.trials, self._ledger.catalog
        name, charge = catalog.terms[int(trials.study_indices[row])].dataset, 0.0
        rows = np.append(accepted_rows, row)
        # Rho is `(weight / total_noise)**2 / (2 * BLOCK_COUNT**2)`, plus a margin for rounding.
        rho = self._compute_row_costs(rows) * (1 - _RHO_ROUNDING_MARGIN)
        charges = UNTRUSTED_MODEL_FACTOR * 2 * BLOCK_COUNT**2 * rho - trials.exposure[rows]
        for other_name, indices in catalog.group_by_dataset(trials.study_indices[rows]):
            if self._datasets[other_name].budget_name == self._datasets[name].budget_name:
                charge += charges[indices].clip(0).sum()
        units = self._count_exposure_units(name, UNTRUSTED_MODEL_RESERVE)
        return bool(charge <= convert_units_to_amount(units))

    def _count_exposure_units(self, dataset_name: str, reserved_fraction: float = 0) -> int:
        budget = self._datasets[dataset_name].exposure_budget * (1 - reserved_fraction)
        spent_units = self._profile.sum_spending(self._ledger.exposure_units, dataset_name)
        return convert_budget_to_units(budget) - spent_units

    def select_overweighted(self, plan: Plan, study_indices: IntArray) -> BoolArray:
        """Return whether `plan` gives the site a higher weight in each study than it pays for."""
        if (dataset := self._datasets.get(plan.dataset)) is None:
            return np.ones(len(study_indices), np.bool_)
        catalog, excessive_indices = self._ledger.catalog, []
        planned_terms = catalog.apply_weights(plan).terms
        for index in list_distinct_indices(study_indices).tolist():
            if (terms := catalog.terms[index]).weight_cap or index in plan.site_weights:
                paid_weight = limit_weight(terms, dataset.budget, self._compute_weight(terms))
                if self._compute_weight(planned_terms[index]) > paid_weight:
                    excessive_indices.append(index)
        return _select_studies(study_indices, excessive_indices)

    def _compute_weight(self, terms: StudyTerms) -> float:
        dataset = self._roster.get_dataset(terms.dataset)
        return float(compute_usual_weights(terms, dataset)[self._site_index])

    def _get_study_costs(self, study_index: int) -> FloatArray:
        """Return `compute_evaluation_costs`, or zeros for a study that the site cannot price."""
        terms, cached = self._ledger.catalog.terms[study_index], self._study_costs.get(study_index)
        if terms.dataset not in self._datasets:
            return np.zeros(SURCHARGE_INDEX + 1)
        if cached is None or cached[0] is not terms:
            budget = self._datasets[terms.dataset].budget
            try:
                weight, is_untrusted = self._compute_weight(terms), self._distrusts_study(terms)
                costs = compute_evaluation_costs(terms, budget, weight, is_untrusted)
            except InputError:  # `check_study` declines a study with an unknown dataset or metric.
                costs = np.zeros(SURCHARGE_INDEX + 1)
            cached = self._study_costs[study_index] = terms, costs
        return cached[1]

    def _compute_costs(
        self, study_indices: IntArray, evaluation_ids: IntArray, is_confirmation: BoolArray
    ) -> FloatArray:
        keys = list_distinct_indices(study_indices)
        indices = keys.searchsorted(study_indices)
        table = np.array([self._get_study_costs(key) for key in keys.tolist()])
        table = table.reshape(-1, SURCHARGE_INDEX + 1)
        surcharges = is_confirmation * table[indices, SURCHARGE_INDEX]
        costs: FloatArray = table[indices, get_rungs(evaluation_ids)] + surcharges
        return costs

    def _compute_row_costs(self, rows: IntArray) -> FloatArray:
        trials = self._ledger.trials
        ids, is_confirmation = trials.evaluation_ids[rows], trials.is_confirmation[rows]
        return self._compute_costs(trials.study_indices[rows], ids, is_confirmation)

    def charge_evaluations(self, rows: IntArray, notices: list[str]) -> BoolArray:
        """Charge those of the ledger's `rows` that the site can afford. Return which it may serve.

        Their studies must have passed `check_study`. A charge from before a change of the record
        counts follows that change, but never falls below its permanent part.
        """
        ledger, trials = self._ledger, self._ledger.trials
        share_units = self.shares.count_remaining_units(rows, after_refunds=False)
        paid, may_serve = trials.cost[rows], ~self._select_overspent(rows, share_units)
        costs = np.maximum(self._compute_row_costs(rows), ledger.compute_paid_costs(rows))
        increases = np.maximum(costs - paid, 0)
        study_indices = trials.study_indices[rows]
        totals = np.bincount(study_indices, increases)
        for index, units in share_units.items():
            if totals[index] > convert_units_to_amount(units):
                is_selected = study_indices == index
                may_serve[is_selected] &= _select_affordable(increases[is_selected], units)
                notices += self._describe_reached_share(index)
        for name, indices in ledger.catalog.group_by_dataset(study_indices):
            indices, units = indices[may_serve[indices]], self._count_remaining_units(name)
            may_serve[indices] = _select_affordable(increases[indices], units)
            # The next dataset can share this budget, so it must see these charges.
            if len(indices := indices[(may_serve & (costs != paid))[indices]]):
                ids = trials.evaluation_ids[rows[indices]]
                self._persist(entries.EvaluationsCharged(ids, costs[indices]))
        return may_serve

    def _describe_reached_share(self, study_index: int) -> list[str]:
        if study_index in self._limited_study_indices:
            return []
        self._limited_study_indices.add(study_index)
        name = self._ledger.catalog.terms[study_index].name
        return [f"declined evaluations of study {name!r} that exceed its budget_fraction"]

    def is_overspent(self, dataset_name: str) -> bool:
        """Charges restored from the log bypass the filter, so they can exceed the budget."""
        return self._count_remaining_units(dataset_name) < 0

    def select_overspent(self, rows: IntArray) -> BoolArray:
        """Return for which of `rows` the charges exceed the budget or the study's share."""
        share_units = self.shares.count_remaining_units(rows, after_refunds=False)
        return self._select_overspent(rows, share_units)

    def _select_overspent(self, rows: IntArray, share_units: dict[int, int]) -> BoolArray:
        study_indices = self._ledger.trials.study_indices[rows]
        spent_indices = [index for index, units in share_units.items() if units < 0]
        is_selected = _select_studies(study_indices, spent_indices)
        for name, indices in self._ledger.catalog.group_by_dataset(study_indices):
            is_selected[indices] |= self.is_overspent(name)
        return is_selected

    def _count_remaining_units(self, dataset_name: str) -> int:
        budget_units = convert_budget_to_units(self._datasets[dataset_name].budget.rho_budget)
        return budget_units - self._profile.sum_spending(self._ledger.rho_units, dataset_name)

    def select_affordable_after_refunds(self, rows: IntArray) -> BoolArray:
        """Return which of `rows` the site could pay for if it freed all refundable charges."""
        ledger, is_affordable = self._ledger, np.zeros(len(rows), np.bool_)
        if not len(rows):
            return is_affordable
        study_indices, costs = ledger.trials.study_indices[rows], self._compute_row_costs(rows)
        for name, indices in ledger.catalog.group_by_dataset(study_indices):
            refunds = ledger.sum_refundable_units(np.arange(len(ledger.trials)))
            units = self._count_remaining_units(name) + self._profile.sum_spending(refunds, name)
            is_affordable[indices] = costs[indices] <= convert_units_to_amount(max(units, 0))
        for index, units in self.shares.count_remaining_units(rows, after_refunds=True).items():
            is_affordable &= (study_indices != index) | (costs <= convert_units_to_amount(units))
        return is_affordable

    def record_failures(self, evaluation_ids: IntArray, *, may_retry: bool = False) -> None:
        """Keep the charges of failed trainings permanently: a failure can depend on a record."""
        if len(evaluation_ids):
            self._persist(
                entries.TrainingsFailed(evaluation_ids, account=self._account, may_retry=may_retry)
            )
            self._queue_report(evaluation_ids)
            # The log cannot attribute an evaluation that closes before this report arrives.
            trials = self._ledger.trials
            indices = trials.study_indices[trials.find_open_rows(evaluation_ids)].tolist()
            self._unreported_study_indices |= self._ledger.study_rho.keys() & indices

    def charge_late_failures(self, evaluation_ids: IntArray) -> None:
        """Charge the failures of released evaluations, unless their first attempt has paid."""
        trials = self._ledger.trials
        rows = trials.find_open_rows(evaluation_ids)
        for row in rows[trials.cost[rows] == 0].tolist():
            if (evaluation_id := int(trials.evaluation_ids[row])) not in self._late_failure_ids:
                is_confirmation = bool(trials.is_confirmation[row])
                self.charge_failed_attempt(
                    int(trials.study_indices[row]), evaluation_id, is_confirmation
                )
        self._late_failure_ids.difference_update(evaluation_ids.tolist())

    def charge_failed_attempt(
        self, study_index: int, evaluation_id: int, is_confirmation: bool
    ) -> None:
        """Keep the charge, or repeat it within the budget if a close has already freed it."""
        ledger, ids = self._ledger, np.array([evaluation_id])
        if ledger.trials.cost[ledger.trials.find_open_rows(ids)].any():
            self.record_failures(ids, may_retry=True)
            return
        costs = self._compute_costs(np.array([study_index]), ids, np.array([is_confirmation]))
        name = ledger.catalog.terms[study_index].dataset
        if count_rho_units(costs) <= self._count_remaining_units(name):
            self._persist(
                entries.TrainingsFailed(NO_IDS, {name: float(costs[0])}, self._account, study_index)
            )
            self._queue_report(NO_IDS)
            self._unreported_study_indices.add(study_index)
            self._late_failure_ids.add(evaluation_id)

    def select_affordable_failures(self, evaluation_ids: IntArray) -> BoolArray:
        """Return which of these uncharged trainings of unfinished trials may all fail together."""
        ledger, is_affordable = self._ledger, np.ones(len(evaluation_ids), np.bool_)
        rows = ledger.trials.find_trial_rows(evaluation_ids)
        study_indices = ledger.trials.study_indices[rows]
        is_confirmation = ledger.trials.is_confirmation[rows]
        costs = self._compute_costs(study_indices, evaluation_ids, is_confirmation)
        for index, units in self.shares.count_remaining_units(rows, after_refunds=False).items():
            is_selected = study_indices == index
            is_affordable[is_selected] = _select_affordable(costs[is_selected], units)
        claimed_units: dict[str, int] = {}
        for name, indices in ledger.catalog.group_by_dataset(study_indices):
            units = self._count_remaining_units(name)
            units -= self._profile.sum_spending(claimed_units, name)
            indices = indices[is_affordable[indices]]
            is_affordable[indices] = _select_affordable(costs[indices], units)
            claimed_units[name] = count_rho_units((costs * is_affordable)[indices])
        return is_affordable

    def record_failed_retry(self, evaluation_id: int) -> None:
        """Forbid a further attempt. The first failure has kept the charge."""
        ledger = self._ledger
        rows = ledger.trials.find_open_rows(np.array([evaluation_id]))
        self.record_failures(ledger.trials.evaluation_ids[rows[ledger.select_flag(rows, RETRIED)]])

    def charge_retry(self, evaluation_id: int) -> bool:
        """Charge an open evaluation again, for one more attempt. Return False if it cannot be."""
        ledger, ids = self._ledger, np.array([evaluation_id])
        rows = ledger.trials.find_open_rows(ids)
        if not ledger.select_flag(rows, RETRIED).any() or ledger.select_flag(rows, LOCKED).any():
            return False
        study_index = int(ledger.trials.study_indices[rows[0]])
        costs = self._compute_row_costs(rows)
        name = ledger.catalog.terms[study_index].dataset
        share_units = self.shares.count_remaining_units(rows, after_refunds=False, has_margin=False)
        if count_rho_units(costs) > min([self._count_remaining_units(name), *share_units.values()]):
            return False
        self._persist(
            entries.TrainingsFailed(
                ids, {name: float(costs[0])}, self._account, study_index, may_retry=True
            )
        )
        self._queue_report(NO_IDS)
        self._unreported_study_indices.add(study_index)
        return True

    def get_accounts(self) -> dict[str, dict[int, float]]:
        return {
            name: {key: convert_units_to_amount(units) for key, units in accounts.items()}
            for name, accounts in self._ledger.accounts.items()
        }

    def _queue_report(self, charged_ids: IntArray) -> None:
        """The session's account has grown. The log adds the charges of plans by itself."""
        self._unreported_ids = np.union1d(self._unreported_ids, charged_ids)
        for name, accounts in self._ledger.accounts.items():
            if amount := convert_units_to_amount(accounts[self._account]):
                self._unreported_accounts.setdefault(name, {})[self._account] = amount

    def collect_spending_report(self) -> SpendingReport | None:
        """Return the charges that the leader has not been sent, if there are any."""
        indices, self._unreported_study_indices = sorted(self._unreported_study_indices), set()
        study_rho = {index: self._ledger.study_rho[index] for index in indices}
        self._reported_study_rho |= study_rho
        study_rho |= (final_rho := self._collect_final_study_rho())
        paid_rho, self._unreported_paid_rho = self._unreported_paid_rho, {}
        accounts, self._unreported_accounts = self._unreported_accounts, {}
        ids, self._unreported_ids = self._unreported_ids, NO_IDS
        has_charges = accounts or paid_rho or len(ids) or final_rho
        return SpendingReport(accounts, ids, study_rho, paid_rho) if has_charges else None

    def _collect_final_study_rho(self) -> dict[int, float]:
        """Return the reported sums that have grown, once their studies have no unfinished trial.

        A report can cross a plan. The log keeps the higher sum, and each lacks the other's part.
        """
        if not (reported := self._reported_study_rho):
            return {}
        open_indices = list_distinct_indices(self._ledger.trials.study_indices).tolist()
        previous = {index: reported.pop(index) for index in reported.keys() - open_indices}
        current = self._ledger.study_rho
        return {
            index: current[index] for index, rho in previous.items() if current.get(index, 0) > rho
        }

    def charge_exposure(self, dataset_name: str, rows: IntArray, charges: FloatArray) -> IntArray:
        """Raise the exposure charges of all `rows`, or else return the ids that are too costly."""
        if not len(rows):
            return NO_IDS
        trials, budget = self._ledger.trials, self._datasets[dataset_name].exposure_budget
        remaining_units = self._count_exposure_units(dataset_name)
        if remaining_units < 0 or charges.max() > budget:
            return trials.evaluation_ids[rows]
        is_raised = charges > trials.exposure[rows]
        rows, charges = rows[is_raised], charges[is_raised]
        ids, paid_units = trials.evaluation_ids[rows], count_rho_units(trials.exposure[rows])
        is_affordable = _select_affordable(charges, remaining_units + paid_units)
        if (is_untrusted := self.select_untrusted(rows)).any():
            units = self._count_exposure_units(dataset_name, UNTRUSTED_MODEL_RESERVE)
            units += count_rho_units(trials.exposure[rows[is_untrusted]])
            is_affordable[is_untrusted] &= _select_affordable(charges[is_untrusted], units)
        if len(ids) and is_affordable.all():
            self._persist(entries.ExposureCharged(ids, charges))
        return ids[~is_affordable]

    def restore_charges(self, sync: Sync) -> None:
        """Persist the charges that only the log has, and queue those that only the ledger has.

        The ledger must have the update of `sync`.
        """
        trials = self._ledger.trials
        paid_ids = np.fromiter(sync.paid_rho, np.int64)
        missing = find_higher_accounts(sync.rho_accounts, self.get_accounts())
        logged_costs = np.zeros(len(trials))
        logged_costs[trials.find_rows(paid_ids)] = list(sync.paid_rho.values())
        charged_rows = trials.find_rows(sync.charged_ids)
        np.maximum.at(logged_costs, charged_rows, self._compute_row_costs(charged_rows))
        ids = np.union1d(sync.charged_ids, paid_ids)
        self._persist(entries.AccountsRestored(missing, ids, logged_costs[trials.find_rows(ids)]))
        self._unreported_accounts = find_higher_accounts(self.get_accounts(), sync.rho_accounts)
        study_indices = self._ledger.study_rho if self._unreported_accounts else ()
        self._unreported_study_indices = set(study_indices)
        self._queue_paid_evaluations(logged_costs)
        self.shares.replace_shares(sync.shares)
        if sync.exposure.spent:
            self._persist(entries.ExposureRestored(sync.exposure))

    def _queue_paid_evaluations(self, logged_costs: FloatArray) -> None:
        """Report each permanent charge above its row of `logged_costs`, so no plan repeats it."""
        paid_costs = self._ledger.compute_paid_costs(np.arange(len(logged_costs)))
        rows = np.flatnonzero(paid_costs > logged_costs)
        ids, paid_costs = self._ledger.trials.evaluation_ids[rows], paid_costs[rows]
        is_repriced = paid_costs != self._compute_row_costs(rows)
        self._unreported_ids = ids[~is_repriced]
        self._unreported_paid_rho = dict(
            zip(ids[is_repriced].tolist(), paid_costs[is_repriced].tolist(), strict=True)
        )


def _select_studies(study_indices: IntArray, selected_indices: list[int]) -> BoolArray:
    if not selected_indices:
        return np.zeros(len(study_indices), np.bool_)
    return np.isin(study_indices, selected_indices)


def _select_affordable(costs: FloatArray, remaining_units: int) -> BoolArray:
    """Return costs whose sum is within `remaining_units`, preferring the higher ones."""
    is_affordable = np.ones(len(costs), np.bool_)
    if count_rho_units(costs) > remaining_units:
        for cost in np.unique(costs[costs > 0])[::-1]:
            indices = np.flatnonzero(costs == cost)
            cost_units = count_rho_units(costs[indices[:1]])
            accepted_count = min(len(indices), max(remaining_units, 0) // cost_units)
            remaining_units -= accepted_count * cost_units
            is_affordable[indices[accepted_count:]] = False
    return is_affordable
