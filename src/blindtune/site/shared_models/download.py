"""Downloads a model file so that a round's messages on the same link wait for at most a moment."""

import asyncio
import math
import ssl
from collections import deque
from pathlib import Path

import aiohttp

from blindtune.protocol.codec import encode_struct
from blindtune.protocol.model_transfer import MAX_RANGE_BYTES, MODELS_PATH, RangeRequest
from blindtune.protocol.version import SUBPROTOCOL
from blindtune.schema.shared_models import ModelReference
from blindtune.site.runtime.connection import CLOSE_TIMEOUT_SECONDS, ConnectionSettings, Endpoint
from blindtune.site.runtime.network_errors import ConnectionDroppedError

TARGET_DELAY_SECONDS = 0.05

_MIN_WINDOW_BYTES, _MAX_WINDOW_BYTES = 8 * 2**10, 16 * 2**20
_MIN_RANGE_BYTES = 2 * 2**10
# A range occupies the link for about this long.
_RANGE_SECONDS = 0.015
# The window's least growth per round trip, while the delay is below half of its target.
_IDLE_LINK_GAIN = 0.25
# The lowest of this many round trips counts, so that jitter is not taken for a queue.
_FILTER_LENGTH = 4
# The link's measured rate is forgotten over about this many round trips.
_RATE_MEMORY_ROUND_TRIPS = 8


class ModelMissingError(ConnectionDroppedError):
    """The replica has answered that it lacks the file."""


class DownloadWindow:
    """Limits the bytes in flight to those that add `TARGET_DELAY_SECONDS`, like LEDBAT (RFC 6817).

    Other traffic lengthens the link's queue, and so shrinks the window. A stalled process looks the
    same, so the window stays above the bytes that the link has recently carried without a queue.
    """

    def __init__(self) -> None:
        self.size_bytes = 2.0 * _MIN_WINDOW_BYTES
        self._base_seconds = math.inf
        self._carried_bytes = 0.0
        self._samples = deque[float](maxlen=_FILTER_LENGTH)

    def get_range_length(self) -> int:
        rate = self.size_bytes / (self._base_seconds + TARGET_DELAY_SECONDS)
        return min(max(int(rate * _RANGE_SECONDS), _MIN_RANGE_BYTES), MAX_RANGE_BYTES)

    def record_reply(self, length: int, round_trip_seconds: float, flight_bytes: int) -> None:
        """`flight_bytes` were outstanding after the request, and so have arrived since."""
        self._base_seconds = min(self._base_seconds, round_trip_seconds)
        self._samples.append(round_trip_seconds)
        delay_seconds = min(self._samples) - self._base_seconds
        # At the measured rate, this relative change gives the target delay.
        gain = (TARGET_DELAY_SECONDS - delay_seconds) / max(min(self._samples), 1e-6)
        if delay_seconds < TARGET_DELAY_SECONDS / 2:
            gain = max(gain, _IDLE_LINK_GAIN)
        self._carried_bytes = max(
            self._carried_bytes * (1 - length / (_RATE_MEMORY_ROUND_TRIPS * self.size_bytes)),
            flight_bytes * self._base_seconds / max(round_trip_seconds, 1e-6),
        )
        size_bytes = max(self.size_bytes + min(gain, 1) * length, self._carried_bytes)
        self.size_bytes = min(max(size_bytes, _MIN_WINDOW_BYTES), _MAX_WINDOW_BYTES)


async def download_model(
    model: ModelReference,
    path: Path,
    endpoint: Endpoint,
    ssl_context: ssl.SSLContext,
    settings: ConnectionSettings,
) -> None:
    """Append the bytes that `path` lacks. Raises OSError or an error of aiohttp."""
    async with (
        settings.create_session() as session,
        session.ws_connect(
            endpoint.url.with_path(MODELS_PATH),
            ssl=ssl_context,
            server_hostname=endpoint.server_name,
            timeout=aiohttp.ClientWSTimeout(settings.stall_timeout_seconds, CLOSE_TIMEOUT_SECONDS),
            max_msg_size=MAX_RANGE_BYTES + 1,
            protocols=[SUBPROTOCOL],
            **settings.get_proxy_options(),
        ) as websocket,
    ):
        await _append_ranges(model, path, websocket)


async def _append_ranges(
    model: ModelReference, path: Path, websocket: aiohttp.ClientWebSocketResponse
) -> None:
    window, get_time = DownloadWindow(), asyncio.get_running_loop().time
    requests = deque[tuple[int, float, int]]()
    with path.open("ab") as file:
        received_bytes = requested_bytes = file.tell()
        while received_bytes < model.size:
            while requested_bytes < min(model.size, received_bytes + window.size_bytes):
                length = min(window.get_range_length(), model.size - requested_bytes)
                request = RangeRequest(model.digest, requested_bytes, length)
                requests.append((length, get_time(), requested_bytes + length - received_bytes))
                await websocket.send_bytes(encode_struct(request))
                requested_bytes += length
            message = await websocket.receive()
            length, request_time, flight_bytes = requests.popleft()
            if message.type is not aiohttp.WSMsgType.BINARY:
                raise ConnectionDroppedError("the connection was closed")
            if len(message.data) != length:
                raise ModelMissingError("the replica lacks the file")
            window.record_reply(length, get_time() - request_time, flight_bytes)
            received_bytes += file.write(message.data)
