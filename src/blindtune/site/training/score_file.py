"""Reads what a trainer returned: one number or per-record predictions, and its measurements."""

import dataclasses
import json
import math
import zipfile
import zlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np

from blindtune.metrics.catalog import Metric, parse_metric
from blindtune.metrics.class_rates import RecordCounts
from blindtune.metrics.measurements import OWN_SCORE_NAME, is_measurement
from blindtune.metrics.predictions import Predictions
from blindtune.schema.arrays import AnyArray
from blindtune.schema.errors import InputError
from blindtune.site.training.trainer_process import TrainingError
from blindtune.site.training.training import Scores

# The trainer's own score or its predictions, and the measurements that it has returned.
_Result: TypeAlias = tuple[float | Predictions, dict[str, AnyArray]]


def read_scores(
    path: Path,
    metric_names: tuple[str, ...],
    counts: RecordCounts,
    score_range: tuple[float, float],
) -> Scores:
    """Raises TrainingError only for the file's structure, never for a value in it."""
    measured = {name: parse_metric(name) for name in metric_names if is_measurement(name)}
    names = [name for name in metric_names if name not in (*measured, OWN_SCORE_NAME)]
    try:
        result, arrays = _parse_score_file(path, [metric.kind for metric in measured.values()])
        if isinstance(result, Predictions):
            scores = _compute_metrics(result, list(map(parse_metric, names)), counts)
        elif not math.isfinite(result):
            values = (math.nan,) * max(len(metric_names), 1)
            return Scores(values, has_diverged=True, has_lost_model=True)
        elif names:
            raise InputError("the trainer has metrics in the policy, so it must return predictions")
        else:
            scores = _check_own_score(result, score_range)
        if scores.has_diverged:  # It may have skipped them, and a failure would be visible.
            arrays = {metric.kind: np.array(np.nan) for metric in measured.values()} | arrays
        means = {name: _average_values(item, arrays, counts) for name, item in measured.items()}
    except InputError as error:
        raise TrainingError(str(error)) from None
    others = iter(scores.values)
    values = tuple(means[name] if name in means else next(others) for name in metric_names)
    return scores._replace(values=values or scores.values)


def has_nan_score(path: Path) -> bool:
    """Return False for a missing file, or any other content: a worker's trainer needs no score."""
    try:
        result, _ = _parse_score_file(path, [])
    except InputError:
        return False
    return not isinstance(result, Predictions) and math.isnan(result)


def _average_values(metric: Metric, arrays: Mapping[str, AnyArray], counts: RecordCounts) -> float:
    if (values := arrays.get(metric.kind)) is None:
        raise InputError(f"the trainer's result lacks its measurement {metric.kind!r}")
    is_sized = values.size == 1 or values.shape == (counts.validation_records,)
    if not is_sized or values.dtype.kind not in "biuf":
        raise InputError(
            f"measurement {metric.kind!r} has shape {values.shape} and dtype {values.dtype}; "
            f"return one number, or validation_records = {counts.validation_records} numbers"
        )
    return metric.compute_score(Predictions(values.ravel(), values.ravel()), counts)


def _check_own_score(result: float, score_range: tuple[float, float]) -> Scores:
    if score_range[0] <= result <= score_range[1]:
        return Scores((result,), has_diverged=False)
    return Scores((result,), False, f"the score is not within score_range = {list(score_range)}")


def limit_recovery(scores: Scores, earlier: Scores, metric_names: tuple[str, ...]) -> Scores:
    """Keep each score `earlier.nan_fraction` of its range away from the best value.

    A trial with only NaN predictions keeps the worst score. With this limit, one with a single
    finite prediction differs from that by no more than the charge for that record.
    """
    if not (fraction := earlier.nan_fraction):
        return scores
    values = []
    for value, metric in zip(scores.values, map(parse_metric, metric_names), strict=True):
        low, high = metric.score_range
        margin = fraction * (high - low)
        bounds = (low, high - margin) if metric.maximize else (low + margin, high)
        values.append(float(np.clip(value, *bounds)))
    return scores._replace(values=tuple(values), nan_fraction=max(scores.nan_fraction, fraction))


def _parse_score_file(path: Path, measurements: list[str]) -> _Result:
    """Library errors can quote the file, which may hold a score, so their text is dropped."""
    # `numpy.savez` and `numpy.save` append these suffixes to a path.
    candidates = (path.with_name(path.name + suffix) for suffix in ("", ".npz", ".npy"))
    paths = [candidate for candidate in candidates if candidate.exists()]
    if not paths:
        raise InputError("the trainer wrote no file at BLINDTUNE_SCORE_FILE")
    if len(paths) > 1:
        raise InputError(f"the trainer wrote both {paths[0].name} and {paths[1].name}")
    try:
        with paths[0].open("rb") as file:
            if not file.peek().startswith((b"PK\x03\x04", b"PK\x05\x06")):
                return _parse_text(file.read().decode("utf-8-sig").strip(), measurements)
            with np.load(file) as arrays:
                return _read_arrays(arrays, measurements)
    except UnicodeDecodeError:
        raise InputError(
            "the score file is neither UTF-8 text nor an .npz archive; write arrays with "
            "numpy.savez(path, predictions=..., labels=...)"
        ) from None
    except (EOFError, zlib.error, zipfile.BadZipFile, NotImplementedError):
        raise InputError("the score file is a truncated or corrupt .npz archive") from None
    except OSError as error:
        raise InputError(f"cannot read the score file: {error.strerror}") from None


def _parse_text(text: str, measurements: list[str]) -> _Result:
    if not text:
        raise InputError("the score file is empty")
    try:
        if not text.startswith("{"):
            return float(text), {}
        arrays = json.loads(text)
    except json.JSONDecodeError as error:
        raise InputError(f"the score file is invalid JSON: {error.msg}") from None
    except (ValueError, RecursionError):
        raise InputError("the score file's text is neither one number nor a JSON object") from None
    return _read_arrays(arrays, measurements, float)


def _read_arrays(
    arrays: Mapping[str, Any], measurements: list[str], dtype: type | None = None
) -> _Result:
    def read_array(name: str) -> AnyArray:
        try:
            return np.asarray(arrays[name], dtype)
        except KeyError:
            raise InputError(f"the trainer's result has no array named {name!r}") from None
        except (ValueError, TypeError, OverflowError):
            raise InputError(
                f"{name} are not a numeric array: they have rows of unequal lengths, strings or "
                "objects"
            ) from None

    measured = {name: read_array(name) for name in measurements if name in arrays}
    if "predictions" in arrays or OWN_SCORE_NAME not in arrays:
        return Predictions(read_array("predictions"), read_array("labels")), measured
    if (score := read_array(OWN_SCORE_NAME)).size != 1 or score.dtype.kind not in "biuf":
        raise InputError(f"the trainer's {OWN_SCORE_NAME!r} must be one number")
    return float(score.item()), measured


def _compute_metrics(
    predictions: Predictions, metrics: list[Metric], counts: RecordCounts
) -> Scores:
    if not metrics:
        raise InputError("the trainer returns predictions, so the policy must list its metrics")
    # A repeated record has a multiple of the charged sensitivity, unless that is the whole range.
    if counts.validation_records not in (1, len(predictions)):
        relation = "fewer" if len(predictions) < counts.validation_records else "more"
        raise InputError(
            f"the trainer returned {len(predictions)} predictions, {relation} than "
            f"validation_records = {counts.validation_records}; return exactly one row per record, "
            "from a sampler that neither repeats nor drops records"
        )
    values = tuple(float(metric.compute_score(predictions, counts)) for metric in metrics)
    # The coordinator sees the delay of a diverged run, so a few records must not cause it.
    is_finite = np.isfinite(predictions.values)
    if is_finite.ndim == 2:  # Beside a finite value, -inf is the logarithm of a probability of 0.
        is_finite |= (predictions.values == -np.inf) & is_finite.any(axis=1, keepdims=True)
    finite_fraction = float(is_finite.mean())
    # An infinite value alone can be a valid sort key.
    rows = predictions.values.reshape(len(predictions), -1)
    nan_fraction = float((np.isnan(rows).any(axis=1) & ~np.isfinite(rows).any(axis=1)).mean())
    problem = _find_problem(predictions, metrics, counts)
    as_logits = dataclasses.replace(predictions, are_logits=True)
    return Scores(
        values,
        has_diverged=finite_fraction < 0.5,
        problem=problem,
        has_lost_model=nan_fraction == 1,
        has_logits=predictions.values.ndim == 2 and predictions.has_logits(),
        problem_if_logits=problem and _find_problem(as_logits, metrics, counts),
        padding_problem=_find_padding_problem(predictions, metrics, counts),
        nan_fraction=nan_fraction,
    )


def _find_problem(
    predictions: Predictions, metrics: list[Metric], counts: RecordCounts
) -> str | None:
    for metric in metrics:
        if problem := metric.find_problem(predictions):
            return problem
    return _find_padding_problem(predictions, metrics, counts)


def _find_padding_problem(
    predictions: Predictions, metrics: list[Metric], counts: RecordCounts
) -> str | None:
    if any(metric.needs_class_counts for metric in metrics):
        is_positive = predictions.select_positives()
        for name, declared_count, is_member in (
            ("positive_records", counts.positive_records, is_positive),
            ("negative_records", counts.negative_records, ~is_positive),
        ):
            if is_member.sum() < declared_count:
                return f"{name} = {declared_count} is too high, which biases the scores"
    return None
