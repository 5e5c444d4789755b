"""A value per open evaluation and site, which stays in place when the table's rows move."""

from typing import Any

import numpy as np

from blindtune.protocol.trial_table import TrialTable
from blindtune.schema.arrays import AnyArray, BoolArray, IntArray


class SiteMatrix:
    """Indexed like a column of `table`, by rows or by rows and sites.

    The table holds only an index into a buffer: moving a column of 80,000 rows and 1,000 sites
    at each release would stall the leader. Rows that were never written share buffer row 0.
    """

    def __init__(self, table: TrialTable, name: str, default: Any, site_count: int) -> None:
        """`default` is a NumPy scalar, which also gives the type."""
        self._table, self._name = table, name
        self._buffer = np.full((1, site_count), default)
        table.add_column(name, np.int64, 0)

    def __getitem__(self, key: IntArray | tuple[IntArray, IntArray]) -> AnyArray:
        indices = self._table[self._name]
        if isinstance(key, tuple):
            return np.asarray(self._buffer[indices[key[0]], key[1]])
        return np.asarray(self._buffer[indices[key]])

    def __setitem__(self, key: tuple[IntArray, IntArray], values: Any) -> None:
        (rows, sites), indices = key, self._table[self._name]
        if len(new_rows := np.flatnonzero(np.bincount(rows[indices[rows] == 0]))):
            indices[new_rows] = self._allocate_rows(len(new_rows))
        self._buffer[indices[rows], sites] = values

    def _allocate_rows(self, count: int) -> IntArray:
        """Return unused buffer rows, filled with the default."""
        used_indices, size = self._table[self._name], len(self._buffer)
        if (needed_size := 1 + np.count_nonzero(used_indices) + count) > size:
            grown = np.zeros((2 * needed_size, self._buffer.shape[1]), self._buffer.dtype)
            grown[:size] = self._buffer
            self._buffer = grown
        is_free = np.bincount(used_indices, minlength=len(self._buffer)) == 0
        free_indices = 1 + np.flatnonzero(is_free[1:])[:count]
        self._buffer[free_indices] = self._buffer[0]
        return free_indices

    def reset_sites(self, sites: BoolArray) -> IntArray:
        """Give `sites` the default in every row. Return the rows that this may have changed."""
        rows = np.flatnonzero(self._table[self._name])
        cells = np.ix_(self._table[self._name][rows], np.flatnonzero(sites))
        has_changed = (self._buffer[cells] != self._buffer[0, 0]).any(axis=1)
        self._buffer[cells[0][has_changed], cells[1]] = self._buffer[0, 0]
        return np.asarray(rows[has_changed])
