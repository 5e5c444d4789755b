"""A mock replica and mock middleboxes. All of them listen on and forward to 127.0.0.1 only."""

import asyncio
import contextlib
import socket
import ssl
import struct
import time

from aiohttp import WSMsgType, web

from blindtune.protocol.version import SUBPROTOCOL

LOOPBACK = "127.0.0.1"


class MockReplica:
    """Accepts WebSockets over mutual TLS, and records their binary messages."""

    def __init__(self, ssl_context):
        self.ssl_context = ssl_context
        self.sockets = []
        self.payloads = []
        self.protocols = [SUBPROTOCOL]
        self.error_statuses = []
        self.response_headers = {}
        self.on_payload = lambda payload: None
        self.heartbeat_seconds = None

    async def __aenter__(self):
        application = web.Application()
        application.router.add_get("/site", self.handle_request)
        self.runner = web.AppRunner(application, shutdown_timeout=0.01)
        await self.runner.setup()
        await web.TCPSite(self.runner, LOOPBACK, 0, ssl_context=self.ssl_context).start()
        self.port = self.runner.addresses[0][1]
        return self

    async def __aexit__(self, *_):
        await self.runner.cleanup()

    async def handle_request(self, request):
        if self.error_statuses:
            return web.Response(status=self.error_statuses.pop(0), headers=self.response_headers)
        websocket = web.WebSocketResponse(
            protocols=self.protocols, heartbeat=self.heartbeat_seconds
        )
        await websocket.prepare(request)
        self.sockets.append(websocket)
        async for message in websocket:
            if message.type is WSMsgType.BINARY:
                self.on_payload(message.data)
                self.payloads.append(message.data)
        return websocket


class MockLink:
    """A TCP forwarder with faults. Unless named otherwise, the limits apply to the site's data.

    Attributes:
        idle_timeout_seconds: Like a firewall, silently drop a connection after this much silence.
        reset_after_bytes: Reset the connection once this many more bytes have passed.
    """

    def __init__(self, target_port):
        self.target_port = target_port
        self.idle_timeout_seconds = float("inf")
        self.bytes_per_second = float("inf")
        self.downlink_bytes_per_second = float("inf")
        self.reset_after_bytes = float("inf")
        self.is_reading = asyncio.Event()
        self.is_reading.set()
        self.last_activity = {}
        self.dropped_connections = set()
        self.tasks = []

    async def __aenter__(self):
        self.server = await asyncio.start_server(self.handle_connection, LOOPBACK, 0)
        self.port = self.server.sockets[0].getsockname()[1]
        return self

    async def __aexit__(self, *_):
        self.server.close()
        for task in self.tasks:
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)

    def drop_silently(self):
        self.dropped_connections |= set(self.last_activity)

    def reset_connections(self):
        for writer in self.last_activity:
            if not writer.is_closing():
                linger = struct.pack("ii", 1, 0)
                writer.get_extra_info("socket").setsockopt(
                    socket.SOL_SOCKET, socket.SO_LINGER, linger
                )
                writer.transport.abort()

    async def read_preamble(self, reader, writer):
        """Return the bytes to forward first, or None to refuse the connection."""
        return b""

    async def handle_connection(self, reader, writer):
        self.tasks.append(asyncio.current_task())
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            if (preamble := await self.read_preamble(reader, writer)) is None:
                return
            target_reader, target_writer = await asyncio.open_connection(LOOPBACK, self.target_port)
            with contextlib.closing(target_writer):
                target_writer.write(preamble)
                self.last_activity[writer] = time.monotonic()
                await asyncio.gather(
                    self.forward_bytes(writer, reader, target_writer),
                    self.forward_bytes(writer, target_reader, writer),
                )

    async def forward_bytes(self, connection, reader, writer):
        is_uplink = writer is not connection
        while await self.is_reading.wait() and (data := await reader.read(16384)):
            if time.monotonic() - self.last_activity[connection] > self.idle_timeout_seconds:
                self.dropped_connections.add(connection)
            if connection in self.dropped_connections:
                continue
            self.last_activity[connection] = time.monotonic()
            if is_uplink:
                await asyncio.sleep(len(data) / self.bytes_per_second)
                self.reset_after_bytes -= len(data)
                if self.reset_after_bytes < 0:
                    writer.write(data[: self.reset_after_bytes])
                    self.reset_after_bytes = float("inf")
                    self.reset_connections()
                    break
            else:
                await asyncio.sleep(len(data) / self.downlink_bytes_per_second)
            writer.write(data)
            await writer.drain()
        writer.close()


class MockConnectProxy(MockLink):
    """Answers CONNECT, and forwards to its one target whichever host the request names."""

    def __init__(self, target_port, authorization=""):
        super().__init__(target_port)
        self.authorization = authorization
        self.request_lines = []

    async def read_preamble(self, reader, writer):
        request = (await reader.readuntil(b"\r\n\r\n")).decode()
        self.request_lines.append(request.splitlines()[0])
        if self.authorization not in request:
            writer.write(b"HTTP/1.1 407 Proxy Authentication Required\r\nContent-Length: 0\r\n\r\n")
            return None
        writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
        return b""


class MockSniProxy(MockLink):
    """Forwards only the connections whose ClientHello names `server_name`."""

    def __init__(self, target_port, server_name):
        super().__init__(target_port)
        self.server_name = server_name

    async def read_preamble(self, reader, writer):
        header = await reader.readexactly(5)
        client_hello = header + await reader.readexactly(int.from_bytes(header[3:]))
        names = []
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.sni_callback = lambda _socket, name, _context: names.append(name)
        incoming = ssl.MemoryBIO()
        incoming.write(client_hello)
        with contextlib.suppress(ssl.SSLError):
            context.wrap_bio(incoming, ssl.MemoryBIO(), server_side=True).do_handshake()
        return client_hello if names == [self.server_name] else None
