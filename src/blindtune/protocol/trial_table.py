"""Trial and evaluation ids, and the table of open evaluations that sites and replicas keep.

`evaluation_id = trial_id * MAX_RUNG_COUNT + rung`. Trial ids and round ids only increase, and each
roster version has its own range of both, so that no id is reused after a restore from a backup.
A trial below `trial_limit` that is not in the table has therefore ended for good. After a roster
change, an unfinished trial has a new id, with the same offset in the new version's range.
"""

from typing import Any, TypeVar

import numpy as np

from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray
from blindtune.schema.columns import Column, list_columns
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import MAX_RUNG_COUNT

# It and `MAX_RUNG_COUNT` are powers of two, so a mask replaces NumPy's slow remainder.
IDS_PER_ROSTER_VERSION = 2**32
# Ten times the highest `trial_count`.
NUMBERS_PER_ROSTER_VERSION = 10**7
_COMPACTION_BATCH_BYTES = 2**17
_GROWTH_FACTOR = 1.25
# Once fewer of its rows belong to open trials, the buffer of settings shrinks.
_MIN_USED_CODE_FRACTION = 0.125
# From this many ids on, `_RowIndex` is faster than a binary search for each.
_MIN_INDEXED_ID_COUNT = 128
_MAX_INDEXED_TRIAL_SPAN = 2**22

TrialIds = TypeVar("TrialIds", int, IntArray)


def get_trial_ids(evaluation_ids: IntArray) -> IntArray:
    """Return the trial of each evaluation."""
    return evaluation_ids // MAX_RUNG_COUNT


def get_rungs(evaluation_ids: IntArray) -> IntArray:
    """Return the rung of each evaluation."""
    return evaluation_ids & (MAX_RUNG_COUNT - 1)


def convert_trial_ids(trial_ids: TrialIds, roster_version: int) -> TrialIds:
    """Return the ids that these trials have under `roster_version`."""
    return roster_version * IDS_PER_ROSTER_VERSION + (trial_ids & (IDS_PER_ROSTER_VERSION - 1))


def convert_evaluation_ids(evaluation_ids: IntArray, roster_version: int) -> IntArray:
    """Return the ids that these evaluations have under `roster_version`."""
    trial_ids = convert_trial_ids(get_trial_ids(evaluation_ids), roster_version)
    return trial_ids * MAX_RUNG_COUNT + get_rungs(evaluation_ids)


def get_stable_trial_ids(evaluation_ids: IntArray) -> IntArray:
    """Return trial ids that a roster change preserves. They identify checkpoints and seeds."""
    return convert_trial_ids(get_trial_ids(evaluation_ids), 1)


def compute_number_offset(restored_version: int) -> int:
    """Return what trial numbers gain in a log that was restored under `restored_version`."""
    return (restored_version - 1) * NUMBERS_PER_ROSTER_VERSION


def find_sorted(sorted_values: IntArray, values: IntArray) -> IntArray:
    """Return the index of each of `values` in `sorted_values`, or -1."""
    if not len(sorted_values):
        return np.full(len(values), -1)
    indices = sorted_values[:-1].searchsorted(values)
    indices[sorted_values[indices] != values] = -1
    return indices


def is_strictly_increasing(values: IntArray) -> bool:
    """Return whether `values` is sorted and has no duplicate."""
    return bool((values[1:] > values[:-1]).all())


def sort_distinct(values: IntArray) -> IntArray:
    """Return `np.unique(values)`, whose hash table is several times slower than this sort."""
    values, is_first = np.sort(values), np.ones(len(values), np.bool_)
    np.not_equal(values[1:], values[:-1], out=is_first[1:])
    return values[is_first]


def split_sorted_values(values: IntArray) -> list[tuple[int, slice]]:
    """Return each distinct one of the sorted `values` with its slice."""
    if not len(values):
        return []
    starts = [0, *((values[1:] != values[:-1]).nonzero()[0] + 1).tolist()]
    parts = map(slice, starts, [*starts[1:], None])
    return list(zip(values[starts].tolist(), parts, strict=True))


def group_indices_by_value(values: IntArray) -> list[tuple[int, IntArray]]:
    """Return each distinct value with its indices, both in increasing order."""
    order = values.argsort(kind="stable")
    return [(value, order[part]) for value, part in split_sorted_values(values[order])]


def _select_codes(setting_counts: IntArray, width: int) -> BoolArray | slice:
    """Return the index of the cells that are no padding, in the flattened rows."""
    if not np.count_nonzero(setting_counts != width):
        return slice(None)
    return (np.arange(width) < setting_counts[:, None]).ravel()


def _compact_rows(buffer: AnyArray, kept_rows: IntArray, first_removed_row: int) -> None:
    """Move `kept_rows` to the start of `buffer` in place, in batches that fit the cache."""
    batch_size = 1 + _COMPACTION_BATCH_BYTES * len(buffer) // max(buffer.nbytes, 1)
    for start in range(first_removed_row, len(kept_rows), batch_size):
        rows = kept_rows[start : start + batch_size]
        buffer[start : start + len(rows)] = buffer.take(rows, axis=0)


def _append_rows(buffer: AnyArray, start: int, end: int, values: Any) -> AnyArray:
    """Write `values` to the rows from `start` to `end`. Return `buffer` or a longer copy."""
    if end > len(buffer):
        grown = np.empty((int(_GROWTH_FACTOR * end), *buffer.shape[1:]), buffer.dtype)
        grown[:start] = buffer[:start]
        buffer = grown
    buffer[start:end] = values
    return buffer


class _RowIndex:
    """A direct-address table from trial ids to rows. Entries of ended trials are not cleared."""

    def __init__(self) -> None:
        self._rows = np.zeros(0, np.int32)
        self._indexed_ids: IntArray | None = None

    def find_candidates(self, open_ids: IntArray, evaluation_ids: IntArray) -> IntArray | None:
        """Return each trial's row in `open_ids`, or any number if it has none.

        Return None if a binary search is cheaper. `open_ids` is a new array after rows have moved.
        """
        if min(len(evaluation_ids), len(open_ids)) < _MIN_INDEXED_ID_COUNT:
            return None
        if open_ids is not self._indexed_ids:
            span = int(open_ids[-1]) // MAX_RUNG_COUNT - int(open_ids[0]) // MAX_RUNG_COUNT
            if span >= _MAX_INDEXED_TRIAL_SPAN:
                return None
            if span >= len(self._rows):
                self._rows = np.zeros(1 << span.bit_length(), np.int32)
            self._rows[self._compute_keys(open_ids)] = np.arange(len(open_ids), dtype=np.int32)
            self._indexed_ids = open_ids
        return self._rows.take(self._compute_keys(evaluation_ids)).astype(np.int64)

    def _compute_keys(self, evaluation_ids: IntArray) -> IntArray:
        keys = get_trial_ids(evaluation_ids)
        keys &= len(self._rows) - 1
        return keys


class TrialTable:
    """One row per open trial, in the order of ids, for the trial's one open evaluation.

    A subclass declares further `Column`s. They are views that are valid until rows are closed or
    added. The settings are the widest part of a row, and so stay in place when rows move.

    Attributes:
        trial_number: The trial's number within its study. A promotion keeps it.
        models: By evaluation id, the shared models. An entry ends with its evaluation.
    """

    trial_number = Column(np.int64, -1)
    is_confirmation = Column(np.bool_)

    def __init__(self) -> None:
        self.trial_limit = 0
        self.models: dict[int, ModelReference] = {}
        self.evaluation_ids: IntArray = np.zeros(0, np.int64)
        self.study_indices: IntArray = np.zeros(0, np.int64)
        self._codes: FloatArray = np.zeros((0, 0))
        self._code_rows: IntArray = np.zeros(0, np.int64)
        self._used_code_count = 0
        self._row_index = _RowIndex()
        self._columns: dict[str, AnyArray] = {}
        self._defaults: dict[str, Any] = {}
        self.add_declared_columns(type(self))

    def __len__(self) -> int:
        return len(self.evaluation_ids)

    def __getitem__(self, name: str) -> AnyArray:
        return self._columns[name][: len(self.evaluation_ids)]

    @property
    def codes(self) -> FloatArray:
        """A copy of all settings, padded with zeros to the width of the widest study."""
        return self.get_codes(slice(None))

    @codes.setter
    def codes(self, codes: FloatArray) -> None:
        self._codes, self._used_code_count = codes, len(codes)
        self._code_rows = np.arange(len(codes))

    def get_codes(self, rows: IntArray | slice) -> FloatArray:
        """Return `codes[rows]`."""
        return self._codes.take(self._code_rows[rows], axis=0)

    def add_column(self, name: str, dtype: Any, default: Any, shape: tuple[int, ...] = ()) -> None:
        """Add or replace a column. A row gets `default` whenever an evaluation opens in it."""
        self._columns[name] = np.full((len(self), *shape), default, dtype)
        self._defaults[name] = default

    def add_declared_columns(self, owner: type) -> None:
        """Add the `Column`s that the class `owner` declares."""
        for column in list_columns(owner):
            self.add_column(column.name, column.dtype, column.default)

    def get_public_numbers(self, rows: IntArray | slice) -> IntArray:
        """Return the trial numbers as sites see them."""
        return self.trial_number[rows]

    def find_rows(self, evaluation_ids: IntArray) -> IntArray:
        """Return the row of each evaluation, or -1 if it is not open."""
        rows = self._row_index.find_candidates(self.evaluation_ids, evaluation_ids)
        if rows is None:
            return find_sorted(self.evaluation_ids, evaluation_ids)
        rows[self.evaluation_ids.take(rows, mode="clip") != evaluation_ids] = -1
        return rows

    def find_open_rows(self, evaluation_ids: IntArray) -> IntArray:
        """Return the rows of those evaluations that are open."""
        if not len(evaluation_ids):
            return np.zeros(0, np.int64)
        rows = self.find_rows(evaluation_ids)
        return rows[rows >= 0]

    def find_trial_rows(self, evaluation_ids: IntArray) -> IntArray:
        """Return the row of each evaluation's trial, at whichever rung it is open, or -1."""
        if not len(self):
            return np.full(len(evaluation_ids), -1)
        trial_ids = get_trial_ids(evaluation_ids)
        rows = self._row_index.find_candidates(self.evaluation_ids, evaluation_ids)
        if rows is None:
            rows = self.evaluation_ids.searchsorted(trial_ids * MAX_RUNG_COUNT)
        rows[get_trial_ids(self.evaluation_ids.take(rows, mode="clip")) != trial_ids] = -1
        return rows

    def select_models(self, evaluation_ids: IntArray) -> dict[int, ModelReference]:
        """Return the entries of `models` for these evaluations, in the order of their ids."""
        if not self.models:
            return {}
        ids = np.intersect1d(evaluation_ids, list(self.models)).tolist()
        return {evaluation_id: self.models[evaluation_id] for evaluation_id in ids}

    def close_evaluations(self, closed_ids: IntArray, promoted_ids: IntArray) -> None:
        """Close evaluations. Their trials end, except those that continue as `promoted_ids`."""
        if not len(closed_ids) + len(promoted_ids):
            return
        is_kept = np.ones(len(self), np.bool_)
        is_kept[self.find_open_rows(closed_ids)] = False
        if len(promoted_ids):
            promoted_rows = self.find_trial_rows(promoted_ids)
            is_kept[promoted_rows] = True
            self.evaluation_ids[promoted_rows] = promoted_ids
            for name in self._defaults.keys() - {"trial_number"}:
                self[name][promoted_rows] = self._defaults[name]
        if self.models:
            self.models = self.select_models(self.evaluation_ids[is_kept])
        if len(rows := is_kept.nonzero()[0]) == len(is_kept):
            return
        self.evaluation_ids = self.evaluation_ids.take(rows)
        self.study_indices = self.study_indices.take(rows)
        self._code_rows = self._code_rows.take(rows)
        if len(rows) < _MIN_USED_CODE_FRACTION * len(self._codes):
            self.codes = self.get_codes(slice(None))
        first_removed_row = int(is_kept.argmin())
        for buffer in self._columns.values():
            _compact_rows(buffer, rows, first_removed_row)

    def _sort_rows(self, start: int) -> None:
        """Restore the order of ids from row `start` on, directly after `add_trials`."""
        order = start + self.evaluation_ids[start:].argsort(kind="stable")
        arrays = self.evaluation_ids, self.study_indices, self._code_rows
        for array in (*arrays, *self._columns.values()):
            array[start : len(self)] = array.take(order, axis=0)

    def renumber_trials(self, roster_version: int) -> None:
        """Move the ids and `trial_limit` to the range of `roster_version`."""
        self.evaluation_ids = convert_evaluation_ids(self.evaluation_ids, roster_version)
        self.trial_limit = convert_trial_ids(self.trial_limit, roster_version)
        model_ids = convert_evaluation_ids(np.array(list(self.models), np.int64), roster_version)
        self.models = dict(zip(model_ids.tolist(), self.models.values(), strict=True))

    def add_trials(
        self,
        evaluation_ids: IntArray,
        study_indices: IntArray,
        codes: FloatArray,
        setting_counts: IntArray,
    ) -> None:
        """Append trials from their concatenated `codes`. `setting_counts` is indexed by study."""
        if not len(evaluation_ids):
            return
        row_widths = np.take(setting_counts, study_indices)
        width = max(self._codes.shape[1], int(row_widths.max()))
        padded = np.zeros((len(evaluation_ids), width))
        padded.ravel()[_select_codes(row_widths, width)] = codes
        self._append_codes(padded)
        start, end = len(self), len(self) + len(evaluation_ids)
        self.evaluation_ids = np.concatenate([self.evaluation_ids, evaluation_ids])
        self.study_indices = np.concatenate([self.study_indices, study_indices])
        for name, column in self._columns.items():
            self._columns[name] = _append_rows(column, start, end, self._defaults[name])

    def _append_codes(self, codes: FloatArray) -> None:
        """A full or too narrow buffer is replaced by one without the settings of ended trials."""
        count, width = codes.shape
        if self._used_code_count + count > len(self._codes) or width > self._codes.shape[1]:
            kept, self._codes = self.codes, np.zeros((2 * (len(self) + count), width))
            self._codes[: len(kept), : kept.shape[1]] = kept
            self._code_rows, self._used_code_count = np.arange(len(kept)), len(kept)
        start, self._used_code_count = self._used_code_count, self._used_code_count + count
        self._codes[start : start + count] = codes
        self._code_rows = np.concatenate([self._code_rows, np.arange(start, start + count)])

    def concatenate_codes(self, rows: IntArray, setting_counts: IntArray) -> FloatArray:
        """Return the settings of `rows` without padding, in the format of `add_trials`."""
        codes, row_widths = self.get_codes(rows), np.take(setting_counts, self.study_indices[rows])
        return codes.ravel()[_select_codes(row_widths, codes.shape[1])]
