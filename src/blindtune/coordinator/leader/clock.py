"""The log's time, in which deadlines, leases and `max_seconds` are measured. It does no I/O.

Within a term it advances with the leader's monotonic clock, and it never decreases. A term starts
at the latest time that its replica can prove. Once K sites have reported, `compute_log_time` adds
the rest of the time between the terms. Releases wait for that.
"""

import statistics
from collections.abc import Collection, Sequence

import numpy as np

from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages
from blindtune.protocol.log_time import LogTimeBound
from blindtune.protocol.records import ClockRead
from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import FloatArray

# Smaller differences between two clocks are attributed to the latency of messages.
CLOCK_TOLERANCE_SECONDS = 1.0
# A follower's bound omits the time in which a record is replicated.
_REPLICATION_SECONDS = 0.05
# A restarted replica cannot tell how long after the last record the studies kept running.
_RECORD_INTERVAL_SECONDS = 30.0
# Records of two terms never share a time, which keeps their wall times apart.
_MIN_TERM_GAP_SECONDS = 1e-5


def compute_log_time(
    local_time: float,
    wall_estimate: float,
    site_times: Sequence[float | None],
    roster: Roster,
    latency_seconds: float = CLOCK_TOLERANCE_SECONDS,
) -> float | None:
    """Return the log's time, or None if fewer than K sites have reported.

    Args:
        local_time: The leader's lower bound.
        wall_estimate: The log's time according to the leader's wall clock. It is the result only
            within `latency_seconds` above some bound, or if too few sites have a bound.
        site_times: Each reporting site's lower bound, or None if it has restarted. A bound counts
            if most of them reach it, and more than the colluders or one faulty site.
        latency_seconds: By how much the messages' delay can have lowered the sites' bounds.
    """
    if len(site_times) < roster.minimum_cohort_size:
        return None
    bounds = sorted((time for time in site_times if time is not None), reverse=True)
    index = max(len(bounds) // 2, roster.colluder_count, 1)
    if index >= len(bounds):
        return wall_estimate if wall_estimate >= local_time else local_time + _REPLICATION_SECONDS
    bound = max(local_time, bounds[index])
    is_supported = any(0 <= wall_estimate - time <= latency_seconds for time in [bound, *bounds])
    if is_supported and wall_estimate >= bound:
        return wall_estimate
    # An early deadline is safe, and a late one is not (P4).
    return bound + (latency_seconds if bound > local_time else _REPLICATION_SECONDS)


def _estimate_latency(handshake_seconds: FloatArray, grant_seconds: Collection[int]) -> float:
    """Return the delay of the sites' reports, plus that of the grants behind their bounds."""
    completed = handshake_seconds[np.isfinite(handshake_seconds)]
    seconds = max(float(np.median(completed)) if len(completed) else 0.0, CLOCK_TOLERANCE_SECONDS)
    return seconds + statistics.median_low(grant_seconds or [0])


class LogClock:
    """One replica process's clock. Each `monotonic_time` is of the same local clock.

    Attributes:
        is_confirmed: `compute_log_time` has returned a time in this term.
    """

    def __init__(self) -> None:
        self._bound = LogTimeBound()
        self._start_time = self._monotonic_start = self._record_time = 0.0
        self._site_offsets: dict[int, float | None] = {}
        self._grant_seconds: dict[int, int] = {}
        self.is_confirmed = self._has_site_ahead = False

    def record_state(self, state: CampaignState, monotonic_time: float) -> None:
        """Follow the log. Before its first `ClockRead`, its times could decrease."""
        if state.wall_clock.log_times:
            self._bound.record_time(state.time, monotonic_time)

    def estimate_time(self, state: CampaignState, monotonic_time: float) -> float:
        """Return the latest log time that this replica can prove without leading."""
        return max(self._bound.get_time(monotonic_time) or 0.0, state.time)

    def start_term(
        self, state: CampaignState, monotonic_time: float, wall_time: float
    ) -> ClockRead:
        """Return the event that must be logged at `get_time(monotonic_time)`."""
        time = max(self.estimate_time(state, monotonic_time), 0.0 if state.log_index else wall_time)
        self._site_offsets, self._grant_seconds, self.is_confirmed = {}, {}, not state.log_index
        self._start_time = self._record_time = time + _MIN_TERM_GAP_SECONDS
        self._monotonic_start = monotonic_time
        return ClockRead(wall_time - self._start_time, self.is_confirmed)

    def get_time(self, monotonic_time: float) -> float:
        """Return the log's time in this replica's term."""
        return self._start_time + (monotonic_time - self._monotonic_start)

    def record_message(
        self, site_index: int, message: messages.SiteMessage, monotonic_time: float
    ) -> None:
        """Take the site's bound from a message that arrived at `monotonic_time`."""
        if isinstance(message, messages.Hello | messages.HeldRounds):
            self._site_offsets[site_index] = None
        if isinstance(message, messages.Hello) and message.log_time:
            self._grant_seconds[site_index] = message.grant_seconds
        if isinstance(message, messages.Hello | messages.BarrierAnswer) and message.log_time:
            self._site_offsets[site_index] = message.log_time - monotonic_time
            lag_seconds = message.log_time - self.get_time(monotonic_time)
            self._has_site_ahead |= lag_seconds > CLOCK_TOLERANCE_SECONDS

    def adjust_time(
        self, core: LeaderCore, monotonic_time: float, wall_time: float
    ) -> ClockRead | None:
        """Return an event that must be logged at `get_time(monotonic_time)`, before the next step.

        After the confirmation, the sites show only pauses that stopped the monotonic clock.
        """
        previous_time, was_confirmed = self.get_time(monotonic_time), self.is_confirmed
        state, time = core.state, previous_time
        if not was_confirmed:
            wall_estimate = wall_time - state.wall_clock.confirmed_offset
            site_times = self._list_site_times(monotonic_time)
            handshake_seconds = core.sites.barriers.handshake_seconds
            latency = _estimate_latency(handshake_seconds, self._grant_seconds.values())
            if result := compute_log_time(time, wall_estimate, site_times, state.roster, latency):
                time, self.is_confirmed = result, True
        elif self._has_site_ahead:
            connected = self._site_offsets.keys() & np.flatnonzero(core.sites.is_connected).tolist()
            self._site_offsets = {index: self._site_offsets[index] for index in connected}
            result = compute_log_time(
                time, time, self._list_site_times(monotonic_time), state.roster
            )
            if result and result > time + 2 * CLOCK_TOLERANCE_SECONDS:
                time = result
        self._has_site_ahead = False
        if time > previous_time:
            self._start_time, self._monotonic_start = time, monotonic_time
        self._bound.record_time(time, monotonic_time)
        wall_error = abs(wall_time - state.wall_clock.convert_time(time))
        if (
            time > previous_time
            or self.is_confirmed != was_confirmed
            or wall_error > CLOCK_TOLERANCE_SECONDS
            or (state.running_studies and time > self._record_time + _RECORD_INTERVAL_SECONDS)
        ):
            self._record_time = time
            return ClockRead(wall_time - time, self.is_confirmed, time - previous_time)
        return None

    def _list_site_times(self, monotonic_time: float) -> list[float | None]:
        offsets = self._site_offsets.values()
        return [None if offset is None else offset + monotonic_time for offset in offsets]
