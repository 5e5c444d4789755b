"""What a method returns from a study, and the same measured against the objective."""

from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.search.problems import get_best_score
from benchmarks.search.settings import RUNG_EPOCHS, RunSettings
from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.simulation.objectives import Objective, compute_true_scores


class Incumbent(NamedTuple):
    """A configuration that was recommended after `seconds`, when `epochs` had been trained."""

    seconds: float
    epochs: int
    code: FloatArray


class StudySummary(msgspec.Struct, frozen=True):
    """What a study used, and what it reported.

    Attributes:
        budget_share: The fraction of the study's privacy budget that its releases cost.
        interval: The final 90% interval of the true score, if the method gives one.
        missing_site_count: How many sites the final result lacks.
        noise_sd: The median standard deviation of the released means' noise.
    """

    seconds: float
    epochs: int
    budget_share: float
    noise_sd: float
    interval: tuple[float, float] | None = None
    confirmation_count: int = 0
    missing_site_count: int = 0
    state: str = "completed"


class StudyTrace(NamedTuple):
    """A finished study. `incumbents` has each recommendation rule's changes, in order."""

    incumbents: dict[str, list[Incumbent]]
    summary: StudySummary


class Curve(msgspec.Struct, frozen=True):
    """The true score of one rule's recommendation, from each time and epoch count on."""

    seconds: list[float]
    epochs: list[int]
    scores: list[float]


class RunResult(msgspec.Struct, frozen=True):
    settings: RunSettings
    summary: StudySummary
    curves: dict[str, Curve]
    best_score: float


def measure_trace(settings: RunSettings, objective: Objective, trace: StudyTrace) -> RunResult:
    space = SearchSpace(objective.search_space)
    curves, final_params = {}, []
    for rule, incumbents in trace.incumbents.items():
        seconds, epochs, codes = map(np.array, zip(*incumbents, strict=True))
        scores = compute_true_scores(
            objective, settings.site_count, space.decode_columns(codes), RUNG_EPOCHS[-1]
        )
        curves[rule] = Curve(seconds.round(2).tolist(), epochs.tolist(), scores.round(6).tolist())
        final_params += space.decode_params(codes[-1:])
    best_score = get_best_score(objective, settings.site_count, final_params)
    return RunResult(settings, trace.summary, curves, best_score)
