"""Collects the charges that sites report between two steps of the leader."""

from collections.abc import Iterator

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.messages import Hello, SpendingReport
from blindtune.protocol.messages.base import HASH_PREFIX_SIZE
from blindtune.protocol.records import ChargesReported


class ChargeReports:
    """Merges each site's reports, and logs only what changes the state."""

    def __init__(self, state: CampaignState) -> None:
        self._state = state
        self._reports: dict[int, list[SpendingReport]] = {}
        self._lost_rho: dict[int, dict[tuple[str, bytes], float]] = {}

    def add_report(self, site_index: int, report: SpendingReport) -> None:
        self._reports.setdefault(site_index, []).append(report)

    def add_hello(self, site_index: int, hello: Hello) -> None:
        """Report the charges of a site whose `Sync`, and so its own report, is deferred."""
        if accounts := self._state.rho.find_missing_accounts(site_index, hello.rho_accounts):
            study_rho = {
                index: hello.study_rho[digest]
                for index, digest in enumerate(self._state.catalog.digests)
                if digest in hello.study_rho
            }
            report = SpendingReport(accounts, study_rho=study_rho)
            self.add_report(site_index, report)

    def add_lost_studies(self, site_index: int, hello: Hello) -> None:
        """Report the studies that a restore has lost. After `Sync`, no `Hello` has them."""
        if not hello.study_ids or not self._is_awaited(site_index):
            return
        digests, amounts = set(self._state.catalog.digests), dict[tuple[str, bytes], float]()
        for digest, (name, creation_id) in hello.study_ids.items():
            if digest not in digests and name in self._state.rho.spent:
                key = name, creation_id[HASH_PREFIX_SIZE:]
                amounts[key] = amounts.get(key, 0.0) + hello.study_rho.get(digest, 0.0)
        if amounts:
            self._lost_rho[site_index] = amounts
            self._reports.setdefault(site_index, [SpendingReport()])
            self.add_hello(site_index, hello)

    def record_answer(self, site_index: int) -> None:
        """A site's reports precede its barrier answer, so it has nothing more to report."""
        if self._is_awaited(site_index):
            self._reports.setdefault(site_index, [SpendingReport()])

    def has_awaited_report(self) -> bool:
        """Return whether `collect_events` may add charges that a restore has lost."""
        return any(map(self._is_awaited, self._reports))

    def _is_awaited(self, site_index: int) -> bool:
        return self._state.roster.sites[site_index].name in self._state.unreported_site_names

    def collect_events(self) -> Iterator[ChargesReported]:
        evaluations, pending, self._reports = self._state.evaluations, self._reports, {}
        for site_index, reports in pending.items():
            accounts: dict[str, dict[int, float]] = {}
            for report in reports:
                for name, amounts in report.rho_accounts.items():
                    accounts.setdefault(name, {}).update(amounts)
            accounts = self._state.rho.find_missing_accounts(site_index, accounts)
            ids = np.concatenate([report.charged_ids for report in reports])
            rows = np.unique(evaluations.find_open_rows(ids))
            rows = rows[~evaluations.select_charged(rows, site_index)]
            paid_rho = dict(item for report in reports for item in report.paid_rho.items())
            paid_rho = self._state.rho.find_missing_paid_rho(site_index, paid_rho, evaluations)
            study_rho = {
                index: rho
                for report in reports
                for index, rho in report.study_rho.items()
                if index < len(self._state.studies)
            }
            has_charges = (
                accounts or paid_rho or self._state.rho.lacks_study_rho(site_index, study_rho)
            )
            if has_charges or len(rows) or self._is_awaited(site_index):
                ids = evaluations.evaluation_ids[rows]
                lost_rho = self._lost_rho.pop(site_index, {})
                study_rho |= {~index: rho for index, rho in enumerate(lost_rho.values())}
                yield ChargesReported(
                    site_index, accounts, ids, study_rho, [], paid_rho, list(lost_rho)
                )
