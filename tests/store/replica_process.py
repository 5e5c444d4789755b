"""A log store in its own process, for faults that need signals or resource limits.

The child leads whenever it can, appends random payloads, and prints one JSON event a line.
"""

import asyncio
import hashlib
import json
import os
import pickle
import random
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from blindtune.store.factory import create_log_store
from blindtune.store.interface import LeadershipLostError, StorageError

STORAGE_ERROR_EXIT_STATUS = 3


class Workload(NamedTuple):
    """Every `burst_period`-th append has 1 to 3 MB. Each second, the event loop runs Python code
    for `stall_seconds` without yielding."""

    interval_seconds: float = 0.02
    payload_sizes: tuple[int, int] = (20_000, 150_000)
    burst_period: int = 50
    stall_seconds: float = 0.0


class ReplicaProcess:
    """The parent's handle. `events` is a list that all replicas share."""

    @classmethod
    async def start(cls, config, events, workload, command_prefix=()):
        self = cls()
        self.process = await asyncio.create_subprocess_exec(
            *command_prefix,
            *(sys.executable, "-m", __name__),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            cwd=Path(__file__).parents[2],
            process_group=0,
        )
        self.process.stdin.write(pickle.dumps((config, workload)))
        self._reader = asyncio.create_task(self._collect_events(config.replica_name, events))
        return self

    def signal_group(self, signal_number):
        """Signal the replica and its etcd member."""
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal_number)

    async def wait_for_exit(self):
        await self._reader
        return await self.process.wait()

    async def kill_group(self):
        if self.process.returncode is None:
            self.signal_group(signal.SIGKILL)
        await self.wait_for_exit()

    def get_child_pids(self):
        paths = Path(f"/proc/{self.process.pid}/task").glob("*/children")
        return [int(pid) for path in paths for pid in path.read_text().split()]

    async def _collect_events(self, name, events):
        async for line in self.process.stdout:
            events.append({"replica": name, **json.loads(line)})


def print_event(kind, **fields):
    print(json.dumps({"kind": kind, "time": time.monotonic(), **fields}), flush=True)


async def append_while_leading(store, workload):
    while True:
        term, index = await store.acquire_leadership()
        print_event("elected", term=term)
        with suppress(LeadershipLostError):
            while True:
                index += 1
                is_burst = index % workload.burst_period == 0
                sizes = (10**6, 3 * 10**6) if is_burst else workload.payload_sizes
                payload = os.urandom(random.randint(*sizes))
                start_time = time.monotonic()
                await store.append(term, index, [payload])
                seconds = time.monotonic() - start_time
                digest = hashlib.sha256(payload).hexdigest()
                fields = {"digest": digest, "size": len(payload), "seconds": seconds}
                print_event("appended", term=term, index=index, **fields)
                await asyncio.sleep(workload.interval_seconds - seconds)
        print_event("deposed", term=term)


async def stall_event_loop(seconds):
    while True:
        await asyncio.sleep(1 - seconds)
        deadline_time = time.monotonic() + seconds
        while time.monotonic() < deadline_time:
            pass


async def run_replica(config, workload):
    store = create_log_store(config)
    parent_exit = asyncio.Event()
    asyncio.get_running_loop().add_reader(sys.stdin.fileno(), parent_exit.set)
    try:
        await store.open()
        coroutines = (
            append_while_leading(store, workload),
            stall_event_loop(workload.stall_seconds),
            parent_exit.wait(),
        )
        tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        done.pop().result()
    except StorageError as error:
        print_event("failed", message=str(error))
        print(error, file=sys.stderr)
        return STORAGE_ERROR_EXIT_STATUS
    finally:
        await store.close()
    return 0


if __name__ == "__main__":
    sys.exit(asyncio.run(run_replica(*pickle.load(sys.stdin.buffer))))
