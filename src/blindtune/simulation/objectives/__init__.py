"""Objectives for simulated sites. Scenarios name one as `blindtune.simulation.objectives:Name`."""

from blindtune.simulation.objectives.interface import Objective, Params, load_objective
from blindtune.simulation.objectives.landscapes import (
    ConditionalOptimizers,
    FastSiteBias,
    FourBasins,
    RidgeAndCliff,
    RuggedFunnel,
    SmoothBowl,
)
from blindtune.simulation.objectives.optimum import estimate_best_score
from blindtune.simulation.objectives.slow_sites import (
    OutlierBasins,
    OutlierBowl,
    SlowCliffBowl,
    SlowCliffRidge,
    SlowRegionBowl,
    SlowRegionFunnel,
    SlowStepBowl,
    SlowStepFunnel,
)
from blindtune.simulation.objectives.truth import (
    compute_site_costs,
    compute_site_scores,
    compute_true_scores,
)

__all__ = [
    "ConditionalOptimizers",
    "FastSiteBias",
    "FourBasins",
    "Objective",
    "OutlierBasins",
    "OutlierBowl",
    "Params",
    "RidgeAndCliff",
    "RuggedFunnel",
    "SlowCliffBowl",
    "SlowCliffRidge",
    "SlowRegionBowl",
    "SlowRegionFunnel",
    "SlowStepBowl",
    "SlowStepFunnel",
    "SmoothBowl",
    "compute_site_costs",
    "compute_site_scores",
    "compute_true_scores",
    "estimate_best_score",
    "load_objective",
]
