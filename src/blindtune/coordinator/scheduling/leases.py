"""Rule 2: a trial is pruned only when no site can start its training any more (P3)."""

import numpy as np

from blindtune.coordinator.rounds.barriers import Barriers
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.deadlines import LEASE_EXPIRY_SECONDS
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray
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
        self._state, self._waiting, self._barriers = state, state.waiting, barriers
        self._waiting.add_declared_columns(Leases)
        self._grant_times = np.array([now if profile else -np.inf for profile in state.profiles])
        # By its last answered barrier and site, the latest grant to a process that was replaced.
        self._replaced_grant_times: dict[int, FloatArray] = {
            0: np.full(len(state.profiles), -np.inf)
        }
        for site_index, time in state.site_restart_times.items():
            # The time since the log's last entry is unknown.
            self._replaced_grant_times[0][site_index] = now - max(state.time - time, 0.0)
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
        replaced = self._replaced_grant_times
        for site_index in np.flatnonzero(sites).tolist():
            index = int(self._barriers.answered_indices[site_index])
            times = replaced.setdefault(index, np.full_like(self._grant_times, -np.inf))
            times[site_index] = max(times[site_index], self._grant_times[site_index])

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
            index: times
            for index, times in self._replaced_grant_times.items()
            if times.max() > expired_time
        }
        next_index = barriers.sent_index + 1
        answered = np.where(self._grant_times > expired_time, barriers.answered_indices, next_index)
        for index, times in self._replaced_grant_times.items():
            np.minimum(answered, index, out=answered, where=times > expired_time)
        is_prunable = self.announced_time[rows] <= expired_time
        for study_index, indices in group_indices_by_value(self._waiting.study_indices[rows]):
            sites = self._select_training_sites(study_index, expired_time)
            answered_index = answered[sites].min(initial=next_index)
            is_prunable[indices] |= self.barrier_index[rows[indices]] <= answered_index
        return np.asarray(is_prunable)

    def _select_training_sites(self, study_index: int, expired_time: float) -> BoolArray:
        """A site trains only its roster's datasets, but a lease can outlast that roster."""
        study = self._state.studies[study_index]
        has_earlier_roster = study.progress.created_roster_version != self._state.roster.version
        is_recent = self._state.adoption_time > expired_time
        return study.dataset.active_mask | (has_earlier_roster and is_recent)
