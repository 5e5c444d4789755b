"""The scheduler's entry points, in the order of a leader's step, and their timers.

docs/explanation-architecture.md states the numbered rules, and argues P4 from them.
"""

import numpy as np

from blindtune.coordinator.scheduling.admission import Admission
from blindtune.coordinator.scheduling.context import SCAN_SECONDS, SchedulerContext
from blindtune.coordinator.scheduling.deadlines import find_declined, start_deadlines
from blindtune.coordinator.scheduling.dropouts import log_dropout_periods
from blindtune.coordinator.scheduling.overdue import OverdueTrainings
from blindtune.coordinator.scheduling.planner import RoundPlanner
from blindtune.coordinator.scheduling.progress import (
    DECLINED,
    DEFERRED,
    ENDED,
    FAILED,
    LOST,
    MISSED,
    READY,
    STARTED,
    Progress,
)
from blindtune.coordinator.scheduling.slots import SiteSlots
from blindtune.coordinator.studies.drivers import StudyDrivers
from blindtune.coordinator.studies.study_end import find_site_shortage
from blindtune.protocol import messages, records
from blindtune.protocol.deadlines import HEARTBEAT_SECONDS
from blindtune.schema.arrays import BoolArray, IntArray, UInt8Array
from blindtune.schema.study import Outcome, StudyState

# Without changes, the leader steps after this fraction of the shortest open deadline.
_IDLE_STEP_FRACTION, _MAX_STEP_SECONDS = 0.002, 1.0
_DECLINE_ROUND_TRIP_COUNT = 3
# A site is late for a confirmation if it has trained for this fraction of the deadline.
_LATE_DEADLINE_FRACTION = 0.5
# With fewer open evaluations, a step's offers delay its round messages by less than one more step.
_MIN_DEFERRAL_EVALUATION_COUNT = 2000
# Offers wait for at most this many steps in a row.
_MAX_DEFERRAL_COUNT = 2


def _select_failed(statuses: UInt8Array) -> BoolArray:
    """An `Abstain` sets both bits."""
    return np.asarray(statuses & (FAILED | MISSED) == FAILED)


def _list_sites(sites: BoolArray) -> dict[int, list[int]]:
    """Return the indices of `sites` by row, for the rows that have any."""
    rows = np.flatnonzero(sites.any(axis=1)).tolist()
    return {row: np.flatnonzero(sites[row]).tolist() for row in rows}


class Scheduler:
    """Decides who trains what, and when each evaluation closes."""

    def __init__(self, context: SchedulerContext, drivers: StudyDrivers) -> None:
        self._context, self._drivers = context, drivers
        self.progress = Progress(context)
        self.slots = SiteSlots(context, self.progress)
        self.admission = Admission(context, self.progress, self.slots, drivers)
        self._planner = RoundPlanner(context, self.progress, self.admission.window.plans)
        self._overdue = OverdueTrainings(context, self.progress)
        self._scan_time = self._admission_time = self._next_offer_time = -np.inf
        self._change_time = np.inf
        self._log_index = self._release_count = self._study_end_count = self._deferral_count = 0
        self._has_traffic = self._needs_barrier = self._has_declines = False

    def record_change(self) -> None:
        """Request a prompt admission and plan."""
        self._change_time = np.inf

    def handle_message(self, site_index: int, message: messages.SiteMessage, now: float) -> None:
        """Apply a synchronized site's report."""
        progress = self.progress
        match message:
            case messages.Ready():
                if len(progress.add_report(site_index, message.evaluation_ids, READY)):
                    progress.exempt_times[site_index] = 0
                self.slots.record_report(site_index, message, now)
                self._has_traffic = True
            case messages.Defer():
                progress.add_deferrals(site_index, message.evaluation_ids)
            case messages.BarrierAnswer():
                self.slots.has_reported[site_index] = True
                if not message.pending:
                    return
                progress.add_answer(site_index, message)
            case messages.Decline():
                progress.add_decline(site_index, message.evaluation_ids, message.reason, now)
                self._has_declines = True
            case messages.Abstain():
                reason = messages.DeclineReason.TRAINER_FAILURE
                progress.add_decline(site_index, message.evaluation_ids, reason, now)
            case _:
                return
        self.record_change()

    def reset_sites(self, sites: BoolArray) -> None:
        """Forget the reports of `sites`, which are being sent `Sync`."""
        self.progress.reset_sites(sites & np.isfinite(self._context.sites.joined_times))
        self.slots.reset_sites(sites)
        self._needs_barrier = True

    def restore_results(self, evaluation_ids: IntArray, bitmaps: dict[int, bytes]) -> None:
        """Apply, by site index, which of the evaluations each site has ready at its `Sync`."""
        self.progress.add_results(evaluation_ids, bitmaps)
        self.progress.exempt_times[list(bitmaps)] = 0
        self._has_traffic = True
        self.record_change()

    def lacks_cohort_sites(self) -> bool:
        """Return whether declines or dropouts make an open evaluation need an absent site."""
        present = self._context.sites.is_responding
        size, progress = self._context.state.roster.minimum_cohort_size, self.progress
        for groups, rows in self._context.split_by_dataset(np.flatnonzero(progress.lost_count)):
            members = groups.dataset.active_mask
            rows = rows[progress.lost_count[rows] > (members & present).sum() - size]
            viable = members & (progress.get_statuses(rows) & (ENDED & ~READY) == 0)
            if ((viable.sum(axis=1) >= size) & ((viable & present).sum(axis=1) < size)).any():
                return True
        return False

    def needs_absent_sites(self) -> bool:
        """Return whether some work needs them, because present sites refuse it or are full."""
        if self.admission.needs_absent_sites or self.lacks_cohort_sites():
            return True
        can_serve, present = self._context.serving.can_serve, self._context.sites.is_responding
        return self._context.engine.lacks_shares() or any(
            can_serve(study, serving) and can_serve(study, present)
            for study in self._context.state.running_studies.values()
            if not (serving := self.progress.get_study_declines(study.index) == 0).all()
            and not can_serve(study, serving & present)
        )

    def close_evaluations(self, now: float) -> None:
        """Close the evaluations that can get no release, and advance the rounds."""
        self.admission.window.apply_answers(now)
        deadline_time = self._context.state.evaluations.deadline_time.min(initial=np.inf)
        if now >= min(self._scan_time + SCAN_SECONDS, deadline_time):
            self._scan_time = now
            self._abandon_late(now)
        if self._has_declines and now >= self._planner.next_plan_time:
            self._close_declined(now)
        for failed in self._context.engine.advance_rounds(now):
            self.progress.add_failed_plan(*failed)
            self._planner.expedite_retry()

    def _abandon_late(self, now: float) -> None:
        context, progress, evaluations = (
            self._context,
            self.progress,
            self._context.state.evaluations,
        )
        # The next scan could be after the deadline. During a round, the leader does not idle.
        margins = (
            np.where(evaluations.round_id, 0, self._compute_idle_interval()) + 1.5 * SCAN_SECONDS
        )
        margins[context.state.select_committed()] = 0  # Its shares count until the last moment.
        is_late = evaluations.deadline_time <= now + margins
        if len(rows := np.flatnonzero(is_late)):
            rows = rows[self._overdue.select_overdue(rows, self.slots.has_limit, now)]
            for driver in self._drivers.list_drivers(now):
                if len(own_rows := rows[evaluations.study_indices[rows] == driver.study.index]):
                    driver.record_overdue_trainings(evaluations.opened_time[own_rows], now)
        for round_id in context.engine.find_unfinishable_round_ids():
            is_late |= evaluations.round_id == round_id
        is_late = context.engine.extend_expiry(is_late)
        log_dropout_periods(context, progress, np.flatnonzero(is_late), now)
        self._log_closing(evaluations.evaluation_ids[is_late], Outcome.ABANDONED, now)

    def cancel_evaluations(self, now: float) -> None:
        """Close the evaluations of cancelled and failed studies, except the committed ones.

        The sites unmask a commit's whole scope, so its totals are released and reported (P4).
        """
        state, evaluations = self._context.state, self._context.state.evaluations
        for index in np.unique(evaluations.study_indices).tolist():
            if state.studies[index].progress.state in (StudyState.CANCELLED, StudyState.FAILED):
                is_cancelled = (evaluations.study_indices == index) & ~state.select_committed()
                self._log_closing(evaluations.evaluation_ids[is_cancelled], Outcome.CANCELLED, now)

    def _log_closing(
        self,
        evaluation_ids: IntArray,
        outcome: Outcome,
        now: float,
        has_failed: bool = False,
        is_untrained: bool = False,
    ) -> None:
        if len(evaluation_ids):
            if outcome == Outcome.ABANDONED:
                rows = self._context.state.evaluations.find_rows(evaluation_ids)
                self._log_confirmation_sites(rows, now)
            event = records.EvaluationsClosed(evaluation_ids, outcome, has_failed, is_untrained)
            self._context.outbox.log_event(event, now)
            self._context.engine.abort_closed_rounds(now)

    def assign_evaluations(self, now: float) -> None:
        """Offer new evaluations and advance the studies. A release reaches its search at once."""
        context, progress = self._context, self.progress
        has_release = self._release_count < context.state.release_count
        if self._planner.lacks_round:
            self._planner.lacks_round = not context.engine.get_next_round()
        # A batch of offers costs every site a write to its ledger.
        is_due = now >= self._next_offer_time
        if not (is_due or has_release or now >= self._admission_time + context.round_interval):
            return
        self._admission_time, self._release_count = now, context.state.release_count
        context.serving.clear_balances()
        progress.expire_reservations()
        if is_due:
            fraction = 1 if self.admission.offer_steps(self._planner.lacks_round, now) else 0.25
            self._next_offer_time = now + max(SCAN_SECONDS, fraction * context.round_interval)
        rows = start_deadlines(context, progress, self.slots, self.admission.window, now)
        log_dropout_periods(context, progress, rows, now)
        self._log_closing(context.state.evaluations.evaluation_ids[rows], Outcome.ABANDONED, now)
        size, can_serve = context.state.roster.minimum_cohort_size, context.serving.can_serve
        demands = self.admission.count_demands(now)
        self.admission.update_spare_counts(demands)
        for driver, demand in demands.items():
            with self._drivers.failures.confine_errors(study := driver.study):
                declines = progress.get_study_declines(study.index)
                is_suspended = declines == messages.DeclineReason.TRAINER_SUSPENDED.value
                study.suspended_sites = np.flatnonzero(is_suspended).tolist()
                study.absent_sites = np.flatnonzero(~context.sites.is_responding | (declines > 0))
                study.awaits_refunds = messages.DeclineReason.BUDGET_RESERVED in declines
                count = len(study.progress.dropout_times)
                shortage = find_site_shortage(study, declines, can_serve, size, count)
                driver.advance_study(demand, shortage, now)
        if self._study_end_count < len(context.state.study_ends):
            self._study_end_count = len(context.state.study_ends)
            self.cancel_evaluations(now)

    def _close_declined(self, now: float) -> None:
        context, progress, evaluations = (
            self._context,
            self.progress,
            self._context.state.evaluations,
        )
        indices = np.unique(evaluations.study_indices[progress.declined_count > 0]).tolist()
        deferred_ids = [item for index in indices for item in self._cancel_unservable(index, now)]
        self._has_declines = bool(deferred_ids)
        rows, has_failed = find_declined(context, progress)
        is_due = ~np.isin(evaluations.evaluation_ids[rows], deferred_ids)
        ids, has_failed = evaluations.evaluation_ids[rows[is_due]], has_failed[is_due]
        self._log_closing(ids[has_failed], Outcome.ABANDONED, now, has_failed=True)
        self._log_closing(ids[~has_failed], Outcome.ABANDONED, now)

    def _cancel_unservable(self, study_index: int, now: float) -> list[int]:
        """Rule 1: cancel what the sites that accepted it cannot release usefully.

        An evaluation's declines are final, also after the suspension that caused them has ended.
        Only one that no site trains is refunded, so return the ids that await further declines.
        """
        state, evaluations = self._context.state, self._context.state.evaluations
        study, can_serve = state.studies[study_index], self._context.serving.can_serve
        groups = self._context.serving.groups[study.terms.dataset]
        rows = np.flatnonzero(
            (evaluations.study_indices == study_index) & (evaluations.round_id == 0)
        )
        # A decline splits at most one group, so the counts alone rule out most evaluations.
        spare_count = groups.count_whole(study.dataset.active_mask) - groups.minimum_size
        rows = rows[self.progress.declined_count[rows] * groups.largest_size > spare_count]
        accepted = self.progress.get_statuses(rows) & DECLINED == 0
        if can_serve(study, accepted.all(axis=0)):
            return []
        site_sets, indices = np.unique(accepted, axis=0, return_inverse=True)
        is_servable = np.array([can_serve(study, sites) for sites in site_sets], np.bool_)
        rows, sites = rows[~is_servable[indices.ravel()]], self._context.sites
        may_train = self._context.unpack_sites(evaluations.assigned[rows])
        may_train &= self.progress.get_statuses(rows) & DECLINED == 0
        ids, is_untrained = evaluations.evaluation_ids[rows], ~may_train.any(axis=1)
        timeout = _DECLINE_ROUND_TRIP_COUNT * sites.barriers.base_round_trip + SCAN_SECONDS
        is_due = now >= evaluations.opened_time[rows] + timeout
        is_due |= self.progress.ready_count[rows] > 0
        self._log_closing(ids[is_untrained], Outcome.CANCELLED, now, is_untrained=True)
        self._log_closing(ids[is_due & ~is_untrained], Outcome.CANCELLED, now)
        return list(ids[~is_due & ~is_untrained].tolist())

    def try_deferring_offers(self, now: float) -> bool:
        """Under load, end a step that has a plan or a commit, and return whether it has ended.

        Offers take the leader and the links far longer than those do. They follow each plan in a
        step of their own, and so have left the links when the next request is due.
        """
        context, deferral_count, self._deferral_count = self._context, self._deferral_count, 0
        is_loaded = len(context.state.evaluations) >= _MIN_DEFERRAL_EVALUATION_COUNT
        if not is_loaded or deferral_count == _MAX_DEFERRAL_COUNT:
            return False
        if has_plans := self._start_rounds(now):
            self._next_offer_time = now
            self.send_barrier(now)
        sent = context.outbox.effects.messages
        if has_plans or any(isinstance(message, messages.Commit) for _, message in sent):
            self._deferral_count = deferral_count + 1
        return self._deferral_count > 0

    def plan_rounds(self, now: float) -> None:
        """Start the rounds that are due, open the next ones, and end the step with a barrier."""
        self._start_rounds(now)
        self._context.engine.open_rounds(now)
        self.send_barrier(now)

    def _start_rounds(self, now: float) -> bool:
        log_index = self._context.state.log_index
        if has_plans := self._planner.plan_rounds(now):
            self._needs_barrier = True
            self._log_unfinished_sites(log_index, now)
        return has_plans

    def send_barrier(self, now: float) -> None:
        """End a step with a barrier, if one is due."""
        context, barriers = self._context, self._context.sites.barriers
        if self._log_index != context.state.log_index:
            self._log_index, self._change_time = context.state.log_index, now
            self._has_traffic = True
        self._change_time = min(self._change_time, now)
        interval = 1.2 * context.round_interval if self._has_traffic else np.inf
        is_due = now >= barriers.last_sent_time + min(interval, HEARTBEAT_SECONDS)
        if (is_due or self._needs_barrier) and context.sites.is_synchronized.any():
            index = barriers.start_barrier(now)
            barrier = messages.Barrier(index, self.progress.create_query(index, now))
            context.outbox.broadcast_message(context.sites.is_synchronized, barrier)
            self._has_traffic = self._needs_barrier = False

    def _log_unfinished_sites(self, log_index: int, now: float) -> None:
        """For the evaluations planned after `log_index`, log what the result rule needs."""
        context, progress, evaluations = (
            self._context,
            self.progress,
            self._context.state.evaluations,
        )
        is_planned = evaluations.plan_index > log_index
        self._log_confirmation_sites(np.flatnonzero(is_planned), now)
        rows = np.flatnonzero(
            is_planned & ~evaluations.is_confirmation & (progress.declined_count > 0)
        )
        if sites := _list_sites(_select_failed(progress.get_statuses(rows))):
            ids = evaluations.evaluation_ids[rows[list(sites)]]
            context.outbox.log_event(records.SiteFailuresReported(ids, list(sites.values())), now)

    def _log_confirmation_sites(self, rows: IntArray, now: float) -> None:
        """Log the failed, late, busy and offline sites of the confirmations in `rows`."""
        context, progress = self._context, self.progress
        evaluations = context.state.evaluations
        for groups, own_rows in context.split_by_dataset(rows[evaluations.is_confirmation[rows]]):
            statuses = progress.get_statuses(own_rows)
            is_dropout = (statuses & (LOST | DEFERRED) == LOST) & context.sites.is_responding
            is_unfinished = (statuses & READY == 0) & ~is_dropout & groups.dataset.active_mask
            is_late = progress.select_pending(own_rows, statuses) & context.sites.is_responding
            # A queue or an outage is not the settings' fault. A new leader lacks the start times.
            min_seconds = _LATE_DEADLINE_FRACTION * progress.deadline_seconds[own_rows]
            min_seconds *= ~progress.is_inherited[own_rows]
            has_had_time = self.slots.measure_running_seconds(own_rows, now) >= min_seconds[:, None]
            is_late &= ~self.slots.has_limit | (has_had_time & (statuses & STARTED > 0))
            # A release at K sites shows that a site is late only if it has awaited the deadline.
            is_closing = self._planner.closing.select_closing(own_rows, now)
            is_late &= (evaluations.is_complete[own_rows] | is_closing)[:, None]
            is_busy = (statuses & (ENDED | DEFERRED) == 0) & context.sites.is_responding
            for row, index in zip(is_busy, evaluations.study_indices[own_rows], strict=True):
                row &= progress.get_study_declines(int(index)) == 0
            event = records.ConfirmationsPlanned(
                evaluations.evaluation_ids[own_rows],
                [np.flatnonzero(row).tolist() for row in is_unfinished],
                _list_sites(_select_failed(statuses)),
                _list_sites(is_late & is_unfinished),
                _list_sites(is_busy & is_unfinished & ~is_late),
            )
            context.outbox.log_event(event, now)

    def get_step_interval(self) -> float:
        """Return the longest time until the next step, in seconds."""
        is_current = self._change_time < min(self._admission_time, self._planner.attempt_time)
        is_idle = is_current and not self._has_traffic and not self._drivers.skipped_indices
        return self._compute_idle_interval() if is_idle else SCAN_SECONDS

    def _compute_idle_interval(self) -> float:
        seconds = _IDLE_STEP_FRACTION * self.progress.deadline_seconds.min(initial=np.inf)
        return float(np.clip(seconds, SCAN_SECONDS, _MAX_STEP_SECONDS))
