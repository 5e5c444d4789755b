"""What an evaluation costs a site, by the sensitivities of docs/reference-metrics.md."""

import math
from collections.abc import Sequence

import numpy as np

from blindtune.protocol.messages import DatasetProfile, StudyTerms
from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import MAX_RUNG_COUNT, StudySpec
from blindtune.simulation.checker import bounds

CONFIRMATION_INDEX = MAX_RUNG_COUNT
# The manual gives the sensitivity of the metrics over classes only within this factor.
_CLASS_SENSITIVITY_RATIO = 1.6
_ROUNDING_RATIO = 1.001


def is_untrusted(terms: StudyTerms | StudySpec, dataset: DatasetProfile) -> bool:
    """Return whether the study has shared models of a source that the site's policy lacks."""
    if (source := terms.shared_models) is None:
        return False
    limits = dataset.trainer_limits.get(terms.trainer)
    if not (limits and (policy := limits.shared_models) and (source.suppliers or source.digests)):
        return True
    return bool(
        set(source.suppliers).difference(policy.trusted_suppliers)
        or set(source.digests).difference(policy.trusted_digests)
    )


def compute_class_sensitivity(metric: str | None, dataset: DatasetProfile) -> float | None:
    """Return None for a mean over the records, and infinity if the site has no class counts."""
    kind, _, parameter = (metric or "").partition("@")
    if kind not in ("auc", "balanced_accuracy", "sensitivity", "specificity", "auprc"):
        return None
    positives, negatives = dataset.budget.positive_records, dataset.budget.negative_records
    if min(positives, negatives) < 1:
        return math.inf
    width = min(rate := float(parameter or 0.9), 1 - rate)
    return {
        "auc": 1 / min(positives, negatives),
        "balanced_accuracy": 0.5 / positives + 0.5 / negatives,
        "sensitivity": 1 / positives + 1 / (width * negatives),
        "specificity": 1 / negatives + 1 / (width * positives),
        "auprc": 1.25 * (math.log(positives) + 0.57) / positives,
    }[kind]


def compute_study_costs(terms: StudyTerms, dataset: DatasetProfile, weight: float) -> FloatArray:
    """Return the lowest and the highest correct charge, by rung and at `CONFIRMATION_INDEX`.

    A value costs rho = sensitivity**2 / (2 variance) (Bun and Steinke, 2016).
    """

    def compute_value_costs(metric: str | None, noise: Sequence[float]) -> FloatArray:
        sensitivity, ratio = compute_class_sensitivity(metric, dataset), _CLASS_SENSITIVITY_RATIO
        if is_untrusted(terms, dataset):
            sensitivity, ratio = 1 / bounds.UNTRUSTED_BLOCK_COUNT, _ROUNDING_RATIO
        elif sensitivity is None:
            sensitivity, ratio = 1 / dataset.budget.validation_records, _ROUNDING_RATIO
        unit_count = math.floor(weight * bounds.FIXED_POINT_SCALE * min(sensitivity, 1)) + 1
        ratios = np.outer([1, ratio], unit_count / bounds.FIXED_POINT_SCALE / np.array(noise))
        return np.asarray(ratios**2 / 2)

    costs, rung_count = np.zeros((2, CONFIRMATION_INDEX + 1)), len(terms.rung_epochs)
    metrics, noises = (
        (terms.metric, *terms.tracked_metrics),
        (terms.total_noise, *terms.tracked_noise),
    )
    costs[:, :rung_count] = sum(map(compute_value_costs, metrics, noises))
    costs[:, CONFIRMATION_INDEX] = costs[:, rung_count - 1]
    for metric, noise in zip(terms.reported_metrics, terms.reported_noise, strict=True):
        costs[:, CONFIRMATION_INDEX:] += compute_value_costs(metric, [noise])
    return costs
