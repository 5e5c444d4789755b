"""Scores an untrusted model by subsample and aggregate. See journal/decisions/shared-models.md.

Hostile weights can make one record change any prediction of the same call, or fail that call. So
each of `BLOCK_COUNT` blocks of records has its own call, and the score is the mean of theirs.
"""

import hashlib

import numpy as np

from blindtune.metrics.catalog import Metric, parse_metric
from blindtune.metrics.class_rates import RecordCounts
from blindtune.schema.arrays import IntArray
from blindtune.schema.errors import InputError

# One record moves the score by at most the inverse of this.
BLOCK_COUNT = 16
# A block without one of the classes has an AUC of 0.5. With this many, under 0.7% of them do.
MIN_CLASS_RECORDS = 5 * BLOCK_COUNT
# The others are biased in small blocks.
BLOCK_METRIC_KINDS = ("accuracy", "log_loss", "brier", "dice", "auc", "balanced_accuracy")


def check_block_metric(name: str, counts: RecordCounts | None = None) -> None:
    """Raise InputError unless blocks estimate the metric. With `counts`, check those too."""
    metric = parse_metric(name)
    if metric.kind not in BLOCK_METRIC_KINDS:
        raise InputError(
            f"metric {name!r} of an untrusted model must be one of {', '.join(BLOCK_METRIC_KINDS)}"
        )
    if counts is None:
        return
    if counts.validation_records < BLOCK_COUNT:
        raise InputError(f"an untrusted model needs validation_records >= {BLOCK_COUNT}")
    class_count = min(counts.positive_records, counts.negative_records)
    if metric.needs_class_counts and class_count < MIN_CLASS_RECORDS:
        raise InputError(
            f"metric {name!r} of an untrusted model needs positive_records and "
            f"negative_records >= {MIN_CLASS_RECORDS}"
        )


def split_records(record_count: int) -> list[IntArray]:
    """Return each block's record indices. They depend on no record, and on no library version."""
    order = sorted(range(record_count), key=lambda index: hashlib.sha256(b"%d" % index).digest())
    return [np.sort(order[start::BLOCK_COUNT]) for start in range(BLOCK_COUNT)]


def average_blocks(metric: Metric, scores: list[float]) -> float:
    """Return the mean of the blocks' scores. NaN, as of a failed block, counts as the worst."""
    low, high = metric.score_range
    values = np.nan_to_num(scores, nan=low if metric.maximize else high)
    return float(values.clip(low, high).mean())
