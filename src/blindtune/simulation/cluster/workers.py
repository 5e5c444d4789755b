"""Child processes that start in milliseconds and never outlive the harness."""

import asyncio
import contextlib
import gc
import logging
import multiprocessing
import os
import resource
import signal
from collections.abc import Callable, Coroutine, Sequence
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any, TypeVar

import uvloop

THREAD_COUNT_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")
# Imported once by the fork server. Each child would import the entry point's module again.
PRELOADED_MODULES = (
    "blindtune.cli.main",
    "blindtune.simulation.cluster.links",
    "blindtune.simulation.cluster.workers",
    "blindtune.simulation.sites.process",
)

Key = TypeVar("Key")
CONTEXT = multiprocessing.get_context("forkserver")


def prepare_workers(objective_modules: Sequence[str]) -> None:
    """Set what all children inherit: one BLAS thread, the file limit, and imported modules."""
    for variable in THREAD_COUNT_VARIABLES:
        os.environ.setdefault(variable, "1")
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, 65_536), hard_limit))
    CONTEXT.set_forkserver_preload([*PRELOADED_MODULES, *objective_modules])


def start_worker(
    log_path: Path, function: Callable[..., Coroutine[Any, Any, None]], *arguments: object
) -> BaseProcess:
    """Run `function(*arguments)` in a child process, with its output appended to `log_path`."""
    process = CONTEXT.Process(target=_run_worker, args=(log_path, function, arguments), daemon=True)
    process.start()
    return process


def _run_worker(
    log_path: Path, function: Callable[..., Coroutine[Any, Any, None]], arguments: Sequence[object]
) -> None:
    # The harness handles Ctrl-C, and stops its children in order.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with log_path.open("ab") as log_file:
        os.dup2(log_file.fileno(), 1)
        os.dup2(log_file.fileno(), 2)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s %(message)s")
    # A collection would write to every preloaded object, and so copy the shared pages.
    gc.freeze()

    async def run_until_parent_exits() -> None:
        asyncio.get_running_loop().add_reader(_get_parent().sentinel, os._exit, 1)
        await function(*arguments)

    uvloop.run(run_until_parent_exits())


def start_watchdog(process_group_ids: Sequence[int]) -> BaseProcess:
    """Start a process that kills the shared, nonzero `process_group_ids` if the harness dies."""
    process = CONTEXT.Process(target=_run_watchdog, args=(process_group_ids,), daemon=True)
    process.start()
    return process


def _run_watchdog(process_group_ids: Sequence[int]) -> None:
    os.setsid()
    _get_parent().join()
    for process_group_id in filter(None, process_group_ids):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process_group_id, signal.SIGKILL)


def _get_parent() -> BaseProcess:
    parent = multiprocessing.parent_process()
    if parent is None:
        raise RuntimeError("this function must run in a child process")
    return parent


def remove_exited_workers(processes: dict[Key, BaseProcess]) -> dict[Key, int]:
    """Remove the processes that have ended from `processes`, and return their exit codes."""
    keys = [key for key, process in processes.items() if process.exitcode is not None]
    return {key: processes.pop(key).exitcode or 0 for key in keys}


def kill_workers(processes: Sequence[BaseProcess]) -> None:
    """Send SIGKILL to all processes, then wait for them."""
    for process in processes:
        process.kill()
    for process in processes:
        process.join()
