"""Decides which evaluations stop waiting for sites, and how large their cohorts are."""

import numpy as np

from blindtune.coordinator.scheduling.forecast import Forecast
from blindtune.coordinator.scheduling.groups import Groups, compute_slack
from blindtune.coordinator.scheduling.packing import DueEvaluations
from blindtune.coordinator.scheduling.progress import READY
from blindtune.schema.arrays import BoolArray, IntArray

# Split members cost exposure, so their first attempt has a smaller margin.
_SPLIT_ABORT_PROBABILITY = 0.1


def _select_finished(
    forecast: Forecast, groups: Groups, rows: IntArray, ready: BoolArray, safe_margin: int
) -> BoolArray:
    """Return which evaluations wait for no more training."""
    context, progress, size = forecast.context, forecast.progress, groups.minimum_size
    trials = context.state.trials
    ages, assigned = (
        forecast.now - trials.opened_time[rows],
        context.unpack_sites(trials.assigned[rows]),
    )
    ready_counts, assigned_counts = ready.sum(axis=1), (assigned & forecast.reachable).sum(axis=1)
    has_majority = 3 * ready_counts >= 2 * (assigned_counts - progress.declined_count[rows])
    majority_ages = np.minimum(progress.majority_age[rows], np.where(has_majority, ages, np.inf))
    progress.majority_age[rows] = majority_ages
    times, whole_counts = forecast.predict_reports(rows), groups.count_whole(ready)
    horizons = context.config.straggler_factor * majority_ages - ages
    horizons += (whole_counts < size + safe_margin) * context.engine.get_durations().submission
    # Where slots are short, only groups that keep up are assigned, and all of them are awaited.
    is_rationed = assigned_counts < (groups.dataset.active_mask & forecast.reachable).sum()
    viable_counts = groups.count_whole(ready | np.isfinite(times))
    awaits_all = trials.is_complete[rows] | is_rationed
    awaits_all |= (whole_counts < size) & (viable_counts >= size)
    keeps_up = (times < horizons.astype(np.float32)[:, None]) & (horizons > 0)[:, None]
    counts = np.where(awaits_all, viable_counts, groups.count_whole(ready | keeps_up))
    return np.asarray((counts == whole_counts) & ((whole_counts >= size) | ~keeps_up.any(axis=1)))


def select_due(
    forecast: Forecast, groups: Groups, rows: IntArray, available: BoolArray
) -> DueEvaluations:
    """Return those of `rows` that should be planned now, with the `available` sites."""
    context, progress, now = forecast.context, forecast.progress, forecast.now
    trials, config, size = context.state.trials, context.config, groups.minimum_size
    timing = context.sites.timing
    reported = (
        (progress.site_status[rows] == READY) & forecast.reachable & groups.dataset.active_mask
    )
    ready = reported & available
    largest_size = max(int(groups.count_whole(ready).max()), size)
    losses = groups.largest_size, context.engine.dropout_probability
    slack = compute_slack(largest_size, *losses, config.abort_probability)
    safe_margin = compute_slack(min(size + slack, largest_size), *losses, config.abort_probability)
    plan_counts, is_in_reserve = trials.plan_count[rows], context.compute_cutoffs(rows) <= now
    is_due = _select_finished(forecast, groups, rows, reported, safe_margin) | is_in_reserve
    due_times = np.where(is_due, np.minimum(progress.due_time[rows], now), np.inf)
    progress.due_time[rows] = due_times
    # Congestion is left out, because it passes, and the exposure of a last attempt does not.
    attempt_seconds = 1 + 8 * (timing.round_trip - timing.queueing_delay)
    is_last_attempt = is_in_reserve & (trials.deadline[rows] <= now + attempt_seconds)
    is_last_attempt |= plan_counts >= config.retry_count

    is_slow = timing.lags > config.tolerated_delay + timing.queueing_delay
    if is_slow.any():
        is_optional = groups.count_whole(ready & ~is_slow) >= size + slack
        ready[is_optional & (is_in_reserve | ~trials.is_complete[rows])] &= ~is_slow
    ready_counts, whole_counts = ready.sum(axis=1), groups.count_whole(ready)
    # A ready site that the round lacks is awaited, to split no group and omit none in a result.
    needs_all = (whole_counts < size) | trials.is_confirmation[rows]
    lacks_group = needs_all & (whole_counts < groups.count_whole(reported))
    is_held = lacks_group & (now < due_times + context.compute_reserve(np.inf))
    if (is_due & (lacks_group | (ready_counts < size))).any():
        context.engine.request_rounds(1, now)
    is_due &= (ready_counts >= size) & (is_in_reserve | ~is_held)

    typical_loss = compute_slack(size, *losses, _SPLIT_ABORT_PROBABILITY)
    split_sizes = np.minimum(
        ready_counts, size + np.where(plan_counts > 0, safe_margin, typical_loss)
    )
    is_split = (whole_counts < size) | (plan_counts >= config.retry_count - 1)
    sizes = np.where(is_split, np.maximum(split_sizes, whole_counts), whole_counts)
    return DueEvaluations(
        rows=rows[is_due],
        ready=ready[is_due],
        margins=(np.where(is_last_attempt, ready_counts, sizes) - size)[is_due],
        slack=slack,
        safe_margin=safe_margin,
        deadlines=trials.deadline[rows[is_due]],
        is_urgent=(is_in_reserve | (plan_counts > 0))[is_due],
        is_last_attempt=is_last_attempt[is_due],
        is_expiring=trials.deadline[rows[is_due]] <= now + timing.hard_timeout + 1,
        has_slow_links=ready[is_due][:, is_slow].any(axis=1),
    )
