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
        latest = {row.tobytes(): index for index, row in enumerate(codes) if index >= first_index}
        for index in lost_indices.tolist():
            is_missing[index] = latest.get(codes[index].tobytes(), index) == index
    indices = np.flatnonzero(is_missing)
    return np.asarray(indices[~select_proposed_codes(study, codes[indices])])


def select_proposed_codes(
    study: Study, codes: FloatArray, rung_count: int | None = None
) -> BoolArray:
    """Return which `codes` have a trial of the search that was neither abandoned nor cancelled.

    With `rung_count`, the outcomes of later rungs do not count.
    """
    trials = study.trials
    # The leader calls this at every step, so equal checksums preselect the rows to compare.
    trial_sums, sums = (array.view(np.uint64).sum(axis=1) for array in (trials.codes, codes))
    rows = np.flatnonzero(np.isin(trial_sums, sums) & (trials.enqueued_index < 0))
    rows = rows[~trials.is_confirmation[rows] & ~_select_lost(trials.outcomes[rows, :rung_count])]
    is_proposed = np.isin(sums, trial_sums[rows])
    is_proposed[is_proposed] = match_codes(codes[is_proposed], trials.codes[rows])
    return is_proposed


def _select_lost(outcomes: UInt8Array) -> BoolArray:
    is_lost = (outcomes == Outcome.ABANDONED) | (outcomes == Outcome.CANCELLED)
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


def _count_trials(study: Study, is_counted: BoolArray) -> IntArray:
    indices = study.trials.enqueued_index[is_counted]
    return np.bincount(indices[indices >= 0], minlength=len(study.enqueued_codes))
