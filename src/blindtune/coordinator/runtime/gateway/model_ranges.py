"""Serves ranges of shared models to the sites. See `protocol.model_transfer`."""

import asyncio
import logging
from pathlib import Path

from aiohttp import WSMsgType, web

from blindtune.coordinator.runtime.gateway.rate_limit import MeteredProtocol
from blindtune.coordinator.runtime.gateway.site_limits import SiteLimits
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.model_transfer import MAX_RANGE_BYTES, decode_range_request
from blindtune.protocol.version import SUBPROTOCOL
from blindtune.store.model_directory import read_model_range
from blindtune.tcp import configure_connection

logger = logging.getLogger(__name__)

# A further connection of a site displaces its oldest one. Each buffers one read.
MAX_CONNECTIONS_PER_SITE = 4
_READ_AHEAD_BYTES = 2 * MAX_RANGE_BYTES
_MAX_REQUEST_BYTES = 256
_IDLE_TIMEOUT_SECONDS = 300.0


class RangeServer:
    def __init__(self, models_directory: Path) -> None:
        self._models_directory = models_directory
        self._transports: dict[str, list[asyncio.Transport]] = {}

    def abort_connections(self) -> None:
        for transports in self._transports.values():
            for transport in transports:
                transport.abort()

    async def serve_connection(
        self, request: web.Request, transport: asyncio.Transport, site_name: str, limits: SiteLimits
    ) -> web.StreamResponse:
        configure_connection(transport.get_extra_info("socket"))
        transport.set_protocol(MeteredProtocol(request.protocol, transport, limits.received_bytes))
        websocket = web.WebSocketResponse(
            protocols=[SUBPROTOCOL],
            receive_timeout=_IDLE_TIMEOUT_SECONDS,
            compress=False,
            max_msg_size=_MAX_REQUEST_BYTES,
        )
        (transports := self._transports.setdefault(site_name, [])).append(transport)
        for displaced in transports[:-MAX_CONNECTIONS_PER_SITE]:
            displaced.abort()
        try:
            await websocket.prepare(request)
            await self._answer_requests(websocket, limits)
        except RemoteProtocolError as error:
            logger.warning("closed a download of site %r: %s", site_name, error)
        except (ConnectionError, TimeoutError):
            logger.debug("a download of site %r was interrupted", site_name)
        finally:
            transports.remove(transport)
            transport.abort()
        return websocket if websocket.prepared else web.Response()

    async def _answer_requests(self, websocket: web.WebSocketResponse, limits: SiteLimits) -> None:
        """A slow site's ranges are a few KiB, and a thread for each would limit the rate."""
        digest, start, data = "", 0, b""
        async for frame in websocket:
            if frame.type != WSMsgType.BINARY:
                raise RemoteProtocolError(f"expected a binary frame, got {frame.type.name}")
            limits.range_requests.take_tokens(1)
            request = decode_range_request(frame.data)
            offset, length = request.offset, request.length
            if request.digest != digest or not start <= offset <= start + len(data) - length:
                digest, start = request.digest, offset
                arguments = self._models_directory, digest, start, _READ_AHEAD_BYTES
                data = await asyncio.to_thread(read_model_range, *arguments)
            await websocket.send_bytes(data[offset - start : offset - start + length])
