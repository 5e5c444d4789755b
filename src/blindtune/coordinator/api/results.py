"""Converts a study's recommendations to the API's type."""

from collections.abc import Callable, Sequence

import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.metrics.catalog import parse_metric
from blindtune.protocol.roster import Roster
from blindtune.schema.api import RecommendedTrial
from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import Estimate, Recommendation
from blindtune.search.intervals import build_estimate, estimate_seed_variance


def capture_recommendations(
    study: Study, roster: Roster, history: Sequence[tuple[float, Recommendation]]
) -> Callable[[], list[RecommendedTrial]]:
    """Copy what can change, and return the conversion of `history` as a function."""
    codes = study.trials.codes[[entry.trial for _, entry in history]]
    released_trials = np.flatnonzero(~np.isnan(study.trials.means).all(axis=1))
    bits = study.trials.codes.view(np.uint64)
    names, baseline = study.spec.reported_metrics, study.spec.baseline
    reported: dict[bytes, list[list[tuple[float, float]]]] = {}
    for trial, values in study.progress.reported.items():
        reported.setdefault(study.trials.codes[trial].tobytes(), []).append(values)

    def pool_metrics(code: FloatArray) -> dict[str, Estimate]:
        releases = reported.get(code.tobytes())
        return _pool_metrics(names, np.array(releases)) if releases else {}

    def find_original_trial(trial: int) -> int:
        candidates = released_trials
        for column in bits.T:
            candidates = candidates[column[candidates] == column[trial]]
        return int(candidates.min(initial=trial))

    def build_recommendations() -> list[RecommendedTrial]:
        baseline_metrics = {}
        if reported and baseline is not None:
            baseline_metrics = pool_metrics(study.space.encode_params([baseline])[0])
        return [
            RecommendedTrial(
                time=unix_time,
                trial=entry.trial,
                original_trial=find_original_trial(entry.trial),
                params=params,
                estimate=entry.estimate,
                lower_bound=entry.lower_bound,
                upper_bound=entry.upper_bound,
                confirmation_count=entry.confirmation_count,
                missing_sites=[roster.sites[index].name for index in entry.missing_site_indices],
                is_baseline=entry.is_baseline,
                gain=entry.gain,
                metrics=pool_metrics(code),
                baseline_metrics=baseline_metrics,
            )
            for (unix_time, entry), code, params in zip(
                history, codes, study.space.decode_params(codes), strict=True
            )
        ]

    return build_recommendations


def _pool_metrics(names: Sequence[str], releases: FloatArray) -> dict[str, Estimate]:
    """Average `releases`, of shape (confirmations, metrics, 2): means and their privacy noise."""
    estimates = {}
    for name, (means, noise_sds) in zip(names, releases.transpose(1, 2, 0), strict=True):
        variances = noise_sds**2 + estimate_seed_variance(means, np.diag(noise_sds**2))
        mean, precision = np.average(means, weights=1 / variances, returned=True)
        estimates[name] = build_estimate(mean, 1 / precision, parse_metric(name).score_range)
    return estimates
