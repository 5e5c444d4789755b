"""Starts trials as fast as the links and the sites' training slots allow, fairly among studies."""

import heapq
import math

import numpy as np

from blindtune.coordinator.effects import Outbox, ProposalResult
from blindtune.coordinator.leader.study_driver import StudyDriver
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.scheduling.overdue_trainings import OverdueDetector
from blindtune.coordinator.scheduling.readiness import Readiness
from blindtune.coordinator.scheduling.round_planner import RoundPlanner
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import records
from blindtune.protocol.messages import MAX_OPEN_EVALUATIONS
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import BoolArray, IntArray

# New trials per second. The rate halves at the tolerated queueing delay, and falls with its square.
_MAX_TRIAL_RATE = 2500.0
_MAX_TRIALS_PER_ROUND_TRIP = 2000
# Trials that start together share a round and end together, and a large round is slow. So above
# the base rate, trials start at most this much faster than their recent average.
_BASE_TRIAL_RATE = 1000.0
_MAX_RATE_GROWTH = 1.3
_RATE_AVERAGE_SECONDS = 3.0
# A round's messages queue behind the settings of a burst, so bursts are small and evenly spaced.
_MAX_BURST_TRIALS = 500
_MIN_BURST_SECONDS = 0.05
_MAX_BURST_SECONDS = 0.9
# With this many slots, a site's queue is short enough that it can hold a second set of trials.
_MIN_SLOTS_FOR_QUEUEING = 4


def share_fairly(open_counts: list[int], demands: list[int], total_count: int) -> list[int]:
    """Give each of `total_count` trials to the demanding study with the fewest open trials."""
    if sum(demands) <= total_count:
        return demands
    shares = [0] * len(demands)
    queue = [(count, index) for index, count in enumerate(open_counts) if demands[index]]
    heapq.heapify(queue)
    for _ in range(total_count):
        count, index = heapq.heappop(queue)
        shares[index] += 1
        if shares[index] < demands[index]:
            heapq.heappush(queue, (count + 1, index))
    return shares


class Admission:
    """Owns the drivers of the studies that have not ended."""

    def __init__(
        self,
        state: CampaignState,
        sites: SiteDirectory,
        readiness: Readiness,
        planner: RoundPlanner,
        outbox: Outbox,
    ) -> None:
        self._state = state
        self._sites = sites
        self._readiness = readiness
        self._planner = planner
        self._outbox = outbox
        self._drivers: dict[int, StudyDriver] = {}
        self._overdue_detector = OverdueDetector(state, sites)
        self._known_study_count = 0
        self._next_burst_time = self._average_time = -np.inf
        self._average_rate = 0.0

    @property
    def _trial_rate(self) -> float:
        relative_delay = self._sites.timing.queueing_delay / self._planner.tolerated_delay
        window_rate = _MAX_TRIALS_PER_ROUND_TRIP / max(self._sites.timing.round_trip, 0.1)
        smooth_rate = max(_BASE_TRIAL_RATE, _MAX_RATE_GROWTH * self._average_rate)
        return min(_MAX_TRIAL_RATE / (1 + relative_delay**2), window_rate, smooth_rate)

    def _refresh_drivers(self) -> list[StudyDriver]:
        for study in self._state.studies[self._known_study_count :]:
            self._drivers[study.index] = StudyDriver(self._state, study, self._outbox)
        self._known_study_count = len(self._state.studies)
        self._drivers = {
            index: driver
            for index, driver in self._drivers.items()
            if not driver.study.progress.state.is_terminal
        }
        # Among studies with equally many open trials, the one with the fewest trials goes first.
        return sorted(self._drivers.values(), key=lambda driver: len(driver.study.trials))

    def add_result(self, result: ProposalResult) -> None:
        """Pass a worker's result to its study, unless that has ended."""
        if driver := self._drivers.get(result.study_index):
            driver.add_result(result)

    def record_failures(self, study_indices: IntArray) -> None:
        """Count evaluations that too many sites declined."""
        for study_index, count in enumerate(np.bincount(study_indices).tolist()):
            if count and study_index in self._drivers:
                self._drivers[study_index].record_failures(count)

    def _record_overdue_trainings(self, responding: BoolArray, now: float) -> None:
        trials = self._state.trials
        rows = self._overdue_detector.find_overdue_rows(self._count_slots(responding), now)
        for study_index, indices in group_indices_by_value(trials.study_indices[rows]):
            if driver := self._drivers.get(study_index):
                driver.record_overdue_trainings(trials["opened_time"][rows[indices]], now)

    def _count_slots(self, responding: BoolArray) -> int:
        """Return how many training slots nine in ten of the responding sites have."""
        slot_counts = sorted(
            profile.training_slots or MAX_OPEN_EVALUATIONS
            for profile, is_responding in zip(self._state.profiles, responding, strict=True)
            if profile and is_responding
        )
        return slot_counts[len(slot_counts) // 10] if slot_counts else 0

    def _count_free_slots(self, responding: BoolArray) -> int:
        """Return how many more evaluations nine in ten of the responding sites have room for."""
        slot_count = self._count_slots(responding)
        limit = slot_count * (2 if slot_count >= _MIN_SLOTS_FOR_QUEUEING else 1)
        return max(min(limit, MAX_OPEN_EVALUATIONS) - len(self._state.trials), 0)

    def start_trials(self, now: float) -> None:
        """Start the next burst of trials that the rate, the slots and the studies' limits admit.

        A burst has whole shares of few studies, because a site pays per study in an update.
        """
        if now < self._next_burst_time:
            return
        self._next_burst_time = now + _MIN_BURST_SECONDS
        self._average_rate *= math.exp((self._average_time - now) / _RATE_AVERAGE_SECONDS)
        self._average_time = now
        responding = self._sites.select_responding()
        drivers = [driver for driver in self._refresh_drivers() if driver.count_startable()]
        drivers.sort(key=lambda driver: driver.study.progress.open_count)
        demands = [
            min(
                driver.count_startable(),
                driver.count_demand(self._get_declines(driver), responding, now),
            )
            for driver in drivers
        ]
        if not any(demands):
            return
        open_counts = [driver.study.progress.open_count for driver in drivers]
        total_count = min(
            int(self._trial_rate * self._planner.interval) + 1, self._count_free_slots(responding)
        )
        ends = np.cumsum(share_fairly(open_counts, demands, total_count))
        shares = np.diff(np.minimum(ends, _MAX_BURST_TRIALS), prepend=0).tolist()
        if any(shares):
            pairs = [pair for pair in zip(drivers, shares, strict=True) if pair[1]]
            event = records.TrialsStarted(
                self._state.trials.trial_limit,
                np.repeat([driver.study.index for driver in drivers], shares),
                np.concatenate([driver.take_codes(share).ravel() for driver, share in pairs]),
            )
            self._outbox.log_event(event, now)
            self._average_rate += sum(shares) / _RATE_AVERAGE_SECONDS
            spacing = min(self._planner.interval / 2.5, _MAX_BURST_SECONDS)
            self._next_burst_time = now + max(sum(shares) / self._trial_rate, spacing)

    def _get_declines(self, driver: StudyDriver) -> IntArray:
        return self._readiness.get_study_declines(driver.study.index)

    def drive_studies(self, now: float) -> None:
        """Log recommendations and the ends of studies, and request the next proposals."""
        state, responding = self._state, self._sites.select_responding()
        planned_counts = np.bincount(
            state.trials.study_indices[state.trials["round_id"] != 0], minlength=len(state.studies)
        )
        drivers = self._refresh_drivers()
        self._record_overdue_trainings(responding, now)
        for driver in drivers:
            driver.log_progress(self._get_declines(driver), now)
        drivers = self._refresh_drivers()
        freed_counts = [
            driver.count_prefetched(planned_counts[driver.study.index]) for driver in drivers
        ]
        demands = [
            driver.count_demand(self._get_declines(driver), responding, now, freed_count)
            for driver, freed_count in zip(drivers, freed_counts, strict=True)
        ]
        # Proposals that cannot start soon would only go stale.
        total_count = min(
            int(4 * self._trial_rate * self._planner.interval),
            self._count_free_slots(responding) + sum(freed_counts),
        )
        open_counts = [driver.study.progress.open_count for driver in drivers]
        shares = share_fairly(open_counts, demands, total_count)
        unfinished_study_indices = frozenset(self._drivers)
        for driver, share in zip(drivers, shares, strict=True):
            driver.request_proposals(share, unfinished_study_indices, now)
