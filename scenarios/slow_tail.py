"""Objectives whose slowest sites are up to 5 times slower than the median site."""

import math

import numpy as np

from blindtune.simulation.objectives import RidgeAndCliff, SmoothBowl
from blindtune.simulation.objectives.synthetic import SyntheticObjective


class SlowTail(SyntheticObjective):
    def __init__(self, site_count: int, seed: int) -> None:
        super().__init__(site_count, seed)
        slowest_indices = np.argsort(self.site_costs)[-math.ceil(site_count / 20) :]
        self.site_costs[slowest_indices] = 5 * np.median(self.site_costs)


class SlowTailBowl(SlowTail, SmoothBowl):
    pass


class SlowTailRidge(SlowTail, RidgeAndCliff):
    pass


class ThreeSlow(SyntheticObjective):
    def __init__(self, site_count: int, seed: int) -> None:
        super().__init__(site_count, seed)
        costs = np.array([3, 4, 5]) * np.median(self.site_costs)
        self.site_costs[np.argsort(self.site_costs)[-3:]] = costs


class ThreeSlowBowl(ThreeSlow, SmoothBowl):
    pass


class ThreeSlowRidge(ThreeSlow, RidgeAndCliff):
    pass
