"""Per-site rate limits of the gateway."""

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
