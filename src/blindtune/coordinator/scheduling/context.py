"""What all parts of the scheduler share, and the times that follow from the roster and links."""

from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.rounds.engine import RoundEngine
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.scheduling.serving import Serving
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.bitmaps import unpack_rows
from blindtune.protocol.deadlines import HEARTBEAT_SECONDS, compute_closing_seconds
from blindtune.protocol.share_holder import select_round_sharing
from blindtune.schema.arrays import BoolArray, IntArray, UInt8Array

# The least interval of the work that grows with the open evaluations.
SCAN_SECONDS = 0.1
# At these intervals, rounds take a quarter of a site's uplink, and most of the leader's link.
_INTERVAL_PER_SITE, _INTERVAL_PER_PAIR = 0.0022, 3.2e-6
# Packed shares leave a third of a round's fixed bytes, and about half of its computation.
_PACKED_INTERVAL_FACTOR = 0.5
# Halving a shorter interval gains under 0.1 s, and doubles the sites' writes.
_SHORT_INTERVAL_SECONDS = 0.6


@dataclass(frozen=True)
class SchedulerContext:
    """The leader's parts for one term. Times are in seconds."""

    state: CampaignState
    sites: SiteDirectory
    engine: RoundEngine
    outbox: Outbox
    serving: Serving

    @property
    def min_round_interval(self) -> float:
        count = self.state.roster.active_count
        seconds = max(SCAN_SECONDS, count * _INTERVAL_PER_SITE, count**2 * _INTERVAL_PER_PAIR)
        if seconds > _SHORT_INTERVAL_SECONDS and select_round_sharing(self.state.roster).is_packed:
            return max(_SHORT_INTERVAL_SECONDS, _PACKED_INTERVAL_FACTOR * seconds)
        return seconds

    @property
    def round_interval(self) -> float:
        """Most of a round's cost is fixed, so congested links or processors get fewer rounds."""
        barriers = self.sites.barriers
        seconds = min(barriers.congestion_delay, HEARTBEAT_SECONDS + 2 * barriers.base_round_trip)
        return max(self.min_round_interval, seconds)

    @property
    def closing_seconds(self) -> float:
        """The closing window of a study whose `deadline_base_seconds` does not shorten it."""
        round_trip = self.sites.barriers.base_round_trip
        return compute_closing_seconds(self.state.roster.active_count, round_trip, float("inf"))

    def split_by_dataset(self, rows: IntArray) -> list[tuple[Groups, IntArray]]:
        """Return each dataset of the open evaluations in `rows`, with its rows."""
        datasets = self.state.catalog.group_by_dataset(self.state.evaluations.study_indices[rows])
        return [(self.serving.groups[name], rows[indices]) for name, indices in datasets]

    def count_spare_sites(self, rows: IntArray) -> IntArray:
        """Return by how many sites the dataset of each open evaluation in `rows` exceeds K."""
        counts = np.zeros(len(self.state.evaluations), np.int64)
        for groups, own_rows in self.split_by_dataset(rows):
            counts[own_rows] = groups.dataset.active_count - groups.minimum_size
        return counts[rows]

    def unpack_sites(self, bitmaps: UInt8Array) -> BoolArray:
        return unpack_rows(bitmaps, self.state.roster.site_count)
