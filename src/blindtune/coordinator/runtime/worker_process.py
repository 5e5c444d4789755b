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
    """Starts on demand, runs `initialize` and then one call at a time, and restarts if it dies."""

    def __init__(self, initialize: Callable[[], None]) -> None:
        self._initialize = initialize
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
            return await asyncio.wrap_future(executor.submit(function, argument))
        except Exception as error:
            logger.exception("a worker process failed in %s", description)
            if isinstance(error, BrokenProcessPool) and self._executor is executor:
                self._executor = self._create_executor()
            raise

    def close(self) -> None:
        """Stop the process."""
        self._executor.shutdown(cancel_futures=True)
