"""The built-in metrics by name."""

import functools
import math
import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from fractions import Fraction
from typing import Literal, TypeAlias, get_args

import numpy as np

from blindtune.metrics import class_rates, dice, record_means
from blindtune.metrics.class_rates import RecordCounts
from blindtune.metrics.measurements import NAME_PATTERN, OWN_SCORE_NAME, Measurement, is_measurement
from blindtune.metrics.predictions import Predictions
from blindtune.schema.arrays import FloatArray
from blindtune.schema.errors import InputError

MetricKind: TypeAlias = Literal[
    "accuracy",
    "log_loss",
    "brier",
    "dice",
    "auc",
    "balanced_accuracy",
    "sensitivity",
    "specificity",
    "auprc",
]

DEFAULT_MAX_LOG_LOSS = 5.0
DEFAULT_SPECIFICITY = DEFAULT_SENSITIVITY = 0.9


@dataclass(frozen=True)
class Metric:
    """A score of per-record predictions.

    Attributes:
        kind: A `MetricKind`, or the name of a measurement, whose values are the predictions.
        bound_change: The most that one record changes the score, as a fraction of `score_range`.
        find_problem: Describes values that the metric cannot interpret, without quoting them.
        needs_class_counts: The site must declare `positive_records` and `negative_records`.
    """

    kind: str
    compute_score: Callable[[Predictions, RecordCounts], float]
    bound_change: Callable[[RecordCounts], Fraction]
    find_problem: Callable[[Predictions], str | None]
    score_range: tuple[float, float] = (0.0, 1.0)
    maximize: bool = True
    needs_class_counts: bool = True


@functools.lru_cache(maxsize=256)
def parse_metric(name: str) -> Metric:
    """Return a built-in metric, or that of a `Measurement`."""
    if is_measurement(name):
        return _create_measured_metric(Measurement.parse_text(name))
    return parse_builtin_metric(name)


def parse_builtin_metric(name: str) -> Metric:
    """Return the metric `kind` or `kind@parameter`, such as `auc` or `sensitivity@0.95`."""
    match name.split("@"):
        case ["accuracy"]:
            return _create_mean_metric(
                "accuracy", record_means.compute_accuracies, Predictions.find_class_score_problem
            )
        case ["dice"]:
            return _create_mean_metric(
                "dice", dice.compute_dice_coefficients, dice.find_mask_problem
            )
        case ["brier"]:
            return _create_mean_metric(
                "brier",
                record_means.compute_brier_scores,
                Predictions.find_probability_problem,
                maximize=False,
            )
        case ["log_loss"] | ["log_loss", _]:
            return _create_mean_metric(
                "log_loss",
                record_means.compute_log_losses,
                Predictions.find_probability_problem,
                maximize=False,
                high=_parse_parameter(name, "maximum loss", DEFAULT_MAX_LOG_LOSS, 1000),
            )
        case ["auc"]:
            return Metric(
                "auc",
                class_rates.compute_auc,
                class_rates.bound_auc_change,
                Predictions.find_sort_key_problem,
            )
        case ["balanced_accuracy"]:
            return Metric(
                "balanced_accuracy",
                class_rates.compute_balanced_accuracy,
                class_rates.bound_balanced_accuracy_change,
                Predictions.find_class_score_problem,
            )
        case ["sensitivity"] | ["sensitivity", _]:
            value = _parse_parameter(name, "specificity", DEFAULT_SPECIFICITY, 1)
            return Metric(
                "sensitivity",
                functools.partial(class_rates.compute_true_positive_rate, specificity=value),
                functools.partial(class_rates.bound_true_positive_rate_change, specificity=value),
                Predictions.find_sort_key_problem,
            )
        case ["specificity"] | ["specificity", _]:
            value = _parse_parameter(name, "sensitivity", DEFAULT_SENSITIVITY, 1)
            return Metric(
                "specificity",
                functools.partial(class_rates.compute_true_negative_rate, sensitivity=value),
                functools.partial(class_rates.bound_true_negative_rate_change, sensitivity=value),
                Predictions.find_sort_key_problem,
            )
        case ["auprc"]:
            return Metric(
                "auprc",
                class_rates.compute_average_precision,
                class_rates.bound_average_precision_change,
                Predictions.find_sort_key_problem,
            )
    raise InputError(
        f"metric {name!r} must be one of {', '.join(get_args(MetricKind))}, "
        "log_loss@MAXIMUM, sensitivity@SPECIFICITY or specificity@SENSITIVITY"
    )


def count_effective_records(metric_name: str | None, counts: RecordCounts) -> int:
    """Return the largest m such that one record moves the score by at most 1 / m of its range.

    None stands for a trainer's own score. The result is 0 if `counts` lacks valid class counts that
    the metric needs.
    """
    if metric_name is None:
        return counts.validation_records
    metric = parse_metric(metric_name)
    sizes = (
        (counts.positive_records, counts.negative_records) if metric.needs_class_counts else (1,)
    )
    if min(sizes) < 1 or sum(sizes) > counts.validation_records:
        return 0
    return max(1, math.floor(1 / metric.bound_change(counts)))


def check_measurements(measurements: Mapping[str, tuple[float, float]]) -> None:
    """Raise InputError unless each name is valid and distinct from the built-in ones."""
    reserved_names = (*get_args(MetricKind), OWN_SCORE_NAME, "predictions", "labels", "file")
    for name, bounds in measurements.items():
        if not re.fullmatch(NAME_PATTERN, name) or name in reserved_names:
            raise InputError(
                f"measurements has the name {name!r}, which must be up to 40 lowercase letters, "
                f"digits and underscores, start with a letter, and be none of {reserved_names}"
            )
        if len(bounds) != 2 or not -math.inf < bounds[0] < bounds[1] < math.inf:
            raise InputError(f"measurements.{name} = {list(bounds)} must be [low, high]")


def _create_measured_metric(measurement: Measurement) -> Metric:
    return Metric(
        measurement.name,
        lambda predictions, _: measurement.compute_mean(predictions.values),
        _bound_mean_change,
        lambda _: None,
        measurement.score_range,
        maximize=measurement.best > measurement.worst,
        needs_class_counts=False,
    )


def _bound_mean_change(counts: RecordCounts) -> Fraction:
    return Fraction(1, counts.validation_records)


def _create_mean_metric(
    kind: MetricKind,
    compute_values: Callable[[Predictions], FloatArray],
    find_problem: Callable[[Predictions], str | None],
    maximize: bool = True,
    high: float = 1.0,
) -> Metric:
    def compute_score(predictions: Predictions, counts: RecordCounts) -> float:
        values = np.nan_to_num(compute_values(predictions), nan=0 if maximize else high)
        return float(np.clip(values, 0, high).mean())

    return Metric(
        kind,
        compute_score,
        _bound_mean_change,
        find_problem,
        (0.0, high),
        maximize,
        needs_class_counts=False,
    )


def _parse_parameter(name: str, description: str, default: float, limit: float) -> float:
    try:
        value = float(name.partition("@")[2]) if "@" in name else default
    except ValueError:
        value = math.nan
    if not 0 < value < limit:
        raise InputError(f"metric {name!r}: the {description} must be above 0 and below {limit}")
    return value
