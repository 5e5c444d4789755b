"""The log's mirror of the sites' exposure charges. Each ledger is the authority."""

from collections.abc import Iterable, Sequence
from typing import TypeVar

import msgspec
import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.privacy.exposure import REFERENCE_NOISE, ExposureBalances, update_split_rates
from blindtune.privacy.planner import compute_evaluation_counts
from blindtune.protocol.bitmaps import (
    count_bitmap_bytes,
    decode_bitmaps,
    pack_rows,
    select_rows_with_member,
    split_rows,
    unpack_rows,
)
from blindtune.protocol.messages import NO_FLOATS, ExposureStatement, Plan, SiteProfile, StudyTerms
from blindtune.protocol.plan import PlanCohorts, StudyCatalog
from blindtune.protocol.plan_values import PlanValues, compute_exposures, compute_value_noise
from blindtune.protocol.roster import Roster
from blindtune.protocol.trial_table import TrialTable, find_sorted
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.schema.study import StudySpec, StudyState

Key = TypeVar("Key")


def extend_spending(
    spending: dict[Key, FloatArray], roster: Roster, added_keys: Sequence[Key] = ()
) -> None:
    """Add the new sites and `added_keys`. A site that rejoins under its name keeps its charges."""
    for key in (*spending, *added_keys):
        spent = spending.get(key, np.zeros(0))
        by_name = {site.name: amount for site, amount in zip(roster.sites, spent, strict=False)}
        added = [by_name.get(site.name, 0.0) for site in roster.sites[len(spent) :]]
        spending[key] = np.append(spent, added)


class _Attempt(msgspec.Struct, frozen=True, eq=False):
    """The charge of each evaluation of one plan to each of its `split_members`.

    With `site_factors`, of shape (evaluations, sites), a member pays that multiple.
    """

    evaluation_ids: IntArray
    split_members: bytes
    charges: FloatArray
    site_factors: FloatArray = NO_FLOATS

    def get_bitmaps(self, site_count: int) -> UInt8Array:
        return split_rows(self.split_members, len(self.charges), count_bitmap_bytes(site_count))

    def get_charges(self, site_count: int) -> FloatArray:
        """Return what each site would pay as a member, with shape (evaluations, sites)."""
        if len(self.site_factors):
            return self.charges[:, None] * self.site_factors.reshape(-1, site_count)
        return np.broadcast_to(self.charges[:, None], (len(self.charges), site_count))


def select_distrusting_sites(
    terms: StudyTerms | StudySpec, dataset_name: str, profiles: Sequence[SiteProfile | None]
) -> BoolArray:
    datasets = (profile.datasets.get(dataset_name) if profile else None for profile in profiles)
    return np.array([item is not None and item.distrusts_study(terms) for item in datasets])


class ExposureMirror(msgspec.Struct, eq=False):
    """A plan charges all its split members, so the mirror is never below a ledger.

    Attributes:
        spent: By dataset, each site's sum of charges.
        attempts: The plans with charges of which an evaluation may still be open.
        split_rates: By dataset, `ExposureBalances.split_rates`.
    """

    spent: dict[str, FloatArray] = {}
    attempts: list[_Attempt] = []
    split_rates: dict[str, FloatArray] = {}

    def adopt_roster(self, roster: Roster) -> None:
        self.attempts, self.split_rates = [], {}
        extend_spending(self.spent, roster, [dataset.name for dataset in roster.datasets])

    def record_profile(self, site_index: int, profile: SiteProfile) -> None:
        """Adopt the charges that a site's ledger has and the log lacks."""
        for name, amount in profile.spent_exposure.items():
            if name in self.spent and amount > self.spent[name][site_index]:
                self.spent[name] = self.spent[name].copy()  # A decoded array is read-only.
                self.spent[name][site_index] = amount

    def charge_plan(
        self,
        plan: Plan,
        roster: Roster,
        catalog: StudyCatalog,
        trials: TrialTable,
        profiles: Sequence[SiteProfile | None] = (),
    ) -> None:
        """Raise each member's charge for an evaluation to the maximum over its attempts.

        Only a plan with shared models needs `profiles`.
        """
        ids, site_count = plan.evaluation_ids, roster.site_count
        members: BoolArray = np.broadcast_to(False, (len(ids), site_count))
        if plan.split_members:
            members = decode_bitmaps(plan.split_members, len(ids), site_count)
        rates = self.split_rates.get(plan.dataset, 0.0)
        self.split_rates[plan.dataset] = update_split_rates(rates, members, plan.split_weights)
        if not (plan.split_members or trials.models):
            return
        study_indices = trials.study_indices[trials.find_rows(ids)]
        distrusts = np.zeros(members.shape, np.bool_)
        for index in np.unique(study_indices[np.isin(ids, list(trials.models))]).tolist():
            sites = select_distrusting_sites(catalog.terms[index], plan.dataset, profiles)
            distrusts[study_indices == index] = sites
        if plan.split_members:
            charges = compute_exposures(plan, compute_value_noise(plan, catalog, study_indices))
            bitmaps = pack_rows(members & ~distrusts).tobytes()
            self._add_attempt(_Attempt(ids, bitmaps, charges), plan.dataset, site_count, trials)
        if len(rows := np.flatnonzero(distrusts.any(axis=1))):
            values = PlanValues(plan, PlanCohorts(plan, roster), catalog, study_indices)
            factors = values.compute_untrusted_exposures()[rows].ravel()
            bitmaps = pack_rows(distrusts[rows]).tobytes()
            attempt = _Attempt(ids[rows], bitmaps, np.ones(len(rows)), factors)
            self._add_attempt(attempt, plan.dataset, site_count, trials)

    def _add_attempt(
        self, new: _Attempt, dataset_name: str, site_count: int, trials: TrialTable
    ) -> None:
        charged_rows = np.flatnonzero((bitmaps := new.get_bitmaps(site_count)).any(axis=1))
        ids, charges = new.evaluation_ids[charged_rows], new.get_charges(site_count)[charged_rows]
        increases = unpack_rows(bitmaps[charged_rows], site_count) * charges
        self.attempts = [
            attempt
            for attempt in self.attempts
            if len(trials.find_open_rows(attempt.evaluation_ids))
        ]
        for attempt in self.attempts:
            positions = find_sorted(attempt.evaluation_ids, ids)
            rows, positions = np.flatnonzero(positions >= 0), positions[positions >= 0]
            has_paid = unpack_rows(attempt.get_bitmaps(site_count)[positions], site_count)
            unpaid = charges[rows] - has_paid * attempt.get_charges(site_count)[positions]
            increases[rows] = np.clip(unpaid, 0, increases[rows])
        self.spent[dataset_name] = self.spent.get(dataset_name, 0) + increases.sum(axis=0)
        self.attempts.append(new)

    def get_site_spending(self, site_index: int) -> dict[str, float]:
        """Return a site's sums of charges, by dataset."""
        amounts = {name: float(spent[site_index]) for name, spent in self.spent.items()}
        return {name: amount for name, amount in amounts.items() if amount}

    def get_balances(
        self,
        dataset_name: str,
        profiles: Sequence[SiteProfile | None],
        studies: Iterable[Study] = (),
    ) -> ExposureBalances:
        """Return every site's balance. A site that has not declared the dataset has no budget."""
        budgets, spent = np.zeros((2, len(profiles)))
        for index, profile in enumerate(profiles):
            if profile and (dataset := profile.datasets.get(dataset_name)):
                budgets[index] = dataset.exposure_budget
                spent[index] = profile.sum_spending(self.get_site_spending(index), dataset_name)
        precision = sum(
            _estimate_precision(study)
            for study in studies
            if study.terms.dataset == dataset_name and study.progress.state == StudyState.RUNNING
        )
        rates = self.split_rates.get(dataset_name, 0.0)
        return ExposureBalances(budgets, np.maximum(budgets - spent, 0), precision, rates)

    def create_statement(
        self, site_index: int, roster: Roster, trials: TrialTable
    ) -> ExposureStatement:
        """Return the charges that a site restores when it synchronizes."""
        charges = np.zeros(len(trials) if self.attempts else 0)
        for attempt in self.attempts:
            is_charged = select_rows_with_member(attempt.get_bitmaps(roster.site_count), site_index)
            rows = trials.find_rows(attempt.evaluation_ids[is_charged])
            amounts = attempt.get_charges(roster.site_count)[is_charged, site_index]
            np.maximum.at(charges, rows[rows >= 0], amounts[rows >= 0])
        rows = np.flatnonzero(charges > 0)
        spent = self.get_site_spending(site_index)
        return ExposureStatement(spent, trials.evaluation_ids[rows], charges[rows])


def _estimate_precision(study: Study) -> float:
    """Return the sum of 1 / noise**2 over a study's planned releases, past ones included."""
    counts = compute_evaluation_counts(study.spec)
    rows = study.terms.total_noise, *study.terms.tracked_noise
    pairs = (pair for row in rows for pair in zip(counts, row, strict=True))
    return sum(count / max(noise, REFERENCE_NOISE) ** 2 for count, noise in pairs)
