"""Stops the processes of trainings whose runner can no longer do so. Linux only."""

import asyncio
import fcntl
import os
import signal
import time
from collections.abc import Iterable
from pathlib import Path

from blindtune.site.training.runner import descendants

# Every process of a training inherits this variable, whatever its session and its parent.
RUNNER_ID_VARIABLE = "BLINDTUNE_RUNNER_ID"
# A process in uninterruptible sleep outlasts SIGKILL.
KILL_TIMEOUT_SECONDS = 30.0
POLL_INTERVAL_SECONDS = 0.02


async def stop_runner_processes(
    runner_id_prefix: str, grace_seconds: float, session_ids: Iterable[int] = ()
) -> None:
    """Send SIGTERM to the processes of matching runners, and SIGKILL after `grace_seconds`."""
    entry_prefix = f"{RUNNER_ID_VARIABLE}={runner_id_prefix}".encode()

    def list_processes(known_pids: Iterable[int]) -> set[int]:
        root_pids = {*known_pids, *session_ids, *descendants.find_by_environment(entry_prefix)}
        return descendants.list_process_trees(root_pids - {os.getpid()})

    pids = await asyncio.to_thread(list_processes, ())
    kill_time = time.monotonic() + grace_seconds
    try:
        for signal_number in (signal.SIGTERM, signal.SIGCONT):
            descendants.signal_processes(pids, signal_number)
        while pids and time.monotonic() < kill_time + KILL_TIMEOUT_SECONDS:
            if time.monotonic() >= kill_time:
                descendants.signal_processes(pids, signal.SIGKILL)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            pids = await asyncio.to_thread(list_processes, pids)
    finally:
        descendants.signal_processes(pids, signal.SIGKILL)


async def wait_until_unlocked(lock_path: Path, timeout_seconds: float) -> bool:
    """Return False if a process of an earlier training still holds the lock after the timeout."""
    deadline_time = time.monotonic() + timeout_seconds
    with lock_path.open("ab") as lock:
        while True:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return True
            except BlockingIOError:
                if time.monotonic() >= deadline_time:
                    return False
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
