"""Keeps rounds escrowed ahead of their plans, so that the escrow adds no decision latency."""

from collections import deque
from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.rounds.link_timing import StepTimer
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages, records
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.protocol.sessions import compute_table_digest
from blindtune.schema.arrays import BoolArray

# Spare rounds serve the first plans of a term, and marginal rounds. Each costs n**2 shares.
_SPARE_SHARE_COUNT = 250_000
_SPARE_ROUND_RANGE = (2, 4)
_MAX_POOL_SIZE = 48
_MAX_ESCROW_LAG_SECONDS = 5.0
# A site that misses the escrow can be in no cohort of the round, and neither can its group.
# Waiting for it is cheap, because rounds are prepared ahead of time.
_ESCROW_MARGIN_SECONDS = 1.0
# Escrows delay the submissions behind them, so only an almost empty pool opens several at once.
_OPEN_INTERVAL_SECONDS_PER_SITE = 0.0012
_JOIN_QUIET_SECONDS = 0.1
_MAX_JOIN_WAIT_SECONDS = 1.0
_PROBE_INTERVAL_SECONDS = 10.0


@dataclass
class _PooledRound:
    preparation: RoundPreparation
    opened_time: float
    timer: StepTimer
    has_routed_shares: bool = False
    is_prepared: bool = False


class RoundPool:
    """Runs the open, escrow and acknowledge steps. Rounds are taken in the order of their ids.

    Attributes:
        has_timed_out: A preparation lacked K sites, and none has succeeded since.
    """

    def __init__(self, state: CampaignState, sites: SiteDirectory, outbox: Outbox) -> None:
        self._state = state
        self._sites = sites
        self._outbox = outbox
        site_count = state.roster.site_count
        self._spare_count = int(np.clip(_SPARE_SHARE_COUNT // site_count**2, *_SPARE_ROUND_RANGE))
        self._rounds: dict[int, _PooledRound] = {}
        self._taken_times: deque[float] = deque()
        self._table_digest = b""
        self._table_sessions: list[messages.Session | None] = []
        self._has_table = np.zeros(site_count, np.bool_)
        self._unanswered_since = np.full(site_count, np.inf)
        self._asked_times = np.zeros(site_count)
        self._short_since = np.inf
        self.has_timed_out = False

    @property
    def is_preparing(self) -> bool:
        return self._short_since < np.inf or any(
            not pooled.is_prepared for pooled in self._rounds.values()
        )

    def handle_synchronized(self, site_index: int, has_restarted: bool) -> None:
        """Resend the session table to the site, and forget the secrets that a restart erased."""
        self._has_table[site_index] = False
        self._unanswered_since[site_index] = np.inf
        if has_restarted:
            for pooled in self._rounds.values():
                pooled.preparation.remove_sites(np.arange(len(self._has_table)) == site_index)

    def handle_response(
        self, site_index: int, message: messages.Escrow | messages.Acknowledge
    ) -> None:
        """Pass a response to its round, if that is still in the pool."""
        self._unanswered_since[site_index] = np.inf
        pooled = self._rounds.get(message.round_id)
        if pooled is None:
            return
        if isinstance(message, messages.Acknowledge):
            pooled.preparation.add_acknowledgement(site_index, message)
        elif pooled.timer.asked[site_index]:
            pooled.preparation.add_escrow(site_index, message)

    def get_prepared(self) -> list[RoundPreparation]:
        """Return the prepared rounds in the order of their ids."""
        return [pooled.preparation for pooled in self._rounds.values() if pooled.is_prepared]

    def take_round(self, round_id: int, now: float) -> None:
        """Remove a round for its plan. Plans have increasing ids, so earlier rounds are aborted."""
        self._abort_rounds([earlier for earlier in self._rounds if earlier < round_id], now)
        del self._rounds[round_id]
        self._taken_times.append(now)

    def get_idle_seconds(self, now: float) -> float:
        """Return the time since a site was asked for an escrow, or 0 while one is awaited."""
        return 0.0 if self.is_preparing else now - float(self._asked_times.max())

    def probe_sites(self, now: float) -> None:
        """Replace one round. The answers clear suspected sites and update the link timing."""
        self._abort_rounds(list(self._rounds)[:1], now)

    def record_shortage(self, missing_count: int, now: float) -> None:
        """Grow the pool for plans that found no prepared round."""
        self._taken_times.extend([now] * missing_count)

    def advance_rounds(self, now: float, has_waiting_evaluations: bool) -> None:
        """End the steps that are complete or timed out, and replace the unusable rounds."""
        responding = self._sites.select_responding()
        self._abort_rounds(
            [
                round_id
                for round_id, pooled in self._rounds.items()
                if not self._advance_round(pooled, responding, now)
                or self._is_stale(pooled, responding, now, has_waiting_evaluations)
            ],
            now,
        )

    def _abort_rounds(self, round_ids: list[int], now: float) -> None:
        if round_ids:
            self._outbox.log_event(records.RoundsAborted(round_ids), now)
            for round_id in round_ids:
                del self._rounds[round_id]

    def _advance_round(self, pooled: _PooledRound, responding: BoolArray, now: float) -> bool:
        """Return False if fewer than K sites answered the round's current step in time."""
        if pooled.is_prepared:
            return True
        timing, timer, preparation = self._sites.timing, pooled.timer, pooled.preparation
        answered = (
            preparation.has_acknowledged if pooled.has_routed_shares else preparation.has_escrowed
        )
        if answered.sum() < self._state.roster.minimum_cohort_size:
            # A request is lost with the connection that carried it.
            can_answer = timer.asked & (self._sites.joined_times <= timer.sent_time)
            if (answered | can_answer).sum() < self._state.roster.minimum_cohort_size:
                return False
            if now < timer.sent_time + timing.hard_timeout:
                return True
            self._sites.suspect_silent_sites(timer)
            self.has_timed_out = True
            return False
        max_lag = _MAX_ESCROW_LAG_SECONDS
        if not timing.has_timed_out(
            timer, timer.asked & responding, now, max_lag, margin=_ESCROW_MARGIN_SECONDS
        ):
            return True
        self._sites.suspect_silent_sites(timer)
        if pooled.has_routed_shares:
            pooled.is_prepared, self.has_timed_out = True, False
            preparation.free_share_matrix()
        else:
            # Late sites get shares too, because a failover would lose them (P4).
            recipients = timer.asked & self._sites.is_synchronized
            self._outbox.send_messages(
                pair for pair in preparation.route_shares() if recipients[pair[0]]
            )
            key = preparation.round_id, messages.Acknowledge
            pooled.timer = timing.start_timer(key, now, recipients & preparation.has_escrowed)
            pooled.has_routed_shares = True
        return True

    def _is_stale(
        self, pooled: _PooledRound, responding: BoolArray, now: float, is_needed: bool
    ) -> bool:
        """Return whether a new round would have more of the responding sites."""
        if not pooled.is_prepared:
            return False
        missing = responding & ~pooled.preparation.has_acknowledged
        if not missing.any():
            return False
        joined_count = (self._sites.joined_times[missing] > pooled.opened_time).sum()
        is_old = now - pooled.opened_time > self._sites.timing.hard_timeout
        return bool(
            joined_count > responding.sum() / 10 or (is_old and (is_needed or joined_count))
        )

    def refill_pool(self, now: float) -> None:
        """Open enough rounds for the plans that are expected while the new ones are prepared."""
        sites, timing = self._sites, self._sites.timing
        # A preparation takes two round trips, or longer if it waits for slow links.
        start_time = min(
            [now - 2 * timing.round_trip]
            + [pooled.opened_time for pooled in self._rounds.values() if not pooled.is_prepared]
        )
        while self._taken_times and self._taken_times[0] < start_time - 0.5:
            self._taken_times.popleft()
        missing_count = min(self._spare_count + len(self._taken_times), _MAX_POOL_SIZE)
        if self._sites.timing.is_congested:
            missing_count = min(missing_count, _SPARE_ROUND_RANGE[0] + 1)
        if self.has_timed_out:
            # Sites that are overloaded would never catch up with a full pool after each timeout.
            missing_count = len(self.get_prepared()) + 1
        missing_count -= len(self._rounds)
        if len(self._rounds) >= _SPARE_ROUND_RANGE[0]:
            interval = _OPEN_INTERVAL_SECONDS_PER_SITE * self._state.roster.active_count
            if len(self.get_prepared()) < _SPARE_ROUND_RANGE[0]:
                interval /= 2
            missing_count = min(missing_count, int(now >= self._asked_times.max() + interval))
        # A site that is behind on its link gets only an occasional request.
        is_backlogged = self._unanswered_since < now - timing.hard_timeout
        asked = sites.is_synchronized & (
            ~is_backlogged | (self._asked_times < now - _PROBE_INTERVAL_SECONDS)
        )
        if asked.sum() < self._state.roster.minimum_cohort_size:
            asked = sites.is_synchronized.copy()
        if missing_count <= 0 or asked.sum() < self._state.roster.minimum_cohort_size:
            self._short_since = np.inf
            return
        self._short_since = min(self._short_since, now)
        is_joining = now - sites.joined_times.max() < _JOIN_QUIET_SECONDS
        is_joining &= not asked[self._state.roster.active_mask].all()
        if is_joining and now - self._short_since < _MAX_JOIN_WAIT_SECONDS:
            return
        self._short_since = np.inf
        self._unanswered_since[asked] = np.minimum(self._unanswered_since[asked], now)
        self._asked_times[asked] = now
        for _ in range(missing_count):
            self._open_round(asked, now)

    def _open_round(self, asked: BoolArray, now: float) -> None:
        state = self._state
        if state.sessions != self._table_sessions:
            self._table_sessions = list(state.sessions)
            self._table_digest = compute_table_digest(state.roster, self._table_sessions)
            self._has_table[:] = False
        round_id = state.highest_round_id + 1
        self._outbox.log_event(records.RoundOpened(round_id), now)
        self._outbox.broadcast_message(asked & self._has_table, messages.Open(round_id, None))
        self._outbox.broadcast_message(
            asked & ~self._has_table, messages.Open(round_id, self._table_sessions)
        )
        self._has_table |= asked
        self._rounds[round_id] = _PooledRound(
            RoundPreparation(state.roster, round_id, self._table_digest, self._table_sessions),
            now,
            self._sites.timing.start_timer((round_id, messages.Escrow), now, asked),
        )
