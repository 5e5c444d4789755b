"""Decides when to plan rounds, and turns the evaluations that close into plans."""

import numpy as np

from blindtune.coordinator.rounds.interface import PreparedRound
from blindtune.coordinator.scheduling.closing import ClosingRule
from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.forecast import Forecast
from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.scheduling.packing import DueEvaluations, pack_rounds
from blindtune.protocol.plan_builder import (
    add_optional_members,
    add_split_members,
    create_plan,
    split_all_groups,
)
from blindtune.schema.arrays import IntArray

# Extra rounds take about this much link time at once, within the following number of rounds.
_EXTRA_ROUND_SECONDS = 2.0
_EXTRA_ROUND_RANGE = (2, 16)
_MAX_PLAN_DELAY_SECONDS = 2.0
_MAX_REPEATED_LOSS_COUNT = 0.3


class RoundPlanner:
    """Plans one round per dataset and interval, and extra rounds once per round's duration."""

    def __init__(self, context: SchedulerContext) -> None:
        self._context = context
        self.attempt_time = self.next_plan_time = self._plan_time = self._next_extra_time = -np.inf
        self._round_count = 0
        self._has_tight_remainder = False

    def expedite_retry(self) -> None:
        """Let the evaluations of an aborted round be planned again without waiting."""
        if self._context.congestion <= 1:
            self.next_plan_time = self._next_extra_time = -np.inf

    def plan_rounds(self, forecast: Forecast) -> None:
        """Start the rounds that are due."""
        context, now = self._context, forecast.now
        trials, timing = context.state.trials, context.sites.timing
        self.attempt_time, self.next_plan_time = now, now + context.config.scan_seconds
        # Congested links or processors get fewer, fuller rounds.
        delay = context.engine.get_durations().queueing_delay * context.congestion**2
        if now < self._plan_time + min(delay * self._round_count, _MAX_PLAN_DELAY_SECONDS):
            return
        # Congestion can pass at any time, so only the shortest round trip rules an attempt out.
        least_seconds = 2 * timing.base_round_trip
        has_time = trials.deadline > now + least_seconds + 3 * context.config.scan_seconds
        has_sites = forecast.progress.ready_count >= context.state.roster.minimum_cohort_size
        rows = np.flatnonzero(has_sites & has_time & (trials.round_id == 0))
        datasets = context.split_by_dataset(rows)
        for groups, each in sorted(datasets, key=lambda pair: trials.deadline[pair[1]].min()):
            round_count = self._plan_dataset(forecast, groups, each)
            if round_count:
                self._plan_time, self._round_count = now, round_count
                self.next_plan_time = now + max(context.round_interval, timing.round_trip / 2)
            if self._has_tight_remainder:
                self.next_plan_time = now + context.config.scan_seconds
                self._has_tight_remainder = False
            if round_count > 1:
                seconds = context.engine.get_durations().release
                self._next_extra_time = now + max(seconds, 3 * context.round_interval)

    def _plan_dataset(self, forecast: Forecast, groups: Groups, rows: IntArray) -> int:
        context, engine, now = self._context, self._context.engine, forecast.now
        prepared, opened_times = engine.get_next_round(), context.state.trials.opened_time[rows]
        if not prepared or opened_times.max() >= prepared.opened_before:
            engine.request_rounds(1, now)
        if not prepared or not len(rows := rows[opened_times < prepared.opened_before]):
            return 0
        available = prepared.participants & context.sites.select_responding()
        due = ClosingRule(forecast, groups, rows, available).select_due()
        pool_size = sum(each.plan is None for each in context.state.rounds.values())
        extra_count = min(_EXTRA_ROUND_SECONDS / context.round_interval, pool_size - 1)
        extra_count = 1 if context.congestion > 1 else np.clip(extra_count, *_EXTRA_ROUND_RANGE)
        has_extra = now >= self._next_extra_time or due.is_urgent.any()
        rounds = pack_rounds(due, int(extra_count * has_extra))
        for count, positions in enumerate(rounds):
            prepared = engine.get_next_round()
            if not prepared or not self._start_round(forecast, groups, prepared, due, positions):
                engine.request_rounds(len(rounds) - count, now)
                # They have no time for another interval, so they take the next prepared round.
                self._has_tight_remainder = any(due.is_tight[np.concatenate(rounds[count:])])
                return count
        return len(rounds)

    def _start_round(
        self,
        forecast: Forecast,
        groups: Groups,
        prepared: PreparedRound,
        due: DueEvaluations,
        positions: IntArray,
    ) -> bool:
        """Return False if the round's participants give no evaluation its cohort."""
        context, dataset = self._context, groups.dataset
        trials, balances = context.state.trials, context.get_balances(dataset.name)
        ready = due.ready[positions] & prepared.participants
        # A site without exposure budget can only be in a whole group.
        may_split = ready & (balances.remaining > 0)
        is_split = due.is_last_attempt[positions] & (may_split.sum(axis=1) >= groups.minimum_size)
        has_lowest_floor = is_split.any() or due.is_tight[positions].any()
        if is_split.any():
            is_planned = is_split
            cohorts = split_all_groups(dataset, ready[is_planned], balances)
        else:
            sizes = groups.minimum_size + due.margins[positions]
            sizes[groups.count_whole(due.ready[positions]) >= sizes] = 0
            members = groups.select_whole(ready) | (may_split & (sizes > 0)[:, None])
            is_planned = members.sum(axis=1) >= groups.minimum_size
            cohorts = add_split_members(dataset, ready[is_planned], sizes[is_planned], balances)
            optional = (ready & trials.is_confirmation[due.rows[positions], None])[is_planned]
            if optional.any():
                cohorts = add_optional_members(dataset, cohorts, optional, balances)
        if not len(rows := due.rows[positions[is_planned]]):
            return False
        # A confirmation is repeated rather than released without a late site, if that can succeed.
        is_first = trials.is_confirmation[rows] & ~due.is_urgent[positions[is_planned]]
        loss_count = context.engine.dropout_probability * dataset.active_count
        slack = 0 if is_first.any() and loss_count < _MAX_REPEATED_LOSS_COUNT else due.slack
        plan = create_plan(
            prepared.round_id,
            prepared.participants,
            dataset,
            trials.evaluation_ids[rows],
            trials.study_indices[rows],
            cohorts,
            len(prepared.participants) if has_lowest_floor else slack,
            context.state.catalog,
            balances,
            groups.minimum_size,
            trials.is_confirmation[rows],
        )
        forecast.progress.record_closings(rows[trials.plan_count[rows] == 0], forecast.now)
        timing = context.sites.timing
        lag = min(2 * float(timing.lags[ready.any(axis=0)].max()), timing.hard_timeout)
        lag *= bool(due.has_slow_links[positions].any())
        context.engine.start_round(plan, max(lag, context.config.tolerated_delay), forecast.now)
        if plan.split_members:
            context.clear_balances()
        return True
