"""Rule 7: when a deadline starts, and which evaluations can get no release."""

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import CANCELLED, FAILED, READY, Progress
from blindtune.coordinator.scheduling.slots import SiteSlots
from blindtune.coordinator.scheduling.window import Window
from blindtune.protocol import records
from blindtune.protocol.bitmaps import count_members, pack_rows
from blindtune.schema.arrays import BoolArray, IntArray

# The statuses of this many offers are read at once, until enough deadlines can start.
_BATCH_SIZE = 4096


def start_deadlines(
    context: SchedulerContext, progress: Progress, slots: SiteSlots, window: Window, now: float
) -> IntArray:
    """Start the deadlines of the offers that wait in no queue, or have a whole cohort.

    Return the rows of those that have lacked K sites for the length of their deadline.
    """
    evaluations, size = context.state.evaluations, context.state.roster.minimum_cohort_size
    if not len(rows := np.flatnonzero(np.isinf(evaluations.deadline_time))):
        return rows
    is_served = _select_served(context, progress, rows)
    lacks_sites = ~(is_served | _select_awaiting_roster(context, progress, rows))
    expired_rows = _update_timeouts(context, progress, rows, lacks_sites, now)
    if context.state.awaits_time_confirmation:  # A jump would shorten the deadlines.
        return expired_rows
    rows, limit = rows[is_served], window.count_free_deadlines(now)
    # Those with K results never wait, since a round can release them and show a higher rate.
    rows = rows[np.lexsort((evaluations.opened_time[rows], progress.ready_count[rows] < size))]
    ready_count = int((progress.ready_count[rows] >= size).sum())
    rows = rows if limit else rows[:ready_count]
    is_started = np.full(len(rows), not slots.has_limit.any())
    for start in range(0, len(rows), _BATCH_SIZE):
        if is_started.all() or (start >= ready_count and is_started.sum() >= limit):
            break
        batch = slice(start, start + _BATCH_SIZE)
        is_started[batch] = _select_startable(context, progress, slots, rows[batch])
    limit = max(limit, int(is_started[:ready_count].sum()))
    if len(rows := np.sort(rows[is_started][:limit])):
        event = records.DeadlinesStarted(evaluations.evaluation_ids[rows], window.get_capacities())
        context.outbox.log_event(event, now)
    return expired_rows


def _select_served(context: SchedulerContext, progress: Progress, rows: IntArray) -> BoolArray:
    """Return which `rows` have K present sites with a result or a pending training."""
    sites, size = context.sites, context.state.roster.minimum_cohort_size
    present = sites.is_expected & sites.is_synchronized
    counts = count_members(context.state.evaluations.assigned[rows] & pack_rows(present))
    is_served = counts - progress.lost_count[rows] >= size
    # The counts decide most rows, so a step does not read every offer's statuses.
    indices = np.flatnonzero(~is_served & (counts + progress.ready_count[rows] >= size))
    statuses = progress.get_statuses(rows[indices])
    serving = progress.select_pending(rows[indices], statuses) | (statuses & READY > 0)
    is_served[indices] = (serving & present).sum(axis=1) >= size
    return np.asarray(is_served)


def _select_startable(
    context: SchedulerContext, progress: Progress, slots: SiteSlots, rows: IntArray
) -> BoolArray:
    """Return which served `rows` wait in no queue, or have a whole cohort."""
    sites, size = context.sites, context.state.roster.minimum_cohort_size
    statuses = progress.get_statuses(rows)
    pending = progress.select_pending(rows, statuses) & sites.is_expected
    ready = (statuses & READY > 0) & sites.is_expected & sites.is_synchronized
    is_waiting = pending & ~slots.select_started(rows, statuses) & (statuses & CANCELLED == 0)
    # With K results in, a site that leaves a slot free is awaited for one deadline at most.
    is_waiting[ready.sum(axis=1) >= size] &= slots.count_running() >= slots.counts
    is_startable, order = ~is_waiting.any(axis=1), rows.argsort()
    for groups, own_rows in context.split_by_dataset(rows[~is_startable]):
        positions = order[rows.searchsorted(own_rows, sorter=order)]
        is_startable[positions] = groups.count_whole(ready[positions]) >= size
    return np.asarray(is_startable)


def _update_timeouts(
    context: SchedulerContext,
    progress: Progress,
    rows: IntArray,
    lacks_sites: BoolArray,
    now: float,
) -> IntArray:
    """Log since when the offers in `rows` lack K sites, and return those that have timed out."""
    evaluations, sites = context.state.evaluations, context.sites
    times, ids = evaluations.unserved_time[rows], evaluations.evaluation_ids[rows]
    stopped_ids = ids[np.isfinite(times) & ~lacks_sites]
    # Sites that are still answering a leader's first message are not absent.
    progress.first_step_time = min(progress.first_step_time, now)
    is_joining = now < progress.first_step_time + sites.barriers.hard_timeout
    lacks_sites = lacks_sites & (not (is_joining or sites.pending_hellos))
    if len(started_ids := ids[np.isinf(times) & lacks_sites]) or len(stopped_ids):
        context.outbox.log_event(records.OfferTimeoutsChanged(started_ids, stopped_ids), now)
    return rows[lacks_sites & (times + progress.deadline_seconds[rows] <= now)]


def _select_awaiting_roster(
    context: SchedulerContext, progress: Progress, rows: IntArray
) -> BoolArray:
    """Return which offers of an earlier roster wait until their study's sites run the new one."""
    evaluations = context.state.evaluations
    is_awaiting, study_indices = evaluations.is_renumbered[rows], evaluations.study_indices[rows]
    for index in np.unique(study_indices[is_awaiting]).tolist():
        study, serving = context.state.studies[index], progress.get_study_declines(index) == 0
        can_serve, present = context.serving.can_serve, context.sites.is_synchronized
        if can_serve(study, serving & present) or not can_serve(study, serving):
            is_awaiting &= study_indices != index
    return is_awaiting


def find_declined(context: SchedulerContext, progress: Progress) -> tuple[IntArray, BoolArray]:
    """Return the rows that fewer than K sites can serve, and whether mostly trainers failed."""
    rows = np.flatnonzero((progress.declined_count > 0) & (context.state.evaluations.round_id == 0))
    rows = rows[progress.declined_count[rows] > context.count_spare_sites(rows)]
    failure_counts = np.count_nonzero(progress.get_statuses(rows) & FAILED, axis=1)
    return rows, 2 * failure_counts > progress.declined_count[rows]
