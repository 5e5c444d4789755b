"""The API's types for a study with `sampler = "external"`."""

import enum
from typing import Any

import msgspec

from blindtune.schema.errors import BlindtuneError
from blindtune.schema.study import PositiveInt


class EvaluationRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A value for every active setting, and one of `rung_epochs`: by default the last."""

    params: dict[str, Any]
    epochs: PositiveInt | None = None


class RequestState(enum.StrEnum):
    """The state of a requested evaluation.

    Attributes:
        FAILED: Too many sites' trainers failed at these settings.
        ABANDONED: Three trials of these settings missed a deadline.
        CANCELLED: The study ended first.
    """

    PENDING = "pending"
    RUNNING = "running"
    RELEASED = "released"
    FAILED = "failed"
    ABANDONED = "abandoned"
    CANCELLED = "cancelled"

    @property
    def is_final(self) -> bool:
        return self not in (RequestState.PENDING, RequestState.RUNNING)


class RequestedEvaluation(msgspec.Struct, frozen=True, kw_only=True):
    """A configuration after `epochs`. `index` numbers the study's requested configurations.

    `score` is the released mean, with privacy noise of the standard deviation `noise_sd`. Both are
    null unless the state is `released`. `metrics` has the means of the tracked metrics.
    """

    index: int
    params: dict[str, Any]
    epochs: int
    state: RequestState
    trial: int | None = None
    score: float | None = None
    noise_sd: float | None = None
    cohort_size: int = 0
    metrics: dict[str, float] = {}


class EvaluationFailedError(BlindtuneError):
    """A configuration gets no score, but the study goes on. `evaluation.state` has the cause."""

    def __init__(self, evaluation: RequestedEvaluation) -> None:
        super().__init__(evaluation)
        self.evaluation = evaluation

    def __str__(self) -> str:
        cause = "too few sites finished before the deadline in each attempt"
        if self.evaluation.state == RequestState.FAILED:
            cause = "the sites' trainers failed"
        return f"params = {self.evaluation.params} have no score, because {cause}"
