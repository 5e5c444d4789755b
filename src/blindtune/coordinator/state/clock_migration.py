"""Replays the `ClockCorrected` records of logs from before format 5. No leader writes them."""

from typing import TYPE_CHECKING

import numpy as np

from blindtune.protocol.records import ClockCorrected
from blindtune.schema.study import StudyState

if TYPE_CHECKING:
    from blindtune.coordinator.state.campaign import CampaignState


def apply_clock_correction(state: "CampaignState", event: ClockCorrected) -> None:
    """Only the sum of all jumps between two confirmed times is known to have elapsed."""
    if event.is_confirmed is None:
        return _correct_times(state, event.seconds)
    progresses = [study.progress for study in state.studies]
    durations = [item.get_running_seconds(state.time - event.seconds) for item in progresses]
    if event.seconds < 0:
        _correct_times(state, event.seconds)
    if event.is_lag:
        state.evaluations.opened_time[:] += event.seconds
        state.evaluations.deadline_time[:] += event.seconds
    elapsed_seconds = 0.0 if event.is_lag else event.seconds
    for progress, running_seconds in zip(progresses, durations, strict=True):
        is_active = progress.state == StudyState.RUNNING and not progress.is_queued
        if state.is_time_confirmed and is_active:
            progress.unconfirmed_seconds = 0.0
        if progress.unconfirmed_seconds is not None:
            progress.unconfirmed_seconds += elapsed_seconds
            if event.is_confirmed:
                running_seconds += max(progress.unconfirmed_seconds, 0.0)
                progress.unconfirmed_seconds = None
        progress.stopped_seconds += progress.get_running_seconds(state.time) - running_seconds
    state.is_time_confirmed = event.is_confirmed


def _correct_times(state: "CampaignState", seconds: float) -> None:
    """Shift the stored times that lie after `state.time`."""
    evaluations = state.evaluations
    evaluations.opened_time[evaluations.opened_time > state.time] += seconds
    latest_times = state.time + state.compute_deadline_seconds(np.arange(len(evaluations)))
    evaluations.deadline_time[evaluations.deadline_time > latest_times] += seconds

    def correct_time(time: float) -> float:
        return time + seconds if time > state.time else time

    for study in state.studies:
        if any(time > state.time for time, _ in study.progress.recommendations):
            state.restore_study(study.index)
        progress = study.progress
        progress.created_time = correct_time(progress.created_time)
        progress.ended_time = progress.ended_time and correct_time(progress.ended_time)
        progress.paused_time = progress.paused_time and correct_time(progress.paused_time)
        history = progress.recommendations
        history[:] = [(correct_time(time), item) for time, item in history]
