"""The phases from a round's commit until the seeds of its masks are known.

Sealed shares usually yield the masks' seeds. If they are corrupt or late, or the leader has
changed, the separate confirm and reveal requests follow, and a repair if an escrow is invalid.
Late sealed shares still count, because those requests take two more round trips.
"""

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.rounds.context import RoundContext
from blindtune.coordinator.rounds.phase_handler import PhaseHandler, RoundData
from blindtune.coordinator.rounds.phases import RoundEvent
from blindtune.protocol import messages
from blindtune.protocol.deadlines import compute_closing_seconds
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.seed_repair import SeedRepair
from blindtune.protocol.site_faults import SiteFault
from blindtune.schema.arrays import BoolArray

# Sealed shares are awaited for two round trips and this long.
_SEALED_MARGIN_SECONDS = 0.3


class _SeedRecoveryPhase(PhaseHandler):
    """A phase that completes with the seeds of the round's masks."""

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        if not isinstance(message, messages.SealedShares):
            self._data.exchange.handle_response(site_index, message)
        elif self._data.collector:
            self._data.collector.add_message(site_index, message)

    def handle_handshakes(self, sites: BoolArray) -> None:
        self._data.exchange.handle_handshakes(sites)

    def handle_synchronized(self, sites: BoolArray, restarted: BoolArray) -> None:
        self._data.exchange.handle_synchronized(sites)

    def _try_sealed_shares(self) -> MaskRemoval | None:
        """Decrypt the sealed shares once, when K sites have sent them."""
        sites, data, unmasking = self._context.sites, self._data, self._data.exchange.unmasking
        if (collector := data.collector) and collector.has_quorum:
            data.collector, data.sealed_shares = None, collector.decrypt_shares()
            sites.has_corrupt_seal[collector.suspect_indices] = True
        # Holders omit a rank shortly before the leader closes it. The next one can then be tried.
        shares = data.sealed_shares and unmasking.stack_shares(
            data.sealed_shares, data.sealed_ranks
        )
        if shares:
            data.sealed_shares = None
            if removal := unmasking.recover_seeds_from(shares):
                return removal
            sites.has_wrong_pads |= unmasking.find_wrong_pad_owners(shares)
        return None

    def _complete_phase(self, mask_removal: MaskRemoval) -> RoundEvent:
        self._data.mask_removal, self._data.collector = mask_removal, None
        disputes = self._data.exchange.unmasking.share_disputes
        self._context.record_disputes(self._data.round_id, disputes, is_about_masks=False)
        return RoundEvent.COMPLETED


class SealedSharesPhase(_SeedRecoveryPhase):
    """Sends the commit, and decrypts the first K answers."""

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        sites, unmasking = context.sites, data.exchange.unmasking
        recipients = unmasking.participants & sites.is_connected
        trusted = recipients & ~sites.has_corrupt_seal
        site_count = context.state.roster.active_count
        seconds = compute_closing_seconds(site_count, sites.barriers.round_trip, np.inf)
        deadline_times = unmasking.request.deadline_times[unmasking.request.scope.first_rank :]
        urgent_count = sum(time <= now + seconds for time in deadline_times)
        data.collector = data.submissions.create_collector(
            unmasking.survivors,
            sites.has_corrupt_seal & (trusted.sum() >= context.threshold),
            sites.has_wrong_pads,
            is_urgent=urgent_count > 0,
        )
        del data.submissions  # Frees the masked vectors: up to 64 kB per participant.
        request = replace(
            unmasking.request,
            is_sealed=True,
            is_key_packed=data.collector.is_key_packed,
            sealed_rank_count=min(urgent_count + 1, len(deadline_times)),
        )
        data.sealed_ranks = request.list_ranks(is_sealed=True)
        context.outbox.broadcast_message(recipients, request)

    def advance_phase(self, now: float) -> RoundEvent | None:
        sites, exchange = self._context.sites, self._data.exchange
        if removal := self._try_sealed_shares():
            return self._complete_phase(removal)
        if collector := self._data.collector:
            timeout = 2 * sites.barriers.round_trip + _SEALED_MARGIN_SECONDS
            # Until K sites have read the commit, further requests would only queue behind it.
            is_overdue = sites.barriers.quorum_index >= self._barrier_index
            is_overdue &= now >= self._start_time + timeout
            awaited = sites.is_connected & ~self._select_finished()
            if collector.can_reach_quorum(awaited) and not is_overdue:
                return None
            exchange.lacks_participants = True
        return RoundEvent.FAILED


class RevealPhase(_SeedRecoveryPhase):
    """Waits for t valid shares, for as long as t sites may hold them."""

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        self._inspected_share_count = data.exchange.unmasking.share_threshold
        data.exchange.start_requests(now)

    def advance_phase(self, now: float) -> RoundEvent | None:
        exchange = self._data.exchange
        if removal := exchange.unmasking.recover_seeds() or self._try_sealed_shares():
            return self._complete_phase(removal)
        exchange.send_due_requests(now)
        if site_indices := self._find_invalid_escrows():
            self._data.invalid_escrows = np.isin(np.arange(len(exchange.has_plan)), site_indices)
            fault = SiteFault.INVALID_ESCROW
            self._context.record_faults(self._data.round_id, site_indices, fault)
            return RoundEvent.INVALID_ESCROW_FOUND
        return None if exchange.can_reach_quorum() else RoundEvent.FAILED

    def _find_invalid_escrows(self) -> list[int]:
        """Inspect the escrows only with all the shares to be expected, as some could be corrupt."""
        exchange = self._data.exchange
        has_revealed = exchange.unmasking.has_revealed
        share_count = int(has_revealed.sum())
        awaited = exchange.has_plan & self._context.sites.is_connected & ~has_revealed
        awaited &= ~exchange.unmasking.is_witness
        if share_count <= self._inspected_share_count or (
            awaited.any() and not exchange.is_retransmitting
        ):
            return []
        self._inspected_share_count = share_count
        return exchange.unmasking.find_invalid_escrows()


class RepairPhase(_SeedRecoveryPhase):
    """Asks the survivors for the seeds that the invalid escrows should have yielded."""

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        survivors = data.exchange.unmasking.survivors
        self._repair = SeedRepair(data.round_id, data.invalid_escrows, survivors)
        self._has_request = np.zeros_like(survivors)

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        if isinstance(message, messages.Seeds):
            self._repair.add_seeds(site_index, message)
        else:
            super().handle_response(site_index, message)

    def handle_handshakes(self, sites: BoolArray) -> None:
        super().handle_handshakes(sites)
        self._has_request &= ~sites

    def advance_phase(self, now: float) -> RoundEvent | None:
        sites, exchange, repair = self._context.sites, self._data.exchange, self._repair
        if removal := exchange.unmasking.recover_seeds():
            return self._complete_phase(removal)
        if not repair.is_awaited.any():
            removal = exchange.unmasking.recover_repaired_seeds(repair)
            return self._complete_phase(removal) if removal else RoundEvent.FAILED
        exchange.send_due_requests(now)
        receivers = repair.is_awaited & exchange.unmasking.has_revealed
        receivers &= sites.is_connected & ~self._has_request
        self._has_request |= receivers
        self._context.outbox.broadcast_message(receivers, repair.request)
        return RoundEvent.FAILED if now >= self._start_time + sites.barriers.hard_timeout else None
