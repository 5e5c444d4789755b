"""How much of the sites' budgets each study holds: its charges, or its reservation if that is more.

Every amount is a fraction of a site's own budget. Quotas, the free budget, `quota list` and the
limit at which evaluations open all use this module.
"""

import functools
import itertools
import math
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.rho import compute_owner_digest
from blindtune.coordinator.state.site_costs import list_rho_budgets, select_outliers
from blindtune.coordinator.state.study import Study, StudyProgress
from blindtune.coordinator.studies.site_shares import (
    compute_affordable_precision,
    sum_open_precision,
)
from blindtune.privacy.planner import (
    ROUNDING_MARGIN,
    compute_evaluation_counts,
    count_regular_sites,
    plan_rungs,
)
from blindtune.protocol.messages import NO_IDS
from blindtune.protocol.roster_datasets import Dataset
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import StudySpec, StudyState
from blindtune.search.budget import count_required_confirmations, plan_confirmations

TOLERANCE = 1e-9
# A site charges an evaluation once more for its last attempt.
_MAX_CHARGE_COUNT = 2


def _list_competing_datasets(state: CampaignState, dataset: Dataset) -> set[str]:
    """Return the name of every dataset that shares a budget with `dataset` at any site."""
    names = {dataset.name}
    for declared in (profile.datasets for profile in state.profiles if profile):
        if own := declared.get(dataset.name):
            names |= {name for name in declared if declared[name].budget_name == own.budget_name}
    return names


def has_reported_charges(state: CampaignState, dataset: Dataset) -> bool:
    """Return False after a restore, until K sites have reported the charges that it has lost."""
    if not (names := set(state.unreported_site_names)):
        return True
    indices = np.flatnonzero(dataset.active_mask).tolist()
    other_indices = [index for index in indices if state.roster.sites[index].name not in names]
    reported_count = sum(state.profiles[index] is not None for index in other_indices)
    return other_indices == indices or reported_count >= state.roster.minimum_cohort_size


def compute_expected_precision(
    study: Study, spec: StudySpec, progress: StudyProgress, repeat_count: int = 0
) -> float:
    """Return that of the evaluations which follow `progress` under successive halving."""
    counts = np.array(compute_evaluation_counts(spec))
    later_counts = counts - progress.charged_counts[: len(counts)]
    if progress.started_count:  # A copy of `spec` parses its search space again.
        trial_count = max(spec.trial_count - progress.started_count, 1)
        counts[:] = compute_evaluation_counts(replace(spec, trial_count=trial_count, enqueued=()))
    counts = np.maximum(counts, later_counts)
    count = plan_confirmations(spec) + repeat_count * count_required_confirmations(spec)
    count *= not spec.compared_models
    return float(study.rung_precisions @ counts) + count * study.confirmation_precision


def _compute_planned_unit_cost(study: Study) -> float:
    """Return the fraction per precision at the plan's costliest site, or 0 if that is unknown."""
    spec = study.definition.spec
    if not spec.total_noise:
        fraction = spec.budget_fraction * (1 - ROUNDING_MARGIN)
        return fraction / (study.initial_precision_budget or math.inf)
    precision = compute_expected_precision(study, spec, StudyProgress(0.0))
    return (study.definition.reserved_fraction or 0.0) / precision


def _compute_planned_cost_ratios(state: CampaignState, dataset_name: str) -> FloatArray:
    """Return each site's fraction over a regular site's in a new plan, or 0 for its outliers."""
    sites = state.roster.get_dataset(dataset_name).active_mask.copy()
    sites &= list_rho_budgets(state.profiles, dataset_name) > 0
    profiles = filter(None, itertools.compress(state.profiles, sites))
    budgets = [profile.datasets[dataset_name].budget for profile in profiles]
    size, ratios = state.roster.minimum_cohort_size, np.zeros(len(sites))
    costs = np.array([1 / item.rho_budget / item.validation_records**2 for item in budgets])
    costs /= np.sort(costs)[count_regular_sites(len(costs), size) - 1]
    # At their noise floor, all sites would need the same noise, and none would be an outlier.
    costs[list(plan_rungs(budgets, np.ones(1), 1.0, size, floor_factor=0.0)[2])] = 0
    ratios[sites] = costs
    return ratios


class StudyCosts:
    """Converts between a study's precision and the fraction of the budgets that it costs.

    Sites pay different fractions. That of a study is the highest among the sites that its plan
    covers, or that pay no more per evaluation than the last site which no plan could treat as an
    outlier. It is at least that site's. A site whose key or costs have changed since the plan
    counts with at most what the plan's costliest site would have paid.
    """

    def __init__(self, state: CampaignState) -> None:
        self._state = state
        self.get_budgets = functools.cache(functools.partial(list_rho_budgets, state.profiles))
        self.get_planned_cost_ratios = functools.cache(
            functools.partial(_compute_planned_cost_ratios, state)
        )

    def select_declared(self, study: Study) -> BoolArray:
        return np.asarray(study.dataset.active_mask & (self.get_budgets(study.terms.dataset) > 0))

    def _select_covered(self, study: Study) -> BoolArray:
        """A site that has joined or lowered its policy since the plan must not block all users."""
        is_covered = self._state.rho.first_covering_indices <= study.index
        if study.definition.outlier_indices:
            is_covered &= ~select_outliers(study, self._state.roster)
        elif study.spec.total_noise and study.definition.reserved_fraction is None:
            is_covered[:] = False
        return np.asarray(is_covered)

    @functools.cached_property
    def _is_replaced(self) -> BoolArray:
        """Per roster entry, whether its site has a new key with which it has not connected yet."""
        roster, profiles = self._state.roster, self._state.profiles
        if roster.active_count == roster.site_count:
            return np.zeros(roster.site_count, np.bool_)
        indices = np.flatnonzero(roster.active_mask).tolist()
        names = {roster.sites[index].name for index in indices if profiles[index] is None}
        return np.array([site.name in names for site in roster.sites], np.bool_)

    def _select_absent(self, study: Study) -> BoolArray:
        """Return the sites that have paid for the study, and are on standby or have no budget."""
        sites = study.dataset.active_mask & ~self.select_declared(study) & ~self._is_replaced
        sites[list(study.dataset.standby_sites)] = True
        return np.asarray(sites & (self._state.rho.study_rho.get(study.index, 0.0) > 0))

    def _reduce_sites(
        self,
        study: Study,
        values: FloatArray,
        compute_planned_values: Callable[[float], FloatArray | float],
        limit: float = math.inf,
    ) -> float:
        """Reduce the sites' `values` to the study's. One site raises that at most to `limit`.

        `compute_planned_values` gives them for sites that all pay one fraction per precision.
        """
        if not len(declared := values[is_declared := self.select_declared(study)]):
            return 0.0
        rank = count_regular_sites(len(declared), self._state.roster.minimum_cohort_size) - 1
        lowest, is_covered = np.partition(declared, rank)[rank], self._select_covered(study)
        highest = max(lowest, values[is_declared & is_covered].max(initial=-np.inf))
        budgets, is_absent = self.get_budgets(study.terms.dataset), self._select_absent(study)
        values = np.where(is_absent & (budgets == 0), np.inf, values)  # Only the bound is known.
        sites = (is_declared & ~is_covered) | is_absent | self._is_replaced
        if (sites := sites & (values > highest)).any():
            rates = self._state.get_rho_per_precision(study) / np.where(is_declared, budgets, 1)
            regular_rate = np.partition(rates[is_declared], rank)[rank] * (1 + TOLERANCE)
            bounds = np.where(is_declared & (rates <= regular_rate), np.inf, -np.inf)
            if unit_cost := _compute_planned_unit_cost(study):
                is_outlier = select_outliers(study, self._state.roster)
                bounds = np.where(is_outlier, bounds, compute_planned_values(unit_cost))
            highest = max(highest, np.minimum(values, bounds)[sites].max())
        return float(max(lowest, min(highest, limit)))

    def _compute_charged_precisions(self, study: Study, rho: FloatArray) -> FloatArray:
        """Return, per site, the precision of the log's evaluations and of its further attempts.

        Charges beyond those attempts are from before a rise of the site's record count.
        """
        rates, logged = self._state.get_rho_per_precision(study), study.spent_precision
        precisions = np.divide(rho, rates, out=np.zeros(len(rho)), where=rates > 0)
        if self._is_restored(study) and len(declared := precisions[self.select_declared(study)]):
            logged = max(logged, float(np.median(declared)))
        is_plausible = precisions <= _MAX_CHARGE_COUNT * logged * (1 + ROUNDING_MARGIN)
        return np.asarray(np.maximum(precisions * is_plausible, logged))

    def convert_to_fraction(
        self, study: Study, rho: FloatArray, precisions: FloatArray | float
    ) -> float:
        """`rho` is what each site pays for its part of the evaluations with `precisions`."""
        budgets = self.get_budgets(study.terms.dataset)
        fractions = np.divide(rho, budgets, out=np.zeros(len(rho)), where=budgets > 0)
        # Each covered site enforces a planned study's share, but lost entries can have raised it.
        is_unlimited = study.spec.total_noise or self._is_restored(study)
        limit = math.inf if is_unlimited else study.spec.budget_fraction
        return self._reduce_sites(study, fractions, lambda cost: cost * precisions, limit)

    def compute_share_factors(self, study: Study) -> FloatArray:
        """Return each site's share of a study with `total_noise`, as a multiple of its reservation.

        It exceeds 1 where a site that the plan does not cover pays a higher fraction.
        """
        return np.maximum(self.compute_cost_ratios(study), 1)

    def compute_cost_ratios(self, study: Study) -> FloatArray:
        """Return the fraction that each site pays for an evaluation, divided by the study's."""
        rates = self._state.get_rho_per_precision(study)
        units = self.get_budgets(study.terms.dataset) * self.convert_to_fraction(study, rates, 1)
        return np.divide(rates, units, out=np.ones(len(rates)), where=units > 0)

    def compute_unit_cost(self, study: Study) -> float:
        """Return the study's fraction for one unit of precision."""
        return self.convert_to_fraction(study, self._state.get_rho_per_precision(study), 1)

    def compute_charged_rho(self, study: Study, open_rows: IntArray | None = None) -> FloatArray:
        """Return each site's charges for the study, with those that open evaluations will add."""
        state = self._state
        rho = np.zeros(state.roster.site_count) + state.rho.study_rho.get(study.index, 0.0)
        if study.progress.open_count:
            added = state.get_rho_per_precision(study) * sum_open_precision(state, study, open_rows)
            rho = np.maximum(rho, self._limit_to_accepted(study, rho + added))
        return rho

    def _limit_to_accepted(self, study: Study, rho: FloatArray) -> FloatArray:
        """Return `rho` without the open evaluations of a planned study that each site declines.

        A site accepts them within the share. An outlier has no share, and declines all of them only
        if each exceeds its budget. Lost entries can have raised a share.
        """
        state, budgets = self._state, self.get_budgets(study.terms.dataset)
        if study.spec.total_noise or self._is_restored(study):
            return rho
        limits = study.spec.budget_fraction * budgets
        if not (rho > limits).any():
            return rho
        if study.definition.outlier_indices:
            costs = state.get_site_costs(study)[:, : len(study.rung_precisions)].min(axis=1)
            outlier_limits = budgets * (costs <= budgets)
            limits = np.where(select_outliers(study, state.roster), outlier_limits, limits)
        return np.asarray(np.minimum(rho, limits))

    def _is_restored(self, study: Study) -> bool:
        return study.progress.created_roster_version < self._state.restored_version

    def compute_fraction(
        self, study: Study, added_precision: float = 0.0, charged_rho: FloatArray | None = None
    ) -> float:
        """Return what the study has been charged, and would be for `added_precision`.

        `charged_rho` is a result of `compute_charged_rho`, if the caller has one.
        """
        rho = self.compute_charged_rho(study) if charged_rho is None else charged_rho
        precisions = self._compute_charged_precisions(study, rho) + added_precision
        if added_precision:
            rho = rho + added_precision * self._state.get_rho_per_precision(study)
        return self.convert_to_fraction(study, rho, precisions) if rho.any() else 0.0

    def compute_precision(self, study: Study, fraction: float) -> float:
        """Return the `added_precision` at which `compute_fraction` reaches `fraction`."""
        if not self.select_declared(study).any():
            return math.inf
        rates = self._state.get_rho_per_precision(study)
        charged_rho = self.compute_charged_rho(study)
        rho = fraction * self.get_budgets(study.terms.dataset) - charged_rho
        precisions = np.divide(rho, rates, out=np.full(len(rho), np.inf), where=rates > 0)

        def compute_planned_values(unit_cost: float) -> FloatArray:
            return self._compute_charged_precisions(study, charged_rho) - fraction / unit_cost

        return max(-self._reduce_sites(study, -precisions, compute_planned_values), 0.0)


class Holdings:
    """The studies that compete for the budgets of `dataset`, at the time of the call.

    Attributes:
        held_fractions: By study index. An unfinished study holds at least its reservation.
        owner_fractions: Their sums by owner, each with `compute_lost_fraction`.
        reserving_studies: The unfinished ones, but no paused one whose owner was above the quota.
    """

    def __init__(
        self, state: CampaignState, dataset: Dataset, candidate: Study | None = None
    ) -> None:
        """`candidate` is a study as it would be after a command. It replaces that of its index."""
        self._state, self.dataset, self.costs = state, dataset, StudyCosts(state)
        self._names = names = _list_competing_datasets(state, dataset)
        studies = {study.index: study for study in state.studies if study.terms.dataset in names}
        self.studies = list(
            (studies | ({candidate.index: candidate} if candidate else {})).values()
        )
        # One pass serves all studies. Their indices fit 16 bits, which NumPy sorts by radix.
        rows = dict(group_indices_by_value(state.evaluations.study_indices.astype(np.uint16)))
        self._charged_rho = {
            study.index: self.costs.compute_charged_rho(study, rows.get(study.index, NO_IDS))
            for study in self.studies
            if study.progress.open_count
        }
        self._charged_fractions = {
            study.index: self._get_charged_fraction(study) for study in self.studies
        }
        self.held_fractions: dict[int, float] = {}
        self.owner_fractions: dict[str | None, float] = {}
        for study in self.studies:
            fraction = max(self._charged_fractions[study.index], study.reserved_fraction)
            owner, self.held_fractions[study.index] = study.definition.owner, fraction
            self.owner_fractions[owner] = self.owner_fractions.get(owner, 0.0) + fraction
        for owner in self.owner_fractions:
            self.owner_fractions[owner] += self.compute_lost_fraction(owner)
        self.reserving_studies = list(filter(self._is_reserving, self.studies))

    def compute_lost_fraction(self, owner: str | None) -> float:
        """Return what `owner`'s studies that a restore has lost have cost the costliest site.

        One site's report counts at most as its multiple of what the regular sites have paid.
        """
        state, total = self._state, 0.0
        for name in self._names & state.rho.lost_rho.keys():
            budgets = self.costs.get_budgets(name)
            is_declared = state.roster.get_dataset(name).active_mask & (budgets > 0)
            rho = state.rho.lost_rho[name].get(compute_owner_digest(owner))
            if rho is not None and len(fractions := rho[is_declared] / budgets[is_declared]):
                count = count_regular_sites(len(fractions), state.roster.minimum_cohort_size)
                regular = np.sort(fractions)[count - 1]
                limits = regular * self.costs.get_planned_cost_ratios(name)[is_declared]
                total += float(max(regular, np.minimum(fractions, limits).max()))
        return total

    def _get_charged_fraction(self, study: Study) -> float:
        """Most studies have ended or wait for their turn, so their charges rarely change."""
        rho, cache = self._state.rho.study_rho.get(study.index), self._state.charged_fractions
        if (charged_rho := self._charged_rho.get(study.index)) is not None:
            return self.costs.compute_fraction(study, charged_rho=charged_rho)
        if rho is not None and not study.is_settled:
            return self.costs.compute_fraction(study)
        if rho is None:
            return 0.0
        if study.index not in cache:
            cache[study.index] = self.costs.compute_fraction(study)
        return cache[study.index]

    def _is_reserving(self, study: Study) -> bool:
        if study.progress.state == StudyState.PAUSED:
            is_within_quota = self.compute_free_quota(study.definition.owner) >= -TOLERANCE
            return is_within_quota and not study.progress.is_share_freed
        return not study.progress.state.is_terminal

    def compute_free_quota(self, owner: str | None) -> float:
        """Return what `owner` may hold in addition. It is negative above the quota."""
        limit = self._state.quotas.get_quota(owner).budget_fraction
        return limit - self.owner_fractions.get(owner, 0.0) if limit < 1 else math.inf

    def list_protected_studies(self, study: Study) -> list[Study]:
        """Return those whose reservations `study`, which has `total_noise`, must leave intact.

        Only the sites' budgets arbitrate between one owner's studies with `total_noise`.
        """
        return [
            other
            for other in self.reserving_studies
            if other.reserved_fraction
            and (not other.spec.total_noise or other.definition.owner != study.definition.owner)
        ]

    def compute_free_fraction(self, study: Study) -> float:
        """Return what the other studies leave `study` in addition. It is negative beyond that."""
        if not study.spec.total_noise:
            return min(self.compute_unreserved_fraction(), self.compute_unclaimed_fraction())
        return self.compute_unclaimed_fraction() if self.list_protected_studies(study) else math.inf

    def compute_unreserved_fraction(self) -> float:
        """Return what the planned studies leave at the sites that set their noise."""
        indices = {study.index for study in self.reserving_studies}
        return 1 - sum(
            (self.held_fractions if study.index in indices else self._charged_fractions)[
                study.index
            ]
            for study in self.studies
            if not study.spec.total_noise
        )

    def compute_unclaimed_fraction(self) -> float:
        """Return the part of a budget that is neither spent nor reserved, nor lost in a restore.

        As many sites as a plan can have outliers may have less, so that no site blocks a study.
        """
        fractions = np.sort(self._claimed_fractions[~np.isnan(self._claimed_fractions)])
        count = count_regular_sites(len(fractions), self._state.roster.minimum_cohort_size)
        return 1 - float(fractions[count - 1]) if len(fractions) else math.inf

    def compute_site_limits(self, study: Study) -> FloatArray:
        """Return what the others leave `study` at each site, and at least its reservation there.

        Its reservation is a fraction at its costliest site, and so reserves less at the others.
        The studies with `total_noise` can all exceed theirs, so each gets a part of what is free.
        """
        limits, budgets = (
            np.full(len(self._claimed_fractions), np.inf),
            self.costs.get_budgets(study.terms.dataset),
        )
        if study in self.reserving_studies and self.list_protected_studies(study):
            sites = ~np.isnan(self._claimed_fractions)
            held_rho = self._compute_reserved_rho(study)
            own = (
                np.maximum(self.costs.compute_charged_rho(study), held_rho)[sites] / budgets[sites]
            )
            free = 1 - self._claimed_fractions[sites]
            own += np.minimum(free, free / self._count_unplanned_studies())
            # Not the holding: a new roster can charge open evaluations again, without any check.
            reserved = study.reserved_fraction * self.costs.compute_cost_ratios(study)
            limits[sites] = np.maximum(own, reserved[sites])
        return limits

    @functools.cached_property
    def _claimed_fractions(self) -> FloatArray:
        """What is spent or reserved at each site. NaN without a budget for the dataset."""
        state, dataset = self._state, self.dataset
        claimed, indices = dict(state.spent_rho), {item.index for item in self.reserving_studies}
        for study in self.studies:
            if study.index in indices or study.progress.open_count:
                if (rho := self._charged_rho.get(study.index)) is None:
                    rho = self.costs.compute_charged_rho(study)
                if study.index in indices:
                    rho = np.maximum(rho, self._compute_reserved_rho(study))
                name = study.terms.dataset
                claimed[name] = claimed[name] + rho - state.rho.study_rho.get(study.index, 0)
        budgets = self.costs.get_budgets(dataset.name)
        fractions = np.full(len(budgets), np.nan)
        for index in np.flatnonzero(dataset.active_mask & (budgets > 0)).tolist():
            if profile := state.profiles[index]:
                amounts = {name: float(rho[index]) for name, rho in claimed.items()}
                fractions[index] = profile.sum_spending(amounts, dataset.name) / float(
                    budgets[index]
                )
        return fractions

    def _compute_reserved_rho(self, study: Study) -> FloatArray:
        """With `total_noise`, a site that has more records or budget needs a smaller fraction.

        `Reservations` raises that reservation to the charges at the costliest site, for all sites.
        """
        budgets = self.costs.get_budgets(study.terms.dataset)
        if not study.spec.total_noise:
            return study.reserved_fraction * budgets
        budgets = budgets * self.costs.compute_cost_ratios(study) * study.dataset.active_mask
        return self.held_fractions[study.index] * budgets

    def compute_headroom(self, study: Study) -> float:
        """Return what `study` may hold in addition, within the quota and the free budget."""
        free_quota = self.compute_free_quota(study.definition.owner)
        return max(min(free_quota, self.compute_free_fraction(study)), 0.0)

    def compute_own_headroom(self, study: Study) -> float:
        """Return an equal part of the headroom for each study with `total_noise`."""
        return self.compute_headroom(study) / self._count_unplanned_studies()

    def _count_unplanned_studies(self) -> int:
        return max(sum(bool(other.spec.total_noise) for other in self.reserving_studies), 1)


def is_spending_limited(state: CampaignState, study: Study) -> bool:
    """Return whether a quota or a reservation may limit a study with `total_noise`."""
    owner = study.definition.owner
    return bool(study.spec.total_noise) and (
        state.quotas.get_quota(owner).budget_fraction < 1
        or any(
            indices and (is_planned or other_owner != owner)
            for (other_owner, is_planned), indices in state.unfinished_indices.items()
        )
    )


def list_limited_indices(state: CampaignState) -> set[int]:
    """Return the unfinished studies with `total_noise` whose reservations the sites enforce."""
    limited_indices: set[int] = set()
    for indices in state.unfinished_indices.values():
        if indices and is_spending_limited(state, state.studies[next(iter(indices))]):
            limited_indices |= indices
    return limited_indices - state.unpriced_indices


def awaits_reservation(state: CampaignState, study: Study) -> bool:
    """Return whether the leader has yet to log a reservation that the spending limit includes."""
    if study.index not in state.unpriced_indices or not is_spending_limited(state, study):
        return False
    return bool(StudyCosts(state).select_declared(study).sum() >= state.roster.minimum_cohort_size)


def compute_spending_limit(state: CampaignState, study: Study) -> float:
    """Return the fraction up to which a study with `total_noise` may open evaluations.

    Its search can need more than was reserved, which `Reservations` then raises. Such studies get
    equal parts of the headroom, so that they may all open evaluations in one step.
    """
    if not is_spending_limited(state, study):
        return math.inf
    holdings = Holdings(state, study.dataset, study)
    return holdings.held_fractions[study.index] + holdings.compute_own_headroom(study)


def compute_remaining_precision(
    state: CampaignState, study: Study, spending_limit: float | None = None
) -> float:
    """Return the precision of the further evaluations that `study` may open.

    `spending_limit` is a result of `compute_spending_limit`, if the caller has one.
    """
    if not study.spec.total_noise:
        precision = study.precision_budget - study.spent_precision
        if study.repeat_request:
            return precision
        return min(precision, compute_affordable_precision(state, study))
    if spending_limit is None:
        spending_limit = compute_spending_limit(state, study)
    if spending_limit == math.inf:
        return math.inf
    return StudyCosts(state).compute_precision(study, spending_limit * (1 + TOLERANCE))
