"""The phases before a round's plan. They run ahead of time, and so add no release latency."""

import math

import numpy as np

from blindtune.coordinator.rounds.context import RoundContext
from blindtune.coordinator.rounds.phase_handler import PhaseHandler, RoundData
from blindtune.coordinator.rounds.phases import RoundEvent
from blindtune.protocol import messages
from blindtune.protocol.share_holder import compute_round_threshold
from blindtune.schema.arrays import BoolArray

# A site that misses the preparation can be in no cohort of the round, and its group is split.
# Waiting for it adds no latency, because rounds are prepared ahead of time.
_MAX_LAG_SECONDS = 5.0
_MAX_TIMEOUT_COUNT = 4


class UnplannedPhase(PhaseHandler):
    """A round without a plan. It excludes the sites that restart.

    A request is lost with the connection that carried it, so it follows the next one's `Lead` too.
    """

    # While plans are overdue, late sites are awaited for this multiple of `max_lag`.
    _OVERDUE_LAG_FACTOR = 2.0

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        self._quorum_time = math.inf
        self._has_recorded_late_sites = False
        self._is_repeated = np.zeros_like(data.invited)

    def handle_handshakes(self, sites: BoolArray) -> None:
        inherited = sites & self._context.sites.is_inherited
        self._is_repeated[sites] = inherited[sites]
        self._repeat_request(inherited)

    def _repeat_request(self, sites: BoolArray) -> None:
        """There are no shares before the routing, and the engine repeats `Open`."""
        preparation = self._data.preparation
        self._context.outbox.send_messages(
            (index, preparation.unacknowledged_shares[index])
            for index in np.flatnonzero(sites & preparation.has_escrowed).tolist()
            if index in preparation.unacknowledged_shares
        )

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        if isinstance(message, messages.Acknowledge):
            self._data.preparation.add_acknowledgement(site_index)
        elif isinstance(message, messages.Escrow) and self._data.invited[site_index]:
            self._data.preparation.add_escrow(site_index, message)

    def handle_synchronized(self, sites: BoolArray, restarted: BoolArray) -> None:
        self._data.preparation.remove_sites(sites & restarted)
        self._is_repeated &= ~restarted

    def _check_quorum(self, asked: BoolArray, answered: BoolArray, now: float) -> RoundEvent | None:
        """Complete with K answers once all others are overdue, and fail without K in time."""
        context, sites = self._context, self._context.sites
        has_request = asked & (self._is_repeated | (sites.reachable_times <= self._start_time))
        awaited = has_request & ~answered & ~self._select_finished()
        if answered.sum() >= context.threshold:
            self._quorum_time = min(self._quorum_time, now)
            is_joining = sites.is_inherited & (sites.last_message_times > 0)
            lags = sites.barriers.lags[awaited & (sites.is_responding | is_joining)]
            lags = lags[lags < _MAX_LAG_SECONDS]
            timeout = lags.max(initial=0) + 2 * sites.max_lag
            if context.has_overdue_plans:
                timeout = self._OVERDUE_LAG_FACTOR * sites.max_lag
            if sites.is_needed[awaited & sites.is_responding].any():
                timeout = max(timeout, lags.max(initial=0) + 2 * sites.max_lag)
            if self._data.round_id in context.expedited_round_ids:
                timeout = min(timeout, sites.max_lag)
            is_waiting = len(lags) and now < self._quorum_time + timeout
            return None if is_waiting else RoundEvent.COMPLETED
        if (answered | awaited).sum() < context.threshold:
            return RoundEvent.FAILED
        timeout_count = (now - self._start_time) / sites.barriers.hard_timeout
        if timeout_count < 1:
            return None
        context.is_stalled = True
        # Requests are answered in order, so a new round is faster only if it has other sites.
        has_other_sites = (sites.is_synchronized & ~has_request).any()
        return RoundEvent.FAILED if timeout_count >= _MAX_TIMEOUT_COUNT or has_other_sites else None

    def _check_holders(
        self, asked: BoolArray, answered: BoolArray, now: float
    ) -> RoundEvent | None:
        """Complete only if any K sites include t that have answered: the others may restart (P4).

        Late sites are awaited beyond the usual time, because a new round would take longer.
        """
        if (event := self._check_quorum(asked, answered, now)) is not RoundEvent.COMPLETED:
            return event
        context = self._context
        if not self._has_recorded_late_sites:
            self._has_recorded_late_sites = True
            context.late_holders.append(self._data.invited & ~answered)
        if self._has_enough_holders(answered):
            return event
        late = asked & context.sites.is_responding & ~self._select_finished()
        is_waiting = now < self._quorum_time + context.sites.barriers.hard_timeout
        return (
            None if is_waiting and self._has_enough_holders(answered | late) else RoundEvent.FAILED
        )

    def _has_enough_holders(self, holders: BoolArray) -> bool:
        threshold = compute_round_threshold(self._context.state.roster, int(holders.sum()))
        return threshold >= self._data.preparation.share_threshold


class EscrowPhase(UnplannedPhase):
    """Collects the answers to `Open`."""

    def advance_phase(self, now: float) -> RoundEvent | None:
        return self._check_holders(self._data.invited, self._data.preparation.has_escrowed, now)


class AcknowledgementPhase(UnplannedPhase):
    """Routes the shares, and learns who holds whose. A late site can still participate."""

    _OVERDUE_LAG_FACTOR = 0.5

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        # Sites without an escrow get shares too, because a failover would lose them (P4).
        recipients = data.invited & context.sites.select_reachable()
        context.outbox.send_messages(
            pair for pair in data.preparation.route_shares() if recipients[pair[0]]
        )
        self._asked = data.invited & data.preparation.has_escrowed

    def advance_phase(self, now: float) -> RoundEvent | None:
        return self._check_holders(self._asked, self._data.preparation.has_acknowledged, now)


class ResumptionPhase(UnplannedPhase):
    """Continues a round that an earlier leader has prepared, which saves a round trip.

    The participants are the sites that repeat an acknowledgement, and so hold each other's shares.
    """

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        self._has_acknowledged = np.zeros_like(data.invited)
        self._repeat_request(context.sites.select_reachable())

    def _repeat_request(self, sites: BoolArray) -> None:
        recipients = sites & self._data.invited & ~self._data.preparation.has_escrowed
        request = messages.RepeatResponses(self._data.round_id)
        self._context.outbox.broadcast_message(recipients, request)

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        if isinstance(message, messages.Acknowledge):
            self._has_acknowledged[site_index] = True
        else:
            super().handle_response(site_index, message)

    def advance_phase(self, now: float) -> RoundEvent | None:
        preparation = self._data.preparation
        answered = preparation.has_escrowed & self._has_acknowledged
        may_answer = ~preparation.has_escrowed
        for index in np.flatnonzero(may_answer).tolist():
            may_answer[index] = not self._context.sites.has_lost_shares(index, self._data.round_id)
        asked = self._data.invited & (answered | may_answer)
        if (event := self._check_holders(asked, answered, now)) is RoundEvent.COMPLETED:
            preparation.remove_sites(~answered)
            recipients = self._data.invited & ~self._has_acknowledged
            recipients &= self._context.sites.select_reachable()
            self._context.outbox.send_messages(
                pair for pair in preparation.route_shares() if recipients[pair[0]]
            )
            for site_index in np.flatnonzero(self._has_acknowledged).tolist():
                preparation.add_acknowledgement(site_index)
        return event


class PreparedPhase(UnplannedPhase):
    """Waits for a plan. A site whose acknowledgement is late can still participate."""

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        context.is_stalled = False
        data.preparation.free_share_matrix()
