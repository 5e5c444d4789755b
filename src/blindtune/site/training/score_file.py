"""Reads what a trainer returned: one number, or per-record predictions and labels."""

import json
import math
import zipfile
import zlib
from pathlib import Path

import numpy as np

from blindtune.metrics.catalog import Metric, parse_metric
from blindtune.metrics.class_rates import RecordCounts
from blindtune.metrics.predictions import Predictions
from blindtune.schema.errors import InputError
from blindtune.site.training.trainer_process import TrainingError
from blindtune.site.training.training import Scores


def read_scores(
    path: Path,
    metric_names: tuple[str, ...],
    counts: RecordCounts,
    score_range: tuple[float, float],
) -> Scores:
    """Raises TrainingError only for the file's structure, never for a value in it."""
    try:
        result = _parse_score_file(path)
        if isinstance(result, Predictions):
            return _compute_metrics(result, list(map(parse_metric, metric_names)), counts)
    except InputError as error:
        raise TrainingError(str(error)) from None
    if not math.isfinite(result):
        return Scores((math.nan,) * max(len(metric_names), 1), has_diverged=True)
    if metric_names:
        raise TrainingError("the trainer has metrics in the policy, so it must return predictions")
    if score_range[0] <= result <= score_range[1]:
        return Scores((result,), has_diverged=False)
    return Scores((result,), False, f"the score is not within score_range = {list(score_range)}")


def _parse_score_file(path: Path) -> float | Predictions:
    try:
        if zipfile.is_zipfile(path):
            with np.load(path) as arrays:
                values, labels = arrays["predictions"], arrays["labels"]
        elif (text := path.read_text(encoding="utf-8-sig")).lstrip().startswith("{"):
            arrays = json.loads(text)
            values, labels = (np.array(arrays[key], float) for key in ("predictions", "labels"))
        else:
            return float(text)
    except (OSError, ValueError, TypeError, KeyError, EOFError, zlib.error, zipfile.BadZipFile):
        # The cause quotes the file, which may hold a score, so it is dropped.
        raise TrainingError(
            "the trainer's result is neither one number nor numeric arrays named "
            "'predictions' and 'labels'"
        ) from None
    return Predictions(values, labels)


def _compute_metrics(
    predictions: Predictions, metrics: list[Metric], counts: RecordCounts
) -> Scores:
    if not metrics:
        raise InputError("the trainer returns predictions, so the policy must list its metrics")
    if len(predictions) < counts.validation_records:
        raise InputError(
            f"the trainer returned {len(predictions)} predictions, fewer than "
            f"validation_records = {counts.validation_records}"
        )
    values = tuple(metric.compute_score(predictions, counts) for metric in metrics)
    # The coordinator sees the delay of a diverged run, so a few records must not cause it.
    has_diverged = bool(np.isfinite(predictions.values).mean() < 0.5)
    return Scores(values, has_diverged, _find_problem(predictions, metrics, counts))


def _find_problem(
    predictions: Predictions, metrics: list[Metric], counts: RecordCounts
) -> str | None:
    kinds = {metric.kind for metric in metrics}
    if kinds != {"auc"} and (predictions.values.min() < 0 or predictions.values.max() > 1):
        return "the predictions are not probabilities between 0 and 1"
    if kinds != {"dice"} and not predictions.get_class_scores()[1].any(axis=1).all():
        return "some labels are not class indices, which start at 0"
    if any(metric.needs_class_counts for metric in metrics):
        _, is_positive = predictions.get_binary_scores()
        for name, declared_count, is_member in (
            ("positive_records", counts.positive_records, is_positive),
            ("negative_records", counts.negative_records, ~is_positive),
        ):
            if is_member.sum() < declared_count:
                return f"{name} = {declared_count} is too high, which biases scores towards 0.5"
    return None
