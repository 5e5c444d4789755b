"""Waiting for conditions on state that one event loop owns."""

import asyncio
from collections.abc import Callable

from blindtune.store.interface import StorageError


class ChangeSignal:
    """Wakes waiters when the store's state changes, and delivers its fatal error to them."""

    def __init__(self) -> None:
        self._event = asyncio.Event()
        self._error: StorageError | None = None

    def notify_waiters(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    def set_error(self, error: StorageError) -> None:
        """Make all current and future waiters raise. The first error is kept."""
        self._error = self._error or error
        self.notify_waiters()

    def raise_if_failed(self) -> None:
        if self._error is not None:
            raise type(self._error)(str(self._error)) from self._error

    async def wait_until(
        self, predicate: Callable[[], object], timeout: float | None = None
    ) -> bool:
        """Return True once `predicate()` is true, or False after `timeout` seconds."""
        try:
            async with asyncio.timeout(timeout):
                self.raise_if_failed()
                while not predicate():
                    await self._event.wait()
                    self.raise_if_failed()
        except TimeoutError:
            return bool(predicate())
        return True
