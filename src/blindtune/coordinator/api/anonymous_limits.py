"""Bounds the API connections that have shown no valid token, which share the rounds' event loop.

An address over its rate waits, and a new connection displaces the oldest anonymous one. Refusing
either would lock out the users who share that address, as behind a load balancer.
"""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache

from aiohttp import web
from aiohttp.typedefs import Handler

from blindtune.coordinator.api.http_server import SlicedProtocol
from blindtune.coordinator.api.token_bucket import TokenBucket

MAX_CONNECTIONS, MAX_CONNECTIONS_PER_ADDRESS = 1024, 256
OPERATIONS_PER_SECOND, BURST_SIZE = 50.0, 300  # TLS handshakes and requests of one address.
IDLE_TIMEOUT_SECONDS = 30.0
_ACCEPT_RETRY_SECONDS = 0.1

logger = logging.getLogger(__name__)


class _AdmissionQueue:
    """Admits callers in order. One that is cancelled while it waits costs the others nothing."""

    def __init__(self) -> None:
        self._lock, self._bucket = asyncio.Lock(), TokenBucket(OPERATIONS_PER_SECOND, BURST_SIZE)

    async def wait_for_admission(self) -> None:
        async with self._lock:
            while delay_seconds := self._bucket.request_tokens(1):
                await asyncio.sleep(delay_seconds)


@dataclass
class _Connection:
    """`released` is set once it has closed or shown a token. `timeout` closes it before that."""

    address: str
    timeout: asyncio.Timeout
    released: asyncio.Event = field(default_factory=asyncio.Event)

    def set_timeout(self, seconds: float) -> None:
        if not self.timeout.expired():
            self.timeout.reschedule(asyncio.get_running_loop().time() + seconds)


class AnonymousLimiter:
    """Accepts the connections of an application that has `limit_request` as a middleware."""

    def __init__(self, has_valid_token: Callable[[web.Request], bool]) -> None:
        self._has_valid_token = has_valid_token
        self._connections: dict[asyncio.Protocol, _Connection] = {}
        self._get_queue = lru_cache(4 * MAX_CONNECTIONS)(lambda _address: _AdmissionQueue())

    @web.middleware
    async def limit_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if connection := self._connections.get(request.protocol):
            if self._has_valid_token(request):
                self._connections.pop(request.protocol).released.set()
            # A body would be parsed during the wait. Its response closes the connection instead.
            elif not request.can_read_body:
                connection.set_timeout(IDLE_TIMEOUT_SECONDS)
                await self._get_queue(connection.address).wait_for_admission()
        return await handler(request)

    async def accept_connections(
        self, runner: web.AppRunner, listener: socket.socket, ssl_context: ssl.SSLContext
    ) -> None:
        """Serve a runner that has been set up, until cancelled."""
        assert runner.server is not None
        listener.setblocking(False)
        tasks: set[asyncio.Task[None]] = set()
        try:
            while True:
                try:
                    accepted, (address, *_) = await asyncio.get_running_loop().sock_accept(listener)
                except OSError as error:
                    logger.warning("cannot accept an API connection: %s", error)
                    await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
                    continue
                coroutine = self._supervise_connection(
                    runner.server(), accepted, address, ssl_context
                )
                tasks.add(task := asyncio.create_task(coroutine))
                task.add_done_callback(tasks.discard)
                await asyncio.sleep(0)  # `sock_accept` need not yield.
        finally:
            for task in tasks:
                task.cancel()

    async def _supervise_connection(
        self,
        handler: asyncio.Protocol,
        accepted: socket.socket,
        address: str,
        ssl_context: ssl.SSLContext,
    ) -> None:
        self._evict_connection(address)
        # An OSError is a failed handshake or the timeout.
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            cleanup.callback(accepted.close)
            async with asyncio.timeout(IDLE_TIMEOUT_SECONDS) as timeout:
                connection = self._connections[handler] = _Connection(address, timeout)
                try:
                    await self._get_queue(address).wait_for_admission()
                    cleanup.pop_all()  # The transport takes over the socket.
                    transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                        lambda: SlicedProtocol(handler, on_close=connection.released.set),
                        accepted,
                        ssl=ssl_context,
                    )
                    cleanup.callback(transport.abort)
                    await connection.released.wait()
                    cleanup.pop_all()
                finally:
                    self._connections.pop(handler, None)

    def _evict_connection(self, address: str) -> None:
        """Close one connection if another one from `address` would exceed a limit."""
        counts = Counter(connection.address for connection in self._connections.values())
        if counts[address] < MAX_CONNECTIONS_PER_ADDRESS:
            if len(self._connections) < MAX_CONNECTIONS:
                return
            ((address, _),) = counts.most_common(1)
        oldest = next(key for key, item in self._connections.items() if item.address == address)
        self._connections.pop(oldest).set_timeout(0)
