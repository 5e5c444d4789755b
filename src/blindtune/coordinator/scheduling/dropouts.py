"""Notices a study whose remaining sites are so few that dropouts prevent every release.

Without a release, no further budget is spent, so no further site declines and ends the study.
"""

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import LOST, READY, Progress
from blindtune.coordinator.studies.study_end import select_final_declines
from blindtune.protocol.records import DropoutPeriodStarted
from blindtune.schema.arrays import IntArray


def log_dropout_periods(
    context: SchedulerContext, progress: Progress, rows: IntArray, now: float
) -> None:
    """Count the expiring `rows` that lack K sites only by final declines and dropouts together.

    An absent site, or one that is still training, might have completed the cohort.
    """
    evaluations, size = context.state.evaluations, context.state.roster.minimum_cohort_size
    for index in np.unique(evaluations.study_indices[rows]).tolist():
        study, own_rows = (
            context.state.studies[index],
            rows[evaluations.study_indices[rows] == index],
        )
        members, statuses = study.dataset.active_mask, progress.get_statuses(own_rows)
        has_declined = members & select_final_declines(progress.get_study_declines(index))
        is_lost, is_ready = statuses & (READY | LOST) == LOST, statuses & READY > 0
        is_short = (members & ~has_declined & ~is_lost).sum(axis=1) < size
        is_short &= (has_declined | is_ready).sum(axis=1) >= size
        start_time = max(study.progress.dropout_times, default=-np.inf)
        if (evaluations.opened_time[own_rows[is_short]] > start_time).any():
            context.outbox.log_event(DropoutPeriodStarted(index), now)
