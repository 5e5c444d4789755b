"""Converts a study's recommendations to the API's type."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.api.goal_views import add_goals, build_front
from blindtune.coordinator.state.failures import FailureTable
from blindtune.coordinator.state.file_results import estimate_result
from blindtune.coordinator.state.study import Study
from blindtune.protocol.roster import Roster
from blindtune.schema.api import RecommendedTrial
from blindtune.schema.study import Recommendation
from blindtune.search.final_stage.metrics import estimate_metrics


def capture_recommendations(
    study: Study,
    roster: Roster,
    history: Sequence[tuple[float, Recommendation]],
    convert_time: Callable[[float], float] = float,
    failures: FailureTable | None = None,
) -> Callable[[], list[RecommendedTrial]]:
    """Copy what can change, and return the conversion of `history` as a function."""
    codes = study.trials.codes
    history = [(convert_time(time), entry) for time, entry in history]
    released_trials = np.flatnonzero(~np.isnan(study.trials.means).all(axis=1))
    numbers = study.get_public_numbers(np.arange(len(study.trials)))
    baseline, current = study.spec.baseline, study.recommendation
    if acceptance := study.progress.acceptance:
        acceptance = replace(acceptance, time=convert_time(acceptance.time))
    reported = estimate_metrics(
        study.spec,
        study.get_reported_results(),
        study.progress.reported,
        study.definition.has_common_seed,
    )

    shown = current and estimate_result(study, current)
    declining_sites = failures.list_declining_sites() if failures else set()

    # A result of formats 1 to 4 lacks these, but the log has them by confirmation.
    failed_sites = [
        study.progress.failed_sites.get(row, []) for row in study.progress.winner_confirmation_rows
    ]

    def list_failed_sites(entry: Recommendation) -> Sequence[int]:
        if entry.reasons is None and entry is current:
            return sorted(set(entry.missing_site_indices) & set[int]().union(*failed_sites))
        return entry.missing_sites.failed

    @functools.cache
    def find_original_trial(trial: int | None) -> int | None:
        if trial is None:
            return None
        rows = codes.view(np.uint64)
        # The first setting rules out most trials cheaply.
        candidates = released_trials[(rows[released_trials, :1] == rows[trial, :1]).all(axis=1)]
        candidates = candidates[(rows[candidates] == rows[trial]).all(axis=1)]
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
        value, offline = shown if shown and entry is current else entry, entry.missing_sites.offline
        view = RecommendedTrial(
            time=unix_time,
            trial=int(numbers[entry.trial]),
            original_trial=find_original_trial(entry.trial),
            params=params,
            estimate=value.estimate,
            lower_bound=value.lower_bound,
            upper_bound=value.upper_bound,
            model_score=entry.model_score,
            status=entry.status,
            reasons=entry.reasons,
            acceptance=acceptance if entry is current else None,
            confirmation_count=entry.confirmation_count,
            rival_trial=find_original_trial(entry.rival_trial),
            missing_sites=list_names(entry.missing_site_indices),
            failed_sites=list_names(list_failed_sites(entry)),
            late_sites=list_names(entry.missing_sites.late),
            offline_sites=list_names([index for index in offline if index not in declining_sites]),
            declining_sites=list_names([index for index in offline if index in declining_sites]),
            down_weighted_sites=list_names(entry.missing_sites.down_weighted),
            is_baseline=entry.is_baseline,
            gain=entry.gain,
            gain_trial=find_original_trial(gain_trial),
            gain_verdict=entry.gain_verdict,
            metrics=reported.get(codes[entry.trial].tobytes(), {}),
            baseline_metrics=baseline_metrics,
            gain_trial_metrics=candidate_metrics,
        )
        if value.goals is None:
            return view
        front = build_front(study, value.goals, codes, numbers) if entry is current else None
        return replace(add_goals(view, study, value.goals), pareto_front=front)

    def build_recommendations() -> list[RecommendedTrial]:
        configurations = study.space.decode_params(codes[[entry.trial for _, entry in history]])
        return [
            convert_entry(*item, params)
            for item, params in zip(history, configurations, strict=True)
        ]

    return build_recommendations
