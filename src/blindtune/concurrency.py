"""Structured concurrency without exception groups."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

T = TypeVar("T")


async def run_until_first_exit(*coroutines: Coroutine[Any, Any, Any]) -> None:
    """Run until one coroutine ends, cancel the others, and raise that one's exception."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for task in done:
        task.result()


async def run_thread_to_completion(function: Callable[..., T], *arguments: Any) -> T:
    """Call `function` in a thread. A cancellation cannot stop it, and so waits for its end."""
    future = asyncio.get_running_loop().run_in_executor(None, function, *arguments)
    try:
        return await asyncio.shield(future)
    finally:
        while not future.done():
            with contextlib.suppress(asyncio.CancelledError):  # The first one is raised afterwards.
                await asyncio.wait([future])
