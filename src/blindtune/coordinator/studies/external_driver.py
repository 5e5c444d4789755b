"""Drives a study with `sampler = "external"`: it opens only what the researcher has requested.

The steps follow from the log, so a request waits for no worker. The search still estimates the
result, and chooses the confirmations once the requests have ended.
"""

import dataclasses

import numpy as np

from blindtune.coordinator.studies.decisions import find_waiting_ids
from blindtune.coordinator.studies.holdings import awaits_reservation
from blindtune.coordinator.studies.requested import (
    RequestTable,
    accepts_requests,
    compute_confirmation_reserve,
    tabulate_requests,
)
from blindtune.coordinator.studies.study_driver import StudyDriver
from blindtune.coordinator.studies.study_end import Ending
from blindtune.protocol.messages import NO_IDS
from blindtune.schema.arrays import IntArray
from blindtune.schema.study import EndReason
from blindtune.search.advice import NEW_TRIAL, SearchLimits, Steps
from blindtune.search.budget import LAST_STEP_TIME_FRACTION
from blindtune.search.ranking import MIN_WAITING_COUNT

_ESTIMATE_INTERVAL_SECONDS = 2.0


class ExternalDriver(StudyDriver):
    """`_end_reason` is set once no requested step is left, which lets the confirmations start."""

    _end_reason: EndReason | None = None
    _planned_version: tuple[object, ...] = ()
    _surplus_ids = NO_IDS

    def apply_result(self, now: float) -> None:
        """Also queue the requested steps, and replace the search's prunes."""
        super().apply_result(now)
        progress = self.study.progress
        if progress.state.is_terminal or awaits_reservation(self._state, self.study):
            return
        version = (
            *super()._get_version(now),
            *(progress.request_count, progress.is_search_finished),
            *(progress.open_count, progress.waiting_count, self._state.roster.version),
        )
        # Whatever has removed a requested step from the queue, the log still asks for it.
        if (*version, len(self._queue)) != self._planned_version:
            self._queue_requests(table := tabulate_requests(self.study), now)
            self._planned_version = *version, len(self._queue)
            self._surplus_ids = self._find_surplus_ids(table)
        self.pruned_ids = self._surplus_ids

    def count_demand(self, planned_count: int = 0) -> int:
        """A study that waits for requests takes no share of the steps from the other studies."""
        demand = super().count_demand(planned_count)
        return demand if self._end_reason else min(demand, len(self._queue))

    def _queue_requests(self, table: RequestTable, now: float) -> None:
        study = self.study
        is_late = self._get_time_fraction(now) >= LAST_STEP_TIME_FRACTION
        is_outstanding = table.is_outstanding & (not is_late and not study.repeat_request)
        if not is_outstanding.any() and not accepts_requests(study, now):
            is_finished = study.progress.is_search_finished and not table.is_outstanding.any()
            self._end_reason = EndReason.FINISHED if is_finished else EndReason.MAX_SECONDS
            self._keep_steps(self._queue.is_confirmation)
            return
        indices = np.flatnonzero(is_outstanding & ~table.is_open)
        indices = indices[np.argsort(table.trials[indices] < 0, kind="stable")]
        trials = np.where(table.trials[indices] < 0, NEW_TRIAL, table.trials[indices])
        # An external sampler cannot correct for missing groups, so each release waits for all.
        is_complete = np.ones(len(indices), np.bool_)
        codes = study.enqueued_codes[indices]
        steps = Steps(trials, table.next_rungs[indices], codes, is_complete, ~is_complete)
        count, limit = self._count_affordable_steps(steps, now)
        if limit and not count and not table.is_open.any():
            self._end_reason = limit
            self._keep_steps(self._queue.is_confirmation)
            return
        self._end_reason = None
        self._queue, self._enqueued_indices = steps[:count], indices[:count]

    def _count_affordable_steps(self, steps: Steps, now: float) -> tuple[int, EndReason | None]:
        """An accepted request fits the limits, but the trial that replaces a lost one may not."""
        self._keep_steps(self._queue.is_confirmation)
        limits = self._compute_limits(0, NO_IDS, now)
        epochs, precision = compute_confirmation_reserve(self.study)
        all_epochs = epochs + np.cumsum(self.study.added_epochs[steps.rungs])
        all_precisions = precision + np.cumsum(self._get_precisions(steps))
        start_count = self.study.spec.trial_count - self.study.progress.started_count
        counts = {
            EndReason.TRIAL_COUNT: int((np.cumsum(steps.rungs == 0) <= max(start_count, 0)).sum()),
            EndReason.MAX_EPOCHS: int((all_epochs <= limits.epochs).sum()),
            EndReason.STUDY_BUDGET: int((all_precisions <= limits.precision).sum()),
        }
        limit = min(counts, key=counts.__getitem__)
        return counts[limit], limit if counts[limit] < len(steps) else None

    def _find_surplus_ids(self, table: RequestTable) -> IntArray:
        """Bound the sites' checkpoints: each rung keeps its latest and its best waiting trials."""
        spec, surplus = self.study.spec, [NO_IDS]
        count = max(MIN_WAITING_COUNT, spec.concurrent_trials)
        is_idle = (table.trials >= 0) & ~table.is_open & ~table.is_outstanding
        for rung in range(len(spec.rung_epochs) - 1):
            trials = np.sort(table.trials[is_idle & (table.next_rungs == rung + 1)])
            means = self.study.trials.means[trials, rung]
            order = np.argsort(-means if spec.direction == "maximize" else means)
            surplus.append(np.setdiff1d(trials[:-count], trials[order[:MIN_WAITING_COUNT]]))
        return find_waiting_ids(self.study, np.concatenate(surplus))

    def _discard_outdated_steps(self) -> IntArray:
        """Only an extension outdates the search's advice, which has no step but confirmations."""
        if (commands := self._get_commands())[0] is not self._commands[0]:
            self._keep_steps(~self._queue.is_confirmation)
            self._commands, self._is_request_outdated = commands, self.is_requesting
            self._blocking_ending = None
        return NO_IDS

    def _get_version(self, now: float) -> tuple[object, ...]:
        return self._end_reason, *super()._get_version(now)

    def _request_advice(self, demand: int, is_current: bool, now: float) -> None:
        if self._end_reason:
            super()._request_advice(demand, is_current, now)
        elif not is_current and now >= self._request_time + _ESTIMATE_INTERVAL_SECONDS:
            self._send_request(self._compute_limits(0, NO_IDS, now), now)

    def _compute_limits(self, step_count: int, enqueued: IntArray, now: float) -> SearchLimits:
        limits = super()._compute_limits(step_count, enqueued, now)
        return dataclasses.replace(limits, trial_count=0, is_repeating=True)

    def _find_ending(self, now: float) -> Ending | None:
        if self._end_reason is None:
            return self._blocking_ending
        ending = super()._find_ending(now)
        if ending and ending.reason == EndReason.TRIAL_COUNT:
            return Ending(self._end_reason)
        return ending
