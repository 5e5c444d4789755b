"""The settings of a replica's HTTP servers, which share an event loop with its rounds."""

import asyncio
import socket
import ssl
from collections.abc import Callable, Iterable

from aiohttp import hdrs, web
from aiohttp.typedefs import Middleware

from blindtune.schema.api import MAX_REQUEST_BYTES

# Closing at once would reset a client that is still sending, before it has read the response.
_LINGERING_SECONDS = 2.0
_SLICE_BYTES = 2048
# A client that is this far ahead of the parser is sending a body that will be refused.
_MAX_BACKLOG_BYTES = 4 * MAX_REQUEST_BYTES


def create_application(middlewares: Iterable[Middleware] = ()) -> web.Application:
    """Return an application that never inflates a body, and parses none after its response."""
    application = web.Application(
        middlewares=middlewares,
        client_max_size=MAX_REQUEST_BYTES,
        handler_args={"auto_decompress": False, "lingering_time": _LINGERING_SECONDS},
    )
    application.on_response_prepare.append(_discard_unread_body)
    return application


async def _discard_unread_body(request: web.Request, response: web.StreamResponse) -> None:
    if request.can_read_body:
        response.headers[hdrs.CONNECTION] = "close"
        request.protocol.close()  # It drops further input unparsed, and still sends the response.


async def start_server(
    runner: web.AppRunner, listener: socket.socket, ssl_context: ssl.SSLContext, backlog: int = 128
) -> asyncio.Server:
    """Serve a runner that has been set up. The caller closes the result before its cleanup."""
    create_handler = runner.server
    assert create_handler is not None
    return await asyncio.get_running_loop().create_server(
        lambda: SlicedProtocol(create_handler()), sock=listener, ssl=ssl_context, backlog=backlog
    )


class SlicedProtocol(asyncio.Protocol):
    """Gives `protocol` one slice of a connection's input per iteration of the event loop.

    A single read can hold 100,000 chunks, which aiohttp would parse before it checks the token.
    """

    def __init__(
        self, protocol: asyncio.Protocol, on_close: Callable[[], None] = lambda: None
    ) -> None:
        self._on_close = on_close
        self._protocol, self._backlog, self._is_full = protocol, bytearray(), False
        self._next_slice: asyncio.Handle | None = None

    def data_received(self, data: bytes) -> None:
        self._is_full |= len(self._backlog) > _MAX_BACKLOG_BYTES
        if not self._is_full:
            self._backlog += data
            if self._next_slice is None:
                self._deliver_slice()

    def _deliver_slice(self) -> None:
        self._next_slice = None
        if data := bytes(self._backlog[:_SLICE_BYTES]):
            del self._backlog[:_SLICE_BYTES]
            self._next_slice = asyncio.get_running_loop().call_soon(self._deliver_slice)
            self._protocol.data_received(data)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._protocol.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._backlog.clear()
        self._on_close()
        self._protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()
