"""A study's constraints and its second objective, and the metrics that it tracks for them."""

import math
import re
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from blindtune.metrics.catalog import check_measurements, parse_builtin_metric
from blindtune.metrics.measurements import Measurement
from blindtune.schema.errors import InputError

MAX_CONSTRAINT_COUNT = 4
# A confirmed result meets all constraints at once with at least this posterior probability.
REQUIRED_PROBABILITY = 0.9

_CONSTRAINT = re.compile(r"([^\s<>=≤≥]+)\s*(<=?|>=?|≤|≥)\s*([^\s<>=≤≥]+)")
_OBJECTIVE = re.compile(r"(?:(maximize|minimize)\s+)?(\S+)")


class TrackedMetric(NamedTuple):
    """A value that every evaluation of a study releases beside its score.

    Attributes:
        label: Its name for users. `name` is that for `parse_metric`.
        threshold: The worst mean over the sites that its constraint accepts, or None without one.
    """

    label: str
    name: str
    maximize: bool
    score_range: tuple[float, float]
    threshold: float | None = None
    is_objective: bool = False

    def describe_constraint(self) -> str:
        return f"{self.label} {'>=' if self.maximize else '<='} {self.threshold:.12g}"


def parse_goals(
    constraints: Sequence[str],
    second_objective: str | None,
    measurements: Mapping[str, tuple[float, float]],
) -> tuple[TrackedMetric, ...]:
    """Return one metric per constraint, in their order, and then any other of the objective."""
    check_measurements(measurements)
    metrics: dict[str, TrackedMetric] = {}
    for text in constraints:
        metric = _parse_constraint(text, measurements)
        if metrics.setdefault(metric.label, metric) is not metric:
            raise InputError(f"constraints has {metric.label!r} twice; it can have one bound")
    if second_objective is not None:
        metric = _parse_objective(second_objective, measurements)
        if (constrained := metrics.get(metric.label, metric)).maximize != metric.maximize:
            raise InputError(
                f"second_objective = {second_objective!r} and the constraint "
                f"{constrained.describe_constraint()!r} prefer opposite values"
            )
        metrics[metric.label] = constrained._replace(is_objective=True)
    if unused := measurements.keys() - metrics.keys():
        raise InputError(f"measurements.{min(unused)} is in no constraint or second_objective")
    return tuple(metrics.values())


def _parse_constraint(text: str, measurements: Mapping[str, tuple[float, float]]) -> TrackedMetric:
    subject = f"constraints: {text!r}"
    if not (match := _CONSTRAINT.fullmatch(text.strip().lower())):
        raise InputError(f"{subject} must be 'METRIC >= NUMBER' or 'METRIC <= NUMBER'")
    label, operator, number = match.groups()
    try:
        threshold = float(number)
    except ValueError:
        threshold = math.nan
    if not math.isfinite(threshold):
        raise InputError(f"{subject} must end in a number such as 0.9 or 50, without a unit")
    metric = _find_metric(subject, label, operator[0] in ">≥", measurements)
    if not metric.score_range[0] < threshold < metric.score_range[1]:
        raise InputError(f"{subject} must have a bound inside the range {list(metric.score_range)}")
    return metric._replace(threshold=threshold)


def _parse_objective(text: str, measurements: Mapping[str, tuple[float, float]]) -> TrackedMetric:
    subject = f"second_objective = {text!r}"
    if not (match := _OBJECTIVE.fullmatch(text.strip().lower())):
        raise InputError(f"{subject} must be 'maximize METRIC' or 'minimize METRIC'")
    direction, label = match.groups()
    maximize = direction == "maximize" if direction else None
    return _find_metric(subject, label, maximize, measurements)


def _find_metric(
    subject: str, label: str, maximize: bool | None, measurements: Mapping[str, tuple[float, float]]
) -> TrackedMetric:
    if label in measurements:
        if maximize is None:
            raise InputError(f"{subject} must be 'maximize {label}' or 'minimize {label}'")
        measurement = Measurement(label, *measurements[label][:: 1 if maximize else -1])
        return TrackedMetric(label, str(measurement), maximize, measurement.score_range)
    try:
        metric = parse_builtin_metric(label)
    except InputError as error:
        raise InputError(
            f"{subject}: {error}. For a value that the trainer reports, add its range from the "
            "sites' policies as measurements.NAME = [LOW, HIGH]"
        ) from error
    if maximize not in (None, metric.maximize):
        better = "higher" if metric.maximize else "lower"
        raise InputError(f"{subject} is reversed: a {better} {label} is better")
    return TrackedMetric(label, label, metric.maximize, metric.score_range)


def format_probability(probability: float) -> str:
    """Round down, and never to a certainty, which no model can give."""
    if probability < 0.01:
        return "<1%"
    return ">99%" if probability > 0.99 else f"{math.floor(100 * probability + 1e-9)}%"
