"""The phases before a round's plan. They run ahead of time, and so add no release latency."""

from blindtune.coordinator.rounds.context import RoundContext
from blindtune.coordinator.rounds.link_timing import StepTimer
from blindtune.coordinator.rounds.phase_handler import PhaseHandler, RoundData
from blindtune.coordinator.rounds.phases import RoundEvent
from blindtune.protocol import messages
from blindtune.schema.arrays import BoolArray

# A site that misses the preparation can be in no cohort of the round, and its group is split.
# Waiting for it adds no latency, because rounds are prepared ahead of time.
_MAX_LAG_SECONDS = 5.0
_TIMEOUT_MARGIN_SECONDS = 1.0
_MAX_TIMEOUT_COUNT = 4


class UnplannedPhase(PhaseHandler):
    """A round without a plan. It excludes the sites that restart."""

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        if isinstance(message, messages.Acknowledge):
            self._data.preparation.add_acknowledgement(site_index, message)
        elif isinstance(message, messages.Escrow) and self._data.invited[site_index]:
            self._data.preparation.add_escrow(site_index, message)

    def handle_synchronized(self, sites: BoolArray, restarted: BoolArray) -> None:
        self._data.preparation.remove_sites(sites & restarted)

    def _check_quorum(self, timer: StepTimer, answered: BoolArray, now: float) -> RoundEvent | None:
        """Complete with K answers once all others are overdue, and fail without K in time."""
        sites, threshold = self._context.sites, self._context.threshold
        # A request is lost with the connection that carried it.
        can_answer = timer.asked & (sites.reachable_times <= timer.sent_time)
        if answered.sum() >= threshold:
            awaited = can_answer & sites.select_reachable() & ~sites.is_suspected
            max_lag = 0.0 if self._context.estimates.has_overdue_plans else _MAX_LAG_SECONDS
            margin = _TIMEOUT_MARGIN_SECONDS + sites.timing.queueing_delay
            awaited &= sites.timing.lags < max_lag + margin
            if not sites.timing.has_timed_out(timer, awaited, now, max_lag, margin):
                return None
            sites.suspect_silent_sites(timer)
            return RoundEvent.COMPLETED
        if (answered | can_answer).sum() < threshold:
            return RoundEvent.FAILED
        if now < timer.sent_time + sites.timing.hard_timeout:
            return None
        sites.suspect_silent_sites(timer)
        self._context.estimates.is_stalled = True
        # Requests are answered in order, so a new round is faster only if it has other sites.
        is_expired = now >= timer.sent_time + _MAX_TIMEOUT_COUNT * sites.timing.hard_timeout
        has_other_sites = (sites.is_synchronized & ~can_answer).any()
        return RoundEvent.FAILED if is_expired or has_other_sites else None


class EscrowPhase(UnplannedPhase):
    """Collects the answers to `Open`."""

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        key = data.round_id, messages.Escrow
        self._timer = context.sites.timing.start_timer(key, now, data.invited)

    def advance_phase(self, now: float) -> RoundEvent | None:
        return self._check_quorum(self._timer, self._data.preparation.has_escrowed, now)


class AcknowledgementPhase(UnplannedPhase):
    """Routes the shares, and learns who holds whose."""

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        # Sites without an escrow get shares too, because a failover would lose them (P4).
        recipients = data.invited & context.sites.select_reachable()
        context.outbox.send_messages(
            pair for pair in data.preparation.route_shares() if recipients[pair[0]]
        )
        self._timer = context.sites.timing.start_timer(
            (data.round_id, messages.Acknowledge), now, recipients & data.preparation.has_escrowed
        )

    def advance_phase(self, now: float) -> RoundEvent | None:
        return self._check_quorum(self._timer, self._data.preparation.has_acknowledged, now)


class PreparedPhase(UnplannedPhase):
    """Waits for a plan. A site whose acknowledgement is late can still participate."""

    def __init__(self, context: RoundContext, data: RoundData, now: float) -> None:
        super().__init__(context, data, now)
        context.estimates.is_stalled = False
        data.preparation.free_share_matrix()
