"""Obtains the seeds of one committed round from any K sites of its session table (P4).

Sealed shares usually suffice. Otherwise the separate confirm and reveal steps follow, with late
plans if they lack a quorum, and with a seed request if an escrow is invalid.
"""

from typing import TypeAlias

import msgspec
import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.protocol.round_submissions import RoundSubmissions
from blindtune.protocol.round_unmasking import RoundUnmasking
from blindtune.protocol.sealed_shares import SealedShareCollector
from blindtune.protocol.seed_repair import SeedRepair
from blindtune.schema.arrays import BoolArray, UInt64Array

# Each survivor that has not confirmed costs every site one signature verification. So the reveal
# step waits briefly after K confirmations while more than this fraction of them is missing.
_UNCONFIRMED_FRACTION = 0.05
_CONFIRMATION_WAIT_SECONDS = 0.1
# Sealed shares are awaited for two round trips and this long.
_SEALED_MARGIN_SECONDS = 0.3
# The confirm step or the reveal step is overdue when it takes longer than this.
_OVERDUE_ROUND_TRIPS = 1.5
_OVERDUE_MARGIN_SECONDS = 0.3

UnmaskingResponse: TypeAlias = (
    messages.SealedShares
    | messages.Confirm
    | messages.RejectMacs
    | messages.Reveal
    | messages.Seeds
)


class CommittedRound:
    """Volatile state. A new leader starts it again from the log.

    Attributes:
        has_seeds: `advance_steps` has returned the round's `MaskRemoval`.
        totals: The result of that removal.
        repair: Present once an invalid escrow has been found.
    """

    def __init__(
        self,
        unmasking: RoundUnmasking,
        state: CampaignState,
        sites: SiteDirectory,
        outbox: Outbox,
        now: float,
    ) -> None:
        self.unmasking = unmasking
        self.has_seeds = False
        self.totals: UInt64Array | None = None
        self.repair: SeedRepair | None = None
        self._state = state
        self._sites = sites
        self._outbox = outbox
        self._threshold = state.roster.minimum_cohort_size
        self._preparation: RoundPreparation | None = None
        self._collector: SealedShareCollector | None = None
        # A site that is no survivor counts only if it was sent the plan on its current connection.
        self._has_plan = unmasking.survivors.copy()
        self._has_reveal_request = np.zeros_like(unmasking.survivors)
        self._has_seed_request = np.zeros_like(unmasking.survivors)
        self._start_time = self._request_time = now
        self._quorum_time: float | None = None
        self._repair_deadline = np.inf
        self._inspected_share_count = self._threshold
        self._is_retransmitting = False

    def request_sealed_shares(self, submissions: RoundSubmissions, plan_time: float) -> None:
        """Send the commit. Only the leader that logged it has the pads and the routed shares."""
        unmasking, sites = self.unmasking, self._sites
        recipients = unmasking.participants & sites.is_connected
        self._has_plan |= recipients & sites.is_synchronized & (sites.joined_times <= plan_time)
        trusted = recipients & ~sites.has_corrupt_seal
        self._preparation = submissions.preparation
        self._collector = submissions.create_collector(
            unmasking.survivors,
            sites.has_corrupt_seal & (trusted.sum() >= self._threshold),
            sites.has_wrong_pads,
        )
        request = msgspec.structs.replace(unmasking.request, is_sealed=True)
        self._outbox.broadcast_message(recipients, request)

    def handle_response(self, site_index: int, message: UnmaskingResponse) -> None:
        """Keep a response. One for a step that has ended is ignored."""
        if isinstance(message, messages.SealedShares):
            if self._collector:
                self._collector.add_message(site_index, message)
        elif isinstance(message, messages.Confirm):
            self.unmasking.add_confirmation(site_index, message)
        elif isinstance(message, messages.RejectMacs):
            senders = decode_bitmap(message.senders, self._state.roster.site_count)
            self._sites.record_rejected_macs(site_index, senders)
            # A retransmission has every MAC and signature, so only a timeout repeats it.
            self._has_reveal_request[site_index] &= self._is_retransmitting
        elif isinstance(message, messages.Reveal):
            self.unmasking.add_reveal(site_index, message)
        elif self.repair:
            self.repair.add_seeds(site_index, message)

    def resend_commit(self, sites: BoolArray) -> None:
        """Repeat the requests for sites with a new connection or leader."""
        unmasking = self.unmasking
        self._has_reveal_request &= ~sites
        self._has_seed_request &= ~sites
        self._has_plan &= ~sites | unmasking.survivors
        unmasking.has_confirmed &= ~sites | unmasking.has_revealed
        self._outbox.broadcast_message(sites & unmasking.participants, unmasking.request)

    def is_unfinishable(self, now: float) -> bool:
        """Return whether a repair has timed out, or fewer than K sites can have shares."""
        if self.has_seeds:
            return False
        if now >= self._repair_deadline:
            return True
        if not self._state.rounds[self.unmasking.plan.round_id].restarted_indices:
            return False
        has_shares = self.select_table_members() | self.unmasking.has_revealed
        return bool(has_shares.sum() < self._threshold)

    def select_table_members(self) -> BoolArray:
        """Return the sites whose current session is in the round's session table."""
        members = np.array([session is not None for session in self._state.sessions])
        members[list(self._state.rounds[self.unmasking.plan.round_id].restarted_indices)] = False
        return members

    def advance_steps(self, now: float) -> MaskRemoval | None:
        """Return the seeds once they are known. Until then, send the requests that are due."""
        if self.has_seeds:
            return None
        removal = self._open_sealed_shares(now) or self.unmasking.recover_seeds()
        if removal is None and self._collector is None:
            self._request_reveals(now)
            if self._is_overdue(now):
                self._send_late_plans()
            removal = self._repair_escrows(now)
        self.has_seeds = removal is not None
        return removal

    def _open_sealed_shares(self, now: float) -> MaskRemoval | None:
        """If the sealed shares are corrupt or late, start the separate confirm and reveal steps."""
        collector = self._collector
        if collector is None:
            return None
        if collector.has_quorum:
            shares = collector.decrypt_shares()
            if shares and (removal := self.unmasking.recover_seeds_from(*shares)):
                return removal
            if shares:
                self._sites.has_wrong_pads |= self.unmasking.find_wrong_pad_owners(*shares)
            self._sites.has_corrupt_seal[collector.suspect_indices] = True
        else:
            timeout = 2 * self._sites.timing.round_trip + _SEALED_MARGIN_SECONDS
            is_possible = collector.can_reach_quorum(self._sites.is_connected)
            if is_possible and now < self._request_time + timeout:
                return None
        self._collector, self._request_time, self._start_time = None, now, now
        self._request_confirmations()
        if not collector.has_quorum:
            self._send_late_plans()
        return None

    def _request_confirmations(self) -> None:
        unmasking = self.unmasking
        recipients = (unmasking.participants | self._has_plan) & self._sites.is_connected
        self._outbox.broadcast_message(recipients & ~unmasking.has_confirmed, unmasking.request)

    def _is_overdue(self, now: float) -> bool:
        """Return whether the sites that have the plan appear to be too few to finish the round."""
        unmasking = self.unmasking
        if (unmasking.participants & self._sites.is_connected).sum() < self._threshold:
            return True
        step_count = 1 if unmasking.has_confirmed.sum() < self._threshold else 2
        seconds = step_count * _OVERDUE_ROUND_TRIPS * self._sites.timing.round_trip
        return now >= self._start_time + seconds + _OVERDUE_MARGIN_SECONDS

    def _send_late_plans(self) -> None:
        """Ask the other sites of the session table to confirm and reveal."""
        unmasking, preparation = self.unmasking, self._preparation
        receivers = self._sites.is_synchronized & ~self._has_plan & ~unmasking.has_confirmed
        if not receivers.any():
            return
        receivers &= self.select_table_members()
        self._has_plan |= receivers
        self._outbox.send_messages(
            (
                site_index,
                preparation.create_late_plan(site_index, unmasking.plan)
                if preparation
                else messages.LatePlan(unmasking.plan, None, None),
            )
            for site_index in np.flatnonzero(receivers).tolist()
        )
        self._outbox.broadcast_message(receivers, unmasking.request)

    def _request_reveals(self, now: float) -> None:
        unmasking, sites = self.unmasking, self._sites
        if now >= self._request_time + sites.timing.hard_timeout:
            self._request_time, self._is_retransmitting = now, True
            self._has_reveal_request &= unmasking.has_revealed
            self._request_confirmations()
        receivers = unmasking.has_confirmed & ~self._has_reveal_request
        receivers &= sites.is_connected & ~unmasking.has_revealed
        if not receivers.any() or unmasking.has_confirmed.sum() < self._threshold:
            return
        if self._quorum_time is None:
            self._quorum_time = now
        unconfirmed_count = (unmasking.survivors & ~unmasking.has_confirmed).sum()
        wait_seconds = _CONFIRMATION_WAIT_SECONDS + sites.timing.queueing_delay / 2
        if (
            unconfirmed_count <= max(_UNCONFIRMED_FRACTION * len(receivers), 4)
            or now >= self._quorum_time + wait_seconds
        ):
            requests = dict(
                unmasking.create_reveal_requests(
                    receivers, self._is_retransmitting, sites.rejected_macs
                )
            )
            self._has_reveal_request[list(requests)] = True
            self._outbox.send_messages(requests.items())

    def _repair_escrows(self, now: float) -> MaskRemoval | None:
        """Blame an escrow only with all the shares to be expected, as few could be corrupt."""
        unmasking, sites = self.unmasking, self._sites
        share_count = int(unmasking.has_revealed.sum())
        if self.repair is None and share_count > self._inspected_share_count:
            awaited = self._has_plan & sites.is_connected & ~unmasking.has_revealed
            if awaited.any() and not self._is_retransmitting:
                return None
            self._inspected_share_count = share_count
            if owner_indices := unmasking.find_invalid_escrows():
                owners = np.isin(np.arange(len(awaited)), owner_indices)
                self.repair = SeedRepair(unmasking.plan.round_id, owners, unmasking.survivors)
                self._repair_deadline = now + sites.timing.hard_timeout
        if self.repair is None:
            return None
        receivers = self.repair.is_awaited & unmasking.has_revealed & ~self._has_seed_request
        receivers &= sites.is_connected
        self._has_seed_request |= receivers
        self._outbox.broadcast_message(receivers, self.repair.request)
        if self.repair.is_awaited.any():
            return None
        self._repair_deadline = now
        return unmasking.recover_repaired_seeds(self.repair)
