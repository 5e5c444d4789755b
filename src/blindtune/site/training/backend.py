"""The interface between the site agent and whatever trains its models."""

from collections.abc import Mapping
from typing import Protocol

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.site.core.effects import TrainingBatch


class ResultSink(Protocol):
    """Where a back end reports. Call it from the agent's event loop; the agent batches calls."""

    def report_results(
        self,
        evaluation_ids: IntArray,
        scores: FloatArray,
        reported_scores: Mapping[int, FloatArray] | None = None,
    ) -> None:
        """Report raw scores, and confirmations' further metrics by id. NaN is a diverged run."""

    def report_failures(self, evaluation_ids: IntArray) -> None:
        """Report trainings that ended without a score."""

    def report_interruptions(self, evaluation_ids: IntArray) -> None:
        """Report trainings that ended because their trainer is suspended, whatever the settings."""


class TrainerBackend(Protocol):
    """Runs trainings. Every call takes arrays, and only `open` and `close` may wait."""

    async def open(self, sink: ResultSink) -> None:
        """Prepare to train, and keep `sink` for the results."""

    async def close(self) -> None:
        """Stop every training."""

    def start_trainings(self, batch: TrainingBatch) -> None:
        """Train each trial from its own last checkpoint up to `batch.epochs`."""

    def cancel_evaluations(self, evaluation_ids: IntArray) -> None:
        """Stop or dequeue these trainings, without a report. Unknown ids are ignored.

        None of them may start during or after this call (P3).
        """

    def end_trials(self, trial_ids: IntArray) -> None:
        """Free the checkpoints of trials that never run again. Unknown ids are ignored."""

    def get_counts(self) -> Mapping[str, int]:
        """Return counters for the status command, such as `queued` and `running`."""
