"""Extrapolates a running study's finish time from its recent evaluations."""

import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.coordinator.state.tables import History
from blindtune.protocol.trial_table import get_rungs

# The campaign's latest evaluations. A bound keeps the cost independent of the campaign's size.
WINDOW_ROW_COUNT = 50_000


def estimate_end_time(study: Study, history: History, now: float) -> float | None:
    """Return when the study's limits are reached at its recent rate, plus one full training.

    The rate counts only the time in which the study had an open evaluation, so a pause does not
    lower it. The result is None without a recent evaluation of the first rung.
    """
    start = max(len(history) - WINDOW_ROW_COUNT, 0)
    rows = start + np.flatnonzero(history.study_index[start:] == study.index)
    rungs = get_rungs(history.evaluation_id[rows])
    is_new_trial = (rungs == 0) & history.cohort[rows].any(axis=1)
    if not is_new_trial.any():
        return None
    opened_times, closed_times = history.opened_time[rows], history.closed_time[rows]
    window_start = history.closed_time[start] if start else -np.inf
    # Between two successive closings, the study was busy since the earliest opening of a later row.
    busy_starts = np.maximum(
        np.minimum.accumulate(opened_times[::-1])[::-1], np.append(window_start, closed_times[:-1])
    )
    busy_seconds = (closed_times - busy_starts).sum()
    epochs = study.count_epochs(rungs, history.is_confirmation[rows])

    spec, progress = study.spec, study.progress
    remaining_count = spec.trial_count - np.count_nonzero(~np.isnan(study.trials.means[:, 0]))
    work_ratio = remaining_count / is_new_trial.sum()
    if spec.max_epochs is not None:
        work_ratio = min(work_ratio, (spec.max_epochs - progress.assigned_epochs) / epochs.sum())
    last_start_time = closed_times[is_new_trial][-1] + max(work_ratio, 0) * busy_seconds
    if spec.max_seconds is not None:
        last_start_time = min(last_start_time, progress.created_time + spec.max_seconds)
    is_longest = epochs == epochs.max()
    seconds_per_epoch = (closed_times - opened_times)[is_longest].mean() / epochs.max()
    return max(float(last_start_time + seconds_per_epoch * spec.rung_epochs[-1]), now)
