"""Built-in objectives on hardware that differs between consortia, with a few much slower sites.

An objective's seed is `STUDY_SEED_COUNT` times the consortium's number, plus the study's index.
"""

import numpy as np

from blindtune.simulation import objectives
from blindtune.simulation.objectives.synthetic import SyntheticObjective

STUDY_SEED_COUNT = 100
SLOW_SITE_FRACTION, MAX_COST = 0.05, 5.0


class MixedSites(SyntheticObjective):
    def __init__(self, site_count: int, seed: int) -> None:
        super().__init__(site_count, seed)
        rng = np.random.default_rng(seed // STUDY_SEED_COUNT)
        costs = self.site_costs ** rng.uniform(0.8, 1.8)
        slow_count = rng.binomial(site_count, SLOW_SITE_FRACTION)
        costs[rng.permutation(site_count)[:slow_count]] *= rng.uniform(2, 4, slow_count)
        self.site_costs = costs.clip(1 / MAX_COST, MAX_COST)
        # In some studies, the cost depends twice as much on the settings as in others.
        factor = np.random.default_rng(seed).uniform(0.7, 1.5)
        self.log_cost_weights = factor * self.log_cost_weights


class Bowl(MixedSites, objectives.SmoothBowl):
    pass


class Ridge(MixedSites, objectives.RidgeAndCliff):
    pass


class Basins(MixedSites, objectives.FourBasins):
    pass


class Funnel(MixedSites, objectives.RuggedFunnel):
    pass


class Optimizers(MixedSites, objectives.ConditionalOptimizers):
    pass


class Biased(MixedSites, objectives.FastSiteBias):
    pass


class Opposed(Bowl):
    """The slowest quarter of the sites prefers one direction so much that it moves the optimum."""

    def __init__(self, site_count: int, seed: int) -> None:
        super().__init__(site_count, seed)
        is_slow = self.site_costs > np.quantile(self.site_costs, 0.75)
        self._site_preferences[0] = np.where(is_slow, 0.15, -0.02)
