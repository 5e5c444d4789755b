"""Lets concurrent requests share one call, without giving any of them an older answer."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

T = TypeVar("T")


class CallCoalescer(Generic[T]):
    """Runs one call per key at a time. All callers that arrive meanwhile share the next one.

    A caller never joins a call that has started, so its answer reflects all that preceded it.
    """

    def __init__(self) -> None:
        self._latest_tasks: dict[Hashable, asyncio.Task[T]] = {}
        self._unstarted_keys: set[Hashable] = set()

    async def share_call(self, key: Hashable, function: Callable[[], Awaitable[T]]) -> T:
        """Return the result, or raise the error, of `function` or of an equal caller's."""
        if key not in self._unstarted_keys:
            self._unstarted_keys.add(key)
            task = asyncio.create_task(self._run_call(key, function, self._latest_tasks.get(key)))
            task.add_done_callback(lambda _: self._remove_task(key, task))
            self._latest_tasks[key] = task
        return await asyncio.shield(self._latest_tasks[key])

    async def _run_call(
        self, key: Hashable, function: Callable[[], Awaitable[T]], previous: asyncio.Task[T] | None
    ) -> T:
        try:
            if previous:
                await asyncio.wait([previous])
        finally:
            self._unstarted_keys.remove(key)
        del previous  # Otherwise a busy key would keep a chain of all its results.
        return await function()

    def _remove_task(self, key: Hashable, task: asyncio.Task[T]) -> None:
        if not task.cancelled():
            task.exception()  # All callers can have left.
        if self._latest_tasks[key] is task:
            del self._latest_tasks[key]
