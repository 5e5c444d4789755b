"""What an external sampler has requested, and what that still needs. It follows from the log alone.

A request names a configuration and a rung. Each configuration has one row of `enqueued_codes`, and
its highest requested rung only rises, so a repeated or delayed request changes nothing. Only
after an extension does a repeat give new attempts to a request that has failed or was abandoned.
"""

from typing import NamedTuple

import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.enqueued import MAX_ATTEMPT_COUNT
from blindtune.schema.arrays import BoolArray, IntArray
from blindtune.schema.study import Outcome
from blindtune.search.budget import EARLIEST_TIME_FRACTION, plan_confirmations


class RequestTable(NamedTuple):
    """One element per requested configuration.

    Attributes:
        trials: Its trial that is open or waiting, or -1 if a further release needs a new one.
        next_rungs: The first rung that this trial has not opened, or 0.
        is_abandoned: `MAX_ATTEMPT_COUNT` of its trials were abandoned since its latest request.
        is_outstanding: Its requested rung lacks a release, and can still get one.
    """

    requested_rungs: IntArray
    trials: IntArray
    next_rungs: IntArray
    is_open: BoolArray
    has_failed: BoolArray
    is_abandoned: BoolArray
    is_outstanding: BoolArray


def tabulate_requests(study: Study) -> RequestTable:
    requested_rungs, trials = np.array(study.progress.requested_rungs, np.int64), study.trials
    rows = np.flatnonzero(trials.enqueued_index >= 0)
    indices, outcomes = trials.enqueued_index[rows], trials.outcomes[rows]

    def count_trials(is_counted: BoolArray) -> IntArray:
        return np.bincount(indices[is_counted], minlength=len(requested_rungs))

    def select_outcome(outcome: Outcome) -> BoolArray:
        return np.asarray((outcomes == outcome.value).any(axis=1))

    is_open = select_outcome(Outcome.OPEN)
    is_live = is_open | select_outcome(Outcome.WAITING)
    live_trials, next_rungs = np.full(len(requested_rungs), -1), np.zeros_like(requested_rungs)
    live_trials[indices[is_live]] = rows[is_live]
    next_rungs[indices[is_live]] = np.count_nonzero(outcomes[is_live], axis=1)
    is_released = count_trials(~np.isnan(trials.means[rows, requested_rungs[indices]])) > 0
    is_attempt = rows >= np.array(study.progress.first_request_trials, np.int64)[indices]
    has_failed = count_trials(is_attempt & trials.has_failed[rows].any(axis=1)) > 0
    is_abandoned = count_trials(is_attempt & select_outcome(Outcome.ABANDONED)) >= MAX_ATTEMPT_COUNT
    return RequestTable(
        requested_rungs,
        live_trials,
        next_rungs,
        count_trials(is_open) > 0,
        has_failed,
        is_abandoned,
        ~(is_released | has_failed | is_abandoned),
    )


def find_request_index(study: Study, code: bytes) -> int | None:
    """Return the row of `enqueued_codes` with the bytes `code`."""
    is_equal = study.enqueued_codes.view(np.uint64) == np.frombuffer(code, np.uint64)
    return next(iter(np.flatnonzero(is_equal.all(axis=1)).tolist()), None)


def accepts_requests(study: Study, now: float) -> bool:
    """Return False from `study finish` on, or once `max_seconds` requires the confirmations."""
    progress = study.progress
    if progress.is_search_finished or study.repeat_request or progress.state.is_terminal:
        return False
    limit = EARLIEST_TIME_FRACTION * (study.spec.max_seconds or np.inf)
    return bool(progress.get_running_seconds(now) < limit)


def compute_confirmation_reserve(study: Study) -> tuple[int, float]:
    """Return the epochs and the precision that requests must leave for the confirmations."""
    count = plan_confirmations(study.spec)
    return count * study.spec.rung_epochs[-1], count * study.confirmation_precision
