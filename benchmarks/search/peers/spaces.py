"""Conversion from the peers' configurations, which also have values for inactive settings."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.space import SearchSpace


def encode_active_params(
    definitions: Mapping[str, Mapping[str, Any]], params: Mapping[str, Any]
) -> FloatArray:
    """Return the code of `params`, without the settings whose `when` condition is false."""
    active = {
        name: np.asarray(params[name]).item()
        for name, definition in definitions.items()
        if all(params[parent] in values for parent, values in definition.get("when", {}).items())
    }
    return SearchSpace(definitions).encode_params([active])[0]
