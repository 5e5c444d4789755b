"""The rules of P0, P1 and P3 over the log alone. It shares no state with the coordinator."""

from collections import Counter
from dataclasses import dataclass

import numpy as np

from blindtune.audit.report import RecordError
from blindtune.crypto.keys import SIGNATURE_SIZE
from blindtune.crypto.signature_batches import SignedMessage, find_invalid_signature
from blindtune.protocol import records
from blindtune.protocol.bitmaps import decode_bitmap
from blindtune.protocol.messages import NO_IDS, WHOLE_PLAN, Plan, Scope, Session
from blindtune.protocol.model_keys import list_model_keys, map_compared_models
from blindtune.protocol.plan import (
    PlanCohorts,
    StudyCatalog,
    compute_submission_statement,
    has_valid_digests,
)
from blindtune.protocol.plan_values import PlanValues
from blindtune.protocol.roster import Roster
from blindtune.protocol.sessions import compute_table_digest
from blindtune.protocol.share_holder import iterate_site_fields
from blindtune.protocol.trial_table import (
    NUMBERS_PER_ROSTER_VERSION,
    TrialTable,
    compute_number_offset,
    find_sorted,
    get_rungs,
    group_indices_by_value,
    is_strictly_increasing,
)
from blindtune.schema.arrays import BoolArray, IntArray
from blindtune.schema.columns import Column
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import MAX_RUNG_COUNT, Outcome


@dataclass
class AuditedRound:
    """A round that has not ended."""

    table_digest: bytes
    plan: Plan | None = None
    survivors: BoolArray | None = None
    scope: Scope = WHOLE_PLAN


class AuditedTrials(TrialTable):
    """The evaluations that are open, or wait for their decision."""

    is_committed = Column(np.bool_)
    is_waiting = Column(np.bool_)


class LogRules:
    """Folds log events, and raises `RecordError` for the first that breaks a rule."""

    roster: Roster

    def __init__(self) -> None:
        self.catalog = StudyCatalog()
        self.trials = AuditedTrials()
        self._rounds: dict[int, AuditedRound] = {}
        self._sessions: list[Session | None] = []
        self._trial_counts: Counter[int] = Counter()
        self._models: dict[int, dict[bytes, ModelReference]] = {}
        self._highest_round_id = 0
        self._plan_version = 1
        self._number_offset = 0
        self._awaits_new_roster = False

    def apply_event(self, event: records.LogEvent) -> None:
        if not self._sessions and not isinstance(event, records.RosterAdopted):
            raise RecordError("format", "the log does not start with a roster")
        match event:
            case records.RosterAdopted():
                self._adopt_roster(event.roster)
            case records.LogRestored():
                self._awaits_new_roster = not event.has_new_roster
                self._number_offset = compute_number_offset(self.roster.version)
            case records.SitesJoined():
                for site_index, session in zip(event.site_indices, event.sessions, strict=True):
                    self._sessions[site_index] = session
            case records.StudyCreated():
                if event.spec.shared_models:
                    self._models[len(self.catalog.terms)] = map_compared_models(event.spec)
                self.catalog.add_study(event.create_terms(len(self.catalog.terms)))
            case records.ModelAttached() if event.study_index in self._models:
                self._models[event.study_index][event.key] = event.model
            case records.TrialsStarted():
                self._start_trials(event)
            case records.TrialsDecided():
                self._decide_trials(event)
            case records.RoundOpened():
                if event.round_id <= self._highest_round_id:
                    raise RecordError("P1", f"round id {event.round_id} is used again")
                self._highest_round_id = event.round_id
                table_digest = compute_table_digest(self.roster, self._sessions)
                self._rounds[event.round_id] = AuditedRound(table_digest)
            case records.RoundPlanned():
                self._plan_round(event.plan)
            case records.RoundCommitted():
                self._commit_round(event)
            case records.RoundReleased():
                self._release_round(event)
            case records.RoundsAborted():
                for round_id in event.round_ids:
                    self._get_round(round_id)
                    del self._rounds[round_id]
            case records.EvaluationsClosed():
                if event.outcome not in (Outcome.ABANDONED, Outcome.CANCELLED):
                    raise RecordError("P3", f"outcome {event.outcome.name} has no release")
                self._find_open_rows(event.evaluation_ids)
                self.trials.close_evaluations(event.evaluation_ids, NO_IDS)

    def get_plan(self, round_id: int) -> Plan:
        if (plan := self._get_round(round_id).plan) is None:
            raise RecordError("P1", f"round {round_id} has no plan")
        return plan

    def get_released_cohorts(self, event: records.RoundReleased) -> BoolArray:
        """Return the sites in each total, as (evaluations, sites), before `event` is applied."""
        plan, survivors = self.get_plan(event.round_id), self._rounds[event.round_id].survivors
        if survivors is None:
            raise RecordError("P1", f"round {event.round_id} is released before its commit")
        rows = find_sorted(plan.evaluation_ids, event.evaluation_ids)
        if (rows < 0).any():
            raise RecordError("P1", f"round {event.round_id} releases an unplanned evaluation")
        if not plan.select_scope(self._rounds[event.round_id].scope)[rows].all():
            raise RecordError("P1", f"round {event.round_id} releases an uncommitted evaluation")
        return PlanCohorts(plan, self.roster).expand_to_sites()[rows] & survivors

    def _get_round(self, round_id: int) -> AuditedRound:
        if round_id not in self._rounds:
            raise RecordError("P1", f"round {round_id} was never opened, or has ended already")
        return self._rounds[round_id]

    def _find_open_rows(self, evaluation_ids: IntArray, is_waiting: bool = False) -> IntArray:
        rows = self.trials.find_rows(evaluation_ids)
        is_valid = rows >= 0
        is_valid[is_valid] = self.trials.is_waiting[rows[is_valid]] == is_waiting
        if not is_valid.all():
            name = describe_evaluation(evaluation_ids[~is_valid][0])
            raise RecordError("P3", f"{name} is not {'waiting' if is_waiting else 'open'}")
        if len(np.unique(rows)) < len(rows):
            raise RecordError("P1", "an evaluation is listed twice")
        return rows

    def _adopt_roster(self, roster: Roster) -> None:
        if self._sessions and roster.version <= self.roster.version:
            raise RecordError("P1", f"roster version {roster.version} is not newer than the last")
        if self._rounds:
            raise RecordError("P1", "the roster changes while a round is open")
        if (is_committed := self.trials.is_committed & ~self.trials.is_waiting).any():
            name = describe_evaluation(self.trials.evaluation_ids[is_committed][0])
            raise RecordError("P1", f"{name} stays open under a new roster after a committed round")
        if len(self.trials):  # Before format 3, none remained and each version's ids started at 0.
            self.trials.renumber_trials(roster.version)
        if self._awaits_new_roster:
            self._awaits_new_roster = False
            self._number_offset = compute_number_offset(roster.version)
        first_offset = compute_number_offset(roster.first_trial_version)
        self._number_offset = max(self._number_offset, first_offset)
        numbers = self.trials.trial_number
        np.maximum(numbers, first_offset + numbers % NUMBERS_PER_ROSTER_VERSION, out=numbers)
        self.roster, self._sessions = roster, [None] * roster.site_count

    def _start_trials(self, event: records.TrialsStarted) -> None:
        if event.first_trial_id < self.trials.trial_limit:
            raise RecordError("P3", f"trial id {event.first_trial_id} starts again")
        self.trials.trial_limit = event.first_trial_id + len(event.study_indices)
        evaluation_ids = np.arange(event.first_trial_id, self.trials.trial_limit) * MAX_RUNG_COUNT
        positions = np.flatnonzero(records.select_confirmations(event.kinds))
        evaluation_ids[positions] += self.catalog.rung_counts[event.study_indices[positions]] - 1
        self.trials.add_trials(
            evaluation_ids, event.study_indices, event.codes, self.catalog.setting_counts
        )
        rows = self.trials.find_rows(evaluation_ids)
        self.trials.is_confirmation[rows[positions]] = True
        for study_index, indices in group_indices_by_value(event.study_indices):
            first_number = self._number_offset + self._trial_counts[study_index]
            self.trials.trial_number[rows[indices]] = first_number + np.arange(len(indices))
            self._trial_counts[study_index] += len(indices)
        self._bind_models(evaluation_ids)

    def _bind_models(self, opened_ids: IntArray) -> None:
        """An evaluation keeps the model that its configuration and rung had when it opened."""
        if not self._models:
            return
        trials, rows = self.trials, self.trials.find_open_rows(opened_ids)
        for index, positions in group_indices_by_value(trials.study_indices[rows]):
            if models := self._models.get(index):
                keys = list_model_keys(trials, rows[positions], self.catalog.setting_counts[index])
                pairs = zip(trials.evaluation_ids[rows[positions]].tolist(), keys, strict=True)
                trials.models |= {item: models[key] for item, key in pairs if key in models}

    def _decide_trials(self, event: records.TrialsDecided) -> None:
        ids, outcomes = event.evaluation_ids, event.outcomes
        self._find_open_rows(ids, is_waiting=True)
        if not np.isin(outcomes, (Outcome.PROMOTED, Outcome.PRUNED, Outcome.STOPPED)).all():
            raise RecordError("P3", "a waiting trial is neither promoted nor pruned")
        promoted_ids = ids[outcomes == Outcome.PROMOTED.value] + 1
        self.trials.close_evaluations(ids, promoted_ids)
        self._bind_models(promoted_ids)

    def _plan_round(self, plan: Plan) -> None:
        audited = self._get_round(plan.round_id)
        if audited.plan is not None or not is_strictly_increasing(plan.evaluation_ids):
            raise RecordError("P1", f"round {plan.round_id} has a second or an unordered plan")
        rows = self._find_open_rows(plan.evaluation_ids)
        self._require_uncommitted(rows)
        if plan.version < self._plan_version or not (plan.is_grouped or plan.version == 1):
            raise RecordError("P0", "the plan has an earlier form, which charges no exposure")
        self._plan_version = plan.version
        cohorts = PlanCohorts(plan, self.roster)
        PlanValues(plan, cohorts, self.catalog, self.trials.study_indices[rows])
        smallest_size = cohorts.sizes.min()
        if smallest_size < self.roster.minimum_cohort_size:
            raise RecordError("P1", f"a cohort has {smallest_size} sites, fewer than K")
        if not has_valid_digests(plan, audited.table_digest, self.trials, rows, self.catalog):
            raise RecordError(
                "P1", "the plan's digest does not match the logged plan, sessions, terms and trials"
            )
        audited.plan = plan

    def _require_uncommitted(self, rows: IntArray) -> None:
        if len(committed_rows := rows[self.trials.is_committed[rows]]):
            name = describe_evaluation(self.trials.evaluation_ids[committed_rows[0]])
            raise RecordError("P1", f"{name} is in a second round after a committed one")

    def _commit_round(self, event: records.RoundCommitted) -> None:
        plan, roster = self.get_plan(event.round_id), self.roster
        if self._rounds[event.round_id].survivors is not None:
            raise RecordError(
                "P1", f"round {event.round_id} has a second commit after a committed one"
            )
        rows = self.trials.find_open_rows(plan.evaluation_ids[plan.select_scope(event.scope)])
        self._require_uncommitted(rows)
        survivors = decode_bitmap(event.survivors, roster.site_count)
        cohorts = PlanCohorts(plan, roster)
        if not cohorts.meets_floors(survivors, event.scope):
            raise RecordError("P1", "a cohort has fewer survivors than K, or than its floor")
        if (cohorts.select_survivors(survivors) != survivors).any():
            raise RecordError("P0", "the survivors split a group that the plan has whole")
        statement = compute_submission_statement(plan.digest)
        signatures = list(iterate_site_fields(survivors, event.signatures, SIGNATURE_SIZE))
        invalid_index = find_invalid_signature(
            [
                SignedMessage(roster.sites[index].identity_key, signature, statement)
                for index, signature in signatures
            ]
        )
        if invalid_index is not None:
            name = roster.sites[signatures[invalid_index][0]].name
            raise RecordError("P1", f"survivor {name!r} did not sign the plan")
        self.trials.is_committed[rows] = True
        self._rounds[event.round_id].survivors = survivors
        self._rounds[event.round_id].scope = event.scope

    def _release_round(self, event: records.RoundReleased) -> None:
        self.get_released_cohorts(event)
        ids, outcomes = event.evaluation_ids, event.outcomes
        plan = self.get_plan(event.round_id)
        value_count = plan.select_values(np.isin(plan.evaluation_ids, ids)).sum()
        if (len(outcomes), len(event.totals)) != (len(ids), value_count):
            raise RecordError("format", "the numbers of evaluations, totals and outcomes differ")
        rung_counts = self.catalog.rung_counts[self.trials.study_indices[self._find_open_rows(ids)]]
        is_valid = np.where(
            get_rungs(ids) == rung_counts - 1,
            outcomes == Outcome.COMPLETED.value,
            np.isin(outcomes, (Outcome.PROMOTED, Outcome.PRUNED, Outcome.WAITING)),
        )
        if not is_valid.all():
            name = describe_evaluation(ids[~is_valid][0])
            raise RecordError("P3", f"{name} has an outcome that its rung does not allow")
        is_waiting = outcomes == Outcome.WAITING.value
        self.trials.is_waiting[self.trials.find_rows(ids[is_waiting])] = True
        self.trials.close_evaluations(ids[~is_waiting], ids[outcomes == Outcome.PROMOTED.value] + 1)
        del self._rounds[event.round_id]


def describe_evaluation(evaluation_id: int) -> str:
    trial_id, rung = divmod(int(evaluation_id), MAX_RUNG_COUNT)
    return f"rung {rung} of trial id {trial_id}"
