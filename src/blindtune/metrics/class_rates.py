"""Binary metrics that are normalized by the size of each class, and their sensitivities.

A class's true size is private, and a changed label changes it. So the site declares a lower bound
for each class, and a class with fewer records is padded to that size with records of chance
performance. The sensitivities then hold for any labels: a wrong declaration biases the score
towards 0.5, or the average precision towards 0, and never overspends the budget.
journal/decisions/clinical-metrics.md has the derivations.
"""

import math
from fractions import Fraction
from typing import Protocol

import numpy as np

from blindtune.metrics.predictions import Predictions
from blindtune.metrics.record_means import compute_accuracies
from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray


class RecordCounts(Protocol):
    """Public lower bounds: n validation records, p positive and q negative, with p + q <= n."""

    @property
    def validation_records(self) -> int: ...

    @property
    def positive_records(self) -> int: ...

    @property
    def negative_records(self) -> int: ...


def compute_auc(predictions: Predictions, counts: RecordCounts) -> float:
    """Return the area under the ROC curve: the Mann-Whitney statistic, with ties counting half."""
    keys, is_positive = predictions.compute_sort_keys(), predictions.select_positives()
    lowest, highest = _compute_false_positive_rates(keys, is_positive, counts.negative_records)
    return _compute_padded_mean(1 - (lowest + highest) / 2, counts.positive_records)


def bound_auc_change(counts: RecordCounts) -> Fraction:
    """Return the most that one record, its label included, changes `compute_auc`."""
    return max(
        max(
            Fraction(1, size), Fraction(1, 2 * size) + Fraction(1, counts.validation_records - size)
        )
        for size in (counts.positive_records, counts.negative_records)
    )


def compute_balanced_accuracy(predictions: Predictions, counts: RecordCounts) -> float:
    """Return the mean of the true positive rate and the true negative rate."""
    is_positive = predictions.select_positives()
    accuracies = np.nan_to_num(compute_accuracies(predictions))
    return (
        _compute_padded_mean(accuracies[is_positive], counts.positive_records)
        + _compute_padded_mean(accuracies[~is_positive], counts.negative_records)
    ) / 2


def bound_balanced_accuracy_change(counts: RecordCounts) -> Fraction:
    """Return the most that one record, its label included, changes `compute_balanced_accuracy`."""
    return Fraction(1, 2 * counts.positive_records) + Fraction(1, 2 * counts.negative_records)


def compute_true_positive_rate(
    predictions: Predictions, counts: RecordCounts, specificity: float
) -> float:
    """Return the ROC curve's mean over a window around `specificity`: 0.85 to 0.95 for 0.9.

    At a single point of the curve, one negative record could move the threshold past every
    positive record. Tied records form a straight segment of the curve.
    """
    keys, is_positive = predictions.compute_sort_keys(), predictions.select_positives()
    sizes = counts.positive_records, counts.negative_records
    return _average_roc_window(keys, is_positive, *sizes, specificity)


def compute_true_negative_rate(
    predictions: Predictions, counts: RecordCounts, sensitivity: float
) -> float:
    """Return the specificity around `sensitivity`: the true positive rate with swapped classes."""
    keys, is_positive = predictions.compute_sort_keys(), predictions.select_positives()
    sizes = counts.negative_records, counts.positive_records
    return _average_roc_window(-keys, ~is_positive, *sizes, sensitivity)


def _average_roc_window(
    keys: AnyArray,
    is_positive: BoolArray,
    positive_size: int,
    negative_size: int,
    specificity: float,
) -> float:
    lowest, highest = _compute_false_positive_rates(keys, is_positive, negative_size)
    width = _compute_window_width(specificity)
    # Clipped to [0, width], this is the part of the window in which a positive record is detected.
    start, end = (1 - specificity - rates + width / 2 for rates in (highest, lowest))
    return _compute_padded_mean(_average_ramp(start, end, width), positive_size)


def _average_ramp(start: FloatArray, end: FloatArray, width: float) -> FloatArray:
    """Return the mean of `clip(x / width, 0, 1)` over each interval, which can be one point."""
    low, high = start.clip(0, width), end.clip(0, width)
    means = (low + high) / width / 2
    integrals = (high - low) * means + (np.maximum(end, width) - np.maximum(start, width))
    return np.asarray(np.divide(integrals, end - start, out=means, where=end > start).clip(0, 1))


def bound_true_positive_rate_change(counts: RecordCounts, specificity: float) -> Fraction:
    """Return the most that one record, its label included, changes `compute_true_positive_rate`."""
    window_records = Fraction(_compute_window_width(specificity)) * counts.negative_records
    return Fraction(1, counts.positive_records) + 1 / window_records


def bound_true_negative_rate_change(counts: RecordCounts, sensitivity: float) -> Fraction:
    """Return the most that one record, its label included, changes `compute_true_negative_rate`."""
    window_records = Fraction(_compute_window_width(sensitivity)) * counts.positive_records
    return Fraction(1, counts.negative_records) + 1 / window_records


def compute_average_precision(predictions: Predictions, counts: RecordCounts) -> float:
    """Return the mean precision at the positive records' thresholds. A padded record has 0."""
    keys, is_positive = predictions.compute_sort_keys(), predictions.select_positives()
    positives = np.sort(keys[is_positive])
    true_counts = len(positives) - positives.searchsorted(positives)
    all_counts = len(keys) - np.sort(keys).searchsorted(positives)
    return float((true_counts / all_counts).sum()) / max(len(positives), counts.positive_records)


def bound_average_precision_change(counts: RecordCounts) -> Fraction:
    """Return the most that one record, its label included, changes `compute_average_precision`.

    That is 1.25 H(p + 1) / p, and the harmonic number H(m) is below ln(m) + 0.58 + 1 / 2m.
    """
    size = counts.positive_records
    return Fraction(1.25 * (math.log(size + 1) + 0.58 + 0.5 / (size + 1)) / size)


def _compute_window_width(specificity: float) -> float:
    return min(specificity, 1 - specificity)


def _compute_false_positive_rates(
    keys: AnyArray, is_positive: BoolArray, padded_size: int
) -> tuple[FloatArray, ...]:
    """Return, per positive record, the fraction of the padded negative records that outrank it.

    The first array excludes the records that tie with it, and the second includes them.
    """
    positives, negatives = keys[is_positive], np.sort(keys[~is_positive])
    size = max(len(negatives), padded_size)
    ranks = negatives.searchsorted(positives, "right"), negatives.searchsorted(positives)
    return tuple(0.5 + (len(negatives) / 2 - rank) / size for rank in ranks)


def _compute_padded_mean(values: FloatArray, padded_size: int) -> float:
    return 0.5 + float((values - 0.5).sum()) / max(len(values), padded_size)
