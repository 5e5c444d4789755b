"""Runs planned rounds through the submit, commit, confirm, reveal and release steps.

Before its commit a round can only be aborted. After it, it can only be finished or abandoned.
"""

from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.rounds.committed_round import CommittedRound, UnmaskingResponse
from blindtune.coordinator.rounds.link_timing import StepTimer
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.scheduling.round_planner import RoundPlanner
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages, records
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.round_submissions import RoundSubmissions
from blindtune.protocol.round_unmasking import RoundUnmasking
from blindtune.schema.arrays import BoolArray, UInt64Array

_QUIET_SECONDS = 0.15
_LATE_SUBMISSION_SECONDS = 0.5
# A `MaskRemoval` of a higher cost, about 40 ms, would stall the leader, so its caller computes it.
_MAX_INLINE_REMOVAL_COST = 30_000_000


@dataclass
class _SubmittingRound:
    submissions: RoundSubmissions
    timer: StepTimer
    members: BoolArray
    max_lag: float


class RoundEngine:
    """Takes over the committed rounds of the log, and aborts all its other rounds."""

    def __init__(
        self,
        state: CampaignState,
        sites: SiteDirectory,
        planner: RoundPlanner,
        outbox: Outbox,
        now: float,
    ) -> None:
        self._state = state
        self._sites = sites
        self._planner = planner
        self._outbox = outbox
        self._submitting: dict[int, _SubmittingRound] = {}
        self._committed: dict[int, CommittedRound] = {}
        self._suspended_sessions: dict[int, messages.Session | None] = {}
        self._ended_steps: list[tuple[float, StepTimer, BoolArray]] = []
        for logged in state.rounds.values():
            if logged.plan and logged.commit:
                self._start_unmasking(logged.plan, logged.commit, now)
        self._abort_rounds([index for index in state.rounds if index not in self._committed], now)

    @property
    def is_active(self) -> bool:
        return bool(self._submitting or self._committed)

    def handle_response(
        self, site_index: int, message: messages.Submit | UnmaskingResponse
    ) -> None:
        """Pass a response to its round. One for another step is late, and is ignored."""
        if isinstance(message, messages.Submit):
            if submitting := self._submitting.get(message.round_id):
                submitting.submissions.add_submission(site_index, message)
        elif committed := self._committed.get(message.round_id):
            committed.handle_response(site_index, message)

    def handle_totals(self, round_id: int, totals: UInt64Array) -> None:
        """Keep the totals for the next step, unless the round has been abandoned meanwhile."""
        if committed := self._committed.get(round_id):
            committed.totals = totals

    def resend_commits(self, sites: BoolArray) -> None:
        """Repeat the requests of committed rounds for sites with a new connection or leader."""
        for committed in self._committed.values():
            committed.resend_commit(sites)

    def resend_plans(self, sites: BoolArray) -> None:
        """Repeat the plans that await a submission from sites that have just synchronized."""
        for submitting in self._submitting.values():
            awaited = submitting.timer.asked & ~submitting.timer.has_responded
            self._outbox.broadcast_message(sites & awaited, submitting.submissions.plan)

    def start_rounds(self, now: float) -> None:
        """Plan the rounds that are due, and start their submission timers."""
        for planned in self._planner.plan_rounds(now):
            plan, cohorts = planned.submissions.plan, planned.submissions.cohorts
            key = plan.round_id, messages.Submit
            self._submitting[plan.round_id] = _SubmittingRound(
                planned.submissions,
                self._sites.timing.start_timer(key, now, cohorts.participants),
                cohorts.select_any_members(),
                planned.max_lag,
            )

    def find_unfinishable_round_ids(self, now: float) -> list[int]:
        """Return the committed rounds that can never be unmasked."""
        return [index for index, each in self._committed.items() if each.is_unfinishable(now)]

    def abort_closed_rounds(self, now: float) -> None:
        """After evaluations closed without a release, end the rounds that must not release."""
        find_rows = self._state.trials.find_rows
        round_ids = [
            round_id
            for round_id, submitting in self._submitting.items()
            if (find_rows(submitting.submissions.plan.evaluation_ids) < 0).any()
        ]
        round_ids += [
            round_id
            for round_id, committed in self._committed.items()
            if (find_rows(committed.unmasking.plan.evaluation_ids) < 0).all()
        ]
        self._abort_rounds(round_ids, now)

    def _abort_rounds(self, round_ids: list[int], now: float) -> None:
        if round_ids:
            self._outbox.log_event(records.RoundsAborted(round_ids), now)
            for round_id in round_ids:
                self._submitting.pop(round_id, None)
                self._committed.pop(round_id, None)

    def advance_rounds(self, now: float) -> None:
        """End each step that has its quorum, or has timed out."""
        for committed in list(self._committed.values()):
            if removal := committed.advance_steps(now):
                self._start_mask_removal(committed, removal)
            if committed.repair:
                self._suspend_sites(committed.repair.owners & committed.select_table_members(), now)
            if committed.totals is not None:
                self._release_round(committed.unmasking.plan, committed.totals, now)
        self._reject_suspended_sessions()
        for submitting in list(self._submitting.values()):
            self._end_submissions(submitting, now)
        self._count_dropouts(now)

    def _count_dropouts(self, now: float) -> None:
        """A late submitter is no dropout: a round that needs it for its floors waits for it."""
        while self._ended_steps and self._ended_steps[0][0] <= now:
            _, timer, awaited = self._ended_steps.pop(0)
            if awaited_count := int(awaited.sum()):
                missing_count = int((awaited & ~timer.has_responded).sum())
                self._planner.record_dropouts(missing_count, awaited_count)

    def _end_submissions(self, submitting: _SubmittingRound, now: float) -> None:
        timing, timer, submissions = self._sites.timing, submitting.timer, submitting.submissions
        awaited = submitting.members & self._sites.is_connected
        is_expired = now >= timer.sent_time + timing.hard_timeout + submitting.max_lag
        if not is_expired and not timing.has_timed_out(timer, awaited, now, submitting.max_lag):
            return
        survivors = submissions.cohorts.select_survivors(submissions.has_submitted)
        meets_floors = submissions.cohorts.meets_floors(survivors)
        missing = awaited & ~timer.has_responded
        if not meets_floors and not is_expired and missing.any():
            # Late submissions are cheaper than a retry, so wait for as long as some still arrive.
            possible = submissions.cohorts.select_survivors(submissions.has_submitted | missing)
            is_quiet = (
                timer.reference_time is not None
                and now >= timer.last_response_time + _QUIET_SECONDS + timing.queueing_delay
            )
            if not is_quiet and submissions.cohorts.meets_floors(possible):
                return
        self._sites.suspect_silent_sites(timer)
        self._ended_steps.append(
            (now + _LATE_SUBMISSION_SECONDS + timing.queueing_delay, timer, awaited)
        )
        if not meets_floors:
            self._abort_rounds([submissions.plan.round_id], now)
            self._planner.expedite_retry()
            return
        commit = submissions.create_commit(survivors)
        self._outbox.log_event(commit, now)
        del self._submitting[commit.round_id]
        committed = self._start_unmasking(submissions.plan, commit, now)
        committed.request_sealed_shares(submissions, timer.sent_time)

    def _start_unmasking(
        self, plan: messages.Plan, commit: records.RoundCommitted, now: float
    ) -> CommittedRound:
        unmasking = RoundUnmasking(self._state.roster, plan, commit)
        committed = CommittedRound(unmasking, self._state, self._sites, self._outbox, now)
        self._committed[plan.round_id] = committed
        return committed

    def _suspend_sites(self, sites: BoolArray, now: float) -> None:
        """Keep sessions with an invalid escrow out of every further commit."""
        for site_index in np.flatnonzero(sites).tolist():
            self._suspended_sessions[site_index] = self._state.sessions[site_index]
        self._sites.is_synchronized &= ~sites
        round_ids = [
            round_id
            for round_id, submitting in self._submitting.items()
            if (submitting.submissions.cohorts.participants & sites).any()
        ]
        self._abort_rounds(round_ids, now)

    def _reject_suspended_sessions(self) -> None:
        """A site keeps its connection while a committed round may need its seeds."""
        for site_index in list(self._suspended_sessions):
            if not any(
                each.unmasking.participants[site_index] for each in self._committed.values()
            ):
                self._sites.reject_session(site_index, self._suspended_sessions.pop(site_index))

    def _start_mask_removal(self, committed: CommittedRound, removal: MaskRemoval) -> None:
        if removal.estimate_cost() <= _MAX_INLINE_REMOVAL_COST:
            committed.totals = removal.compute_totals()
        else:
            self._outbox.effects.mask_removals.append(removal)

    def _release_round(self, plan: messages.Plan, totals: UInt64Array, now: float) -> None:
        """Log the totals and decisions. Closed evaluations get neither."""
        is_open = self._state.trials.find_rows(plan.evaluation_ids) >= 0
        evaluation_ids, totals = plan.evaluation_ids[is_open], totals[is_open]
        outcomes = self._state.get_release_outcomes(evaluation_ids)
        self._outbox.log_event(
            records.RoundReleased(plan.round_id, evaluation_ids, totals, outcomes), now
        )
        del self._committed[plan.round_id]
