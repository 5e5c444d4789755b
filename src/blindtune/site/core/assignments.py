"""A site's queue: accepts and charges its assigned evaluations, and starts the oldest first."""

import enum
from collections import defaultdict
from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import replace

from blindtune.crypto.model_signatures import is_from_source
from blindtune.protocol.codec import encode_struct
from blindtune.protocol.messages import (
    NO_IDS,
    Assignment,
    Decline,
    DeclineReason,
    Defer,
    Ready,
    SpendingReport,
    StudyTerms,
    Update,
)
from blindtune.protocol.trial_table import (
    compute_number_offset,
    find_sorted,
    get_rungs,
    get_stable_trial_ids,
    get_trial_ids,
    group_indices_by_value,
    split_sorted_values,
)
from blindtune.schema.arrays import AnyArray, BoolArray, FloatArray, IntArray
from blindtune.schema.columns import Column
from blindtune.schema.errors import InputError
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.space import SearchSpace
from blindtune.site.core.budgets import SiteBudgets
from blindtune.site.core.effects import ConfigurationFilter, SiteEffects, SiteRules, TrainingBatch
from blindtune.site.core.study_shares import list_distinct_indices
from blindtune.site.core.update_rules import find_continued_trials
from blindtune.site.ledger.entries import LedgerEntry, ScoresStored
from blindtune.site.ledger.state import FAILED, LOCKED, RETRIED, SCORED, LedgerState, LedgerTrials


class _Status(enum.IntEnum):
    """The volatile `status` column. A declined evaluation has its `DeclineReason` instead."""

    READY = 1
    UNASSIGNED = 10
    ASSIGNED = 11
    QUEUED = 12
    RUNNING = 13


_ACCEPTED_STATUSES = (_Status.QUEUED, _Status.RUNNING, _Status.READY)


class _VolatileColumns:
    """Columns of the ledger's table that are not persisted."""

    status = Column(np.uint8, _Status.UNASSIGNED)
    is_reported = Column(np.bool_)
    is_interrupted = Column(np.bool_)
    offer_number = Column(np.int64)
    deadline_time = Column(np.float64)

    def __init__(self, trials: LedgerTrials) -> None:
        self._trials = trials
        trials.add_declared_columns(_VolatileColumns)

    def __getitem__(self, name: str) -> AnyArray:
        return self._trials[name]


class Assignments:
    """Turns assignments into charges and trainings, and results into reports.

    A running training whose evaluation is released goes on, because the trial's next rung resumes
    from its checkpoint. It stops when its trial ends, or when another evaluation needs its slot or
    its freed charge.
    """

    def __init__(
        self,
        rules: SiteRules,
        ledger: LedgerState,
        budgets: SiteBudgets,
        persist: Callable[[LedgerEntry], None],
        first_trial_version: int = 1,
    ) -> None:
        self._first_trial_version = first_trial_version
        self._rules = rules
        self._ledger = ledger
        self._budgets = budgets
        self._persist = persist
        self._accepted_spaces: dict[tuple[bytes, str], SearchSpace | None] = {}
        self._spaces: dict[bytes, SearchSpace] = {}
        # Running trainings of the earlier rungs of promoted trials.
        self._trailing_ids = NO_IDS
        self._reported_running_ids = self._reported_deferred_ids = NO_IDS
        self._offer_count = 0
        self._may_have_refunds = False
        self._suspended_studies: dict[int, StudyTerms] = {}
        self._columns = _VolatileColumns(ledger.trials)

    def _find_rows(self, status: _Status) -> IntArray:
        return np.equal(self._columns.status, status.value).nonzero()[0]

    def _find_status(self, evaluation_ids: IntArray, status: _Status) -> tuple[BoolArray, IntArray]:
        """Return which of the evaluations are open with `status`, and their rows."""
        rows = self._ledger.trials.find_rows(evaluation_ids)
        is_selected = self._select_status(rows, status)
        return is_selected, rows[is_selected]

    def _select_status(self, rows: IntArray, status: _Status) -> BoolArray:
        """Return which of `rows` have `status`. A row of -1 has none."""
        is_selected: BoolArray = rows >= 0
        if len(statuses := self._columns.status):
            is_selected &= statuses.take(rows) == status.value
        return is_selected

    def count_queued(self) -> int:
        return len(self._find_rows(_Status.QUEUED))

    def select_servable(self, evaluation_ids: IntArray) -> BoolArray:
        """Return whether each evaluation is accepted, charged, scored and not locked."""
        is_servable, rows = self._find_status(evaluation_ids, _Status.READY)
        is_servable[is_servable] = ~self._ledger.select_flag(rows, LOCKED)
        return is_servable

    def close_evaluations(self, update: Update) -> tuple[IntArray, IntArray]:
        """Return the trainings to cancel and the trials that end. The ledger follows afterwards."""
        if not len(rows := self._ledger.trials.find_open_rows(update.closed_ids)):
            return NO_IDS, NO_IDS
        closed_ids = self._ledger.trials.evaluation_ids[rows]
        trial_ids = np.sort(get_stable_trial_ids(closed_ids))
        continued_ids = find_continued_trials(update, self._ledger)
        ended_trial_ids = trial_ids[find_sorted(continued_ids, trial_ids) < 0]
        is_running = self._columns.status[rows] == _Status.RUNNING.value
        running_ids = np.concatenate([self._trailing_ids, closed_ids[is_running]])
        has_ended = find_sorted(ended_trial_ids, get_stable_trial_ids(running_ids)) >= 0
        self._trailing_ids = running_ids[~has_ended]
        return running_ids[has_ended], ended_trial_ids

    def cancel_repriced_trainings(self, update: Update) -> IntArray:
        """Return the trainings whose charge `update` frees in part. The rest covers no failure.

        It also returns those that score a shared model, since they leave no checkpoint.
        """
        ledger, ids = self._ledger, np.concatenate([update.closed_ids, update.waiting_ids])
        _, rows = self._find_status(ids, _Status.RUNNING)
        if not len(rows):
            return NO_IDS
        paid_costs = ledger.compute_paid_costs(rows)
        is_repriced = (paid_costs > 0) & (paid_costs < ledger.trials.cost[rows])
        if not len(rows := rows[is_repriced | self._select_shared(rows)]):
            return NO_IDS
        ids = np.unique(ledger.trials.evaluation_ids[rows])
        self._end_trainings(ids, _Status.UNASSIGNED.value)
        return ids

    def select_pending(self, evaluation_ids: IntArray) -> BoolArray:
        """Return whether the site may still report a result for each evaluation."""
        rows = self._ledger.trials.find_rows(evaluation_ids)
        return ~self._select_status(rows, _Status.READY)

    def apply_assignment(self, assignment: Assignment, includes_site: bool) -> IntArray:
        """Note what the site trains, or dequeue what only others do. Return trainings to cancel."""
        trials, columns = self._ledger.trials, self._columns
        rows = trials.find_open_rows(assignment.evaluation_ids)
        columns.deadline_time[rows] = assignment.deadline_time
        # Offers are numbered by their first assignment to any site, so replacements come first.
        new_rows = rows[columns.offer_number[rows] == 0]
        columns.offer_number[new_rows] = self._offer_count + 1 + np.arange(len(new_rows))
        self._offer_count += len(new_rows)
        status = columns.status[rows]
        if includes_site:
            columns.status[rows[status == _Status.UNASSIGNED.value]] = _Status.ASSIGNED.value
            return NO_IDS
        columns.status[rows] = np.minimum(status, _Status.UNASSIGNED.value)
        reserved_rows = rows[status == DeclineReason.BUDGET_RESERVED.value]
        columns.status[reserved_rows] = _Status.UNASSIGNED.value
        columns.is_reported[reserved_rows] = False
        return trials.evaluation_ids[rows[np.flatnonzero(status == _Status.RUNNING.value)]]

    def preempt_trainings(self, effects: SiteEffects) -> IntArray:
        """Return the trainings to cancel because no open evaluation needs them, and one waits.

        An evaluation that is declined, or that awaits its model's file, needs no slot.
        """
        trials, slot_count = self._ledger.trials, self._rules.training_slots
        if not slot_count:
            return NO_IDS
        rows = self._find_rows(_Status.RUNNING)
        waiting_ids = trials.evaluation_ids[rows[self._ledger.select_flag(rows, LOCKED)]]
        if not len(waiting_ids) and not len(self._trailing_ids):
            return NO_IDS
        queued_rows = self._drop_locked(self._find_rows(_Status.QUEUED))
        queued_rows = self._select_downloaded(queued_rows, effects)
        queued_trial_ids = get_trial_ids(trials.evaluation_ids[queued_rows])
        is_resumed = find_sorted(queued_trial_ids, get_trial_ids(self._trailing_ids)) >= 0
        needed_count = len(rows) + int((~is_resumed).sum()) + len(queued_trial_ids)
        unneeded_ids = np.concatenate([self._trailing_ids[~is_resumed], waiting_ids])
        cancelled_ids = unneeded_ids[: max(needed_count - slot_count, 0)]
        self._end_trainings(cancelled_ids, _Status.UNASSIGNED.value)
        return cancelled_ids

    def cancel_unaffordable_trainings(self) -> IntArray:
        """Return the trainings of released evaluations whose failure could not be charged (P2)."""
        trials, is_running = self._ledger.trials, self._columns.status == _Status.RUNNING.value
        is_running &= trials.cost == 0
        ids = np.concatenate([self._trailing_ids, trials.evaluation_ids[is_running]])
        if len(ids) and len(ids := ids[~self._budgets.select_affordable_failures(ids)]):
            self._end_trainings(ids, _Status.UNASSIGNED.value)
        return ids

    def _end_trainings(self, evaluation_ids: IntArray, status: int) -> BoolArray:
        """Free the slots of trainings. Return which of their evaluations the ledger still has."""
        if len(self._trailing_ids):
            is_running = find_sorted(np.sort(evaluation_ids), self._trailing_ids) < 0
            self._trailing_ids = self._trailing_ids[is_running]
        is_open, rows = self._find_status(evaluation_ids, _Status.RUNNING)
        self._columns.status[rows] = status
        return is_open

    def store_scores(
        self,
        evaluation_ids: IntArray,
        scores: FloatArray,
        reported_scores: Mapping[int, FloatArray],
    ) -> None:
        """Store the results of trainings."""
        is_open = self._end_trainings(evaluation_ids, _Status.READY.value)
        if is_open.any():
            ids = evaluation_ids[is_open]
            reported = {
                int(key): row.tolist() for key, row in reported_scores.items() if key in ids
            }
            self._persist(ScoresStored(ids, scores[is_open].astype(np.float64), reported))

    def decline_failures(self, evaluation_ids: IntArray) -> None:
        """Decline evaluations whose training failed. They stay charged."""
        is_open = self._end_trainings(evaluation_ids, DeclineReason.TRAINER_FAILURE.value)
        self._budgets.charge_late_failures(evaluation_ids[is_open])
        self._budgets.record_failures(evaluation_ids[is_open])

    def requeue_trainings(self, evaluation_ids: IntArray) -> None:
        """Free the slots of interrupted trainings. `select_deferred` decides when they restart."""
        self._columns.is_interrupted[self._find_status(evaluation_ids, _Status.RUNNING)[1]] = True
        self._end_trainings(evaluation_ids, _Status.QUEUED.value)

    def record_possible_refunds(self) -> None:
        """Have `accept_evaluations` reconsider the declines with `BUDGET_RESERVED`."""
        self._may_have_refunds = True

    def accept_evaluations(self, effects: SiteEffects) -> None:
        """Check the policy and the budget for each new assignment, charge it, and queue it."""
        status, reserved = self._columns.status, DeclineReason.BUDGET_RESERVED.value
        is_selected = status == _Status.ASSIGNED.value
        if self._may_have_refunds:
            is_selected |= status == reserved
            self._may_have_refunds = False
        if len(rows := self._drop_locked(is_selected.nonzero()[0])):
            self._accept_rows(rows, effects)
            self._columns.is_reported[rows] &= status[rows] == reserved

    def _accept_rows(self, rows: IntArray, effects: SiteEffects) -> None:
        ledger, status = self._ledger, self._columns.status
        rows = self._select_allowed_models(self._select_allowed_rows(rows, effects), effects)
        status[rows] = DeclineReason.TRAINER_SUSPENDED.value
        rows = rows[~self._select_studies(rows, self._is_suspended)]
        status[rows] = DeclineReason.TRAINER_FAILURE.value
        is_blocked = self._select_configurations(rows, self._rules.select_blocked)
        rows = rows[~ledger.select_flag(rows, FAILED) & ~is_blocked]
        may_serve = self._budgets.charge_evaluations(rows, effects.notices)
        declined_rows, rows = rows[~may_serve], rows[may_serve]
        if len(declined_rows):
            status[declined_rows] = np.where(
                self._budgets.select_affordable_after_refunds(declined_rows),
                DeclineReason.BUDGET_RESERVED.value,
                DeclineReason.BUDGET.value,
            )
        # A shared model's stored score can be from a policy with other trust, and so other charges.
        is_scored = ledger.select_flag(rows, SCORED) & ~self._select_shared(rows)
        status[rows] = np.where(is_scored, _Status.READY.value, _Status.QUEUED.value)

    def _select_shared(self, rows: IntArray) -> BoolArray:
        """Return whether the study of each of `rows` has shared models."""
        ledger = self._ledger
        return ledger.catalog.has_shared_models[ledger.trials.study_indices[rows]]

    def _get_terms(self, row: int) -> StudyTerms:
        return self._ledger.catalog.terms[int(self._ledger.trials.study_indices[row])]

    def _get_model(self, row: int) -> ModelReference:
        return self._ledger.trials.models[int(self._ledger.trials.evaluation_ids[row])]

    def _decline_model(self, row: int, reason: object, effects: SiteEffects) -> None:
        self._columns.status[row] = DeclineReason.POLICY.value
        name, digest = self._get_terms(row).name, self._get_model(row).digest
        effects.notices.append(f"declined model {digest} of study {name!r}: {reason}")

    def _select_allowed_models(self, rows: IntArray, effects: SiteEffects) -> IntArray:
        """Return `rows` without those whose shared model the site must not score."""
        trials, status = self._ledger.trials, self._columns.status
        if not len(shared_rows := rows[self._select_shared(rows)]):
            return rows
        status[rows] = _Status.ASSIGNED.value
        is_untrusted = self._budgets.select_untrusted(shared_rows)
        accepted_rows = np.flatnonzero(np.isin(status, _ACCEPTED_STATUSES))
        accepted_rows = accepted_rows[self._budgets.select_untrusted(accepted_rows)]
        for row, pays_exposure in zip(shared_rows.tolist(), is_untrusted, strict=True):
            terms = self._get_terms(row)
            assert terms.shared_models is not None
            if int(trials.evaluation_ids[row]) not in trials.models:  # Its job has failed.
                status[row] = _Status.UNASSIGNED.value
            elif pays_exposure:
                if self._budgets.can_afford_untrusted(row, accepted_rows):
                    accepted_rows = np.append(accepted_rows, row)
                elif self._budgets.can_afford_untrusted(row):
                    status[row] = DeclineReason.BUDGET_RESERVED.value
                else:
                    status[row] = DeclineReason.BUDGET.value
                    effects.notices.append(
                        f"declined an untrusted model of study {terms.name!r}, which would leave "
                        "less than half of exposure_budget"
                    )
            elif not is_from_source(self._get_model(row), terms.trainer, terms.shared_models):
                self._decline_model(row, "it has no trusted digest or signature", effects)
        return rows[np.flatnonzero(status[rows] == _Status.ASSIGNED.value)]

    def _select_downloaded(self, rows: IntArray, effects: SiteEffects) -> IntArray:
        """Return `rows` without those that await a model's file, and decline invalid files."""
        is_selected = ~self._select_shared(rows)
        for index in np.flatnonzero(~is_selected).tolist():
            row = int(rows[index])
            try:
                is_selected[index] = self._rules.check_model(
                    self._get_terms(row), self._get_model(row)
                )
            except InputError as error:
                self._decline_model(row, error, effects)
                continue
            # Without a decline, the leader would wait for this training to start.
            is_missing = not is_selected[index] and not self._rules.can_store_models()
            if is_missing and self._is_suspended(self._get_terms(row)):
                self._columns.status[row] = DeclineReason.TRAINER_SUSPENDED.value
        return rows[is_selected]

    def list_needed_models(self) -> list[ModelReference]:
        """Return the shared models that the site scores, and then those of its queue."""
        if not self._ledger.trials.models:
            return []
        queued_rows = self._drop_locked(self._find_rows(_Status.QUEUED))
        rows = np.append(self._find_rows(_Status.RUNNING), self._sort_by_urgency(queued_rows))
        return list(map(self._get_model, rows[self._select_shared(rows)].tolist()))

    def _sort_by_urgency(self, rows: IntArray) -> IntArray:
        keys = self._columns.offer_number[rows], self._columns.deadline_time[rows]
        return rows[np.lexsort(keys)]

    def _is_suspended(self, terms: StudyTerms) -> bool:
        if is_suspended := self._rules.is_suspended(terms):
            self._suspended_studies[terms.index] = terms
        return is_suspended

    def _has_other_version(self, terms: StudyTerms) -> bool:
        return self._rules.find_entry(terms) is None

    def _select_studies(self, rows: IntArray, predicate: Callable[[StudyTerms], bool]) -> BoolArray:
        """Return `predicate` for the study of each of `rows`. It is called once per study."""
        terms, study_indices = self._ledger.catalog.terms, self._ledger.trials.study_indices[rows]
        is_selected = np.zeros(len(terms), np.bool_)
        for index in list_distinct_indices(study_indices).tolist():
            is_selected[index] = predicate(terms[index])
        return is_selected[study_indices]

    def withdraw_unaffordable(self) -> IntArray:
        """Undo the acceptances that restored charges or a trainer's new code have overtaken.

        Return the trainings to cancel.
        """
        status = self._columns.status
        rows = np.flatnonzero(np.isin(status, [_Status.QUEUED, _Status.RUNNING, _Status.READY]))
        is_untrained = status[rows] != _Status.READY.value
        has_other_code = self._select_studies(rows, self._has_other_version)
        rows = rows[self._budgets.select_overspent(rows) | (has_other_code & is_untrained)]
        running_rows = rows[status[rows] == _Status.RUNNING.value]
        status[rows] = _Status.ASSIGNED.value
        return np.asarray(self._ledger.trials.evaluation_ids[running_rows])

    def _drop_locked(self, rows: IntArray) -> IntArray:
        if not len(rows):
            return rows
        is_locked = self._ledger.select_flag(rows, LOCKED)
        self._columns.status[rows[is_locked]] = _Status.UNASSIGNED.value
        return rows[~is_locked]

    def _select_allowed_rows(self, rows: IntArray, effects: SiteEffects) -> IntArray:
        """Give the other `rows` the status of their decline."""
        trials, status = self._ledger.trials, self._columns.status
        status[rows] = DeclineReason.POLICY.value
        is_allowed = np.zeros(len(rows), np.bool_)
        codes = trials.get_codes(rows)
        indices_by_space: defaultdict[SearchSpace, list[IntArray]] = defaultdict(list)
        for study_index, indices in group_indices_by_value(trials.study_indices[rows]):
            terms = self._ledger.catalog.terms[study_index]
            if (entry := self._rules.find_entry(terms)) is None:
                status[rows[indices]] = DeclineReason.TRAINER_VERSION.value
                effects.notices.append(
                    f"declined study {terms.name!r}: it pins version {terms.trainer_version} of "
                    f"trainer {terms.trainer!r}, and this site's code differs"
                )
            elif space := self._get_accepted_space(study_index, entry, effects):
                indices_by_space[space].append(indices)
        for space, parts in indices_by_space.items():
            indices = np.concatenate(parts)
            is_allowed[indices] = space.validate_codes(codes[indices, : len(space.names)])
        return rows[is_allowed & ~self._select_former_trials(rows, effects)]

    def _select_former_trials(self, rows: IntArray, effects: SiteEffects) -> BoolArray:
        """Return which of `rows` can have started before the roster's `first_trial_version`."""
        if (version := self._first_trial_version) <= 1:
            return np.zeros(len(rows), np.bool_)
        is_former = self._ledger.trials.trial_number[rows] < compute_number_offset(version)
        if is_former.any():
            effects.alarms.append(f"declined trials that started before roster version {version}")
        return is_former

    def _select_configurations(
        self, rows: IntArray, select: ConfigurationFilter | None
    ) -> BoolArray:
        trials, catalog = self._ledger.trials, self._ledger.catalog
        is_selected = np.zeros(len(rows), np.bool_)
        if select is None:
            return is_selected
        for study_index, indices in group_indices_by_value(trials.study_indices[rows]):
            codes = trials.get_codes(rows[indices])[:, : catalog.setting_counts[study_index]]
            is_selected[indices] = select(catalog.terms[study_index], codes)
        return is_selected

    def _get_accepted_space(
        self, study_index: int, entry: str, effects: SiteEffects
    ) -> SearchSpace | None:
        """Return the search space of a study, or None if the policy declines the study."""
        key = self._ledger.catalog.digests[study_index], entry
        if key not in self._accepted_spaces:
            terms = self._ledger.catalog.terms[study_index]
            try:
                self._accepted_spaces[key] = self._check_study(replace(terms, trainer=entry))
            except InputError as error:
                self._accepted_spaces[key] = None
                effects.notices.append(f"declined study {terms.name!r}: {error}")
        return self._accepted_spaces[key]

    def _check_study(self, terms: StudyTerms) -> SearchSpace:
        space = SearchSpace(terms.search_space)
        self._budgets.check_study(terms)
        if reason := self._rules.check_study(terms):
            raise InputError(reason)
        # Studies that share a search space are validated together.
        return self._spaces.setdefault(encode_struct(terms.search_space), space)

    def start_trainings(self, effects: SiteEffects) -> list[TrainingBatch]:
        """Fill the free slots by deadline, then by age. A trial runs one training at a time."""
        trials = self._ledger.trials
        if not len(rows := self._drop_locked(self._find_rows(_Status.QUEUED))):
            return []
        if len(self._trailing_ids):
            busy_trial_ids = np.sort(get_trial_ids(self._trailing_ids))
            rows = rows[find_sorted(busy_trial_ids, get_trial_ids(trials.evaluation_ids[rows])) < 0]
        rows = self._select_downloaded(rows, effects)
        if slot_count := self._rules.training_slots:
            free_count = slot_count - len(self._list_running_ids())
            rows = rows[~self._select_configurations(rows, self._rules.select_deferred)]
            rows = self._sort_by_urgency(rows)[:free_count]
        self._columns.status[rows] = _Status.RUNNING.value
        return self._create_batches(rows) if len(rows) else []

    def _create_batches(self, rows: IntArray) -> list[TrainingBatch]:
        trials, catalog = self._ledger.trials, self._ledger.catalog
        rows = rows[trials.study_indices[rows].argsort(kind="stable")]
        evaluation_ids, study_indices = trials.evaluation_ids[rows], trials.study_indices[rows]
        trial_ids, codes = get_stable_trial_ids(evaluation_ids), trials.get_codes(rows)
        epochs = catalog.rung_epochs[study_indices, get_rungs(evaluation_ids)]
        trial_numbers, is_confirmation = trials.trial_number[rows], trials.is_confirmation[rows]
        is_retry = self._ledger.select_flag(rows, RETRIED)
        return [
            TrainingBatch(
                terms := catalog.terms[study_index],
                evaluation_ids[part],
                trial_ids[part],
                codes[part, : len(terms.search_space)],
                epochs[part],
                trial_numbers[part],
                is_confirmation[part],
                is_retry[part],
            )
            for study_index, part in split_sorted_values(study_indices)
        ]

    def _list_running_ids(self) -> IntArray:
        """Return `Ready.running_ids`. Without a slot limit, all of them would fill the link."""
        if not self._rules.training_slots:
            return NO_IDS
        running_ids = self._ledger.trials.evaluation_ids[self._find_rows(_Status.RUNNING)]
        return np.sort(np.concatenate([self._trailing_ids, running_ids]))

    def repeat_results(self, evaluation_ids: IntArray) -> BoolArray:
        """Return which evaluations are ready, for a leader without a record of earlier reports."""
        is_ready = self.select_servable(evaluation_ids)
        self._columns.is_reported[:] = False
        self._columns.is_reported[self._ledger.trials.find_rows(evaluation_ids[is_ready])] = True
        return is_ready

    def reset_reports(self) -> None:
        """After `Sync`, report again whatever `repeat_results` has not covered."""
        status = self._columns.status
        reasons = [DeclineReason.TRAINER_SUSPENDED.value, DeclineReason.TRAINER_VERSION.value]
        status[np.isin(status, reasons)] = _Status.ASSIGNED.value
        self._columns.is_reported[:] &= status == _Status.READY.value
        self._reported_running_ids = self._reported_deferred_ids = NO_IDS

    def create_reports(self) -> list[Ready | Defer | Decline | SpendingReport]:
        """Return the reports that the leader has not received."""
        trials = self._ledger.trials
        status, is_reported = self._columns.status, self._columns.is_reported
        ids_by_status: dict[int, IntArray] = {}
        if len(rows := ((status < _Status.UNASSIGNED.value) > is_reported).nonzero()[0]):
            is_reported[rows] = True
            rows = rows[~self._ledger.select_flag(rows, LOCKED)]
            ids, statuses = trials.evaluation_ids[rows], status[rows]
            for value in np.bincount(statuses).nonzero()[0].tolist():
                ids_by_status[value] = ids[statuses == value]
        ready_ids, running_ids = ids_by_status.pop(_Status.READY, NO_IDS), self._list_running_ids()
        reports: list[Ready | Defer | Decline | SpendingReport] = [
            Decline(ids, DeclineReason(value)) for value, ids in ids_by_status.items()
        ]
        if not all(map(self._rules.is_suspended, self._suspended_studies.values())):
            self._suspended_studies.clear()
            reports.append(Decline(NO_IDS, DeclineReason.TRAINER_SUSPENDED))
        if spending := self._budgets.collect_spending_report():
            reports.insert(
                0, spending
            )  # A failure's charge is logged before the leader acts on it.
        if len(deferred_ids := self._collect_deferred_ids()):
            reports.append(Defer(deferred_ids))
        if len(ready_ids) or running_ids.tobytes() != self._reported_running_ids.tobytes():
            self._reported_running_ids = running_ids
            reports.append(Ready(ready_ids, running_ids))
        return reports

    def _collect_deferred_ids(self) -> IntArray:
        """Return the ids of a `Defer`, without those that were deferred at the last call."""
        ids = NO_IDS
        if len(rows := self._find_rows(_Status.QUEUED)):
            is_deferred = self._select_studies(rows, self._is_suspended)
            is_deferred |= self._columns.is_interrupted[rows]
            ids = self._ledger.trials.evaluation_ids[rows[is_deferred]]
        reported_ids, self._reported_deferred_ids = self._reported_deferred_ids, ids
        return ids[find_sorted(reported_ids, ids) < 0] if len(ids) else NO_IDS
