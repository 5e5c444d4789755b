"""Objectives on which a cohort of the fast sites gives a wrong result.

In each, the slowest twentieth of the sites is 5 to 8 times slower than the median. A minority of
the sites differs from the others in one of four ways, and each way is combined with two landscapes.
"""

import math

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.simulation.objectives.hospitals import compute_site_slowness
from blindtune.simulation.objectives.landscapes import (
    FourBasins,
    RidgeAndCliff,
    RuggedFunnel,
    SmoothBowl,
)
from blindtune.simulation.objectives.synthetic import (
    BATCH_SIZE,
    HIDDEN_UNITS,
    INSTABILITY_WEIGHTS,
    SyntheticObjective,
)

STRAGGLER_FRACTION = 0.05
STRAGGLER_COST_RANGE = (5.0, 8.0)
MINORITY_FRACTION = 0.1


def _select_largest(values: FloatArray, fraction: float) -> BoolArray:
    """Return a mask of the largest `fraction` of `values`, rounded up."""
    is_selected: BoolArray = values >= np.sort(values)[-math.ceil(fraction * len(values))]
    return is_selected


class _Stragglers(SyntheticObjective):
    """Slows the slowest twentieth down. `_is_slow` marks the slowest tenth."""

    def __init__(self, site_count: int, seed: int) -> None:
        super().__init__(site_count, seed)
        slowness = compute_site_slowness(site_count)
        stragglers = np.argsort(slowness)[-math.ceil(STRAGGLER_FRACTION * site_count) :]
        factors = np.linspace(*STRAGGLER_COST_RANGE, 2 * len(stragglers) + 1)[1::2]
        self.site_costs[stragglers] = factors * np.median(self.site_costs)
        self._is_slow = _select_largest(slowness, MINORITY_FRACTION)


class _SlowStep(_Stragglers):
    """The slowest tenth scores 0.2 lower, and prefers other settings."""

    def __init__(self, site_count: int, seed: int) -> None:
        super().__init__(site_count, seed)
        self._site_offsets -= 0.2 * self._is_slow
        self._site_preferences[0] += 0.2 * self._is_slow


class _SlowCliff(_Stragglers, SmoothBowl):
    """The slowest tenth diverges at lower learning rates, among them the others' optimum."""

    def __init__(self, site_count: int, seed: int) -> None:
        super().__init__(site_count, seed)
        instability = min(self._center @ INSTABILITY_WEIGHTS, self.divergence_threshold)
        margins = np.random.default_rng([seed, 1]).uniform(0.02, 0.08, self._is_slow.sum())
        self._site_thresholds[0, self._is_slow] = instability - margins


class _SlowRegion(_Stragglers, SmoothBowl):
    """The slowest tenth learns little with wide networks and large batches together.

    That region contains the others' optimum.
    """

    def _compute_amplitudes(self, sites: slice, positions: FloatArray) -> FloatArray:
        offsets = (positions - self._center)[:, [BATCH_SIZE, HIDDEN_UNITS]]
        is_affected = np.outer((offsets > -0.08).all(axis=1), self._is_slow[sites])
        return super()._compute_amplitudes(sites, positions) * np.where(is_affected, 0.1, 1.0)


class _Outliers(_Stragglers):
    """A random tenth of the sites, of any speed, scores 0.3 lower."""

    def __init__(self, site_count: int, seed: int) -> None:
        super().__init__(site_count, seed)
        keys = np.random.default_rng([seed, 1]).random(site_count)
        self._site_offsets -= 0.3 * _select_largest(keys, MINORITY_FRACTION)


class SlowStepBowl(_SlowStep, SmoothBowl):
    """`SmoothBowl`, where the slow sites score lower and prefer other settings."""


class SlowStepFunnel(_SlowStep, RuggedFunnel):
    """`RuggedFunnel`, where the slow sites score lower and prefer other settings."""


class SlowCliffBowl(_SlowCliff):
    """`SmoothBowl`, where the slow sites diverge at lower learning rates."""


class SlowCliffRidge(_SlowCliff, RidgeAndCliff):
    """`RidgeAndCliff`, where the slow sites diverge at lower learning rates."""


class SlowRegionBowl(_SlowRegion):
    """`SmoothBowl`, where the slow sites fail in a region of the settings."""


class SlowRegionFunnel(_SlowRegion, RuggedFunnel):
    """`RuggedFunnel`, where the slow sites fail in a region of the settings."""


class OutlierBowl(_Outliers, SmoothBowl):
    """`SmoothBowl`, where some sites score lower whatever their speed."""


class OutlierBasins(_Outliers, FourBasins):
    """`FourBasins`, where some sites score lower whatever their speed."""
