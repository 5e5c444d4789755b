"""Adds the tracked metrics to the candidate table, and to the result that follows from it."""

import dataclasses

import msgspec
import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.study import Recommendation, StudySpec
from blindtune.search.codes import match_codes
from blindtune.search.final_stage.coverage import compute_weight_factors
from blindtune.search.final_stage.table import CandidateTable
from blindtune.search.goals.guide import GoalGuide
from blindtune.search.goals.rule import describe_goals
from blindtune.search.goals.table import GoalTable
from blindtune.search.history import MAX_SCORE_SD, History

# Relative to twice a metric's magnitude: how one training differs from the mean over seeds, and how
# the sites that a release lacks, or those of a former roster, differ from the others.
SEED_SD, MISSING_SITES_SD = 0.008, 0.15


def add_goal_table(spec: StudySpec, guide: GoalGuide, table: CandidateTable) -> CandidateTable:
    """Return `table` with its `goals`."""
    history, count = guide.model.histories[0], len(table.codes)
    front = guide.front_trials[: None if spec.second_objective else 0]
    front = front[~match_codes(history.codes[front], table.codes)]
    trials, codes = np.r_[table.trials, front], np.vstack([table.codes, history.codes[front]])
    forecast, is_known = guide.model.forecast_trials(trials[trials >= 0]), trials >= 0
    shape = len(trials), forecast.means.shape[1]
    means, sds = np.full(shape, 0.5), np.full(shape, MAX_SCORE_SD)
    means[is_known], sds[is_known] = forecast.means, forecast.sds
    correlations = np.eye(len(trials))
    correlations[:count, :count] = table.correlations
    pooled = [_pool_confirmations(item, codes) for item in guide.model.histories]
    releases, release_sds = np.moveaxis(np.array(pooled), 0, -1)
    rungs = np.where(np.isfinite(release_sds[:, 0]), 0, history.release_counts[trials]) - 1
    epochs: IntArray = np.array(spec.rung_epochs)[rungs]
    confirmations = np.flatnonzero(
        history.results.is_confirmation & ~np.isnan(history.all_scores[:, -1])
    )
    for row in np.flatnonzero(~is_known):  # Only the baseline can lack a trial of the search.
        trials[row] = np.r_[
            confirmations[match_codes(history.codes[confirmations], codes[[row]])], -1
        ][0]
    noise_sds = np.hypot(guide.model.noise_sds, SEED_SD / 2)
    goals = GoalTable(
        spec.tracked_metrics,
        trials,
        epochs,
        correlations,
        means,
        sds,
        releases,
        release_sds,
        noise_sds,
    )
    return dataclasses.replace(table, goals=goals)


def add_goal_result(
    spec: StudySpec, table: CandidateTable, trial_codes: FloatArray, result: Recommendation
) -> Recommendation:
    """Return `result`, which is in the study's units, with any `goals`."""
    if table.goals is None:
        return result

    def find_row(trial: int) -> int:
        return int(match_codes(table.codes, trial_codes[[trial]]).argmax())

    other = None
    if result.gain_trial is not None:
        other = (
            find_row(result.gain_trial) if result.is_baseline else int(table.is_baseline.argmax())
        )
    goals = describe_goals(spec, table.goals, result, find_row(result.trial), other)
    return msgspec.structs.replace(result, goals=goals)


def _pool_confirmations(history: History, codes: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return, per row of `codes`, the mean of its confirmations and the error of that mean."""
    results, scores = history.results, history.all_scores[:, -1]
    trials = np.flatnonzero(results.is_confirmation & ~np.isnan(scores))
    site_weights = results.population.weights / results.population.weights.sum()
    coverages = compute_weight_factors(results, trials).clip(max=1)
    means, sds = np.zeros(len(codes)), np.full(len(codes), np.inf)
    for row in np.flatnonzero(match_codes(codes, history.codes[trials])):
        is_own = match_codes(history.codes[trials], codes[[row]])
        own = trials[is_own]
        unit = min(2 * np.abs(results.means[own, -1]).mean() / abs(history.score_span), 1)
        variances = history.noise_sds[own, -1] ** 2 + (SEED_SD * unit) ** 2
        variances += np.isin(own, list(results.outdated_trials)) * (MISSING_SITES_SD * unit) ** 2
        means[row] = np.average(scores[own], weights=1 / variances)
        # Repeats that scatter more than expected show a larger variance between seeds.
        dispersion = ((scores[own] - means[row]) ** 2 / variances).sum() / max(len(own) - 1, 1)
        missing_share = (1 - coverages[is_own].max(axis=0)) @ site_weights
        variance = max(dispersion, 1) / (1 / variances).sum()
        sds[row] = np.sqrt(variance + (MISSING_SITES_SD * unit * missing_share) ** 2)
    return means, sds
