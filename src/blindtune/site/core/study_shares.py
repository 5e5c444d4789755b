"""Keeps each study within its `budget_fraction` of this site's own budget. No I/O."""

from collections.abc import Mapping

import numpy as np

from blindtune.privacy.accounting import convert_budget_to_units
from blindtune.protocol.messages import DatasetProfile, StudyShares
from blindtune.schema.arrays import IntArray
from blindtune.site.ledger.state import LedgerState


class ShareLimits:
    """The leader states each share and its spending so far, and the ledger counts from there."""

    def __init__(self, ledger: LedgerState, datasets: Mapping[str, DatasetProfile]) -> None:
        self._ledger = ledger
        self._datasets = datasets
        self._fractions: dict[int, float] = {}
        self._earlier_rho: dict[int, float] = {}

    def apply_shares(self, shares: StudyShares) -> None:
        columns = shares.study_indices, shares.fractions, shares.spent_rho
        for index, fraction, rho in zip(*(column.tolist() for column in columns), strict=True):
            self._fractions[index] = fraction
            earlier_rho = rho - self._ledger.study_rho.get(index, 0.0)
            self._earlier_rho[index] = max(earlier_rho, self._earlier_rho.get(index, 0.0))

    def count_remaining_units(self, rows: IntArray, *, after_refunds: bool) -> dict[int, int]:
        """Return, by study index, what is left for those studies of `rows` that have a share."""
        ledger, remaining = self._ledger, {}
        if not self._fractions:
            return {}
        reserved = ledger.sum_refundable_rho_by_study() * (not after_refunds)
        for index in self._fractions.keys() & np.unique(ledger.trials.study_indices[rows]).tolist():
            budget = self._datasets[ledger.catalog.terms[index].dataset].budget.rho_budget
            spent = self._earlier_rho[index] + ledger.study_rho.get(index, 0.0) + reserved[index]
            remaining[index] = convert_budget_to_units(self._fractions[index] * budget - spent)
        return remaining
