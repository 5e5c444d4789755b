"""A model's predictions for a site's validation records."""

from dataclasses import dataclass

import numpy as np

from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray
from blindtune.schema.errors import InputError

DECISION_THRESHOLD = 0.5


@dataclass(frozen=True)
class Predictions:
    """One prediction and one label per record, along the first axis.

    Only shapes and types raise errors. An invalid value counts as the worst prediction for its own
    record, because an error or a NaN score would let one record decide the whole result.
    """

    values: AnyArray
    labels: AnyArray

    def __post_init__(self) -> None:
        for name, array in (("predictions", self.values), ("labels", self.labels)):
            if array.dtype.kind not in "biuf" or not array.ndim or not array.size:
                raise InputError(f"{name} must be an array of numbers, with one row per record")
        if len(self.values) != len(self.labels):
            raise InputError(
                f"there are {len(self.values)} predictions but {len(self.labels)} labels"
            )

    def __len__(self) -> int:
        return len(self.labels)

    def get_class_scores(self) -> tuple[FloatArray, BoolArray]:
        """Return each class's score and the one-hot labels, both with shape (records, classes)."""
        if self.values.ndim > 2 or self.labels.size != len(self):
            raise InputError(
                f"predictions have shape {self.values.shape} and labels {self.labels.shape}; "
                "expected (records,) or (records, classes), and (records,)"
            )
        scores = self.values.reshape(len(self), -1).astype(np.float64)
        if scores.shape[1] == 1:
            scores = np.hstack([1 - scores, scores])
        return scores, self.labels.reshape(-1, 1) == np.arange(scores.shape[1])

    def get_binary_scores(self) -> tuple[FloatArray, BoolArray]:
        """Return each record's score for class 1, and whether its label is 1."""
        scores, is_label = self.get_class_scores()
        if scores.shape[1] != 2:
            raise InputError(f"predictions have {scores.shape[1]} classes; this metric needs 2")
        is_positive = is_label[:, 1]
        worst_scores = np.where(is_positive, -np.inf, np.inf)
        return np.where(np.isnan(scores[:, 1]), worst_scores, scores[:, 1]), is_positive
