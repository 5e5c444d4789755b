"""Objectives whose slowest tenth of the sites misses every confirmation and is worse there."""

import math

import numpy as np

from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.simulation.objectives import (
    FourBasins,
    Params,
    RidgeAndCliff,
    RuggedFunnel,
    SmoothBowl,
)
from blindtune.simulation.objectives.synthetic import SyntheticObjective


class LateSites(SyntheticObjective):
    """After epoch 9, each late site loses 0.1 to 0.4, or diverges if `diverges` is set."""

    diverges = False

    def __init__(self, site_count: int, seed: int) -> None:
        super().__init__(site_count, seed)
        late_indices = np.argsort(self.site_costs)[-math.ceil(site_count / 10) :]
        self.site_costs[late_indices] = 40 * np.median(self.site_costs)
        losses = np.random.default_rng([seed, 1]).uniform(0.1, 0.4, len(late_indices))
        self._losses = np.zeros(site_count)
        self._losses[late_indices] = np.nan if self.diverges else losses

    def _compute_site_scores(self, sites: slice, params: Params, epochs: AnyArray) -> FloatArray:
        scores = super()._compute_site_scores(sites, params, epochs)
        losses = np.where(np.reshape(epochs, (-1, 1)) > 9, self._losses[sites], 0.0)
        return scores - losses if self.direction == "maximize" else scores + losses


class LateLossFunnel(LateSites, RuggedFunnel):
    direction = "maximize"


class LateLossBasins(LateSites, FourBasins):
    direction = "minimize"


class LateDivergenceRidge(LateSites, RidgeAndCliff):
    direction, diverges = "maximize", True


class LateDivergenceBowl(LateSites, SmoothBowl):
    direction, diverges = "minimize", True
