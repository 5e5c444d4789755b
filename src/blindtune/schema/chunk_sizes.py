"""Sizes the chunks of a transfer that sends one chunk per round trip."""

import math

_MIN_BYTES, _INITIAL_BYTES = 2 * 2**10, 16 * 2**10


class ChunkSizer:
    """Adapts `size_bytes`, so that a chunk adds about `target_seconds` to the lowest round trip."""

    def __init__(self, target_seconds: float, max_bytes: int) -> None:
        self._target_seconds, self._max_bytes = target_seconds, max_bytes
        self._lowest_seconds = math.inf
        self.size_bytes = _INITIAL_BYTES

    def record_chunk(self, length: int, round_trip_seconds: float) -> None:
        """A shorter chunk than `size_bytes` shows nothing about the link's rate."""
        if self.size_bytes == _MIN_BYTES:  # Then the delay is a busy peer's, and not the link's.
            self._lowest_seconds = round_trip_seconds
        self._lowest_seconds = min(self._lowest_seconds, round_trip_seconds)
        if length >= self.size_bytes:
            added_seconds = max(round_trip_seconds - self._lowest_seconds, self._target_seconds / 2)
            size_bytes = int(self.size_bytes * self._target_seconds / added_seconds)
            self.size_bytes = min(max(size_bytes, _MIN_BYTES), self._max_bytes)

    def record_failure(self) -> None:
        self.size_bytes = max(self.size_bytes // 4, _MIN_BYTES)
