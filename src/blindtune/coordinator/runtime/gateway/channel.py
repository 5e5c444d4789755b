"""The batched, ordered channel between the gateway's hub and one of its workers."""

import asyncio
import contextlib
import socket
from collections import deque
from typing import Any, Generic, TypeAlias, TypeVar

import msgspec
import numpy as np

from blindtune.coordinator.runtime.gateway.probe import ProbeState
from blindtune.coordinator.runtime.gateway.silence import Silence
from blindtune.protocol.messages import SiteMessage
from blindtune.protocol.round_submissions import VerifiedSubmit

Incoming = TypeVar("Incoming")
Outgoing = TypeVar("Outgoing")

_HEADER_SIZE = 8
# A round's shares for 1,000 sites are 48 MB. In one batch, page faults would dominate the copies.
_MAX_BATCH_ITEMS = 64
_BUFFER_BYTES = 4 * 2**20
_MAX_QUEUE_BYTES = 128 * 2**20
_MIN_BATCH_SECONDS, _MAX_BATCH_SECONDS, _BATCH_SECONDS_PER_SITE = 0.008, 0.05, 0.0001


def compute_batch_seconds(site_count: int) -> float:
    """Return the least time between a worker's batches, and between the leader's steps.

    Waking the leader costs more than a small message does, and a large roster is never silent.
    """
    return min(max(site_count * _BATCH_SECONDS_PER_SITE, _MIN_BATCH_SECONDS), _MAX_BATCH_SECONDS)


class _Item(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    """Connection ids are unique within one worker."""


class Connected(_Item, frozen=True):
    """An authenticated site has opened a connection."""

    connection_id: int
    site_index: int
    has_other_roster: bool = False
    redundant_index: int | None = None


class LivenessChanged(_Item, frozen=True):
    """A site has failed to answer a ping in time, or has sent a frame since."""

    connection_id: int
    is_responsive: bool


class ProbeStateChanged(_Item, frozen=True):
    connection_id: int
    state: ProbeState


class SilenceChanged(_Item, frozen=True):
    """Concerns all sites of the worker."""

    silence: Silence


class Received(_Item, frozen=True):
    """A valid message from a site, within its limits. The time is `time.monotonic()`."""

    connection_id: int
    message: SiteMessage | VerifiedSubmit
    arrival_time: float


class Disconnected(_Item, frozen=True):
    """A connection has ended."""

    connection_id: int


class Send(_Item, frozen=True):
    """Queues one frame on each of these connections."""

    connection_ids: list[int]
    frame: bytes


class ExpectSubmissions(_Item, frozen=True):
    """Lets the worker verify the signatures of a round's submissions."""

    round_id: int
    plan_digest: bytes


class Abort(_Item, frozen=True):
    """Closes a connection at once."""

    connection_id: int


class Close(_Item, frozen=True):
    """Closes a connection with a WebSocket close frame."""

    connection_id: int
    code: int
    reason: str


class Barrier(_Item, frozen=True):
    """A worker returns it to the hub, behind every frame that it has received."""

    sequence_number: int


WorkerEvent: TypeAlias = (
    Connected
    | Received
    | LivenessChanged
    | ProbeStateChanged
    | SilenceChanged
    | Disconnected
    | Barrier
)
HubRequest: TypeAlias = Send | ExpectSubmissions | Abort | Close | Barrier


def _decode_array(annotation: Any, data: bytes) -> object:
    """Arrays travel uncompressed, in the element type of their annotation."""
    return np.frombuffer(data, annotation.__args__[1].__args__[0])


class Channel(Generic[Incoming, Outgoing]):
    """Items that are sent in one iteration of the event loop travel in batches.

    Batches are decoded in the buffer that the kernel fills. `asyncio` streams copy them twice.
    """

    def __init__(self, stream_socket: socket.socket, incoming_type: Any) -> None:
        stream_socket.setblocking(False)
        stream_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
        self._socket = stream_socket
        self._loop = asyncio.get_running_loop()
        self._decoder = msgspec.msgpack.Decoder(list[incoming_type], dec_hook=_decode_array)
        self._buffer = memoryview(bytearray(_BUFFER_BYTES))
        self._start = self._end = 0
        self._queue: deque[tuple[Outgoing, int]] = deque()
        self._queued_bytes = 0
        self._has_items, self._has_capacity = asyncio.Event(), asyncio.Event()
        self._has_capacity.set()
        self._is_due = asyncio.Event()

    def send_item(self, item: Outgoing, byte_count: int = 0) -> None:
        """Queue an item for `write_batches`. `byte_count` counts towards the capacity."""
        self._queue.append((item, byte_count))
        self._queued_bytes += byte_count
        self._has_items.set()
        if isinstance(item, Barrier) or self._queued_bytes > _BUFFER_BYTES:
            self._is_due.set()
        if self._queued_bytes > _MAX_QUEUE_BYTES:
            self._has_capacity.clear()

    async def write_batches(self, interval_seconds: float = 0.0) -> None:
        """Send the queued items, until cancelled or until the other end has closed.

        After each write, items wait for `interval_seconds` or for a `Barrier`.
        """
        encoder, buffer = msgspec.msgpack.Encoder(enc_hook=np.ndarray.tobytes), bytearray()
        with contextlib.suppress(ConnectionError):
            while await self._has_items.wait():
                while item_count := min(len(self._queue), _MAX_BATCH_ITEMS):
                    batch = [self._queue.popleft() for _ in range(item_count)]
                    self._queued_bytes -= sum(byte_count for _, byte_count in batch)
                    encoder.encode_into([item for item, _ in batch], buffer, _HEADER_SIZE)
                    buffer[:_HEADER_SIZE] = len(buffer).to_bytes(_HEADER_SIZE)
                    await self._loop.sock_sendall(self._socket, buffer)
                self._has_items.clear()
                self._has_capacity.set()
                if interval_seconds:
                    self._is_due.clear()
                    timer = self._loop.call_later(interval_seconds, self._is_due.set)
                    await self._is_due.wait()
                    timer.cancel()

    async def wait_for_capacity(self) -> None:
        """Wait while the other end is far behind."""
        await self._has_capacity.wait()

    async def receive_items(self) -> list[Incoming]:
        """Return the items of all complete batches, or none once the other end has closed."""
        items: list[Incoming] = []
        while not items and await self._fill_buffer():
            while self._start + (size := self._get_batch_size()) <= self._end:
                batch = self._buffer[self._start + _HEADER_SIZE : self._start + size]
                items += self._decoder.decode(batch)
                self._start += size
        return items

    def _get_batch_size(self) -> int:
        """Return the size of the next batch with its header, as far as it is known."""
        if self._end - self._start < _HEADER_SIZE:
            return _HEADER_SIZE
        return int.from_bytes(self._buffer[self._start : self._start + _HEADER_SIZE])

    async def _fill_buffer(self) -> bool:
        unread, size = self._buffer[self._start : self._end], self._get_batch_size()
        if not unread or self._start + size > len(self._buffer):
            if size > len(self._buffer):
                self._buffer = memoryview(bytearray(size))
            self._buffer[: len(unread)] = unread
            self._start, self._end = 0, len(unread)
        try:
            byte_count = await self._loop.sock_recv_into(self._socket, self._buffer[self._end :])
        except ConnectionError:
            return False
        self._end += byte_count
        return byte_count > 0
