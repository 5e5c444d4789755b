"""What constraints and a second objective add to the result rule. Each function is pure."""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.goals import REQUIRED_PROBABILITY
from blindtune.schema.study import Estimate, GoalResult, ParetoPoint, Recommendation, StudySpec
from blindtune.search.final_stage.means import convert_interval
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
) -> tuple[BoolArray, BoolArray]:
    """Return, by sample and candidate, whether it is admissible now or after a confirmation.

    For the first array that confirmation has all sites, and for the second those of earlier ones.
    """
    is_contender = np.broadcast_to(select_admissible(goals, is_measured), shape)
    if goals is None:
        return is_contender, is_contender
    draws = rng.random(shape)
    with_all, with_present = (
        is_contender | is_measured & (draws < goals.compute_admission_chances(flag)[: shape[1]])
        for flag in (True, False)
    )
    return with_all, with_present


def compute_second_shortfalls(goals: GoalTable | None, count: int) -> FloatArray:
    """Return 0 for the candidate with the best second objective, up to 1 for the worst."""
    if goals is None or len(columns := list_objectives(goals.metrics)) < 2:
        return np.zeros(count)
    values = goals.medians[:count, columns[1]]
    spread = max(np.ptp(values), goals.columns[columns[1]].noise_sd)
    return np.asarray((values.max() - values) / spread)


def check_constraints(goals: GoalTable | None, winner: int) -> tuple[bool, bool]:
    """Return whether the winner is too unlikely to be feasible, and whether a repeat may help."""
    feasibility = 1.0 if goals is None else float(goals.feasibilities[winner])
    is_unmet = feasibility < REQUIRED_PROBABILITY
    return is_unmet, is_unmet and feasibility >= MIN_RESOLVABLE_PROBABILITY


def _select_front(goals: GoalTable, points: FloatArray, winner: int) -> IntArray:
    """Return the front's rows, best score first. A negligible lead does not remove the winner."""
    is_listed = (goals.trials >= 0) & (goals.feasibilities >= REQUIRED_PROBABILITY)
    is_winner = np.arange(len(points)) == winner
    rows = np.flatnonzero(is_listed & (goals.is_trainable | is_winner))
    rows = rows[find_front(points[rows])]
    rows = rows[thin_front(points[rows], MAX_FRONT_SIZE - 1)]
    rows = np.union1d(rows, np.flatnonzero(is_listed & is_winner))
    return np.asarray(rows[np.argsort(-points[rows, 0], kind="stable")])


def describe_goals(
    spec: StudySpec,
    goals: GoalTable,
    result: Recommendation,
    winner: int,
    other: int | None,
    unknown_share: float,
) -> GoalResult:
    """`winner` is the row of `result`, which is in the study's units. `other` is of its gain.

    The winner's probabilities allow for the worst values at `unknown_share` of the weight.
    Until the last rung has a release, every metric can have any value there, like the score.
    """
    unknown_share = unknown_share if goals.has_last_rung else 1.0
    probabilities, feasibility = goals.bound_probabilities(winner, unknown_share)
    score_ends = spec.score_range[:: 1 if spec.direction == "maximize" else -1]
    ends = [
        score_ends,
        *(item.score_range[:: 1 if item.maximize else -1] for item in goals.metrics),
    ]

    def estimate_values(rows: IntArray, column: int, is_bounded: bool) -> list[Estimate]:
        intervals = goals.posteriors[column].compute_intervals(rows, is_bounded)
        if not goals.has_last_rung:
            intervals[:, [0, -1]] = 0, 1
        return [convert_interval(interval, ends[column]) for interval in intervals]

    pair = np.array([winner] if other is None else [winner, other])
    metrics = list(
        zip(*(estimate_values(pair, index, True) for index in range(1, len(ends))), strict=True)
    )
    front: list[ParetoPoint] = []
    if len(columns := list_objectives(goals.metrics)) > 1:
        points: FloatArray = goals.medians[:, columns]
        points[winner, 0] = (result.estimate - score_ends[0]) / (score_ends[1] - score_ends[0])
        rows = _select_front(goals, points, winner)
        scores, seconds = (estimate_values(rows, index, False) for index in columns)
        for row, score, second in zip(rows.tolist(), scores, seconds, strict=True):
            if row == winner:
                score = Estimate(result.estimate, result.lower_bound, result.upper_bound)
                second = metrics[0][columns[1] - 1]
            trial, epochs = int(goals.trials[row]), int(goals.epochs[row])
            probability = feasibility if row == winner else float(goals.feasibilities[row])
            if not goals.has_last_rung:
                probability = goals.bound_probabilities(row, unknown_share)[1]
            front.append(ParetoPoint(trial, epochs, score, second, probability))
    return GoalResult(
        metrics[0],
        tuple(probabilities[1:].tolist()),
        feasibility,
        () if other is None else metrics[1],
        tuple(front),
    )
