"""Adds the tracked metrics to the candidate table, and to the result that follows from it."""

import dataclasses

import msgspec
import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Recommendation, StudySpec
from blindtune.search.codes import match_codes
from blindtune.search.final_stage.coverage import compute_weight_factors
from blindtune.search.final_stage.table import CandidateTable
from blindtune.search.goals.guide import GoalGuide
from blindtune.search.goals.rule import describe_goals
from blindtune.search.goals.scatter import estimate_scatter
from blindtune.search.goals.table import GoalTable
from blindtune.search.history import MAX_SCORE_SD, History
from blindtune.search.model.features import FeatureEncoder

# How the sites that a release lacks, or those of a former roster, differ, in `GoalTable.units`.
MISSING_SITES_SD = 0.15


def add_goal_table(spec: StudySpec, guide: GoalGuide, table: CandidateTable) -> CandidateTable:
    """Return `table` with its `goals`."""
    histories, count = guide.model.histories, len(table.codes)
    history, results = histories[0], histories[0].results
    front = guide.front_trials[: None if spec.second_objective else 0]
    front = front[~match_codes(history.codes[front], table.codes)]
    trials, codes = np.r_[table.trials, front], np.vstack([table.codes, history.codes[front]])
    is_known, shape = trials >= 0, (len(trials), len(histories))
    means, sds = np.full(shape, 0.5), np.full(shape, MAX_SCORE_SD)
    means[is_known], sds[is_known] = _prefer_own_releases(guide, trials[is_known])
    correlations = np.eye(len(trials))
    correlations[:count, :count] = table.correlations

    confirmations = np.flatnonzero(results.is_confirmation & ~np.isnan(results.means[:, -1]))
    rows_by_code = {code.tobytes(): row for row, code in enumerate(codes)}
    confirmations = confirmations[match_codes(history.codes[confirmations], codes)]
    rows = np.array([rows_by_code[code.tobytes()] for code in history.codes[confirmations]], int)
    rungs = np.where(np.isin(np.arange(len(trials)), rows), 0, history.release_counts[trials]) - 1
    # Only the baseline can lack a trial of the search.
    trials[~is_known] = np.r_[confirmations[~is_known[rows]], -1][0]
    coverages = compute_weight_factors(results, confirmations).clip(max=1)
    missing_shares = np.average(1 - coverages, axis=1, weights=results.population.weights)
    missing_shares[np.isin(confirmations, list(results.outdated_trials))] = 1
    noise_sds = np.column_stack([item.noise_sds[confirmations, -1] for item in histories])
    units = np.array([_compute_unit(item) for item in histories])
    features = FeatureEncoder(SearchSpace(spec.search_space)).encode_codes(history.codes)
    residuals, scatter_sds = zip(
        *(estimate_scatter(item, features) for item in histories), strict=True
    )
    goals = GoalTable(
        metrics=spec.tracked_metrics,
        trials=trials,
        epochs=np.array(spec.rung_epochs)[rungs],
        correlations=correlations,
        forecasts=means,
        forecast_sds=sds,
        release_rows=rows,
        releases=np.column_stack([item.all_scores[confirmations, -1] for item in histories]),
        release_sds=np.hypot(noise_sds, MISSING_SITES_SD * np.outer(missing_shares, units)),
        noise_sds=guide.model.noise_sds,
        units=units,
        scatter_residuals=np.column_stack(residuals)[trials] * is_known[:, None],
        scatter_sds=np.array(scatter_sds),
    )
    return dataclasses.replace(table, goals=goals)


def _prefer_own_releases(guide: GoalGuide, trials: IntArray) -> tuple[FloatArray, FloatArray]:
    """Return each forecast and its deviation or, where that is more certain, the trial's release.

    A model takes the seeds' variance for its own error, which a single confirmation would remove.
    A confirmation that differs from a release of the same settings shows that variance instead.
    """
    means, sds, *_ = guide.model.forecast_trials(trials)
    columns = zip(guide.model.histories, guide.model.final_rungs, strict=True)
    for column, (history, rung) in enumerate(columns):
        weights = history.results.population.weights
        shares = np.average(~history.results.unpack_cohorts(trials, rung), axis=1, weights=weights)
        missing_sds = MISSING_SITES_SD * _compute_unit(history) * shares
        own_sds = np.hypot(history.noise_sds[trials, rung], missing_sds)
        rows = np.flatnonzero(own_sds < sds[:, column])
        means[rows, column], sds[rows, column] = history.scores[trials[rows], rung], own_sds[rows]
    return means, sds


def _compute_unit(history: History) -> float:
    return float(min(2 * np.nanmedian(np.abs(history.results.means)) / abs(history.score_span), 1))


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
