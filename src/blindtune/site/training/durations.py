"""Estimates how long a diverged training would have taken. See journal/trainer-failures.md."""

from collections.abc import Sequence

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.site.training.failure_regions import Observation, is_number

_DEVIATION_COUNT = 2.5
# Each slope has a prior variance of 1, and the log time one of about this around the regression.
_PRIOR_NOISE_VARIANCE = 0.02
_MIN_SECONDS = 1e-3


def estimate_training_seconds(training: Observation, successes: Sequence[Observation]) -> float:
    """Return a high quantile of the time of `training`, at most that of the slowest success.

    It is that of a Bayesian linear regression of the log time per epoch on the settings.
    """
    observations = [training, *successes]
    epochs = np.array([max(item.epochs - item.completed_epochs, 1) for item in observations])
    seconds = np.array([max(item.seconds, _MIN_SECONDS) for item in successes])
    features = np.column_stack([*_encode_settings(observations), np.log(epochs)])
    features -= features[1:].mean(axis=0)
    point, design, targets = features[0], features[1:], np.log(seconds / epochs[1:])
    inverse = np.linalg.inv(design.T @ design + _PRIOR_NOISE_VARIANCE * np.eye(len(point)))
    slopes = inverse @ design.T @ targets
    residuals = targets - targets.mean() - design @ slopes
    free_count = len(targets) - np.trace(inverse @ design.T @ design)
    variance = (residuals @ residuals + _PRIOR_NOISE_VARIANCE) / free_count
    variance *= 1 + 1 / len(targets) + point @ inverse @ point
    quantile = (
        np.log(epochs[0]) + targets.mean() + point @ slopes + _DEVIATION_COUNT * variance**0.5
    )
    return float(np.exp(min(quantile, np.log(seconds * (epochs[0] / epochs[1:]).clip(1)).max())))


def _encode_settings(observations: Sequence[Observation]) -> list[FloatArray]:
    """Return columns of numbers, as logarithms if positive, and indicators of other values."""
    columns: list[FloatArray] = []
    for name in sorted({name for item in observations for name in item.params}):
        values = [item.params.get(name) for item in observations]
        labels = np.array(["" if is_number(value) else repr(value) for value in values])
        columns += [(labels == label).astype(np.float64) for label in np.unique(labels)]
        if len(numbers := np.array(list(filter(is_number, values)), np.float64)):
            numbers = np.log(numbers) if numbers.min() > 0 else numbers / (np.ptp(numbers) or 1)
            columns.append(np.zeros(len(values)))
            columns[-1][labels == ""] = numbers - numbers.mean()
    return columns
