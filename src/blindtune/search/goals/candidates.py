"""Adds the tracked metrics to the candidate table, and to the result that follows from it."""

import dataclasses
from collections.abc import Callable

import msgspec
import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Recommendation, StudySpec
from blindtune.search.codes import match_codes
from blindtune.search.final_stage.candidates import compute_cohort_sds
from blindtune.search.final_stage.coverage import SiteDifferences, measure_cohorts
from blindtune.search.final_stage.means import Releases
from blindtune.search.final_stage.sites import measure_unknown_weight
from blindtune.search.final_stage.table import CandidateTable, SiteStatus
from blindtune.search.goals.guide import GoalGuide
from blindtune.search.goals.models import list_objectives
from blindtune.search.goals.rule import describe_goals
from blindtune.search.goals.scatter import estimate_scatter
from blindtune.search.goals.table import GoalColumn, GoalTable
from blindtune.search.history import MAX_SCORE_SD, History
from blindtune.search.model.extrapolation import Extrapolation
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.ranking import select_failed

# An objective's forecast exceeds the trial's extrapolated release by at most this many deviations.
MAX_EXCESS_SDS = 2.0


def add_goal_table(spec: StudySpec, guide: GoalGuide, table: CandidateTable) -> CandidateTable:
    """Return `table` with its `goals`."""
    histories, count = guide.model.histories, len(table.codes)
    history, results = histories[0], histories[0].results
    front = guide.front_trials[: None if spec.second_objective else 0]
    front = front[~match_codes(history.codes[front], table.codes)]
    trials, codes = np.r_[table.trials, front], np.vstack([table.codes, history.codes[front]])
    is_known, shape = trials >= 0, (len(trials), len(histories))
    means, sds = np.full(shape, 0.5), np.full(shape, MAX_SCORE_SD)
    forecast = guide.model.forecast_trials(trials[is_known])
    means[is_known], sds[is_known] = forecast.means, forecast.sds
    is_trainable = ~match_codes(codes, history.codes[select_failed(history)])
    is_trainable[is_known] &= forecast.risks[:, 0] < 0.5
    is_trainable[:count] &= ~_select_failing_candidates(table)
    correlations = np.eye(len(trials))
    correlations[:count, :count] = table.correlations

    confirmations = np.flatnonzero(results.is_confirmation & ~np.isnan(results.means[:, -1]))
    rows_by_code = {code.tobytes(): row for row, code in enumerate(codes)}
    confirmations = confirmations[match_codes(history.codes[confirmations], codes)]
    rows = np.array([rows_by_code[code.tobytes()] for code in history.codes[confirmations]], int)
    rungs = np.where(np.isin(np.arange(len(trials)), rows), 0, history.release_counts[trials]) - 1
    cohorts, is_partial = (
        measure_cohorts(results, confirmations),
        ~results.is_complete[confirmations, -1],
    )
    features = FeatureEncoder(SearchSpace(spec.search_space)).encode_codes(history.codes)
    objectives = list_objectives(spec.tracked_metrics) if spec.second_objective else np.zeros(0)

    def build_column(index: int) -> GoalColumn:
        history, model = histories[index], guide.model.models[index]
        rung, unit = guide.model.final_rungs[index], _compute_unit(history)
        own = trials[is_known], means[is_known, index], sds[is_known, index]
        # The random sampler's forecasts lack offsets that its model does not report.
        offsets = (
            model.group_offsets + (spec.sampler == "random") * history.estimate_group_offsets()
        )
        if index in objectives and rung == -1:
            own = own[0], *_limit_forecasts(history, *own)
        means[is_known, index], sds[is_known, index], level_sd = _compare_with_releases(
            history, offsets, rung, *own
        )
        values, noise_sds = history.all_scores[:, -1], history.noise_sds[:, -1]
        residuals, scatter_sd = estimate_scatter(history, features)
        return GoalColumn(
            means[:, index],
            sds[:, index],
            level_sd,
            Releases(rows, values[confirmations], noise_sds[confirmations], cohorts, is_partial),
            SiteDifferences(
                model.group_offsets,
                model.group_sds,
                table.differences.search_coverage,
                _compute_unit(history, np.nanmax),
            ),
            guide.model.noise_sds[index],
            unit,
            float(np.clip(-history.worst_score / history.score_span, 0, 1)),
            residuals[trials] * is_known,
            scatter_sd,
        )

    columns = tuple(map(build_column, range(len(histories))))
    # Only the baseline can lack a trial of the search.
    trials[~is_known] = np.r_[confirmations[~is_known[rows]], -1][0]
    epochs = np.array(spec.rung_epochs)[rungs]
    has_last_rung = bool((~np.isnan(results.means) & ~history.is_pure_noise)[:, -1].any())
    layout = trials, epochs, is_trainable, correlations, columns
    goals = GoalTable(spec.tracked_metrics, table.population, *layout, has_last_rung)
    return dataclasses.replace(table, goals=goals)


def _select_failing_candidates(table: CandidateTable) -> BoolArray:
    """Return those at which some site has failed, and has finished no last rung."""
    statuses = table.trainings.site_statuses
    has_failed = table.early_failures | (table.sum_trainings(statuses == SiteStatus.FAILED) > 0)
    has_finished = table.sum_trainings(statuses == SiteStatus.FINISHED) > 0
    return np.asarray((has_failed & ~has_finished).any(axis=1))


def _limit_forecasts(
    history: History, trials: IntArray, means: FloatArray, sds: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return `means` and `sds`, where no trial is expected to recover from a measured deficit.

    The model learns that recovery from the promoted trials, which have had no deficit.
    """
    (extrapolation := Extrapolation()).update_model(history)
    rungs = history.release_counts[trials] - 1
    cohort_sds = _compute_unit(history) * compute_cohort_sds(history, trials, rungs)
    own_means = extrapolation.forecast_trials(trials).means
    margins = MAX_EXCESS_SDS * np.hypot(history.noise_sds[trials, rungs], cohort_sds)
    excesses = (means - own_means - margins).clip(0)
    return means - excesses, np.hypot(sds, excesses / 2).clip(max=MAX_SCORE_SD)


def _compare_with_releases(
    history: History,
    group_offsets: FloatArray,
    rung: int,
    trials: IntArray,
    means: FloatArray,
    sds: FloatArray,
) -> tuple[FloatArray, FloatArray, float]:
    """Return the forecasts, their deviations and a common one, corrected by the trials' releases.

    A model's warp shrinks a large offset of a rarely measured group, so all its forecasts can be
    off together. It also takes the seeds' variance for its own error, which a single confirmation
    would remove, so a trial's release replaces a less certain forecast.
    """
    scores = history.scores[trials, rung]
    if (is_released := ~np.isnan(scores)).any():
        shares = history.compute_cohort_shares(
            trials[is_released], np.full(is_released.sum(), rung)
        )
        scores[is_released] -= (shares - history.population_shares) @ group_offsets
    cohort_sds = _compute_unit(history) * compute_cohort_sds(history, trials, rung)
    own_sds, shift = np.hypot(history.noise_sds[trials, rung], cohort_sds), 0.0
    if (is_used := (history.is_precise & ~history.has_diverged)[trials, rung]).any():
        precisions = np.hypot(own_sds, sds)[is_used] ** -2
        shift = float(np.average((scores - means)[is_used], weights=precisions))
        shift *= abs(shift) * np.sqrt(precisions.sum()) > MAX_EXCESS_SDS
    is_own = own_sds < sds
    return np.where(is_own, scores, means + shift), np.where(is_own, own_sds, sds), abs(shift)


def _compute_unit(
    history: History, aggregate: Callable[[FloatArray], np.floating] = np.nanmedian
) -> float:
    """Return twice the magnitude of the releases as a fraction of the range, at most 1."""
    return float(min(2 * aggregate(np.abs(history.results.means)) / abs(history.score_span), 1))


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
    winner = find_row(result.trial)
    share = sum(measure_unknown_weight(table, winner))
    goals = describe_goals(spec, table.goals, result, winner, other, share)
    return msgspec.structs.replace(result, goals=goals)
