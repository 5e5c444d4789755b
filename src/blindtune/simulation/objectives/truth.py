"""All sites' true scores and costs, which the coordinator must not see."""

import numpy as np

from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.simulation.objectives.interface import (
    MatrixObjective,
    Objective,
    Params,
    SeparableCostObjective,
)


def compute_site_scores(
    objective: Objective, site_count: int, params: Params, epochs: AnyArray | int
) -> FloatArray:
    """Return scores with shape (configurations, sites). A diverged run has the worst score."""
    epoch_counts = np.full(len(next(iter(params.values()))), epochs)
    if isinstance(objective, MatrixObjective):
        scores = objective.compute_score_matrix(params, epoch_counts)
    else:
        scores = np.column_stack(
            [objective.compute_scores(index, params, epoch_counts) for index in range(site_count)]
        )
    worst_score = 0.0 if objective.direction == "maximize" else 1.0
    return np.where(np.isfinite(scores), np.clip(scores, 0.0, 1.0), worst_score)


def compute_site_costs(objective: Objective, site_count: int, params: Params) -> FloatArray:
    """Return epoch costs with shape (configurations, sites)."""
    if isinstance(objective, SeparableCostObjective):
        factors = objective.site_costs / objective.site_costs[0]
        return np.outer(objective.compute_epoch_costs(0, params), factors)
    return np.column_stack(
        [objective.compute_epoch_costs(index, params) for index in range(site_count)]
    )


def compute_true_scores(
    objective: Objective, site_count: int, params: Params, epochs: AnyArray | int
) -> FloatArray:
    """Return each configuration's unweighted mean score over all sites after `epochs` epochs."""
    means: FloatArray = compute_site_scores(objective, site_count, params, epochs).mean(axis=1)
    return means
