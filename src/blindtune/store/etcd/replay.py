"""Tells a replica that follows the log from one that is still replaying it."""

import math

MAX_LAG_SECONDS = 2.0


class ReplayProgress:
    """A count of entries is no measure of time, so this measures how long an entry has waited.

    Attributes:
        applied_index: None for a caller that keeps no state.
    """

    def __init__(self) -> None:
        self.applied_index: int | None = None
        self.is_replaying = False
        self._target_index, self._target_time = -1, -math.inf

    def set_applied_index(self, index: int) -> None:
        """See `LogStore.set_applied_index`."""
        if self.applied_index is None or index < self.applied_index:
            self.is_replaying, self._target_time = True, -math.inf
        self.applied_index = index

    def observe_head(self, committed_index: int, now: float) -> None:
        """Update `is_replaying` with the log's last index at the monotonic time `now`."""
        if (applied_index := self.applied_index) is None:
            return
        is_late = now > self._target_time + MAX_LAG_SECONDS
        if applied_index >= self._target_index:
            self.is_replaying = is_late and applied_index < committed_index
            self._target_index, self._target_time = committed_index, now
        elif is_late:
            self.is_replaying = True
