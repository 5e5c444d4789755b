"""The least noise that a site accepts in a study's terms. The leader checks commands by it too."""

import itertools

import numpy as np

from blindtune.privacy.exposure import MAX_TRIAL_VALUE_COUNT
from blindtune.protocol.messages import StudyTerms
from blindtune.schema.errors import InputError

_ROUNDING_MARGIN = 1e-3


def check_noise_floor(terms: StudyTerms, minimum_total_noise: float) -> None:
    """Raise `InputError` if a value, or all values of one trial together, are too precise."""
    noise = min(itertools.chain(terms.total_noise, terms.reported_noise, *terms.tracked_noise))
    if noise < minimum_total_noise:
        raise InputError(
            f"total_noise = {noise:g} is below minimum_total_noise = {minimum_total_noise:g}"
        )
    count = _compute_trial_precision(terms) * minimum_total_noise**2
    if count > MAX_TRIAL_VALUE_COUNT * (1 + _ROUNDING_MARGIN):
        raise InputError(
            f"the rungs and metrics of one trial are as precise as {count:.3g} values at "
            f"minimum_total_noise = {minimum_total_noise:g}; the limit is "
            f"{MAX_TRIAL_VALUE_COUNT}, so raise total_noise"
        )


def _compute_trial_precision(terms: StudyTerms) -> float:
    """Return the sum of `1 / noise**2` over all rungs of a trial, or a confirmation's if higher."""
    with np.errstate(over="ignore"):
        precisions = np.power([terms.total_noise, *terms.tracked_noise], -2.0).sum(axis=0)
        reported_precision = np.power(terms.reported_noise, -2.0).sum()
    return float(max(precisions.sum(), precisions[-1] + reported_precision))
