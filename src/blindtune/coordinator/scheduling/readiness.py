"""Which sites are ready for, or have declined, each open evaluation. Volatile leader state."""

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.messages import DeclineReason
from blindtune.schema.arrays import IntArray
from blindtune.search.closing import SiteSpeedTracker

PENDING, READY = 0, 1


class Readiness:
    """Adds columns to the state's open evaluations.

    `site_status` has `PENDING`, `READY` or a `DeclineReason` per site. Reports are buffered and
    applied together, so that their cost does not depend on how the sites batch them.
    """

    def __init__(self, state: CampaignState) -> None:
        self._state = state
        self._site_count = state.roster.site_count
        self.speeds = SiteSpeedTracker(self._site_count)
        self._reports: list[tuple[int, IntArray, int]] = []
        self._study_declines: dict[int, IntArray] = {}
        state.trials.add_column("site_status", np.uint8, PENDING, (self._site_count,))
        state.trials.add_column("ready_count", np.int32, 0)
        state.trials.add_column("declined_count", np.int32, 0)
        state.trials.add_column("last_ready_time", np.float64, 0.0)
        state.trials.add_column("due_time", np.float64, np.inf)

    def add_report(self, site_index: int, evaluation_ids: IntArray, status: int) -> None:
        """Buffer a site's report."""
        self._reports.append((site_index, evaluation_ids, status))

    def reset_site(self, site_index: int) -> None:
        """Forget a site's reports. It repeats them after every `Sync`."""
        trials = self._state.trials
        self._reports = [report for report in self._reports if report[0] != site_index]
        status = trials["site_status"][:, site_index]
        trials["ready_count"][status == READY] -= 1
        trials["declined_count"][status > READY] -= 1
        status[:] = PENDING
        for reasons in self._study_declines.values():
            reasons[site_index] = PENDING

    def get_study_declines(self, study_index: int) -> IntArray:
        """Return, per site, the `DeclineReason` for which it serves no more of the study, or 0."""
        if study_index not in self._study_declines:
            self._study_declines[study_index] = np.zeros(self._site_count, np.int64)
        return self._study_declines[study_index]

    def apply_reports(self, now: float) -> None:
        """Apply the buffered reports. A decline is final until the site's next `Sync`."""
        reports, self._reports = self._reports, []
        for status in sorted({report[2] for report in reports}):
            selected = [report for report in reports if report[2] == status]
            rows, sites = self._find_cells(selected)
            if status == READY:
                self._mark_ready(rows, sites, now)
            else:
                self._mark_declined(rows, sites, status)

    def _find_cells(self, reports: list[tuple[int, IntArray, int]]) -> tuple[IntArray, IntArray]:
        rows = self._state.trials.find_rows(np.concatenate([report[1] for report in reports]))
        sites = np.repeat([report[0] for report in reports], [len(report[1]) for report in reports])
        # Sorting removes repetitions, and makes the accesses to the status matrix sequential.
        cells = np.sort((rows * self._site_count + sites)[rows >= 0])
        return np.divmod(cells[np.diff(cells, prepend=-1) > 0], self._site_count)

    def _mark_ready(self, rows: IntArray, sites: IntArray, now: float) -> None:
        trials = self._state.trials
        is_new = trials["site_status"][rows, sites] == PENDING
        rows, sites = rows[is_new], sites[is_new]
        added_counts = np.bincount(rows, minlength=len(trials))
        trials["site_status"][rows, sites] = READY
        trials["last_ready_time"][rows] = now
        is_unplanned = trials["plan_count"][rows] == 0
        ranks = (trials["ready_count"][rows] + added_counts[rows] / 2) / self._site_count
        self.speeds.record_arrivals(sites[is_unplanned], ranks[is_unplanned])
        trials["ready_count"][:] += added_counts

    def _mark_declined(self, rows: IntArray, sites: IntArray, reason: int) -> None:
        trials = self._state.trials
        previous = trials["site_status"][rows, sites]
        trials["site_status"][rows, sites] = reason
        trials["ready_count"][:] -= np.bincount(rows[previous == READY], minlength=len(trials))
        trials["declined_count"][:] += np.bincount(rows[previous <= READY], minlength=len(trials))
        if reason != DeclineReason.TRAINER_FAILURE:
            study_indices = trials.study_indices[rows]
            for study_index in np.unique(study_indices).tolist():
                self.get_study_declines(study_index)[sites[study_indices == study_index]] = reason
