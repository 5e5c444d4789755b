"""The scheduler's entry points, in the order of a leader's step, and their timers."""

import numpy as np

from blindtune.coordinator.leader.drivers import StudyDrivers
from blindtune.coordinator.scheduling.abandonment import find_declined, find_overdue
from blindtune.coordinator.scheduling.admission import Admission
from blindtune.coordinator.scheduling.assignment import Assigner
from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.forecast import Forecast
from blindtune.coordinator.scheduling.planner import RoundPlanner
from blindtune.coordinator.scheduling.progress import Progress
from blindtune.protocol import records
from blindtune.schema.arrays import IntArray
from blindtune.schema.study import Outcome, StudyState

# Fractions of the shortest open deadline: the intervals of scans without changes, and of probes.
_IDLE_SCAN_FRACTION, _PROBE_FRACTION = 0.002, 0.2
_MAX_SCAN_SECONDS = _MIN_PROBE_SECONDS = 1.0


class Scheduler:
    """Decides who trains what, and when each evaluation closes.

    Attributes:
        step_interval: The longest time until the next step, in seconds.
        has_changes: Something other than a report or a log entry requires a prompt step.
    """

    def __init__(self, context: SchedulerContext, drivers: StudyDrivers) -> None:
        self._context = context
        self._drivers = drivers
        self.progress = Progress(context)
        self.admission = Admission(context, self.progress, drivers)
        self.planner = RoundPlanner(context)
        self.step_interval = context.config.scan_seconds
        self.has_changes = True
        self._log_index = 0
        self._scan_time = self._admission_time = self._change_time = -np.inf

    def close_evaluations(self, now: float) -> None:
        """Apply the sites' reports, and close the evaluations that can get no release."""
        context, progress, trials = self._context, self.progress, self._context.state.trials
        progress.responding_times[context.sites.select_responding()] = now
        interval = max(context.config.scan_seconds, context.round_interval / 4)
        if now < min(self._scan_time + interval, self.planner.next_plan_time):
            return
        self._scan_time = now
        progress.apply_reports(now)
        context.sites.timing.update_lags(now)
        rows = find_overdue(context, progress, now)
        for driver in self._drivers.list_drivers(now) if len(rows) else []:
            if len(own_rows := rows[trials.study_indices[rows] == driver.study.index]):
                driver.record_overdue_trainings(trials.opened_time[own_rows], now)
        ids = trials.evaluation_ids
        rows, has_failed = find_declined(context, progress)
        self._abandon(ids[rows[has_failed]], now, has_failed=True)
        self._abandon(ids[rows[~has_failed]], now)
        # The margin leaves time to log the abandonment before the deadline.
        is_late = (
            trials.deadline <= now + self._compute_idle_interval() + 2 * context.config.scan_seconds
        )
        is_lost = np.isin(trials.round_id, context.engine.find_unfinishable_round_ids(now))
        self._abandon(trials.evaluation_ids[is_late | is_lost], now)

    def _abandon(self, evaluation_ids: IntArray, now: float, has_failed: bool = False) -> None:
        self._log_closing(
            records.EvaluationsClosed(evaluation_ids, Outcome.ABANDONED, has_failed), now
        )

    def cancel_evaluations(self, now: float) -> None:
        """Close the evaluations of cancelled studies."""
        studies, trials = self._context.state.studies, self._context.state.trials
        indices = np.flatnonzero(np.bincount(trials.study_indices)).tolist()
        cancelled = [
            each for each in indices if studies[each].progress.state == StudyState.CANCELLED
        ]
        ids = trials.evaluation_ids[np.isin(trials.study_indices, cancelled)]
        self._log_closing(records.EvaluationsClosed(ids, Outcome.CANCELLED), now)

    def _log_closing(self, event: records.EvaluationsClosed, now: float) -> None:
        if len(event.evaluation_ids):
            self._context.outbox.log_event(event, now)
            self._context.engine.abort_closed_rounds(now)

    def assign_evaluations(self, now: float) -> None:
        """Replace the sites that dropped out, open new evaluations, and drive the studies."""
        context = self._context
        if now < self._admission_time + context.admission_interval:
            return
        seconds, self._admission_time = now - self._admission_time, now
        drivers = self._drivers.list_drivers(now)
        context.set_studies([driver.study for driver in drivers])
        self.progress.timing.retain_studies(context.studies)
        assigner = Assigner(Forecast(context, self.progress, now))
        assigner.widen_assignments()
        self.admission.open_evaluations(assigner, seconds, now)
        assigner.log_assignments()
        self.admission.drive_studies(assigner.median_slot_count, now)

    def plan_rounds(self, now: float) -> None:
        """Start the rounds that are due, and set `step_interval`."""
        context, sites, planner = self._context, self._context.sites, self.planner
        if now >= planner.next_plan_time:
            planner.plan_rounds(Forecast(context, self.progress, now))
            # Only rounds clear a suspicion or a delay, or tell a cut link from a long training.
            is_stale = context.congestion > 1 or (sites.is_suspected & sites.is_synchronized).any()
            seconds = (
                0
                if is_stale and context.studies
                else _PROBE_FRACTION * self._find_shortest_deadline()
            )
            context.engine.probe_sites(max(seconds, _MIN_PROBE_SECONDS), now)
        if self.has_changes or self._log_index != context.state.log_index:
            self.has_changes, self._log_index, self._change_time = (
                False,
                context.state.log_index,
                now,
            )
        change_time = max(self._change_time, self.progress.report_times.max())
        if change_time >= min(self._admission_time, planner.attempt_time):
            self.step_interval = min(planner.next_plan_time - now, context.config.scan_seconds)
        else:
            self.step_interval = self._compute_idle_interval()

    def _find_shortest_deadline(self) -> float:
        trials = self._context.state.trials
        return float((trials.deadline - trials.opened_time).min(initial=np.inf))

    def _compute_idle_interval(self) -> float:
        seconds = min(_IDLE_SCAN_FRACTION * self._find_shortest_deadline(), _MAX_SCAN_SECONDS)
        return max(seconds, self._context.config.scan_seconds)
