"""Runs one evaluation of a shared model."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass

from blindtune.schema.shared_models import ModelReference
from blindtune.site.shared_models.cache import ModelCache, ModelLostError
from blindtune.site.shared_models.scorer import ModelScorer, ScoringRequest
from blindtune.site.training.evaluation_runner import TrainingInterruptedError
from blindtune.site.training.trainer_code import TrainerVersionError
from blindtune.site.training.trainer_process import TrainingCancelledError, TrainingError
from blindtune.site.training.training import Evaluation, Scores

logger = logging.getLogger(__name__)


class _SuspendedError(Exception):
    """The trainer fails on its template too."""


@dataclass
class ScoringRunner:
    """The counterpart of `EvaluationRunner`. No score outlasts it, so none serves another model."""

    scorer: ModelScorer
    cache: ModelCache
    model: ModelReference
    is_untrusted: bool
    slot_index: int
    evaluation: Evaluation
    cancellation: asyncio.Event
    on_first_failure: Callable[[Evaluation], None]
    on_failed_retry: Callable[[Evaluation], None]
    may_start: Callable[[], bool]

    async def run_evaluation(self) -> Scores | None:
        """Return the scores, or None after a failure. It raises what `EvaluationRunner` does."""
        try:
            scores = await self._score_with_retry()
        except (ModelLostError, TrainerVersionError, _SuspendedError) as error:
            if self.cancellation.is_set():
                raise TrainingCancelledError from error
            raise TrainingInterruptedError from error
        if self.cancellation.is_set():
            raise TrainingCancelledError
        return scores

    async def _score_with_retry(self) -> Scores | None:
        training, tensors = self.evaluation.training, await self.cache.load_tensors(self.model)
        request = ScoringRequest(
            training, tensors, self.slot_index, self.cancellation, self.may_start
        )
        while True:
            # In an outage, every block would get the worst score, or a retry would be used up.
            if self.is_untrusted or self.evaluation.is_retry:
                try:
                    await self.scorer.score_template(self.slot_index, self.is_untrusted)
                except TrainingError as error:
                    raise _SuspendedError from error
            try:
                if self.is_untrusted:
                    return Scores(await self.scorer.score_untrusted(request), has_diverged=False)
                return await self.scorer.score_trusted(request)
            except TrainerVersionError:
                raise
            except (TrainingError, OSError) as error:
                logger.warning(
                    "study %r, trial %d: %s", training.study_name, training.trial_number, error
                )
                if self.evaluation.is_retry:
                    self.on_failed_retry(self.evaluation)
                    self.scorer.report_failure(training, error)
                    return None
                self.evaluation = self.evaluation._replace(is_retry=True)
                self.on_first_failure(self.evaluation)
