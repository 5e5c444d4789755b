"""The phase from a round's plan to its commit."""

import math

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.rounds.barriers import ROUND_PHASE_COUNT
from blindtune.coordinator.rounds.context import RoundContext
from blindtune.coordinator.rounds.phase_handler import PhaseHandler, RoundData
from blindtune.coordinator.rounds.phases import RoundEvent
from blindtune.coordinator.rounds.reveal_exchange import RevealExchange
from blindtune.protocol import messages, records
from blindtune.protocol.share_holder import select_round_sharing
from blindtune.protocol.site_faults import SiteFault
from blindtune.schema.arrays import BoolArray

# A commit logs 48 * (n - K) bytes of shares per absent site: up to 21 kB with this many sites at
# the default K. With 240 sites, an outage would add 330 kB to every commit.
_MAX_LOGGED_SHARES_SITE_COUNT = 64


class SubmissionPhase(PhaseHandler):
    """Sends the plan, and commits the open ranks of each class whose cohorts have their floors."""

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        data.submissions = context.collectors.create_submissions(
            context.state.roster, data.preparation, data.plan
        )
        self._participants = data.submissions.cohorts.participants
        recipients = self._participants & context.sites.is_synchronized
        context.outbox.broadcast_message(recipients, data.plan)
        self._members = data.submissions.cohorts.select_any_members()
        self._quorum_time = self._progress_time = math.inf
        self._answer_count = 0
        self._lacks_plan = np.zeros_like(self._participants)
        self._has_reported_fault = np.zeros_like(self._participants)
        self._send_missed_shares(context.sites.reachable_times > data.opened_time)

    def _send_missed_shares(self, sites: BoolArray) -> None:
        """Only this leader has the shares of a site that reconnected, and it may fail (P4).

        With a share threshold below K, any K sites have enough holders without that site.
        """
        context, data = self._context, self._data
        if select_round_sharing(context.state.roster).threshold < context.threshold:
            return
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
            self._add_submission(site_index, message)
        elif isinstance(message, messages.Abstain) and message.is_faulty:
            self._add_fault_report(site_index)

    def _add_fault_report(self, site_index: int) -> None:
        """The site's answer is final, and a repetition of it counts once."""
        if self._participants[site_index] and not self._has_reported_fault[site_index]:
            self._has_reported_fault[site_index] = True
            fault = SiteFault.INVALID_SUBMISSIONS
            self._context.record_faults(self._data.round_id, [site_index], fault)

    def _add_submission(self, site_index: int, submission: messages.Submit) -> None:
        context, round_id, submissions = self._context, submission.round_id, self._data.submissions
        invalid, disputes = submissions.syndromes.invalid_indices, submissions.syndromes.disputes
        invalid_count, dispute_count = len(invalid), len(disputes)
        submissions.add_submission(site_index, submission)
        if len(invalid) > invalid_count:
            context.record_faults(round_id, [site_index], SiteFault.INVALID_SUBMISSIONS)
        if len(disputes) > dispute_count:
            context.record_disputes(round_id, disputes[dispute_count:], is_about_masks=True)

    def handle_synchronized(self, sites: BoolArray, restarted: BoolArray) -> None:
        self._members = self._members & ~restarted  # A new session cannot submit.
        self._repeat_plan(sites & ~restarted)
        self._send_missed_shares(sites)

    def _repeat_plan(self, sites: BoolArray) -> None:
        """Sites accept a plan only while all its evaluations are open."""
        awaited = sites & self._participants & ~self._data.submissions.has_submitted
        if self._data.first_rank:
            self._lacks_plan |= awaited
            self._members = self._members & ~awaited
        else:
            self._context.outbox.broadcast_message(awaited, self._data.plan)

    def advance_phase(self, now: float) -> RoundEvent | None:
        """Until K sites have answered, no other round could do better, so no timeout runs."""
        context, submissions, max_lag = self._context, self._data.submissions, self._data.max_lag
        has_submitted = submissions.select_valid()
        may_submit = has_submitted | (context.sites.is_synchronized & ~self._lacks_plan)
        if self._data.first_rank and not self._select_releasable(may_submit).any():
            return RoundEvent.FAILED
        has_answered = (
            submissions.has_submitted | self._has_reported_fault | self._select_finished()
        )
        if (answer_count := int(has_answered.sum())) < context.threshold:
            return RoundEvent.FAILED if self._will_expire(has_answered, now) else None
        if answer_count > self._answer_count:
            self._answer_count, self._progress_time = answer_count, now
            self._quorum_time = min(self._quorum_time, now)
        awaited = self._members & ~has_answered
        end_time = self._quorum_time + max_lag - context.sites.barriers.queueing_delay
        if awaited.any() and now < min(end_time, self._data.commit_time):
            return None
        missing, is_releasable = (
            self._members & ~has_submitted,
            self._select_releasable(has_submitted),
        )
        is_open = self._data.plan.get_evaluation_ranks() >= self._data.first_rank
        if (is_releasable == is_open).all():
            context.record_dropouts(int((missing & ~awaited).sum()), answer_count)
        elif self._should_await_floors(is_releasable, has_submitted | awaited, now):
            return None
        else:
            context.record_dropouts(int(missing.sum()), answer_count)
            context.sites.record_timeouts(awaited, self._quorum_time)
        is_failed = not is_releasable.any() or self._should_await_share_holders(now)
        if is_failed or not is_releasable.all():
            self._data.missing_members = missing
        if is_failed:
            return RoundEvent.FAILED
        self._log_commit(submissions.cohorts.select_survivors(has_submitted), is_releasable, now)
        return RoundEvent.COMPLETED

    def _select_releasable(self, submitters: BoolArray) -> BoolArray:
        """Return the evaluations of the largest scope that `submitters` permit."""
        plan, cohorts = self._data.plan, self._data.submissions.cohorts
        is_open = plan.get_evaluation_ranks() >= self._data.first_rank
        is_short = cohorts.select_short(cohorts.select_survivors(submitters)) & is_open
        classes = plan.get_evaluation_classes()
        return np.asarray(is_open & (np.bincount(classes, is_short) == 0)[classes])

    def _should_await_floors(
        self, is_releasable: BoolArray, possible: BoolArray, now: float
    ) -> bool:
        """Late submissions are cheaper than a retry, so the round waits while they keep arriving.

        It never does that at the cost of an evaluation that it could release now.
        """
        evaluations = self._context.state.evaluations
        rows = evaluations.find_rows(self._data.plan.evaluation_ids[is_releasable])
        commit_time = evaluations.deadline_time[rows].min(initial=np.inf)
        commit_time -= self._context.sites.barriers.estimate_attempt_seconds(1)
        has_time = now < min(self._estimate_answer_time() + self._data.max_lag, commit_time)
        return has_time and bool((self._select_releasable(possible) > is_releasable).any())

    def _estimate_answer_time(self) -> float:
        """Return the time from which the missing submissions are late."""
        return self._progress_time

    def _will_expire(self, has_answered: BoolArray, now: float) -> bool:
        """Return whether it needs absent sites, for which only its later deadlines leave time.

        The first expiry would precede the repeated plan, or its answers would be too late.
        """
        context, evaluations = self._context, self._context.state.evaluations
        is_present = has_answered | context.sites.is_synchronized
        if (is_present & self._participants).sum() >= context.threshold:
            return False
        times = evaluations.deadline_time[evaluations.round_id == self._data.round_id]
        seconds = context.sites.barriers.estimate_attempt_seconds(ROUND_PHASE_COUNT)
        return bool(times.min() < now + seconds < times.max())

    def _should_await_share_holders(self, now: float) -> bool:
        """Return whether one dropout would lose the round, and a retry can have more holders."""
        context, sites, data = self._context, self._context.sites, self._data
        restarted_indices = list(context.state.rounds[data.round_id].restarted_indices)
        is_excluded = (
            sites.is_responding[restarted_indices] & ~self._participants[restarted_indices]
        )
        if (
            not (is_excluded & ~sites.is_flapping[restarted_indices]).any()
            or sites.is_responding.sum() - is_excluded.sum() > context.threshold
        ):
            return False
        evaluations = context.state.evaluations
        deadline_time = evaluations.deadline_time[evaluations.round_id == data.round_id].min()
        return bool(now + sites.barriers.retry_seconds < deadline_time)

    def _log_commit(self, survivors: BoolArray, is_releasable: BoolArray, now: float) -> None:
        context, data = self._context, self._data
        released_classes = np.unique(data.plan.get_evaluation_classes()[is_releasable]).tolist()
        withheld_classes = 2**data.plan.class_count - 1 - sum(2**i for i in released_classes)
        scope = messages.Scope(data.first_rank, withheld_classes)
        commit = self._add_unacknowledged_shares(data.submissions.create_commit(survivors, scope))
        context.outbox.log_event(commit, now)
        data.syndromes = data.submissions.syndromes
        data.exchange = RevealExchange(context, data.plan, commit, data.preparation)
        has_connection = context.sites.joined_times <= self._start_time
        has_connection &= context.sites.is_synchronized
        data.exchange.has_plan |= data.submissions.cohorts.participants & has_connection

    def _add_unacknowledged_shares(self, commit: records.RoundCommitted) -> records.RoundCommitted:
        """With them, an absent site can replace a dropout under a later leader too (P4)."""
        state, preparation = self._context.state, self._data.preparation
        restarted_indices = state.rounds[commit.round_id].restarted_indices
        shares = {
            index: (message.senders, bytes(message.ciphertexts))
            for index, message in preparation.unacknowledged_shares.items()
            if state.sessions[index] and index not in restarted_indices
        }
        if not shares or state.roster.site_count > _MAX_LOGGED_SHARES_SITE_COUNT:
            return commit
        return replace(commit, unacknowledged_shares=shares, sessions=preparation.sessions)


class ResubmissionPhase(SubmissionPhase):
    """Continues an earlier leader's plan, which saves the round trip of another one.

    The commit needs the escrow of every participant, and the log has none.
    """

    def _select_planned(self) -> BoolArray:
        """Return the sites that had the plan at their `Hello`."""
        return self._context.sites.plan_round_ids >= self._data.round_id

    def _repeat_plan(self, sites: BoolArray) -> None:
        super()._repeat_plan(sites & ~self._select_planned())

    def _estimate_answer_time(self) -> float:
        """The first K answers were repetitions. Other sites read `Sync`, and only then the plan."""
        if (self._select_planned() | self._data.submissions.has_submitted)[self._members].all():
            return self._progress_time
        seconds = self._context.sites.barriers.estimate_attempt_seconds(ROUND_PHASE_COUNT)
        return max(self._progress_time, self._quorum_time + seconds)

    def _select_finished(self) -> BoolArray:
        """A repeated escrow follows the repeated submission."""
        has_repeated = self._select_planned() & self._data.preparation.has_escrowed
        return has_repeated | super()._select_finished()

    def handle_handshakes(self, sites: BoolArray) -> None:
        request = messages.RepeatResponses(self._data.round_id)
        self._context.outbox.broadcast_message(sites & self._participants, request)

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        if isinstance(message, messages.Escrow):
            self._data.preparation.add_escrow(site_index, message)
        else:
            super().handle_response(site_index, message)

    def _log_commit(self, survivors: BoolArray, is_releasable: BoolArray, now: float) -> None:
        """Other sites can replace a dropout only with shares, which they may have missed."""
        preparation = self._data.preparation
        preparation.unacknowledged_shares = {
            index: shares
            for index, shares in preparation.route_shares()
            if not self._participants[index]
        }
        self._send_missed_shares(~self._participants)
        super()._log_commit(survivors, is_releasable, now)

    def advance_phase(self, now: float) -> RoundEvent | None:
        sites = self._context.sites
        missing = self._participants & ~(
            self._data.preparation.has_escrowed & sites.is_synchronized
        )
        if not missing.any():
            return super().advance_phase(now)
        # K sites answer the first barrier one round trip after `Sync`, as a new preparation ends.
        is_overdue = sites.barriers.quorum_index >= self._barrier_index
        # Until K sites have answered `Lead`, no other plan could leave.
        has_other_sites = np.isfinite(sites.lead_times).sum() >= self._context.threshold
        is_overdue |= has_other_sites and not sites.is_connected[missing].all()
        return RoundEvent.FAILED if is_overdue else None
