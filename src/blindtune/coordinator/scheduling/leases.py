"""Rule 2: a trial is pruned only when no site can start its training any more (P3)."""

import numpy as np

from blindtune.coordinator.rounds.barriers import Barriers
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.deadlines import LEASE_EXPIRY_SECONDS
from blindtune.schema.arrays import AnyArray, BoolArray, IntArray
from blindtune.schema.columns import Column


class Leases:
    """A site calls no trainer for a trial whose release it has seen, and none without a lease.

    A grant follows the announcement of every earlier release. So only the leases from before an
    announcement matter, until they expire or their sites answer a later barrier.

    Attributes:
        announced_time: Per waiting evaluation, when this leader announced its release.
        barrier_index: The first barrier after that.
    """

    announced_time = Column(np.float64, np.inf)
    barrier_index = Column(np.float64, np.inf)

    def __init__(self, state: CampaignState, barriers: Barriers, now: float) -> None:
        """Every site that has ever joined may have an earlier leader's lease."""
        self._waiting, self._barriers = state.waiting, barriers
        self._waiting.add_declared_columns(Leases)
        self._grant_times = np.array([now if profile else -np.inf for profile in state.profiles])
        # By its last answered barrier, the latest grant to a process that another has replaced.
        self._replaced_grant_times: dict[int, float] = {}
        if state.site_restart_time is not None:  # The time since the log's last entry is unknown.
            self._replaced_grant_times[0] = now - max(state.time - state.site_restart_time, 0.0)
        self.record_announcement(now)

    def __getitem__(self, name: str) -> AnyArray:
        return self._waiting[name]

    def record_announcement(self, now: float) -> None:
        """Record that every further message to a site follows the releases so far."""
        is_new = np.isinf(self.announced_time)
        self.announced_time[is_new], self.barrier_index[is_new] = now, self._barriers.sent_index + 1

    def record_grants(self, sites: BoolArray, now: float) -> None:
        self._grant_times[sites] = now

    def record_new_sessions(self, sites: BoolArray) -> None:
        """The earlier process may still run, such as a disconnected agent beside its standby."""
        times = self._replaced_grant_times
        for site_index in np.flatnonzero(sites).tolist():
            index = int(self._barriers.answered_indices[site_index])
            times[index] = max(times.get(index, -np.inf), self._grant_times[site_index])

    def shift_times(self, seconds: float, now: float) -> None:
        """Follow a step of the leader's clock to `now`, during which no lease has run."""
        for times in (self._grant_times, self.announced_time):
            np.minimum(times + seconds, now, out=times, where=np.isfinite(times))
        for index in self._replaced_grant_times:
            self._replaced_grant_times[index] += seconds

    def select_prunable(self, rows: IntArray, now: float) -> BoolArray:
        """Return whether no site can start the trial of each row of `CampaignState.waiting`."""
        expired_time, barriers = now - LEASE_EXPIRY_SECONDS, self._barriers
        self._replaced_grant_times = {
            index: time for index, time in self._replaced_grant_times.items() if time > expired_time
        }
        answered_index = barriers.answered_indices[self._grant_times > expired_time].min(
            initial=min(self._replaced_grant_times, default=barriers.sent_index + 1)
        )
        is_acknowledged = self.barrier_index[rows] <= answered_index
        return np.asarray(is_acknowledged | (self.announced_time[rows] <= expired_time))
