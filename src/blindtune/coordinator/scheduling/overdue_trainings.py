"""Tells deadlines that are too short for a study's training from an outage of the sites.

Both abandon every trial. A study waits for the end of an outage, but it would replace trials with
short deadlines forever, at the cost of the sites' compute. See journal/short-deadlines.md.
"""

import math
from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.scheduling.readiness import PENDING
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.schema.arrays import FloatArray, IntArray

# A training that ends less than this long before its deadline may leave no time for a round.
_ROUND_SECONDS, _ROUND_TRIP_COUNT = 2.0, 3
# Some settings train longer than others, so a few overdue trials prove nothing.
_MIN_TRIAL_COUNT = 20
# One disturbance can delay two successive trials. A study with a release has shown that its
# deadlines can be met, so it waits much longer for slow sites to recover.
_MIN_PERIOD_COUNT, _MIN_PERIOD_COUNT_AFTER_RELEASE = 3, 20


class OverdueDetector:
    """Examines each open evaluation once, shortly before its deadline."""

    def __init__(self, state: CampaignState, sites: SiteDirectory) -> None:
        self._state = state
        self._sites = sites
        state.trials.add_column("is_examined", np.bool_, False)

    def find_overdue_rows(self, slot_count: int, now: float) -> IntArray:
        """Return the evaluations that lack K results because available sites are still training."""
        trials, roster, timing = self._state.trials, self._state.roster, self._sites.timing
        round_seconds = _ROUND_SECONDS + _ROUND_TRIP_COUNT * (
            timing.round_trip - timing.queueing_delay
        )
        rows = np.flatnonzero((trials["deadline"] <= now + round_seconds) & ~trials["is_examined"])
        trials["is_examined"][rows] = True
        if not len(rows) or timing.is_congested:
            return rows[:0]
        # Sites train in the order of assignment, so the others have not had a slot.
        earlier_counts = np.sort(trials["opened_time"]).searchsorted(trials["opened_time"][rows])
        rows = rows[earlier_counts < slot_count]
        opened_times = trials["opened_time"][rows, None]
        # The planner probes silent sites five times before each deadline.
        heard_times = np.minimum((opened_times + now) / 2, now - timing.hard_timeout)
        is_training = self._sites.select_available(opened_times, heard_times)
        is_training &= trials["site_status"].take(rows, axis=0) == PENDING
        training_counts = is_training.sum(axis=1)
        # A site that is unavailable might have finished in time, unless no other site has.
        spare_count = roster.active_count - roster.minimum_cohort_size
        is_overdue = training_counts + trials["declined_count"][rows] > spare_count
        is_overdue |= (trials["ready_count"][rows] == 0) & (
            training_counts >= roster.minimum_cohort_size
        )
        overdue_rows: IntArray = rows[is_overdue & (training_counts > 0)]
        return overdue_rows


@dataclass
class OverdueStreak:
    """A study's overdue evaluations since its last release.

    Attributes:
        release_count: The study's releases when the streak began.
        period_count: How many of the evaluations followed each other without overlapping.
    """

    release_count: int
    trial_count: int = 0
    period_count: int = 0
    period_end_time: float = -math.inf

    def add_evaluations(self, opened_times: FloatArray, now: float) -> None:
        self.trial_count += len(opened_times)
        if opened_times.max() > self.period_end_time:
            self.period_count, self.period_end_time = self.period_count + 1, now

    @property
    def is_conclusive(self) -> bool:
        limit = _MIN_PERIOD_COUNT_AFTER_RELEASE if self.release_count else _MIN_PERIOD_COUNT
        return self.trial_count >= _MIN_TRIAL_COUNT and self.period_count >= limit
