"""Arithmetic on a dataset's groups, whose members enter and leave a cohort together."""

import functools
import math
from typing import NamedTuple

import numpy as np

from blindtune.protocol.plan import select_whole_groups
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

# A group keeps up if it takes at most this many times as long as most.
STRAGGLER_FACTOR = 1.5
# An assignment exceeds K by this fraction.
_ASSIGNMENT_MARGIN = 0.1
# A safe cohort aborts its round with at most this probability.
_ABORT_PROBABILITY = 2e-3
# A margin costs time or exposure, so a first attempt has none if it aborts less often than this.
_FIRST_ABORT_PROBABILITY = 0.1


class Margins(NamedTuple):
    """A round rarely loses more than `slack` sites, or takes a cohort of `safe_size` below K.

    A first attempt aims at `first_size`.
    """

    slack: int
    safe_size: int
    first_size: int


@functools.lru_cache(maxsize=256)
def _compute_binomial_quantile(trial_count: int, probability: float, tail_bound: float) -> int:
    """Return the least count that is exceeded with a probability of at most `tail_bound`."""
    log_mass, tail = trial_count * math.log1p(-probability), 1.0
    for count in range(trial_count):
        tail -= math.exp(log_mass)
        if tail <= tail_bound:
            return count
        log_mass += math.log((trial_count - count) / (count + 1) * probability / (1 - probability))
    return trial_count


def _compute_slack(
    site_count: int, group_size: int, dropout_probability: float, tail_bound: float
) -> int:
    """Return the most sites that a cohort loses in a round, but for `tail_bound`."""
    probability = min(max(round(1 - (1 - dropout_probability) ** group_size, 3), 0.001), 0.9)
    group_count = math.ceil(site_count / group_size)
    return group_size * _compute_binomial_quantile(group_count, probability, tail_bound)


class Groups:
    """The last axis of every array is over roster positions."""

    def __init__(self, dataset: Dataset, minimum_size: int) -> None:
        self.dataset = dataset
        self.minimum_size = minimum_size
        self.assignment_size = minimum_size + math.ceil(_ASSIGNMENT_MARGIN * minimum_size)
        self._indices = dataset.group_indices
        self._is_grouped = dataset.active_mask & dataset.has_groups
        self._sizes = dataset.group_sizes
        self.largest_size = max(int(self._sizes.max()), 1)

    def compute_margins(self, site_count: int, dropout_probability: float) -> Margins:
        """Return the margins for a round of `site_count` sites."""
        size, losses = self.minimum_size, (self.largest_size, dropout_probability)
        slack = _compute_slack(site_count, *losses, _ABORT_PROBABILITY)
        safe_size = size + _compute_slack(size + slack, *losses, _ABORT_PROBABILITY)
        needs_margin = _compute_slack(size, *losses, _FIRST_ABORT_PROBABILITY) > 0
        return Margins(slack, safe_size, safe_size if needs_margin else size)

    def select_whole(self, sites: BoolArray) -> BoolArray:
        """Return those of `sites` whose group has all its members in `sites`."""
        return select_whole_groups(self.dataset, sites)

    def count_whole(self, sites: BoolArray) -> IntArray:
        """Return the number of sites in `select_whole`."""
        return self.dataset.count_members(self.dataset.select_complete_groups(sites))

    def select_earliest(self, times: FloatArray) -> BoolArray:
        """Return at least `assignment_size` sites, or all whose finish `times` are finite.

        These are the earliest whole groups that reach K. Further groups that keep up with them
        fill the margin as far as they fit in it, and the earliest single sites fill the rest.
        """
        size, group_times = self.assignment_size, np.zeros(len(self._sizes))
        np.maximum.at(group_times, self._indices[self._is_grouped], times[self._is_grouped])
        order = np.argsort(group_times, kind="stable")[: np.isfinite(group_times).sum()]
        ends = self._sizes[order].cumsum()
        is_needed = ends - self._sizes[order] < self.minimum_size
        limit = STRAGGLER_FACTOR * group_times[order[is_needed]].max(initial=0)
        is_used = np.zeros(len(self._sizes), np.bool_)
        is_used[order] = is_needed | ((ends <= size) & (group_times[order] <= limit))
        selected: BoolArray = is_used[self._indices] & self._is_grouped
        others = np.flatnonzero(np.isfinite(times) & ~selected)
        selected[others[np.argsort(times[others])[: max(size - selected.sum(), 0)]]] = True
        return selected
