"""What each site has reported about each open evaluation, and what it is expected to report."""

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.site_matrix import SiteMatrix
from blindtune.coordinator.scheduling.timing import TimingModel
from blindtune.protocol.messages import DeclineReason, Ready
from blindtune.protocol.trial_table import get_rungs, group_indices_by_value
from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray
from blindtune.schema.columns import Column

# The values of `Progress.site_status`, besides those of `DeclineReason`.
PENDING, READY, SILENT = 0, 1, 255

# The timing model learns from about this many results of a site at a time, equally by study.
_SAMPLE_COUNT = 32
# About 0.1 s of work. After a failover, 1,000 sites can repeat 50 times as many results at once,
# and a leader that blocks for seconds loses its term.
MAX_APPLIED_RESULT_COUNT = 1_000_000

_Reports = list[tuple[int, IntArray]]


class Progress:
    """Volatile columns of the open evaluations. Reports are buffered and applied together.

    Attributes:
        start_age: Per site, the evaluation's age when the site reported that it runs, or NaN.
        majority_age: Its age when K sites, and two thirds of the assigned ones, were ready.
        due_time: Since when it has waited only for a round.
        slot_counts: Infinite for a site that has declared no limit.
    """

    ready_count = Column(np.int64)
    declined_count = Column(np.int64)
    log_cost = Column(np.float64)
    cost_sample_count = Column(np.int64)
    assigned_time = Column(np.float64)
    majority_age = Column(np.float64, np.inf)
    due_time = Column(np.float64, np.inf)
    is_examined = Column(np.bool_)

    def __init__(self, context: SchedulerContext) -> None:
        self._context = context
        self._trials = context.state.trials
        self._site_count = site_count = context.state.roster.site_count
        self.timing = TimingModel(site_count)
        self._trials.add_declared_columns(Progress)
        self.site_status = SiteMatrix(self._trials, "site_status", np.uint8(PENDING), site_count)
        self.start_age = SiteMatrix(self._trials, "start_age", np.float32(np.nan), site_count)
        self._reports: dict[int, _Reports] = {}
        self._study_declines: dict[int, IntArray] = {}
        self._reservation_times: dict[int, float] = {}
        self._running_ids: list[set[int]] = [set() for _ in range(site_count)]
        self.report_times = np.zeros(site_count)
        self.responding_times = np.full(site_count, -np.inf)
        self.running_counts = np.zeros(site_count, np.int64)
        self.slot_counts = np.array([self._get_slot_count(index) for index in range(site_count)])

    def __getitem__(self, name: str) -> AnyArray:
        return self._trials[name]

    def _get_slot_count(self, site_index: int) -> float:
        profile = self._context.state.profiles[site_index]
        return float(profile.training_slots) if profile and profile.training_slots else np.inf

    def add_report(self, site_index: int, evaluation_ids: IntArray, status: int) -> None:
        """Buffer a report. `PENDING` stands for the start of a training."""
        if len(evaluation_ids):
            self._reports.setdefault(status, []).append((site_index, evaluation_ids))

    def add_ready(self, site_index: int, message: Ready, now: float) -> None:
        """Buffer results. A training that has left its slot without a report is silent."""
        self.add_report(site_index, message.evaluation_ids, READY)
        self.report_times[site_index] = now
        earlier, running = self._running_ids[site_index], set(message.running_ids.tolist())
        if running != earlier:
            self._running_ids[site_index], self.running_counts[site_index] = running, len(running)
            self.add_report(site_index, np.fromiter(running - earlier, np.int64), PENDING)
            self.add_report(site_index, np.fromiter(earlier - running, np.int64), SILENT)

    def reset_sites(self, sites: BoolArray, now: float) -> None:
        """Forget the reports of `sites`, which repeat them after every `Sync`."""
        self.apply_reports(now)
        self._reports = {
            status: kept
            for status, reports in self._reports.items()
            if (kept := [each for each in reports if not sites[each[0]]])
        }
        self.start_age.reset_sites(sites)
        self._count_reports(self.site_status.reset_sites(sites))
        self.running_counts[sites], self.responding_times[sites] = 0, now
        for index in np.flatnonzero(sites).tolist():
            self._running_ids[index], self.slot_counts[index] = set(), self._get_slot_count(index)
        for reasons in self._study_declines.values():
            reasons[sites] = PENDING

    def get_study_declines(self, study_index: int) -> IntArray:
        """Return, per site, the `DeclineReason` for which it serves no more of the study, or 0."""
        return self._study_declines.get(study_index, np.zeros(self._site_count, np.int64))

    def select_decliners(self, study_index: int) -> BoolArray:
        return self.get_study_declines(study_index) > 0

    def apply_reports(self, now: float) -> None:
        """Apply the buffered reports. A decline is final until the site's next `Sync`."""
        reports = self._take_reports()
        self._expire_reservations()
        for status in sorted(reports):
            rows, sites = self._find_cells(reports[status])
            if status in (PENDING, READY, SILENT):
                previous = self.site_status[rows, sites]
                is_new = (previous == PENDING) | (previous == SILENT)
                rows, sites = rows[is_new], sites[is_new]
            self.site_status[rows, sites] = status
            if status == PENDING:
                ages = self.report_times[sites] - self._trials.opened_time[rows]
                self.start_age[rows, sites] = ages
            elif status == READY:
                self.ready_count[:] += np.bincount(rows, minlength=len(self._trials))
                studies = self._trials.study_indices[rows]
                counts = np.bincount(studies)
                strides = 1 + counts * np.count_nonzero(counts) // (
                    _SAMPLE_COUNT * self._site_count
                )
                is_sampled = (rows + sites) % strides[studies] == 0
                self._measure_trainings(rows[is_sampled], sites[is_sampled], now)
            elif status != SILENT:
                self._record_declines(rows, sites, status, now)

    def _take_reports(self) -> dict[int, _Reports]:
        """Empty the buffer, but for the `Ready` messages beyond `MAX_APPLIED_RESULT_COUNT`."""
        reports, self._reports = self._reports, {}
        sizes = np.cumsum([len(ids) for _, ids in reports.get(READY, [])])
        if (count := 1 + int(sizes.searchsorted(MAX_APPLIED_RESULT_COUNT))) < len(sizes):
            reports[READY], self._reports[READY] = reports[READY][:count], reports[READY][count:]
        return reports

    def _find_cells(self, reports: _Reports) -> tuple[IntArray, IntArray]:
        rows = self._trials.find_rows(np.concatenate([ids for _, ids in reports]))
        sites = np.repeat([index for index, _ in reports], [len(ids) for _, ids in reports])
        # Sorting removes repetitions, and makes the accesses to the matrices sequential.
        cells = np.sort((rows * self._site_count + sites)[rows >= 0])
        return np.divmod(cells[np.diff(cells, prepend=-1) > 0], self._site_count)

    def _count_reports(self, rows: IntArray) -> None:
        status = self.site_status[rows]
        self.ready_count[rows] = (status == READY).sum(axis=1)
        self.declined_count[rows] = ((status > READY) & (status < SILENT)).sum(axis=1)

    def _record_declines(self, rows: IntArray, sites: IntArray, reason: int, now: float) -> None:
        self._count_reports(np.unique(rows))
        if reason != DeclineReason.TRAINER_FAILURE:
            for index, positions in group_indices_by_value(self._trials.study_indices[rows]):
                reasons = self._study_declines[index] = self.get_study_declines(index)
                declining = sites[positions]
                if reason == DeclineReason.BUDGET_RESERVED:
                    declining = declining[reasons[declining] == PENDING]
                    self._reservation_times.setdefault(index, now)
                reasons[declining] = reason

    def _expire_reservations(self) -> None:
        """A site has its refunds once the evaluations that were open at its decline have closed."""
        for index, time in list(self._reservation_times.items()):
            if not (self._trials.opened_time <= time).any():
                reasons = self._study_declines[index]
                reasons[reasons == DeclineReason.BUDGET_RESERVED.value] = PENDING
                del self._reservation_times[index]

    def _get_start_times(self, rows: IntArray, sites: IntArray) -> FloatArray:
        """Return NaN for a queued training. A site without a queue starts one when it arrives."""
        timing, ages = self._context.sites.timing, self.start_age[rows, sites]
        arrival_ages = np.where(np.isinf(self.slot_counts), timing.round_trip + timing.lags, np.nan)
        return self._trials.opened_time[rows] + np.where(np.isnan(ages), arrival_ages[sites], ages)

    def _measure_trainings(self, rows: IntArray, sites: IntArray, now: float) -> None:
        trials, directory = self._trials, self._context.sites
        opened_times, start_times = trials.opened_time[rows], self._get_start_times(rows, sites)
        joined_times = directory.joined_times[sites]
        is_measured = (opened_times >= joined_times) & ~np.isnan(start_times)
        is_measured |= start_times > joined_times + directory.timing.hard_timeout
        seconds = (self.report_times[sites] - start_times)[is_measured]
        rows, sites = rows[is_measured], sites[is_measured]
        if len(rows):
            studies, rungs = trials.study_indices[rows], get_rungs(trials.evaluation_ids)[rows]
            has_checkpoint = trials.checkpoint_sites[rows, sites >> 3] >> (sites & 7) & 1 > 0
            epochs = self.count_epochs(studies, rungs, has_checkpoint[:, None])[:, 0]
            seconds = np.maximum(seconds, self._context.config.scan_seconds)
            costs = self.log_cost, self.cost_sample_count
            self.timing.record_trainings((rows, studies, sites), seconds, epochs, costs, now)

    def count_epochs(
        self, studies: IntArray | int, rungs: IntArray, has_checkpoint: BoolArray
    ) -> FloatArray:
        """Return the epochs since each site's checkpoint, in the shape (evaluations, sites)."""
        table = self._context.state.catalog.rung_epochs
        earlier = np.where(rungs > 0, table[studies, rungs - 1], 0).astype(np.float32)
        total = table[studies, rungs].astype(np.float32)
        return np.asarray(total[:, None] - earlier[:, None] * has_checkpoint)

    def predict_seconds(self, rows: IntArray) -> FloatArray:
        """Return each site's whole training time for the open evaluations in `rows`."""
        trials = self._trials
        studies, rungs = trials.study_indices[rows], get_rungs(trials.evaluation_ids[rows])
        has_checkpoint = self._context.unpack_sites(trials.checkpoint_sites[rows])
        epochs = self.count_epochs(studies, rungs, has_checkpoint)
        return self.timing.predict_seconds(studies, self.log_cost[rows], epochs)

    def select_pending(self, rows: IntArray) -> BoolArray:
        """Return the assigned sites that have not reported."""
        is_assigned = self._context.unpack_sites(self._trials.assigned[rows])
        return np.asarray(is_assigned & (self.site_status[rows] == PENDING))

    def record_closings(self, rows: IntArray, now: float) -> None:
        """Learn from evaluations that wait no longer: their costs, and which sites are slower."""
        trials, state, directory = self._trials, self._context.state, self._context.sites
        measured = rows[self.cost_sample_count[rows] > 0]
        for index, positions in group_indices_by_value(trials.study_indices[measured]):
            if model := self.timing.costs.get(index):
                each = measured[positions]
                codes = trials.codes[each, : state.catalog.setting_counts[index]]
                model.record_costs(trials.trial_number[each], codes, self.log_cost[each])
        opened_times = trials.opened_time[rows]
        is_running = self.select_pending(rows) & (directory.joined_times <= opened_times[:, None])
        is_running &= directory.select_responding()
        seconds = now - self._get_start_times(rows[:, None], np.arange(self._site_count))
        ratios = seconds / self.predict_seconds(rows)
        self.timing.record_overruns(trials.study_indices[rows], opened_times, ratios, is_running)
