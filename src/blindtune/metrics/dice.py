"""The Dice coefficient of one binary mask per record, and the refusal of other layouts."""

import numpy as np

from blindtune.metrics.predictions import Predictions, select_probabilities
from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.schema.errors import InputError

DECISION_THRESHOLD = 0.5
# A shorter first or last axis of a three-dimensional mask is as likely to index channels.
MIN_SLICE_COUNT = 5

_EXPECTED_LAYOUT = (
    "dice needs one foreground mask per record, so select one channel, or mark all axes as "
    "spatial with the shape (records, 1, ...)"
)


def compute_dice_coefficients(predictions: Predictions) -> FloatArray:
    """Return the overlap of each record's two masks: 1 if both are empty, NaN if one is invalid."""
    axes = _list_possible_class_axes(predictions)
    coefficients = np.full(len(predictions), np.nan)
    for index, values in enumerate(predictions.values):
        labels = predictions.labels[index]
        if np.isfinite(values).all() and not _find_record_problem(values, labels, axes):
            predicted, expected = values > DECISION_THRESHOLD, labels == 1
            area = np.count_nonzero(predicted) + np.count_nonzero(expected)
            coefficients[index] = 2 * np.count_nonzero(predicted & expected) / area if area else 1
    return coefficients


def find_mask_problem(predictions: Predictions) -> str | None:
    """Return why the values are not one binary mask per record."""
    axes = _list_possible_class_axes(predictions)
    for values, labels in zip(predictions.values, predictions.labels, strict=True):
        if problem := _find_record_problem(values, labels, axes):
            return f"{predictions.describe_shapes()}; {problem}"
    for axis in axes:
        # Adjacent slices of an object overlap, and the channels of distinct classes never do.
        masks = np.moveaxis(predictions.labels, axis + 1, 1)
        if all(np.count_nonzero(mask, axis=0).max() <= 1 for mask in masks) and any(
            np.unique(mask.nonzero()[0]).size > 1 for mask in masks
        ):
            return (
                f"{predictions.describe_shapes()}; axis {axis + 1} of the labels has one channel "
                f"per class; {_EXPECTED_LAYOUT}"
            )
    return None


def _find_record_problem(values: AnyArray, labels: AnyArray, axes: list[int]) -> str | None:
    if not ((labels == 0) | (labels == 1)).all():
        return (
            "labels must be 0 or 1 for dice, so compare class indices with one class, and set "
            "ignored pixels to 0 in both arrays"
        )
    if np.isfinite(values).all() and not select_probabilities(values).all():
        return "the predictions are not probabilities between 0 and 1"
    if labels.squeeze().ndim == 3:
        for axis in axes:
            if (np.count_nonzero(labels, axis=axis) == 1).all():
                return f"axis {axis + 1} of the labels is one-hot; {_EXPECTED_LAYOUT}"
    return None


def _list_possible_class_axes(predictions: Predictions) -> list[int]:
    """Return the axes of a record that may index classes. Raise InputError for an invalid shape."""
    shape = predictions.labels.shape[1:]
    if predictions.values.shape[1:] != shape or not shape:
        raise InputError(f"{predictions.describe_shapes()}; dice needs masks of equal shapes")
    axes = [axis for axis, size in enumerate(shape) if size > 1]
    outer_axes = [axes[0], axes[-1]] if len(axes) > 1 and shape[0] > 1 else []
    has_short_axis = any(shape[axis] < MIN_SLICE_COUNT for axis in outer_axes)
    if len(axes) > 3 or (len(axes) == 3 and has_short_axis):
        raise InputError(
            f"{predictions.describe_shapes()}, which may have several channels; {_EXPECTED_LAYOUT}"
        )
    return outer_axes
