"""Reads each study's duration and slot time from a model run, which may have stopped early.

The unfinished studies continue at the run's throughput, which they share by priority. *Work* is
epochs times `seconds_per_epoch`.
"""

import math
from typing import NamedTuple

import numpy as np

from blindtune.protocol.bitmaps import unpack_rows
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.study import StudySpec
from blindtune.search.budget import compute_nominal_epochs
from blindtune.simulation.model import ModelResult

# A final stage adds about this many confirmations to the planned work, one after the other.
SERIAL_CONFIRMATION_COUNT = 1.0


class StudyTotals(NamedTuple):
    """One row per study. `slot_seconds` has one column per site."""

    durations: FloatArray
    slot_seconds: FloatArray
    is_extrapolated: BoolArray


def extrapolate_studies(result: ModelResult) -> StudyTotals:
    """Return the totals of `result.studies`. A duration is infinite if the study cannot end."""
    history, specs = result.state.history, [study.spec for study in result.studies]
    names, site_count = [spec.name for spec in specs], len(result.busy_seconds)
    arrival_times = np.array([study.arrival_seconds for study in result.studies])
    end_times, site_work = np.full(len(specs), np.inf), np.zeros((len(specs), site_count))
    row_work, done_work = np.zeros(len(history)), np.zeros(len(specs))
    for study in result.state.studies:
        index, rows = names.index(study.spec.name), history.study_index == study.index
        rows &= history.cohort.any(axis=1)
        rungs = get_rungs(history.evaluation_id[rows])
        epochs = study.count_epochs(rungs, history.is_confirmation[rows])
        row_work[rows] = epochs * study.spec.seconds_per_epoch
        done_work[index] = row_work[rows].sum()
        site_work[index] = row_work[rows] @ unpack_rows(history.cohort[rows], site_count)
        if study.progress.ended_time is not None:
            end_times[index] = study.progress.ended_time - result.start_time

    is_unfinished, now = np.isinf(end_times), result.duration_seconds
    slot_seconds = site_work * result.busy_seconds / np.maximum(site_work.sum(axis=0), 1e-300)
    # The first half has the start, when work is opened and little is released.
    recent_work = row_work[history.closed_time > result.start_time + now / 2].sum()
    if is_unfinished.any() and recent_work:
        latency = (history.closed_time - history.opened_time) @ (row_work > 0) / row_work.sum()
        planned_work = np.array(list(map(_compute_planned_work, specs)))
        remaining_work = np.maximum(planned_work - done_work, 0) * is_unfinished
        limit_times = arrival_times + [spec.max_seconds or math.inf for spec in specs]
        search_end_times, added_work = _share_throughput(
            2 * recent_work / now,
            np.array([spec.priority for spec in specs]),
            np.array([spec.concurrent_trials for spec in specs]) / latency,
            remaining_work,
            np.maximum(arrival_times, now),
            limit_times,
        )
        confirmation_work = SERIAL_CONFIRMATION_COUNT * np.array(
            [spec.rung_epochs[-1] * spec.seconds_per_epoch for spec in specs]
        )
        added_work += confirmation_work * is_unfinished
        tail_end_times = np.minimum(search_end_times + latency * confirmation_work, limit_times)
        end_times[is_unfinished] = np.maximum(tail_end_times, now)[is_unfinished]
        slot_seconds += np.outer(added_work, result.busy_seconds / row_work.sum())
    end_times[(done_work == 0) & ~is_unfinished] = np.inf
    return StudyTotals(end_times - arrival_times, slot_seconds, is_unfinished)


def _compute_planned_work(spec: StudySpec) -> float:
    return min(compute_nominal_epochs(spec), spec.max_epochs or math.inf) * spec.seconds_per_epoch


def _share_throughput(
    throughput: float,
    priorities: FloatArray,
    max_rates: FloatArray,
    work: FloatArray,
    start_times: FloatArray,
    limit_times: FloatArray,
) -> tuple[FloatArray, FloatArray]:
    """Return when each study's `work` is done or its limit is reached, and the work done by then.

    `max_rates` follow from `concurrent_trials` by Little's law.
    """
    now, remaining, end_times = start_times.min(), work.copy(), start_times.copy()
    while (is_pending := (remaining > 1e-9 * work) & (now < limit_times)).any():
        is_active = is_pending & (start_times <= now)
        rates, spare, weights = np.zeros(len(work)), throughput, priorities * is_active
        for index in sorted(np.flatnonzero(is_active), key=lambda i: max_rates[i] / priorities[i]):
            rates[index] = min(max_rates[index], spare * weights[index] / weights.sum())
            spare, weights[index] = spare - rates[index], 0
        event_times = np.where(is_active, limit_times, start_times)[is_pending]
        finish_seconds = (remaining[is_active] / rates[is_active]).min(initial=np.inf)
        seconds = min(event_times.min() - now, finish_seconds)
        remaining -= rates * seconds
        end_times[is_active] = now = min(now + finish_seconds, event_times.min())
    return end_times, work - remaining
