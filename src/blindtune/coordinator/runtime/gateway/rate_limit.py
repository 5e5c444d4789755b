"""Per-site rate limits of the gateway."""

import asyncio

from blindtune.coordinator.api.token_bucket import TokenBucket
from blindtune.protocol.codec import RemoteProtocolError


class SiteBucket(TokenBucket):
    """A limit on `description` that a site must not exceed."""

    def __init__(self, description: str, rate: float, capacity: float) -> None:
        super().__init__(rate, capacity)
        self._description = description

    def take_tokens(self, count: int) -> None:
        """Raise `RemoteProtocolError` if `count` is over the limit."""
        if self.request_tokens(count):
            raise RemoteProtocolError(f"more than {self._rate:g} {self._description} per second")


class MeteredProtocol(asyncio.Protocol):
    """Charges each received byte before `protocol` parses it, whether or not it ends a message.

    Attributes:
        error: Why it has aborted the transport.
    """

    def __init__(
        self, protocol: asyncio.Protocol, transport: asyncio.Transport, bucket: SiteBucket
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
