"""The drivers of the active studies. Studies that only wait for their turn cost nothing."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from itertools import islice

import numpy as np

from blindtune.coordinator.effects import Outbox, ProposalResult
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.decisions import Pruner
from blindtune.coordinator.studies.failures import StudyFailures
from blindtune.coordinator.studies.model_driver import choose_driver_type
from blindtune.coordinator.studies.study_driver import StudyDriver
from blindtune.protocol import records
from blindtune.schema.arrays import BoolArray, IntArray
from blindtune.schema.quotas import MAX_PRIORITY
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome, StudyState
from blindtune.search.advice import NEW_TRIAL

_BASE_ACTIVE_STUDY_COUNT = 64
_SITES_PER_ACTIVE_STUDY = 4


def compute_active_study_limit(site_count: int) -> int:
    """Return how many studies run per dataset. Others start as these end, by `_sort_for_start`.

    Each costs the leader time at every admission, whose interval grows with the roster.
    """
    return max(_BASE_ACTIVE_STUDY_COUNT, site_count // _SITES_PER_ACTIVE_STUDY)


def _sort_for_start(state: CampaignState, studies: Iterable[Study]) -> list[Study]:
    """Sort by priority and age, but let the owners whose quota limits their priority take turns."""
    counts, keys = Counter[tuple[str, str | None]](), {}
    for study in sorted(studies, key=lambda study: (-study.spec.priority, study.index)):
        owner = study.terms.dataset, study.definition.owner
        keys[study] = -study.spec.priority, counts[owner], study.index
        if state.quotas.get_quota(study.definition.owner).max_priority < MAX_PRIORITY:
            counts[owner] += study.progress.state == StudyState.RUNNING
    return sorted(keys, key=keys.__getitem__)


class StudyDrivers:
    """Creates and removes drivers as studies change state, and logs the steps that they open.

    Attributes:
        skipped_indices: The running studies without an open evaluation that `list_drivers` omits
            until `rotate_drivers` selects them, in that order. One dataset alone has none.
    """

    def __init__(
        self,
        state: CampaignState,
        outbox: Outbox,
        select_prunable: Callable[[IntArray, float], BoolArray] = lambda rows, now: rows >= 0,
    ) -> None:
        self._state = state
        self._outbox = outbox
        self._pruner = Pruner(state, outbox, select_prunable)
        self._drivers: dict[int, StudyDriver] = {}
        self._active_indices: frozenset[int] = frozenset()
        self.skipped_indices: dict[int, None] = {}
        # Those with open evaluations at the last rotation, and at any since they were skipped.
        self._open_indices, self._recent_indices = set[int](), set[int]()
        self._ended_studies: list[Study] = []
        self._study_change_index = -1
        self.failures = StudyFailures(state, outbox)

    def add_result(self, result: ProposalResult) -> None:
        """Pass a worker's result to its study."""
        if driver := self._drivers.get(result.study_index):
            driver.add_result(result)

    def list_drivers(self, now: float) -> list[StudyDriver]:
        """Apply the results that have arrived, and return the drivers of unfinished studies."""
        self._end_failed_studies(now)
        if self._study_change_index != self._state.study_change_index:
            self._study_change_index = self._state.study_change_index
            self._add_drivers(now)
        for driver in (drivers := self._list_selected()):
            with self.failures.confine_errors(driver.study):
                driver.apply_result(now)
        if pruned_ids := [driver.pruned_ids for driver in drivers]:
            self._pruner.try_prunes(np.concatenate(pruned_ids), now)
        self._end_failed_studies(now)
        for study in self._ended_studies:
            if study.progress.is_final:
                self._pruner.end_waiting_trials(study, now)
        for driver in self._list_selected():
            progress = driver.study.progress
            is_busy = progress.open_count or driver.is_requesting or progress.is_result_pending
            if progress.state != StudyState.RUNNING and not is_busy:
                del self._drivers[driver.study.index]
        if self._drivers.keys() != self._active_indices:
            self._active_indices = frozenset(self._drivers)
        for driver in (drivers := self._list_selected()):
            driver.active_study_indices = self._active_indices
        return [driver for driver in drivers if not driver.study.progress.is_final]

    def _list_selected(self) -> list[StudyDriver]:
        skipped = self.skipped_indices
        return [driver for index, driver in self._drivers.items() if index not in skipped]

    def rotate_drivers(self, waiting_indices: Sequence[int]) -> None:
        """After an admission, select the idle studies for the next, which bounds its duration.

        Those are the first of `waiting_indices`, which have the next turns, as many others in
        rotation, and any whose search is still answering to its latest release.
        """
        limit = compute_active_study_limit(self._state.roster.active_count)
        kept_indices = set(waiting_indices[:limit])
        for driver in self._list_selected():
            index, progress = driver.study.index, driver.study.progress
            if progress.open_count or index in self._open_indices:
                self._recent_indices.add(index)
            elif index in self._recent_indices and driver.is_requesting:
                continue
            elif progress.state == StudyState.RUNNING and index not in kept_indices:
                self._recent_indices.discard(index)
                self.skipped_indices[index] = None
        self._open_indices = set(np.unique(self._state.evaluations.study_indices).tolist())
        for index in list(islice(self.skipped_indices, limit)):
            del self.skipped_indices[index]

    def _end_failed_studies(self, now: float) -> None:
        for index in self.failures.details:
            if self._state.studies[index].progress.is_final:  # Its driver has failed again.
                self._drivers.pop(index, None)
        self.failures.end_failed_studies(now)

    def _add_drivers(self, now: float) -> None:
        state, drivers = self._state, self._drivers
        limit = compute_active_study_limit(state.roster.active_count)
        running_indices = drivers.keys() & state.running_studies.keys()
        counts = Counter(state.studies[index].terms.dataset for index in running_indices)
        unfinished = np.union1d(
            state.evaluations.study_indices, state.waiting.study_indices
        ).tolist()
        unfinished += [study.index for study in state.studies if study.progress.is_result_pending]
        studies = (state.studies[index] for index in {*state.running_studies, *unfinished})
        self._ended_studies = []
        for study in _sort_for_start(state, studies):
            progress, dataset = study.progress, study.terms.dataset
            may_run = progress.state == StudyState.RUNNING
            may_run &= counts[dataset] < limit
            if progress.state.is_terminal:
                self._ended_studies.append(study)
            is_busy = progress.open_count or progress.is_result_pending
            if progress.state != StudyState.RUNNING:
                self.skipped_indices.pop(study.index, None)
            if study.index not in drivers and (may_run or is_busy):
                driver_type = choose_driver_type(study)
                with self.failures.confine_errors(study):
                    drivers[study.index] = driver_type(state, study, self._outbox, self._pruner)
                    counts[dataset] += may_run
                    if not is_busy and counts.total() > limit:
                        self.skipped_indices[study.index] = None
            is_queued = progress.state == StudyState.RUNNING and study.index not in drivers
            if is_queued != progress.is_queued:
                self._outbox.log_event(records.StudyQueued(study.index, is_queued), now)

    def open_steps(
        self, selections: Sequence[tuple[StudyDriver, IntArray]], now: float
    ) -> list[IntArray]:
        """Open these indices of each driver's `get_steps`, and return their evaluation ids."""
        trial_limit = first_trial_id = self._state.evaluations.trial_limit
        opened_ids, promotions, starts = [], [], []
        for driver, indices in selections:
            steps, enqueued_indices = driver.take_steps(indices)
            is_new = steps.trials == NEW_TRIAL
            kinds = records.encode_kinds(steps.is_complete, steps.is_confirmation)
            trial_ids = trial_limit + np.arange(np.count_nonzero(is_new))
            trial_limit += len(trial_ids)
            ids = driver.get_waiting_ids(steps) + 1
            ids[is_new] = trial_ids * MAX_RUNG_COUNT + steps.rungs[is_new]
            opened_ids.append(ids)
            promotions.append((ids[~is_new] - 1, kinds[~is_new]))
            studies, codes = np.full(len(trial_ids), driver.study.index), steps.codes[is_new]
            starts.append((studies, codes.ravel(), kinds[is_new], enqueued_indices[is_new]))
        if any(len(ids) for ids, _ in promotions):
            ids, kinds = map(np.concatenate, zip(*promotions, strict=True))
            outcomes = np.full(len(ids), Outcome.PROMOTED, np.uint8)
            self._outbox.log_event(records.TrialsDecided(ids, outcomes, kinds), now)
        if trial_limit > first_trial_id:
            columns = map(np.concatenate, zip(*starts, strict=True))
            self._outbox.log_event(records.TrialsStarted(first_trial_id, *columns), now)
        return opened_ids
