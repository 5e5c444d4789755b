"""Stops a call on untrusted weights before it exhausts the host's memory or a disk.

One record can decide what such a call uses, so a stopped agent or training would reveal it.
"""

import asyncio
import shutil
import tempfile
from collections.abc import Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import NoReturn

import psutil

from blindtune.concurrency import run_until_first_exit
from blindtune.site.training.trainer_process import TrainingError

RESERVED_BYTES = 2**30
POLL_INTERVAL_SECONDS = 0.02


def _measure_free_memory() -> int:
    return psutil.virtual_memory().available


def _measure_free_space(directory: Path) -> int:
    return shutil.disk_usage(directory).free


class ResourceGuard:
    """Reserves `RESERVED_BYTES` of each resource, or half of what was free at the first call.

    It measures the host, so it also covers the call's other processes, and any number of files.
    """

    def __init__(self, data_directory: Path) -> None:
        self._probes: dict[str, Callable[[], int]] = {"memory": _measure_free_memory}
        for directory in (data_directory, Path(tempfile.gettempdir())):
            self._probes[f"space in {directory}"] = partial(_measure_free_space, directory)
        self._reserves: dict[str, int] = {}

    async def run_call(self, call: Coroutine[None, None, None]) -> None:
        """Cancel `call`, and raise TrainingError, once a resource is below its reserve."""
        await run_until_first_exit(self._watch_resources(), call)

    async def _watch_resources(self) -> NoReturn:
        while True:
            for name, measure_free_bytes in self._probes.items():
                free_bytes = await asyncio.to_thread(measure_free_bytes)
                reserve = self._reserves.setdefault(name, min(RESERVED_BYTES, free_bytes // 2))
                if free_bytes < reserve:
                    raise TrainingError(
                        f"the free {name} has fallen below the reserve of {reserve} bytes"
                    )
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
