"""Drives a `SyntheticTrainer` in real time, as the site agent's trainer back end."""

import asyncio
import math
import time
from collections.abc import Callable, Mapping

from blindtune.schema.arrays import IntArray
from blindtune.simulation.sites.trainer import SyntheticTrainer
from blindtune.site.core.effects import TrainingBatch
from blindtune.site.training.backend import ResultSink


class SyntheticBackend:
    """A `TrainerBackend`. Run `run_trainings` beside the agent."""

    def __init__(
        self,
        trainer: SyntheticTrainer,
        tick_seconds: float,
        has_lease: Callable[[], bool] = lambda: True,
    ) -> None:
        """With the agent's report interval as `tick_seconds`, the agent delays no report.

        As in a real site, a training starts only while `has_lease` (P3).
        """
        self._has_lease = has_lease
        self._tick_seconds = tick_seconds
        self._trainer = trainer
        self._sink: ResultSink | None = None
        self._has_changed = asyncio.Event()

    async def open(self, sink: ResultSink) -> None:
        self._sink = sink

    async def close(self) -> None:
        self._sink = None

    def start_trainings(self, batch: TrainingBatch) -> None:
        self._trainer.start_trainings(batch)
        self._has_changed.set()

    def cancel_evaluations(self, evaluation_ids: IntArray) -> None:
        self._trainer.cancel_evaluations(evaluation_ids)

    def end_trials(self, trial_ids: IntArray) -> None:
        self._trainer.end_trials(trial_ids)

    def get_counts(self) -> Mapping[str, int]:
        return self._trainer.get_counts()

    def _start_new_trainings(self) -> None:
        """The lease can expire while the agent writes the charges. The core then queues them."""
        if self._has_lease():
            self._trainer.evaluate_new_batches()
        elif len(ids := self._trainer.discard_new_batches()) and self._sink is not None:
            self._sink.report_interruptions(ids)

    async def run_trainings(self) -> None:
        """Report results until cancelled. An exception of the objective propagates."""
        next_report_time = 0.0
        while True:
            self._has_changed.clear()
            self._start_new_trainings()
            wait_seconds = max(self._trainer.get_next_finish_time(), next_report_time) - time.time()
            try:
                async with asyncio.timeout(None if math.isinf(wait_seconds) else wait_seconds):
                    await self._has_changed.wait()
            except TimeoutError:
                self._start_new_trainings()
                evaluation_ids, scores = self._trainer.advance_time()
                if len(evaluation_ids) and self._sink is not None:
                    self._sink.report_results(evaluation_ids, scores)
                    await asyncio.sleep(0)  # The agent's own interval must start first.
                    next_report_time = time.time() + self._tick_seconds
