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
        required_timeout: The one that the disks of a quorum need.
    """

    def __init__(self, quorum_size: int) -> None:
        self._quorum_size = quorum_size
        self._samples = deque([0.0], maxlen=2)
        self._slow_time = -math.inf
        self.member_timeout = self.required_timeout = MIN_ELECTION_TIMEOUT_SECONDS

    @property
    def sync_seconds(self) -> float:
        """The duration of a local sync. A single stall does not count."""
        return min(self._samples)

    @property
    def extra_seconds(self) -> float:
        """The extension of each timeout that depends on etcd."""
        return max(self.member_timeout, self.required_timeout) - MIN_ELECTION_TIMEOUT_SECONDS

    def record_sync(self, seconds: float) -> None:
        self._samples.append(seconds)

    def update_requirement(self, peer_sync_seconds: Iterable[float], now: float) -> None:
        """Set `required_timeout`, given the `sync_seconds` of the other members that run."""
        seconds = sorted([self.sync_seconds, *peer_sync_seconds])[: self._quorum_size][-1]
        self.required_timeout = _compute_election_timeout(seconds)
        if seconds > MAX_FAST_SYNC_SECONDS:
            self._slow_time = now

    def is_too_slow(self, sync_seconds: float) -> bool:
        """Return whether `required_timeout` does not cover a Raft leader with `sync_seconds`."""
        return _compute_election_timeout(sync_seconds) > self.required_timeout

    def needs_restart(self, has_leader: bool, now: float) -> bool:
        """Return whether the member must restart with `required_timeout`."""
        if not has_leader:
            return self.required_timeout > self.member_timeout
        has_recovered = now > self._slow_time + RECOVERY_SECONDS
        return has_recovered and self.member_timeout > self.required_timeout
