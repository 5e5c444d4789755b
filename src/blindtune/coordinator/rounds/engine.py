"""The rounds of one term. Times are in seconds."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.rounds.barriers import ROUND_PHASE_COUNT
from blindtune.coordinator.rounds.context import SECURE_COLLECTORS, RoundCollectors, RoundContext
from blindtune.coordinator.rounds.deadline_ranks import extend_expiry, rank_deadlines
from blindtune.coordinator.rounds.fault_tracker import FaultTracker
from blindtune.coordinator.rounds.phase_handler import RoundData
from blindtune.coordinator.rounds.phases import (
    COMMITTED_PHASES,
    PREPARING_PHASES,
    SUBMITTING_PHASES,
    UNPLANNED_PHASES,
    Phase,
    RoundEvent,
)
from blindtune.coordinator.rounds.pool_policy import PoolPolicy
from blindtune.coordinator.rounds.reveal_exchange import RevealExchange
from blindtune.coordinator.rounds.round import Round
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages, records
from blindtune.protocol.bitmaps import decode_bitmap
from blindtune.protocol.plan import add_plan_digests
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.protocol.sessions import compute_table_digest
from blindtune.protocol.share_holder import compute_share_threshold
from blindtune.schema.arrays import BoolArray, IntArray, UInt64Array

_UNCOMMITTED_RESPONSES = (messages.Escrow, messages.Acknowledge, messages.Submit, messages.Abstain)
_SYNC_DELAY_PER_SITE, _MAX_SYNC_DELAY_SECONDS = 0.0015, 0.5
# The leader reads this many sites' repeated submissions and escrows within one step.
_PROMPT_SITE_COUNT, _RESUMPTION_DELAY_PER_SITE = 64, 0.001


class PreparedRound(NamedTuple):
    """A round that awaits its plan. Its `participants` hold each other's shares.

    Attributes:
        opened_before: The round must not have an evaluation that opened at or after this time. A
            site that restarted then may be one of its K, and can never get the round's shares (P4).
    """

    round_id: int
    participants: BoolArray
    opened_before: float


class FailedPlan(NamedTuple):
    """Evaluations that left their round uncommitted, in which `missing_members` did not submit."""

    evaluation_ids: IntArray
    missing_members: BoolArray


class RoundEngine:
    """Prepares rounds, and runs each plan to `RoundReleased` or `RoundsAborted`.

    A new engine continues the logged rounds, but for those that lack a restarted site's session.
    """

    def __init__(
        self,
        state: CampaignState,
        sites: SiteDirectory,
        outbox: Outbox,
        now: float,
        collectors: RoundCollectors = SECURE_COLLECTORS,
    ) -> None:
        self._state, self._sites, self._outbox = state, sites, outbox
        self._context = RoundContext(state, sites, outbox, FaultTracker(state.roster), collectors)
        self._pool_policy = PoolPolicy(self._context)
        self._rounds: dict[int, Round] = {}
        self._table_sessions = list(state.sessions)
        self._table_digest = compute_table_digest(state.roster, self._table_sessions)
        self._is_resumed = False
        excess_count = state.roster.active_count - _PROMPT_SITE_COUNT
        self._resumption_time = now + _RESUMPTION_DELAY_PER_SITE * excess_count
        sites.set_excluded(state.site_faults)
        self._has_table = np.zeros(state.roster.site_count, np.bool_)
        for logged in state.rounds.values():
            if logged.plan and not logged.restarted_indices:
                self._has_table |= decode_bitmap(logged.plan.participants, state.roster.site_count)
            if logged.plan and logged.commit:
                self._resume_round(logged.plan, logged.commit, now)
            elif logged.plan and not logged.restarted_indices:  # The log has its session table.
                self._resume_submission(logged.plan, now)
        self._resumable_ids = [
            key for key, item in state.rounds.items() if not (item.plan or item.restarted_indices)
        ][: self._pool_policy.max_resumed_count]
        kept_ids = {*self._rounds, *self._resumable_ids}
        self._log_aborts([key for key in state.rounds if key not in kept_ids], now)

    @property
    def dropout_probability(self) -> float:
        """The probability that a connected cohort member does not submit."""
        return self._context.dropout_rate

    @property
    def is_active(self) -> bool:
        """Whether a timer runs, so that `advance_rounds` must be called at short intervals."""
        return self._pool_policy.is_deferring or any(
            round_.phase is not Phase.PREPARED for round_ in self._rounds.values()
        )

    def count_prepared_rounds(self) -> int:
        return len(self._list_rounds(Phase.PREPARED))

    def select_disputants(self) -> BoolArray:
        """Return the sites that take turns in the rounds, so that no round has all of them."""
        pairs = self._context.faults.list_persistent_disputes()
        return np.isin(np.arange(self._state.roster.site_count), pairs)

    def get_next_round(self) -> PreparedRound | None:
        """Return the prepared round for the next plan."""
        prepared = self._pool_policy.select_next_round(self._list_rounds(Phase.PREPARED))
        if prepared is None:
            return None
        round_id, faults = prepared.data.round_id, self._context.faults
        participants = prepared.data.preparation.select_participants(self._sites.is_synchronized)
        participants = faults.separate_disputants(participants, round_id)
        opened_before = self._pool_policy.find_first_restart_time(prepared)
        return PreparedRound(round_id, participants, opened_before)

    def start_round(self, plan: messages.Plan, max_lag: float, now: float) -> None:
        """Add the digests to a plan for the next round, log it and send it.

        The round waits at most `max_lag` for a submission that is later than the K-th one.
        """
        # Sites accept plans only in the order of their round ids.
        pool = self._list_rounds(*UNPLANNED_PHASES)
        self._fail_rounds((round_ for round_ in pool if round_.data.round_id < plan.round_id), now)
        prepared = self._rounds[plan.round_id]
        data, state = prepared.data, self._state
        rows, digest = (
            state.evaluations.find_rows(plan.evaluation_ids),
            data.preparation.table_digest,
        )
        plan = replace(
            plan,
            deadline_ranks=rank_deadlines(state.evaluations.deadline_time[rows] - now),
            share_threshold=data.preparation.share_threshold,
        )
        data.plan = add_plan_digests(plan, digest, state.evaluations, rows, state.catalog)
        self._outbox.log_event(records.RoundPlanned(data.plan), now)
        data.max_lag = max_lag
        data.commit_time = self._compute_commit_time(rows)
        prepared.apply_event(RoundEvent.COMPLETED, now)
        self._pool_policy.record_plan(now)

    def request_rounds(self, missing_count: int, now: float) -> None:
        """Prepare `missing_count` more rounds, and replace those that lack a responding site."""
        self._pool_policy.record_shortage(missing_count, now)

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        """Pass a response to its round. One for a phase that has ended is ignored."""
        sites, addressed = self._sites, self._rounds.get(message.round_id)
        is_reachable = sites.is_synchronized[site_index] or sites.is_inherited[site_index]
        if addressed and (is_reachable or not isinstance(message, _UNCOMMITTED_RESPONSES)):
            addressed.handler.handle_response(site_index, message)

    def handle_totals(self, round_id: int, totals: UInt64Array) -> None:
        """Take the result of a `MaskRemoval`."""
        if addressed := self._rounds.get(round_id):
            addressed.data.totals = totals

    def handle_handshakes(self, sites: BoolArray, now: float) -> None:
        """Repeat the rounds' requests for `sites`, which have been sent `Lead`."""
        inherited = self._sites.inherit_sites(self._select_sessions(), now)
        if self._is_resumed:  # Only an escrow shows that the table has arrived.
            may_lack_table = inherited.copy()
            for unplanned in self._list_rounds(*UNPLANNED_PHASES):
                if unplanned.data.preparation.table_digest == self._table_digest:
                    may_lack_table &= ~unplanned.data.preparation.has_escrowed
            self._has_table &= ~may_lack_table
        for data in (round_.data for round_ in self._list_rounds(Phase.ESCROW)):
            self._send_open(data, inherited & data.invited & ~data.preparation.has_escrowed)
        for round_ in self._rounds.values():
            if self._is_resumed or round_.phase in COMMITTED_PHASES:
                round_.handler.handle_handshakes(sites)

    def handle_synchronized(self, sites: BoolArray, restarted: BoolArray) -> None:
        """Include `sites`, which are being sent `Sync`. Those in `restarted` have new sessions."""
        self._has_table &= ~sites | self._sites.is_inherited
        self._has_table |= sites & [
            item == self._table_digest for item in self._sites.table_digests
        ]
        self._context.faults.forget_sites(set(np.flatnonzero(restarted).tolist()))
        self._sites.set_excluded(self._state.site_faults)
        for round_ in self._rounds.values():
            round_.handler.handle_synchronized(sites, restarted)

    def send_committed_plans(self, sites: BoolArray) -> None:
        """Ask `sites`, which have answered `Lead` with `HeldRounds`, for their shares."""
        for round_ in self._list_rounds(Phase.REVEAL, Phase.REPAIR):
            round_.data.exchange.send_plan(sites)

    def advance_rounds(self, now: float) -> list[FailedPlan]:
        """End each phase that is complete or has timed out."""
        # An invalid escrow in a committed round must keep its owner out of this step's commits.
        for committed in self._list_rounds(*COMMITTED_PHASES):
            committed.advance_phases(now)
        self._exclude_faulty_sites(now)
        self._reject_excluded_sessions()
        submitting = self._list_rounds(*SUBMITTING_PHASES)
        pool = self._list_rounds(*UNPLANNED_PHASES)
        self._context.expedited_round_ids = self._pool_policy.select_expedited_rounds(pool, now)
        for uncommitted in submitting + self._list_rounds(*PREPARING_PHASES):
            uncommitted.advance_phases(now)
        prepared = self._list_rounds(Phase.PREPARED)
        self._fail_rounds(self._pool_policy.review_rounds(prepared, now), now)
        return [
            FailedPlan(self._list_uncommitted_ids(round_.data.plan), round_.data.missing_members)
            for round_ in submitting
            if round_.data.missing_members is not None
        ]

    def _list_uncommitted_ids(self, plan: messages.Plan) -> IntArray:
        logged = self._state.rounds.get(plan.round_id)
        if logged and logged.commit:
            return plan.evaluation_ids[~plan.select_scope(logged.commit.scope)]
        return plan.evaluation_ids

    def open_rounds(self, now: float) -> None:
        """Open enough rounds for the plans that are expected while the new ones are prepared."""
        if not (self._is_resumed or self._try_resumption(now)):
            return
        for invited in self._pool_policy.plan_openings(self._list_rounds(*UNPLANNED_PHASES), now):
            self._open_round(invited, now)

    def select_deferred_syncs(self, now: float) -> BoolArray:
        """Return the sites whose reveal requests are about to leave, or leave in this step.

        The `Sync` of a large roster would delay them, in the leader's step and on the links. The
        other sites have been absent, so theirs is large and cannot start too early.
        """
        sites, site_count = self._sites, self._state.roster.active_count
        hello_time = sites.hello_times[list(sites.pending_hellos)].min(initial=now)
        seconds = min(_SYNC_DELAY_PER_SITE * site_count, _MAX_SYNC_DELAY_SECONDS)
        deferred = np.zeros_like(sites.is_connected)
        for exchange in (round_.data.exchange for round_ in self._list_rounds(Phase.REVEAL)):
            if now < hello_time + seconds and exchange.first_reveal_time >= now:
                deferred |= exchange.unmasking.participants
        return deferred

    def has_first_reveal_requests(self, now: float) -> bool:
        """Return whether the step at `now` has sent a committed round's first reveal requests."""
        revealing = self._list_rounds(Phase.REVEAL)
        return any(round_.data.exchange.first_reveal_time == now for round_ in revealing)

    def lacks_shares(self) -> bool:
        """Return whether a committed round has not got K sites' sealed shares."""
        return bool(self._list_rounds(Phase.REVEAL))

    def find_unfinishable_round_ids(self) -> list[int]:
        """Return the committed rounds that can never be released."""
        return [round_.data.round_id for round_ in self._list_rounds(Phase.UNFINISHABLE)]

    def extend_expiry(self, is_expiring: BoolArray) -> BoolArray:
        """Add the committed evaluations whose release would unmask an expiring total."""
        is_expiring = is_expiring.copy()
        for committed in self._list_rounds(*COMMITTED_PHASES) if is_expiring.any() else []:
            if committed.phase is not Phase.MASK_REMOVAL:  # Its shares have arrived in time.
                extend_expiry(self._state, committed.data.plan, is_expiring)
        return is_expiring

    def abort_closed_rounds(self, now: float) -> None:
        """After evaluations closed without a release, end the rounds that must not release."""
        for planned in self._list_rounds(*SUBMITTING_PHASES, *COMMITTED_PHASES):
            if planned.phase in COMMITTED_PHASES:
                if not planned.data.exchange.skip_closed_ranks():
                    planned.apply_event(RoundEvent.ALL_EVALUATIONS_CLOSED, now)
            elif (first_rank := self._find_first_rank(planned.data.plan)) is None:
                planned.apply_event(RoundEvent.FAILED, now)
            else:
                planned.data.first_rank = first_rank
        self._remove_ended_rounds(now)

    def _find_first_rank(self, plan: messages.Plan) -> int | None:
        """Return the rank from which on no evaluation has closed, if there is one."""
        is_closed = self._state.evaluations.find_rows(plan.evaluation_ids) < 0
        first_rank = int(plan.get_evaluation_ranks()[is_closed].max()) + 1 if is_closed.any() else 0
        return first_rank if first_rank < plan.rank_count else None

    def _list_rounds(self, *phases: Phase) -> list[Round]:
        return [round_ for round_ in self._rounds.values() if round_.phase in phases]

    def _open_round(self, invited: BoolArray, now: float) -> None:
        state, outbox = self._state, self._outbox
        if state.sessions != self._table_sessions:
            self._table_sessions = list(state.sessions)
            self._table_digest = compute_table_digest(state.roster, self._table_sessions)
            self._has_table[:] = False
        round_id = state.highest_round_id + 1
        share_threshold = compute_share_threshold(state.roster)
        if self._can_repeat_preparation():
            share_threshold = self._context.select_share_threshold(invited)
        outbox.log_event(records.RoundOpened(round_id, share_threshold), now)
        self._add_unplanned_round(round_id, invited, Phase.ESCROW, now)
        self._send_open(self._rounds[round_id].data, invited)

    def _can_repeat_preparation(self) -> bool:
        """Return whether an abort for lack of holders would leave no evaluation without a round."""
        is_idle = not (self._state.running_studies or len(self._state.evaluations))
        return is_idle or self.count_prepared_rounds() > 0

    def _send_open(self, data: RoundData, sites: BoolArray) -> None:
        is_current = data.preparation.table_digest == self._table_digest
        has_table = self._has_table & is_current
        request = messages.Open(data.round_id, None, data.preparation.share_threshold)
        self._outbox.broadcast_message(sites & has_table, request)
        request = replace(request, sessions=data.preparation.sessions)
        self._outbox.broadcast_message(sites & ~has_table, request)
        self._has_table[sites] = is_current

    def _select_sessions(self) -> BoolArray:
        return np.array([session is not None for session in self._state.sessions])

    def _try_resumption(self, now: float) -> bool:
        """Continue the earlier leaders' uncommitted rounds, at the latest before the first barrier.

        In a large roster, their responses would delay the confirmations of the committed rounds.
        """
        sites = self._sites
        has_answer = np.isfinite(sites.lead_times).any()
        if now < self._resumption_time and self.lacks_shares() and not has_answer:
            return False
        self._is_resumed = True
        for round_ in self._list_rounds(Phase.RESUBMISSION):
            round_.handler.handle_handshakes(sites.is_connected & ~sites.needs_lead)
        # The oldest rounds are the most likely to have been prepared.
        invited = self._select_sessions() & ~self._sites.is_excluded
        for round_id in filter(self._state.rounds.__contains__, self._resumable_ids):
            self._add_unplanned_round(round_id, invited, Phase.RESUMPTION, now)
        return True

    def _add_unplanned_round(
        self, round_id: int, invited: BoolArray, phase: Phase, now: float
    ) -> None:
        data = self._create_round_data(round_id, now)
        data.invited = invited
        self._rounds[round_id] = Round(self._context, data, phase, now)

    def _create_round_data(self, round_id: int, now: float) -> RoundData:
        data = RoundData(round_id)
        data.opened_time = now
        share_threshold = self._state.rounds[round_id].share_threshold
        data.preparation = RoundPreparation(
            self._state.roster, round_id, self._table_digest, self._table_sessions, share_threshold
        )
        return data

    def _resume_round(
        self, plan: messages.Plan, commit: records.RoundCommitted, now: float
    ) -> None:
        data = RoundData(plan.round_id)
        data.plan, data.exchange = plan, RevealExchange(self._context, plan, commit)
        self._rounds[plan.round_id] = Round(self._context, data, Phase.REVEAL, now)

    def _resume_submission(self, plan: messages.Plan, now: float) -> None:
        if plan.has_layers and (first_rank := self._find_first_rank(plan)) is not None:
            data = self._create_round_data(plan.round_id, now)
            data.plan, data.max_lag, data.first_rank = plan, self._sites.max_lag, first_rank
            rows = self._state.evaluations.find_open_rows(plan.evaluation_ids)
            data.commit_time = self._compute_commit_time(rows)
            self._rounds[plan.round_id] = Round(self._context, data, Phase.RESUBMISSION, now)

    def _compute_commit_time(self, rows: IntArray) -> float:
        deadline_time = float(self._state.evaluations.deadline_time[rows].min())
        return deadline_time - self._sites.barriers.estimate_attempt_seconds(2 * ROUND_PHASE_COUNT)

    def _fail_rounds(self, uncommitted: Iterable[Round], now: float) -> None:
        for round_ in uncommitted:
            round_.apply_event(RoundEvent.FAILED, now)
        self._remove_ended_rounds(now)

    def _remove_ended_rounds(self, now: float) -> None:
        self._log_aborts([round_.data.round_id for round_ in self._list_rounds(Phase.ABORTED)], now)
        for ended in self._list_rounds(Phase.ABORTED, Phase.RELEASED):
            del self._rounds[ended.data.round_id]

    def _log_aborts(self, round_ids: list[int], now: float) -> None:
        if round_ids:
            self._outbox.log_event(records.RoundsAborted(round_ids), now)

    def _exclude_faulty_sites(self, now: float) -> None:
        """Keep their sessions out of every further commit."""
        faults = self._context.faults.collect_faults()
        for site_index, fault in faults.items():
            self._outbox.log_event(records.SiteExcluded(site_index, fault), now)
            self._sites.set_excluded(self._state.site_faults)
            submitting = self._list_rounds(*SUBMITTING_PHASES)
            self._fail_rounds(
                (
                    round_
                    for round_ in submitting
                    if round_.data.submissions.cohorts.participants[site_index]
                ),
                now,
            )
        self._context.faults.forget_sites(set(faults))

    def _reject_excluded_sessions(self) -> None:
        """A site keeps its connection while a committed round may need its seeds."""
        for site_index, fault in self._state.site_faults.items():
            committed = self._list_rounds(*COMMITTED_PHASES)
            if not any(
                round_.data.exchange.unmasking.participants[site_index] for round_ in committed
            ):
                self._sites.reject_session(site_index, self._state.sessions[site_index], fault)
