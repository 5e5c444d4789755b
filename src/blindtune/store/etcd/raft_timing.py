"""Adapts Raft's election timeout to the disks. No I/O. See journal/decisions/slow-disks.md.

A vote and an acknowledgement each follow a sync, so no member leads if the quorum's syncs outlast
the timeout. A timeout that always covered them would delay every failover.
"""

import math
from collections import deque
from collections.abc import Iterable

MIN_ELECTION_TIMEOUT_SECONDS = 0.4
# etcd accepts at most 50 s.
_MAX_ELECTION_TIMEOUT_SECONDS = 25.6
# The candidate syncs, and each voter may have to finish another sync before its own.
_SYNCS_PER_TIMEOUT = 4
MAX_FAST_SYNC_SECONDS = 0.25
RECOVERY_SECONDS = 60.0
# Varying syncs often cross one step, which is a factor of 2. A member that is only that much too
# short gets this many of its timeouts to start and to elect a leader.
_LEADERLESS_TIMEOUT_COUNT = 8
# A member must not lead Raft while its syncs take this many times as long as a quorum's.
_MAX_SYNC_RATIO = 4


def _compute_election_timeout(sync_seconds: float) -> float:
    if sync_seconds <= MAX_FAST_SYNC_SECONDS:
        return MIN_ELECTION_TIMEOUT_SECONDS
    # Each increase restarts the member, so there are few steps.
    ratio = _SYNCS_PER_TIMEOUT * sync_seconds / MIN_ELECTION_TIMEOUT_SECONDS
    timeout = MIN_ELECTION_TIMEOUT_SECONDS * 2.0 ** math.ceil(math.log2(ratio))
    return min(timeout, _MAX_ELECTION_TIMEOUT_SECONDS)


class RaftTiming:
    """Times are monotonic, in seconds.

    Attributes:
        member_timeout: The election timeout of the last process of this replica's member.
        quorum_sync_seconds: The duration of a sync at the slowest disk of the fastest quorum.
        required_timeout: The longest one that this has needed within `RECOVERY_SECONDS`.
    """

    def __init__(self, quorum_size: int) -> None:
        self._quorum_size = quorum_size
        self._samples = deque([0.0], maxlen=2)
        # By election timeout, when the disks last needed it.
        self._requirement_times: dict[float, float] = {}
        self.quorum_sync_seconds = 0.0
        self.member_timeout = self.required_timeout = MIN_ELECTION_TIMEOUT_SECONDS

    @property
    def sync_seconds(self) -> float:
        """The duration of a local sync. A single stall does not count."""
        return min(self._samples)

    @property
    def extra_seconds(self) -> float:
        """The extension of each timeout that depends on etcd."""
        return max(self.member_timeout, self.required_timeout) - MIN_ELECTION_TIMEOUT_SECONDS

    @property
    def is_slower_than_quorum(self) -> bool:
        limit = max(MAX_FAST_SYNC_SECONDS, _MAX_SYNC_RATIO * self.quorum_sync_seconds)
        return self.sync_seconds > limit

    def record_sync(self, seconds: float) -> None:
        self._samples.append(seconds)

    def update_requirement(self, peer_sync_seconds: Iterable[float], now: float) -> None:
        """Set `required_timeout`, given the `sync_seconds` of the other members that run."""
        seconds = sorted([self.sync_seconds, *peer_sync_seconds])[: self._quorum_size][-1]
        self.quorum_sync_seconds, times = seconds, self._requirement_times
        times[_compute_election_timeout(seconds)] = now
        self.required_timeout = max(key for key in times if times[key] + RECOVERY_SECONDS >= now)

    def needs_restart(self, leaderless_seconds: float | None) -> bool:
        """Return whether the member must restart with `required_timeout`. None means a leader."""
        if leaderless_seconds is None:
            return self.member_timeout > 2 * self.required_timeout
        has_waited = leaderless_seconds > _LEADERLESS_TIMEOUT_COUNT * self.member_timeout
        limit = self.member_timeout if has_waited else 2 * self.member_timeout
        return _compute_election_timeout(self.quorum_sync_seconds) > limit
