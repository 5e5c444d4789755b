"""The rate limiter of the API and the gateway."""

import time


class TokenBucket:
    """Allows `rate` tokens per second, and bursts of `capacity`."""

    def __init__(self, rate: float, capacity: float) -> None:
        self._rate, self._capacity = rate, capacity
        self._tokens, self._time = capacity, time.monotonic()

    def request_tokens(self, count: int) -> float:
        """Take `count` tokens and return 0, or take none and return the seconds to wait."""
        now = time.monotonic()
        self._tokens = min(self._capacity, self._tokens + (now - self._time) * self._rate)
        self._time = now
        if count > self._tokens:
            return (count - self._tokens) / self._rate
        self._tokens -= count
        return 0.0
