"""Metrics that are a mean over records. Each function returns one value per record, or NaN."""

import numpy as np

from blindtune.metrics.predictions import DECISION_THRESHOLD, Predictions
from blindtune.schema.arrays import FloatArray
from blindtune.schema.errors import InputError


def compute_accuracies(predictions: Predictions) -> FloatArray:
    """Return 1 where the label has the highest score. A tie goes to the lowest class."""
    scores, is_label = predictions.get_class_scores()
    is_correct = is_label[np.arange(len(scores)), scores.argmax(axis=1)]
    return np.where(np.isnan(scores).any(axis=1), np.nan, is_correct)


def compute_log_losses(predictions: Predictions) -> FloatArray:
    """Return the cross-entropies, in nats."""
    scores, is_label = predictions.get_class_scores()
    with np.errstate(divide="ignore"):
        losses: FloatArray = -np.log(np.clip(scores.sum(axis=1, where=is_label), 0, 1))
    return losses


def compute_brier_scores(predictions: Predictions) -> FloatArray:
    """Return half the squared errors over all classes, which is (p - label)**2 for two classes."""
    scores, is_label = predictions.get_class_scores()
    errors: FloatArray = ((np.clip(scores, 0, 1) - is_label) ** 2).sum(axis=1) / 2
    return errors


def compute_dice_coefficients(predictions: Predictions) -> FloatArray:
    """Return the overlap of each record's two masks. Two empty masks have a coefficient of 1."""
    if predictions.values.shape != predictions.labels.shape:
        raise InputError(
            f"predictions have shape {predictions.values.shape} and labels "
            f"{predictions.labels.shape}; dice needs masks of equal shapes"
        )
    coefficients = np.full(len(predictions), np.nan)
    for index, values in enumerate(predictions.values):
        if not np.isnan(values).any():
            predicted, expected = values > DECISION_THRESHOLD, predictions.labels[index] > 0
            area = np.count_nonzero(predicted) + np.count_nonzero(expected)
            coefficients[index] = 2 * np.count_nonzero(predicted & expected) / area if area else 1
    return coefficients
