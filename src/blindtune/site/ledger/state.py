"""A site's durable state: its log position, open evaluations, charges and locks. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import TypeVar

import numpy as np

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.privacy.accounting import convert_budget_to_units, count_rho_units
from blindtune.protocol.messages import NO_IDS, LogPosition, Update
from blindtune.protocol.plan import StudyCatalog
from blindtune.protocol.rho_accounts import FORMER_FAILURE_ACCOUNT, OVERLAP_ACCOUNT, sum_accounts
from blindtune.protocol.trial_table import (
    IDS_PER_ROSTER_VERSION,
    TrialTable,
    compute_number_offset,
    convert_trial_ids,
    get_stable_trial_ids,
    get_trial_ids,
    group_indices_by_value,
    sort_distinct,
)
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.columns import Column
from blindtune.site.ledger import entries
from blindtune.site.ledger.rounds import OpenRounds

SCORED = 1
PLANNED = 2
LOCKED = 4
FAILED = 8
RETRIED = 32
# Only in `Checkpoint.flags`.
_CONFIRMATION = np.uint8(16)

Key = TypeVar("Key", str, int)


class LedgerTrials(TrialTable):
    """The open evaluations. One that waits for its decision keeps its row, and is locked.

    Attributes:
        cost: Its rho, or 0 if it is not charged.
        paid_limit: Finite if `cost` changed after it became permanent. The excess is refundable.
        flags: `SCORED`, `PLANNED` (a plan had this site in the cohort), `LOCKED`, `FAILED` and
            `RETRIED` (an attempt has failed, so the next one is the last).
    """

    cost = Column(np.float64)
    paid_limit = Column(np.float64, np.inf)
    score = Column(np.float64)
    flags = Column(np.uint8)
    exposure = Column(np.float64)


class LedgerState:
    """The fold of a ledger's entries. Its size does not grow with the closed evaluations.

    Attributes:
        rho_units: The sum of each dataset's charges, in the units of `count_rho_units`.
        exposure_units: The same for the exposure charges.
        accounts: By dataset, the part of `rho_units` that can no longer be freed.
        study_rho: By study index, the part of that which the study has caused.
        number_limits: By study name, a bound on the numbers of all trials that the site has seen.
        late_trial_limits: By roster version, a bound on the stable ids of the trials that the site
            has confirmed without submitting, and so perhaps without knowing their numbers.
        has_format_4_sync: False for as long as the entries are those of formats 1 to 3.
        lost_roster_version: Until then, the latest version whose entries a restore has lost, or 0.
        lost_study_names: The studies that the site had seen before such a restore.
        lost_charges: By their terms' digest, the studies that any restore has lost. A later restore
            can lose the log's record of them too.
        study_ends: By study name, the latest end.
    """

    def __init__(self) -> None:
        self.position = LogPosition(0, GENESIS_HASH, 0)
        self.rho_units: Counter[str] = Counter()
        self.exposure_units: Counter[str] = Counter()
        self.accounts: defaultdict[str, Counter[int]] = defaultdict(Counter)
        self.study_rho: dict[int, float] = {}
        self.number_limits: dict[str, int] = {}
        self.late_trial_limits: dict[int, int] = {}
        self.has_format_4_sync = False
        self.lost_roster_version = 0
        self.lost_study_names: set[str] = set()
        self.lost_charges: dict[bytes, entries.StudyCharge] = {}
        self.study_ends: dict[str, entries.ReceivedEnd] = {}
        self.reported_scores: dict[int, list[float]] = {}
        self.highest_plan_round_id = 0
        self.rounds = OpenRounds()
        self.catalog = StudyCatalog()
        self.trials = LedgerTrials()
        self._restored: list[entries.ChargesRestored] = []

    @property
    def spent_units(self) -> int:
        """The sum of `rho_units` over all datasets."""
        return self.rho_units.total()

    @property
    def has_trial_numbers(self) -> bool:
        """Entries of format 1 or 2 lack them, and the next `Sync` supplies them."""
        return not (self.trials.trial_number[:1] < 0).any()

    def select_flag(self, rows: IntArray | slice, flag: int) -> BoolArray:
        """Return whether each of `rows` has `flag`."""
        return (self.trials.flags[rows] & flag).astype(np.bool_)

    def select_permanent(self, rows: IntArray | slice) -> BoolArray:
        """Return whether a plan or a failure has made a charge of each of `rows` permanent."""
        return self.select_flag(rows, PLANNED | FAILED | RETRIED)

    def compute_paid_costs(self, rows: IntArray | slice) -> FloatArray:
        """Return the part of the charge of each of `rows` that can no longer be freed."""
        costs = np.minimum(self.trials.cost[rows], self.trials.paid_limit[rows])
        return np.where(self.select_permanent(rows), costs, 0.0)

    def sum_refundable_rho_by_study(self) -> FloatArray:
        costs, rows = self.trials.cost.copy(), self.select_permanent(slice(None)).nonzero()[0]
        costs[rows] -= self.compute_paid_costs(rows)
        sums = np.bincount(self.trials.study_indices, costs, len(self.catalog.terms))
        return sums.astype(np.float64)

    def sum_refundable_units(self, rows: IntArray) -> Counter[str]:
        """Return, by dataset, the charges of `rows` that were neither planned nor failed."""
        paid_units = self._sum_amounts(self.compute_paid_costs(rows), rows)
        return self._sum_charges(self.trials.cost, rows) - paid_units

    def select_assigned(self, evaluation_ids: IntArray) -> BoolArray:
        """Return whether each evaluation is open, or has closed and so can never open again."""
        open_ids, rows = self.trials.evaluation_ids, self.trials.find_trial_rows(evaluation_ids)
        is_assigned = get_trial_ids(evaluation_ids) < self.trials.trial_limit
        is_assigned[rows >= 0] = evaluation_ids[rows >= 0] <= open_ids[rows[rows >= 0]]
        return is_assigned

    def select_late_confirmed(self, evaluation_ids: IntArray, trial_numbers: IntArray) -> BoolArray:
        """Return whether each trial can be one that the site has confirmed only by its id.

        A restored log uses stable ids again, with numbers that no earlier roster version permits.
        """
        is_selected = np.zeros(len(evaluation_ids), np.bool_)
        for version, limit in self.late_trial_limits.items():
            has_former_number = trial_numbers < compute_number_offset(version + 1)
            is_selected |= has_former_number & (get_stable_trial_ids(evaluation_ids) < limit)
        return is_selected

    def apply_entry(self, entry: entries.LedgerEntry) -> None:
        """Fold one entry into the state."""
        trials = self.trials
        self.rounds.apply_entry(entry)
        match entry:
            case entries.UpdateReceived():
                self._apply_update(entry.update)
            case entries.ChargesRestored():
                self._restore_charges(entry)
            case entries.AccountsRestored():
                self._restore_accounts(entry)
            case entries.EvaluationsCharged():
                rows = trials.find_rows(entry.evaluation_ids)
                if len(paid_rows := rows[self.select_permanent(rows)]):
                    trials.paid_limit[paid_rows] = self.compute_paid_costs(paid_rows)
                self._replace_costs(rows, entry.costs)
            case entries.ExposureCharged():
                self._raise_exposures(entry.evaluation_ids, entry.charges)
            case entries.ExposureRestored(statement=statement):
                self._raise_exposures(statement.evaluation_ids, statement.charges)
                self.exposure_units |= _convert_amounts(statement.spent)
            case entries.TrainingsFailed():
                rows = trials.find_open_rows(entry.evaluation_ids)
                self._keep_charges(entry.account, rows)
                trials.flags[rows] |= RETRIED if entry.may_retry else FAILED
                if entry.may_retry and entry.closed_costs:
                    trials.flags[rows] &= ~np.uint8(FAILED)
                for name, cost in entry.closed_costs.items():
                    self.rho_units[name] += (units := count_rho_units(np.array([cost])))
                    self.accounts[name][entry.account] += units
                    if (index := entry.study_index) is not None:
                        self.study_rho[index] = self.study_rho.get(index, 0.0) + cost
            case entries.FailureChargesRestored():
                for name, amount in entry.failure_rho.items():
                    self._merge_accounts(name, {FORMER_FAILURE_ACCOUNT: amount})
            case entries.ScoresStored():
                rows = trials.find_rows(entry.evaluation_ids)
                trials.score[rows] = entry.scores
                trials.flags[rows] |= SCORED
                # Up to format 3, a first failure also set FAILED.
                if len(rows := rows[self.select_flag(rows, FAILED)]):
                    trials.flags[rows] = trials.flags[rows] ^ FAILED | RETRIED
                self.reported_scores |= entry.reported_scores
            case entries.PlanAccepted():
                self.highest_plan_round_id = max(self.highest_plan_round_id, entry.round_id)
                rows = trials.find_open_rows(entry.cohort_evaluation_ids)
                self._keep_planned_charges(rows)
                trials.flags[rows] |= PLANNED
            case entries.RoundConfirmed():
                trials.flags[trials.find_open_rows(entry.locked_ids)] |= LOCKED
                self._raise_late_trial_limit(entry)
            case entries.Checkpoint():
                self._load_checkpoint(entry)

    def _raise_late_trial_limit(self, entry: entries.RoundConfirmed) -> None:
        """A log of formats 1 to 3 could use ids and numbers again."""
        planned, version = self.rounds.planned.get(entry.round_id), self.position.roster_version
        if self.has_format_4_sync and planned and not planned.has_submitted:
            limit = int(get_stable_trial_ids(entry.locked_ids).max(initial=0)) + 1
            self.late_trial_limits[version] = max(limit, self.late_trial_limits.get(version, 0))

    def _load_checkpoint(self, entry: entries.Checkpoint) -> None:
        trials = self.trials
        self.catalog = StudyCatalog()
        trials.close_evaluations(trials.evaluation_ids, NO_IDS)
        self._apply_update(entry.update)
        self.rho_units = _parse_units(entry.rho_units)
        self.exposure_units = _parse_units(entry.exposure_units)
        self.accounts.clear()
        for name, stored in (entry.accounts or {}).items():
            self.accounts[name] = _parse_units(stored)
        self.has_format_4_sync = entry.has_format_4_sync
        self.lost_roster_version = entry.lost_roster_version
        self.lost_study_names = set(entry.lost_study_names)
        self.lost_charges = dict(entry.lost_charges)
        self.study_ends = dict(entry.study_ends or {})
        self.study_rho, self.number_limits = dict(entry.study_rho), dict(entry.number_limits)
        self.late_trial_limits = dict(entry.late_trial_limits or {})
        self.highest_plan_round_id = entry.highest_plan_round_id
        self.reported_scores = dict(entry.reported_scores)
        trials.cost[:] = entry.costs
        trials.paid_limit[list(entry.paid_limits)] = list(entry.paid_limits.values())
        trials.score[:] = entry.scores
        trials.flags[:] = entry.flags & ~_CONFIRMATION
        trials.is_confirmation[:] = entry.flags & _CONFIRMATION
        trials.exposure[: len(entry.exposures)] = entry.exposures

    def _sum_charges(self, column: FloatArray, rows: IntArray) -> Counter[str]:
        """Return the charges of `rows` in units, by dataset."""
        return self._sum_amounts(column[rows], rows)

    def _sum_amounts(self, amounts: FloatArray, rows: IntArray) -> Counter[str]:
        datasets = self.catalog.group_by_dataset(self.trials.study_indices[rows])
        return Counter({name: count_rho_units(amounts[indices]) for name, indices in datasets})

    def _raise_exposures(self, evaluation_ids: IntArray, charges: FloatArray) -> None:
        rows, exposures = self.trials.find_rows(evaluation_ids), self.trials.exposure
        charges, rows = charges[rows >= 0], rows[rows >= 0]
        earlier_units = self._sum_charges(self.trials.exposure, rows)
        exposures[rows] = np.maximum(exposures[rows], charges)
        self.exposure_units += self._sum_charges(self.trials.exposure, rows) - earlier_units

    def _add_to_account(self, account: int, rows: IntArray, amounts: FloatArray) -> None:
        if not amounts.any():
            return
        study_indices = self.trials.study_indices[rows]
        for name, indices in self.catalog.group_by_dataset(study_indices):
            self.accounts[name][account] += count_rho_units(amounts[indices])
        sums = np.bincount(study_indices, amounts)
        for index in np.flatnonzero(sums).tolist():
            self.study_rho[index] = self.study_rho.get(index, 0.0) + float(sums[index])

    def _keep_charges(self, account: int, rows: IntArray) -> None:
        """Add the refundable charges of `rows` to `account`. The caller then flags them."""
        self._add_to_account(account, rows, self.trials.cost[rows] - self.compute_paid_costs(rows))
        self.trials.paid_limit[rows] = np.inf

    def _keep_planned_charges(self, rows: IntArray) -> None:
        self._keep_charges(self.position.roster_version, rows)
        if not self.has_format_4_sync:  # A log of format 3 also charged the plan of a retry.
            rows = rows[self.select_permanent(rows) & ~self.select_flag(rows, PLANNED)]
            for name, units in self._sum_charges(self.trials.cost, rows).items():
                self.accounts[name][self.position.roster_version] += units
                self.accounts[name][OVERLAP_ACCOUNT] += units

    def _replace_costs(self, rows: IntArray, costs: FloatArray) -> None:
        """A lower cost does not cover a score from fewer records, so that score is discarded."""
        trials = self.trials
        if trials.cost[rows].any():
            trials.flags[rows[costs < trials.cost[rows]]] &= ~np.uint8(SCORED)
            self.rho_units -= self._sum_charges(trials.cost, rows)
        trials.cost[rows] = costs
        self.rho_units += self._sum_charges(trials.cost, rows)

    def _merge_accounts(self, name: str, amounts: Mapping[int, float]) -> int:
        """Take the maximum per account. Return the increase of the dataset's spending."""
        earlier_units = sum_accounts(self.accounts[name])
        self.accounts[name] |= _convert_amounts(amounts)
        self.rho_units[name] += (increase := sum_accounts(self.accounts[name]) - earlier_units)
        return increase

    def _restore_accounts(self, entry: entries.AccountsRestored) -> None:
        """Take the union of the ledger's charges and the log's."""
        trials, self.has_format_4_sync = self.trials, True
        self.lost_roster_version, self.lost_study_names = 0, set()  # The log has recorded them.
        self.study_rho |= entry.study_rho
        rows = trials.find_rows(entry.evaluation_ids)
        kept_costs = self.compute_paid_costs(rows)
        paid_costs = np.maximum(entry.costs, kept_costs)
        self._replace_costs(rows, np.maximum(paid_costs, trials.cost[rows]))
        trials.paid_limit[rows] = np.where(paid_costs < trials.cost[rows], paid_costs, np.inf)
        trials.flags[rows] |= PLANNED
        due_units = self._sum_amounts(paid_costs, rows) - self._sum_amounts(kept_costs, rows)
        for name in sorted({*entry.accounts, *due_units}):
            increase = self._merge_accounts(name, entry.accounts.get(name, {}))
            # The accounts of an honest log have these costs. No others can lower the spending.
            shortfall = max(due_units[name] - increase, 0)
            self.accounts[name] += Counter({self.position.roster_version: shortfall})
            self.rho_units[name] += shortfall - due_units[name]

    def _restore_charges(self, entry: entries.ChargesRestored) -> None:
        rows = self.trials.find_rows(entry.evaluation_ids)
        is_new = rows < 0
        is_new[~is_new] = self.trials.cost[rows[~is_new]] == 0
        self.rho_units += Counter({entry.dataset: count_rho_units(entry.costs[is_new])})
        versions = get_trial_ids(entry.evaluation_ids) // IDS_PER_ROSTER_VERSION
        for version, indices in group_indices_by_value(versions[is_new]):
            self.accounts[entry.dataset][version] += count_rho_units(entry.costs[is_new][indices])
        self._keep_planned_charges(rows[~is_new])
        self._mark_restored(entry)
        self._restored.append(entry)

    def _mark_restored(self, entry: entries.ChargesRestored) -> None:
        trials = self.trials
        rows = trials.find_rows(entry.evaluation_ids)
        costs, rows = entry.costs[rows >= 0], rows[rows >= 0]
        trials.cost[rows] = np.where(trials.cost[rows] > 0, trials.cost[rows], costs)
        trials.flags[rows] |= PLANNED
        trials.flags[trials.find_open_rows(entry.locked_ids)] |= LOCKED

    def _detect_former_restore(self, update: Update) -> None:
        """A log of formats 1 to 3 has no record of a restore, and would reuse the lost numbers."""
        version = self.position.roster_version
        if self.has_format_4_sync or update.position.roster_version == version:
            return
        # Before format 3, which added the numbers, each roster version restarted the trial ids.
        has_lost_trials = bool(self.number_limits) and (
            convert_trial_ids(update.trial_limit, version) < self.trials.trial_limit
        )
        if has_lost_trials or update.position.index <= self.position.index:
            self.lost_roster_version = version
            self.lost_study_names.update(terms.name for terms in self.catalog.terms)

    def list_study_charges(self) -> dict[bytes, entries.StudyCharge]:
        """Return those of the current and the lost studies, by the digest of their terms."""
        charges = dict(self.lost_charges)
        for index, rho in self.study_rho.items():
            digest, terms = self.catalog.digests[index], self.catalog.terms[index]
            if digest not in charges or charges[digest].rho < rho:
                charges[digest] = entries.StudyCharge(terms.dataset, terms.creation_id, rho)
        return charges

    def _add_studies(self, update: Update) -> None:
        """Under a new roster version, the studies can be those of a restored log."""
        earlier_digests = self.catalog.digests
        if is_new_roster := update.position.roster_version != self.position.roster_version:
            self.lost_charges, self.catalog = self.list_study_charges(), StudyCatalog()
        for terms in update.studies:
            self.catalog.add_study(terms)
        if is_new_roster:
            for digest in self.catalog.digests:
                self.lost_charges.pop(digest, None)
            self.study_rho = {
                index: rho
                for index, rho in self.study_rho.items()
                if earlier_digests[index : index + 1] == self.catalog.digests[index : index + 1]
            }
            if not self.has_format_4_sync:  # A restored log of formats 1 to 3 used numbers again.
                self.number_limits = {}

    def _add_study_ends(self, update: Update) -> None:
        for end in update.study_ends:
            if end.study_index >= len(self.catalog.terms):
                continue
            terms = self.catalog.terms[end.study_index]
            known, number = self.study_ends.get(terms.name), end.previous_winner_number
            if known is None or number is None or known.end.winner_number != number:
                received = entries.ReceivedEnd(terms.creation_id, end, update.position)
                self.study_ends[terms.name] = received

    def _raise_number_limits(self, added_count: int) -> None:
        if not added_count:
            return
        rows = slice(len(self.trials) - added_count, None)
        limits = np.zeros(len(self.catalog.terms), np.int64)
        np.maximum.at(limits, self.trials.study_indices[rows], self.trials.trial_number[rows] + 1)
        indices = limits.nonzero()[0]
        for index, limit in zip(indices.tolist(), limits[indices].tolist(), strict=True):
            name = self.catalog.terms[index].name
            self.number_limits[name] = max(limit, self.number_limits.get(name, 0))

    def _apply_update(self, update: Update) -> None:
        trials = self.trials
        # The site never again contributes to a closed or waiting evaluation.
        for evaluation_ids in filter(len, (update.closed_ids, update.waiting_ids)):
            rows = trials.find_open_rows(evaluation_ids)
            if len(rows := rows[trials.cost[rows] > self.compute_paid_costs(rows)]):
                self.rho_units -= self.sum_refundable_units(sort_distinct(rows))
                trials.cost[rows] = self.compute_paid_costs(rows)
        if self.reported_scores:
            for evaluation_id in self.reported_scores.keys() & update.closed_ids.tolist():
                del self.reported_scores[evaluation_id]
        self._detect_former_restore(update)
        self._add_studies(update)
        self._add_study_ends(update)
        promoted_count = len(update.opened_ids) - len(update.study_indices)
        trials.close_evaluations(update.closed_ids, update.opened_ids[:promoted_count])
        trials.add_trials(
            update.opened_ids[promoted_count:],
            update.study_indices,
            update.codes,
            self.catalog.setting_counts,
        )
        trials.models |= update.models
        # A number that a trainer may have received never changes.
        numbers = trials.trial_number[len(trials) - len(update.trial_numbers) :]
        np.copyto(numbers, update.trial_numbers, where=numbers < 0)
        self._raise_number_limits(len(numbers))
        trials.trial_limit = update.trial_limit
        self.position = update.position
        if len(update.waiting_ids):
            trials.flags[trials.find_open_rows(update.waiting_ids)] |= LOCKED
        if len(update.confirmation_ids):
            # A confirmation costs more, so an evaluation cannot become one after its charge.
            confirmation_ids = np.intersect1d(update.confirmation_ids, update.opened_ids)
            trials.is_confirmation[trials.find_rows(confirmation_ids)] = True
        while self._restored:
            self._mark_restored(self._restored.pop())

    def create_checkpoint(self) -> entries.Checkpoint:
        """Return an entry that restores this state by itself."""
        trials = self.trials
        update = Update(
            position=self.position,
            trial_limit=trials.trial_limit,
            studies=list(self.catalog.terms),
            closed_ids=NO_IDS,
            outcomes=np.zeros(0, np.uint8),
            opened_ids=trials.evaluation_ids.copy(),
            study_indices=trials.study_indices,
            codes=trials.concatenate_codes(np.arange(len(trials)), self.catalog.setting_counts),
            ended_round_ids=[],
            trial_numbers=trials.trial_number.copy(),
            models=dict(trials.models),
        )
        repriced_rows = np.flatnonzero(np.isfinite(trials.paid_limit)).tolist()
        return entries.Checkpoint(
            update,
            str(self.spent_units),
            self.highest_plan_round_id,
            trials.cost.copy(),
            trials.score.copy(),
            trials.flags | trials.is_confirmation * _CONFIRMATION,
            _format_units(self.rho_units),
            _format_units(self.exposure_units),
            trials.exposure.copy(),
            dict(self.reported_scores),
            dict(self.rounds.planned),
            dict(self.rounds.skipped),
            accounts={
                name: _format_units(units) for name, units in self.accounts.items() if +units
            },
            has_format_4_sync=self.has_format_4_sync,
            study_rho=dict(self.study_rho),
            number_limits=dict(self.number_limits),
            late_trial_limits=dict(self.late_trial_limits),
            lost_roster_version=self.lost_roster_version,
            lost_study_names=sorted(self.lost_study_names),
            lost_charges=dict(self.lost_charges),
            study_ends=dict(self.study_ends),
            paid_limits={row: float(trials.paid_limit[row]) for row in repriced_rows},
        )


def _convert_amounts(amounts: Mapping[Key, float]) -> Counter[Key]:
    return Counter({key: convert_budget_to_units(amount) for key, amount in amounts.items()})


def _format_units(units_by_key: Counter[Key]) -> dict[Key, str]:
    return {key: str(units) for key, units in units_by_key.items() if units}


def _parse_units(stored: dict[Key, str]) -> Counter[Key]:
    return Counter({key: int(units) for key, units in stored.items() if int(units)})
