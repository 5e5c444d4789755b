"""A table of NumPy columns that grows at its end."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from blindtune.schema.arrays import AnyArray


class GrowingTable:
    """Appending is amortized O(1) per row, and never changes a view of earlier rows."""

    def __init__(self, columns: Mapping[str, AnyArray]) -> None:
        self._buffers = dict(columns)
        self._row_count = len(next(iter(columns.values())))

    def __len__(self) -> int:
        return self._row_count

    def __getitem__(self, name: str) -> AnyArray:
        return self._buffers[name][: self._row_count]

    def get_columns(self) -> dict[str, AnyArray]:
        """Return a view of every column."""
        return {name: self[name] for name in self._buffers}

    def append_rows(self, row_count: int, **values: Any) -> None:
        """Append rows. Each column needs an array, or one value for all of the rows."""
        end = self._row_count + row_count
        for name, buffer in self._buffers.items():
            if end > len(buffer):
                grown = np.empty((2 * end, *buffer.shape[1:]), buffer.dtype)
                grown[: self._row_count] = self[name]
                buffer = self._buffers[name] = grown
            buffer[self._row_count : end] = values[name]
        self._row_count = end

    def widen_column(self, name: str, width: int) -> None:
        """Pad a two-dimensional column with zeros."""
        column = self._buffers[name]
        self._buffers[name] = np.pad(column, ((0, 0), (0, width - column.shape[1])))
