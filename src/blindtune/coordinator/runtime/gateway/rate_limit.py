"""Per-site rate limits of the gateway."""

import asyncio
import time

from blindtune.protocol.codec import RemoteProtocolError


class TokenBucket:
    """Allows `rate` units of `description` per second, and bursts of `capacity`."""

    def __init__(self, description: str, rate: float, capacity: float) -> None:
        self._description = description
        self._rate, self._capacity = rate, capacity
        self._tokens, self._time = capacity, time.monotonic()

    def take_tokens(self, count: int) -> None:
        """Raise `RemoteProtocolError` if `count` is over the limit."""
        now = time.monotonic()
        self._tokens = min(self._capacity, self._tokens + (now - self._time) * self._rate)
        self._time = now
        if count > self._tokens:
            raise RemoteProtocolError(f"more than {self._rate:g} {self._description} per second")
        self._tokens -= count


class MeteredProtocol(asyncio.Protocol):
    """Charges each received byte before `protocol` parses it, whether or not it ends a message.

    Attributes:
        error: Why it has aborted the transport.
    """

    def __init__(
        self, protocol: asyncio.Protocol, transport: asyncio.Transport, bucket: TokenBucket
    ) -> None:
        self._protocol, self._transport, self._bucket = protocol, transport, bucket
        self.error: RemoteProtocolError | None = None

    def data_received(self, data: bytes) -> None:
        try:
            self._bucket.take_tokens(len(data))
        except RemoteProtocolError as error:
            self.error = error
            self._transport.abort()
        if not self.error:
            self._protocol.data_received(data)

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()
