"""Estimates how much of a study's work is done, and when it finishes."""

import math

import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.coordinator.state.tables import History
from blindtune.privacy.planner import compute_evaluation_counts
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.study import StudyState
from blindtune.search.budget import plan_confirmations

# The campaign's latest evaluations. A bound keeps the cost independent of the campaign's size.
WINDOW_ROW_COUNT = 50_000
MAX_UNFINISHED_PROGRESS = 0.99


def estimate_progress(study: Study, now: float) -> float:
    """Return the larger of the released fraction of the epochs and the elapsed one of the time."""
    if study.progress.state == StudyState.COMPLETED:
        return 1.0
    spec, trials = study.spec, study.trials
    is_released = ~np.isnan(trials.means)
    confirmation_epochs = plan_confirmations(spec) * spec.rung_epochs[-1]
    planned_epochs = float(study.added_epochs @ compute_evaluation_counts(spec))
    planned_epochs = min(planned_epochs, spec.max_epochs or math.inf)
    search_epochs = is_released[~trials.is_confirmation].sum(axis=0) @ study.added_epochs
    confirmed_count = is_released[_find_confirmations(study)].sum()
    if request := study.repeat_request:
        repeat_count = max(confirmed_count - plan_confirmations(spec), 0)
        planned_count = request.count * (1 + (spec.baseline is not None))
        return float(min(repeat_count / planned_count, MAX_UNFINISHED_PROGRESS))
    if spec.sampler == "external":  # Its sampler may stop any trial at any rung.
        search_epochs = planned_epochs * is_released[:, 0].sum() / spec.trial_count
    released = [search_epochs, confirmed_count * spec.rung_epochs[-1]]
    planned = [max(planned_epochs - confirmation_epochs, 1), confirmation_epochs]
    time_fraction = study.progress.get_running_seconds(now) / (spec.max_seconds or math.inf)
    fraction = max(np.minimum(released, planned).sum() / sum(planned), time_fraction)
    return float(min(fraction, MAX_UNFINISHED_PROGRESS))


def estimate_end_time(study: Study, history: History, now: float) -> float | None:
    """Return when the remaining evaluations and then a confirmation end, at the recent rate.

    An evaluation takes a fixed overhead plus a time per epoch. The result is None without a recent
    release, during repeats, and with an external sampler.
    """
    start = max(len(history) - WINDOW_ROW_COUNT, 0)
    rows = start + np.flatnonzero(history.study_index[start:] == study.index)
    rows = rows[history.cohort[rows].any(axis=1)]
    is_external = study.spec.sampler == "external"
    if is_external or study.repeat_request or history.is_confirmation[rows].all():
        return None
    spec, ids = study.spec, history.evaluation_id[rows]
    opened_times, closed_times = history.opened_time[rows], history.closed_time[rows]
    epochs = study.count_epochs(get_rungs(ids), history.is_confirmation[rows])
    seconds = closed_times - opened_times
    if not seconds.any():  # A clock that stood still gives no rate.
        return None
    overhead = _fit_overhead(epochs, seconds, spec.seconds_per_epoch)
    epoch_seconds = max((seconds - overhead).sum() / epochs.sum(), 0.0)

    is_confirmation, numbers = history.is_confirmation[rows], history.trial_number[rows]
    confirmation_time = max(closed_times[~is_confirmation][-1], study.progress.resumed_time or 0)
    if len(confirmations := _find_confirmations(study)):
        # The search opens further confirmations at the release of an earlier one.
        is_earlier = is_confirmation & (study.trials.next_trials[numbers] <= confirmations[-1])
        confirmation_time = opened_times[numbers > confirmations[-1]].min(initial=confirmation_time)
        confirmation_time = closed_times[is_earlier].max(initial=confirmation_time)
    else:
        window_start = history.closed_time[start] if start else -np.inf
        busy_seconds = _sum_busy_seconds(opened_times, closed_times, window_start)
        work_seconds = _count_remaining_work(study) @ [overhead, epoch_seconds]
        confirmation_time += busy_seconds * work_seconds / seconds.sum()
        confirmation_time = _extend_overdue_time(confirmation_time, now)
    limit = now + (spec.max_seconds or math.inf) - study.progress.get_running_seconds(now)

    # Only the complete evaluations have waited for the slowest sites, as a confirmation does.
    is_complete = study.trials.is_complete[history.trial_number[rows], get_rungs(ids)]
    complete_seconds = float((seconds - overhead) @ is_complete) / max(int(epochs @ is_complete), 1)
    confirmation_seconds = overhead + spec.rung_epochs[-1] * max(epoch_seconds, complete_seconds)
    end_time = float(min(confirmation_time, limit) + confirmation_seconds)
    return _extend_overdue_time(end_time, now) if study.progress.open_count else max(end_time, now)


def _extend_overdue_time(expected_time: float, now: float) -> float:
    """Work that is overdue is expected to take as long again."""
    return now + abs(expected_time - now)


def _find_confirmations(study: Study) -> IntArray:
    """Return those since the latest extension, or all during repeats."""
    trials = np.flatnonzero(study.trials.is_confirmation)
    return trials if study.repeat_request else trials[trials >= study.progress.first_attempt_trial]


def _fit_overhead(epochs: IntArray, seconds: FloatArray, declared_epoch_seconds: float) -> float:
    """Return the intercept of `seconds` over `epochs`. Equal `epochs` use the declared slope."""
    if np.ptp(epochs):
        intercept = np.polyfit(epochs, seconds, 1, w=epochs**-0.5)[1]
    else:
        intercept = seconds.mean() - declared_epoch_seconds * epochs[0]
    return float(np.clip(intercept, 0, np.median(seconds)))


def _sum_busy_seconds(
    opened_times: FloatArray, closed_times: FloatArray, start_time: float
) -> float:
    """Return the time since `start_time` with an open evaluation, which a pause does not add to."""
    # Between two successive closings, the study was busy since the earliest opening of a later row.
    earliest_times = np.minimum.accumulate(opened_times[::-1])[::-1]
    busy_starts = np.maximum(earliest_times, np.append(start_time, closed_times[:-1]))
    return float((closed_times - busy_starts).sum())


def _count_remaining_work(study: Study) -> FloatArray:
    """Return the evaluations and the epochs that are left before the confirmations.

    They follow successive halving, or the study's evaluations per trial if those are more.
    """
    spec, trials = study.spec, study.trials
    costs = np.array([np.ones(len(study.added_epochs)), study.added_epochs])
    planned_counts = np.array(compute_evaluation_counts(spec), np.float64)
    planned_counts *= min((spec.max_epochs or math.inf) / (costs[1] @ planned_counts), 1.0)
    planned = costs @ planned_counts - [0, plan_confirmations(spec) * spec.rung_epochs[-1]]
    counts = np.count_nonzero(~np.isnan(trials.means[~trials.is_confirmation]), axis=0)
    planned[0] = max(planned[0], counts.sum() * planned_counts[0] / counts[0])
    return np.asarray(np.maximum(planned - costs @ counts, 0.0))
