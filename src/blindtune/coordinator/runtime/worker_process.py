"""A child process that runs CPU-bound calls outside the replica's event loop."""

import asyncio
import contextlib
import logging
import math
import multiprocessing
import multiprocessing.connection
import os
import signal
import threading
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import TypeVar

import psutil

Argument = TypeVar("Argument")
Result = TypeVar("Result")

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.5
# A process with pending calls is killed if it uses no CPU time, or finishes no call, for this long.
_IDLE_TIMEOUT_SECONDS, _CALL_TIMEOUT_SECONDS = 5.0, 600.0


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        multiprocessing.connection.wait([parent.sentinel])
        os._exit(0)


def _initialize_process(initialize: Callable[[], None]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    initialize()


def _close_result_writer(executor: ProcessPoolExecutor) -> None:
    """Close the parent's copy of the result pipe's write end, once the process has started.

    Otherwise the executor gets no end of file if the process dies in the middle of a result.
    """
    executor._result_queue._writer.close()  # type: ignore[attr-defined]


class WorkerProcess:
    """Starts on demand, runs `initialize` and then one call at a time, and restarts if it dies.

    A process that hangs is killed, which fails its calls.
    After a call, it repeats `run_idle_step` until that returns False or another call waits.
    """

    def __init__(
        self, initialize: Callable[[], None], run_idle_step: Callable[[], bool] | None = None
    ) -> None:
        self._initialize = initialize
        self._run_idle_step = run_idle_step
        self._pending_count = self._finished_count = 0
        self._watchdog: asyncio.Task[None] | None = None
        self._idle_step: asyncio.Future[bool] | None = None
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
                _close_result_writer(self._executor)

    async def call_function(
        self, function: Callable[[Argument], Result], argument: Argument, description: str
    ) -> Result:
        """Return `function(argument)`, or log and raise the failure of the call or the process."""
        executor = self._executor
        try:
            self._pending_count += 1
            if self._watchdog is None or self._watchdog.done():
                self._watchdog = asyncio.create_task(self._kill_hung_process())
            future = executor.submit(function, argument)
            _close_result_writer(executor)
            return await asyncio.wrap_future(future)
        except Exception as error:
            logger.exception("a worker process failed in %s", description)
            if isinstance(error, BrokenProcessPool) and self._executor is executor:
                self._executor = self._create_executor()
            raise
        finally:
            self._finish_call(has_idle_work=True)

    async def _kill_hung_process(self) -> None:
        """Count polls instead of time, so that a suspension of the whole machine kills nothing."""
        idle_seconds = call_seconds = 0.0
        cpu_seconds = math.nan
        while self._pending_count:
            earlier_cpu_seconds, finished_count = cpu_seconds, self._finished_count
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            is_same_call = finished_count == self._finished_count and self._pending_count > 0
            cpu_seconds = self._measure_cpu_seconds() if is_same_call else math.nan
            is_idle = cpu_seconds == earlier_cpu_seconds
            idle_seconds = (idle_seconds + _POLL_INTERVAL_SECONDS) * is_idle
            call_seconds = (call_seconds + _POLL_INTERVAL_SECONDS) * is_same_call
            if idle_seconds >= _IDLE_TIMEOUT_SECONDS or call_seconds >= _CALL_TIMEOUT_SECONDS:
                logger.warning("killing a worker process after %g s in one call", call_seconds)
                self._kill_process()
                idle_seconds = call_seconds = 0.0

    def _list_processes(self) -> list[multiprocessing.Process]:
        # Before Python 3.14, an executor has no public way to kill its processes.
        return list((self._executor._processes or {}).values())

    def _measure_cpu_seconds(self) -> float:
        """Return NaN, which equals no other value, for a process that only waits for a core."""
        with contextlib.suppress(psutil.NoSuchProcess):
            for process in (psutil.Process(child.pid) for child in self._list_processes()):
                if process.status() != psutil.STATUS_RUNNING:
                    return sum(process.cpu_times()[:2])
        return math.nan

    def _kill_process(self) -> None:
        for process in self._list_processes():
            process.kill()

    def _finish_call(self, has_idle_work: bool) -> None:
        self._pending_count -= 1
        self._finished_count += 1
        if has_idle_work and self._run_idle_step and not self._pending_count:
            with contextlib.suppress(RuntimeError):  # The executor is closed or broken.
                self._idle_step = asyncio.wrap_future(self._executor.submit(self._run_idle_step))
                self._idle_step.add_done_callback(self._finish_idle_step)
                self._pending_count += 1

    def _finish_idle_step(self, future: asyncio.Future[bool]) -> None:
        if not future.cancelled() and (error := future.exception()):
            logger.error("a worker process failed between calls", exc_info=error)
        self._finish_call(not future.cancelled() and not future.exception() and future.result())

    def close(self) -> None:
        """Stop the process, without waiting for its call."""
        if self._watchdog:
            self._watchdog.cancel()
        if self._idle_step:
            self._idle_step.cancel()
        self._kill_process()
        self._executor.shutdown(cancel_futures=True)
