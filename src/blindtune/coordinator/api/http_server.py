"""The settings of a replica's HTTP servers, which share an event loop with its rounds."""

from collections.abc import Iterable

from aiohttp import hdrs, web
from aiohttp.typedefs import Middleware

from blindtune.schema.api import MAX_REQUEST_BYTES

# Closing at once would reset a client that is still sending, before it has read the response.
_LINGERING_SECONDS = 2.0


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
