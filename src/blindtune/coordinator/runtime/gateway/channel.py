"""The batched, ordered channel between the gateway's hub and one of its workers."""

import asyncio
import socket
from typing import Any, Generic, TypeAlias, TypeVar

import msgspec

Incoming = TypeVar("Incoming")
Outgoing = TypeVar("Outgoing")

_HEADER_SIZE = 8
# A round's shares for 1,000 sites are 48 MB. In one batch, page faults would dominate the copies.
_MAX_BATCH_ITEMS = 64
_READ_BUFFER_BYTES = 4 * 2**20


class _Item(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    """Connection ids are unique within one worker."""


class Connected(_Item, frozen=True):
    """An authenticated site has opened a connection. `site_time` is the Unix time of its clock."""

    connection_id: int
    site_index: int
    site_time: float | None


class LivenessChanged(_Item, frozen=True):
    """A site has failed to answer a ping in time, or has sent a frame since."""

    connection_id: int
    is_responsive: bool


class Received(_Item, frozen=True):
    """A frame from a site, within the size and rate limits."""

    connection_id: int
    frame: bytes


class Disconnected(_Item, frozen=True):
    """A connection has ended."""

    connection_id: int


class Send(_Item, frozen=True):
    """Queues one frame on each of these connections."""

    connection_ids: list[int]
    frame: bytes


class Abort(_Item, frozen=True):
    """Closes a connection at once."""

    connection_id: int


class Close(_Item, frozen=True):
    """Closes a connection with a WebSocket close frame."""

    connection_id: int
    code: int
    reason: str


WorkerEvent: TypeAlias = Connected | Received | LivenessChanged | Disconnected
HubRequest: TypeAlias = Send | Abort | Close


class Channel(Generic[Incoming, Outgoing]):
    """Items that are sent in one iteration of the event loop travel in batches."""

    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, incoming_type: Any
    ) -> None:
        self._reader = reader
        self._writer = writer
        self._decoder = msgspec.msgpack.Decoder(list[incoming_type])
        self._batch: list[Outgoing] = []

    @classmethod
    async def open(
        cls, stream_socket: socket.socket, incoming_type: Any
    ) -> "Channel[Incoming, Outgoing]":
        streams = await asyncio.open_connection(sock=stream_socket, limit=_READ_BUFFER_BYTES)
        return cls(*streams, incoming_type)

    def send_item(self, item: Outgoing) -> None:
        """Queue an item for the next batch."""
        if not self._batch:
            asyncio.get_running_loop().call_soon(self._write_batch)
        self._batch.append(item)
        if len(self._batch) >= _MAX_BATCH_ITEMS:
            self._write_batch()

    def _write_batch(self) -> None:
        batch, self._batch = self._batch, []
        if batch and not self._writer.is_closing():
            payload = msgspec.msgpack.encode(batch)
            self._writer.writelines([len(payload).to_bytes(_HEADER_SIZE), payload])

    async def wait_for_capacity(self) -> None:
        """Wait while the other end is behind."""
        await self._writer.drain()

    async def receive_batch(self) -> list[Incoming] | None:
        """Return the next batch, or None once the other end has closed."""
        try:
            size = int.from_bytes(await self._reader.readexactly(_HEADER_SIZE))
            batch: list[Incoming] = self._decoder.decode(await self._reader.readexactly(size))
        except (asyncio.IncompleteReadError, ConnectionError):
            return None
        return batch

    def close(self) -> None:
        """Close the channel. The other end then stops."""
        self._writer.transport.abort()
