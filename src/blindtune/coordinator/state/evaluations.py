"""Applies the log entries that open, release, decide and close evaluations."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.state.release import Release
from blindtune.coordinator.state.shared_models import bind_models
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.state.tables import EvaluationTable, History
from blindtune.protocol import records
from blindtune.protocol.bitmaps import pack_rows
from blindtune.protocol.messages import NO_IDS
from blindtune.protocol.plan import StudyCatalog
from blindtune.protocol.trial_table import (
    get_rungs,
    get_trial_ids,
    group_indices_by_value,
)
from blindtune.schema.arrays import AnyArray, IntArray, UInt8Array
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome


@dataclass(frozen=True)
class EvaluationFold:
    """The tables of `CampaignState`, and the `time` and `log_index` of the entry being applied."""

    evaluations: EvaluationTable
    waiting: EvaluationTable
    history: History
    studies: list[Study]
    catalog: StudyCatalog
    time: float
    log_index: int

    def start_trials(self, event: records.TrialsStarted, number_offset: int) -> None:
        evaluations, count = self.evaluations, len(event.study_indices)
        kinds = event.kinds if len(event.kinds) else np.zeros(count, np.uint8)
        is_confirmation = records.select_confirmations(kinds)
        rungs = is_confirmation * (self.catalog.rung_counts[event.study_indices] - 1)
        trial_ids, rows = (
            event.first_trial_id + np.arange(count),
            len(evaluations) + np.arange(count),
        )
        evaluation_ids = trial_ids * MAX_RUNG_COUNT + rungs
        evaluations.add_trials(
            evaluation_ids, event.study_indices, event.codes, self.catalog.setting_counts
        )
        evaluations.trial_limit = event.first_trial_id + count
        evaluations.number_offset[rows], codes = number_offset, evaluations.get_codes(rows)
        for study_index, positions in group_indices_by_value(event.study_indices):
            study = self.studies[study_index]
            if len(event.enqueued_indices):
                enqueued_indices = event.enqueued_indices[positions]
            else:
                unstarted = study.find_unstarted_enqueued_indices()
                enqueued_indices = np.append(unstarted, np.full(len(positions), -1))
            evaluations.trial_number[rows[positions]] = len(study.trials) + np.arange(
                len(positions)
            )
            study.progress.first_rows.setdefault(number_offset, len(study.trials))
            study.trials.append_rows(
                len(positions),
                trial_id=trial_ids[positions],
                codes=codes[positions, : len(study.space.names)],
                enqueued_index=enqueued_indices[: len(positions)],
            )
        self._open_evaluations(rows, kinds)

    def decide_trials(self, event: records.TrialsDecided) -> None:
        rows = self.waiting.find_rows(event.evaluation_ids)
        if (rows < 0).any():
            raise records.LogFormatError("a decision is for an evaluation that does not wait")
        for study, positions, numbers, rungs in self._update_studies(self.waiting, rows):
            study.apply_decisions(numbers, rungs, event.outcomes[positions])
        if (is_promoted := event.outcomes == Outcome.PROMOTED.value).any():
            next_ids = event.evaluation_ids[is_promoted] + 1
            self._copy_trials(self.waiting, rows[is_promoted], self.evaluations, next_ids)
            self._open_evaluations(self.evaluations.find_rows(next_ids), event.kinds)
        self.waiting.close_evaluations(event.evaluation_ids, NO_IDS)

    def store_release(self, event: records.RoundReleased, release: Release) -> None:
        evaluations = self.evaluations
        # In log format 1, a release also promotes.
        is_promoted = event.outcomes == Outcome.PROMOTED.value
        outcomes = np.where(is_promoted, Outcome.WAITING.value, event.outcomes)
        for study, positions, numbers, rungs in self._update_studies(evaluations, release.rows):
            study.store_release(numbers, rungs, release, positions)
            study.apply_decisions(numbers, rungs, outcomes[positions])
        self._append_history(
            self.history,
            release.rows,
            cohort=pack_rows(release.cohorts),
            is_fallback=release.is_split,
            effective_size=release.effective_sizes,
        )
        rows = release.rows[outcomes == Outcome.WAITING.value]
        evaluations.checkpoint_sites[rows] = evaluations.assigned[rows]
        self._copy_trials(evaluations, rows, self.waiting, evaluations.evaluation_ids[rows])
        evaluations.close_evaluations(event.evaluation_ids, NO_IDS)
        if is_promoted.any():
            ids, outcomes = event.evaluation_ids[is_promoted], event.outcomes[is_promoted]
            self.decide_trials(records.TrialsDecided(ids, outcomes, np.zeros_like(outcomes)))

    def store_unfinished_sites(self, event: records.ConfirmationsPlanned) -> None:
        rows = self.evaluations.find_rows(event.evaluation_ids)
        for study, positions, numbers, _ in self._update_studies(self.evaluations, rows):
            for position, number in zip(positions.tolist(), numbers.tolist(), strict=True):
                study.progress.unfinished_sites[number] = event.unfinished_sites[position]
                if position in event.failed_sites:
                    study.progress.failed_sites[number] = event.failed_sites[position]
                study.progress.late_sites[number] = event.late_sites.get(position, [])
                study.progress.busy_sites.pop(number, None)
                if position in event.busy_sites:
                    study.progress.busy_sites[number] = event.busy_sites[position]

    def store_failed_sites(self, event: records.SiteFailuresReported) -> None:
        rows = self.evaluations.find_rows(event.evaluation_ids)
        for study, positions, numbers, _ in self._update_studies(self.evaluations, rows):
            sites = np.zeros((len(numbers), len(study.population.weights)), np.bool_)
            for row, position in zip(sites, positions.tolist(), strict=True):
                row[event.failed_sites[position]] = True
            bitmaps = pack_rows(sites)
            study.trials.widen_column("failure_bitmaps", bitmaps.shape[1])
            study.trials.failure_bitmaps[numbers] |= bitmaps

    def close_without_release(self, event: records.EvaluationsClosed) -> None:
        rows = self.evaluations.find_rows(event.evaluation_ids)
        is_refunded = (self.evaluations.plan_count[rows] == 0) & (not event.has_failed)
        for study, positions, numbers, rungs in self._update_studies(self.evaluations, rows):
            study.end_trials(numbers, rungs, event, is_refunded[positions])
            if event.has_failed:
                study.record_failures(numbers, rungs)
        self._append_history(self.history, rows)
        self.evaluations.close_evaluations(event.evaluation_ids, NO_IDS)

    def restart_trials(self, number_offset: int) -> None:
        """Sites train the unfinished trials below `number_offset` again, under a new number."""
        for table in (self.evaluations, self.waiting):
            rows = np.flatnonzero(table.get_public_numbers(slice(None)) < number_offset)
            table.checkpoint_sites[rows] = 0
            for study, _, numbers, _ in self._update_studies(table, rows):
                study.progress.restarted_offsets |= dict.fromkeys(numbers.tolist(), number_offset)

    def renumber_trials(self, roster_version: int, former_charges: History) -> None:
        self._append_history(former_charges, np.flatnonzero(self.evaluations.plan_count))
        for table in (self.evaluations, self.waiting):
            table.renumber_trials(roster_version)
            trial_ids, rows = get_trial_ids(table.evaluation_ids), np.arange(len(table))
            table.is_renumbered[:] = True
            for study, positions, numbers, _ in self._update_studies(table, rows):
                study.trials.trial_id[numbers] = trial_ids[positions]
        self._repeat_offers()

    def _repeat_offers(self) -> None:
        """Sites charge a new id again, and refund the old one unless a plan had it."""
        evaluations = self.evaluations
        for study, rows, numbers, rungs in self._update_studies(
            evaluations, np.arange(len(evaluations))
        ):
            is_planned = evaluations.plan_count[rows] > 0
            study.add_charges(numbers[is_planned], rungs[is_planned], 1)
            members = pack_rows(study.dataset.active_mask)
            evaluations.assigned[rows] &= members
            evaluations.assigned[rows[evaluations.is_confirmation[rows]]] = members
        evaluations.opened_time[:], evaluations.deadline_time[:] = self.time, np.inf
        evaluations.unserved_time[:] = np.inf
        evaluations.charged[:] = evaluations.plan_count[:] = evaluations.plan_index[:] = 0

    def _open_evaluations(self, rows: IntArray, kinds: UInt8Array) -> None:
        evaluations = self.evaluations
        evaluations.opened_time[rows], evaluations.deadline_time[rows] = self.time, np.inf
        evaluations.is_complete[rows] = records.select_complete(kinds)
        evaluations.is_confirmation[rows] = records.select_confirmations(kinds)
        for study, positions, numbers, rungs in self._update_studies(evaluations, rows):
            study.open_evaluations(numbers, rungs, kinds[positions])
            if study.spec.shared_models:
                bind_models(study, evaluations, rows[positions])

    def _copy_trials(
        self, source: EvaluationTable, rows: IntArray, target: EvaluationTable, ids: IntArray
    ) -> None:
        setting_counts = self.catalog.setting_counts
        codes = source.concatenate_codes(rows, setting_counts)
        target.insert_evaluations(
            ids,
            source.study_indices[rows],
            codes,
            setting_counts,
            trial_number=source.trial_number[rows],
            number_offset=source.number_offset[rows],
            checkpoint_sites=source.checkpoint_sites[rows],
            opened_time=self.time,
        )

    def _update_studies(
        self, table: EvaluationTable, rows: IntArray
    ) -> Iterator[tuple[Study, IntArray, IntArray, IntArray]]:
        """Yield each study of `rows` with its positions in `rows`, trial numbers and rungs."""
        numbers, rungs = table.trial_number[rows], get_rungs(table.evaluation_ids[rows])
        for study_index, positions in group_indices_by_value(table.study_indices[rows]):
            study = self.studies[study_index]
            study.trials.changed_index[numbers[positions]] = self.log_index
            yield study, positions, numbers[positions], rungs[positions]

    def _append_history(
        self, history: History, rows: IntArray, **release_columns: AnyArray
    ) -> None:
        evaluations = self.evaluations
        history.append_rows(
            len(rows),
            evaluation_id=evaluations.evaluation_ids[rows],
            study_index=evaluations.study_indices[rows],
            trial_number=evaluations.trial_number[rows],
            opened_time=evaluations.opened_time[rows],
            deadline=evaluations.deadline_time[rows],
            plan_index=evaluations.plan_index[rows],
            charged=evaluations.charged[rows],
            is_confirmation=evaluations.is_confirmation[rows],
            closed_time=self.time,
            closed_index=self.log_index,
            **release_columns,
        )
