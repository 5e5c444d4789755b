"""Compares configurations by their `SearchSpace` codes."""

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec


def encode_baseline(spec: StudySpec) -> FloatArray:
    """Return one row with the code of `spec.baseline`, or no row."""
    params = [] if spec.baseline is None else [spec.baseline]
    return SearchSpace(spec.search_space).encode_params(params)


def match_codes(codes: FloatArray, other_codes: FloatArray) -> BoolArray:
    """Return, per row of `codes`, whether `other_codes` has the same configuration."""
    keys = {row.tobytes() for row in other_codes}
    return np.array([row.tobytes() in keys for row in codes], dtype=np.bool_)
