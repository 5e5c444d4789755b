"""Converts what a result says about constraints and a second objective to the API's types."""

from collections.abc import Iterator

from msgspec.structs import replace

from blindtune.coordinator.state.study import Study
from blindtune.schema.api import ConstraintResult, ParetoFront, ParetoTrial, RecommendedTrial
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.goals import REQUIRED_PROBABILITY, format_probability
from blindtune.schema.study import GoalResult


def add_goals(view: RecommendedTrial, study: Study, goals: GoalResult) -> RecommendedTrial:
    """Return `view` with the tracked metrics and the constraints."""
    metrics = study.spec.tracked_metrics
    labels = [metric.label for metric in metrics]
    others = dict(zip(labels, goals.other_estimates, strict=False))
    constraints = [
        ConstraintResult(metric.describe_constraint(), metric.label, probability)
        for metric, probability in zip(metrics, goals.probabilities, strict=True)
        if metric.threshold is not None
    ]
    return replace(
        view,
        metrics=dict(zip(labels, goals.estimates, strict=True)) | view.metrics,
        baseline_metrics={} if view.is_baseline else others | view.baseline_metrics,
        gain_trial_metrics=others | view.gain_trial_metrics if view.is_baseline else {},
        constraints=constraints,
        feasibility=goals.feasibility if constraints else None,
    )


def build_front(
    study: Study, goals: GoalResult, codes: FloatArray, numbers: IntArray
) -> ParetoFront | None:
    """`codes` and the public `numbers` have a row per trial."""
    objective = next((metric for metric in study.spec.tracked_metrics if metric.is_objective), None)
    if objective is None:
        return None
    configurations = study.space.decode_params(codes[[point.trial for point in goals.pareto_front]])
    trials = [
        ParetoTrial(
            trial=int(numbers[point.trial]),
            params=params,
            epochs=point.epochs,
            score=point.score,
            second_objective=point.second_objective,
            feasibility=point.feasibility,
        )
        for point, params in zip(goals.pareto_front, configurations, strict=True)
    ]
    return ParetoFront(objective.label, "maximize" if objective.maximize else "minimize", trials)


def describe_feasibility(best: RecommendedTrial) -> Iterator[str]:
    """Yield the sentences of a result's summary that concern its constraints."""
    if best.feasibility is None:
        return
    if best.feasibility >= REQUIRED_PROBABILITY:
        probability = format_probability(best.feasibility)
        yield f"The result meets the constraints with a probability of {probability}."
        if len(best.missing_sites) > len(best.down_weighted_sites):
            yield "That uses the search's releases for the missing sites, and the intervals do not."
    else:
        parts = (
            f"{item.constraint} has a probability of {format_probability(item.probability)}"
            for item in best.constraints
        )
        yield f"The recommended settings only come closest: {', '.join(parts)}."
    if best.gain_verdict:
        yield "The gain compares only the scores."
