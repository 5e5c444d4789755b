"""Fixed-point encoding of scores.

A contribution is at most `SCALE` plus noise with sigma at most 2**40. The total of
`MAX_SITE_COUNT` contributions has a standard deviation of at most 2**46, so it overflows a signed
integer of `_TOTAL_BITS` only beyond 31 standard deviations.
"""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt64Array

SCALE = 2**24
MAX_SITE_COUNT = 4096
_TOTAL_BITS = 52


def encode_scores(
    scores: FloatArray,
    low: float | FloatArray,
    high: float | FloatArray,
    maximize: bool | BoolArray,
    weight: float | FloatArray = 1.0,
) -> IntArray:
    """Map `[low, high]` to `[0, weight * SCALE]`. NaN and both infinities are the worst score."""
    if not np.all((weight > 0) & (weight <= 1)):
        raise ValueError(f"weight = {weight} must be in (0, 1]")
    scores = np.asarray(scores, dtype=np.float64)
    worst = np.where(maximize, low, high)
    bounded = np.where(np.isfinite(scores), np.clip(scores, low, high), worst)
    encoded: IntArray = np.rint((bounded - low) / (high - low) * (weight * SCALE)).astype(np.int64)
    return encoded


def extend_sign(totals: UInt64Array) -> UInt64Array:
    """Discard the unused high bits, in which errors most often cancel in a checksum mod 2**64."""
    shift = 64 - _TOTAL_BITS
    return (totals.astype(np.int64) << shift >> shift).view(np.uint64)


def decode_means(
    totals: UInt64Array,
    total_weights: FloatArray,
    low: float | FloatArray,
    high: float | FloatArray,
) -> FloatArray:
    """Return the weighted means of two's-complement `totals`. Noised means are not clipped."""
    return low + (high - low) * (totals.astype(np.int64) / (total_weights * SCALE))
