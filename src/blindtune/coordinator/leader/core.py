"""The leader's state machine for one term. It does no I/O: see `LeaderEffects`."""

import numpy as np

from blindtune.coordinator.effects import LeaderEffects, Outbox, ProposalResult
from blindtune.coordinator.leader.announcements import build_sync, build_update
from blindtune.coordinator.leader.commands import Command, convert_command
from blindtune.coordinator.rounds.committed_round import UnmaskingResponse
from blindtune.coordinator.rounds.round_engine import RoundEngine
from blindtune.coordinator.rounds.round_pool import RoundPool
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.scheduling.admission import Admission
from blindtune.coordinator.scheduling.readiness import READY, Readiness
from blindtune.coordinator.scheduling.round_planner import RoundPlanner
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages, records
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_changes import validate_successor
from blindtune.schema.arrays import BoolArray, UInt64Array
from blindtune.schema.study import Outcome, StudyState

ACTIVE_STEP_SECONDS = 0.02
IDLE_STEP_SECONDS = 0.1
# An evaluation is abandoned this long before its deadline, which leaves time to log that.
_DEADLINE_MARGIN_SECONDS = 0.3
# The interval of the work that is proportional to the number of open evaluations.
_SCAN_SECONDS = 0.1


class LeaderCore:
    """Only `execute_command` and `run_step` log events, and they change `state` before the append.

    If the append fails, the caller discards this core and rebuilds `state` from the log. The other
    methods may be called while an append is in flight. `now` is a Unix time that never decreases,
    and starts at `state.time` or later.
    """

    def __init__(self, state: CampaignState, roster: Roster, term: int, now: float) -> None:
        validate_successor(state.adopted_roster or roster, roster)
        self.state = state
        self.term = term
        self._announced_index = state.log_index
        self._outbox = outbox = Outbox(state)
        if state.adopted_roster is None or state.roster.digest != roster.digest:
            self._adopt_roster(roster, now)
        self.sites = sites = SiteDirectory(roster)
        self._readiness = readiness = Readiness(state)
        self._pool = RoundPool(state, sites, outbox)
        self._planner = RoundPlanner(state, sites, readiness, self._pool, outbox)
        self._engine = RoundEngine(state, sites, self._planner, outbox, now)
        self._admission = Admission(state, sites, readiness, self._planner, outbox)
        self._next_study_time = self._next_scan_time = now
        self._has_closed_evaluations = True
        self._may_have_cancelled = True

    def _adopt_roster(self, roster: Roster, now: float) -> None:
        """Quorums of different rosters need not intersect, so nothing stays open."""
        self._close_evaluations(np.ones(len(self.state.trials), np.bool_), Outcome.ABANDONED, now)
        if self.state.rounds:
            self._outbox.log_event(records.RoundsAborted(list(self.state.rounds)), now)
        self._outbox.log_event(records.RosterAdopted(roster), now)

    def get_step_interval(self) -> float:
        """Return the longest time until the next `run_step`, in seconds."""
        is_active = self._engine.is_active or self._planner.has_waiting_evaluations
        return ACTIVE_STEP_SECONDS if is_active or self._pool.is_preparing else IDLE_STEP_SECONDS

    def lacks_sites(self) -> bool:
        """Return whether a study needs sites, and fewer than K respond to this leader."""
        state = self.state
        return bool(self.sites.select_responding().sum() < state.roster.minimum_cohort_size) and (
            len(state.trials) > 0
            or any(study.progress.state == StudyState.RUNNING for study in state.studies)
        )

    def handle_connect(self, site_index: int) -> None:
        """Start a connection with an authenticated site. It replaces any earlier one."""
        self.sites.set_connected(site_index, True)

    def handle_disconnect(self, site_index: int) -> None:
        """End the site's connection."""
        self.sites.set_connected(site_index, False)

    def handle_message(self, site_index: int, message: messages.SiteMessage, now: float) -> None:
        """Process a message. On `RemoteProtocolError` the caller closes that site's connection."""
        sites = self.sites
        sites.record_message(site_index, now)
        if isinstance(message, messages.Hello):
            if message.term == self.term:
                sites.accept_hello(site_index, message, now)
        elif isinstance(message, UnmaskingResponse):
            self._engine.handle_response(site_index, message)
        elif not sites.is_synchronized[site_index]:
            return
        elif isinstance(message, messages.Ready):
            self._readiness.add_report(site_index, message.evaluation_ids, READY)
        elif isinstance(message, messages.Decline):
            self._readiness.add_report(site_index, message.evaluation_ids, message.reason.value)
        elif isinstance(message, messages.Abstain):
            reason = messages.DeclineReason.TRAINER_FAILURE.value
            self._readiness.add_report(site_index, message.evaluation_ids, reason)
            sites.timing.record_response((message.round_id, messages.Submit), site_index, now)
        else:
            if isinstance(message, messages.Submit):
                self._engine.handle_response(site_index, message)
            else:
                self._pool.handle_response(site_index, message)
            sites.timing.record_response((message.round_id, type(message)), site_index, now)

    def handle_proposals(self, result: ProposalResult) -> None:
        """Take the result of a `ProposalRequest` of this term."""
        self._admission.add_result(result)

    def handle_totals(self, round_id: int, totals: UInt64Array) -> None:
        """Take the result of a `MaskRemoval` of this term."""
        self._engine.handle_totals(round_id, totals)

    def execute_command(self, command: Command, now: float) -> None:
        """Log a command, or raise its error. It is durable with the effects of the next step."""
        if event := convert_command(self.state, command):
            self._outbox.log_event(event, now)
            self._may_have_cancelled = True
            self._next_study_time = self._next_scan_time = now

    def run_step(self, now: float) -> LeaderEffects:
        """Act on the events since the last step, and on the time."""
        self._start_handshakes(now)
        if now >= self._next_scan_time or self._planner.is_due(now):
            self._next_scan_time = now + _SCAN_SECONDS
            self._readiness.apply_reports(now)
            self.sites.timing.update_lags(now)
            self._close_unreleasable_evaluations(now)
        release_count = self.state.release_count
        self._engine.advance_rounds(now)
        self._pool.advance_rounds(now, self._planner.has_waiting_evaluations)
        # Decisions travel ahead of new trials. Without working rounds, those would be abandoned.
        if self.state.release_count == release_count and not self._pool.has_timed_out:
            self._admission.start_trials(now)
        self._announce_changes()
        self._synchronize_sites(now)
        # Plans follow the update, so that a site at an update's position has every earlier plan.
        self._engine.start_rounds(now)
        self._pool.refill_pool(now)
        if now >= self._next_study_time:
            self._next_study_time = now + self._planner.interval / 2
            self._admission.drive_studies(now)
        return self._outbox.collect_effects()

    def _start_handshakes(self, now: float) -> None:
        if self.sites.needs_lead.any():
            sites, roster = self.sites.start_handshakes(now), self.state.roster
            lead = messages.Lead(self.term, self.state.log_index, roster.version, roster.digest)
            self._outbox.broadcast_message(sites, lead)
            self._engine.resend_commits(sites)

    def _close_evaluations(self, is_closed: BoolArray, outcome: Outcome, now: float) -> None:
        if is_closed.any():
            evaluation_ids = self.state.trials.evaluation_ids[is_closed]
            self._outbox.log_event(records.EvaluationsClosed(evaluation_ids, outcome), now)
            self._has_closed_evaluations = True

    def _close_unreleasable_evaluations(self, now: float) -> None:
        trials, roster = self.state.trials, self.state.roster
        if self._may_have_cancelled:
            self._may_have_cancelled = False
            cancelled = [
                study.index
                for study in self.state.studies
                if study.progress.state == StudyState.CANCELLED
            ]
            self._close_evaluations(
                np.isin(trials.study_indices, cancelled), Outcome.CANCELLED, now
            )
        is_declined = trials["declined_count"] > roster.active_count - roster.minimum_cohort_size
        if is_declined.any():
            is_declined &= trials["round_id"] == 0
            self._admission.record_failures(trials.study_indices[is_declined])
        is_late = trials["deadline"] <= now + _DEADLINE_MARGIN_SECONDS
        # Until their deadline, these would occupy training slots that new trials can use.
        is_unfinishable = np.isin(trials["round_id"], self._engine.find_unfinishable_round_ids(now))
        self._close_evaluations(is_declined | is_late | is_unfinishable, Outcome.ABANDONED, now)
        if self._has_closed_evaluations:
            self._has_closed_evaluations = False
            self._engine.abort_closed_rounds(now)

    def _announce_changes(self) -> None:
        events, self._outbox.unannounced_events = self._outbox.unannounced_events, []
        if events and (update := build_update(self.state, events, self._announced_index)):
            self._announced_index = update.position.index
            self._outbox.broadcast_message(self.sites.is_synchronized, update)

    def _synchronize_sites(self, now: float) -> None:
        state, sites = self.state, self.sites
        hellos, sites.pending_hellos = sites.pending_hellos, {}
        if not hellos:
            return
        restarted = {
            index: hello
            for index, hello in hellos.items()
            if (hello.session, hello.profile) != (state.sessions[index], state.profiles[index])
        }
        if restarted:
            event = records.SitesJoined(
                list(restarted),
                [hello.session for hello in restarted.values()],
                [hello.profile for hello in restarted.values()],
            )
            self._outbox.log_event(event, now)
        joined = np.zeros_like(sites.is_synchronized)
        joined[list(hellos)] = True
        for site_index, hello in hellos.items():
            self._readiness.reset_site(site_index)
            self._pool.handle_synchronized(site_index, site_index in restarted)
            self._outbox.send_messages([(site_index, build_sync(state, site_index, hello))])
        sites.is_synchronized |= joined
        sites.joined_times[joined] = now
        self._engine.resend_plans(joined)
