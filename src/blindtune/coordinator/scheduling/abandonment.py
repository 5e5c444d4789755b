"""Finds the evaluations that can get no release, and those whose deadlines are too short."""

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import Progress
from blindtune.protocol.messages import DeclineReason
from blindtune.schema.arrays import BoolArray, IntArray


def _count_spare_sites(context: SchedulerContext, rows: IntArray) -> IntArray:
    counts = np.zeros(len(context.state.trials), np.int64)
    for groups, each in context.split_by_dataset(rows):
        counts[each] = groups.dataset.active_count - groups.minimum_size
    return counts[rows]


def find_declined(context: SchedulerContext, progress: Progress) -> tuple[IntArray, BoolArray]:
    """Return the rows that fewer than K sites can serve, and whether mostly trainers failed."""
    rows = np.flatnonzero((progress.declined_count > 0) & (context.state.trials.round_id == 0))
    rows = rows[progress.declined_count[rows] > _count_spare_sites(context, rows)]
    failure_counts = (progress.site_status[rows] == DeclineReason.TRAINER_FAILURE.value).sum(axis=1)
    return rows, 2 * failure_counts > progress.declined_count[rows]


def find_overdue(context: SchedulerContext, progress: Progress, now: float) -> IntArray:
    """Return the rows that lack K results because available sites are still training.

    Each evaluation is examined once, a round's time before its deadline. A study outlasts an
    outage, but ends if its deadlines are too short. See journal/short-deadlines.md.
    """
    trials, timing = context.state.trials, context.sites.timing
    is_late = trials.deadline <= now + 2 + 3 * timing.base_round_trip
    rows = np.flatnonzero(is_late & ~progress.is_examined)
    progress.is_examined[rows] = True
    if not len(rows) or context.congestion > 1:
        return rows[:0]
    opened_times = trials.opened_time[rows, None]
    last_message_times = np.minimum((opened_times + now) / 2, now - timing.hard_timeout)
    is_training = context.sites.select_available(opened_times, last_message_times)
    is_training &= progress.select_pending(rows)
    # Time in a queue is not the study's fault.
    is_training &= np.isinf(progress.slot_counts) | (progress.start_age[rows] < timing.hard_timeout)
    counts = is_training.sum(axis=1)
    is_overdue = counts + progress.declined_count[rows] > _count_spare_sites(context, rows)
    # A site that is unavailable might have finished in time, unless no other site has.
    has_cohort = counts >= context.state.roster.minimum_cohort_size
    is_overdue |= has_cohort & (progress.ready_count[rows] == 0)
    return np.asarray(rows[is_overdue & (counts > 0)])
