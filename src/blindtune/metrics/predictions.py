"""A model's predictions for a site's validation records."""

from dataclasses import dataclass

import numpy as np

from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray
from blindtune.schema.errors import InputError

# The accepted rounding error of a probability and of a row's sum. bfloat16 has up to 0.008.
PROBABILITY_TOLERANCE = 0.02


def select_probabilities(values: AnyArray) -> BoolArray:
    """Return which `values` are in [0, 1], within `PROBABILITY_TOLERANCE`."""
    return (values >= -PROBABILITY_TOLERANCE) & (values <= 1 + PROBABILITY_TOLERANCE)


@dataclass(frozen=True)
class Predictions:
    """One prediction and one label per record, along the first axis.

    Only shapes and types raise errors or select an interpretation. An invalid value counts as the
    worst prediction for its own record, because any other effect would let one record decide the
    whole result. The `find_*_problem` methods describe such values for the site's administrator.

    Attributes:
        are_logits: The same trainer has returned logits in another training. It changes no score.
    """

    values: AnyArray
    labels: AnyArray
    are_logits: bool = False

    def __post_init__(self) -> None:
        for name, array in (("predictions", self.values), ("labels", self.labels)):
            if array.dtype.kind not in "biuf":
                raise InputError(f"{name} have dtype {array.dtype}; expected bool, int or float")
            if not array.ndim or not array.size:
                raise InputError(f"{name} have shape {array.shape}; expected one row per record")
        if len(self.values) != len(self.labels):
            raise InputError(f"{self.describe_shapes()}; both need one row per record")

    def __len__(self) -> int:
        return len(self.labels)

    def describe_shapes(self) -> str:
        return f"predictions have shape {self.values.shape} and labels {self.labels.shape}"

    def get_one_hot_labels(self) -> BoolArray:
        """Return shape (records, classes). The row of an invalid label is all False."""
        class_indices = np.arange(max(self._get_columns().shape[1], 2))
        return np.asarray(self.labels.reshape(-1, 1) == class_indices)

    def get_probabilities(self) -> FloatArray:
        """Return shape (records, classes), with NaN in each row that is not a distribution."""
        columns = self._get_columns()
        columns = np.where(select_probabilities(columns), columns.clip(0, 1), np.nan)
        if columns.shape[1] == 1:
            return np.hstack([1 - columns, columns])
        sums = columns.sum(axis=1, keepdims=True)
        return columns / np.where(np.abs(sums - 1) <= PROBABILITY_TOLERANCE, sums, np.nan)

    def get_class_scores(self) -> FloatArray:
        """Return scores whose argmax is the predicted class. One column must be a probability."""
        columns = self._get_columns()
        return columns if columns.shape[1] > 1 else self.get_probabilities()

    def select_positives(self) -> BoolArray:
        """Return which records have the label 1, of two classes."""
        is_label = self.get_one_hot_labels()
        if is_label.shape[1] != 2:
            raise InputError(f"{self.describe_shapes()}; this metric needs 2 classes")
        return is_label[:, 1]

    def compute_sort_keys(self) -> AnyArray:
        """Return keys that order the records by their probability of class 1.

        The difference of two columns has that order for probabilities, their logarithms and logits.
        Its rounding error (Knuth's TwoSum) is the imaginary part, by which NumPy breaks ties, so
        probabilities below 1e-16 stay distinct.
        """
        worst_keys = np.where(self.select_positives(), -np.inf, np.inf)
        *others, positive = self._get_columns().T
        negative = others[0] if others else 0.0
        with np.errstate(invalid="ignore", over="ignore"):
            difference = positive - negative
            rounded = difference + negative
            error = (positive - rounded) - (negative + (difference - rounded))
        is_valid = ~np.isnan(difference) & self.get_one_hot_labels().any(axis=1)
        return np.where(is_valid, difference + 1j * np.nan_to_num(error), worst_keys)

    def find_probability_problem(self) -> str | None:
        """Check the input of `get_probabilities`. A non-finite row is divergence, not a problem."""
        columns = self._get_columns()
        is_finite = np.isfinite(columns).all(axis=1)
        if not select_probabilities(columns[is_finite]).all():
            return (
                f"the predictions of shape {self.values.shape} are not probabilities between 0 and "
                "1; apply sigmoid or softmax to logits, and return no class indices"
            )
        if np.isnan(self.get_probabilities()[is_finite]).any():
            return f"the rows of the predictions of shape {self.values.shape} do not sum to 1"
        return self._find_label_problem()

    def find_class_score_problem(self) -> str | None:
        """Check the input of `get_class_scores`."""
        has_one_column = self.values.size == len(self)
        return self.find_probability_problem() if has_one_column else self._find_label_problem()

    def find_sort_key_problem(self) -> str | None:
        """Check the input of `compute_sort_keys`. Two independent sigmoids define no order."""
        if self.are_logits or not self._select_sigmoid_values().all():
            return self._find_label_problem()
        return self.find_probability_problem()

    def has_logits(self) -> bool:
        """Return whether some finite value cannot be the output of a sigmoid or a softmax."""
        return bool((np.isfinite(self.values) & ~self._select_sigmoid_values()).any())

    def _select_sigmoid_values(self) -> BoolArray:
        return select_probabilities(self.values) & (self.values >= 0)

    def _find_label_problem(self) -> str | None:
        is_label = self.get_one_hot_labels()
        if is_label.any(axis=1).all():
            return None
        return f"some labels are not class indices from 0 to {is_label.shape[1] - 1}"

    def _get_columns(self) -> FloatArray:
        if self.values.ndim > 2 or self.labels.size != len(self):
            raise InputError(
                f"{self.describe_shapes()}; expected (records,) or (records, classes), and "
                "class indices of shape (records,)"
            )
        return self.values.reshape(len(self), -1).astype(np.float64)
