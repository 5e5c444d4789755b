"""Periodic pings, from which the replicas of a small roster learn within a second of a cut link.

In such a roster, a leader that loses one or two sites can lack K. Times are in the gateway's ticks.
See journal/decisions/leader-handover.md.
"""

import enum
import math

# A replica sends one ping per tick for this many sites, and none if the interval reaches the limit.
_SITES_PER_PING, _MIN_INTERVAL_TICKS, _MAX_INTERVAL_TICKS = 25, 2, 10
_MIN_PONG_TIMEOUT_TICKS, _PONG_TIMEOUT_ROUND_TRIPS = 3, 2
# A ping follows the frames before it, on a link that may carry as little as this per tick.
_MIN_BYTES_PER_TICK = 16 * 2**10
_MAX_UNANSWERED_COUNT, _PAYLOAD_SIZE = 32, 8


class ProbeState(enum.IntEnum):
    """A follower counts only prompt sites, and a leader late ones too.

    So a site that is cut from all replicas leaves the followers' priorities first.
    """

    PROMPT = 0
    LATE = 1
    OVERDUE = 2


def compute_ping_interval(site_count: int) -> float:
    """Return the ticks between two pings to a site, or infinity for a roster that gets none."""
    ticks = max(math.ceil(site_count / _SITES_PER_PING), _MIN_INTERVAL_TICKS)
    return ticks if ticks < _MAX_INTERVAL_TICKS else math.inf


def compute_overdue_ticks(site_count: int, round_trip_ticks: int) -> float:
    """Return the silence after which a site without a backlog is `ProbeState.OVERDUE`."""
    timeout = max(_MIN_PONG_TIMEOUT_TICKS, _PONG_TIMEOUT_ROUND_TRIPS * round_trip_ticks)
    return compute_ping_interval(site_count) + timeout


class LinkProbe:
    """The pings of one connection. They await no pong, so pongs arrive at their interval."""

    def __init__(self, site_count: int) -> None:
        self._site_count, self._interval = site_count, compute_ping_interval(site_count)
        self._tick = self._byte_count = 0
        # By the tick of each unanswered ping, the bytes between it and the previous one.
        self._byte_counts: dict[int, int] = {}
        self._round_trip_ticks: int | None = None

    def record_bytes(self, byte_count: int) -> None:
        """Count a frame that the next ping will follow."""
        self._byte_count += byte_count

    def create_ping(self) -> bytes | None:
        """Advance one tick, and return the payload of a ping if one is due."""
        self._tick += 1
        if self._tick % self._interval or len(self._byte_counts) >= _MAX_UNANSWERED_COUNT:
            return None
        self._byte_counts[self._tick], self._byte_count = self._byte_count, 0
        return self._tick.to_bytes(_PAYLOAD_SIZE)

    def record_pong(self, payload: bytes) -> None:
        """Ignore the pongs of other pings. A proxy may answer only the latest of several."""
        if (tick := int.from_bytes(payload)) in self._byte_counts:
            self._byte_counts = {key: size for key, size in self._byte_counts.items() if key > tick}
            self._round_trip_ticks = self._tick - tick

    def get_state(self, silent_ticks: int) -> ProbeState:
        """Classify a site whose last answer arrived `silent_ticks` ago."""
        silent_ticks -= next(iter(self._byte_counts.values()), 0) // _MIN_BYTES_PER_TICK
        if self._round_trip_ticks is None or silent_ticks <= self._interval + 1:
            return ProbeState.PROMPT
        limit = compute_overdue_ticks(self._site_count, self._round_trip_ticks)
        return ProbeState.LATE if silent_ticks < limit else ProbeState.OVERDUE
