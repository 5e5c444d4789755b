"""The Dice coefficient of one binary mask per record, and the refusal of other layouts."""

import numpy as np

from blindtune.metrics.predictions import Predictions, select_probabilities
from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.schema.errors import InputError

DECISION_THRESHOLD = 0.5
# A shorter axis beside a longer one is as likely to index the channels of a signal.
MIN_IMAGE_SIZE = 5

_EXPECTED_LAYOUT = (
    "dice needs one foreground mask per record, so select one channel, or mark all axes as "
    "spatial with the shape (records, 1, ...)"
)


def compute_dice_coefficients(predictions: Predictions) -> FloatArray:
    """Return the overlap of each record's two masks: 1 if both are empty, NaN if one is invalid."""
    _check_mask_shape(predictions)
    coefficients = np.full(len(predictions), np.nan)
    for index, values in enumerate(predictions.values):
        labels = predictions.labels[index]
        if np.isfinite(values).all() and not _find_record_problem(values, labels):
            predicted, expected = values > DECISION_THRESHOLD, labels == 1
            area = np.count_nonzero(predicted) + np.count_nonzero(expected)
            coefficients[index] = 2 * np.count_nonzero(predicted & expected) / area if area else 1
    return coefficients


def find_mask_problem(predictions: Predictions) -> str | None:
    """Return why the values are not one binary mask per record."""
    for values, labels in zip(predictions.values, predictions.labels, strict=True):
        if problem := _find_record_problem(values, labels):
            return f"{predictions.describe_shapes()}; {problem}"
    for axis in _list_possible_class_axes(predictions.labels.shape[1:]):
        # Adjacent rows of an object overlap, and the channels of distinct classes never do.
        masks = np.moveaxis(predictions.labels, axis + 1, 1)
        if all(np.count_nonzero(mask, axis=0).max() <= 1 for mask in masks) and any(
            np.unique(mask.nonzero()[0]).size > 1 for mask in masks
        ):
            return (
                f"{predictions.describe_shapes()}; axis {axis + 1} of the labels has one channel "
                f"per class; {_EXPECTED_LAYOUT}"
            )
    return None


def _find_record_problem(values: AnyArray, labels: AnyArray) -> str | None:
    if not ((labels == 0) | (labels == 1)).all():
        return (
            "labels must be 0 or 1 for dice, so compare class indices with one class, and set "
            "ignored pixels to 0 in both arrays"
        )
    if np.isfinite(values).all() and not select_probabilities(values).all():
        return "the predictions are not probabilities between 0 and 1"
    return None


def _list_possible_class_axes(shape: tuple[int, ...]) -> list[int]:
    """Return the axes of a record that may index classes. A first axis of size 1 excludes all."""
    axes = [axis for axis, size in enumerate(shape) if size > 1]
    return axes if len(axes) > 1 and shape[0] > 1 else []


def _check_mask_shape(predictions: Predictions) -> None:
    shape = predictions.labels.shape[1:]
    if predictions.values.shape[1:] != shape or not shape:
        raise InputError(f"{predictions.describe_shapes()}; dice needs masks of equal shapes")
    sizes = [shape[axis] for axis in _list_possible_class_axes(shape)]
    is_ambiguous = len(sizes) > 2 or (bool(sizes) and min(sizes) < MIN_IMAGE_SIZE <= max(sizes))
    if is_ambiguous or sum(size > 1 for size in shape) > 3:
        raise InputError(
            f"{predictions.describe_shapes()}, which may have several channels; {_EXPECTED_LAYOUT}"
        )
