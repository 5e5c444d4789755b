"""Compares configurations by their `SearchSpace` codes."""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt64Array
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec

_MIN_FILTERED_COUNT = 256
_HASH_FACTOR = 0x9E3779B97F4A7C15
# A filter has 64 entries per row, up to 16 MiB.
_FILTER_EXTRA_BITS, _MAX_FILTER_BITS = 6, 24


def encode_baseline(spec: StudySpec) -> FloatArray:
    """Return one row with the code of `spec.baseline`, or no row."""
    if spec.baseline is None:
        return np.zeros((0, len(spec.search_space)))
    return SearchSpace(spec.search_space).encode_params([spec.baseline])


def _hash_rows(codes: FloatArray) -> UInt64Array:
    """Return a multiplicative hash of each row's bytes. Its high bits are the well-mixed ones."""
    factors = np.full(codes.shape[1], _HASH_FACTOR, np.uint64).cumprod()
    return np.asarray(np.einsum("ij,j", np.ascontiguousarray(codes).view(np.uint64), factors))


def _find_candidates(hashes: UInt64Array, other_hashes: UInt64Array) -> IntArray:
    """Return the indices of `hashes` that pass a Bloom filter of `other_hashes`."""
    bit_count = min(len(other_hashes).bit_length() + _FILTER_EXTRA_BITS, _MAX_FILTER_BITS)
    is_present, shift = np.zeros(2**bit_count, np.bool_), 64 - bit_count
    is_present[(other_hashes >> shift).view(np.int64)] = True
    return np.flatnonzero(is_present[(hashes >> shift).view(np.int64)])


def _match_bytes(codes: FloatArray, other_codes: FloatArray) -> BoolArray:
    keys = {row.tobytes() for row in other_codes}
    return np.array([row.tobytes() in keys for row in codes], dtype=np.bool_)


def match_codes(codes: FloatArray, other_codes: FloatArray) -> BoolArray:
    """Return, per row of `codes`, whether `other_codes` has the same configuration."""
    is_matched = np.zeros(len(codes), np.bool_)
    if not (len(codes) and len(other_codes)):
        return is_matched
    if len(codes) + len(other_codes) < _MIN_FILTERED_COUNT:
        return _match_bytes(codes, other_codes)
    # A queue can have a million rows, and the leader's step must not loop over them.
    hashes, other_hashes = _hash_rows(codes), _hash_rows(other_codes)
    rows = _find_candidates(hashes, other_hashes)
    other_rows = _find_candidates(other_hashes, hashes[rows])
    rows = rows[_find_candidates(hashes[rows], other_hashes[other_rows])]
    is_matched[rows] = _match_bytes(codes[rows], other_codes[other_rows])
    return is_matched
