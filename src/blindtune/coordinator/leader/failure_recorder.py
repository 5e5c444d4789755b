"""Logs the failures that the sites' reports show, for `study failures`. It decides nothing."""

import os
from collections import defaultdict

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.failures import FailureTable
from blindtune.crypto.redaction import SALT_SIZE
from blindtune.protocol.messages import Decline, DeclineReason, Ready, SiteMessage
from blindtune.protocol.records import FailuresRecorded, LogEvent, StudiesDeclined
from blindtune.protocol.trial_table import get_rungs, group_indices_by_value
from blindtune.schema.arrays import IntArray
from blindtune.schema.failures import FailureCause
from blindtune.schema.study import Outcome

# `BUDGET_RESERVED` is only a wait for refunds.
_CAUSES = {
    DeclineReason.TRAINER_FAILURE: FailureCause.TRAINER_FAILURE,
    DeclineReason.TRAINER_SUSPENDED: FailureCause.TRAINER_SUSPENDED,
    DeclineReason.TRAINER_VERSION: FailureCause.TRAINER_VERSION,
    DeclineReason.POLICY: FailureCause.POLICY,
    DeclineReason.BUDGET: FailureCause.BUDGET,
}


class FailureRecorder:
    """Serves one term. Sites repeat their declines to a new leader, which logs none twice."""

    def __init__(self, state: CampaignState) -> None:
        self._state = state
        self._running_ids: dict[int, IntArray] = {}
        # By study index and cause: triples of a site index, a trial's row and a rung.
        self._failures = defaultdict[tuple[int, FailureCause], set[tuple[int, int, int]]](set)
        # By site index, and then by study index.
        self._declines = defaultdict[int, dict[int, set[FailureCause]]](dict)

    @property
    def has_pending_events(self) -> bool:
        return bool(self._failures or self._declines)

    def handle_message(self, site_index: int, message: SiteMessage) -> None:
        if isinstance(message, Ready):
            self._running_ids[site_index] = message.running_ids
        elif isinstance(message, Decline) and (cause := _CAUSES.get(message.reason)):
            self._record_decline(site_index, message.evaluation_ids, cause)

    def handle_disconnect(self, site_index: int) -> None:
        self._running_ids.pop(site_index, None)

    def _record_decline(self, site_index: int, ids: IntArray, cause: FailureCause) -> None:
        evaluations = self._state.evaluations
        rows = evaluations.find_open_rows(ids)
        for study_index, positions in group_indices_by_value(evaluations.study_indices[rows]):
            if cause.concerns_settings:
                rungs = get_rungs(evaluations.evaluation_ids[rows[positions]]).tolist()
                trial_rows = evaluations.trial_number[rows[positions]].tolist()
                for row, rung in zip(trial_rows, rungs, strict=True):
                    self._add_failure(study_index, cause, row, rung, site_index)
            elif not self._get_table(study_index).has_site(cause, site_index):
                self._declines[site_index].setdefault(study_index, set()).add(cause)

    def record_abandonments(self, after_index: int) -> None:
        """Note who still trained what the entries above the log index `after_index` abandoned."""
        history = self._state.history
        start = int(history.closed_index.searchsorted(after_index, side="right"))
        abandoned = {}
        for index in start + np.flatnonzero(~history.cohort[start:].any(axis=1)):
            study_index, row = int(history.study_index[index]), int(history.trial_number[index])
            rung = int(get_rungs(history.evaluation_id[index]))
            trials = self._state.studies[study_index].trials
            if trials.outcomes[row, rung] == Outcome.ABANDONED and not trials.has_failed[row, rung]:
                abandoned[int(history.evaluation_id[index])] = study_index, row, rung
        for site_index, ids in self._running_ids.items() if abandoned else ():
            for evaluation_id in abandoned.keys() & ids.tolist():
                study_index, row, rung = abandoned[evaluation_id]
                self._add_failure(study_index, FailureCause.UNFINISHED, row, rung, site_index)

    def _add_failure(
        self, study_index: int, cause: FailureCause, row: int, rung: int, site_index: int
    ) -> None:
        if not self._get_table(study_index).has_site(cause, site_index, row, rung):
            self._failures[study_index, cause].add((site_index, row, rung))

    def _get_table(self, study_index: int) -> FailureTable:
        return self._state.failures.get(study_index) or FailureTable()

    def collect_events(self) -> list[LogEvent]:
        events: list[LogEvent] = [
            FailuresRecorded(study_index, cause, *np.array(sorted(failures), np.int64).T.copy())
            for (study_index, cause), failures in self._failures.items()
        ]
        for site_index, declines in self._declines.items():
            causes = {study_index: sorted(items) for study_index, items in declines.items()}
            events.append(StudiesDeclined(site_index, causes, [os.urandom(SALT_SIZE)]))
        self._failures.clear()
        self._declines.clear()
        return events
