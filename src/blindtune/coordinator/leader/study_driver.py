"""Drives one study in the leader: its proposal requests, its demand for trials, and its end."""

import numpy as np

from blindtune.coordinator.effects import Outbox, ProposalRequest, ProposalResult
from blindtune.coordinator.scheduling.overdue_trainings import OverdueStreak
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol import records
from blindtune.protocol.messages import DeclineReason
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import Recommendation, StudyState
from blindtune.search.scheduler import count_startable_trials

_MAX_PROPOSALS_PER_REQUEST = 1000
_RECOMMENDATION_AGE_FRACTION = 0.02
_RECOMMENDATION_INTERVAL_RANGE = (1.0, 10.0)
_TOP_UP_SECONDS = 0.7
_ESTIMATE_INTERVAL_SECONDS = 5.0
# This fraction of the evaluations in planned rounds is expected to free a slot, so that many
# proposals are computed ahead. A study with few open trials waits for its latest results instead.
_PREFETCH_FRACTION = 0.6
_MIN_FAILED_TRIAL_LIMIT = 20
OVERDUE_REASON = "too few sites finished training before the deadline"


class StudyDriver:
    """The leader's volatile state for one study that has not ended."""

    def __init__(self, state: CampaignState, study: Study, outbox: Outbox) -> None:
        self._state = state
        self.study = study
        self._outbox = outbox
        self._proposals: FloatArray = np.zeros((0, len(study.space.names)))
        self._has_result = self._is_requesting = False
        self._requested_release_count = self._recommended_release_count = 0
        self._request_time = self._logged_time = -np.inf
        self._recommendation: Recommendation | None = None
        self._failed_count = self._release_count_at_failure = 0
        self._overdue_streak = OverdueStreak(study.progress.release_count)

    def record_failures(self, count: int) -> None:
        """Count evaluations that were abandoned because too many sites declined them."""
        if self._release_count_at_failure != self.study.progress.release_count:
            self._failed_count = 0
        self._release_count_at_failure = self.study.progress.release_count
        self._failed_count += count

    def record_overdue_trainings(self, opened_times: FloatArray, now: float) -> None:
        """Count evaluations that available sites are still training shortly before the deadline."""
        self._refresh_overdue_streak().add_evaluations(opened_times, now)

    def _refresh_overdue_streak(self) -> OverdueStreak:
        if self._overdue_streak.release_count != self.study.progress.release_count:
            self._overdue_streak = OverdueStreak(self.study.progress.release_count)
        return self._overdue_streak

    def _count_remaining_trials(self, now: float) -> int:
        spec, progress = self.study.spec, self.study.progress
        if spec.max_seconds is not None and now >= progress.created_time + spec.max_seconds:
            return 0
        remaining_count = spec.trial_count - progress.finished_count - progress.open_count
        if spec.max_epochs is not None:
            remaining_epochs = max(spec.max_epochs - progress.assigned_epochs, 0)
            remaining_count = min(remaining_count, remaining_epochs // spec.rung_epochs[0])
        return remaining_count

    def _count_affordable_trials(self) -> int:
        limit = self.study.definition.max_charged_trials
        if limit is None:
            return self.study.spec.trial_count
        return limit - self.study.progress.charged_count

    def _find_early_end(self, declines: IntArray) -> records.StudyStateChanged | None:
        """Return the end of the study, if something keeps it from ever starting more trials."""
        roster, study = self._state.roster, self.study
        spare_count = roster.active_count - roster.minimum_cohort_size
        declined_count = np.count_nonzero(declines)
        policy_count = np.count_nonzero(declines == DeclineReason.POLICY.value)
        budget_count = declined_count - policy_count
        shortage = f"which leaves fewer than K = {roster.minimum_cohort_size}"
        if policy_count > spare_count:
            state = StudyState.INSUFFICIENT_SITES
            reason = f"the policies of {policy_count} sites decline the study, {shortage}"
        elif declined_count > spare_count >= budget_count and not study.progress.release_count:
            # The declines that arrive first end the study, so more policies may decline it.
            state = StudyState.INSUFFICIENT_SITES
            reason = (
                f"the policies of {policy_count} sites and the budgets of {budget_count} "
                f"decline the study, {shortage}"
            )
        elif declined_count > spare_count:
            state = StudyState.BUDGET_EXHAUSTED
            reason = f"{budget_count} sites have spent their budgets, {shortage}"
        elif self._count_affordable_trials() <= 0:
            state = StudyState.BUDGET_EXHAUSTED
            reason = "abandoned trials have used up the study's budget_fraction"
        elif self._failed_count >= max(_MIN_FAILED_TRIAL_LIMIT, 2 * study.spec.concurrent_trials):
            state = StudyState.INSUFFICIENT_SITES
            reason = f"the sites' trainers failed in {self._failed_count} trials in a row"
        elif (streak := self._refresh_overdue_streak()).is_conclusive:
            state = StudyState.INSUFFICIENT_SITES
            reason = f"{OVERDUE_REASON} in {streak.trial_count} trials in a row"
        else:
            return None
        return records.StudyStateChanged(study.index, state, reason)

    def count_demand(
        self, declines: IntArray, responding: BoolArray, now: float, freed_count: int = 0
    ) -> int:
        """Return how many trials the study could start once `freed_count` open ones end."""
        study = self.study
        remaining_count = min(self._count_remaining_trials(now), self._count_affordable_trials())
        if (
            remaining_count <= 0
            or study.progress.state != StudyState.RUNNING
            or self._find_early_end(declines)
            or (responding & (declines == 0)).sum() < self._state.roster.minimum_cohort_size
        ):
            return 0
        open_count = study.progress.open_count - freed_count
        startable_count = count_startable_trials(study.spec, study.get_results(), open_count)
        return max(min(remaining_count, startable_count), 0)

    def count_startable(self) -> int:
        """Return the number of configurations at hand."""
        return len(self.study.get_waiting_enqueued_codes()) + len(self._proposals)

    def take_codes(self, count: int) -> FloatArray:
        """Return the next configurations, enqueued ones first."""
        enqueued = self.study.get_waiting_enqueued_codes()[:count]
        proposed, self._proposals = np.split(self._proposals, [count - len(enqueued)])
        return np.concatenate([enqueued, proposed])

    @staticmethod
    def count_prefetched(planned_count: int) -> int:
        """Return how many slots the study's planned evaluations are expected to free."""
        return int(_PREFETCH_FRACTION * planned_count)

    def request_proposals(
        self, demand: int, unfinished_study_indices: frozenset[int], now: float
    ) -> None:
        """Request the missing proposals, or a new recommendation if results have changed."""
        study = self.study
        count = min(max(demand - self.count_startable(), 0), _MAX_PROPOSALS_PER_REQUEST)
        # A request copies the study's results, so small top-ups wait while proposals are at hand.
        if count < self.count_startable() and now < self._request_time + _TOP_UP_SECONDS:
            return
        has_news = study.progress.release_count > self._requested_release_count
        interval = _RECOMMENDATION_AGE_FRACTION * (now - study.progress.created_time)
        is_due = now >= self._request_time + np.clip(interval, *_RECOMMENDATION_INTERVAL_RANGE)
        if self._is_requesting or not (
            count or (has_news and (is_due or not study.progress.open_count))
        ):
            return
        source = (
            None
            if self._has_result
            else self._state.studies_by_name.get(study.spec.warm_start or "")
        )
        self._is_requesting, self._request_time = True, now
        self._requested_release_count = study.progress.release_count
        self._outbox.effects.proposal_requests.append(
            ProposalRequest(
                study_index=study.index,
                spec=study.spec,
                results=study.copy_results(),
                count=count,
                queued=np.concatenate([study.get_waiting_enqueued_codes(), self._proposals]),
                warm_start=(source.spec, source.copy_results()) if source else None,
                unfinished_study_indices=unfinished_study_indices,
            )
        )

    def add_result(self, result: ProposalResult) -> None:
        """Take the answer to the study's request."""
        self._has_result, self._is_requesting = True, False
        self._proposals = np.concatenate([self._proposals, result.codes])
        self._recommendation = result.recommendation
        self.study.forecasts = result.forecasts
        self._recommended_release_count = self._requested_release_count

    def log_progress(self, declines: IntArray, now: float) -> None:
        """Log a changed recommendation, and the study's end once that recommendation is final."""
        study, progress = self.study, self.study.progress
        end = None
        if not progress.open_count and self._recommended_release_count == progress.release_count:
            is_complete = self._count_remaining_trials(now) <= 0
            completion = records.StudyStateChanged(study.index, StudyState.COMPLETED)
            end = completion if is_complete else self._find_early_end(declines)
        logged = progress.recommendations[-1][1] if progress.recommendations else None
        if (latest := self._recommendation) and latest != logged:
            is_new_trial = logged is None or logged.trial != latest.trial
            if is_new_trial or end or now >= self._logged_time + _ESTIMATE_INTERVAL_SECONDS:
                self._outbox.log_event(records.RecommendationChanged(study.index, latest), now)
                self._logged_time = now
        if end:
            self._outbox.log_event(end, now)
