"""Binary metrics that are normalized by the size of each class, and their sensitivities.

A class's true size is private, and a changed label changes it. So the site declares a lower bound
for each class, and a class with fewer records is padded to that size with records of chance
performance. The sensitivities then hold for any labels: a wrong declaration biases the score
towards 0.5, and never overspends the budget. journal/clinical-metrics.md has the derivations.
"""

from fractions import Fraction
from typing import Protocol

import numpy as np

from blindtune.metrics.predictions import Predictions
from blindtune.metrics.record_means import compute_accuracies
from blindtune.schema.arrays import FloatArray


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
    false_positive_rates = _compute_false_positive_rates(predictions, counts.negative_records)
    return _compute_padded_mean(1 - false_positive_rates, counts.positive_records)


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
    positive record.
    """
    false_positive_rates = _compute_false_positive_rates(predictions, counts.negative_records)
    width = _compute_window_width(specificity)
    margins = np.clip(1 - specificity - false_positive_rates, -width, width) / width
    return _compute_padded_mean(np.clip(0.5 + margins, 0, 1), counts.positive_records)


def bound_true_positive_rate_change(counts: RecordCounts, specificity: float) -> Fraction:
    """Return the most that one record, its label included, changes `compute_true_positive_rate`."""
    window_records = Fraction(_compute_window_width(specificity)) * counts.negative_records
    return Fraction(1, counts.positive_records) + 1 / window_records


def _compute_window_width(specificity: float) -> float:
    return min(specificity, 1 - specificity)


def _compute_false_positive_rates(predictions: Predictions, padded_size: int) -> FloatArray:
    """Return, per positive record, the fraction of the padded negative records that outrank it."""
    keys, is_positive = predictions.compute_sort_keys(), predictions.select_positives()
    positives, negatives = keys[is_positive], np.sort(keys[~is_positive])
    ranks = (negatives.searchsorted(positives) + negatives.searchsorted(positives, "right")) / 2
    return 0.5 + (len(negatives) / 2 - ranks) / max(len(negatives), padded_size)


def _compute_padded_mean(values: FloatArray, padded_size: int) -> float:
    return 0.5 + float((values - 0.5).sum()) / max(len(values), padded_size)
