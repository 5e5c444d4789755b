"""The replicated state of one study."""

import msgspec
import numpy as np

from blindtune.coordinator.state.columns import GrowingTable
from blindtune.coordinator.state.release import Release
from blindtune.protocol.records import StudyCreated
from blindtune.schema.arrays import FloatArray, IntArray, UInt8Array
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Outcome, Recommendation, StudyState
from blindtune.search.results import StudyResults

_RELEASE_COLUMNS = ("means", "noise_sds", "cohort_slowness", "offset_sds")


class StudyProgress(msgspec.Struct):
    """A study's scalar state.

    Attributes:
        finished_count: Trials that were pruned or completed.
        charged_count: Trials that are open, or that a plan has charged.
        started_enqueued_count: How many of the enqueued configurations have started.
        recommendations: Each recommended trial with its first Unix time and its latest estimate.
    """

    created_time: float
    ended_time: float | None = None
    state: StudyState = StudyState.RUNNING
    end_reason: str = ""
    open_count: int = 0
    finished_count: int = 0
    charged_count: int = 0
    release_count: int = 0
    assigned_epochs: int = 0
    started_enqueued_count: int = 0
    recommendations: list[tuple[float, Recommendation]] = []


class Study:
    """`trials` has one row per trial number: the columns of `StudyResults`, and `trial_id`.

    Attributes:
        forecasts: The surrogate's advice to the leader's scheduler. It is not replicated.
    """

    def __init__(self, index: int, definition: StudyCreated, progress: StudyProgress) -> None:
        self.index = index
        self.definition = definition
        self.spec = spec = definition.spec
        self.progress = progress
        self.forecasts: FloatArray | None = None
        self.space = SearchSpace(spec.search_space)
        self.terms = definition.create_terms(index)
        self.enqueued_codes = self.space.encode_params(spec.enqueued)
        self._added_epochs = np.diff(spec.rung_epochs, prepend=0)
        rung_count = len(spec.rung_epochs)
        self.deadline_seconds = np.array(
            [spec.compute_deadline_seconds(rung) for rung in range(rung_count)]
        )
        self.trials = GrowingTable(
            {
                "trial_id": np.zeros(0, np.int64),
                "codes": np.zeros((0, len(self.space.names))),
                **{name: np.zeros((0, rung_count)) for name in _RELEASE_COLUMNS},
                "outcomes": np.zeros((0, rung_count), np.uint8),
            }
        )

    def get_results(self) -> StudyResults:
        """Return views that change with the state."""
        views = {name: self.trials[name] for name in ("codes", "outcomes", *_RELEASE_COLUMNS)}
        return StudyResults(**views, forecasts=self.forecasts)

    def copy_results(self) -> StudyResults:
        """Return results that do not change with the state."""
        copies = {name: self.trials[name].copy() for name in ("outcomes", *_RELEASE_COLUMNS)}
        return StudyResults(codes=self.trials["codes"], **copies)

    def get_waiting_enqueued_codes(self) -> FloatArray:
        """Return the enqueued configurations that have not started."""
        return self.enqueued_codes[self.progress.started_enqueued_count :]

    def find_trial_numbers(self, trial_ids: IntArray) -> IntArray:
        """Return the numbers within the study of its trials."""
        return self.trials["trial_id"].searchsorted(trial_ids)

    def start_trials(self, trial_ids: IntArray, codes: FloatArray) -> None:
        """Open the first rung of new trials."""
        count, progress = len(trial_ids), self.progress
        outcomes = np.zeros(len(self._added_epochs), np.uint8)
        outcomes[0] = Outcome.OPEN
        self.trials.append_rows(
            count,
            trial_id=trial_ids,
            codes=codes,
            outcomes=outcomes,
            **dict.fromkeys(_RELEASE_COLUMNS, np.nan),
        )
        progress.started_enqueued_count += min(count, len(self.get_waiting_enqueued_codes()))
        progress.open_count += count
        progress.charged_count += count
        progress.assigned_epochs += count * int(self._added_epochs[0])

    def store_release(
        self, numbers: IntArray, rungs: IntArray, release: Release, positions: IntArray
    ) -> None:
        """Store the values at `positions` of `release`."""
        for name in _RELEASE_COLUMNS:
            self.trials[name][numbers, rungs] = getattr(release, name)[positions]

    def apply_decisions(self, numbers: IntArray, rungs: IntArray, outcomes: UInt8Array) -> None:
        """Record the outcomes of releases, and open the next rung of each promoted trial."""
        is_promoted = outcomes == Outcome.PROMOTED.value
        next_rungs = rungs[is_promoted] + 1
        self.trials["outcomes"][numbers, rungs] = outcomes
        self.trials["outcomes"][numbers[is_promoted], next_rungs] = Outcome.OPEN.value
        progress = self.progress
        progress.release_count += len(numbers)
        progress.open_count -= len(numbers) - len(next_rungs)
        progress.finished_count += len(numbers) - len(next_rungs)
        progress.assigned_epochs += int(self._added_epochs[next_rungs].sum())

    def end_trials(
        self, numbers: IntArray, rungs: IntArray, outcome: Outcome, uncharged_count: int
    ) -> None:
        """Record evaluations that closed without a release."""
        self.trials["outcomes"][numbers, rungs] = outcome.value
        self.progress.open_count -= len(numbers)
        self.progress.charged_count -= uncharged_count

    def set_recommendation(self, time: float, recommendation: Recommendation) -> None:
        """Append a new recommended trial, or update the estimate of the current one."""
        history = self.progress.recommendations
        if history and history[-1][1].trial == recommendation.trial:
            history[-1] = history[-1][0], recommendation
        else:
            history.append((time, recommendation))
