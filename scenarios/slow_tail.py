"""Objectives whose slowest twentieth of the sites is 5 times slower than the median site."""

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
