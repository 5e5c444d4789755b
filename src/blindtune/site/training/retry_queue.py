"""Background work per study, which is repeated until it succeeds."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from blindtune.backoff import increase_delay
from blindtune.site.training.training import StudyId

MIN_RETRY_SECONDS = 5.0
MAX_RETRY_SECONDS = 3600.0


@dataclass
class _Attempts:
    due_time: float = 0.0
    interval_seconds: float = 0.0
    failure_count: int = 0

    def record_failure(self) -> None:
        self.interval_seconds = increase_delay(
            self.interval_seconds, MIN_RETRY_SECONDS, MAX_RETRY_SECONDS
        )
        self.due_time = time.monotonic() + self.interval_seconds
        self.failure_count += 1


class RetryQueue:
    """Handles one study at a time, the latest request first, and retries with growing intervals."""

    def __init__(self) -> None:
        self._requests: dict[StudyId, _Attempts] = {}
        self._has_request = asyncio.Event()

    def add_request(self, study_id: StudyId) -> None:
        self._requests.pop(study_id, None)
        self._requests[study_id] = _Attempts()
        self._has_request.set()

    def is_busy(self) -> bool:
        """Return whether any request's first attempt or first retry has yet to end."""
        return any(attempts.failure_count < 2 for attempts in self._requests.values())

    async def serve_requests(self, handle: Callable[[StudyId, bool], Awaitable[bool]]) -> None:
        """`handle` gets the study and whether this is a retry, and returns whether it succeeded."""
        while True:
            self._has_request.clear()
            if not self._requests:
                await self._has_request.wait()
                continue
            study_id, attempts = min(
                reversed(self._requests.items()), key=lambda item: item[1].due_time
            )
            if (seconds := attempts.due_time - time.monotonic()) > 0:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(seconds):
                        await self._has_request.wait()
                continue
            has_succeeded = False
            try:
                has_succeeded = await handle(study_id, attempts.failure_count > 0)
            finally:  # A study that raises an error must not precede the others again.
                if not has_succeeded:
                    attempts.record_failure()
            if has_succeeded and self._requests[study_id] is attempts:
                del self._requests[study_id]
