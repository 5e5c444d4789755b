"""The back end's background tasks. An unexpected error ends none of them for good."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable

from blindtune.backoff import increase_delay

logger = logging.getLogger(__name__)

MIN_RESTART_SECONDS = 5.0
MAX_RESTART_SECONDS = 300.0


class WorkerGroup:
    """Calls each worker's function again after an error, with growing delays."""

    def __init__(self, raise_alarm: Callable[[str], None]) -> None:
        self._raise_alarm = raise_alarm
        self._tasks: list[asyncio.Task[None]] = []

    def start_worker(self, function: Callable[[], Awaitable[None]]) -> asyncio.Task[None]:
        """Return a task that ends once `function` has returned."""
        self._tasks.append(asyncio.create_task(self._run_worker(function)))
        return self._tasks[-1]

    async def stop_workers(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _run_worker(self, function: Callable[[], Awaitable[None]]) -> None:
        delay_seconds, task = 0.0, asyncio.current_task()
        while True:
            start_time = time.monotonic()
            try:
                return await function()
            except Exception as error:
                logger.exception("a training worker has stopped")
                if task and task.cancelling():  # The error has replaced a CancelledError.
                    return
                self._raise_alarm(
                    f"a training worker has stopped with {type(error).__name__}, and is restarted"
                )
            if time.monotonic() - start_time > MAX_RESTART_SECONDS:
                delay_seconds = 0.0
            delay_seconds = increase_delay(delay_seconds, MIN_RESTART_SECONDS, MAX_RESTART_SECONDS)
            await asyncio.sleep(delay_seconds)
