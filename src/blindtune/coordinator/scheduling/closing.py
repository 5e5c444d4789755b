"""Decides which evaluations stop waiting for sites, and how large their cohorts are."""

import math

import numpy as np

from blindtune.coordinator.scheduling.forecast import Forecast
from blindtune.coordinator.scheduling.groups import Groups, compute_slack
from blindtune.coordinator.scheduling.packing import DueEvaluations
from blindtune.coordinator.scheduling.progress import READY
from blindtune.schema.arrays import BoolArray, IntArray

# Split members cost exposure, so their first attempt has a smaller margin.
_SPLIT_ABORT_PROBABILITY = 0.1
# The temporary arrays for this many (evaluation, site) pairs stay in the cache.
_BATCH_CELL_COUNT = 250_000


class ClosingRule:
    """Examines the open evaluations in `rows`, for a round with the `available` sites."""

    def __init__(self, forecast: Forecast, groups: Groups, rows: IntArray, available: BoolArray):
        self._forecast, self._groups, self._rows = forecast, groups, rows
        context, size = forecast.context, groups.minimum_size
        self._members = forecast.reachable & groups.dataset.active_mask
        self._reported = (forecast.progress.site_status[rows] == READY) & self._members
        self._whole_counts = groups.count_whole(self._reported)
        spare_seconds = context.compute_cutoffs(rows) - forecast.now
        self._is_in_reserve = spare_seconds <= 0
        self._losses = groups.largest_size, context.engine.dropout_probability
        largest, bound = int(self._whole_counts.max(initial=size)), context.config.abort_probability
        self._slack = compute_slack(largest, *self._losses, bound)
        self._safe_size = size + compute_slack(
            min(size + self._slack, largest), *self._losses, bound
        )
        self._ready, timing = self._reported & available, context.sites.timing
        lags = np.maximum(timing.lags, timing.backlogs * (context.engine.planned_round_count > 0))
        self._is_slow = lags > context.config.tolerated_delay + timing.queueing_delay
        if self._is_slow.any():
            is_optional = groups.count_whole(self._ready & ~self._is_slow) >= self._safe_size
            self._ready[is_optional & ~context.state.trials.is_complete[rows]] &= ~self._is_slow
            # A round that waits for a slow link in vain must leave the reserve for another one.
            timely = self._ready & ~(self._is_slow & (2 * lags > spare_seconds[:, None]))
            np.copyto(self._ready, timely, where=timely.sum(axis=1)[:, None] >= self._safe_size)

    def _select_finished(self, batch: slice) -> BoolArray:
        """Return which evaluations wait for no more training. None does in its reserve."""
        forecast, groups = self._forecast, self._groups
        rows, reported = self._rows[batch], self._reported[batch]
        context, progress, size = forecast.context, forecast.progress, groups.minimum_size
        trials, durations = context.state.trials, context.engine.get_durations()
        ages, whole_counts = forecast.now - trials.opened_time[rows], self._whole_counts[batch]
        assigned_counts = (context.unpack_sites(trials.assigned[rows]) & self._members).sum(axis=1)
        serving_counts = assigned_counts - progress.declined_count[rows]
        majority_ages = np.where(3 * reported.sum(axis=1) >= 2 * serving_counts, ages, np.inf)
        progress.majority_age[rows] = np.minimum(progress.majority_age[rows], majority_ages)
        horizons = context.config.straggler_factor * progress.majority_age[rows] - ages
        horizons -= (context.config.straggler_factor - 1) * context.sites.timing.round_trip
        horizons += (whole_counts < self._safe_size) * durations.submission
        # Reports that were repeated after a failover do not show how long the trainings took.
        is_inherited = trials.opened_time[rows] < np.median(context.sites.joined_times)
        horizons[is_inherited & (whole_counts >= self._safe_size)] = 0
        times = forecast.predict_reports(rows)
        keeps_up = (times < horizons.astype(np.float32)[:, None]) & (horizons > 0)[:, None]
        viable_counts = groups.count_whole(reported | np.isfinite(times))
        # Where slots are short, only groups that keep up are assigned, and all of them are awaited.
        awaits_all = trials.is_complete[rows] | (assigned_counts < self._members.sum())
        awaits_all |= (whole_counts < size) & (viable_counts >= size)
        counts = np.where(awaits_all, viable_counts, groups.count_whole(reported | keeps_up))
        has_members = (whole_counts >= size) | ~keeps_up.any(axis=1)
        # A confirmation also awaits the sites whose groups have an absent member.
        has_members &= ~(trials.is_confirmation[rows] & np.isfinite(times).any(axis=1))
        return np.asarray((counts == whole_counts) & has_members)

    def _select_held(self, whole_counts: IntArray) -> BoolArray:
        """Before it splits a group or leaves one out of a result, an evaluation waits a while.

        A site may be reconnecting, or only seem silent.
        """
        forecast, groups, rows = self._forecast, self._groups, self._rows
        context, is_short = forecast.context, whole_counts < groups.minimum_size
        due_seconds = forecast.now - forecast.progress.due_time[rows]
        is_held = is_short & (whole_counts < self._whole_counts)
        is_held |= context.state.trials.is_confirmation[rows] & (self._reported > self._ready).any(
            1
        )
        is_held &= due_seconds < context.compute_reserve(np.inf)
        is_short &= (due_seconds >= 0) & (due_seconds < context.sites.timing.hard_timeout)
        possible = self._reported[is_short] | forecast.progress.select_pending(rows[is_short])
        is_held[is_short] |= groups.count_whole(possible & self._members) >= groups.minimum_size
        # The reserve of a short deadline is too short for a failover, so it has no time to spare.
        remaining = context.state.trials.deadline[rows] - forecast.now
        return np.asarray(is_held & (remaining > context.compute_reserve(np.inf)))

    def select_due(self) -> DueEvaluations:
        """Return the evaluations that should be planned now."""
        forecast, rows, ready = self._forecast, self._rows, self._ready
        context, progress, now = forecast.context, forecast.progress, forecast.now
        trials, timing, size = context.state.trials, context.sites.timing, self._groups.minimum_size
        batch_size = math.ceil(_BATCH_CELL_COUNT / len(self._members))
        batches = (slice(start, start + batch_size) for start in range(0, len(rows), batch_size))
        is_due = np.concatenate([self._select_finished(batch) for batch in batches])
        progress.due_time[rows] = np.where(is_due, np.minimum(progress.due_time[rows], now), np.inf)
        ready_counts, whole_counts = ready.sum(axis=1), self._groups.count_whole(ready)
        is_held = self._select_held(whole_counts) | (ready_counts < size)
        if (self._reported & ~ready)[is_due & is_held].any():
            context.engine.request_rounds(1, now)
        is_due &= ~is_held

        remaining, plan_counts = trials.deadline[rows] - now, trials.plan_count[rows]
        # Congestion counts only after an abort: it passes, and a last attempt's exposure does not.
        round_seconds = context.engine.get_durations().release
        attempt_seconds = np.maximum(
            8 * timing.base_round_trip, 2 * round_seconds * (plan_counts > 0)
        )
        is_tight = self._is_in_reserve & (remaining <= 1 + attempt_seconds)
        is_safe = (whole_counts >= self._safe_size) & (plan_counts == 0)
        is_last_attempt = is_tight & ~(is_safe & (remaining > 1 + 4 * timing.base_round_trip))
        is_last_attempt |= plan_counts >= context.config.retry_count
        is_urgent = self._is_in_reserve | (plan_counts > 0)
        first_size = size + compute_slack(size, *self._losses, _SPLIT_ABORT_PROBABILITY)
        # After an abort, a retry would be in the reserve, where it may have to split every group.
        needs_margin = context.compute_cutoffs(rows) <= now + round_seconds
        needs_margin |= plan_counts >= context.config.retry_count - 1
        is_split = (whole_counts < size) | (needs_margin & (ready_counts >= self._safe_size))
        split_sizes = np.where(is_urgent | needs_margin, self._safe_size, first_size)
        sizes = np.maximum(whole_counts, is_split * np.minimum(ready_counts, split_sizes))
        return DueEvaluations(
            rows=rows[is_due],
            ready=ready[is_due],
            margins=(np.where(is_last_attempt, ready_counts, sizes) - size)[is_due],
            slack=self._slack,
            safe_margin=self._safe_size - size,
            deadlines=remaining[is_due],
            is_urgent=is_urgent[is_due],
            is_tight=is_tight[is_due],
            is_last_attempt=is_last_attempt[is_due],
            is_expiring=remaining[is_due] <= round_seconds + 0.5,
            has_slow_links=ready[is_due][:, self._is_slow].any(axis=1),
        )
