"""The 90% intervals of the reported metrics, which only confirmations release."""

from collections.abc import Mapping, Sequence

import numpy as np
from scipy.special import ndtri, stdtrit

from blindtune.metrics.catalog import parse_metric
from blindtune.privacy.planner import MAX_USEFUL_NOISE
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.study import MIN_REPEAT_COUNT, Estimate, StudySpec
from blindtune.search.final_stage.coverage import (
    QUANTILES,
    compute_weight_factors,
    convert_to_shares,
    select_dropouts,
)
from blindtune.search.model.offsets import UNKNOWN_GROUP_SD
from blindtune.search.results import StudyResults


def estimate_metrics(
    spec: StudySpec, results: StudyResults, reported: Mapping[int, Sequence[tuple[float, float]]]
) -> dict[bytes, dict[str, Estimate]]:
    """Return the metrics by configuration's codes, given each confirmation's means and noise.

    Noisy confirmations, and those of former sites, count only if a configuration has no others.
    """
    if not reported:
        return {}
    is_noisy = results.select_outage_releases(MAX_USEFUL_NOISE * np.ptp(spec.score_range))[:, -1]
    ranks = {trial: (is_noisy[trial], trial in results.outdated_trials) for trial in reported}
    trials_by_code: dict[bytes, list[int]] = {}
    for trial in sorted(reported, key=ranks.__getitem__):
        trials = trials_by_code.setdefault(results.codes[trial].tobytes(), [])
        if not trials or ranks[trial] == ranks[trials[0]]:
            trials.append(trial)
    return {
        code: {
            name: _pool_releases(
                name,
                np.array([reported[trial][index] for trial in trials]),
                results,
                np.array(trials),
            )
            for index, name in enumerate(spec.reported_metrics)
        }
        for code, trials in trials_by_code.items()
    }


def _pool_releases(
    name: str, releases: FloatArray, results: StudyResults, trials: IntArray
) -> Estimate:
    """Average one metric. A dropout has `UNKNOWN_GROUP_SD`, and another missing site any value."""
    (low, high), (means, noise_sds) = parse_metric(name).score_range, releases.T
    variances = noise_sds**2 + _estimate_seed_variance(means, noise_sds**2)
    variance, site_weights = 1 / (1 / variances).sum(), results.population.weights
    weights, factors = variance / variances, compute_weight_factors(results, trials)
    shares = weights @ convert_to_shares(
        results, np.maximum(factors, select_dropouts(results, trials))
    )
    excess = weights @ convert_to_shares(results, factors) - shares
    group_excess = np.bincount(results.population.group_indices, excess)
    variance += group_excess @ group_excess * (UNKNOWN_GROUP_SD * (high - low)) ** 2
    values = np.clip(weights @ means, low, high) + ndtri(QUANTILES) * np.sqrt(variance)
    lower, estimate, upper = values.clip(low, high).tolist()
    is_active, limits = site_weights > 0, np.array([low, high])
    former_share, ratios = shares[~is_active].sum(), shares[is_active] / site_weights[is_active]
    bounds = ([lower, upper] - former_share * limits[::-1]) / max(1 - former_share, 1e-12)
    covered_share = np.average(ratios / ratios.max(initial=1e-12), weights=site_weights[is_active])
    return Estimate(
        estimate, *(limits + covered_share * (bounds.clip(low, high) - limits)).tolist()
    )


def _estimate_seed_variance(means: FloatArray, noise_variances: FloatArray) -> float:
    """Return what the noise does not explain (DerSimonian and Laird, 1986), at Student's width."""
    if len(means) <= MIN_REPEAT_COUNT:
        return 0.0
    weights, count = 1 / noise_variances, len(means) - 1
    squares = weights @ (means - np.average(means, weights=weights)) ** 2
    variance = (squares - count) / (weights.sum() - weights @ weights / weights.sum())
    return float(max(variance, 0) * (stdtrit(count, QUANTILES[-1]) / ndtri(QUANTILES[-1])) ** 2)
