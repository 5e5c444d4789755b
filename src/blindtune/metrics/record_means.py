"""Metrics that are a mean over records. Each function returns one value per record, or NaN."""

import numpy as np

from blindtune.metrics.predictions import Predictions
from blindtune.schema.arrays import FloatArray


def compute_accuracies(predictions: Predictions) -> FloatArray:
    """Return 1 where the label has the highest score. A tie goes to the lowest class."""
    scores, is_label = predictions.get_class_scores(), predictions.get_one_hot_labels()
    is_correct = is_label[np.arange(len(scores)), scores.argmax(axis=1)]
    return np.where(np.isnan(scores).any(axis=1), np.nan, is_correct)


def compute_log_losses(predictions: Predictions) -> FloatArray:
    """Return the cross-entropies, in nats."""
    probabilities, is_label = predictions.get_probabilities(), predictions.get_one_hot_labels()
    with np.errstate(divide="ignore"):
        losses: FloatArray = -np.log(probabilities.sum(axis=1, where=is_label))
    return losses


def compute_brier_scores(predictions: Predictions) -> FloatArray:
    """Return half the squared errors over all classes, which is (p - label)**2 for two classes."""
    probabilities, is_label = predictions.get_probabilities(), predictions.get_one_hot_labels()
    return np.where(is_label.any(axis=1), ((probabilities - is_label) ** 2).sum(axis=1) / 2, np.nan)
