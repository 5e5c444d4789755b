"""Samples how long a diverged training would have taken.

See journal/decisions/trainer-failures.md.
"""

from collections.abc import Sequence

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.site.training.failure_regions import Observation, is_number

_RIDGE_PENALTIES = np.logspace(-2, 4, 7)
_MIN_SECONDS = 1e-3
_MIN_QUADRATIC_FIT_COUNT = 16


def sample_delay_seconds(
    diverged: Observation, successes: Sequence[Observation], rng: np.random.Generator
) -> float:
    """Return the delay with which `diverged` takes as long as a random successful run like it.

    That time is a ridge regression of the log time per epoch on the settings, plus a draw from its
    residuals. A run that already took a plausible time gets no delay, because the maximum of two
    draws would be late.
    """
    observations = [diverged, *successes]
    epochs = np.array([max(item.epochs - item.completed_epochs, 1) for item in observations])
    log_seconds = np.log([max(item.seconds, _MIN_SECONDS) for item in successes])
    features = np.column_stack([*_encode_settings(observations), np.log(epochs)])
    targets = log_seconds + np.log(epochs[0] / epochs[1:])
    fitted = _fit_log_seconds(features, targets)
    if len(successes) >= _MIN_QUADRATIC_FIT_COUNT:
        # A constant start-up time makes the log time convex in the first fit.
        fitted = _fit_log_seconds(np.c_[features, (fitted - targets.mean()) ** 2], targets)
    lowest, drawn = np.quantile(fitted[0] + targets - fitted[1:], [0, rng.random()])
    observed = np.r_[log_seconds, targets]
    lowest, drawn = np.exp(np.clip([lowest, drawn], observed.min(), observed.max()))
    return float(drawn - diverged.seconds) if diverged.seconds < lowest else 0.0


def _fit_log_seconds(features: FloatArray, targets: FloatArray) -> FloatArray:
    """Return a value for each row of `features`. The first row has no target."""
    features = features - features[1:].mean(axis=0)
    slopes = _fit_slopes(features[1:], targets - targets.mean())
    return np.asarray(targets.mean() + features @ slopes)


def _fit_slopes(design: FloatArray, targets: FloatArray) -> FloatArray:
    """Return the ridge slopes of centered data, at the penalty of least leave-one-out error."""
    left, singular_values, right = np.linalg.svd(design, full_matrices=False)
    gains = singular_values / (singular_values**2 + _RIDGE_PENALTIES[:, None])
    slopes: FloatArray = gains * (targets @ left) @ right
    leverages = gains * singular_values @ left.T**2 + 1 / len(targets)
    errors = (targets - slopes @ design.T) / np.maximum(1 - leverages, 1e-12)
    return slopes[np.square(errors).sum(axis=1).argmin(), :]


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
