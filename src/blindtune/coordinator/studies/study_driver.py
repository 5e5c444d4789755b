"""Drives one study in the leader: it queries the search, queues its steps, and ends the study."""

import math

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.effects import Outbox, ProposalRequest, ProposalResult, SearchSetup
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.decisions import Pruner, find_waiting_ids
from blindtune.coordinator.studies.enqueued import exclude_indices, find_pending_indices
from blindtune.coordinator.studies.holdings import (
    TOLERANCE,
    awaits_reservation,
    compute_remaining_precision,
    compute_spending_limit,
    has_reported_charges,
    is_spending_limited,
)
from blindtune.coordinator.studies.requested import compute_confirmation_reserve
from blindtune.coordinator.studies.site_shares import compute_affordable_precision
from blindtune.coordinator.studies.study_end import (
    Ending,
    find_abandoned_trials,
    find_short_deadline,
    find_trainer_fault,
)
from blindtune.protocol import records
from blindtune.protocol.messages import NO_IDS
from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray
from blindtune.schema.life_cycle import StudyPhase
from blindtune.schema.study import EndReason, StudyState
from blindtune.search.advice import NEW_TRIAL, Advice, SearchLimits, Steps

_MAX_STEPS_PER_REQUEST = 1000
# Without demand for steps, new results reach the search after this fraction of the study's age.
_REFRESH_AGE_FRACTION = 0.02
_MIN_REFRESH_SECONDS, _MAX_REFRESH_SECONDS = 0.5, 10.0
_ESTIMATE_INTERVAL_SECONDS = 5.0
_RETRY_SECONDS = 2.0
_SPENDING_LIMIT_SECONDS = 5.0
# Of a confirmation's nominal duration. The slowest site lags K sites by about this much or more.
_ADVANCED_FRACTION = 0.5
# After this many errors of the search in a row, a study keeps the result that it has.
_MAX_RESULT_ERROR_COUNT = 5


class SearchError(Exception):
    """A study's search has raised an exception at several requests in a row."""


def _select_regular_starts(steps: Steps) -> BoolArray:
    return np.asarray((steps.trials == NEW_TRIAL) & ~steps.is_confirmation)


class StudyDriver:
    """The leader's volatile state for one study. It has one request to the search at a time.

    Attributes:
        pruned_ids: The evaluations that the latest advice prunes. Some may await a site's lease.
        spare_count: Of K sites, from `Admission.update_spare_counts`.
        idle_count: The same at the site with the fewest slots.
    """

    def __init__(self, state: CampaignState, study: Study, outbox: Outbox, pruner: Pruner) -> None:
        self._pruner, self.pruned_ids = pruner, NO_IDS
        self._state, self.spare_count, self.idle_count = state, 0, 0
        self.study = study
        self._outbox = outbox
        self.active_study_indices = frozenset([study.index])
        self._queue = Steps.create_empty(len(study.space.names))
        self._enqueued_indices: IntArray = np.zeros(0, np.int64)
        self._pending_indices, self._pending_version = NO_IDS, (0, 0, 0)
        self._commands = self._get_commands()
        self._is_request_outdated = self._request_precedes_command = False
        self._overdue_time = -math.inf
        self._blocking_ending: Ending | None = None
        self._request: ProposalRequest | None = None
        self._result: ProposalResult | None = None
        self._requested_enqueued_indices = self._enqueued_indices
        self._requested_version: tuple[object, ...] = ()
        self._requested_extension = study.progress.extension
        self._worker_log_index = self._error_count = self._exception_count = 0
        self._request_time = self._retry_time = self._logged_time = -math.inf
        self._has_all_steps = False
        self._search_end_reason: EndReason | None = None
        self._recommendation = study.recommendation
        self._spending_limit, self._overspending_count = math.inf, 0
        self._spending_version: tuple[object, ...] = ()
        # None if the driver has inherited no open evaluation, or has since seen a release.
        progress = study.progress
        self._inherited_release_count = progress.release_count if progress.open_count else None

    def record_overdue_trainings(self, opened_times: FloatArray, now: float) -> None:
        """Count evaluations that available sites are still training shortly before the deadline."""
        if starts_period := bool(opened_times.max() > self._overdue_time):
            self._overdue_time = now
        event = records.TrainingsOverdue(self.study.index, len(opened_times), starts_period)
        self._outbox.log_event(event, now)

    def count_demand(self, planned_count: int = 0) -> int:
        """Return how many evaluations may open once `planned_count` open ones are released."""
        if self._blocking_ending or self.study.progress.state != StudyState.RUNNING:
            return 0
        free_count = self.study.spec.concurrent_trials - self.study.progress.open_count
        # Half of the steps wait for the planned results, and all do if only one is planned.
        return max(free_count + planned_count // 2, 0)

    def get_steps(self, now: float) -> Steps:
        """Return the queued steps that may open now, best first."""
        self._discard_outdated_steps()
        self._discard_ended_promotions()
        if self._get_time_fraction(now) >= 1:
            self._keep_steps(np.zeros(len(self._queue), np.bool_))
        count = min(self.count_demand(), len(self._queue))
        if not count or not has_reported_charges(self._state, self.study.dataset):
            return self._queue[:0]
        if awaits_reservation(self._state, self.study):
            return self._queue[:0]
        if is_spending_limited(self._state, self.study):
            self._discard_unaffordable_steps()
        return self._queue[:count]

    def _discard_ended_promotions(self) -> None:
        """An end of the study prunes its waiting trials, and the study can continue after that."""
        is_kept = (self._queue.trials == NEW_TRIAL) | (self.get_waiting_rows(self._queue) >= 0)
        if not is_kept.all():
            self._keep_steps(is_kept)

    def _discard_unaffordable_steps(self) -> None:
        """Since the advice, another study or a lower quota may have taken the unreserved budget."""
        state, study = self._state, self.study
        precision = self._get_precisions(self._queue).sum() * (1 - TOLERANCE)
        if precision <= compute_remaining_precision(state, study, study.reserved_fraction):
            return
        if precision > compute_remaining_precision(state, study):
            self._discard_advice()
            self._overspending_count += 1

    def _discard_advice(self) -> None:
        """Drop the queued steps, and those of the request in flight."""
        self._keep_steps(np.zeros(len(self._queue), np.bool_))
        self._is_request_outdated = self.is_requesting

    def _compute_remaining_precision(self, now: float) -> float:
        """The spending limit depends on all studies, so advice may use one that is outdated."""
        study, progress = self.study, self.study.progress
        if self._needs_result():
            return study.precision_budget - study.spent_precision
        version = (
            *(*self._get_commands(), progress.request_count, progress.reserved_fraction),
            *(self._overspending_count, now // _SPENDING_LIMIT_SECONDS),
        )
        if version != self._spending_version:
            self._spending_version = version
            self._spending_limit = compute_spending_limit(self._state, study)
        return compute_remaining_precision(self._state, study, self._spending_limit)

    def _get_commands(self) -> tuple[records.StudyExtended | None, int]:
        return self.study.progress.extension, len(self.study.enqueued_codes)

    def _discard_outdated_steps(self) -> IntArray:
        """Fit the queue to the latest commands. Return the enqueued indices that need a step."""
        if (commands := self._get_commands()) != self._commands:
            if commands[0] is not self._commands[0]:
                self._blocking_ending = None
            self._commands, self._request_precedes_command = commands, self.is_requesting
            self._fit_queue_to_limits()
        if len(indices := self._find_unqueued_indices()):
            self._keep_steps(~_select_regular_starts(self._queue) | (self._enqueued_indices >= 0))
        return indices

    def _find_unqueued_indices(self) -> IntArray:
        """Return the pending enqueued indices without a step. A step asks for them many times."""
        study = self.study
        if not len(study.enqueued_codes):
            return NO_IDS
        changed_index = int(study.trials.changed_index.max(initial=0))
        version = len(study.enqueued_codes), changed_index, study.progress.first_attempt_trial
        if version != self._pending_version:
            self._pending_version, self._pending_indices = version, find_pending_indices(study)
        return exclude_indices(study, self._pending_indices, self._enqueued_indices)

    def _fit_queue_to_limits(self) -> None:
        """Of steps that a command preceded, keep those that leave room for what it has accepted.

        The command's check has counted their trials, epochs and budget as free. The enqueued
        configurations get those first, then the proposals, and then the promotions.
        """
        study, progress = self.study, self.study.progress
        is_kept = ~self._queue.is_confirmation & (study.repeat_request is None)
        is_proposal = _select_regular_starts(self._queue) & (self._enqueued_indices < 0)
        pending_count = len(self._find_unqueued_indices())
        self._keep_steps(is_kept & ~(is_proposal & bool(pending_count or study.is_enqueued_only)))
        rungs, is_start = self._queue.rungs, self._queue.trials == NEW_TRIAL
        free_count = study.spec.trial_count - progress.started_count
        start_counts = np.where(is_start, is_start.cumsum(), is_start.sum()) + pending_count

        def accumulate_costs(costs: AnyArray, counts: IntArray) -> FloatArray:
            return np.asarray(costs[0] * counts + ~is_start * (costs[rungs] * ~is_start).cumsum())

        epochs, precision = compute_confirmation_reserve(study)
        all_epochs = accumulate_costs(study.added_epochs, start_counts) + np.where(
            self._enqueued_indices < 0,
            progress.assigned_epochs + epochs,
            study.compute_min_epochs(0),
        )
        # As in the search, a promotion leaves the budget of all trials that have yet to start.
        counts = np.where(is_start, start_counts, free_count)
        all_precisions = precision + accumulate_costs(study.rung_precisions, counts)
        self._keep_steps(
            (~is_start | (start_counts <= free_count))
            & (all_epochs <= (study.spec.max_epochs or math.inf))
            & (all_precisions <= compute_remaining_precision(self._state, study))
        )

    def get_waiting_ids(self, steps: Steps) -> IntArray:
        """Return the id of the waiting evaluation that each step promotes, or -1."""
        ids, is_promotion = np.full(len(steps), -1), steps.trials != NEW_TRIAL
        numbers, rungs = steps.trials[is_promotion], steps.rungs[is_promotion]
        ids[is_promotion] = self.study.get_evaluation_ids(numbers, rungs - 1)
        return ids

    def get_waiting_rows(self, steps: Steps) -> IntArray:
        """Return each step's row in `CampaignState.waiting`, or -1 for a new trial."""
        return self._state.waiting.find_rows(self.get_waiting_ids(steps))

    def take_steps(self, indices: IntArray) -> tuple[Steps, IntArray]:
        """Dequeue steps of `get_steps`. Also return their `TrialsStarted.enqueued_indices`."""
        taken = self._queue[indices], self._enqueued_indices[indices]
        self._is_request_outdated |= self.is_requesting and bool(taken[0].is_confirmation.any())
        self._keep_steps(np.bincount(indices, minlength=len(self._queue)) == 0)
        return taken

    def _keep_steps(self, rows: BoolArray | IntArray) -> None:
        self._queue, self._enqueued_indices = self._queue[rows], self._enqueued_indices[rows]

    def add_result(self, result: ProposalResult) -> None:
        """Keep the answer to the study's request for the next `apply_result`."""
        self._result = result

    @property
    def is_requesting(self) -> bool:
        return self._request is not None

    def apply_result(self, now: float) -> None:
        """Take the steps and the prunes of an answer that has arrived."""
        # A new leader gets advice before it can offer, and promotions would queue behind that.
        if self._inherited_release_count not in (None, self.study.progress.release_count):
            self._inherited_release_count = None
            self._discard_advice()
        request, result = self._request, self._result
        if self.study.progress.state.is_terminal:
            self.pruned_ids = NO_IDS
        if request is None or result is None:
            return
        self._discard_outdated_steps()
        is_outdated, self._is_request_outdated = self._is_request_outdated, False
        precedes_command, self._request_precedes_command = self._request_precedes_command, False
        self._request = self._result = None
        self.study.search_error = result.error
        self._error_count = 0 if result.advice else self._error_count + bool(result.error)
        self._exception_count = 0 if result.advice else self._exception_count + result.has_raised
        if result.advice is None:
            self._worker_log_index, self._requested_version = 0, ()
            self._retry_time = now + (_RETRY_SECONDS if result.error else 0)
            if self._exception_count >= _MAX_RESULT_ERROR_COUNT and not self._needs_result():
                raise SearchError(result.error)
            return
        if result.advice.has_result:
            self._recommendation = result.advice.recommendation
        self._search_end_reason = result.advice.end_reason
        self._has_all_steps = len(result.advice.steps) < request.limits.step_count
        self._has_all_steps &= not (is_outdated or precedes_command)
        if self.study.progress.state.is_terminal or is_outdated:
            return
        self._queue_steps(result.advice, request.limits)
        if precedes_command:
            self._fit_queue_to_limits()
        self.pruned_ids = find_waiting_ids(self.study, result.advice.pruned_trials)

    def _queue_steps(self, advice: Advice, limits: SearchLimits) -> None:
        """Each advice replaces the queued confirmations, which later releases may have outdated."""
        first_index = np.r_[np.flatnonzero(self._queue.is_confirmation), np.inf][0]
        self._keep_steps(~self._queue.is_confirmation)
        is_affordable = np.cumsum(self._get_precisions(advice.steps)) <= limits.precision
        if not is_affordable.all():
            self._has_all_steps, self._search_end_reason = True, EndReason.STUDY_BUDGET
        steps = advice.steps[is_affordable]
        indices, pending = np.full(len(steps), -1), self._requested_enqueued_indices
        starts = np.flatnonzero(_select_regular_starts(steps))[: len(pending)]
        indices[starts] = pending[: len(starts)]
        self._queue += steps
        self._enqueued_indices = np.append(self._enqueued_indices, indices)
        # They keep their index, since each advice would delay them again at the queue's end.
        keys = np.arange(len(self._queue), dtype=np.float64)
        keys = np.where(self._queue.is_confirmation, keys.clip(max=first_index - 0.5), keys)
        self._keep_steps(np.argsort(keys, kind="stable"))
        self._keep_steps(~np.isin(self._queue.trials, advice.pruned_trials))
        self._discard_ended_promotions()

    def _get_precisions(self, steps: Steps) -> FloatArray:
        regular = self.study.rung_precisions[steps.rungs]
        return np.where(steps.is_confirmation, self.study.confirmation_precision, regular)

    def _get_time_fraction(self, now: float) -> float:
        limit = self.study.spec.max_seconds or math.inf
        return min(max(self.study.progress.get_running_seconds(now), 0.0), limit) / limit

    def _get_version(self, now: float) -> tuple[object, ...]:
        """Return a value that changes whenever the search may answer differently. Time is last."""
        study, progress = self.study, self.study.progress
        unreleased_count = len(study.trials) - progress.started_count
        time_percent = int(100 * self._get_time_fraction(now))
        counts = progress.release_count, unreleased_count, len(study.enqueued_codes)
        flags = progress.open_count == 0, self._needs_result(), time_percent == 100
        return *counts, *flags, self._overspending_count, progress.extension, time_percent

    def _needs_result(self) -> bool:
        return bool(self._blocking_ending) or self.study.progress.state != StudyState.RUNNING

    def advance_study(self, demand: int, site_shortage: Ending | None, now: float) -> None:
        """Log the study's progress, and ask for the steps that `demand` evaluations need."""
        study = self.study
        if study.progress.state != StudyState.RUNNING:
            self._update_result(now)
            return
        self._log_final_stage(now)
        self._blocking_ending = (
            site_shortage or find_trainer_fault(study) or find_short_deadline(study)
        )
        is_current = (version := self._get_version(now)) == self._requested_version
        # Advice can take longer than a percent of `max_seconds`, and would then never be current.
        is_settled = version[:-1] == self._requested_version[:-1] or bool(study.search_error)
        is_settled &= not self.is_requesting
        ending = self._find_ending(now) if is_settled and not study.progress.open_count else None
        study.awaits_search, study.awaits_leases = not len(self._queue), ending is not None
        self.log_recommendation(now, is_final=ending is not None)
        if ending:
            self._pruner.end_waiting_trials(study, now)
            if study.progress.waiting_count:
                return
            reason, detail = ending
            event = records.StudyStateChanged(study.index, reason.state, detail, reason)
            self._outbox.log_event(event, now)
        elif not self.is_requesting and now >= self._retry_time:
            self._request_advice(demand, is_current, now)

    def _log_final_stage(self, now: float) -> None:
        trials, progress = self.study.trials, self.study.progress
        is_confirming = trials.is_confirmation[progress.first_attempt_trial :].any()
        if progress.phase == StudyPhase.SEARCHING and is_confirming:
            self._outbox.log_event(records.FinalStageStarted(self.study.index), now)

    def _update_result(self, now: float) -> None:
        """Let the result of a paused or cancelled study use the releases that the search lacks."""
        study = self.study
        if not study.progress.is_result_pending or self.is_requesting:
            return
        is_current = self._get_version(now) == self._requested_version
        is_final = is_current or self._error_count >= _MAX_RESULT_ERROR_COUNT
        is_final &= not study.progress.open_count
        self.log_recommendation(now, is_final)
        if is_final:
            self._outbox.log_event(records.ResultUpdated(study.index), now)
            if study.progress.is_final:
                self._pruner.end_waiting_trials(study, now)
        elif not is_current and now >= self._retry_time:
            self._send_request(self._compute_limits(0, NO_IDS, now), now)

    def _find_ending(self, now: float) -> Ending | None:
        study = self.study
        if self._blocking_ending or study.search_error:
            return self._blocking_ending
        if len(self._queue) or not self._has_all_steps:
            return None
        missing_count = study.spec.trial_count - study.progress.started_count
        if study.is_enqueued_only:
            missing_count = min(missing_count, len(find_pending_indices(study)))
        reason = self._search_end_reason
        if (request := study.repeat_request) and request.end_reason:
            # Released repeats complete a study that lacked only its confirmations.
            has_ended = missing_count <= 0 or reason not in (None, EndReason.STUDY_BUDGET)
            if request.end_reason != EndReason.TRAINER_FAILURES or not has_ended:
                return Ending(request.end_reason, request.end_detail)
        if fault := find_trainer_fault(study, is_final=True):
            return fault
        if missing_count > 0 and self._get_time_fraction(now) >= 1:
            return Ending(EndReason.MAX_SECONDS)
        if reason == EndReason.STUDY_BUDGET:
            if missing_count > study.trials.has_failed[~study.trials.is_confirmation].sum():
                return self._describe_spent_share()
        elif reason and missing_count > 0:
            return Ending(reason)
        return find_abandoned_trials(study) or Ending(EndReason.TRIAL_COUNT)

    def _describe_spent_share(self) -> Ending:
        study, size = self.study, self._state.roster.minimum_cohort_size
        if study.spec.total_noise:
            detail = "its owner's quota, or the other studies' shares, leave it no more budget"
            return Ending(EndReason.STUDY_BUDGET, detail)
        precision = study.spent_precision + compute_affordable_precision(self._state, study)
        if precision + study.rung_precisions[0] < study.precision_budget:
            detail = f"fewer than K = {size} sites can pay for more within the study's share"
            return Ending(EndReason.SITE_BUDGETS, detail)
        detail = "abandoned trials have used up the study's budget_fraction"
        return Ending(EndReason.STUDY_BUDGET, detail)

    def log_recommendation(self, now: float, is_final: bool) -> None:
        """Log another recommended trial at once, and a mere change of its estimate rarely.

        Sites keep the model of the recommendation that a study ends with, so that one is final.
        """
        latest, logged = self._recommendation, self.study.recommendation
        if latest == logged or self.study.progress.is_final:
            return
        is_due = latest is None or logged is None or logged.trial != latest.trial or is_final
        is_due |= now >= self._logged_time + _ESTIMATE_INTERVAL_SECONDS
        if is_due:
            self._outbox.log_event(records.RecommendationChanged(self.study.index, latest), now)
            self._logged_time = now

    def _request_advice(self, demand: int, is_current: bool, now: float) -> None:
        if awaits_reservation(self._state, self.study):
            return
        progress, enqueued = self.study.progress, self._discard_outdated_steps()
        # An idle study asks for a step even without a free slot, to learn whether it has ended.
        missing_count = max(demand, int(not progress.open_count)) - len(self._queue)
        step_count = min(max(missing_count, 0), _MAX_STEPS_PER_REQUEST)
        if is_current and (self._has_all_steps or not step_count):
            return
        interval = 0 if step_count else _REFRESH_AGE_FRACTION * (now - progress.created_time)
        interval = min(max(interval, _MIN_REFRESH_SECONDS), _MAX_REFRESH_SECONDS)
        is_urgent = step_count > len(self._queue) or not progress.open_count
        if is_urgent or now >= self._request_time + interval:
            self._requested_enqueued_indices = enqueued
            self._send_request(self._compute_limits(step_count, enqueued, now), now)

    def _compute_limits(self, step_count: int, enqueued: IntArray, now: float) -> SearchLimits:
        study, progress = self.study, self.study.progress
        queue = self._queue[~self._queue.is_confirmation]
        started_count = progress.started_count + int(_select_regular_starts(queue).sum())
        precision = self._compute_remaining_precision(now) - self._get_precisions(queue).sum()
        queued_epochs = int(study.count_epochs(queue.rungs, queue.is_confirmation).sum())
        trial_count = max(study.spec.trial_count - started_count, 0)
        step_count += len(self._queue) - len(queue)
        codes = study.enqueued_codes[enqueued[: step_count + 1]]
        return SearchLimits(
            step_count=step_count,
            queued=queue,
            enqueued=codes,
            omitted_count=len(enqueued) - len(codes),
            trial_count=min(trial_count, len(enqueued)) if study.is_enqueued_only else trial_count,
            precision=max(float(precision), 0),
            rung_precisions=study.rung_precisions,
            confirmation_precision=study.confirmation_precision,
            epochs=(study.spec.max_epochs or math.inf) - progress.assigned_epochs - queued_epochs,
            time_fraction=self._get_time_fraction(now),
            repeat_count=study.repeat_count,
            is_repeating=study.repeat_request is not None,
            absent_sites=tuple(study.absent_sites.tolist()),
            is_extended=progress.extension is not None,
            first_attempt_trial=progress.first_attempt_trial,
            needs_result=self._needs_result(),
            spare_count=-1 if self._is_confirmation_advanced(now) else self.spare_count,
            idle_count=self.idle_count,
        )

    def _is_confirmation_advanced(self, now: float) -> bool:
        """Return whether a confirmation that opens now would outlast the open ones."""
        evaluations, spec = self._state.evaluations, self.study.spec
        is_own = evaluations.is_confirmation & (evaluations.study_indices == self.study.index)
        ages = now - evaluations.opened_time[is_own]
        seconds = spec.deadline_base_seconds + spec.seconds_per_epoch * spec.rung_epochs[-1]
        return bool(ages.max(initial=0) > _ADVANCED_FRACTION * seconds)

    def _copy_changed_rows(self) -> tuple[IntArray, dict[str, AnyArray]]:
        """Return the numbers and the columns of the trials that the search has yet to get."""
        trials = self.study.trials
        numbers = np.flatnonzero(trials.changed_index > self._worker_log_index)
        return numbers, {name: rows[numbers] for name, rows in trials.get_columns().items()}

    def _send_request(self, limits: SearchLimits, now: float) -> None:
        study, setup = self.study, None
        if self._requested_extension is not study.progress.extension:
            self._worker_log_index, self._requested_extension = 0, study.progress.extension
        if not self._worker_log_index:
            sources = [self._state.studies_by_name[name] for name in study.spec.warm_start_names]
            copies = [
                (source.spec, source.copy_results())
                for source in sources
                if study.spec.has_same_objective(source.spec)
            ]
            # With the same seed, a restored study would propose the lost trials' settings again.
            seed = study.spec.seed ^ self._state.number_offset
            spec = replace(study.spec, seed=seed, common_seed=study.definition.has_common_seed)
            setup = SearchSetup(spec, study.population, copies)
        numbers, rows = self._copy_changed_rows()
        self._request = ProposalRequest(
            study_index=study.index,
            setup=setup,
            base_log_index=self._worker_log_index,
            log_index=self._state.log_index,
            changed_numbers=numbers,
            changed_rows=rows,
            limits=limits,
            active_study_indices=self.active_study_indices,
            site_reports=study.progress.copy_site_reports(),
        )
        self._outbox.effects.proposal_requests.append(self._request)
        self._request_time, self._requested_version = now, self._get_version(now)
        self._worker_log_index = self._state.log_index
