"""Removes the masks of large rounds in worker processes, so that the leader keeps running."""

import asyncio
import gc
import math
import os
from collections.abc import Callable
from concurrent.futures import BrokenExecutor

import numpy as np

from blindtune.coordinator.runtime.worker_process import WorkerProcess
from blindtune.coordinator.studies.failures import LOCAL_ERROR_TYPES
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.schema.arrays import UInt64Array

_RETRY_SECONDS = 0.2
_SITES_PER_WORKER = 250
# The rounds of a smaller roster are too cheap to be passed to a worker.
_MIN_SITE_COUNT = 100


def _initialize_worker() -> None:
    """Unpickling this function imports this module, and so NumPy and `cryptography`."""
    gc.freeze()


async def _compute_part(
    worker: WorkerProcess, part: MaskRemoval, is_needed: Callable[[], bool]
) -> UInt64Array | None:
    description = f"the unmasking of round {part.round_id}"
    while is_needed():
        try:
            return await worker.call_function(MaskRemoval.compute_totals, part, description)
        except (BrokenExecutor, *LOCAL_ERROR_TYPES):
            await asyncio.sleep(_RETRY_SECONDS)
        except Exception:  # `call_function` has logged it, and a retry would raise it again.
            break
    return None


class UnmaskingPool:
    """Splits each round among all workers."""

    def __init__(self, site_count: int) -> None:
        self._site_count = site_count
        core_count = len(os.sched_getaffinity(0))
        worker_count = min(math.ceil(site_count / _SITES_PER_WORKER), math.ceil(core_count / 2))
        self._workers = [WorkerProcess(_initialize_worker) for _ in range(worker_count)]

    def start_workers(self) -> None:
        """Start the processes ahead of the first round, if the roster is likely to need them."""
        if self._site_count >= _MIN_SITE_COUNT:
            for worker in self._workers:
                worker.start()

    async def compute_totals(
        self, removal: MaskRemoval, is_needed: Callable[[], bool] = lambda: True
    ) -> UInt64Array | None:
        """Return `removal.compute_totals()`, or None. Retry a failed process while `is_needed`."""
        parts = zip(self._workers, removal.split_seeds(len(self._workers)), strict=True)
        results = await asyncio.gather(*(_compute_part(*part, is_needed) for part in parts))
        totals = [result for result in results if result is not None]
        return np.sum(totals, axis=0, dtype=np.uint64) if len(totals) == len(results) else None

    def close(self) -> None:
        """Stop the workers."""
        for worker in self._workers:
            worker.close()
