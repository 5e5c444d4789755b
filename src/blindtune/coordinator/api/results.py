"""Converts a study's recommendations to the API's type."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.state.study import Study
from blindtune.metrics.catalog import parse_metric
from blindtune.protocol.roster import Roster
from blindtune.schema.api import RecommendedTrial
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.study import Estimate, Recommendation
from blindtune.search.confirmation import list_candidates
from blindtune.search.coverage import (
    UNKNOWN_GROUP_SD,
    compute_weight_factors,
    convert_to_shares,
    measure_coverage,
    select_dropouts,
)
from blindtune.search.intervals import build_estimate, estimate_seed_variance
from blindtune.search.results import StudyResults


def capture_recommendations(
    study: Study,
    roster: Roster,
    history: Sequence[tuple[float, Recommendation]],
    convert_time: Callable[[float], float] = float,
) -> Callable[[], list[RecommendedTrial]]:
    """Copy what can change, and return the conversion of `history` as a function."""
    codes = study.trials.codes
    history = [(convert_time(time), entry) for time, entry in history]
    released_trials = np.flatnonzero(~np.isnan(study.trials.means).all(axis=1))
    numbers = study.get_public_numbers(np.arange(len(study.trials)))
    baseline, current = study.spec.baseline, study.recommendation
    if acceptance := study.progress.acceptance:
        acceptance = replace(acceptance, time=convert_time(acceptance.time))
    reported = _estimate_metrics(study) if study.progress.reported else {}

    def find_original_trial(trial: int | None) -> int | None:
        if trial is None:
            return None
        candidates = released_trials
        for column in codes.view(np.uint64).T:
            candidates = candidates[column[candidates] == column[trial]]
        return int(numbers[candidates.min(initial=trial)])

    def list_names(site_indices: Sequence[int]) -> list[str]:
        return [roster.sites[index].name for index in site_indices]

    def convert_entry(
        unix_time: float, entry: Recommendation, params: dict[str, Any]
    ) -> RecommendedTrial:
        baseline_metrics, candidate_metrics = {}, {}
        if reported and baseline is not None and not entry.is_baseline:
            baseline_metrics = reported.get(study.space.encode_params([baseline]).tobytes(), {})
        if entry.is_baseline and entry.gain_trial is not None:
            candidate_metrics = reported.get(codes[entry.gain_trial].tobytes(), {})
        # Formats 1 to 4 have no `gain_trial`.
        gain_trial = entry.gain_trial if entry.is_baseline or not entry.gain else entry.trial
        return RecommendedTrial(
            time=unix_time,
            trial=int(numbers[entry.trial]),
            original_trial=find_original_trial(entry.trial),
            params=params,
            estimate=entry.estimate,
            lower_bound=entry.lower_bound,
            upper_bound=entry.upper_bound,
            model_score=entry.model_score,
            status=entry.status,
            reasons=entry.reasons,
            acceptance=acceptance if entry is current else None,
            confirmation_count=entry.confirmation_count,
            rival_trial=find_original_trial(entry.rival_trial),
            missing_sites=list_names(entry.missing_site_indices),
            failed_sites=list_names(entry.missing_sites.failed),
            late_sites=list_names(entry.missing_sites.late),
            offline_sites=list_names(entry.missing_sites.offline),
            down_weighted_sites=list_names(entry.missing_sites.down_weighted),
            is_baseline=entry.is_baseline,
            gain=entry.gain,
            gain_trial=find_original_trial(gain_trial),
            gain_verdict=entry.gain_verdict,
            metrics=reported.get(codes[entry.trial].tobytes(), {}),
            baseline_metrics=baseline_metrics,
            gain_trial_metrics=candidate_metrics,
        )

    def build_recommendations() -> list[RecommendedTrial]:
        configurations = study.space.decode_params(codes[[entry.trial for _, entry in history]])
        return [
            convert_entry(*item, params)
            for item, params in zip(history, configurations, strict=True)
        ]

    return build_recommendations


def _estimate_metrics(study: Study) -> dict[bytes, dict[str, Estimate]]:
    """Return the reported metrics by configuration, from the confirmations behind its score."""
    results, reported = study.get_reported_results(), study.progress.reported
    is_reported = np.isin(np.arange(len(results.codes)), list(reported))
    return {
        results.codes[trials[0]].tobytes(): _pool_metrics(
            study.spec.reported_metrics,
            np.array([reported[trial] for trial in trials]),
            results,
            trials,
        )
        for trials in list_candidates(study.spec, results, is_reported)
    }


def _pool_metrics(
    names: Sequence[str], releases: FloatArray, results: StudyResults, trials: IntArray
) -> dict[str, Estimate]:
    """Average `releases`, of shape (`trials`, metrics, 2): means and their privacy noise.

    No model knows how a group differs in these metrics, so a dropout has `UNKNOWN_GROUP_SD`.
    """
    factors = compute_weight_factors(results, trials)
    shares = convert_to_shares(results, np.maximum(factors, select_dropouts(results, trials)))
    excess = convert_to_shares(results, factors) - shares
    estimates = {}
    for name, (means, noise_sds) in zip(names, releases.transpose(1, 2, 0), strict=True):
        score_range = parse_metric(name).score_range
        variances = noise_sds**2 + estimate_seed_variance(means, np.diag(noise_sds**2))
        variance = 1 / (1 / variances).sum()
        weights = variance / variances
        group_excess = np.bincount(results.population.group_indices, weights @ excess)
        variance += group_excess @ group_excess * (UNKNOWN_GROUP_SD * np.ptp(score_range)) ** 2
        coverage = measure_coverage(results, weights @ shares)
        estimates[name] = build_estimate(weights @ means, variance, score_range, coverage)
    return estimates
