"""Removes the masks of large rounds in worker processes, so that the leader keeps running."""

import asyncio
import contextlib
import gc
import math
import os

import numpy as np

from blindtune.coordinator.runtime.worker_process import WorkerProcess
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.schema.arrays import UInt64Array

_RETRY_SECONDS = 0.2
_SITES_PER_WORKER = 250
# The rounds of a smaller roster are too cheap to be passed to a worker.
_MIN_SITE_COUNT = 100


def _initialize_worker() -> None:
    """Unpickling this function imports this module, and so NumPy and `cryptography`."""
    gc.freeze()


async def _compute_part(worker: WorkerProcess, part: MaskRemoval) -> UInt64Array:
    description = f"the unmasking of round {part.round_id}"
    while True:
        with contextlib.suppress(Exception):
            return await worker.call_function(MaskRemoval.compute_totals, part, description)
        await asyncio.sleep(_RETRY_SECONDS)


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

    async def compute_totals(self, removal: MaskRemoval) -> UInt64Array:
        """Return `removal.compute_totals()`, and retry for as long as a worker fails."""
        parts = removal.split_seeds(len(self._workers))
        calls = map(_compute_part, self._workers, parts)
        totals: UInt64Array = np.sum(await asyncio.gather(*calls), axis=0, dtype=np.uint64)
        return totals

    def close(self) -> None:
        """Stop the workers."""
        for worker in self._workers:
            worker.close()
