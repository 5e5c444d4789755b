"""Runs proposal requests in worker processes, so that a surrogate fit never delays a decision."""

import dataclasses
import functools
import math
import os
import time
from concurrent.futures import BrokenExecutor
from typing import TYPE_CHECKING

import threadpoolctl

from blindtune.coordinator.effects import ProposalRequest, ProposalResult
from blindtune.coordinator.runtime.worker_process import WorkerProcess
from blindtune.coordinator.studies.failures import LOCAL_ERROR_TYPES

if TYPE_CHECKING:
    from blindtune.coordinator.runtime.proposal_worker import ProposalWorker

_WORKER_NICENESS = 5
# The slowdown averages over this time. Its prior and its overhead hide short and single delays.
_AVERAGING_SECONDS, _PRIOR_SECONDS, _CALL_OVERHEAD_SECONDS = 10.0, 1.0, 0.05


def count_default_workers() -> int:
    """Leave two cores to the event loop and the log store, and two thirds of a large machine."""
    core_count = len(os.sched_getaffinity(0))
    return max(1, min(core_count - 2, 6), min(core_count // 3, 16))


@functools.cache
def _load_worker() -> "ProposalWorker":
    """Import the search in the worker only. SciPy would delay the replica's start by half."""
    from blindtune.coordinator.runtime.proposal_worker import ProposalWorker

    return ProposalWorker()


def _initialize_worker() -> None:
    _load_worker()  # `threadpool_limits` affects only the libraries that are loaded.
    os.nice(_WORKER_NICENESS)
    threadpoolctl.threadpool_limits(1)


def _answer_request(request: ProposalRequest) -> tuple[ProposalResult, float]:
    """Also return the worker's total CPU time."""
    return _load_worker().answer_request(request), time.process_time()


def _run_deferred_step() -> bool:
    return _load_worker().run_deferred_step()


class ProposalPool:
    """Each study stays with one worker.

    Attributes:
        log_indices: The `log_index` of the latest request for each active study.
    """

    def __init__(self, worker_count: int) -> None:
        self._workers = [
            WorkerProcess(_initialize_worker, _run_deferred_step) for _ in range(worker_count)
        ]
        self._study_workers: dict[int, WorkerProcess] = {}
        self.log_indices: dict[int, int] = {}
        # By worker, the time of its last answer and its CPU time then.
        self._last_answers: dict[WorkerProcess, tuple[float, float]] = {}
        self._busy_seconds = self._cpu_seconds = self._decay_time = 0.0

    def start_workers(self) -> None:
        """Start the processes ahead of the first request."""
        for worker in self._workers:
            worker.start()

    async def answer_request(self, request: ProposalRequest) -> ProposalResult:
        """Return the result. A failure of the search or its process becomes the `error`."""
        study_index, workers = request.study_index, self._study_workers
        for ended_index in workers.keys() - request.active_study_indices:
            del workers[ended_index], self.log_indices[ended_index]
        if study_index not in workers:
            workers[study_index] = min(self._workers, key=list(workers.values()).count)
        worker, self.log_indices[study_index] = workers[study_index], request.log_index
        description = f"the search of study number {study_index + 1}"
        start_time = time.monotonic()
        try:
            result, cpu_seconds = await worker.call_function(_answer_request, request, description)
        except Exception as error:
            has_raised = not isinstance(error, (BrokenExecutor, *LOCAL_ERROR_TYPES))
            return ProposalResult(study_index, None, repr(error), has_raised)
        self._record_answer(worker, start_time, cpu_seconds)
        return dataclasses.replace(result, slowdown=self.compute_slowdown())

    def _record_answer(self, worker: WorkerProcess, start_time: float, cpu_seconds: float) -> None:
        """The wait behind the worker's earlier calls counts only for those."""
        now = self._decay_sums()
        last_time, last_cpu_seconds = self._last_answers.get(worker, (start_time, 0.0))
        self._last_answers[worker] = now, cpu_seconds
        if cpu_seconds >= last_cpu_seconds:  # Otherwise the process has restarted.
            busy_seconds = now - max(start_time, last_time)
            used_seconds = cpu_seconds - last_cpu_seconds + _CALL_OVERHEAD_SECONDS
            self._busy_seconds += busy_seconds
            self._cpu_seconds += min(used_seconds, busy_seconds)

    def _decay_sums(self) -> float:
        """Return the current time."""
        now = time.monotonic()
        factor = math.exp((self._decay_time - now) / _AVERAGING_SECONDS)
        self._busy_seconds *= factor
        self._cpu_seconds *= factor
        self._decay_time = now
        return now

    def compute_slowdown(self) -> float:
        """Return the ratio of the recent calls' duration to their CPU time, or 1 without any."""
        self._decay_sums()
        return (self._busy_seconds + _PRIOR_SECONDS) / (self._cpu_seconds + _PRIOR_SECONDS)

    def close(self) -> None:
        """Stop the workers."""
        for worker in self._workers:
            worker.close()
