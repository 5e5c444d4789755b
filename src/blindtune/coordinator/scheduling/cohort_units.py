"""Counts cohorts in units that drop out together: whole groups, or single sites."""

import functools
import math

import numpy as np

from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import BoolArray, IntArray

# An aborted shared round delays all its evaluations, so for the p99 this stays well below 1%.
ABORT_PROBABILITY = 2e-3


@functools.lru_cache(maxsize=256)
def _compute_binomial_quantile(trial_count: int, probability: float) -> int:
    """Return the least count that is exceeded with at most `ABORT_PROBABILITY`."""
    log_mass, tail = trial_count * math.log1p(-probability), 1.0
    for count in range(trial_count):
        tail -= math.exp(log_mass)
        if tail <= ABORT_PROBABILITY:
            return count
        log_mass += math.log((trial_count - count) / (count + 1) * probability / (1 - probability))
    return trial_count


def compute_dropout_slack(site_count: int, unit_size: int, dropout_probability: float) -> int:
    """Return how many sites a cohort of `site_count` loses, but for `ABORT_PROBABILITY`."""
    probability = round(1 - (1 - dropout_probability) ** unit_size, 3)
    unit_count = math.ceil(site_count / unit_size)
    return unit_size * _compute_binomial_quantile(unit_count, min(probability, 0.9))


class UnitLayout:
    """The active sites of each unit. `members` has shape (largest size, units) and repeats some."""

    def __init__(self, unit_indices: IntArray, active_mask: BoolArray) -> None:
        self.unit_indices = unit_indices
        self.sizes = np.bincount(unit_indices, active_mask).astype(np.int64)
        self.members = np.zeros((self.sizes.max(), len(self.sizes)), np.int64)
        active_sites = np.flatnonzero(active_mask)
        for unit, positions in group_indices_by_value(unit_indices[active_sites]):
            self.members[:, unit] = np.resize(active_sites[positions], len(self.members))


class CohortUnits:
    """Cohorts of whole groups, or of single sites, for a batch of evaluations."""

    def __init__(self, layout: UnitLayout, ready: BoolArray, expected: BoolArray) -> None:
        """`ready` and `expected` have shape (sites, evaluations)."""
        members, sizes = layout.members, layout.sizes
        self.layout = layout
        self.size = len(members)
        self.ready = functools.reduce(np.logical_and, (ready[indices] for indices in members))
        self.ready &= (sizes > 0)[:, None]
        possible = functools.reduce(np.logical_and, (expected[indices] for indices in members))
        weights = sizes.astype(np.float32)
        self.ready_counts = (weights @ self.ready.astype(np.float32)).astype(np.int64)
        self.expected_counts = (weights @ possible.astype(np.float32)).astype(np.int64)

    def compute_slack(self, site_count: int, dropout_probability: float) -> int:
        """Return `compute_dropout_slack` for these units."""
        return compute_dropout_slack(site_count, self.size, dropout_probability)
