"""The tables of the replicated state. Sets of sites are bitmaps over roster positions."""

from typing import Any, NamedTuple

import numpy as np

from blindtune.protocol.trial_table import TrialTable
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.columns import Column, GrowingTable
from blindtune.schema.study import StudySpec
from blindtune.search.results import Population, StudyResults

_BITMAP_COLUMNS = ("charged", "assigned", "checkpoint_sites")


class EvaluationTable(TrialTable):
    """Evaluations that are open, or else those that wait for their decision.

    Attributes:
        opened_time: Of one that waits, the time of its release, plus the seconds skipped since.
        deadline_time: A Unix time, or infinity for an offer.
        unserved_time: Since when an offer has lacked K sites, or infinity.
        round_id: 0 outside a round.
        plan_index: The log index of the latest plan.
        charged: The sites whose accounts have its cost, through a plan or a report.
        checkpoint_sites: The sites that the trial's previous rung was assigned to.
        is_renumbered: The evaluation opened under an earlier roster version.
        number_offset: `trial_number` is the row in `StudyTrials`. The public number adds this.
        min_number_offset: That of the roster's `first_trial_version`. Sites serve no lower number,
            so they see a trial that started earlier as a new one, with this offset.
    """

    opened_time = Column(np.float64)
    deadline_time = Column(np.float64, stored_name="deadline")
    unserved_time = Column(np.float64, np.inf)
    is_complete = Column(np.bool_)
    is_renumbered = Column(np.bool_)
    number_offset = Column(np.int64)
    round_id = Column(np.int64)
    plan_index = Column(np.int64)
    plan_count = Column(np.int64)
    charged = Column(np.uint8)
    assigned = Column(np.uint8)
    checkpoint_sites = Column(np.uint8)

    def __init__(self) -> None:
        super().__init__()
        self.min_number_offset = 0
        for name in _BITMAP_COLUMNS:
            self.add_column(name, np.uint8, 0, (0,))

    def widen_bitmaps(self, bitmap_size: int) -> None:
        """Pad the bitmaps to `bitmap_size` bytes."""
        for name in _BITMAP_COLUMNS:
            self._columns[name] = np.pad(
                self[name], ((0, 0), (0, bitmap_size - self[name].shape[1]))
            )

    def get_public_numbers(self, rows: IntArray | slice) -> IntArray:
        return self.trial_number[rows] + np.maximum(
            self.number_offset[rows], self.min_number_offset
        )

    def select_charged(self, rows: IntArray | slice, site_index: int) -> BoolArray:
        return np.asarray(self.charged[rows, site_index // 8] & 1 << site_index % 8 > 0)

    def insert_evaluations(
        self,
        evaluation_ids: IntArray,
        study_indices: IntArray,
        codes: FloatArray,
        setting_counts: IntArray,
        **values: Any,
    ) -> None:
        """Add rows with the given column values, and keep the table in the order of ids."""
        if not len(evaluation_ids):
            return
        old_count = len(self)
        start = int(self.evaluation_ids.searchsorted(evaluation_ids.min()))
        self.add_trials(evaluation_ids, study_indices, codes, setting_counts)
        for name, value in values.items():
            self[name][old_count:] = value
        self._sort_rows(start)


class History(GrowingTable):
    """One row per evaluation that is no longer open, in the order of closing. Rows never change.

    Attributes:
        is_fallback: The release splits a group.
        effective_size: The size of a cohort of equal weights that averages as much.
    """

    evaluation_id = Column(np.int64)
    study_index = Column(np.int32)
    trial_number = Column(np.int32)
    plan_index = Column(np.int64)
    closed_index = Column(np.int64)
    opened_time = Column(np.float64)
    deadline_time = Column(np.float64, stored_name="deadline")
    closed_time = Column(np.float64)
    cohort = Column(np.uint8)
    charged = Column(np.uint8)
    is_confirmation = Column(np.bool_)
    is_fallback = Column(np.bool_)
    effective_size = Column(np.float32, np.nan)

    def __init__(self) -> None:
        super().__init__({"cohort": (0,), "charged": (0,)})

    def widen_bitmaps(self, bitmap_size: int) -> None:
        for name in ("cohort", "charged"):
            self.widen_column(name, bitmap_size)


_NO_SITES: dict[int, list[int]] = {}


class SiteReports(NamedTuple):
    """The attributes of `StudyResults` that are by confirmation."""

    unfinished_sites: dict[int, list[int]]
    failed_sites: dict[int, list[int]]
    late_sites: dict[int, list[int]]
    busy_sites: dict[int, list[int]] = _NO_SITES


class StudyTrials(GrowingTable):
    """One row per trial number, with the columns of `StudyResults`.

    Attributes:
        enqueued_index: The trial's position among the enqueued configurations, or -1.
        changed_index: The log index of the row's latest change.
    """

    trial_id = Column(np.int64)
    enqueued_index = Column(np.int32, -1)
    changed_index = Column(np.int64)
    next_trials = Column(np.int64)
    is_confirmation = Column(np.bool_)
    codes = Column(np.float64)
    outcomes = Column(np.uint8)
    means = Column(np.float64, np.nan)
    noise_sds = Column(np.float64, np.nan)
    split_weights = Column(np.float64, 1)
    is_complete = Column(np.bool_)
    has_failed = Column(np.bool_)
    cohorts = Column(np.uint8)
    failure_bitmaps = Column(np.uint8)
    population_indices = Column(np.int64)
    tracked_means = Column(np.float64, np.nan)
    tracked_noise_sds = Column(np.float64, np.nan)

    def __init__(self, spec: StudySpec) -> None:
        rung_count = len(spec.rung_epochs)
        names = ("outcomes", "means", "noise_sds", "split_weights", "is_complete", "has_failed")
        shapes: dict[str, tuple[int, ...]] = dict.fromkeys(names, (rung_count,))
        shapes |= {"population_indices": (rung_count,), "failure_bitmaps": (0,)}
        tracked_shape = rung_count, len(spec.tracked_metrics)
        shapes |= {"tracked_means": tracked_shape, "tracked_noise_sds": tracked_shape}
        super().__init__(shapes | {"codes": (len(spec.search_space),), "cohorts": (rung_count, 0)})

    def get_results(self, population: Population, reports: SiteReports) -> StudyResults:
        """Return views that change with the table."""
        is_outdated = self.is_confirmation & (self.changed_index < population.log_index)
        return StudyResults(
            codes=self.codes,
            means=self.means,
            noise_sds=self.noise_sds,
            outcomes=self.outcomes,
            cohorts=self.cohorts,
            split_weights=self.split_weights,
            is_complete=self.is_complete,
            has_failed=self.has_failed,
            is_confirmation=self.is_confirmation,
            population=population,
            population_indices=self.population_indices,
            next_trials=self.next_trials,
            unfinished_sites=reports.unfinished_sites,
            failed_sites=reports.failed_sites,
            late_sites=reports.late_sites,
            busy_sites=reports.busy_sites,
            failure_bitmaps=self.failure_bitmaps,
            tracked_means=self.tracked_means,
            tracked_noise_sds=self.tracked_noise_sds,
            outdated_trials=frozenset(np.flatnonzero(is_outdated).tolist()),
        )
