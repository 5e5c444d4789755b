"""Chooses which evaluations close, with which cohorts, and which of them share a round (P4).

One short cohort aborts its whole round. So an evaluation closes into the shared round only with a
margin of sites above K. Marginal evaluations get rounds of their own, and on their last attempt
they share one only with identical cohorts. Cohorts are whole groups unless those cannot reach K.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.scheduling.cohort_units import CohortUnits, UnitLayout
from blindtune.coordinator.scheduling.readiness import PENDING, READY, Readiness
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.bitmaps import pack_rows
from blindtune.protocol.messages import MAX_PLAN_EVALUATIONS
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.search.closing import QUARTILE_COUNT, select_closable

# An evaluation may wait this fraction of its age for a fuller round, or for a slow link.
DELAY_AGE_FRACTION = 0.02
# A due evaluation waits this long for a safe margin. Then a part of that margin is enough.
_OVERDUE_SECONDS = 0.2
_OVERDUE_MARGIN_FRACTION = 0.4
_MIN_STALL_SECONDS = 1.0
_STALL_AGE_FRACTION = 0.15
# Before a fallback round, an evaluation waits this fraction of its age for slow sites.
# In a small roster they finish far apart, and a fallback release has several times the noise.
_SLOW_GROUP_AGE_FRACTION = 0.4


@dataclass(frozen=True)
class RoundSelection:
    """The evaluations of one round. `units` and `slack` are as in `PlanCohorts` and `Plan`."""

    rows: IntArray
    units: BoolArray
    is_grouped: bool
    is_marginal: bool
    slack: int
    cohort_slowness: FloatArray


@dataclass(frozen=True)
class SelectionLimits:
    """What the round engine can offer now.

    Attributes:
        expected: The sites that an evaluation waits for.
        available: Those of them that are participants of the next round.
        dropout_probability: The chance that a cohort member misses the submission step.
        marginal_round_count: How many rounds marginal evaluations may use.
    """

    expected: BoolArray
    available: BoolArray
    round_trip: float
    dropout_probability: float
    marginal_round_count: int


@dataclass(frozen=True)
class _Urgency:
    """Per evaluation, in seconds and flags.

    Attributes:
        is_due: The closing rule or the deadline reserve says to close it.
        is_overdue: It has been due for a while, and waits only for a safe margin.
        is_stalled: Waiting brings no more sites, or takes too long.
        may_await_slow_sites: It is not urgent, and a slow site could still be training.
        is_urgent: It is in the deadline reserve, or a round with it was aborted.
    """

    ages: FloatArray
    remaining: FloatArray
    plan_counts: IntArray
    is_due: BoolArray
    is_overdue: BoolArray
    is_stalled: BoolArray
    may_await_slow_sites: BoolArray
    is_urgent: BoolArray
    is_last_attempt: BoolArray

    @property
    def is_critical(self) -> BoolArray:
        """On the last attempt, or after two aborted rounds."""
        return self.is_last_attempt | (self.plan_counts > 1)


def _split_marginal(
    units: CohortUnits, is_marginal: BoolArray, urgency: _Urgency, round_count: int
) -> list[IntArray]:
    """Divide the marginal evaluations among at most `round_count` rounds.

    Identical cohorts of last attempts get rounds of their own, the common ones if rounds are short.
    A round survives as many dropouts as its smallest cohort, so retries are divided by size.
    """
    positions = np.flatnonzero(is_marginal & urgency.is_last_attempt)
    batches: list[IntArray] = []
    if len(positions):
        classes = np.unique(pack_rows(units.ready[:, positions].T), axis=0, return_inverse=True)
        batches = [positions[indices] for _, indices in group_indices_by_value(classes[1])]
    if len(batches) >= round_count:
        batches = [batch for batch in batches if len(batch) * round_count > len(positions)]
    is_left = is_marginal.copy()
    for batch in batches:
        is_left[batch] = False
    if (is_left & (urgency.is_last_attempt | (urgency.plan_counts > 0))).any():
        for size in np.unique(units.ready_counts[is_left])[: round_count - len(batches) - 1]:
            batches.append(np.flatnonzero(is_left & (units.ready_counts == size)))
            is_left[batches[-1]] = False
    return [*batches, np.flatnonzero(is_left)]


class CohortSelector:
    """Applies the closing rule and the deadline reserve to the open evaluations."""

    def __init__(self, state: CampaignState, readiness: Readiness) -> None:
        self._state = state
        self._readiness = readiness
        roster = state.roster
        self._minimum_size = roster.minimum_cohort_size
        self._group_layout = UnitLayout(roster.group_indices, roster.active_mask)
        self._site_layout = UnitLayout(np.arange(roster.site_count), roster.active_mask)

    def find_waiting_rows(self, now: float, round_trip: float) -> IntArray:
        """Return the evaluations outside a round that have K ready sites and time for a round."""
        trials = self._state.trials
        return np.flatnonzero(
            (trials["ready_count"] >= self._minimum_size)
            & (trials["round_id"] == 0)
            & (trials["deadline"] > now + 3 * round_trip + 0.3)
        )

    def select_rounds(
        self, rows: IntArray, limits: SelectionLimits, now: float, last_plan_time: float
    ) -> list[RoundSelection]:
        """Return the rounds to plan for `rows`, most important first."""
        trials = self._state.trials
        status = np.ascontiguousarray(trials["site_status"].take(rows, axis=0).T)
        ready = (status == READY) & limits.available[:, None]
        expected = (status <= READY) & limits.expected[:, None]
        groups = CohortUnits(self._group_layout, ready, expected)
        sites = CohortUnits(self._site_layout, ready, expected)

        urgency = self._assess_urgency(rows, ready, expected, sites, limits.round_trip, now)
        may_wait = ~urgency.is_urgent & (now - last_plan_time < DELAY_AGE_FRACTION * urgency.ages)
        if not (urgency.is_due & ~may_wait).any():
            return []
        is_grouped = self._select_grouped(groups, ready, expected, urgency, limits)
        selections = [
            selection
            for units, is_used in ((groups, is_grouped), (sites, ~is_grouped))
            if (is_eligible := urgency.is_due & is_used).any()
            for selection in self._divide_into_rounds(
                rows, status, units, is_eligible, urgency, limits
            )
        ]
        selections.sort(key=lambda selection: trials["deadline"][selection.rows].min())
        marginal = [selection for selection in selections if selection.is_marginal]
        shared = [selection for selection in selections if not selection.is_marginal]
        return shared + marginal[: limits.marginal_round_count]

    def _assess_urgency(
        self,
        rows: IntArray,
        ready: BoolArray,
        expected: BoolArray,
        sites: CohortUnits,
        round_trip: float,
        now: float,
    ) -> _Urgency:
        trials = self._state.trials
        ages = now - trials["opened_time"][rows]
        idle_seconds = now - trials["last_ready_time"][rows]
        remaining = trials["deadline"][rows] - now
        plan_counts = trials["plan_count"][rows]
        # The reserve covers an election, a reconnection, a new escrow and two rounds.
        is_in_reserve = remaining <= np.minimum(2 + 12 * round_trip, (ages + remaining) / 2)
        is_urgent = is_in_reserve | (plan_counts > 0)
        is_due = is_urgent | self._select_closable(ready, expected, ages, idle_seconds)
        is_due &= sites.ready_counts >= self._minimum_size
        due_times = np.where(is_due, np.minimum(trials["due_time"][rows], now), np.inf)
        trials["due_time"][rows] = due_times
        is_idle = idle_seconds >= np.maximum(_MIN_STALL_SECONDS, _STALL_AGE_FRACTION * ages)
        return _Urgency(
            ages=ages,
            remaining=remaining,
            plan_counts=plan_counts,
            is_due=is_due,
            is_overdue=now - due_times >= np.maximum(_OVERDUE_SECONDS, DELAY_AGE_FRACTION * ages),
            is_stalled=is_urgent | is_idle | (sites.ready_counts == sites.expected_counts),
            may_await_slow_sites=~is_urgent & (idle_seconds < _SLOW_GROUP_AGE_FRACTION * ages),
            is_urgent=is_urgent,
            is_last_attempt=is_in_reserve & (remaining <= 1 + 8 * round_trip),
        )

    def _select_grouped(
        self,
        groups: CohortUnits,
        ready: BoolArray,
        expected: BoolArray,
        urgency: _Urgency,
        limits: SelectionLimits,
    ) -> BoolArray:
        """Return the evaluations whose cohorts can be whole groups. The others fall back."""
        is_grouped: BoolArray = groups.expected_counts >= self._minimum_size
        is_grouped &= not self._state.roster.is_fallback_only
        if groups.size > 1:
            is_short = urgency.is_stalled & (groups.ready_counts < self._minimum_size)
            if len(columns := np.flatnonzero(is_short & urgency.may_await_slow_sites)):
                is_slow = self._readiness.speeds.select_possibly_slow()
                awaited = ready[:, columns] | (expected[:, columns] & is_slow[:, None])
                awaited_counts = CohortUnits(self._group_layout, awaited, awaited).ready_counts
                is_short[columns] = awaited_counts < self._minimum_size
            is_grouped &= ~is_short
            slack = groups.compute_slack(self._minimum_size, limits.dropout_probability)
            is_grouped &= ~urgency.is_critical | (groups.ready_counts >= self._minimum_size + slack)
        return is_grouped

    def _divide_into_rounds(
        self,
        rows: IntArray,
        status: UInt8Array,
        units: CohortUnits,
        is_eligible: BoolArray,
        urgency: _Urgency,
        limits: SelectionLimits,
    ) -> Iterator[RoundSelection]:
        """Yield one shared round for the safe margins, and rounds for the marginal ones."""
        is_last_attempt = urgency.is_last_attempt
        largest_size = int(units.ready_counts[is_eligible].max())
        slack = units.compute_slack(largest_size, limits.dropout_probability)
        margins = units.ready_counts - self._minimum_size
        reachable_margins = (units.expected_counts - self._minimum_size) // 3
        is_safe = margins >= np.where(is_last_attempt, slack, np.minimum(slack, reachable_margins))
        has_partial_margin = margins >= slack * _OVERDUE_MARGIN_FRACTION
        is_marginal = is_eligible & ~is_safe & (margins >= 0)
        is_marginal &= urgency.is_stalled | (urgency.is_overdue & has_partial_margin)
        is_shared = is_eligible & is_safe
        if (is_shared & has_partial_margin).any():
            # A study with barely K sites must not abort the rounds of the other studies.
            is_marginal |= is_shared & ~has_partial_margin
        batches = [np.flatnonzero(is_shared & ~is_marginal)]
        round_count = limits.marginal_round_count
        if len(batches[0]) > is_marginal.sum() and not (is_marginal & is_last_attempt).any():
            # Each further round would delay the shared one, which carries most evaluations.
            round_count = min(round_count, 2 if (is_marginal & urgency.is_critical).any() else 1)
        if round_count:
            batches += _split_marginal(units, is_marginal, urgency, round_count)
        for index, batch in enumerate(batches):
            batch = np.sort(batch[np.argsort(urgency.remaining[batch])[:MAX_PLAN_EVALUATIONS]])
            if len(batch):
                # No number of dropouts above K aborts a round with the floor K. That floor raises
                # the noise of the whole round, so a first retry, as after a failover, does without.
                needs_least_floor = urgency.is_critical[batch].any()
                yield RoundSelection(
                    rows=rows[batch],
                    units=np.ascontiguousarray(units.ready[:, batch].T),
                    is_grouped=units.layout is self._group_layout,
                    is_marginal=index > 0,
                    slack=len(status) if needs_least_floor else slack,
                    cohort_slowness=self._measure_slowness(units, batch, status, limits),
                )

    def _select_closable(
        self, ready: BoolArray, expected: BoolArray, ages: FloatArray, idle_seconds: FloatArray
    ) -> BoolArray:
        quartiles = np.eye(QUARTILE_COUNT, dtype=np.float32)[self._readiness.speeds.get_quartiles()]
        return select_closable(
            (ready.T.astype(np.float32) @ quartiles).astype(np.int64),
            (expected.T.astype(np.float32) @ quartiles).astype(np.int64),
            ages,
            idle_seconds,
        )

    def _measure_slowness(
        self, units: CohortUnits, batch: IntArray, status: UInt8Array, limits: SelectionLimits
    ) -> FloatArray:
        """Rank the sites that missed `batch` last, and return each cohort's mean slowness."""
        speeds, roster = self._readiness.speeds, self._state.roster
        missing_sites = np.nonzero((status[:, batch] == PENDING) & limits.expected[:, None])[0]
        speeds.record_arrivals(missing_sites, np.ones(len(missing_sites)))
        slowness = np.bincount(
            units.layout.unit_indices, speeds.get_slowness() * roster.active_mask
        )
        means = slowness @ units.ready[:, batch] / units.ready_counts[batch]
        rounded: FloatArray = means.astype(np.float32).astype(np.float64)
        return rounded
