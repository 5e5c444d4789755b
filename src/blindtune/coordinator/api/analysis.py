"""The data of a study's charts, reduced to a bounded size."""

import math
from collections.abc import Sequence
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np

from blindtune.coordinator.api.importance import compute_importances
from blindtune.schema.api import RecommendedTrial, SettingAnalysis, Study, StudyAnalysis, TrialCurve
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.schema.evaluations import EvaluationColumns, replace_nan
from blindtune.schema.space import MAX_SETTING_COUNT, SearchSpace
from blindtune.search.codes import match_codes

BEST_TRIAL_COUNT = 60
SAMPLED_TRIAL_COUNT = 320
SAMPLED_RELEASE_COUNT = 600
IMPORTANCE_TRIAL_COUNT = 10_000
MAX_TICK_COUNT = 6
BEST_MATCH_COUNT = 10


class TrialFilter(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A range of a setting's unit coordinate or, without `setting_index`, of the last mean."""

    setting_index: Annotated[int, msgspec.Meta(ge=0)] | None = None
    low: float = -math.inf
    high: float = math.inf
    includes_inactive: bool = False


def parse_filters(text: str) -> list[TrialFilter]:
    """Parse a JSON list with at most one filter per axis."""
    try:
        return _filter_decoder.decode(text.encode(errors="replace"))
    except msgspec.DecodeError as error:
        raise InputError(f"filters = {text[:200]!r}: {error}") from error


_filter_decoder: msgspec.json.Decoder[list[TrialFilter]] = msgspec.json.Decoder(
    Annotated[list[TrialFilter], msgspec.Meta(max_length=MAX_SETTING_COUNT + 1)]
)


class SettingFit(NamedTuple):
    """The part of an analysis that a single release hardly changes."""

    space: SearchSpace
    settings: list[SettingAnalysis]
    explained_variance: float | None


def _find_first_rows(columns: EvaluationColumns) -> IntArray:
    is_released = ~np.isnan(columns.means)
    return np.flatnonzero(is_released & (columns.rungs == 0) & ~columns.is_confirmation)


def fit_settings(study: Study, columns: EvaluationColumns) -> SettingFit:
    space, first_rows = SearchSpace(study.spec.search_space), _find_first_rows(columns)
    # Only the first rung has every trial. Later rungs are selected by score.
    fitted_rows = first_rows[sample_indices(len(first_rows), IMPORTANCE_TRIAL_COUNT)]
    shares, explained_variance, margins = compute_importances(
        space.convert_to_unit(columns.codes[columns.trials[fitted_rows]]),
        space.choice_counts,
        columns.means[fitted_rows],
    )
    settings = [
        SettingAnalysis(
            name=name,
            importance=share,
            lower_bound=max(share - margin, 0.0),
            upper_bound=min(share + margin, 1.0),
            ticks=_build_ticks(space, index),
        )
        for index, (name, share, margin) in enumerate(
            zip(space.names, shares.tolist(), margins.tolist(), strict=True)
        )
    ]
    return SettingFit(space, settings, explained_variance)


def build_analysis(
    study: Study,
    columns: EvaluationColumns,
    recommendations: list[RecommendedTrial],
    filters: Sequence[TrialFilter] = (),
    fit: SettingFit | None = None,
) -> StudyAnalysis:
    """Return the analysis of `study`. `recommendations` is already sampled."""
    fit = fit or fit_settings(study, columns)
    space = fit.space
    is_released = ~np.isnan(columns.means)
    final_rows = np.flatnonzero(is_released & (columns.rungs == len(study.rungs) - 1))
    final_rows = final_rows[sample_indices(len(final_rows), SAMPLED_RELEASE_COUNT)]
    final_times, final_means = columns.closed_times[final_rows], columns.means[final_rows]
    confirmations = []
    if len(confirmation_rows := np.flatnonzero(columns.is_confirmation)):
        confirmations = columns.select_rows(confirmation_rows).build_records(study.spec)
    baseline_params = study.spec.baseline
    if baseline_params is not None:
        (baseline_params,) = space.decode_params(space.encode_params([baseline_params]))
    return StudyAnalysis(
        study=study,
        released_trial_count=len(_find_first_rows(columns)),
        final_noise_sd=float(np.median(columns.noise_sds[final_rows])) if len(final_rows) else None,
        explained_variance=fit.explained_variance,
        settings=fit.settings,
        trials=_build_curves(study, space, columns, filters),
        baseline_params=baseline_params,
        recommendations=recommendations,
        confirmations=confirmations,
        final_releases=list(zip(final_times.tolist(), final_means.tolist(), strict=True)),
    )


def sample_indices(length: int, max_count: int) -> IntArray:
    """Return at most about `max_count` evenly spaced indices, including the last.

    The stride is a power of two, so the sample stays the same while `length` grows.
    """
    stride = 1 << (max(length - 1, 0) // max_count).bit_length()
    return np.union1d(np.arange(0, length, stride), np.arange(length)[-1:])


def _select_matches(
    filters: Sequence[TrialFilter], coordinates: FloatArray, last_means: FloatArray
) -> BoolArray:
    is_match, setting_count = np.ones(len(last_means), np.bool_), coordinates.shape[1]
    for item in filters:
        if (index := item.setting_index) is not None and index >= setting_count:
            raise InputError(f"setting_index = {index} must be below {setting_count}")
        values = last_means if index is None else coordinates[:, index]
        is_inside = (item.low <= values) & (values <= item.high)
        is_match &= np.where(np.isnan(values), item.includes_inactive, is_inside)
    return is_match


def _build_curves(
    study: Study, space: SearchSpace, columns: EvaluationColumns, filters: Sequence[TrialFilter]
) -> list[TrialCurve]:
    means = np.full((len(columns.codes), len(study.rungs)), np.nan)
    means[columns.trials, columns.rungs] = np.where(columns.is_confirmation, np.nan, columns.means)
    release_counts = np.count_nonzero(~np.isnan(means), axis=1)
    trials = np.flatnonzero(release_counts)
    sign = -1 if study.spec.direction == "maximize" else 1
    last_means = means[trials, release_counts[trials] - 1]
    order = np.lexsort((sign * last_means, -release_counts[trials]))
    recommended_trial = study.recommendation.original_trial if study.recommendation else -1
    is_selected = columns.trial_numbers[trials] == recommended_trial
    confirmed_codes = columns.codes[columns.trials[columns.is_confirmation]]
    is_selected |= match_codes(columns.codes[trials], confirmed_codes)
    is_selected[order[:BEST_TRIAL_COUNT]] = True
    is_selected[sample_indices(len(trials), SAMPLED_TRIAL_COUNT)] = True
    if filters:
        points = space.convert_to_unit(columns.codes[trials]).round(4)
        is_match = _select_matches(filters, points, last_means)
        is_selected[order[is_match[order]][:BEST_MATCH_COUNT]] = True
    selected = trials[order[is_selected[order]]]
    codes, labels = columns.codes[selected], [item.label for item in study.spec.tracked_metrics]
    last_rows = columns.trials.searchsorted(np.arange(len(means))) + release_counts - 1
    return [
        TrialCurve(
            trial=number,
            params=params,
            is_recommended=number == recommended_trial,
            coordinates=coordinates,
            means=trial_means[:count],
            metrics=dict(zip(labels, metrics, strict=True)),
        )
        for number, params, coordinates, trial_means, count, metrics in zip(
            columns.trial_numbers[selected].tolist(),
            space.decode_params(codes),
            replace_nan(space.convert_to_unit(codes).round(4)),
            means[selected].tolist(),
            release_counts[selected].tolist(),
            columns.tracked_means[last_rows[selected]].tolist(),
            strict=True,
        )
    ]


def _build_ticks(space: SearchSpace, index: int) -> list[tuple[float, Any]]:
    """Return every value of a setting that has few, and otherwise its bounds."""
    setting = space.settings[index]
    low, high = setting.code_bounds
    has_few_values = setting.is_discrete and high - low < MAX_TICK_COUNT
    tick_codes = np.arange(low, high + 1) if has_few_values else np.unique([low, high])
    codes = np.ones((len(tick_codes), len(space.names)))
    codes[:, index] = tick_codes
    coordinates = space.convert_to_unit(codes)[:, index]
    values = setting.decode_column(codes[:, index])
    return list(zip(coordinates.tolist(), values.tolist(), strict=True))
