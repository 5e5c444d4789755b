"""Accepts, charges and tracks a site's evaluations. This is the privacy filter (P2)."""

import enum
import itertools
from collections import defaultdict
from collections.abc import Callable, Sequence

import numpy as np

from blindtune.crypto.fixed_point import SCALE
from blindtune.privacy.accounting import (
    compute_evaluation_rho,
    compute_site_weight,
    convert_budget_to_units,
    count_rho_units,
)
from blindtune.protocol.codec import encode_struct
from blindtune.protocol.messages import Decline, DeclineReason, Ready, StudyTerms
from blindtune.protocol.trial_table import get_rungs, get_trial_ids, group_indices_by_value
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import MAX_RUNG_COUNT
from blindtune.site.core.effects import SiteEffects, SiteRules, TrainingBatch
from blindtune.site.ledger.entries import EvaluationsCharged, LedgerEntry, ScoresStored
from blindtune.site.ledger.state import LOCKED, SCORED, LedgerState


class _Status(enum.IntEnum):
    """The volatile `status` column. A declined evaluation has its `DeclineReason` instead."""

    NEW = 0
    READY = 1
    TRAINING = 10
    LOCKED = 11


class Assignments:
    """Turns open evaluations into charges and trainings, and results into reports."""

    def __init__(
        self, rules: SiteRules, ledger: LedgerState, persist: Callable[[LedgerEntry], None]
    ) -> None:
        self._rules = rules
        self._ledger = ledger
        self._persist = persist
        self._budget_units = convert_budget_to_units(rules.budget.rho_budget)
        self._accepted_spaces: dict[bytes, SearchSpace | None] = {}
        self._spaces: dict[bytes, SearchSpace] = {}
        self._cost_table: FloatArray = np.zeros((0, MAX_RUNG_COUNT))
        self._costed_terms: list[StudyTerms] = []
        ledger.trials.add_column("status", np.uint8, _Status.NEW)
        ledger.trials.add_column("is_reported", np.bool_, False)

    def compute_costs(
        self, studies: Sequence[StudyTerms], study_indices: IntArray, evaluation_ids: IntArray
    ) -> FloatArray:
        """Return each evaluation's cost in rho, or NaN for a rung that its study lacks."""
        if self._costed_terms != studies:
            self._costed_terms = list(studies)
            self._cost_table = np.full((len(studies), MAX_RUNG_COUNT), np.nan)
            record_count = self._rules.budget.validation_records
            for terms in studies:
                weight = compute_site_weight(record_count, terms.record_cap)
                self._cost_table[terms.index, : len(terms.total_noise)] = [
                    compute_evaluation_rho(noise, record_count, weight, SCALE)
                    for noise in terms.total_noise
                ]
        return self._cost_table[study_indices, get_rungs(evaluation_ids)]

    def select_training(self, evaluation_ids: IntArray) -> BoolArray:
        """Return whether each evaluation is open and in training."""
        return self._select_status(evaluation_ids, _Status.TRAINING)

    def select_servable(self, evaluation_ids: IntArray) -> BoolArray:
        """Return whether each evaluation is accepted, charged, scored and not locked."""
        is_servable = self._select_status(evaluation_ids, _Status.READY)
        rows = self._ledger.trials.find_rows(evaluation_ids[is_servable])
        is_servable[is_servable] = ~self._ledger.select_flag(rows, LOCKED)
        return is_servable

    def _select_status(self, evaluation_ids: IntArray, status: _Status) -> BoolArray:
        rows = self._ledger.trials.find_rows(evaluation_ids)
        is_selected: BoolArray = rows >= 0
        is_selected[is_selected] = self._ledger.trials["status"][rows[is_selected]] == status.value
        return is_selected

    def store_scores(self, evaluation_ids: IntArray, scores: FloatArray) -> None:
        """Store the results of trainings that are still needed."""
        is_needed = self.select_training(evaluation_ids)
        if is_needed.any():
            needed_ids = evaluation_ids[is_needed]
            self._persist(ScoresStored(needed_ids, scores[is_needed].astype(np.float64)))
            self._ledger.trials["status"][self._ledger.trials.find_rows(needed_ids)] = _Status.READY

    def decline_failures(self, evaluation_ids: IntArray) -> None:
        """Decline evaluations whose trainer crashed or timed out."""
        rows = self._ledger.trials.find_rows(evaluation_ids[self.select_training(evaluation_ids)])
        self._ledger.trials["status"][rows] = DeclineReason.TRAINER_FAILURE

    def process_new_evaluations(self, effects: SiteEffects) -> None:
        """Check the policy and the budget for each new evaluation, charge it, and train it."""
        trials = self._ledger.trials
        status = trials["status"]
        rows = np.flatnonzero(status == _Status.NEW.value)
        if not len(rows):
            return
        status[rows] = np.where(
            self._ledger.select_flag(rows, LOCKED), _Status.LOCKED.value, DeclineReason.POLICY.value
        )
        rows = self._select_allowed_rows(rows[status[rows] == DeclineReason.POLICY.value], effects)
        status[rows] = DeclineReason.BUDGET
        if self._is_overdrawn():
            return
        self._charge_within_budget(rows[trials["cost"][rows] == 0])
        rows = rows[trials["cost"][rows] > 0]
        is_scored = self._ledger.select_flag(rows, SCORED)
        status[rows] = np.where(is_scored, _Status.READY.value, _Status.TRAINING.value)
        effects.trainings.extend(self._create_training_batches(rows[~is_scored]))

    def _is_overdrawn(self) -> bool:
        """Charges restored from the log bypass the filter, so they can exceed the budget."""
        return self._ledger.spent_units > self._budget_units

    def _select_allowed_rows(self, rows: IntArray, effects: SiteEffects) -> IntArray:
        trials = self._ledger.trials
        is_allowed = np.zeros(len(rows), np.bool_)
        codes = trials.codes.take(rows, axis=0)
        indices_by_space: defaultdict[SearchSpace, list[IntArray]] = defaultdict(list)
        for study_index, indices in group_indices_by_value(trials.study_indices[rows]):
            if space := self._get_accepted_space(study_index, effects):
                indices_by_space[space].append(indices)
        for space, parts in indices_by_space.items():
            indices = np.concatenate(parts)
            is_allowed[indices] = space.validate_codes(codes[indices, : len(space.names)])
        return rows[is_allowed]

    def _get_accepted_space(self, study_index: int, effects: SiteEffects) -> SearchSpace | None:
        """Return the search space of a study, or None if the policy declines the study."""
        digest = self._ledger.catalog.digests[study_index]
        if digest not in self._accepted_spaces:
            terms = self._ledger.catalog.terms[study_index]
            try:
                self._accepted_spaces[digest] = self._check_study(terms)
            except InputError as error:
                self._accepted_spaces[digest] = None
                effects.notices.append(f"declined study {terms.name!r}: {error}")
        return self._accepted_spaces[digest]

    def _check_study(self, terms: StudyTerms) -> SearchSpace:
        space = SearchSpace(terms.search_space)
        noise_floor = self._rules.budget.minimum_total_noise
        if min(terms.total_noise) < noise_floor:
            raise InputError(
                f"total_noise = {min(terms.total_noise):g} is below "
                f"minimum_total_noise = {noise_floor:g}"
            )
        if reason := self._rules.check_study(terms):
            raise InputError(reason)
        # Studies that share a search space are validated together.
        return self._spaces.setdefault(encode_struct(terms.search_space), space)

    def _charge_within_budget(self, rows: IntArray) -> None:
        trials = self._ledger.trials
        evaluation_ids = trials.evaluation_ids[rows]
        costs = self.compute_costs(
            self._ledger.catalog.terms, trials.study_indices[rows], evaluation_ids
        )
        remaining_units = self._budget_units - self._ledger.spent_units
        is_affordable = np.ones(len(rows), np.bool_)
        if count_rho_units(costs) > remaining_units:
            for cost in np.unique(costs)[::-1]:
                indices = np.flatnonzero(costs == cost)
                cost_units = count_rho_units(costs[indices[:1]])
                accepted_count = min(len(indices), max(remaining_units, 0) // cost_units)
                remaining_units -= accepted_count * cost_units
                is_affordable[indices[accepted_count:]] = False
        if is_affordable.any():
            self._persist(EvaluationsCharged(evaluation_ids[is_affordable], costs[is_affordable]))

    def _create_training_batches(self, rows: IntArray) -> list[TrainingBatch]:
        trials, catalog = self._ledger.trials, self._ledger.catalog
        rows = rows[np.argsort(trials.study_indices[rows], kind="stable")]
        evaluation_ids, codes = trials.evaluation_ids[rows], trials.codes.take(rows, axis=0)
        trial_ids, study_indices = get_trial_ids(evaluation_ids), trials.study_indices[rows]
        epochs = catalog.rung_epochs[study_indices, get_rungs(evaluation_ids)]
        starts = np.flatnonzero(np.diff(study_indices, prepend=-1))
        bounds = itertools.pairwise([*starts.tolist(), len(rows)])
        return [
            TrainingBatch(
                catalog.terms[study_index],
                evaluation_ids[start:end],
                trial_ids[start:end],
                codes[start:end, : catalog.setting_counts[study_index]],
                epochs[start:end],
            )
            for study_index, (start, end) in zip(
                study_indices[starts].tolist(), bounds, strict=True
            )
        ]

    def reset_reports(self) -> None:
        """Report every evaluation again, to a leader that has no record of earlier reports."""
        self._ledger.trials["is_reported"][:] = False

    def create_reports(self) -> list[Ready | Decline]:
        """Return the reports that the leader has not received."""
        trials = self._ledger.trials
        status, is_reported = trials["status"], trials["is_reported"]
        is_final = (status != _Status.NEW.value) & (status < _Status.TRAINING.value)
        rows = np.flatnonzero(is_final & ~is_reported)
        is_reported[rows] = True
        reports: list[Ready | Decline] = []
        for value in np.flatnonzero(np.bincount(status[rows])).tolist():
            ids = trials.evaluation_ids[rows[status[rows] == value]]
            reports.append(
                Ready(ids) if value == _Status.READY else Decline(ids, DeclineReason(value))
            )
        return reports
