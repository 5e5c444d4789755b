"""Decides when to plan a round, and turns cohort selections into logged plans."""

from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.rounds.round_pool import RoundPool
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.scheduling.cohort_selection import (
    DELAY_AGE_FRACTION,
    CohortSelector,
    RoundSelection,
    SelectionLimits,
)
from blindtune.coordinator.scheduling.readiness import PENDING, READY, Readiness
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import records
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.messages import Plan
from blindtune.protocol.plan import add_plan_digests, select_whole_groups
from blindtune.protocol.round_preparation import RoundPreparation
from blindtune.protocol.round_submissions import RoundSubmissions
from blindtune.schema.arrays import BoolArray, IntArray

# A round costs each link a fixed number of bytes per site of the roster.
_INTERVAL_SECONDS_PER_SITE = 0.002
# It costs the leader's link those of every pair of sites, which matters from about 600 sites.
_INTERVAL_SECONDS_PER_PAIR = 3.2e-6
_MIN_INTERVAL_SECONDS = 0.1
_MIN_TOLERATED_DELAY_SECONDS = 0.5
# A standing queue raises the shortest round trip too, and so hides from the queueing delay.
# This limit on the rounds in flight holds all the same.
_PLANS_PER_ROUND_TRIP = 2
# Plan intervals between marginal rounds: without a queueing delay, and from the tolerated one on.
_MARGINAL_INTERVAL_COUNT_RANGE = (3.0, 8.0)
_MARGINAL_ROUND_SITES = 1000
_MAX_MARGINAL_ROUND_COUNT = 16
# Rounds wait this long for a link that is slower than the median one. Sites that lag more are in
# the cohorts of long rungs, and in those of every `_INCLUSIVE_PLAN_PERIOD`-th plan.
_MIN_TOLERATED_LAG_SECONDS = 0.65
_INCLUSIVE_PLAN_PERIOD = 150
_MIN_PROBE_SECONDS = 1.0
_PROBE_DEADLINE_FRACTION = 0.2
_MIN_DROPOUT_PROBABILITY = 0.003


@dataclass(frozen=True)
class PlannedRound:
    """A logged plan, and how long its submission step may wait behind the median site."""

    submissions: RoundSubmissions
    max_lag: float


class RoundPlanner:
    """Plans at most one shared round per interval, and marginal rounds less often."""

    def __init__(
        self,
        state: CampaignState,
        sites: SiteDirectory,
        readiness: Readiness,
        pool: RoundPool,
        outbox: Outbox,
    ) -> None:
        self._state = state
        self._sites = sites
        self._pool = pool
        self._outbox = outbox
        self._selector = CohortSelector(state, readiness)
        site_count = state.roster.active_count
        self._base_interval = max(
            _MIN_INTERVAL_SECONDS,
            _INTERVAL_SECONDS_PER_SITE * site_count,
            _INTERVAL_SECONDS_PER_PAIR * site_count**2,
        )
        # A round's own messages cause a queueing delay that grows with the roster.
        self.tolerated_delay = max(_MIN_TOLERATED_DELAY_SECONDS, self._base_interval)
        self._marginal_round_count = int(
            np.clip(_MARGINAL_ROUND_SITES // site_count, 2, _MAX_MARGINAL_ROUND_COUNT)
        )
        self._dropout_probability = 0.01
        self._next_attempt_time = self._next_marginal_time = self._last_plan_time = -np.inf
        self._next_shortage_time = -np.inf
        self._plan_count = 0
        self.has_waiting_evaluations = False

    @property
    def interval(self) -> float:
        """Seconds between plans. Congested links or processors get fewer, fuller rounds."""
        timing = self._sites.timing
        excess_delay = max(timing.queueing_delay - self.tolerated_delay / 2, 0.0)
        return max(self._base_interval + excess_delay, timing.round_trip / _PLANS_PER_ROUND_TRIP)

    def record_dropouts(self, missing_count: int, awaited_count: int) -> None:
        """Update the estimate from which the survivor floors follow."""
        sample = min(missing_count / awaited_count, 0.2)
        weight = min(awaited_count / 5000, 0.1)
        self._dropout_probability += weight * (sample - self._dropout_probability)

    def expedite_retry(self) -> None:
        """Let the evaluations of an aborted round be planned again without waiting."""
        if not self._sites.timing.is_congested:
            self._next_attempt_time = self._next_marginal_time = -np.inf

    def is_due(self, now: float) -> bool:
        """Return whether `plan_rounds` will look for evaluations to close."""
        return now >= self._next_attempt_time

    def plan_rounds(self, now: float) -> list[PlannedRound]:
        """Log the plans that are due."""
        if not self.is_due(now):
            return []
        self._next_attempt_time = now + self.interval / 5
        rows = self._selector.find_waiting_rows(now, self._sites.timing.round_trip)
        self.has_waiting_evaluations = len(rows) > 0
        idle_seconds = self._pool.get_idle_seconds(now)
        if idle_seconds >= _MIN_PROBE_SECONDS and (
            self._may_have_stale_estimates(len(rows), now) or self._may_be_cut_off(idle_seconds)
        ):
            self._pool.probe_sites(now)
        prepared = self._pool.get_prepared()
        if len(rows) and not prepared and now >= self._next_shortage_time:
            # Without this, a new leader's first plans would empty the pool and wait for the next.
            self._next_shortage_time = now + self.interval
            self._pool.record_shortage(1, now)
        if not len(rows) or not prepared:
            return []
        expected, max_lag = self._select_timely_sites(rows, now)
        participants = prepared[0].select_participants(self._sites.is_synchronized)
        limits = SelectionLimits(
            expected=expected,
            available=expected & participants,
            round_trip=self._sites.timing.round_trip,
            dropout_probability=max(self._dropout_probability, _MIN_DROPOUT_PROBABILITY),
            marginal_round_count=self._count_marginal_rounds(now),
        )
        selections = self._selector.select_rounds(rows, limits, now, self._last_plan_time)
        if not selections:
            return []
        self._last_plan_time, self._next_attempt_time = now, now + self.interval
        self._plan_count += 1
        self._pool.record_shortage(len(selections) - len(prepared), now)
        planned = []
        for selection, preparation in zip(selections, prepared, strict=False):
            participants = preparation.select_participants(self._sites.is_synchronized)
            if (limits.available & ~participants).any():
                break
            submissions = self._log_plan(selection, preparation, participants, now)
            planned.append(PlannedRound(submissions, max_lag))
            if selection.is_marginal:
                self._next_marginal_time = now + self._compute_marginal_interval()
        return planned

    def _compute_marginal_interval(self) -> float:
        relative_delay = self._sites.timing.queueing_delay / self.tolerated_delay
        return self.interval * float(
            np.interp(relative_delay, (0, 1), _MARGINAL_INTERVAL_COUNT_RANGE)
        )

    def _count_marginal_rounds(self, now: float) -> int:
        if now < self._next_marginal_time:
            return 0
        return 1 if self._sites.timing.is_congested else self._marginal_round_count

    def _may_have_stale_estimates(self, waiting_count: int, now: float) -> bool:
        """Only rounds correct a suspicion or a long round trip, and either can block all plans."""
        sites, studies = self._sites, self._state.studies
        return len(self._selector.find_waiting_rows(now, 0.0)) > waiting_count or (
            (sites.timing.is_congested or bool((sites.is_suspected & sites.is_synchronized).any()))
            and not all(study.progress.state.is_terminal for study in studies)
        )

    def _may_be_cut_off(self, idle_seconds: float) -> bool:
        """Sites that train are silent, and so is a cut link. Find out well before a deadline."""
        trials = self._state.trials
        shortest_seconds = (trials["deadline"] - trials["opened_time"]).min(initial=np.inf)
        return bool(idle_seconds >= _PROBE_DEADLINE_FRACTION * shortest_seconds)

    def _select_timely_sites(self, rows: IntArray, now: float) -> tuple[BoolArray, float]:
        """Leave out the slowest links, unless that leaves too few whole groups."""
        roster, timing = self._state.roster, self._sites.timing
        responding = self._sites.select_responding()
        age = now - float(np.median(self._state.trials["opened_time"][rows]))
        max_lag = max(_MIN_TOLERATED_LAG_SECONDS, DELAY_AGE_FRACTION * age)
        timely = responding & (timing.lags <= max_lag)
        needed_count = (roster.minimum_cohort_size + responding.sum()) / 2
        is_inclusive = self._plan_count % _INCLUSIVE_PLAN_PERIOD == _INCLUSIVE_PLAN_PERIOD // 10
        if (timely != responding).any() and (
            is_inclusive
            or select_whole_groups(roster, timely).sum() < needed_count
            or self._needs_slow_sites(rows, timely, responding, now)
        ):
            return responding, min(float(timing.lags[responding].max()), timing.hard_timeout)
        return timely, max_lag

    def _needs_slow_sites(
        self, rows: IntArray, timely: BoolArray, responding: BoolArray, now: float
    ) -> bool:
        """Return whether an evaluation reaches K sites only with sites that are not `timely` (P4).

        Sites that are still training count until half of the evaluation's time has passed.
        """
        trials, minimum_size = self._state.trials, self._state.roster.minimum_cohort_size
        rows = rows[trials["ready_count"][rows] < minimum_size + (~timely).sum()]
        status = trials["site_status"].take(rows, axis=0)
        is_early = 2 * now < trials["opened_time"][rows] + trials["deadline"][rows]
        is_ready = (status == READY) & responding
        is_counted = (is_ready | (status == PENDING) & is_early[:, None]) & timely
        is_short = (is_counted.sum(axis=1) < minimum_size) & (is_ready.sum(axis=1) >= minimum_size)
        return bool(is_short.any())

    def _log_plan(
        self,
        selection: RoundSelection,
        preparation: RoundPreparation,
        participants: BoolArray,
        now: float,
    ) -> RoundSubmissions:
        state = self._state
        plan = Plan(
            round_id=preparation.round_id,
            participants=encode_bitmap(participants),
            is_grouped=selection.is_grouped,
            slack=selection.slack,
            evaluation_ids=state.trials.evaluation_ids[selection.rows],
            cohorts=encode_bitmap(selection.units),
        )
        plan = add_plan_digests(
            plan, preparation.table_digest, state.trials, selection.rows, state.catalog
        )
        self._pool.take_round(plan.round_id, now)
        self._outbox.log_event(records.RoundPlanned(plan, selection.cohort_slowness), now)
        self._outbox.broadcast_message(participants, plan)
        return RoundSubmissions(state.roster, preparation, plan)
