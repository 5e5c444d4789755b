"""Lets several agents report the results of one back end's trainings."""

from collections.abc import Mapping

import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.site.core.effects import TrainingBatch
from blindtune.site.training.backend import ResultSink, TrainerBackend


class ResultMirror:
    """Implements `ResultSink`. `values` has each evaluation's scores, or None after a failure."""

    def __init__(self) -> None:
        self.values: dict[int, FloatArray | None] = {}
        self.backends: list[MirroredBackend] = []

    def report_results(
        self,
        evaluation_ids: IntArray,
        scores: FloatArray,
        reported_scores: Mapping[int, FloatArray] | None = None,
    ) -> None:
        for evaluation_id, score in zip(evaluation_ids.tolist(), scores, strict=True):
            extra_scores = (reported_scores or {}).get(evaluation_id, np.zeros(0))
            self._store_values(evaluation_id, np.r_[score, extra_scores])

    def report_failures(self, evaluation_ids: IntArray) -> None:
        for evaluation_id in evaluation_ids.tolist():
            self._store_values(evaluation_id, None)

    def report_interruptions(self, evaluation_ids: IntArray) -> None:
        """A simulated site has no suspension to wait for, so these trainings have failed."""
        self.report_failures(evaluation_ids)

    def _store_values(self, evaluation_id: int, values: FloatArray | None) -> None:
        self.values[evaluation_id] = values
        for backend in self.backends:
            backend.deliver_results()


class MirroredBackend:
    """Implements `TrainerBackend`. Of those that share a mirror, only one has a `source`."""

    _sink: ResultSink

    def __init__(self, mirror: ResultMirror, source: TrainerBackend | None = None) -> None:
        self._mirror = mirror
        self._source = source
        self._requested_ids: set[int] = set()
        mirror.backends.append(self)

    async def open(self, sink: ResultSink) -> None:
        self._sink = sink
        if self._source:
            await self._source.open(self._mirror)

    async def close(self) -> None:
        if self._source:
            await self._source.close()

    def start_trainings(self, batch: TrainingBatch) -> None:
        self._requested_ids.update(batch.evaluation_ids.tolist())
        if self._source:
            self._source.start_trainings(batch)
        self.deliver_results()

    def cancel_evaluations(self, evaluation_ids: IntArray) -> None:
        self._requested_ids.difference_update(evaluation_ids.tolist())
        if self._source:
            self._source.cancel_evaluations(evaluation_ids)

    def end_trials(self, trial_ids: IntArray) -> None:
        if self._source:
            self._source.end_trials(trial_ids)

    def get_counts(self) -> Mapping[str, int]:
        return {"running": len(self._requested_ids)}

    def deliver_results(self) -> None:
        for evaluation_id in self._mirror.values.keys() & self._requested_ids:
            self._requested_ids.remove(evaluation_id)
            ids, values = np.array([evaluation_id]), self._mirror.values[evaluation_id]
            if values is None:
                self._sink.report_failures(ids)
            else:
                reported_scores = {evaluation_id: values[1:]} if len(values) > 1 else None
                self._sink.report_results(ids, values[:1], reported_scores)
