"""Arithmetic on a dataset's groups, whose members enter and leave a cohort together."""

import functools
import math
from typing import NamedTuple

import numpy as np

from blindtune.protocol.plan import select_whole_groups
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

# An assignment with a margin exceeds K by this fraction.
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

    def select_with_mates(self, sites: BoolArray) -> BoolArray:
        """Return `sites` and the other members of their groups."""
        return np.asarray(sites | (self._is_grouped & ~self.select_whole(~sites)))

    def count_whole(self, sites: BoolArray) -> IntArray:
        """Return the number of sites in `select_whole`."""
        return self.dataset.count_members(self.dataset.select_complete_groups(sites))

    def _compute_group_times(self, times: FloatArray) -> tuple[FloatArray, BoolArray]:
        """Return each group's latest time, and the sites in the groups for which that is finite."""
        group_times = np.zeros(len(self._sizes))
        np.maximum.at(group_times, self._indices[self._is_grouped], times[self._is_grouped])
        return group_times, self._is_grouped & np.isfinite(group_times[self._indices])

    def compute_finish_times(self, times: FloatArray) -> FloatArray:
        """Raise each site's time to the latest finite one of its group."""
        group_times, _ = self._compute_group_times(np.where(np.isfinite(times), times, 0))
        return np.asarray(np.maximum(times, group_times[self._indices] * self._is_grouped))

    def select_earliest(
        self,
        times: FloatArray,
        probabilities: FloatArray,
        split_seconds: FloatArray,
        counts_if_split: BoolArray,
        weights: FloatArray,
    ) -> BoolArray:
        """Return the earliest sites that are expected to give K results, or all with finite times.

        Each site reports with its probability, and is expected to count only if its mates report
        too or it `counts_if_split`. The members of a group that cannot be whole count by
        themselves, at their time plus `split_seconds`. Their `weights` also add up to K.
        """
        group_times, is_whole = self._compute_group_times(times)
        group_probabilities = np.ones(len(self._sizes))
        np.multiply.at(group_probabilities, self._indices[is_whole], probabilities[is_whole])
        # The units are the groups, followed by the sites.
        keys = np.concatenate([group_times, np.where(is_whole, np.inf, times + split_seconds)])
        order = np.argsort(keys, kind="stable")[: np.isfinite(keys).sum()]
        sizes = np.concatenate([self._sizes, np.ones(len(times))])[order]
        member_counts = np.where(counts_if_split, probabilities, group_probabilities[self._indices])
        group_counts = np.bincount(self._indices, member_counts * is_whole, len(self._sizes))
        counts = np.concatenate([group_counts, probabilities])[order]
        # A unit is needed if the earlier ones are expected to miss K by more than half of it.
        is_needed = counts.cumsum() - counts + sizes / 2 < self.minimum_size
        group_weights = np.bincount(self._indices, weights * is_whole, len(self._sizes))
        for values in sizes, np.concatenate([group_weights, weights])[order]:
            is_needed |= (values.cumsum() - values).round(6) < self.minimum_size
        is_used = np.zeros(len(keys), np.bool_)
        is_used[order[: np.append(is_needed, False).argmin()]] = True
        return np.asarray((is_used[self._indices] & is_whole) | is_used[len(self._sizes) :])

    def add_margin(
        self, sites: BoolArray, times: FloatArray, preferred: BoolArray, margin: int
    ) -> BoolArray:
        """Fill `sites` up to K + `margin`, at most `assignment_size`.

        The `preferred` sites come first, and then the earliest groups. A part of a group that is
        preferred without its mates must not displace a whole one.
        """
        group_times, is_whole = self._compute_group_times(times)
        keys = np.where(is_whole, group_times[self._indices], times)
        lacks_mates = preferred & is_whole & ~self.select_whole(preferred)
        order = np.lexsort([times, self._indices, keys, lacks_mates, ~preferred])
        order = order[np.isfinite(keys[order]) & ~sites[order]]
        sites, size = sites.copy(), min(self.minimum_size + margin, self.assignment_size)
        sites[order[: max(size - sites.sum(), 0)]] = True
        return sites
