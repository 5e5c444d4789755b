"""Which of a study's enqueued configurations have yet to run. Indices are of `enqueued_codes`."""

import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.schema.study import Outcome
from blindtune.search.codes import match_codes
from blindtune.search.results import select_attempts

# A configuration that is too slow for its deadline is abandoned at every attempt.
MAX_ATTEMPT_COUNT = 3


def find_missing_indices(study: Study, rung_count: int = 1) -> IntArray:
    """Return those without a trial, or whose trials all ended unreleased within `rung_count` rungs.

    One that ended so and was enqueued again counts only under its later index. One that the
    search has proposed has that trial.
    """
    codes = study.enqueued_codes
    if not len(codes):
        return np.zeros(0, np.int64)
    is_lost = _select_lost(study.trials.outcomes[:, :rung_count])
    is_missing = _count_trials(study, ~is_lost) == 0
    if len(lost_indices := np.flatnonzero(is_missing & (_count_trials(study, is_lost) > 0))):
        first_index = len(study.spec.enqueued)
        copies = first_index + np.flatnonzero(match_codes(codes[first_index:], codes[lost_indices]))
        latest = {codes[index].tobytes(): index for index in copies.tolist()}
        for index in lost_indices.tolist():
            is_missing[index] = latest.get(codes[index].tobytes(), index) == index
    if is_missing.any():
        is_missing &= ~select_proposed_codes(study, codes)
    return np.flatnonzero(is_missing)


def select_proposed_codes(
    study: Study, codes: FloatArray, rung_count: int | None = None
) -> BoolArray:
    """Return which `codes` have a trial of the search that was neither abandoned nor cancelled.

    With `rung_count`, the outcomes of later rungs do not count.
    """
    trials = study.trials
    is_proposal = (trials.enqueued_index < 0) & ~trials.is_confirmation
    is_proposal &= ~_select_lost(trials.outcomes[:, :rung_count])
    return match_codes(codes, trials.codes.compress(is_proposal, axis=0))


def _select_lost(outcomes: UInt8Array) -> BoolArray:
    is_lost = (outcomes == Outcome.ABANDONED.value) | (outcomes == Outcome.CANCELLED.value)
    return np.asarray(is_lost.any(axis=1))


def find_pending_indices(study: Study) -> IntArray:
    """Return the missing ones that start before any proposal.

    One whose trainers failed, or that has used its attempts, waits for the next extension.
    """
    if not len(indices := find_missing_indices(study)):
        return indices
    is_attempt = np.arange(len(study.trials)) >= study.progress.first_attempt_trial
    is_attempt &= select_attempts(study.trials.outcomes)
    is_pending = _count_trials(study, is_attempt) < MAX_ATTEMPT_COUNT
    is_pending &= _count_trials(study, is_attempt & study.trials.has_failed[:, 0]) == 0
    return np.asarray(indices[is_pending[indices]])


def exclude_indices(study: Study, indices: IntArray, excluded: IntArray) -> IntArray:
    """Return `indices` without `excluded`, which may have -1. `np.setdiff1d` is far slower."""
    is_kept = np.ones(len(study.enqueued_codes) + 1, np.bool_)
    is_kept[excluded] = False
    return indices[is_kept[indices]]


def _count_trials(study: Study, is_counted: BoolArray) -> IntArray:
    indices = study.trials.enqueued_index[is_counted]
    return np.bincount(indices[indices >= 0], minlength=len(study.enqueued_codes))
