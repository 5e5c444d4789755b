"""Flow control of the requests to one replica, so that they build no queue on a slow link.

Raft and the status checks share that link, and have timeouts that are shorter than its queue.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable

MIN_WINDOW_BYTES = 32 * 2**10
# A window is what the link has lately carried in this time.
TARGET_DELAY_SECONDS = 0.1


class SendWindow:
    """After each window of bytes, awaits a round trip on the same connection.

    `await_round_trip` returns once the earlier bytes have arrived, or after its own timeout.
    """

    def __init__(
        self,
        await_round_trip: Callable[[], Awaitable[object]],
        get_time: Callable[[], float] = time.monotonic,
    ) -> None:
        self._await_round_trip, self._get_time = await_round_trip, get_time
        self._lock = asyncio.Lock()
        self._window_bytes = self._free_bytes = MIN_WINDOW_BYTES
        self._start_time = get_time()

    async def iterate_chunks(self, data: bytes) -> AsyncIterator[bytes]:
        """Yield at least one chunk. Concurrent requests alternate, so none awaits a whole one."""
        for offset in range(0, len(data) or 1, MIN_WINDOW_BYTES):
            chunk = data[offset : offset + MIN_WINDOW_BYTES]
            async with self._lock:
                if len(chunk) > self._free_bytes:
                    await self._open_next_window()
                self._free_bytes -= len(chunk)
            yield chunk

    async def _open_next_window(self) -> None:
        await self._await_round_trip()
        now = self._get_time()
        factor = TARGET_DELAY_SECONDS / max(now - self._start_time, TARGET_DELAY_SECONDS / 2)
        self._window_bytes = max(int(factor * self._window_bytes), MIN_WINDOW_BYTES)
        self._free_bytes, self._start_time = self._window_bytes, now
