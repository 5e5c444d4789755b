"""What constraints and a second objective add to the result rule. Each function is pure."""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.goals import REQUIRED_PROBABILITY
from blindtune.schema.study import Estimate, GoalResult, ParetoPoint, Recommendation, StudySpec
from blindtune.search.final_stage.coverage import QUANTILES
from blindtune.search.goals.models import list_objectives
from blindtune.search.goals.pareto import find_front, thin_front
from blindtune.search.goals.table import GoalTable

MAX_FRONT_SIZE = 32
# If no candidate is feasible enough, those with this share of the highest probability compete.
FALLBACK_FRACTION = 0.9
# From this probability on, a repeat may show a candidate to be feasible.
MIN_RESOLVABLE_PROBABILITY = 0.5


def select_admissible(goals: GoalTable | None, is_measured: BoolArray) -> BoolArray:
    """Return those of the candidates `is_measured` that may be the result."""
    if goals is None:
        return is_measured
    feasibilities = goals.feasibilities[: len(is_measured)]
    if (highest := feasibilities[is_measured].max()) >= REQUIRED_PROBABILITY:
        return np.asarray(is_measured & (feasibilities >= REQUIRED_PROBABILITY))
    if highest > 1 - REQUIRED_PROBABILITY:
        return np.asarray(is_measured & (feasibilities >= FALLBACK_FRACTION * highest))
    # None comes close, so the result is the one with the smallest total violation.
    violations = np.where(is_measured, goals.violations[: len(is_measured)], np.inf)
    return np.asarray(np.arange(len(violations)) == violations.argmin())


def sample_contenders(
    goals: GoalTable | None,
    is_measured: BoolArray,
    shape: tuple[int, ...],
    rng: np.random.Generator,
) -> BoolArray:
    """Return, by sample and candidate, whether it is admissible now or after a confirmation."""
    is_contender = np.broadcast_to(select_admissible(goals, is_measured), shape)
    if goals is None:
        return is_contender
    return is_contender | is_measured & (rng.random(shape) < goals.admission_chances[: shape[1]])


def check_constraints(goals: GoalTable | None, winner: int) -> tuple[bool, bool]:
    """Return whether the winner is too unlikely to be feasible, and whether a repeat may help."""
    feasibility = 1.0 if goals is None else float(goals.feasibilities[winner])
    is_unmet = feasibility < REQUIRED_PROBABILITY
    return is_unmet, is_unmet and feasibility >= MIN_RESOLVABLE_PROBABILITY


def describe_goals(
    spec: StudySpec, goals: GoalTable, result: Recommendation, winner: int, other: int | None
) -> GoalResult:
    """`winner` is the row of `result`, which is in the study's units. `other` is of its gain."""
    quantiles = np.array([goals.compute_quantiles(probability) for probability in QUANTILES])
    score_ends = spec.score_range[:: 1 if spec.direction == "maximize" else -1]
    ends = [
        score_ends,
        *(item.score_range[:: 1 if item.maximize else -1] for item in goals.metrics),
    ]

    def estimate_value(row: int, column: int) -> Estimate:
        if (row, column) == (winner, 0):
            return Estimate(result.estimate, result.lower_bound, result.upper_bound)
        lower, estimate, upper = np.interp(quantiles[:, row, column], [0, 1], ends[column]).tolist()
        return Estimate(estimate, *sorted([lower, upper]))

    def estimate_metrics(row: int) -> tuple[Estimate, ...]:
        return tuple(estimate_value(row, column) for column in range(1, len(ends)))

    front: list[ParetoPoint] = []
    if len(columns := list_objectives(goals.metrics)) > 1:
        points: FloatArray = quantiles[1][:, columns]
        points[winner, 0] = (result.estimate - score_ends[0]) / (score_ends[1] - score_ends[0])
        rows = np.flatnonzero((goals.trials >= 0) & (goals.feasibilities >= REQUIRED_PROBABILITY))
        rows = rows[find_front(points[rows])]
        front = [
            ParetoPoint(
                int(goals.trials[row]),
                int(goals.epochs[row]),
                estimate_value(row, 0),
                estimate_value(row, columns[1]),
                float(goals.feasibilities[row]),
            )
            for row in rows[thin_front(points[rows], MAX_FRONT_SIZE)].tolist()
        ]
    return GoalResult(
        estimate_metrics(winner),
        tuple(goals.probabilities[winner, 1:].tolist()),
        float(goals.feasibilities[winner]),
        () if other is None else estimate_metrics(other),
        tuple(front),
    )
