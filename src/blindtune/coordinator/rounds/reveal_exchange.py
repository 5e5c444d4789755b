"""The separate confirm and reveal requests, with which any K sites finish a round (P4).

They need only the log, so a new leader can send them. Sites that missed the plan join by a late
plan when the others are too few. Those without shares only confirm.
"""

import math

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.rounds.context import RoundContext
from blindtune.coordinator.rounds.deadline_ranks import compute_rank_deadlines, find_round_rows
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap
from blindtune.protocol.records import RoundCommitted
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.schema.arrays import BoolArray

# Each survivor that has not confirmed costs every site one signature verification. So the reveal
# requests wait briefly after K confirmations while more than this many of them are missing,
# unless a deadline is near.
_UNCONFIRMED_FRACTION = 0.15
_UNCONFIRMED_COUNT = 4
_CONFIRMATION_WAIT_SECONDS = 0.1
# The confirmations or the shares are overdue when they take longer than this.
_OVERDUE_ROUND_TRIPS = 1.5
_OVERDUE_MARGIN_SECONDS = 0.3


class RevealExchange:
    """Tracks which site has been sent which request of a committed round.

    Attributes:
        has_plan: The survivors, and the sites that were sent the plan on their current connection.
        is_retransmitting: A hard timeout has passed, so every site has had time to answer.
        lacks_participants: Fewer than K participants answered the request for sealed shares.
        first_reveal_time: That of the step that sent the first reveal requests.
    """

    def __init__(
        self,
        context: RoundContext,
        plan: messages.Plan,
        commit: RoundCommitted,
        preparation: RoundPreparation | None = None,
    ) -> None:
        """Only the leader that prepared the round has `preparation`."""
        self.unmasking = context.collectors.create_unmasking(context.state.roster, plan, commit)
        deadline_times = tuple(compute_rank_deadlines(context.state, plan).tolist())
        self.unmasking.request = replace(self.unmasking.request, deadline_times=deadline_times)
        self._context = context
        self.skip_closed_ranks()
        self.is_retransmitting = self.lacks_participants = False
        self.first_reveal_time = math.inf
        self._logged_round = context.state.rounds[plan.round_id]
        self.has_plan = self.unmasking.survivors & self.select_table_members()
        self._preparation, self._commit = preparation, commit
        self._has_reveal_request = np.zeros_like(self.has_plan)
        self._start_time = self._request_time = self._quorum_time = math.inf

    def skip_closed_ranks(self) -> bool:
        """Unmask only from the first rank with an open evaluation. Return whether there is one."""
        _, ranks = find_round_rows(self._context.state, self.unmasking.plan)
        if len(ranks):
            self.unmasking.open_rank = int(ranks.min())
        return len(ranks) > 0

    def start_requests(self, now: float) -> None:
        """Request the confirmations. A site that awaits `Lead` gets the request with it."""
        self._start_time = now
        self._request_confirmations(now)

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        """Keep a confirmation, shares or a report of invalid MACs."""
        if isinstance(message, messages.Confirm):
            self.unmasking.add_confirmation(site_index, message)
        elif isinstance(message, messages.Reveal):
            self.unmasking.add_reveal(site_index, message)
        elif isinstance(message, messages.RejectMacs):
            senders = decode_bitmap(message.senders, len(self.has_plan))
            self._context.sites.record_rejected_macs(site_index, senders)
            # A retransmission has every MAC and signature, so only a timeout repeats it.
            self._has_reveal_request[site_index] &= self.is_retransmitting

    def handle_handshakes(self, sites: BoolArray) -> None:
        """Repeat the requests for sites with a new connection or leader."""
        unmasking = self.unmasking
        self._has_reveal_request &= ~sites
        self.has_plan &= ~sites | unmasking.survivors
        unmasking.has_confirmed &= ~sites | unmasking.has_revealed
        self._context.outbox.broadcast_message(sites & unmasking.participants, unmasking.request)

    def handle_synchronized(self, sites: BoolArray) -> None:
        """A site stores its shares across a restart, but not the plan."""
        self.has_plan &= ~sites | self.select_table_members()

    def send_plan(self, sites: BoolArray) -> None:
        """Include `sites`, which have restarted with a newer roster, and so get no `Sync`."""
        self.has_plan |= sites
        late_plan = messages.LatePlan(self.unmasking.plan, self._commit.table_digest, None, None)
        for request in (late_plan, self.unmasking.request):
            self._context.outbox.broadcast_message(sites, request)

    def select_table_members(self) -> BoolArray:
        """Return the sites whose current session is in the round's session table."""
        members = np.array([session is not None for session in self._context.state.sessions])
        members[list(self._logged_round.restarted_indices)] = False
        return members

    def can_reach_quorum(self) -> bool:
        """Return whether t sites have revealed their shares or may still hold them."""
        if not self._logged_round.restarted_indices:
            return True
        holders = self._select_possible_holders() | self.unmasking.has_revealed
        return bool(holders.sum() >= self.unmasking.share_threshold)

    def _select_possible_holders(self) -> BoolArray:
        holders, round_id = self.select_table_members(), self.unmasking.plan.round_id
        for site_index in self._logged_round.restarted_indices:
            holders[site_index] = not self._context.sites.has_lost_shares(site_index, round_id)
        return holders

    def send_due_requests(self, now: float) -> None:
        """Send reveal requests, late plans and retransmissions."""
        if now >= self._request_time + self._context.sites.barriers.hard_timeout:
            self.is_retransmitting = True
            self._has_reveal_request &= self.unmasking.has_revealed
            self._request_confirmations(now)
        self._request_reveals(now)
        if self.lacks_participants or self._is_overdue(now):
            self._send_late_plans()

    def _send_late_plans(self) -> None:
        """Ask the other sites to confirm. As witnesses they help only if t is below K."""
        unmasking, outbox = self.unmasking, self._context.outbox
        receivers = self._context.sites.is_synchronized & ~self.has_plan & ~unmasking.has_confirmed
        if not receivers.any():
            return
        if unmasking.share_threshold == self._context.threshold:
            receivers &= self._select_possible_holders()
        self.has_plan |= receivers
        outbox.send_messages(
            (index, self._create_late_plan(index)) for index in np.flatnonzero(receivers).tolist()
        )
        outbox.broadcast_message(receivers, unmasking.request)

    def _create_late_plan(self, site_index: int) -> messages.LatePlan:
        plan, commit = self.unmasking.plan, self._commit
        if site_index not in self._logged_round.restarted_indices:
            if self._preparation:
                return self._preparation.create_late_plan(site_index, plan)
            if site_index in commit.unacknowledged_shares:
                senders, ciphertexts = commit.unacknowledged_shares[site_index]
                shares = messages.Shares(plan.round_id, senders, memoryview(ciphertexts))
                return messages.LatePlan(plan, commit.table_digest, commit.sessions, shares)
        return messages.LatePlan(plan, commit.table_digest, None, None)

    def _request_confirmations(self, now: float) -> None:
        unmasking, sites = self.unmasking, self._context.sites
        self._request_time = now
        recipients = (unmasking.participants | self.has_plan) & ~unmasking.has_confirmed
        recipients &= sites.is_connected & ~sites.needs_lead
        self._context.outbox.broadcast_message(recipients, unmasking.request)

    def _request_reveals(self, now: float) -> None:
        unmasking, sites = self.unmasking, self._context.sites
        receivers = unmasking.has_confirmed & ~self._has_reveal_request
        receivers &= sites.is_connected & ~unmasking.has_revealed & ~unmasking.is_witness
        if not receivers.any() or unmasking.has_confirmed.sum() < self._context.threshold:
            return
        self._quorum_time = min(self._quorum_time, now)
        unconfirmed_count = (unmasking.survivors & ~unmasking.has_confirmed).sum()
        wait_seconds = _CONFIRMATION_WAIT_SECONDS + sites.barriers.queueing_delay / 2
        if (
            unconfirmed_count <= max(_UNCONFIRMED_FRACTION * len(receivers), _UNCONFIRMED_COUNT)
            or now >= self._quorum_time + wait_seconds
            or now + sites.barriers.retry_seconds
            >= unmasking.request.deadline_times[unmasking.open_rank]
        ):
            requests = dict(
                unmasking.create_reveal_requests(
                    receivers, self.is_retransmitting, sites.rejected_macs
                )
            )
            self._has_reveal_request[list(requests)] = True
            self.first_reveal_time = min(self.first_reveal_time, now)
            self._context.outbox.send_messages(
                (index, replace(request, hello_time=float(sites.hello_times[index])))
                for index, request in requests.items()
            )

    def _is_overdue(self, now: float) -> bool:
        """Return whether the sites that have the plan appear to be too few to finish the round."""
        unmasking, sites, threshold = self.unmasking, self._context.sites, self._context.threshold
        if (unmasking.participants & sites.is_connected).sum() < threshold:
            return True
        request_count = 1 if unmasking.has_confirmed.sum() < threshold else 2
        seconds = request_count * _OVERDUE_ROUND_TRIPS * sites.barriers.round_trip
        return now >= self._start_time + seconds + _OVERDUE_MARGIN_SECONDS
