"""The result that users get. That of a joint study describes the file of `find_result_job`.

The search estimates the last rung, which nobody trains for a file of a lower one.
"""

import math
from statistics import NormalDist

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.state.shared_models import find_result_rung
from blindtune.coordinator.state.study import Study
from blindtune.schema.goals import TrackedMetric
from blindtune.schema.study import Estimate, Recommendation

_INTERVAL_SDS = NormalDist().inv_cdf(0.95)


def estimate_result(study: Study, result: Recommendation) -> Recommendation:
    """Return `result` with the score, the tracked metrics and the constraints of its file."""
    spec, last_rung = study.spec, len(study.spec.rung_epochs) - 1
    if not spec.shared_models or (rung := find_result_rung(study, result)) == last_rung:
        return result
    # SciPy would add 0.3 s to the start of each unmasking worker, which imports the state.
    from blindtune.search.final_stage.coverage import measure_cohorts
    from blindtune.search.final_stage.means import Releases, estimate_means

    results, cell, rows = study.get_reported_results(), (result.trial, rung), np.zeros(1, int)
    cohorts = measure_cohorts(results, np.array([result.trial]), rung)

    def estimate_value(mean: float, noise_sd: float, value_range: tuple[float, float]) -> Estimate:
        releases = Releases(rows, np.array([mean]), np.array([noise_sd]), cohorts, rows < 0)
        return estimate_means(results.population, releases, value_range)[0]

    score = estimate_value(results.means[cell], results.noise_sds[cell], spec.score_range)
    result = replace(
        result,
        estimate=score.estimate,
        lower_bound=score.lower_bound,
        upper_bound=score.upper_bound,
    )
    if result.goals is None:
        return result
    metrics = spec.tracked_metrics
    means, noise_sds = results.tracked_means[cell], results.tracked_noise_sds[cell]
    estimates = tuple(map(estimate_value, means, noise_sds, (item.score_range for item in metrics)))
    probabilities = tuple(map(_compute_probability, metrics, estimates))
    goals = replace(
        result.goals,
        estimates=estimates,
        probabilities=probabilities,
        feasibility=math.prod(probabilities),
    )
    return replace(result, goals=goals)


def _compute_probability(metric: TrackedMetric, value: Estimate) -> float:
    """Return the probability that the constraint holds, by the interval's side towards it."""
    if metric.threshold is None:
        return 1.0
    bound = value.upper_bound if metric.threshold > value.estimate else value.lower_bound
    sd = max(abs(bound - value.estimate) / _INTERVAL_SDS, 1e-12)
    probability = NormalDist(value.estimate, sd).cdf(metric.threshold)
    return 1 - probability if metric.maximize else probability
