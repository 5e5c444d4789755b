"""A child process that runs CPU-bound calls outside the replica's event loop."""

import asyncio
import contextlib
import logging
import multiprocessing
import multiprocessing.connection
import os
import signal
import threading
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import TypeVar

Argument = TypeVar("Argument")
Result = TypeVar("Result")

logger = logging.getLogger(__name__)


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        multiprocessing.connection.wait([parent.sentinel])
        os._exit(0)


def _initialize_process(initialize: Callable[[], None]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    initialize()


class WorkerProcess:
    """Starts on demand, runs `initialize` and then one call at a time, and restarts if it dies.

    After a call, it repeats `run_idle_step` until that returns False or another call waits.
    """

    def __init__(
        self, initialize: Callable[[], None], run_idle_step: Callable[[], bool] | None = None
    ) -> None:
        self._initialize = initialize
        self._run_idle_step = run_idle_step
        self._pending_count = 0
        self._has_started = False
        self._executor = self._create_executor()

    def _create_executor(self) -> ProcessPoolExecutor:
        context = multiprocessing.get_context("spawn")
        return ProcessPoolExecutor(1, context, _initialize_process, (self._initialize,))

    def start(self) -> None:
        """Start the process ahead of the first call, which would wait for its imports."""
        if not self._has_started:
            self._has_started = True
            with contextlib.suppress(BrokenProcessPool):
                self._executor.submit(os.getpid)

    async def call_function(
        self, function: Callable[[Argument], Result], argument: Argument, description: str
    ) -> Result:
        """Return `function(argument)`, or log and raise the failure of the call or the process."""
        executor = self._executor
        try:
            self._pending_count += 1
            return await asyncio.wrap_future(executor.submit(function, argument))
        except Exception as error:
            logger.exception("a worker process failed in %s", description)
            if isinstance(error, BrokenProcessPool) and self._executor is executor:
                self._executor = self._create_executor()
            raise
        finally:
            self._finish_call(has_idle_work=True)

    def _finish_call(self, has_idle_work: bool) -> None:
        self._pending_count -= 1
        if has_idle_work and self._run_idle_step and not self._pending_count:
            with contextlib.suppress(RuntimeError):  # The executor is closed or broken.
                future = asyncio.wrap_future(self._executor.submit(self._run_idle_step))
                future.add_done_callback(self._finish_idle_step)
                self._pending_count += 1

    def _finish_idle_step(self, future: asyncio.Future[bool]) -> None:
        if not future.cancelled() and (error := future.exception()):
            logger.error("a worker process failed between calls", exc_info=error)
        self._finish_call(not future.cancelled() and not future.exception() and future.result())

    def close(self) -> None:
        """Stop the process."""
        self._executor.shutdown(cancel_futures=True)
