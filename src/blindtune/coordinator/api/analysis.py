"""The data of a study's charts, reduced to a bounded size."""

import math
from collections.abc import Sequence
from typing import Annotated, Any

import msgspec
import numpy as np

from blindtune.coordinator.api.importance import compute_importances
from blindtune.schema.api import RecommendedTrial, SettingAnalysis, Study, StudyAnalysis, TrialCurve
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.schema.evaluations import EvaluationColumns, replace_nan
from blindtune.schema.space import MAX_SETTING_COUNT, SearchSpace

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


def build_analysis(
    study: Study,
    columns: EvaluationColumns,
    recommendations: list[RecommendedTrial],
    filters: Sequence[TrialFilter] = (),
) -> StudyAnalysis:
    """Return the analysis of `study`. `recommendations` is already sampled."""
    space = SearchSpace(study.spec.search_space)
    is_released = ~np.isnan(columns.means)
    first_rows = np.flatnonzero(is_released & (columns.rungs == 0) & ~columns.is_confirmation)
    final_rows = np.flatnonzero(is_released & (columns.rungs == len(study.rungs) - 1))
    final_rows = final_rows[sample_indices(len(final_rows), SAMPLED_RELEASE_COUNT)]
    # Only the first rung has every trial. Later rungs are selected by score.
    fitted_rows = first_rows[sample_indices(len(first_rows), IMPORTANCE_TRIAL_COUNT)]
    shares, explained_variance, margins = compute_importances(
        space.convert_to_unit(columns.codes[columns.trials[fitted_rows]]),
        space.choice_counts,
        columns.means[fitted_rows],
    )
    final_times, final_means = columns.closed_times[final_rows], columns.means[final_rows]
    confirmation_rows = np.flatnonzero(columns.is_confirmation)
    baseline_params = study.spec.baseline
    if baseline_params is not None:
        (baseline_params,) = space.decode_params(space.encode_params([baseline_params]))
    return StudyAnalysis(
        study=study,
        released_trial_count=len(first_rows),
        final_noise_sd=float(np.median(columns.noise_sds[final_rows])) if len(final_rows) else None,
        explained_variance=explained_variance,
        settings=[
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
        ],
        trials=_build_curves(study, space, columns, filters),
        baseline_params=baseline_params,
        recommendations=recommendations,
        confirmations=columns.select_rows(confirmation_rows).build_records(study.spec),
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
            trial=int(columns.trial_numbers[trial]),
            params=params,
            is_recommended=int(columns.trial_numbers[trial]) == recommended_trial,
            coordinates=coordinates,
            means=means[trial, : release_counts[trial]].tolist(),
            metrics=dict(
                zip(labels, columns.tracked_means[last_rows[trial]].tolist(), strict=True)
            ),
        )
        for trial, params, coordinates in zip(
            selected.tolist(),
            space.decode_params(codes),
            replace_nan(space.convert_to_unit(codes).round(4)),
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
