"""What all parts of the scheduler share, and the times that follow from a round's duration."""

import math
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.rounds.interface import RoundEngine
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.scheduling.config import SchedulerConfig
from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.privacy.exposure import ExposureBalances
from blindtune.protocol.bitmaps import unpack_rows
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array

_MAX_EXCESS_CONGESTION = 3.0


@dataclass(frozen=True)
class SchedulerContext:
    """The leader's parts for one term, and the `studies` that are active. Times are in seconds."""

    state: CampaignState
    sites: SiteDirectory
    engine: RoundEngine
    outbox: Outbox
    config: SchedulerConfig
    studies: list[Study] = field(default_factory=list)
    _balances: dict[str, ExposureBalances] = field(default_factory=dict)

    def set_studies(self, studies: list[Study]) -> None:
        self.studies[:] = studies
        self.clear_balances()

    def get_balances(self, dataset_name: str) -> ExposureBalances:
        """Return the sites' exposure budgets, which are cached until `clear_balances`."""
        if dataset_name not in self._balances:
            exposure, profiles = self.state.exposure, self.state.profiles
            self._balances[dataset_name] = exposure.get_balances(
                dataset_name, profiles, self.studies
            )
        return self._balances[dataset_name]

    def clear_balances(self) -> None:
        self._balances.clear()

    @cached_property
    def groups(self) -> dict[str, Groups]:
        roster = self.state.roster
        return {each.name: Groups(each, roster.minimum_cohort_size) for each in roster.datasets}

    @cached_property
    def assignment_size(self) -> int:
        """K and the margin."""
        size = self.state.roster.minimum_cohort_size
        return size + math.ceil(self.config.assignment_margin * size)

    @cached_property
    def round_interval(self) -> float:
        """The link time of one round."""
        config, count = self.config, self.state.roster.active_count
        link_seconds = count * max(config.interval_per_site, config.interval_per_pair * count)
        return max(config.scan_seconds, link_seconds)

    @property
    def congestion(self) -> float:
        """The queueing delay over the tolerated one, which includes a round's own messages."""
        tolerated_delay = max(self.config.tolerated_delay, self.round_interval)
        return self.engine.get_durations().queueing_delay / tolerated_delay

    @property
    def admission_interval(self) -> float:
        """The least time between assignments, each of which costs a site a write to its ledger."""
        delay = min(max(self.congestion - 1, 0), _MAX_EXCESS_CONGESTION)
        round_trip = self.sites.timing.round_trip
        return max(self.config.scan_seconds, self.round_interval / 2, round_trip / 3) + delay

    def compute_reserve(self, deadline_seconds: FloatArray | float) -> FloatArray:
        """Return the time for an election, a reconnection and two rounds, or half the deadline."""
        reserve = self.config.failover_seconds + 3 * self.engine.get_durations().retry
        return np.minimum(reserve, np.divide(deadline_seconds, 2))

    def compute_cutoffs(self, rows: IntArray) -> FloatArray:
        """Return when the reserve of each open evaluation starts."""
        deadlines = self.state.trials.deadline[rows]
        return deadlines - self.compute_reserve(deadlines - self.state.trials.opened_time[rows])

    def split_by_dataset(self, rows: IntArray) -> list[tuple[Groups, IntArray]]:
        """Return each dataset of the open evaluations in `rows`, with its rows."""
        datasets = self.state.catalog.group_by_dataset(self.state.trials.study_indices[rows])
        return [(self.groups[name], rows[each]) for name, each in datasets if len(rows)]

    def unpack_sites(self, bitmaps: UInt8Array) -> BoolArray:
        return unpack_rows(bitmaps, self.state.roster.site_count)
