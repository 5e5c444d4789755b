"""Compares configurations by their `SearchSpace` codes."""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec


def encode_baseline(spec: StudySpec) -> FloatArray:
    """Return one row with the code of `spec.baseline`, or no row."""
    if spec.baseline is None:
        return np.zeros((0, len(spec.search_space)))
    return SearchSpace(spec.search_space).encode_params([spec.baseline])


def match_codes(codes: FloatArray, other_codes: FloatArray) -> BoolArray:
    """Return, per row of `codes`, whether `other_codes` has the same configuration."""
    keys = {row.tobytes() for row in other_codes}
    return np.array([row.tobytes() in keys for row in codes], dtype=np.bool_)
