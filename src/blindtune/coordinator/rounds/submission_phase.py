"""The phase from a round's plan to its commit."""

from blindtune.coordinator.rounds.context import RoundContext
from blindtune.coordinator.rounds.phase_handler import PhaseHandler, RoundData
from blindtune.coordinator.rounds.phases import RoundEvent
from blindtune.coordinator.rounds.reveal_exchange import RevealExchange
from blindtune.protocol import messages
from blindtune.protocol.round_submissions import RoundSubmissions
from blindtune.schema.arrays import BoolArray

# A round that is below its floors waits for as long as submissions arrive at this interval.
_IDLE_TIMEOUT_SECONDS = 0.15


class SubmissionPhase(PhaseHandler):
    """Sends the plan, and logs the commit if every cohort has its floor of survivors."""

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        data.submissions = RoundSubmissions(context.state.roster, data.preparation, data.plan)
        participants = data.submissions.cohorts.participants
        context.outbox.broadcast_message(participants, data.plan)
        self._members = data.submissions.cohorts.select_any_members()
        key = data.round_id, messages.Submit
        self._timer = context.sites.timing.start_timer(key, now, participants)
        self._send_missed_shares(context.sites.reachable_times > data.opened_time)

    def _send_missed_shares(self, sites: BoolArray) -> None:
        """Only this leader has the shares of a site that reconnected, and it may fail (P4)."""
        context, data = self._context, self._data
        restarted_indices = context.state.rounds[data.round_id].restarted_indices
        context.outbox.send_messages(
            (site_index, data.preparation.create_late_plan(site_index, data.plan))
            for site_index in data.preparation.unacknowledged_shares
            if sites[site_index]
            and context.sites.is_synchronized[site_index]
            and site_index not in restarted_indices
        )

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        if isinstance(message, messages.Submit):
            self._data.submissions.add_submission(site_index, message)

    def handle_synchronized(self, sites: BoolArray, restarted: BoolArray) -> None:
        self._members = self._members & ~restarted  # A new session cannot submit.
        awaited = self._timer.asked & ~self._timer.has_responded & ~restarted
        self._context.outbox.broadcast_message(sites & awaited, self._data.plan)
        self._send_missed_shares(sites)

    def advance_phase(self, now: float) -> RoundEvent | None:
        sites, timer, submissions = self._context.sites, self._timer, self._data.submissions
        awaited, max_lag = self._members & sites.is_connected, self._data.max_lag
        is_expired = now >= self._start_time + sites.timing.hard_timeout + max_lag
        if not is_expired and not sites.timing.has_timed_out(timer, awaited, now, max_lag):
            return None
        survivors = submissions.cohorts.select_survivors(submissions.has_submitted)
        meets_floors = submissions.cohorts.meets_floors(survivors)
        if not meets_floors and not is_expired and self._may_meet_floors(awaited, now):
            return None
        sites.suspect_silent_sites(timer)
        self._context.estimates.record_submissions(timer, awaited, now)
        if not meets_floors:
            return RoundEvent.FAILED
        self._log_commit(survivors, now)
        return RoundEvent.COMPLETED

    def _may_meet_floors(self, awaited: BoolArray, now: float) -> bool:
        """Late submissions are cheaper than a retry, so wait for as long as some still arrive."""
        timer, submissions = self._timer, self._data.submissions
        timeout = _IDLE_TIMEOUT_SECONDS + self._context.sites.timing.queueing_delay
        if timer.reference_time is not None and now >= timer.last_response_time + timeout:
            return False
        possible = submissions.has_submitted | awaited & ~timer.has_responded
        return submissions.cohorts.meets_floors(submissions.cohorts.select_survivors(possible))

    def _log_commit(self, survivors: BoolArray, now: float) -> None:
        context, data = self._context, self._data
        commit = data.submissions.create_commit(survivors)
        context.outbox.log_event(commit, now)
        data.exchange = RevealExchange(context, data.plan, commit, data.preparation)
        sites = context.sites
        data.exchange.has_plan |= (
            self._timer.asked & sites.is_synchronized & (sites.joined_times <= self._start_time)
        )
