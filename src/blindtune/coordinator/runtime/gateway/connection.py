"""One site's WebSocket in a gateway worker: its queue of outgoing frames, and its liveness."""

import asyncio
import contextlib
from collections import deque

from aiohttp import WSMsgType, web

from blindtune.coordinator.runtime.gateway.probe import LinkProbe, ProbeState
from blindtune.crypto.fixed_point import MAX_SITE_COUNT
from blindtune.protocol.messages import MAX_COORDINATOR_MESSAGE_BYTES
from blindtune.tcp import SOCKET_ERRORS, get_silent_seconds, get_unacknowledged_offset

# A site that falls this far behind on its link is disconnected. Its `Sync` is much smaller.
MAX_QUEUE_SECONDS = 30.0
# The transmission of a frame of this size does not count as falling behind while it progresses.
_LONG_FRAME_BYTES = 256 * 2**10
# Liveness is timed in ticks, so that a stall of the worker itself expires no site.
TICK_SECONDS = 0.25
# A site with recent traffic pings every 2 s, so only idle or unreachable sites are pinged.
_IDLE_TICKS = 10
# After an outage, TCP finds its lost packets only when later ones arrive, so pings are repeated.
_PING_TICKS = range(_IDLE_TICKS, 80, 2)
_MIN_PONG_TIMEOUT_TICKS = 5
_PONG_TIMEOUT_ROUND_TRIPS = 2
# It exceeds `_IDLE_TICKS`, so that an outage in both directions does not count as a one-way cut.
_ONE_WAY_TIMEOUT_TICKS = 12
_CLOSE_TIMEOUT_SECONDS = 5.0


class SiteConnection:
    """Queues outgoing frames, so that a slow site never blocks the others.

    Attributes:
        is_responsive: As of the last tick, no ping has timed out since the site's last frame, and
            the link carries data in both directions.
    """

    def __init__(
        self,
        websocket: web.WebSocketResponse,
        transport: asyncio.Transport,
        site_count: int = MAX_SITE_COUNT,
    ) -> None:
        self.probe, self.probe_state = LinkProbe(site_count), ProbeState.PROMPT
        self._websocket = websocket
        self.transport = transport
        self._socket = transport.get_extra_info("socket")
        self.is_responsive = True
        self._frames: deque[tuple[float, bytes, WSMsgType]] = deque()
        self._queued_bytes = 0
        self._has_frames = asyncio.Event()
        self._silent_ticks = self._round_trip_ticks = self._one_way_ticks = 0
        self._unsolicited_ticks = 0
        self._is_frame_long = False
        self._long_frame_time = 0.0
        self._offset: int | None = None

    def enqueue_frame(self, frame: bytes, now: float, opcode: WSMsgType = WSMsgType.BINARY) -> None:
        """Queue a frame, or abort the connection if the site is too far behind."""
        queued_time = max(self._frames[0][0], self._long_frame_time) if self._frames else now
        is_behind = now - queued_time > MAX_QUEUE_SECONDS
        if is_behind or self._queued_bytes > MAX_COORDINATOR_MESSAGE_BYTES:
            self.transport.abort()
            return
        self._frames.append((now, frame, opcode))
        self._queued_bytes += len(frame)
        self.probe.record_bytes(len(frame))
        self._has_frames.set()

    def start_close(self, code: int, reason: str, now: float) -> None:
        """Replace the queue with a close frame, and abort unless the site answers it in time."""
        self._frames.clear()
        self._queued_bytes = 0
        self.enqueue_frame(code.to_bytes(2) + reason.encode(), now, WSMsgType.CLOSE)
        asyncio.get_running_loop().call_later(_CLOSE_TIMEOUT_SECONDS, self.transport.abort)

    def record_frame(self) -> None:
        """An answer shows that the site is reachable. An outage at most doubles the timeout."""
        if self._silent_ticks >= _IDLE_TICKS:
            self._round_trip_ticks = min(self._silent_ticks - _IDLE_TICKS, self._timeout_ticks)
        self._silent_ticks = 0

    def record_unsolicited_frame(self) -> None:
        """A proxy can forward these while it acknowledges and discards all of the gateway's."""
        self._unsolicited_ticks = 2

    def has_recent_bytes(self) -> bool:
        """Return whether any byte that may be part of an answer arrived within the last tick."""
        if self._unsolicited_ticks:
            return False
        try:
            return get_silent_seconds(self._socket) < TICK_SECONDS
        except SOCKET_ERRORS:  # It has just been closed.
            return False

    def advance_tick(self, now: float) -> bool:
        """Ping the site if it has been idle. Return whether `is_responsive` has changed."""
        self._silent_ticks += 1
        self._unsolicited_ticks = max(self._unsolicited_ticks - 1, 0)
        # A site's own pings wait behind its long frame, so only these show it that the link works.
        is_receiving = self._silent_ticks >= _PING_TICKS.stop and self.has_recent_bytes()
        if self._silent_ticks in _PING_TICKS or is_receiving:
            self.enqueue_frame(b"", now, WSMsgType.PING)
        was_responsive = self.is_responsive
        self.is_responsive = self._silent_ticks < _IDLE_TICKS + self._timeout_ticks
        with contextlib.suppress(*SOCKET_ERRORS):
            previous_offset, self._offset = self._offset, get_unacknowledged_offset(self._socket)
            is_blocked = self._offset is not None and self._offset == previous_offset
            if self._is_frame_long and not is_blocked:
                self._long_frame_time = now
            is_one_way = is_blocked and self._silent_ticks < _IDLE_TICKS
            self._one_way_ticks = self._one_way_ticks + 1 if is_one_way else 0
        self.is_responsive &= self._one_way_ticks < _ONE_WAY_TIMEOUT_TICKS
        return self.is_responsive != was_responsive

    def advance_probe(self, now: float) -> bool:
        """Call it after `advance_tick`. Return whether `probe_state` has changed."""
        if ping := self.probe.create_ping():
            self.enqueue_frame(ping, now, WSMsgType.PING)
        state = self.probe.get_state(self._silent_ticks)
        if state and self.has_recent_bytes():  # The pong follows a long upload.
            state = ProbeState.PROMPT
        has_changed, self.probe_state = state != self.probe_state, state
        return has_changed

    @property
    def _timeout_ticks(self) -> int:
        return max(_MIN_PONG_TIMEOUT_TICKS, _PONG_TIMEOUT_ROUND_TRIPS * self._round_trip_ticks)

    async def write_frames(self) -> None:
        """Send the queued frames until cancelled."""
        try:
            while await self._has_frames.wait():
                while self._frames:
                    _, frame, opcode = self._frames.popleft()
                    self._queued_bytes -= len(frame)
                    self._is_frame_long = len(frame) >= _LONG_FRAME_BYTES
                    await self._websocket.send_frame(frame, opcode)
                    self._is_frame_long = False
                self._has_frames.clear()
        except ConnectionError:
            self.transport.abort()
