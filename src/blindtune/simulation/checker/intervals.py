"""Sets of time intervals."""

from collections.abc import Iterable, Sequence
from typing import TypeAlias

import numpy as np

from blindtune.schema.arrays import FloatArray

Interval: TypeAlias = tuple[float, float]


class IntervalSet:
    """A union of intervals, which may overlap."""

    def __init__(self, intervals: Iterable[Interval] | FloatArray) -> None:
        pairs = intervals if isinstance(intervals, np.ndarray) else list(intervals)
        bounds = np.append([-np.inf, -np.inf], pairs).reshape(-1, 2)
        self._starts, ends = bounds[bounds[:, 0].argsort(kind="stable")].T
        self._ends = np.maximum.accumulate(ends)

    def find_last_ends(self, times: FloatArray) -> FloatArray:
        """Return the latest end of the intervals that have started by each of `times`."""
        return np.asarray(self._ends[self._starts.searchsorted(times, "right") - 1])

    def find_gaps(self, times: FloatArray, seconds: float) -> FloatArray:
        """Return the first time, from each of `times` on, that starts `seconds` outside the set."""
        next_starts = np.append(self._starts[1:], np.inf)
        is_long = next_starts >= self._ends + seconds
        indices = next_starts[is_long].searchsorted(times + seconds)
        return np.asarray(np.maximum(times, self._ends[is_long][indices]))

    def find_last_gaps(self, times: FloatArray, seconds: float) -> FloatArray:
        """Return the last time that starts `seconds` outside the set, which end by `times`."""
        mirrored = IntervalSet(-np.c_[self._ends, self._starts][1:])
        return -mirrored.find_gaps(-times, seconds) - seconds

    def find_last_starts(self, times: FloatArray) -> FloatArray:
        """Return since when each of `times` has been in the set, or infinity if it is not."""
        is_first = np.append(True, self._starts[1:] > self._ends[:-1])
        starts = self._starts[is_first][self._starts[is_first].searchsorted(times, "right") - 1]
        return np.where(self.find_last_ends(times) >= times, starts, np.inf)


def list_overlaps(intervals: Sequence[Interval] | FloatArray, count: int) -> list[Interval]:
    """Return the disjoint intervals in which at least `count` of `intervals` overlap."""
    times = np.reshape(intervals, (-1, 2)).T.ravel()
    order = np.argsort(times, kind="stable")
    is_reached = np.where(order < len(intervals), 1, -1).cumsum() >= count
    bounds = times[order][np.diff(is_reached, prepend=False)].tolist()
    return list(zip(bounds[::2], bounds[1::2], strict=True))
