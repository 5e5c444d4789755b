"""The log's record of each site's permanent rho charges. See `protocol/rho_accounts.py`."""

import copy
from collections.abc import Mapping

import msgspec
import numpy as np

from blindtune.coordinator.state.exposure import extend_spending
from blindtune.crypto.keys import compute_digest
from blindtune.protocol.messages import NO_IDS
from blindtune.protocol.messages.base import HASH_PREFIX_SIZE
from blindtune.protocol.rho_accounts import (
    MAX_ACCOUNT_COUNT,
    RELATIVE_TOLERANCE,
    find_higher_accounts,
    sum_accounts,
)
from blindtune.protocol.roster import Roster
from blindtune.protocol.trial_table import TrialTable
from blindtune.schema.arrays import FloatArray, IntArray


def compute_owner_digest(owner: str | None) -> bytes:
    """Return the end of a `creation_id`, by which the sites' ledgers remember a study's owner."""
    return compute_digest(b"blindtune study owner", (owner or "").encode())[:HASH_PREFIX_SIZE]


class RhoMirror(msgspec.Struct, eq=False):
    """The sites' accounts.

    Attributes:
        spent: By dataset, the sum of each site's accounts.
        planned: By dataset, each site's account of `roster_version`.
        other_accounts: By site index and dataset.
        study_rho: By study index, the part of each site's spending that the study has caused.
        paid_rho: By site index and evaluation id, what the accounts paid at other record counts.
        lost_rho: By dataset and `compute_owner_digest`, each site's charges for the studies whose
            creation a restore has lost.
        first_covering_indices: Per site, the first study whose plan knew its current costs.
    """

    roster_version: int = 0
    spent: dict[str, FloatArray] = {}
    planned: dict[str, FloatArray] = {}
    other_accounts: list[dict[str, dict[int, float]]] = []
    study_rho: dict[int, FloatArray] = {}
    paid_rho: dict[int, dict[int, float]] = {}
    first_covering_indices: IntArray = NO_IDS
    lost_rho: dict[str, dict[bytes, FloatArray]] = {}

    def adopt_roster(self, roster: Roster) -> None:
        """A site that rejoins under its name keeps its accounts."""
        accounts = [self.get_accounts(index) for index in range(len(self.other_accounts))]
        by_name = {site.name: item for site, item in zip(roster.sites, accounts, strict=False)}
        added = [by_name.get(site.name, {}) for site in roster.sites[len(accounts) :]]
        self.other_accounts = accounts + [copy.deepcopy(item) for item in added]
        self.roster_version, self.planned, self.paid_rho = roster.version, {}, {}
        names = [dataset.name for dataset in roster.datasets]
        extend_spending(self.spent, roster, names)
        extend_spending(self.planned, roster, names)
        extend_spending(self.study_rho, roster)
        for amounts in self.lost_rho.values():
            extend_spending(amounts, roster)
        added_count = roster.site_count - len(self.first_covering_indices)
        self.first_covering_indices = np.pad(self.first_covering_indices, (0, added_count))

    def record_higher_costs(self, site_index: int, study_count: int) -> None:
        self.first_covering_indices = self.first_covering_indices.copy()  # It may be read-only.
        self.first_covering_indices[site_index] = study_count

    def get_accounts(self, site_index: int) -> dict[str, dict[int, float]]:
        """Return a copy of the site's accounts, by dataset."""
        accounts = {name: dict(item) for name, item in self.other_accounts[site_index].items()}
        for name, planned in self.planned.items():
            if amount := float(planned[site_index]):
                accounts.setdefault(name, {})[self.roster_version] = amount
        return accounts

    def get_site_spending(self, site_index: int) -> dict[str, float]:
        return {name: float(spent[site_index]) for name, spent in self.spent.items()}

    def charge_plan(self, dataset_name: str, rho: FloatArray) -> None:
        for sums in (self.spent, self.planned):
            sums[dataset_name] = sums[dataset_name] + rho

    def find_missing_accounts(
        self, site_index: int, reported: Mapping[str, Mapping[int, float]]
    ) -> dict[str, dict[int, float]]:
        """Return what the log lacks of a site's report, within `MAX_ACCOUNT_COUNT`."""
        known = self.get_accounts(site_index)
        return {
            name: amounts
            for name, amounts in find_higher_accounts(reported, known).items()
            if name in self.spent and len(amounts | known.get(name, {})) <= MAX_ACCOUNT_COUNT
        }

    def merge_account(self, site_index: int, name: str, account: int, amount: float) -> None:
        if account == self.roster_version and name in self.planned:
            increase = max(amount - self.planned[name][site_index], 0.0)
            _add_amount(self.planned, name, site_index, increase)
        else:
            amounts = self.other_accounts[site_index].setdefault(name, {})
            increase = max(amount - amounts.get(account, 0.0), 0.0)
            amounts[account] = max(amount, amounts.get(account, 0.0))
        _add_amount(self.spent, name, site_index, sum_accounts({account: increase}))

    def lacks_study_rho(self, site_index: int, amounts: Mapping[int, float]) -> bool:
        """Return whether any of the site's `amounts`, by study index, exceeds the log's."""
        return any(
            amount > self.study_rho[index][site_index] * (1 + RELATIVE_TOLERANCE)
            for index, amount in amounts.items()
            if index in self.study_rho
        )

    def merge_study_rho(self, site_index: int, study_index: int, amount: float) -> None:
        rho = np.zeros(len(self.other_accounts))
        rho[site_index] = amount
        self.study_rho[study_index] = np.maximum(rho, self.study_rho.get(study_index, 0))

    def merge_lost_rho(
        self, site_index: int, name: str, owner_digest: bytes, amount: float
    ) -> None:
        """`amount` is the sum over all restores for the owner with `owner_digest`."""
        rho, amounts = np.zeros(len(self.other_accounts)), self.lost_rho.setdefault(name, {})
        rho[site_index] = amount
        amounts[owner_digest] = np.maximum(rho, amounts.get(owner_digest, 0))

    def find_paid_rho(self, site_index: int, evaluations: TrialTable) -> dict[int, float]:
        """Return the site's `paid_rho` of the open `evaluations`."""
        return _filter_open_amounts(self.paid_rho.get(site_index, {}), evaluations)

    def find_missing_paid_rho(
        self, site_index: int, amounts: Mapping[int, float], evaluations: TrialTable
    ) -> dict[int, float]:
        """Return those of `amounts` that exceed the site's `paid_rho` of an open evaluation."""
        known = self.paid_rho.get(site_index, {})
        higher = {key: amount for key, amount in amounts.items() if amount > known.get(key, 0.0)}
        return _filter_open_amounts(higher, evaluations)

    def merge_paid_rho(
        self, site_index: int, amounts: Mapping[int, float], evaluations: TrialTable
    ) -> None:
        if missing := self.find_missing_paid_rho(site_index, amounts, evaluations):
            self.paid_rho[site_index] = self.find_paid_rho(site_index, evaluations) | missing

    def remove_closed_evaluations(self, evaluations: TrialTable) -> None:
        """Keep only the open `evaluations` in `paid_rho`."""
        by_site = {index: self.find_paid_rho(index, evaluations) for index in self.paid_rho}
        self.paid_rho = {index: amounts for index, amounts in by_site.items() if amounts}


def _filter_open_amounts(amounts: Mapping[int, float], evaluations: TrialTable) -> dict[int, float]:
    rows = evaluations.find_open_rows(np.fromiter(amounts, np.int64))
    return {key: amounts[key] for key in evaluations.evaluation_ids[rows].tolist()}


def _add_amount(sums: dict[str, FloatArray], name: str, site_index: int, amount: float) -> None:
    sums[name] = sums[name].copy()  # A decoded array is read-only.
    sums[name][site_index] += amount
