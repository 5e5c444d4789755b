"""The site's state machine. It does no I/O: see `SiteEffects` for what the caller must do."""

import math
import os
from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import replace

from blindtune.crypto.keys import IdentityKey
from blindtune.privacy.noise import NoiseSource, sample_discrete_gaussian
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap, encode_bitmap
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.messages.handshake import compute_name_checksum
from blindtune.protocol.rho_accounts import derive_session_account
from blindtune.protocol.roster import Roster
from blindtune.protocol.sessions import SiteSession
from blindtune.protocol.share_holder import InvalidMacError, RuleViolationError
from blindtune.protocol.trial_table import convert_evaluation_ids, find_sorted, get_stable_trial_ids
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import MAX_STUDY_COUNT
from blindtune.site.core.assignments import Assignments
from blindtune.site.core.budgets import SiteBudgets
from blindtune.site.core.effects import SiteEffects, SiteRules
from blindtune.site.core.fail_stop import forbid_refusals, stop_on_error
from blindtune.site.core.lease import Lease
from blindtune.site.core.rounds import OldRoundIdError, SiteRounds
from blindtune.site.core.update_rules import (
    check_restored_charges,
    check_search_spaces,
    check_update,
    convert_sync_to_update,
)
from blindtune.site.ledger.entries import ChargesRestored, LedgerEntry, ScoresStored, UpdateReceived
from blindtune.site.ledger.state import LOCKED, LedgerState

# These are large, and the other messages of a batch are closer to a release.
_SEND_RANKS: dict[type, int] = {messages.Submit: 1, messages.Escrow: 2}


class _RosterVersionError(RemoteProtocolError):
    """The site or the leader has yet to install the next roster version."""


class _ShortenedLogError(RuleViolationError):
    """The leader's log ends before the site's position."""


class SiteCore:
    """Follows the replica that leads the highest term.

    A round request that breaks a rule, or a new leader with a shortened log, is refused with an
    alarm. Any other violation also raises `RemoteProtocolError`, and the caller closes that
    connection. After any other exception, every call but `handle_disconnect` raises
    `CoreStoppedError`, and the caller must restart from the stored ledger.

    Attributes:
        stop_cause: The exception that has stopped the core.
        leader: The index of the replica that the site follows.
        is_synchronized: The ledger has restored its charges and locks from that leader's log.
    """

    def __init__(
        self,
        roster: Roster,
        site_index: int,
        identity_key: IdentityKey,
        rules: SiteRules,
        ledger: LedgerState,
        random_bytes: Callable[[int], bytes] = os.urandom,
        noise_source: NoiseSource = sample_discrete_gaussian,
        *,
        get_time: Callable[[], float],
        get_monotonic_time: Callable[[], float] | None = None,
    ) -> None:
        """`get_time` may step forward. `get_monotonic_time`, by default the same, must not."""
        if ledger.position.roster_version > roster.version:
            raise InputError(
                f"the roster has version {roster.version}, but the ledger has seen version "
                f"{ledger.position.roster_version}; install the current roster"
            )
        self._roster = roster
        self._site_index = site_index
        self.ledger = ledger
        self.leader: int | None = None
        self.is_synchronized = False
        self.stop_cause: BaseException | None = None
        self.refusal: RemoteProtocolError | None = None
        self._term = self._highest_term = 0
        self._indices_at_connect: dict[int, int] = {}
        self._lease = Lease(get_time, get_monotonic_time or get_time)
        self._barrier: messages.Barrier | None = None
        self._has_sent_hello = False
        self._former_rounds: SiteRounds | None = None
        self._withheld_requests: dict[int, messages.RevealRequest] = {}
        self._paged_studies: list[messages.StudyTerms] = []
        self._effects = SiteEffects()
        self._cancelled_ids = messages.NO_IDS
        session = SiteSession(roster, site_index, identity_key, random_bytes)
        account = derive_session_account(session.session.public_key)
        self._budgets = SiteBudgets(roster, site_index, rules, ledger, self._persist, account)
        self._assignments = Assignments(
            rules, ledger, self._budgets, self._persist, roster.first_trial_version
        )
        self._rounds = SiteRounds(
            roster,
            site_index,
            identity_key,
            session,
            self._budgets,
            ledger,
            self._assignments,
            self._persist,
            random_bytes,
            noise_source,
        )

    def _persist(self, entry: LedgerEntry) -> None:
        with forbid_refusals():
            self.ledger.apply_entry(entry)
        self._effects.entries.append(entry)
        self._effects.is_durable |= not isinstance(entry, ScoresStored)

    @stop_on_error
    def handle_connect(self, replica: int) -> None:
        """Start a connection. Nothing of an earlier connection to `replica` carries over."""
        self._indices_at_connect[replica] = self.ledger.position.index
        self.handle_disconnect(replica)

    def handle_disconnect(self, replica: int) -> None:
        """Stop following `replica`, and drop the messages for it."""
        self._effects.messages = [pair for pair in self._effects.messages if pair[0] != replica]
        if replica == self.leader:
            self.leader, self.is_synchronized = None, False

    @stop_on_error
    def handle_results(
        self,
        evaluation_ids: IntArray,
        scores: FloatArray,
        reported_scores: Mapping[int, FloatArray] | None = None,
    ) -> None:
        """Take the trainer's scores, and each confirmation's further values. NaN means diverged."""
        self._assignments.store_scores(evaluation_ids, scores, reported_scores or {})

    @stop_on_error
    def handle_failures(self, evaluation_ids: IntArray) -> None:
        """Decline evaluations whose trainer crashed or timed out."""
        self._assignments.decline_failures(evaluation_ids)

    @stop_on_error
    def handle_interruptions(self, evaluation_ids: IntArray) -> None:
        """Free the slots of trainings without a result, and queue the open evaluations again."""
        self._assignments.requeue_trainings(evaluation_ids)

    @stop_on_error
    def handle_failed_attempt(
        self, study_index: int, evaluation_id: int, is_confirmation: bool
    ) -> None:
        """Charge a training that failed and will be retried."""
        self._budgets.charge_failed_attempt(study_index, evaluation_id, is_confirmation)

    @stop_on_error
    def handle_failed_retry(self, evaluation_id: int) -> None:
        """Forbid another attempt, even if a reassignment precedes `handle_failures`."""
        self._budgets.record_failed_retry(evaluation_id)

    @stop_on_error
    def charge_retry(self, evaluation_id: int) -> bool:
        """Undo `handle_failed_retry` for another charge. Return False if that is unaffordable."""
        return self._budgets.charge_retry(evaluation_id)

    @stop_on_error
    def handle_message(self, replica: int, message: messages.CoordinatorMessage) -> None:
        """Process one message from a replica."""
        try:
            if isinstance(message, messages.Lead):
                self._follow_leader(replica, message)
            elif replica != self.leader:
                return
            elif not self._has_sent_hello:
                self._finish_former_round(replica, message)
            elif isinstance(message, messages.Sync):
                self._synchronize(message)
            elif isinstance(message, messages.Update):
                self._require_synchronized()
                check_update(message, self.ledger, self._roster)
                with forbid_refusals():
                    self._apply_update(message)
            elif isinstance(message, messages.StudyShares):
                self._require_synchronized()
                self._budgets.shares.apply_shares(message)
                self._assignments.record_possible_refunds()
            elif isinstance(message, messages.Barrier):
                self._barrier = message
            elif isinstance(message, messages.Lease):
                self._lease.accept_grant(message)
                self._retry_withheld_requests(replica)
            else:
                self._answer_round_request(replica, message)
        except RemoteProtocolError as error:
            is_expected = isinstance(error, _RosterVersionError)
            reports = self._effects.notices if is_expected else self._effects.alarms
            reports.append(f"refused replica number {replica + 1} of the kit: {error}")
            if replica == self.leader or not isinstance(error, _ShortenedLogError):
                self.handle_disconnect(replica)
                self.refusal = error
                raise

    @stop_on_error
    def can_answer_early(self, replica: int, message: messages.CoordinatorMessage) -> bool:
        """Return whether `message` is new, and needs no message that it may have overtaken."""
        is_current = replica == self.leader and self.is_synchronized
        return is_current and self._rounds.is_next_request(message)

    @stop_on_error
    def collect_effects(self) -> SiteEffects:
        """Return the effects since the last call. Call `collect_cancelled_ids` next."""
        if self.is_synchronized:
            self._assignments.accept_evaluations(self._effects)
        unaffordable_ids = self._assignments.cancel_unaffordable_trainings()
        preempted_ids = self._assignments.preempt_trainings(self._effects)
        self._cancelled_ids = np.concatenate([self._cancelled_ids, unaffordable_ids, preempted_ids])
        if self.leader is not None and self.is_synchronized:
            if self._lease.is_valid:
                self._effects.trainings += self._assignments.start_trainings(self._effects)
            for report in self._assignments.create_reports():
                self._effects.messages.append((self.leader, report))
            self._effects.messages.sort(key=lambda pair: _SEND_RANKS.get(type(pair[1]), 0))
            if self._barrier:
                self._effects.messages.append((self.leader, self._answer_barrier(self._barrier)))
        effects, self._effects, self._barrier = self._effects, SiteEffects(), None
        return effects

    @stop_on_error
    def is_overdue(self, message: messages.SiteMessage, effects: SiteEffects) -> bool:
        """Return whether `message` has shares past their deadline. Ask after the write (P4)."""
        if not isinstance(message, messages.SealedShares | messages.Reveal | messages.Seeds):
            return False
        return self._lease.has_passed(effects.share_deadlines.get(message.round_id, math.inf))

    def _answer_barrier(self, barrier: messages.Barrier) -> messages.BarrierAnswer:
        pending = encode_bitmap(self._assignments.select_pending(barrier.evaluation_ids))
        requests_lease = self._lease.request_renewal(barrier.barrier_index)
        bound = self._lease.get_log_time(), self._lease.compute_lag_deciseconds()
        return messages.BarrierAnswer(barrier.barrier_index, pending, requests_lease, *bound)

    @stop_on_error
    def collect_cancelled_ids(self) -> IntArray:
        """Return the evaluations whose training must stop. That waits for no ledger write."""
        cancelled_ids, self._cancelled_ids = self._cancelled_ids, messages.NO_IDS
        return cancelled_ids

    @stop_on_error
    def may_call_trainer(self, evaluation_id: int) -> bool:
        """Return whether the trial is certain not to be pruned. Ask before every call (P3).

        A lease outlasts its connection, because every later leader awaits it too.
        """
        if not self._lease.is_valid:
            return False
        ids = convert_evaluation_ids(np.array([evaluation_id]), self._roster.version)
        rows = self.ledger.trials.find_trial_rows(ids)
        return bool(rows[0] >= 0 and not self.ledger.select_flag(rows, LOCKED)[0])

    @stop_on_error
    def count_queued_trainings(self) -> int:
        """Return how many charged evaluations wait for a slot or a leader."""
        return self._assignments.count_queued()

    @stop_on_error
    def list_needed_models(self) -> list[ModelReference]:
        """Return the shared models to download and keep, with the most urgent first."""
        return self._assignments.list_needed_models()

    @stop_on_error
    def select_ended_trials(self, trial_ids: IntArray) -> BoolArray:
        """Return whether each trial, given by its stable id, has ended permanently."""
        trials = self.ledger.trials
        is_open = find_sorted(get_stable_trial_ids(trials.evaluation_ids), trial_ids) >= 0
        return (trial_ids < trials.trial_limit) & ~is_open

    def _require_synchronized(self) -> None:
        if not self.is_synchronized:
            raise RuleViolationError("a message arrived before the log was synchronized")

    def _follow_leader(self, replica: int, lead: messages.Lead) -> None:
        if self.leader not in (None, replica) and lead.term <= self._term:
            return
        check_search_spaces(lead.studies)
        if lead.former_roster and lead.roster_version < self._roster.version:
            self._follow_former_roster(replica, lead)
            return
        if lead.roster_digest != self._roster.digest:
            is_upgrade = self.ledger.position.roster_version <= lead.roster_version
            is_upgrade &= lead.roster_version != self._roster.version
            raise (_RosterVersionError if is_upgrade else RuleViolationError)(
                f"its roster (version {lead.roster_version}) differs from this site's "
                f"(version {self._roster.version}); both must restart with the latest kit"
            )
        position = self.ledger.position
        is_same_roster = position.roster_version == self._roster.version
        if is_same_roster and lead.log_index < position.index:
            # Unless the leader learns of its loss, K other sites can repeat a lost release (P1).
            self._send_hello(replica, lead, len(self.ledger.catalog.terms))
            index_at_connect = self._indices_at_connect.get(replica, position.index)
            if lead.term < self._term and lead.log_index >= index_at_connect:
                return  # It can have been in flight while its successor extended the log.
            raise _ShortenedLogError(
                f"its log ends at index {lead.log_index}, "
                f"behind index {position.index} that this site has seen"
            )
        self.leader, self._term, self.is_synchronized = replica, lead.term, False
        self._highest_term = max(self._highest_term, lead.term)
        study_count = len(self.ledger.catalog.terms) if is_same_roster else 0
        study_count += len(self._paged_studies)
        if lead.studies and lead.studies[0].index == study_count < MAX_STUDY_COUNT:
            self._paged_studies += lead.studies
            study_count += len(lead.studies)
        results = None
        if (is_ready := self._assignments.repeat_results(lead.evaluation_ids)).any():
            results = messages.RepeatedResults(lead.log_index, encode_bitmap(is_ready))
        self._send_hello(replica, lead, study_count, results)
        self._lease.start_connection()
        self._has_sent_hello, self._former_rounds, self._withheld_requests = True, None, {}

    def _send_hello(
        self,
        replica: int,
        lead: messages.Lead,
        study_count: int,
        results: messages.RepeatedResults | None = None,
    ) -> None:
        position, trials = self.ledger.position, self.ledger.trials
        is_same_roster = position.roster_version == self._roster.version
        locked_ids = trials.evaluation_ids[trials.flags & LOCKED > 0]
        studies = [] if is_same_roster else self.ledger.catalog.terms
        names = self.ledger.lost_study_names.union(terms.name for terms in studies)
        checksums = sorted(map(compute_name_checksum, names))
        hello = messages.Hello(
            term=lead.term,
            session=self._rounds.session.session,
            profile=self._budgets.create_profile(),
            log_index=position.index,
            ledger_roster_version=position.roster_version,
            trial_limit=trials.trial_limit,
            study_count=study_count,
            held_round_ids=self._rounds.list_held_round_ids(),
            entry_hash=position.entry_hash,
            locked_ids=locked_ids if lead.requests_locks or not is_same_roster else messages.NO_IDS,
            has_trial_numbers=self.ledger.has_trial_numbers,
            study_name_checksums=np.array(checksums, np.int64),
            lost_roster_version=self.ledger.lost_roster_version,
            log_time=self._lease.get_log_time(),
            lag_deciseconds=self._lease.compute_lag_deciseconds(),
            plan_round_id=self.ledger.highest_plan_round_id,
            results=results,
            table_digest=self._rounds.table_digest,
        )
        if not is_same_roster:
            charges = list(self.ledger.list_study_charges().items())[-MAX_STUDY_COUNT:]
            study_rho = {digest: item.rho for digest, item in charges}
            study_ids = {digest: (item.dataset, item.creation_id) for digest, item in charges}
            hello = replace(hello, rho_accounts=self._budgets.get_accounts(), study_rho=study_rho)
            hello = replace(hello, study_ids=study_ids)
        self._effects.messages.append((replica, hello))

    def _follow_former_roster(self, replica: int, lead: messages.Lead) -> None:
        """Help to finish committed rounds. Another `Lead` follows under the site's own roster."""
        self.leader, self._term, self.is_synchronized = replica, lead.term, False
        self._has_sent_hello = False
        self._former_rounds = rounds = self._rounds.restore_former_rounds(lead.former_roster)
        report = messages.HeldRounds(lead.term, rounds.list_held_round_ids() if rounds else [])
        self._effects.messages.append((replica, report))
        self._lease.start_connection()

    def _finish_former_round(self, replica: int, message: messages.CoordinatorMessage) -> None:
        rounds = self._former_rounds
        if (
            rounds
            and isinstance(message, messages.RoundRequest)
            and rounds.can_finish_unsynchronized(message)
        ):
            self._send_responses(replica, rounds, message)

    def _synchronize(self, sync: messages.Sync) -> None:
        if self.is_synchronized:
            raise RuleViolationError("a second synchronization arrived")
        paged_studies, self._paged_studies = self._paged_studies, []
        self._check_log_history(sync)
        update = convert_sync_to_update(sync, self.ledger)
        update = replace(update, studies=paged_studies + update.studies)
        check_update(update, self.ledger, self._roster)
        check_restored_charges(sync)
        with forbid_refusals():
            self._apply_sync(sync, update)

    def _apply_sync(self, sync: messages.Sync, update: messages.Update) -> None:
        self._persist(ChargesRestored(messages.NO_IDS, messages.NO_FLOATS, sync.locked_ids))
        self._apply_update(update)
        self._budgets.restore_charges(sync)
        cancelled_ids = self._assignments.withdraw_unaffordable()
        self._cancelled_ids = np.concatenate([self._cancelled_ids, cancelled_ids])
        self._rounds.retain_rounds(sync.active_round_ids)
        self._assignments.reset_reports()
        self._lease.accept_grant(messages.Lease(0, sync.hello_time, sync.log_time))
        self.is_synchronized = True

    def _check_log_history(self, sync: messages.Sync) -> None:
        """Refuse a log without the entry that the site last saw, unless the roster is new.

        A restore from a backup needs a new roster version, which ends every earlier trial.
        """
        position = self.ledger.position
        if sync.site_entry_hash == position.entry_hash:
            return
        reason = f"its log lacks entry {position.index} as this site has seen it"
        if position.roster_version == self._roster.version:
            raise RuleViolationError(reason)
        self._effects.alarms.append(
            f"accepted a restored log under roster version {self._roster.version}: {reason}"
        )

    def _apply_update(self, update: messages.Update) -> None:
        effects = self._effects
        repriced_ids = self._assignments.cancel_repriced_trainings(update)
        cancelled_ids, ended_trial_ids = self._assignments.close_evaluations(update)
        effects.ended_trial_ids = np.concatenate([effects.ended_trial_ids, ended_trial_ids])
        effects.study_ends += update.study_ends
        # Every `Sync` repeats the assignments.
        self._persist(UpdateReceived(replace(update, assignments=[])))
        cancelled = [self._cancelled_ids, repriced_ids, cancelled_ids]
        for assignment in update.assignments:
            is_member = decode_bitmap(assignment.sites, self._roster.site_count)[self._site_index]
            cancelled.append(self._assignments.apply_assignment(assignment, is_member))
        self._cancelled_ids = np.concatenate(cancelled)
        self._rounds.end_rounds(update.ended_round_ids)
        self._assignments.record_possible_refunds()

    def _answer_round_request(
        self, replica: int, request: messages.Open | messages.RoundRequest
    ) -> None:
        # Only a plan depends on the ledger, so a new leader prepares and finishes rounds at once.
        if isinstance(request, messages.Plan | messages.LatePlan):
            self._require_synchronized()
        elif not self.is_synchronized and self._rounds.is_for_earlier_session(request):
            return
        self._send_responses(replica, self._rounds, request)

    def _find_share_request(
        self, rounds: SiteRounds, request: messages.Open | messages.RoundRequest
    ) -> tuple[list[float], range] | None:
        """Return the site's time of each rank's deadline, and the ranks that are requested (P4)."""
        commit = None
        if isinstance(request, messages.RevealRequest):
            if not self.is_synchronized:  # Later it would only evict more recent samples.
                self._lease.record_arrival(0, request.hello_time)
            commit = rounds.find_commit(request.round_id)
        elif isinstance(request, messages.Commit) and request.is_sealed:
            commit = request
        if commit is None or not commit.deadline_times:
            return None
        times = list(map(self._lease.convert_deadline, commit.deadline_times))
        return times, commit.list_ranks(is_sealed=commit is request)

    def _retry_withheld_requests(self, replica: int) -> None:
        """A grant can show that a delayed request had overestimated the leader's clock."""
        requests, self._withheld_requests = self._withheld_requests, {}
        for request in requests.values():
            self._answer_round_request(replica, request)

    def _send_responses(
        self, replica: int, rounds: SiteRounds, request: messages.Open | messages.RoundRequest
    ) -> None:
        round_id, share_request = request.round_id, self._find_share_request(rounds, request)
        deadline_times, ranks = share_request or (rounds.share_deadlines.get(round_id, []), None)
        open_rank = sum(map(self._lease.has_passed, deadline_times))
        if ranks is not None and open_rank > ranks.start:
            if isinstance(request, messages.RevealRequest):
                self._withheld_requests[round_id] = request
            if open_rank >= min(ranks.stop, len(deadline_times)):
                return
        try:
            responses: list[messages.RoundResponse] = (
                [rounds.open_round(request)]
                if isinstance(request, messages.Open)
                else rounds.answer_request(request, open_rank)
            )
        except RemoteProtocolError as error:
            reports = self._effects.alarms
            if isinstance(error, InvalidMacError):
                self._effects.messages.append((replica, error.response))
                # If the coordinator lied to that one site instead, that site raises the alarm.
                reports = self._effects.notices if error.sender_count == 1 else reports
            elif isinstance(error, OldRoundIdError) and self._term < self._highest_term:
                reports = self._effects.notices  # A leader that was paused can still open a round.
            reports.append(f"refused {type(request).__name__} of round {request.round_id}: {error}")
        else:
            self._effects.messages.extend((replica, response) for response in responses)
            if responses and deadline_times:
                rounds.share_deadlines[round_id] = deadline_times
                time = deadline_times[min(open_rank, len(deadline_times) - 1)]
                deadlines = self._effects.share_deadlines
                deadlines[round_id] = min(time, deadlines.get(round_id, math.inf))
