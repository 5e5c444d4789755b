"""One outbound WebSocket to one replica, kept open for as long as the agent runs."""

import asyncio
import contextlib
import logging
import random
import socket
import ssl
import sys
import time
from dataclasses import dataclass, field
from typing import Any, Protocol

import aiohttp
from yarl import URL

from blindtune.backoff import increase_delay
from blindtune.concurrency import run_until_first_exit
from blindtune.deployment.kits import SiteKit
from blindtune.deployment.proxy_connector import ProxyAuthenticationError, ProxyAwareConnector
from blindtune.protocol.handshake import (
    DISPLACED_CLOSE_CODE,
    REDUNDANT_HEADER,
    create_roster_header,
)
from blindtune.protocol.messages import MAX_COORDINATOR_MESSAGE_BYTES
from blindtune.protocol.version import SUBPROTOCOL, describe_replica_version
from blindtune.schema.proxy_url import parse_proxy
from blindtune.site.runtime.network_errors import (
    ConnectionDroppedError,
    DisplacedError,
    describe_network_error,
)
from blindtune.tcp import (
    SOCKET_ERRORS,
    UNSOLICITED_PING,
    WARM_UP_FRAME,
    LinkStatistics,
    configure_connection,
    get_silent_seconds,
    needs_warm_up,
    read_link_statistics,
)

logger = logging.getLogger(__name__)

# A replica answers a ping only after it has read everything before it. A ping after this many
# bytes makes a long upload on a slow link produce pongs, so it does not look like a dead link.
PING_INTERVAL_BYTES = 128 * 1024
CLOSE_TIMEOUT_SECONDS = 1.0
# A ping to the leader confirms its link if one of its bytes has arrived within this time.
RECEIVING_SECONDS = 1.0


@dataclass(frozen=True)
class Endpoint:
    """Where to reach a replica.

    Attributes:
        server_name: The name for SNI and certificate verification, when it differs from `host`.
        roster_digest: That of the site's roster. The handshake declares it.
        redundant_index: None for the main connection.
    """

    name: str
    host: str
    port: int
    server_name: str | None = None
    roster_digest: bytes = b""
    redundant_index: int | None = None

    @property
    def headers(self) -> dict[str, str]:
        if self.redundant_index is None:
            return create_roster_header(self.roster_digest)
        return {REDUNDANT_HEADER: str(self.redundant_index)}

    @property
    def url(self) -> URL:
        return URL.build(scheme="https", host=self.host, port=self.port, path="/site")


def get_endpoints(kit: SiteKit) -> list[Endpoint]:
    return [
        Endpoint(replica.name, replica.host, replica.site_port, roster_digest=kit.roster.digest)
        for replica in kit.replicas
    ]


@dataclass(frozen=True)
class ConnectionSettings:
    """Timeouts and limits of every connection.

    Attributes:
        proxy_url: An HTTP proxy that supports CONNECT.
        keepalive_seconds: The silence after which the agent pings. After 1.5 times as long
            without one inbound byte, it reconnects.
        stall_timeout_seconds: The agent reconnects when its data stays unacknowledged, or a
            follower does not answer a ping, for this long.
        ping_interval_seconds: The interval of the pings of a site that has recent traffic.
        warm_up_delay_seconds: The latest time, after connecting, of a `WARM_UP_FRAME`.
        max_proxy_backoff_seconds: While a proxy refuses the credentials, the interval quadruples up
            to this, because frequent attempts lock an account.
        max_backlog_bytes: The agent reconnects when this much waits for a replica to read it.
    """

    proxy_url: str | None = field(default=None, repr=False)
    keepalive_seconds: float = 20.0
    stall_timeout_seconds: float = 12.0
    ping_interval_seconds: float = 2.0
    warm_up_delay_seconds: float = 30.0
    tcp_timeout_seconds: float = 5.0
    handshake_timeout_seconds: float = 20.0
    min_backoff_seconds: float = 0.25
    max_backoff_seconds: float = 3.0
    max_proxy_backoff_seconds: float = 900.0
    max_message_bytes: int = MAX_COORDINATOR_MESSAGE_BYTES
    max_backlog_bytes: int = 16 * 2**20

    def create_session(self) -> aiohttp.ClientSession:
        """Return a client session. Its total timeout ends with the WebSocket handshake."""
        timeout = aiohttp.ClientTimeout(
            total=self.handshake_timeout_seconds, sock_connect=self.tcp_timeout_seconds
        )
        connector = ProxyAwareConnector(socket_factory=self._create_socket)
        return aiohttp.ClientSession(connector=connector, timeout=timeout)

    def get_proxy_options(self) -> dict[str, Any]:
        """Return the keyword arguments that every request of a session needs."""
        if self.proxy_url is None:
            return {}
        proxy = parse_proxy(self.proxy_url, "proxy")
        return {"proxy": proxy.url, "proxy_headers": proxy.headers}

    def _create_socket(self, address_info: aiohttp.AddrInfoType) -> socket.socket:
        tcp_socket = socket.socket(*address_info[:3])
        # TCP doubles its retransmission interval, so a connection can stay stalled after an outage
        # for as long as the outage lasted. See journal/decisions/stalled-connections.md.
        if sys.platform == "linux":
            timeout_ms = round(1000 * self.stall_timeout_seconds)
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
        return tcp_socket


class ConnectionListener(Protocol):
    """Receives the events of a connection, synchronously and in order."""

    def handle_connect(self, replica: int) -> None: ...

    def handle_disconnect(self, replica: int) -> None: ...

    def handle_error(self, replica: int) -> None:
        """Note that `last_error` of the connection changed."""

    def handle_displacement(self, replica: int) -> None:
        """Note that another agent with this site's kit has taken over the connection."""

    def handle_payload(self, replica: int, payload: bytes) -> None:
        """Handle one message. Raising `ConnectionDroppedError` closes the connection."""


class Outbox:
    """The unsent messages of one WebSocket. A reconnection starts with a new, empty outbox."""

    def __init__(self, max_backlog_bytes: int) -> None:
        self._max_backlog_bytes = max_backlog_bytes
        self._payloads = asyncio.Queue[bytes]()
        self._backlog_bytes = 0
        self._is_closed = asyncio.Event()
        self._close_reason = ""

    def put_payload(self, payload: bytes) -> None:
        """Queue `payload` without waiting. An empty one stands for a ping."""
        if self._backlog_bytes > self._max_backlog_bytes:
            self.close(
                f"the replica is more than {self._max_backlog_bytes} bytes behind in reading"
            )
        if not self._is_closed.is_set():
            self._payloads.put_nowait(payload)
            self._backlog_bytes += len(payload)

    async def get_payload(self) -> bytes:
        payload = await self._payloads.get()
        self._backlog_bytes -= len(payload)
        return payload

    def close(self, reason: str) -> None:
        """End the connection, after which another one starts."""
        self._close_reason = reason
        self._is_closed.set()

    async def raise_on_close(self) -> None:
        await self._is_closed.wait()
        raise ConnectionDroppedError(self._close_reason)


class ReplicaConnection:
    """Connects, exchanges messages, and reconnects with jittered exponential backoff.

    Attributes:
        outbox: None while disconnected.
        last_error: Why the last attempt or connection ended; None while connected.
    """

    def __init__(
        self,
        replica: int,
        endpoint: Endpoint,
        ssl_context: ssl.SSLContext,
        settings: ConnectionSettings,
        listener: ConnectionListener,
    ) -> None:
        self.endpoint = endpoint
        self.outbox: Outbox | None = None
        self.last_error: str | None = None
        self.bytes_sent = 0
        self.bytes_received = 0
        self._received_frame_count = 0
        self._replica = replica
        self._ssl_context = ssl_context
        self._settings = settings
        self._listener = listener
        self._pong_timeout: asyncio.Timeout | None = None
        self._requires_pong = True
        self._socket: socket.socket | None = None

    @property
    def is_connected(self) -> bool:
        return self.outbox is not None

    def read_statistics(self) -> LinkStatistics | None:
        """Return None while disconnected."""
        with contextlib.suppress(*SOCKET_ERRORS):
            return read_link_statistics(self._socket) if self._socket else None
        return None

    def request_ping(self, requires_pong: bool) -> None:
        """Send a ping, which a host that has restarted answers with a reset.

        With `requires_pong`, reconnect unless a frame arrives within `stall_timeout_seconds`. That
        also detects a stall behind a proxy, but a pong must not have to wait for a long message.
        """
        if self.outbox is None or (timeout := self._pong_timeout) is None:
            return
        if timeout.when() is None:
            self.outbox.put_payload(b"")
            self._requires_pong = requires_pong
            if requires_pong:
                now = asyncio.get_running_loop().time()
                timeout.reschedule(now + self._settings.stall_timeout_seconds)

    async def maintain_connection(self) -> None:
        """Stay connected until cancelled."""
        settings = self._settings
        backoff_seconds = proxy_backoff_seconds = settings.min_backoff_seconds
        while True:
            start_time = time.monotonic()
            try:
                await self._connect_once()
            except ProxyAuthenticationError as error:
                self._record_error(describe_network_error(error))
                proxy_backoff_seconds = increase_delay(
                    proxy_backoff_seconds, 0, settings.max_proxy_backoff_seconds, factor=4
                )
                await asyncio.sleep(proxy_backoff_seconds)
                continue
            except (aiohttp.ClientError, aiohttp.WebSocketError, OSError) as error:
                self._record_error(describe_network_error(error))
            proxy_backoff_seconds = settings.min_backoff_seconds
            # A lasting connection, or an attempt that timed out, has already spaced the attempts.
            if time.monotonic() - start_time > settings.max_backoff_seconds:
                backoff_seconds = settings.min_backoff_seconds
            await asyncio.sleep(random.uniform(backoff_seconds / 4, backoff_seconds))
            backoff_seconds = increase_delay(backoff_seconds, 0, settings.max_backoff_seconds)

    def _record_error(self, description: str) -> None:
        is_new, self.last_error = description != self.last_error, description
        if is_new:
            logger.warning("replica %s: %s; retrying", self.endpoint.name, description)
            self._listener.handle_error(self._replica)

    async def _connect_once(self) -> None:
        async with self._settings.create_session() as session:
            websocket = await session.ws_connect(
                self.endpoint.url,
                ssl=self._ssl_context,
                server_hostname=self.endpoint.server_name,
                heartbeat=self._settings.keepalive_seconds,
                max_msg_size=self._settings.max_message_bytes + 1,  # The bound is exclusive.
                compress=0,
                autoping=False,
                **self._settings.get_proxy_options(),
                protocols=[SUBPROTOCOL],
                headers=self.endpoint.headers,
            )
            if websocket.protocol != SUBPROTOCOL:
                raise ConnectionDroppedError(describe_replica_version(None))
            if tcp_socket := websocket.get_extra_info("socket"):
                configure_connection(tcp_socket)
            self._socket = tcp_socket
            logger.info("replica %s: connected", self.endpoint.name)
            self.outbox, self.last_error = Outbox(self._settings.max_backlog_bytes), None
            try:
                self._listener.handle_connect(self._replica)
                await run_until_first_exit(
                    self._receive_payloads(websocket),
                    self._send_payloads(websocket, self.outbox),
                    self.outbox.raise_on_close(),
                    self._warm_up_connection(websocket, self.outbox),
                    self._ping_during_downloads(websocket, self.outbox),
                )
            finally:
                self.outbox = self._socket = None
                self._listener.handle_disconnect(self._replica)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(CLOSE_TIMEOUT_SECONDS):
                        await websocket.close()

    async def _warm_up_connection(
        self, websocket: aiohttp.ClientWebSocketResponse, outbox: Outbox
    ) -> None:
        """The random delay separates the frame from the handshake and from other sites' frames."""
        initial_byte_count, seconds = self.bytes_sent, self._settings.warm_up_delay_seconds
        await asyncio.sleep(seconds * (0.25 + 0.75 * random.random()))
        is_cold = self.bytes_sent < initial_byte_count + len(WARM_UP_FRAME)
        tcp_socket = websocket.get_extra_info("socket")
        with contextlib.suppress(*SOCKET_ERRORS):
            if is_cold and tcp_socket and needs_warm_up(tcp_socket):
                outbox.put_payload(WARM_UP_FRAME)
        await asyncio.Event().wait()

    async def _ping_during_downloads(
        self, websocket: aiohttp.ClientWebSocketResponse, outbox: Outbox
    ) -> None:
        """Keep the replica's heartbeat from expiring while its ping waits behind a long message.

        The arriving bytes postpone this connection's own keepalive.
        """
        while True:
            frame_count = self._received_frame_count
            await asyncio.sleep(self._settings.keepalive_seconds / 4)
            if self._received_frame_count == frame_count and _is_receiving(websocket):
                outbox.put_payload(b"")

    async def _receive_payloads(self, websocket: aiohttp.ClientWebSocketResponse) -> None:
        while True:
            message = await self._receive_frame(websocket)
            self._received_frame_count += 1
            if message.type is aiohttp.WSMsgType.BINARY:
                self.bytes_received += len(message.data)
                if message.data != WARM_UP_FRAME:
                    self._listener.handle_payload(self._replica, message.data)
            elif message.type is aiohttp.WSMsgType.PING:
                await websocket.pong(message.data)
            elif message.type is not aiohttp.WSMsgType.PONG:
                break
        if message.type is aiohttp.WSMsgType.CLOSE and message.data == DISPLACED_CLOSE_CODE:
            self._listener.handle_displacement(self._replica)
            raise DisplacedError
        if message.type is aiohttp.WSMsgType.TEXT:
            raise ConnectionDroppedError("the replica sent a text message; expected binary")
        reason = websocket.exception() or (
            message.data if isinstance(message.data, Exception) else ""
        )
        detail = str(reason or message.extra or f"close code {websocket.close_code}")
        raise ConnectionDroppedError(f"the connection was closed ({detail!r})")

    async def _receive_frame(self, websocket: aiohttp.ClientWebSocketResponse) -> aiohttp.WSMessage:
        try:
            async with asyncio.timeout(None) as self._pong_timeout:
                return await websocket.receive()
        except TimeoutError as error:
            seconds = self._settings.stall_timeout_seconds
            raise ConnectionDroppedError(f"no answer to a ping within {seconds:g} s") from error
        finally:
            self._pong_timeout = None

    async def _send_payloads(
        self, websocket: aiohttp.ClientWebSocketResponse, outbox: Outbox
    ) -> None:
        next_ping_offset = self.bytes_sent + PING_INTERVAL_BYTES
        while True:
            payload = await outbox.get_payload()
            if payload:
                await websocket.send_bytes(payload)
                self.bytes_sent += len(payload)
            if not payload or self.bytes_sent >= next_ping_offset:
                next_ping_offset = self.bytes_sent + PING_INTERVAL_BYTES
                is_unsolicited = not (payload or self._requires_pong or _is_receiving(websocket))
                await websocket.ping(UNSOLICITED_PING if is_unsolicited else b"")


def _is_receiving(websocket: aiohttp.ClientWebSocketResponse) -> bool:
    """Without Linux's statistics, a long download cannot be ruled out."""
    with contextlib.suppress(*SOCKET_ERRORS):
        if sys.platform == "linux" and (tcp_socket := websocket.get_extra_info("socket")):
            return get_silent_seconds(tcp_socket) < RECEIVING_SECONDS
    return True
