"""Notices a study whose remaining sites are so few that dropouts prevent every release.

Without a release, no further budget is spent, so no further site declines and ends the study.
"""

import math
from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.progress import LOST, READY, Progress
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.study_end import select_final_declines
from blindtune.schema.arrays import IntArray


@dataclass
class _Streak:
    """A period starts with an evaluation that opened after the previous period's `start_time`."""

    version: object
    period_count: int = 0
    start_time: float = -math.inf


class DropoutStreaks:
    """Counts the periods since each study's last release. A new leader counts from 0."""

    def __init__(self, context: SchedulerContext, progress: Progress) -> None:
        self._context, self._progress = context, progress
        self._streaks: dict[int, _Streak] = {}

    def _get_streak(self, study: Study) -> _Streak:
        version = study.progress.release_count, study.progress.extension
        streak = self._streaks.get(study.index)
        return streak if streak and streak.version == version else _Streak(version)

    def get_period_count(self, study: Study) -> int:
        return self._get_streak(study).period_count

    def record_abandonments(self, rows: IntArray, now: float) -> None:
        """Count the `rows` that lack K sites only by final declines and dropouts together.

        An absent site, or one that is still training, might have completed the cohort.
        """
        state, size = self._context.state, self._context.state.roster.minimum_cohort_size
        evaluations = state.evaluations
        for index in np.unique(evaluations.study_indices[rows]).tolist():
            study, own_rows = state.studies[index], rows[evaluations.study_indices[rows] == index]
            members, statuses = study.dataset.active_mask, self._progress.get_statuses(own_rows)
            has_declined = members & select_final_declines(self._progress.get_study_declines(index))
            is_lost, is_ready = statuses & (READY | LOST) == LOST, statuses & READY > 0
            is_short = (members & ~has_declined & ~is_lost).sum(axis=1) < size
            is_short &= (has_declined | is_ready).sum(axis=1) >= size
            streak = self._streaks[index] = self._get_streak(study)
            if (evaluations.opened_time[own_rows[is_short]] > streak.start_time).any():
                streak.period_count, streak.start_time = streak.period_count + 1, now
