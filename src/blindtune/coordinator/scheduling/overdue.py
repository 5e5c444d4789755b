"""Tells a deadline that is shorter than the training from an outage of the sites.

A study outlasts an outage, but ends if its deadlines are too short. See
journal/decisions/short-deadlines.md.
"""

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import DECLINED, FAILED, READY, STARTED, Progress
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import BoolArray, IntArray


class OverdueTrainings:
    """Records which sites train a study's evaluations until their deadlines."""

    def __init__(self, context: SchedulerContext, progress: Progress) -> None:
        self._context, self._progress = context, progress
        # By study and site, the study's `release_count` at the site's overdue training, or -1.
        self._release_counts: dict[int, IntArray] = {}

    def select_overdue(self, rows: IntArray, has_queue: BoolArray, now: float) -> BoolArray:
        """Return which expiring `rows` lack a release because available sites train too long."""
        context, progress, sites = self._context, self._progress, self._context.sites
        size, barriers = context.state.roster.minimum_cohort_size, sites.barriers
        statuses = progress.get_statuses(rows)
        opened_times = context.state.evaluations.opened_time[rows, None]
        available = sites.is_responding & (sites.available_times <= opened_times)
        available &= now < barriers.unanswered_time + barriers.hard_timeout / 2
        # Time in a queue is not the study's fault.
        is_training = progress.select_pending(rows, statuses) & available
        is_training &= ~has_queue | (statuses & STARTED > 0)
        # With limited slots, no single evaluation is assigned to all the sites that are too slow.
        is_slow = self._merge_slow_sites(rows, is_training, statuses & READY > 0)
        is_slow &= available & (statuses & (DECLINED | FAILED) == 0)
        counts = (is_training | is_slow).sum(axis=1) * is_training.any(axis=1)
        spare_counts = context.count_spare_sites(rows) - progress.declined_count[rows]
        is_overdue = counts > spare_counts.clip(0)
        # A site that is unavailable might have finished in time, unless no other site has.
        is_overdue |= (counts >= size) & (progress.ready_count[rows] == 0)
        is_recent = progress.ready_time[rows] > now - barriers.retry_seconds
        # A reconnection hardly delays a training, but it delays a result and can interrupt a round.
        available &= sites.joined_times <= opened_times
        has_cohort = ((statuses & READY > 0) & available).sum(axis=1) >= size
        return np.asarray(is_overdue | (has_cohort & is_recent))

    def _merge_slow_sites(
        self, rows: IntArray, is_training: BoolArray, is_ready: BoolArray
    ) -> BoolArray:
        """Return the sites that were overdue at the latest deadline at which they trained a study.

        A release of the study resets its sites. The masks have the shape (`rows`, sites).
        """
        state, is_slow = self._context.state, np.zeros_like(is_training)
        for index in self._release_counts.keys() - state.running_studies.keys():
            del self._release_counts[index]
        for index, positions in group_indices_by_value(state.evaluations.study_indices[rows]):
            release_count = state.studies[index].progress.release_count
            counts = self._release_counts.setdefault(index, np.full(state.roster.site_count, -1))
            counts[is_training[positions].any(axis=0)] = release_count
            counts[is_ready[positions].any(axis=0)] = -1
            is_slow[positions] = counts == release_count
        return is_slow
