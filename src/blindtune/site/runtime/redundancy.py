"""Further connections to the leader, which carry copies of a round's messages on a lossy link.

One lost packet delays all later bytes of its TCP connection by a round trip. The main connection
still carries every message, so a copy can only arrive earlier.
See journal/decisions/redundant-connections.md.
"""

import asyncio
import dataclasses
import itertools
import logging
import ssl
import statistics
from collections import deque
from collections.abc import Callable, Sequence

from blindtune.concurrency import run_until_first_exit
from blindtune.protocol.handshake import REDUNDANT_CONNECTION_COUNT
from blindtune.site.runtime.connection import ConnectionSettings, ReplicaConnection
from blindtune.tcp import LinkStatistics

logger = logging.getLogger(__name__)

SAMPLE_SECONDS = 1.0
_WINDOW_SAMPLE_COUNT = 10
# The copies start with this many lossy samples in a window, and end after a time without that.
_MIN_LOSSY_SAMPLE_COUNT, _LOSSLESS_SAMPLE_COUNT = 3, 30
# A sample is lossy with a retransmission, or if this fraction of its packets arrived out of order.
_MIN_REORDERED_FRACTION = 0.1
# On a shorter round trip, a retransmission is faster than the leader's batches.
_MIN_ROUND_TRIP_SECONDS = 0.1
# Copies start below the first of these mean queueing delays, in round trips, and pause above the
# second one or with this fraction of retransmissions. On a link with room, their bursts cause 0.22.
_START_QUEUE_FRACTION, _PAUSE_QUEUE_FRACTION, _MAX_RETRANSMITTED_FRACTION = 0.065, 0.25, 0.15
_CONGESTION_SAMPLE_COUNT = 60


class LossDetector:
    """Decides from the samples of the connection to the leader whether copies would help."""

    def __init__(self) -> None:
        self._samples: deque[LinkStatistics] = deque(maxlen=_WINDOW_SAMPLE_COUNT + 1)
        self._active_count = self._paused_count = 0

    @property
    def needs_copies(self) -> bool:
        return self._active_count > 0

    def add_sample(self, sample: LinkStatistics) -> None:
        """Call this every `SAMPLE_SECONDS`."""
        if self._samples and sample.local_port != self._samples[-1].local_port:
            self._samples.clear()  # The counters are of another connection, but the link is not.
        self._samples.append(sample)
        self._active_count = max(self._active_count - 1, 0)
        self._paused_count = max(self._paused_count - 1, 0)
        if sample.min_round_trip_seconds < _MIN_ROUND_TRIP_SECONDS or self._paused_count:
            return
        if not self.needs_copies and self._compute_queue_fraction() > _START_QUEUE_FRACTION:
            return
        if self.needs_copies and self._is_congested():
            self._active_count, self._paused_count = 0, _CONGESTION_SAMPLE_COUNT
        elif self._is_lossy():
            self._active_count = _LOSSLESS_SAMPLE_COUNT

    def _is_lossy(self) -> bool:
        lossy_count = sum(
            new.retransmitted_count > old.retransmitted_count
            or new.reordered_count - old.reordered_count
            > _MIN_REORDERED_FRACTION * (new.received_count - old.received_count)
            for old, new in itertools.pairwise(self._samples)
        )
        return lossy_count >= _MIN_LOSSY_SAMPLE_COUNT

    def _compute_queue_fraction(self) -> float:
        """A slow link drains between bursts too, so the least delay would not show its load."""
        seconds = statistics.fmean(sample.round_trip_seconds for sample in self._samples)
        return seconds / self._samples[-1].min_round_trip_seconds - 1

    def _is_congested(self) -> bool:
        old, new = self._samples[0], self._samples[-1]
        retransmitted_count = new.retransmitted_count - old.retransmitted_count
        return len(self._samples) > _WINDOW_SAMPLE_COUNT and (
            self._compute_queue_fraction() > _PAUSE_QUEUE_FRACTION
            or retransmitted_count > _MAX_RETRANSMITTED_FRACTION * (new.sent_count - old.sent_count)
        )


class RedundantConnections:
    """Implements `ConnectionListener`. Only the payloads of these connections concern the core."""

    def __init__(
        self,
        main_connections: Sequence[ReplicaConnection],
        ssl_context: ssl.SSLContext,
        settings: ConnectionSettings,
        get_leader: Callable[[], int | None],
        on_copy: Callable[[int, bytes], None],
    ) -> None:
        self._main_connections = main_connections
        self._ssl_context, self._settings = ssl_context, settings
        self._get_leader, self._on_copy = get_leader, on_copy
        self._connections: dict[int, list[ReplicaConnection]] = {}
        self._detector = LossDetector()

    def handle_connect(self, replica: int) -> None: ...
    def handle_disconnect(self, replica: int) -> None: ...
    def handle_error(self, replica: int) -> None: ...
    def handle_displacement(self, replica: int) -> None: ...

    def handle_payload(self, replica: int, payload: bytes) -> None:
        self._on_copy(replica, payload)

    def send_copies(self, replica: int, payload: bytes) -> None:
        for connection in self._connections.get(replica, []):
            if connection.outbox:
                connection.outbox.put_payload(payload)

    async def follow_leader(self) -> None:
        """Connect to each leader for as long as the link needs copies, until cancelled."""
        while True:
            if (replica := await self._sample_link()) is None:
                continue
            endpoint = self._main_connections[replica].endpoint
            logger.info("replica %s: the link loses packets; adding connections", endpoint.name)
            connections = self._connections[replica] = [
                ReplicaConnection(
                    replica,
                    dataclasses.replace(endpoint, redundant_index=index),
                    self._ssl_context,
                    self._settings,
                    self,
                )
                for index in range(REDUNDANT_CONNECTION_COUNT)
            ]
            await run_until_first_exit(
                self._wait_for_change(replica),
                *(connection.maintain_connection() for connection in connections),
            )
            self._connections.clear()

    async def _wait_for_change(self, replica: int) -> None:
        while await self._sample_link() == replica:
            pass

    async def _sample_link(self) -> int | None:
        """Wait for the next sample. Return the leader if it needs copies."""
        await asyncio.sleep(SAMPLE_SECONDS)
        if (replica := self._get_leader()) is None:
            return None
        if sample := self._main_connections[replica].read_statistics():
            self._detector.add_sample(sample)
        return replica if self._detector.needs_copies else None
