"""Keeps each study within its `budget_fraction` of this site's own budget. No I/O."""

from collections.abc import Callable, Mapping
from itertools import zip_longest

import numpy as np

from blindtune.privacy.accounting import convert_budget_to_units
from blindtune.protocol.messages import DatasetProfile, StudyShares
from blindtune.protocol.rho_accounts import RELATIVE_TOLERANCE
from blindtune.schema.arrays import IntArray
from blindtune.site.ledger.entries import AccountsRestored, LedgerEntry
from blindtune.site.ledger.state import LedgerState


def list_distinct_indices(study_indices: IntArray) -> IntArray:
    return np.flatnonzero(np.bincount(study_indices))


class ShareLimits:
    """The leader states each share. Its spending is the higher of the log's and the ledger's."""

    def __init__(
        self,
        ledger: LedgerState,
        datasets: Mapping[str, DatasetProfile],
        persist: Callable[[LedgerEntry], None],
    ) -> None:
        self._ledger = ledger
        self._datasets = datasets
        self._persist = persist
        self._fractions: dict[int, float] = {}
        self._margins: dict[int, float] = {}

    def replace_shares(self, shares: StudyShares) -> None:
        """A study's limit can have ended while the site was not synchronized."""
        self._fractions.clear()
        self.apply_shares(shares)

    def apply_shares(self, shares: StudyShares) -> None:
        indices, known_rho = shares.study_indices.tolist(), self._ledger.study_rho
        self._fractions.update(zip(indices, shares.fractions.tolist(), strict=True))
        self._margins.update(zip_longest(indices, shares.margins.tolist(), fillvalue=0))
        if missing_rho := {
            index: rho
            for index, rho in zip(indices, shares.spent_rho.tolist(), strict=True)
            if rho > known_rho.get(index, 0) * (1 + RELATIVE_TOLERANCE)
        }:
            self._persist(AccountsRestored(study_rho=missing_rho))

    def count_remaining_units(
        self, rows: IntArray, *, after_refunds: bool, has_margin: bool = True
    ) -> dict[int, int]:
        """Return, by study index, what is left for those studies of `rows` that have a share."""
        ledger, remaining = self._ledger, {}
        if not self._fractions:
            return {}
        reserved = (ledger.sum_refundable_rho_by_study() * (not after_refunds)).tolist()
        indices = list_distinct_indices(ledger.trials.study_indices[rows]).tolist()
        for index in self._fractions.keys() & indices:
            budget = self._datasets[ledger.catalog.terms[index].dataset].budget.rho_budget
            spent = ledger.study_rho.get(index, 0.0) + reserved[index]
            fraction = self._fractions[index] - (0 if has_margin else self._margins[index])
            remaining[index] = convert_budget_to_units(fraction * budget - spent)
        return remaining
