"""What one site had spent and could afford at each time, from the plans and its own trace."""

import functools
from collections import defaultdict

import numpy as np

from blindtune.protocol.messages import StudyTerms
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.simulation.checker import bounds
from blindtune.simulation.checker.availability import SiteActivity
from blindtune.simulation.checker.costs import (
    CONFIRMATION_INDEX,
    compute_class_sensitivity,
    compute_study_costs,
    is_untrusted,
)
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import Evidence
from blindtune.simulation.checker.intervals import IntervalSet
from blindtune.simulation.checker.releases import ObservedPlan, ReleaseTable, select_site
from blindtune.simulation.checker.site_history import SiteHistory
from blindtune.simulation.checker.terms import compute_capped_weight, compute_site_weight


def sum_until(amounts: FloatArray, amount_times: FloatArray, times: FloatArray) -> FloatArray:
    """Return the sum of the `amounts` whose `amount_times` are at most each of `times`."""
    indices = np.flatnonzero(amounts)
    indices = indices[np.argsort(amount_times[indices])]
    sums = np.append(0.0, amounts[indices].cumsum())
    return np.asarray(sums[amount_times[indices].searchsorted(times, "right")])


class SiteSpending:
    """Arrays have one element per row of the `DecisionTable`. It reads no ledger.

    Attributes:
        has_submitted: Whether the site contributed to the evaluation, in any round.
        costs: The rho of the highest weight with which it contributed, or else of its usual one.
        max_costs: The most that a correct site charges.
        released_weights: Its weight in the round that revealed shares, without the split weight.
        exposures: Its highest exposure in any round.
        budget_datasets: The names of the datasets that share each pair of budgets.
    """

    def __init__(
        self,
        evidence: Evidence,
        decisions: DecisionTable,
        releases: ReleaseTable,
        site_index: int,
        history: SiteHistory,
        activity: SiteActivity,
    ) -> None:
        self._evidence, self._decisions, self._releases = evidence, decisions, releases
        self._site_index, self._history, self._activity = site_index, history, activity
        self.datasets = evidence.profiles[site_index].datasets
        names_by_budget = defaultdict(list)
        for name, dataset in self.datasets.items():
            names_by_budget[dataset.budget_name].append(name)
        self.budget_datasets = list(names_by_budget.values())
        self._is_untrusted = decisions.get_study_constants(self.distrusts_study) > 0
        self._usual_weights = np.ones(len(decisions.ids))
        for terms in filter(lambda terms: terms.site_weights, decisions.studies.values()):
            for version, roster in evidence.rosters.items():
                rows = (decisions.roster_versions == version) & (
                    decisions.study_indices == terms.index
                )
                self._usual_weights[rows] = compute_site_weight(roster, terms, site_index, {})
        self.released_weights = self._usual_weights.copy()
        weights, self.exposures = np.zeros((2, len(decisions.ids)))
        for plan in (releases.plans[digest] for digest in history.submissions):
            is_member = select_site(plan.cohorts, site_index)
            rows, plan_weights = plan.rows[is_member], self._compute_plan_weights(plan)[is_member]
            weights[rows] = np.maximum(weights[rows], plan_weights)
            is_released = releases.round_ids[rows] == plan.round_id
            self.released_weights[rows[is_released]] = plan_weights[is_released]
            self.exposures[plan.rows] = np.maximum(
                self.exposures[plan.rows], self.compute_plan_exposures(plan)
            )
        self.has_submitted: BoolArray = weights > 0
        lowest_weights = np.minimum(self._usual_weights, self._compute_capped_weights())
        self.costs = self._compute_costs(np.where(self.has_submitted, weights, lowest_weights))[0]

    @functools.cached_property
    def max_costs(self) -> FloatArray:
        return np.asarray(np.maximum(self._compute_costs(self._usual_weights)[1], self.costs))

    def distrusts_study(self, terms: StudyTerms) -> bool:
        return terms.dataset in self.datasets and is_untrusted(terms, self.datasets[terms.dataset])

    def _compute_capped_weights(self) -> FloatArray:
        def compute_weight(terms: StudyTerms) -> float:
            if not (terms.weight_cap and (dataset := self.datasets.get(terms.dataset))):
                return 1.0
            return compute_capped_weight(dataset.budget.validation_records, terms.weight_cap)

        return self._decisions.get_study_constants(compute_weight)

    def _compute_plan_weights(self, plan: ObservedPlan) -> FloatArray:
        weights, decisions = self._usual_weights[plan.rows], self._decisions
        roster = self._evidence.rosters[plan.round_id // IDS_PER_ROSTER_VERSION]
        for index in plan.site_weights:
            weights[decisions.study_indices[plan.rows] == index] = compute_site_weight(
                roster, decisions.studies[index], self._site_index, plan.site_weights
            )
        return weights

    def compute_plan_exposures(self, plan: ObservedPlan) -> FloatArray:
        """Return what each evaluation of `plan` costs the site's exposure budget."""
        is_split = select_site(plan.split_members, self._site_index)
        factors = np.where(is_split, plan.split_weights, 0.0) ** 2
        if (is_paid := self._is_untrusted[plan.rows]).any():
            weights = self._compute_plan_weights(plan) * np.where(is_split, plan.split_weights, 1)
            weights *= select_site(plan.cohorts, self._site_index)
            factors[is_paid] = bounds.UNTRUSTED_EXPOSURE_FACTOR * weights[is_paid] ** 2
        return np.asarray(factors / plan.noise_factors**2 * self._decisions.precisions[plan.rows])

    def compute_study_costs(self, study_index: int, weight: float = 1.0) -> FloatArray:
        """Like `costs.compute_study_costs`. A study of another site's dataset costs nothing."""
        terms = self._decisions.studies[study_index]
        if (dataset := self.datasets.get(terms.dataset)) is None:
            return np.zeros((2, CONFIRMATION_INDEX + 1))
        return compute_study_costs(terms, dataset, weight)

    def _compute_costs(self, weights: FloatArray) -> FloatArray:
        decisions, costs = self._decisions, np.zeros((2, len(weights)))
        columns = np.where(decisions.is_confirmation, CONFIRMATION_INDEX, decisions.rungs)
        for weight in np.unique(weights).tolist():
            rows = np.flatnonzero(weights == weight)
            table = np.zeros((2, max(decisions.studies) + 1, CONFIRMATION_INDEX + 1))
            for index in np.flatnonzero(np.bincount(decisions.study_indices[rows])).tolist():
                table[:, index] = self.compute_study_costs(index, weight)
            costs[:, rows] = table[:, decisions.study_indices[rows], columns[rows]]
        return costs

    def accepts_study(self, study_index: int) -> bool:
        """Return whether the site's policy allows the study, whatever its budget has left."""
        terms, evidence = self._decisions.studies[study_index], self._evidence
        dataset = self.datasets.get(terms.dataset)
        if dataset is None or self._site_index in evidence.refusing_sites.get(terms.name, ()):
            return False
        noise = np.concatenate([terms.total_noise, terms.reported_noise, *terms.tracked_noise])
        precisions = np.array([terms.total_noise, *terms.tracked_noise]) ** -2.0
        confirmation = precisions[:, -1].sum() + np.sum(np.array(terms.reported_noise) ** -2.0)
        floor = dataset.budget.minimum_total_noise
        if max(precisions.sum(), confirmation) * floor**2 > bounds.MAX_TRIAL_VALUE_COUNT * 1.001:
            return False
        return noise.min() >= floor and all(
            compute_class_sensitivity(metric, dataset) != np.inf
            for metric in terms.released_metrics
        )

    @functools.cached_property
    def _permanent_costs(self) -> FloatArray:
        """Upper bounds. The log also charges for a plan that a fault kept from the sites."""
        decisions, evidence, activity = self._decisions, self._evidence, self._activity
        is_planned = np.zeros(len(decisions.ids), np.bool_)
        for plan in self._releases.plans.values():
            is_planned[plan.rows] |= select_site(plan.cohorts, self._site_index)
        faults = IntervalSet(
            [
                *((time, time) for time in evidence.leader_fault_times),
                *activity.absences,
                *activity.list_silences(),
            ]
        )
        is_planned |= faults.find_last_ends(decisions.closed_times) >= activity.start_times[:-1]
        return np.asarray(self.max_costs * (is_planned + activity.count_failures()))

    @functools.cached_property
    def _refund_times(self) -> FloatArray:
        """When the site declined each evaluation or last learned of its closing, or infinity."""
        decisions, updates = self._decisions, self._history.updates
        indices = np.array([decisions.log_indices[digest] for digest, _, _ in updates], np.int64)
        times = np.array([*(time for _, time, _ in updates), np.inf])
        later_minima = np.minimum.accumulate(indices[::-1])[::-1]
        times = np.nextafter(times[later_minima.searchsorted(decisions.closed_indices)], np.inf)
        return np.asarray(np.minimum(times, self._activity.find_rejection_times()))

    def select_over_budget(
        self, study_index: int, costs: FloatArray, times: FloatArray, *, with_reserved: bool
    ) -> BoolArray:
        """Return whether further `costs` may exceed the budget or the study's share at `times`.

        With `with_reserved`, the charges that the closing of an evaluation frees count too.
        """
        decisions, terms = self._decisions, self._decisions.studies[study_index]
        budget, spec = self.datasets[terms.dataset].budget, self._evidence.specs.get(terms.name)
        names = next(names for names in self.budget_datasets if terms.dataset in names)
        is_shared = decisions.select_datasets(names)
        limits: list[tuple[BoolArray, float | FloatArray]] = [(is_shared, budget.rho_budget)]
        if spec and spec.total_noise is None:
            share = self._compute_lowest_shares(study_index, times) * budget.rho_budget
            limits.append((decisions.study_indices == study_index, share))
        elif spec:  # It must leave the shares of the unfinished planned studies.
            is_unplanned, fractions = is_shared.copy(), np.ones(len(times))
            for index, other in decisions.studies.items():
                other_spec = self._evidence.specs.get(other.name)
                intervals = self._evidence.running_intervals.get(other.name)
                if (
                    other.dataset in names
                    and intervals
                    and other_spec
                    and not other_spec.total_noise
                ):
                    is_unplanned &= decisions.study_indices != index
                    is_unfinished = (intervals[0][0] <= times) & (times <= intervals[-1][1])
                    fractions -= other_spec.budget_fraction * is_unfinished
            limits.append((is_unplanned, fractions * budget.rho_budget))
        is_over = np.zeros(len(times), np.bool_)
        for is_selected, limit in limits:
            spent = sum_until(self._permanent_costs * is_selected, decisions.opened_times, times)
            if with_reserved:
                reserved = self.max_costs * (is_selected & (self._permanent_costs == 0))
                spent += sum_until(reserved, decisions.opened_times, times)
                spent -= sum_until(reserved, self._refund_times, times)
            is_over |= spent + costs > limit
        return is_over

    def _compute_lowest_shares(self, study_index: int, times: FloatArray) -> FloatArray:
        """Return the fraction of each budget that a planned study has at least, at `times`.

        `confirm` replaces the share with one that pays at K sites for the study's releases, the
        requested confirmations and the spare ones.
        """
        evidence, decisions = self._evidence, self._decisions
        spec = evidence.specs[(terms := decisions.studies[study_index]).name]
        if (repeat_count := evidence.repeat_counts.get(spec.name)) is None:
            return np.full(len(times), spec.budget_fraction)
        end_time = evidence.find_first_end_time(spec.name)
        is_paid = (decisions.study_indices == study_index) & decisions.is_released
        is_paid &= decisions.closed_times <= end_time
        columns = np.where(decisions.is_confirmation, CONFIRMATION_INDEX, decisions.rungs)
        counts = np.bincount(columns[is_paid], minlength=CONFIRMATION_INDEX + 1)
        # The result and the baseline have at most the confirmations of the most confirmed settings.
        codes = np.nan_to_num(decisions.codes[is_paid & decisions.is_confirmation], nan=np.inf)
        released_counts = np.sort([0, 0, *np.unique(codes, axis=0, return_counts=True)[1]])
        missing_counts = 1 + repeat_count - released_counts[-1 - (spec.baseline is not None) :]
        counts[-1] += missing_counts.clip(0).sum() + bounds.SPARE_REPEAT_COUNT
        fractions, rosters = [], evidence.rosters.values()
        for index, profile in enumerate(evidence.profiles):
            if dataset := profile.datasets.get(terms.dataset):
                weight = min(
                    compute_capped_weight(dataset.budget.validation_records, terms.weight_cap),
                    *(compute_site_weight(roster, terms, index, {}) for roster in rosters),
                )
                rho = compute_study_costs(terms, dataset, weight)[0] @ counts
                fractions.append(rho / dataset.budget.rho_budget)
        fraction = sorted(fractions)[: min(roster.minimum_cohort_size for roster in rosters)][-1]
        return np.where(times > end_time, min(fraction, spec.budget_fraction), spec.budget_fraction)

    def select_over_exposure(
        self, study_index: int, precisions: FloatArray, times: FloatArray, *, with_reserved: bool
    ) -> BoolArray:
        """Return whether scoring an untrusted model may exceed its part of the exposure budget."""
        decisions, terms = self._decisions, self._decisions.studies[study_index]
        if not self.distrusts_study(terms):
            return np.zeros(len(times), np.bool_)
        names = next(names for names in self.budget_datasets if terms.dataset in names)
        # A plan that the site did not submit to has a charge in the log.
        factors = np.where(self._is_untrusted, bounds.UNTRUSTED_EXPOSURE_FACTOR, 0.0)
        charges = np.maximum(factors * decisions.precisions, self.exposures)
        charges *= decisions.select_datasets(names)
        is_permanent = (self._permanent_costs > 0) | (self.exposures > 0)
        spent = sum_until(charges * is_permanent, decisions.opened_times, times)
        if with_reserved:
            spent += sum_until(charges * ~is_permanent, decisions.opened_times, times)
            spent -= sum_until(charges * ~is_permanent, self._refund_times, times)
        limit = bounds.UNTRUSTED_EXPOSURE_FRACTION * self.datasets[terms.dataset].exposure_budget
        return np.asarray(spent + bounds.UNTRUSTED_EXPOSURE_FACTOR * precisions > limit)

    def select_affordable(self, study_indices: IntArray) -> BoolArray:
        """Return whether the site, after the run, would still accept a trial of each study."""
        decisions, affordable_indices = self._decisions, []
        for index in np.unique(study_indices).tolist():
            if self.accepts_study(index):
                terms, costs = decisions.studies[index], self.compute_study_costs(index)[0]
                names = next(names for names in self.budget_datasets if terms.dataset in names)
                spent = self.costs[self.has_submitted & decisions.select_datasets(names)].sum()
                cost = costs.sum() - costs[len(terms.rung_epochs) - 1]
                if spent + cost <= self.datasets[terms.dataset].budget.rho_budget:
                    affordable_indices.append(index)
        return np.isin(study_indices, affordable_indices)

    def select_splittable(self, rows: IntArray, times: FloatArray, weight: float) -> BoolArray:
        """Return whether the site could pay, at `times`, for releases at the split `weight`."""
        decisions, is_splittable = self._decisions, np.zeros(len(rows), np.bool_)
        charges = (weight**2 * decisions.precisions[rows] - self.exposures[rows]).clip(0)
        for names in self.budget_datasets:
            is_selected = decisions.select_datasets(names)
            spent = sum_until(self.exposures * is_selected, decisions.opened_times, times)
            budget = self.datasets[names[0]].exposure_budget
            is_splittable |= is_selected[rows] & (spent + charges <= budget)
        return is_splittable
