"""What a study's evaluations cost a site's privacy budget."""

import numpy as np

from blindtune.crypto.fixed_point import SCALE
from blindtune.metrics.blocks import BLOCK_COUNT
from blindtune.metrics.catalog import count_effective_records
from blindtune.metrics.weights import is_weight_excessive, round_weights
from blindtune.privacy.accounting import compute_evaluation_rho, compute_site_weight
from blindtune.privacy.effective_size import SAFE_WEIGHT_RATIO
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol.messages import StudyTerms
from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import MAX_RUNG_COUNT

SURCHARGE_INDEX = MAX_RUNG_COUNT


def limit_weight(terms: StudyTerms, budget: SiteBudget, weight: float) -> float:
    """Lower a `weight` that was planned without the site's records to that of `weight_cap`."""
    count, cap = budget.validation_records, terms.weight_cap
    if cap and is_weight_excessive(weight, count, cap):
        return max(round_weights(np.array([count / cap])).item(), SAFE_WEIGHT_RATIO)
    return weight


def compute_evaluation_costs(
    terms: StudyTerms, budget: SiteBudget, weight: float, is_untrusted: bool = False
) -> FloatArray:
    """Return the rho of each rung, and at `SURCHARGE_INDEX` that of the reported metrics.

    A rung's cost includes the tracked metrics, and is NaN if the study lacks the rung. `weight` is
    the site's entry of `compute_usual_weights`, and `is_untrusted` its `distrusts_study`.
    Without the record counts that a metric needs, one record is taken to span its whole range.

    Raises:
        InputError: A metric is unknown.
    """
    weight = limit_weight(terms, budget, weight)
    weight *= compute_site_weight(budget.validation_records, terms.record_cap)

    def compute_cost(metric: str | None, total_noise: float) -> float:
        record_count = BLOCK_COUNT if is_untrusted else count_effective_records(metric, budget)
        return compute_evaluation_rho(total_noise, max(record_count, 1), weight, SCALE)

    costs = np.full(SURCHARGE_INDEX + 1, np.nan)
    costs[: len(terms.total_noise)] = [
        compute_cost(terms.metric, total_noise) for total_noise in terms.total_noise
    ]
    for metric, rung_noise in zip(terms.tracked_metrics, terms.tracked_noise, strict=True):
        costs[: len(rung_noise)] += [compute_cost(metric, noise) for noise in rung_noise]
    costs[SURCHARGE_INDEX] = sum(map(compute_cost, terms.reported_metrics, terms.reported_noise))
    return costs
