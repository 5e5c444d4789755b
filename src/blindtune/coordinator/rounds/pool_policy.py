"""Decides how many rounds are prepared ahead of their plans, when, and with which sites."""

import math
from collections import deque
from collections.abc import Sequence

from blindtune.coordinator.rounds.barriers import RETRY_PHASE_COUNT, ROUND_PHASE_COUNT
from blindtune.coordinator.rounds.context import RoundContext
from blindtune.coordinator.rounds.phases import Phase
from blindtune.coordinator.rounds.round import Round
from blindtune.schema.arrays import BoolArray

# Spare rounds serve the first plans of a term, and retries. Each costs n**2 shares.
_SPARE_SHARE_COUNT = 250_000
_MIN_SPARE_ROUNDS = 2
_MAX_SPARE_ROUNDS = 4
# On lossy links, a preparation's duration varies by several retransmission timeouts.
_LOSS_SPARE_FACTOR = 3
_MAX_POOL_SIZE = 48
_DEMAND_MARGIN_SECONDS = 0.5
# Escrows delay the submissions behind them, so rounds open one by one.
_OPEN_INTERVAL_SECONDS_PER_SITE = 0.0012
# While sites join at this interval, an opening waits for them, but no longer than the maximum.
_JOIN_INTERVAL_SECONDS = 0.1
_MAX_JOIN_WAIT_SECONDS = 1.0
_STALE_SITE_FRACTION = 0.1
# Plans wait for a round with every responding site for two round trips and this long.
_SHORTAGE_MARGIN_SECONDS = 1.0
# Above this queueing delay, each further spare round would slow the others.
_CONGESTION_SECONDS = 1.0
# With this multiple of K participants, a round gives nearly every evaluation a margin.
_SUFFICIENT_SIZE_FACTOR = 1.15
_MAX_EXPEDITED_COUNT = 3


class PoolPolicy:
    """The pool is the list of the rounds without a plan, in the order of their ids.

    A prepared round is *stale* if a new one would have more sites. It is replaced, but serves
    meanwhile the evaluations that cannot wait for those sites (P4).
    """

    def __init__(self, context: RoundContext) -> None:
        self._context = context
        site_count = context.state.roster.site_count
        spare_count = _SPARE_SHARE_COUNT // site_count**2
        self._spare_count = min(max(spare_count, _MIN_SPARE_ROUNDS), _MAX_SPARE_ROUNDS)
        # A pool that awaits slow links refills too late for the plans that a burst leaves waiting.
        self._slow_spare_count = min(max(spare_count, _MIN_SPARE_ROUNDS), 2 * _MAX_SPARE_ROUNDS)
        self._plan_times: deque[float] = deque()
        self._shortage_count = 0
        self._shortage_start_time = math.inf
        self._stale_rounds: list[Round] = []
        self._last_demand_time = self._last_plan_time = self._last_open_time = -math.inf
        self._deferral_start_time = math.inf

    @property
    def is_deferring(self) -> bool:
        """Whether an opening waits for sites that are joining."""
        return self._deferral_start_time < math.inf

    @property
    def max_resumed_count(self) -> int:
        """A new leader opens the other spare rounds, in case its predecessor reached no site."""
        return self._spare_count // 2

    def record_plan(self, now: float) -> None:
        """Record a plan that took a prepared round."""
        self._plan_times.append(now)
        self._last_plan_time = now
        self._shortage_count, self._last_demand_time = max(self._shortage_count - 1, 0), now

    def record_shortage(self, missing_count: int, now: float) -> None:
        """Record how many plans currently wait for a prepared round."""
        self._shortage_count, self._last_demand_time = missing_count, now
        self._shortage_start_time = min(self._shortage_start_time, now)

    def select_next_round(self, prepared: Sequence[Round]) -> Round | None:
        """Return the round for the next plan."""
        responding = self._context.sites.is_responding
        is_overdue = self._context.has_overdue_plans
        counts = {
            round_: int((round_.data.preparation.has_acknowledged & responding).sum())
            for round_ in prepared
        }
        if (needed := self._context.sites.is_needed & responding).any():
            complete = [
                item for item in counts if item.data.preparation.has_acknowledged[needed].all()
            ]
            counts = {round_: counts[round_] for round_ in complete} or counts
        if not is_overdue:
            fresh = {key: count for key, count in counts.items() if key not in self._stale_rounds}
            counts = fresh or counts
        # A plan aborts the earlier rounds, so usually only many more sites justify a later one.
        limit = max(counts.values(), default=0) * (1 - _STALE_SITE_FRACTION * (not is_overdue))
        return max(
            counts,
            key=lambda round_: (self.find_first_restart_time(round_), counts[round_] >= limit),
            default=None,
        )

    def review_rounds(self, prepared: Sequence[Round], now: float) -> list[Round]:
        """Find the stale rounds, and return those that are not worth keeping."""
        self._stale_rounds = stale = [round_ for round_ in prepared if self._is_stale(round_, now)]
        if len(stale) < len(prepared):
            self._shortage_start_time = math.inf
        timeout = 2 * self._context.sites.barriers.round_trip + _SHORTAGE_MARGIN_SECONDS
        is_overdue = now >= self._shortage_start_time + timeout * bool(prepared)
        # While plans flow, an empty pool would delay the next one.
        is_overdue |= not prepared and len(self._plan_times) > self._spare_count
        self._context.has_overdue_plans = is_overdue
        return stale[: -self._spare_count]

    def select_expedited_rounds(self, pool: Sequence[Round], now: float) -> list[int]:
        """Return the next preparations with sufficient sites, if last attempts may lack a round.

        Returning sites answer one by one over seconds, and an evaluation needs only a few of them.
        """
        context, evaluations = self._context, self._context.state.evaluations
        size, barriers = _SUFFICIENT_SIZE_FACTOR * context.threshold, context.sites.barriers
        prepared_count, round_ids = 0, []
        for round_ in pool:
            preparation, is_escrow = round_.data.preparation, round_.phase is Phase.ESCROW
            answered = preparation.has_escrowed if is_escrow else preparation.has_acknowledged
            if (answered & context.sites.is_responding).sum() >= size:
                prepared_count += round_.phase is Phase.PREPARED
                round_ids += [round_.data.round_id] * (round_.phase is not Phase.PREPARED)
        if not round_ids or prepared_count >= _MIN_SPARE_ROUNDS:
            return []
        deadline_time = evaluations.deadline_time[evaluations.round_id == 0].min(initial=math.inf)
        seconds = barriers.estimate_attempt_seconds(RETRY_PHASE_COUNT + ROUND_PHASE_COUNT)
        return round_ids[:_MAX_EXPEDITED_COUNT] if deadline_time < now + seconds else []

    def find_first_restart_time(self, unplanned: Round) -> float:
        """Return when the first session joined that the round's table lacks, or infinity."""
        context = self._context
        indices = list(context.state.rounds[unplanned.data.round_id].restarted_indices)
        times = context.sites.joined_times[indices][context.sites.is_synchronized[indices]]
        return float(times.min(initial=math.inf))

    def _is_stale(self, prepared: Round, now: float) -> bool:
        sites, opened_time = self._context.sites, prepared.data.opened_time
        responding = sites.is_responding
        missing = responding & ~prepared.data.preparation.has_acknowledged
        if not missing.any():
            return False
        return_times = sites.reachable_times.clip(sites.silence_times)
        joined_count = (return_times[missing] > opened_time).sum()
        expiry_time = now - sites.barriers.hard_timeout
        # While plans consume the pool, they replace its rounds anyway.
        is_blocking = self._last_plan_time < expiry_time < self._last_demand_time
        return bool(
            joined_count > _STALE_SITE_FRACTION * responding.sum()
            or (opened_time < expiry_time and sites.is_needed[missing].any())
            or (opened_time < expiry_time and (joined_count or is_blocking))
        )

    def _awaits_absent_sites(self, unplanned: Round) -> bool:
        """Return whether K sites respond, but an unfinished preparation invited fewer of them."""
        responding = self._context.sites.is_responding
        invited_count = (unplanned.data.invited & responding).sum()
        is_short = invited_count < self._context.threshold <= responding.sum()
        return bool(is_short) and unplanned.phase is not Phase.PREPARED

    def plan_openings(self, pool: Sequence[Round], now: float) -> list[BoolArray]:
        """Return the sites to invite, for each round that the caller must open now."""
        sites = self._context.sites
        pool = [
            round_
            for round_ in pool
            if round_ not in self._stale_rounds and not self._awaits_absent_sites(round_)
        ]
        round_count, invited = self._count_missing_rounds(pool, now), sites.select_reachable()
        if round_count <= 0 or invited.sum() < self._context.threshold:
            self._deferral_start_time = math.inf
            return []
        self._deferral_start_time = min(self._deferral_start_time, now)
        if (
            now < sites.reachable_times.max() + _JOIN_INTERVAL_SECONDS
            and now < self._deferral_start_time + _MAX_JOIN_WAIT_SECONDS
            and not invited[self._context.state.roster.active_mask].all()
        ):
            return []
        self._deferral_start_time = math.inf
        self._last_open_time = now
        return [invited] * round_count

    def _count_missing_rounds(self, pool: Sequence[Round], now: float) -> int:
        prepared_count = sum(round_.phase is Phase.PREPARED for round_ in pool)
        target_size = self._compute_target_size(pool, now)
        if self._context.is_stalled:
            sites = self._context.sites
            has_quorum = (sites.is_responding | sites.is_inherited).sum() >= self._context.threshold
            if has_quorum and sites.reachable_times.max() > self._last_open_time:
                return self._spare_count  # The pool's rounds lack the sites that end the stall.
            # Sites that are overloaded would never catch up with a full pool after each timeout.
            target_size = prepared_count + 1
        if pool and self.find_first_restart_time(pool[-1]) < math.inf:
            return max(target_size - len(pool), 1)
        # The first plan with a new session aborts the rounds that lack it, so they are no spares.
        pool = [round_ for round_ in pool if self.find_first_restart_time(round_) == math.inf]
        missing_count = target_size - len(pool)
        interval = _OPEN_INTERVAL_SECONDS_PER_SITE * self._context.state.roster.active_count
        interval = max(interval, self._context.sites.barriers.congestion_delay)
        if prepared_count < _MIN_SPARE_ROUNDS:
            interval /= 2
        return min(missing_count, int(not pool or now >= self._last_open_time + interval))

    def _compute_target_size(self, pool: Sequence[Round], now: float) -> int:
        """Expect as many plans during the next preparation as there were during the last one."""
        barriers = self._context.sites.barriers
        # A preparation takes two round trips, or longer if it waits for slow links.
        start_time = min(
            [now - 2 * barriers.round_trip]
            + [round_.data.opened_time for round_ in pool if round_.phase is not Phase.PREPARED]
        )
        while self._plan_times and self._plan_times[0] < start_time - _DEMAND_MARGIN_SECONDS:
            self._plan_times.popleft()
        if self._last_demand_time < start_time:
            self._shortage_count = 0
        max_size = (
            _MIN_SPARE_ROUNDS + 1
            if barriers.congestion_delay > _CONGESTION_SECONDS
            else _MAX_POOL_SIZE
        )
        sites = self._context.sites
        has_slow_sites = (sites.is_responding & ~sites.is_prompt).any()
        spare_count = self._slow_spare_count if has_slow_sites else self._spare_count
        if barriers.retransmission_delay:
            spare_count *= _LOSS_SPARE_FACTOR
        return min(spare_count + len(self._plan_times) + self._shortage_count, max_size)
