"""Derives what a snapshot of format version 1 or 2 lacks."""

import msgspec
import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.trial_table import get_rungs, get_trial_ids, group_indices_by_value
from blindtune.schema.study import Outcome


class _Progress(msgspec.Struct):
    charged_count: int
    started_enqueued_count: int


class _Header(msgspec.Struct):
    study_headers: list[tuple[msgspec.Raw, _Progress]]


def derive_trial_numbers(state: CampaignState) -> None:
    """Fill in `History.trial_number`. Before format 3, no trial changed its id."""
    history = state.history
    for study_index, rows in group_indices_by_value(history.study_index.astype(np.int64)):
        trial_ids = state.studies[study_index].trials.trial_id
        history.trial_number[rows] = trial_ids.searchsorted(
            get_trial_ids(history.evaluation_id[rows])
        )


def complete_version_1_state(state: CampaignState, header: bytes) -> None:
    """Fill in the columns and counters that were restored with their defaults."""
    old_studies = msgspec.msgpack.decode(header, type=_Header).study_headers
    for study, (_, old) in zip(state.studies, old_studies, strict=True):
        trials, progress = study.trials, study.progress
        trials.changed_index[:] = state.log_index
        trials.enqueued_index[: old.started_enqueued_count] = range(old.started_enqueued_count)
        progress.started_count = progress.open_count + progress.finished_count
        opened_counts = (trials.outcomes != Outcome.NOT_STARTED.value).sum(axis=0).tolist()
        progress.charged_counts[: len(opened_counts)] = [old.charged_count, *opened_counts[1:]]
    history = state.history
    for study_index, rows in group_indices_by_value(history.study_index.astype(np.int64)):
        study, ids = state.studies[study_index], history.evaluation_id[rows]
        study.trials.cohorts[history.trial_number[rows], get_rungs(ids)] = history.cohort[rows]
        for rung in get_rungs(ids[history.plan_index[rows] == 0]).tolist():
            study.progress.charged_counts[rung] -= rung > 0
    for study_index, rows in group_indices_by_value(state.evaluations.study_indices):
        trial_ids = get_trial_ids(state.evaluations.evaluation_ids[rows])
        numbers = state.studies[study_index].trials.trial_id.searchsorted(trial_ids)
        state.evaluations.trial_number[rows] = numbers
