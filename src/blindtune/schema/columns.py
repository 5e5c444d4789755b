"""Typed NumPy columns, and a table of them that grows at its end."""

from collections.abc import Mapping
from typing import Any, Generic, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from blindtune.schema.arrays import AnyArray

Element = TypeVar("Element", bound=np.generic)


class _Table(Protocol):
    def __getitem__(self, name: str) -> AnyArray: ...


class Column(Generic[Element]):
    """Declares a column as a class attribute. Reading the attribute returns a view of it."""

    def __init__(self, dtype: type[Element], default: float = 0, stored_name: str = "") -> None:
        self.dtype = dtype
        self.default = default
        self.name = stored_name

    def __set_name__(self, owner: type, name: str) -> None:
        self.name = self.name or name

    def __get__(self, table: _Table, owner: type) -> NDArray[Element]:
        return table[self.name]


def list_columns(table_type: type) -> list[Column[Any]]:
    """Return the columns that a class declares or inherits."""
    return [
        value
        for base in table_type.__mro__
        for value in vars(base).values()
        if isinstance(value, Column)
    ]


class GrowingTable:
    """Appending is amortized O(1) per row, and never changes a view of earlier rows."""

    def __init__(self, row_shapes: Mapping[str, tuple[int, ...]]) -> None:
        self._buffers: dict[str, AnyArray] = {
            column.name: np.zeros((0, *row_shapes.get(column.name, ())), column.dtype)
            for column in list_columns(type(self))
        }
        self._row_count = 0

    def __len__(self) -> int:
        return self._row_count

    def __getitem__(self, name: str) -> AnyArray:
        return self._buffers[name][: self._row_count]

    def get_columns(self) -> dict[str, AnyArray]:
        """Return a view of every column."""
        return {name: self[name] for name in self._buffers}

    def append_rows(self, row_count: int, **values: Any) -> None:
        """Append rows. A column takes an array, one value for all of the rows, or its default."""
        end = self._row_count + row_count
        for column in list_columns(type(self)):
            buffer = self._buffers[column.name]
            if end > len(buffer):
                grown = np.empty((2 * end, *buffer.shape[1:]), buffer.dtype)
                grown[: self._row_count] = self[column.name]
                buffer = self._buffers[column.name] = grown
            buffer[self._row_count : end] = values.get(column.name, column.default)
        self._row_count = end

    def replace_rows(self, columns: Mapping[str, AnyArray]) -> None:
        """Take over `columns` without a copy. A column that they lack gets its default."""
        self._row_count = len(next(iter(columns.values()), ()))
        for column in list_columns(type(self)):
            if (values := columns.get(column.name)) is None:
                shape = (self._row_count, *self._buffers[column.name].shape[1:])
                values = np.full(shape, column.default, column.dtype)
            self._buffers[column.name] = values

    def widen_column(self, name: str, width: int) -> None:
        """Pad the last axis of a column with zeros."""
        column = self._buffers[name]
        if width > column.shape[-1]:
            padding = [(0, 0)] * (column.ndim - 1) + [(0, width - column.shape[-1])]
            self._buffers[name] = np.pad(column, padding)
