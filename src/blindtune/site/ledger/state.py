"""A site's durable state: its log position, open evaluations, charges and locks. No I/O."""

from collections import Counter

import numpy as np

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.privacy.accounting import convert_budget_to_units, count_rho_units
from blindtune.protocol.messages import NO_IDS, LogPosition, Update
from blindtune.protocol.plan import StudyCatalog
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.protocol.trial_table import TrialTable, get_trial_ids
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


class LedgerTrials(TrialTable):
    """The open evaluations. One that waits for its decision keeps its row, and is locked.

    Attributes:
        cost: Its rho, or 0 if it is not charged.
        flags: `SCORED`, `PLANNED` (a plan had this site in the cohort), `LOCKED`, `FAILED` and
            `RETRIED` (it has a score after a failed attempt).
    """

    cost = Column(np.float64)
    score = Column(np.float64)
    flags = Column(np.uint8)
    exposure = Column(np.float64)


class LedgerState:
    """The fold of a ledger's entries. Its size depends only on the open evaluations.

    Attributes:
        rho_units: The sum of each dataset's charges, in the units of `count_rho_units`.
        exposure_units: The same for the exposure charges.
        failure_units: The part of `rho_units` that only failed trainings keep from a refund.
    """

    def __init__(self) -> None:
        self.position = LogPosition(0, GENESIS_HASH, 0)
        self.rho_units: Counter[str] = Counter()
        self.exposure_units: Counter[str] = Counter()
        self.failure_units: Counter[str] = Counter()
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

    def select_flag(self, rows: IntArray, flag: int) -> BoolArray:
        """Return whether each of `rows` has `flag`."""
        return (self.trials.flags[rows] & flag).astype(np.bool_)

    def _find_refundable_rows(self, rows: IntArray) -> IntArray:
        return rows[~self.select_flag(rows, PLANNED | FAILED | RETRIED)]

    def sum_refundable_units(self, rows: IntArray) -> Counter[str]:
        """Return, by dataset, the charges of `rows` that were neither planned nor failed."""
        return self._sum_charges(self.trials.cost, self._find_refundable_rows(rows))

    def select_assigned(self, evaluation_ids: IntArray) -> BoolArray:
        """Return whether each evaluation is open, or has closed and so can never open again."""
        open_ids, rows = self.trials.evaluation_ids, self.trials.find_trial_rows(evaluation_ids)
        is_assigned = get_trial_ids(evaluation_ids) < self.trials.trial_limit
        is_assigned[rows >= 0] = evaluation_ids[rows >= 0] <= open_ids[rows[rows >= 0]]
        return is_assigned

    def apply_entry(self, entry: entries.LedgerEntry) -> None:
        """Fold one entry into the state."""
        trials = self.trials
        self.rounds.apply_entry(entry)
        match entry:
            case entries.UpdateReceived():
                self._apply_update(entry.update)
            case entries.ChargesRestored():
                self._restore_charges(entry)
            case entries.EvaluationsCharged():
                rows = trials.find_rows(entry.evaluation_ids)
                trials.cost[rows] = entry.costs
                self.rho_units += self._sum_charges(self.trials.cost, rows)
            case entries.ExposureCharged():
                self._raise_exposures(entry.evaluation_ids, entry.charges)
            case entries.ExposureRestored(statement=statement):
                self._raise_exposures(statement.evaluation_ids, statement.charges)
                self.exposure_units |= _convert_amounts(statement.spent)
            case entries.TrainingsFailed():
                rows = trials.find_open_rows(entry.evaluation_ids)
                self.failure_units += self.sum_refundable_units(rows)
                trials.flags[rows] |= FAILED
                for name, cost in entry.closed_costs.items():
                    self.rho_units[name] += (units := count_rho_units(np.array([cost])))
                    self.failure_units[name] += units
            case entries.FailureChargesRestored():
                missing_units = _convert_amounts(entry.failure_rho) - self.failure_units
                self.failure_units += missing_units
                self.rho_units += missing_units
            case entries.ScoresStored():
                rows = trials.find_rows(entry.evaluation_ids)
                trials.score[rows] = entry.scores
                trials.flags[rows] |= SCORED
                trials.flags[rows[self.select_flag(rows, FAILED)]] ^= FAILED | RETRIED
                self.reported_scores |= entry.reported_scores
            case entries.PlanAccepted():
                self.highest_plan_round_id = max(self.highest_plan_round_id, entry.round_id)
                trials.flags[trials.find_open_rows(entry.cohort_evaluation_ids)] |= PLANNED
            case entries.RoundConfirmed():
                trials.flags[trials.find_open_rows(entry.locked_ids)] |= LOCKED
            case entries.Checkpoint():
                self._load_checkpoint(entry)

    def _load_checkpoint(self, entry: entries.Checkpoint) -> None:
        trials = self.trials
        self.catalog = StudyCatalog()
        trials.close_evaluations(trials.evaluation_ids, NO_IDS)
        self._apply_update(entry.update)
        self.rho_units = _parse_units(entry.rho_units or {DEFAULT_DATASET: entry.spent_units})
        self.exposure_units = _parse_units(entry.exposure_units)
        self.failure_units = _parse_units(entry.failure_units)
        self.highest_plan_round_id = entry.highest_plan_round_id
        self.reported_scores = dict(entry.reported_scores)
        trials.cost[:] = entry.costs
        trials.score[:] = entry.scores
        trials.flags[:] = entry.flags & ~_CONFIRMATION
        trials.is_confirmation[:] = entry.flags & _CONFIRMATION
        trials.exposure[: len(entry.exposures)] = entry.exposures

    def _sum_charges(self, column: FloatArray, rows: IntArray) -> Counter[str]:
        """Return the charges of `rows` in units, by dataset."""
        charges = column[rows]
        datasets = self.catalog.group_by_dataset(self.trials.study_indices[rows])
        return Counter({name: count_rho_units(charges[indices]) for name, indices in datasets})

    def _raise_exposures(self, evaluation_ids: IntArray, charges: FloatArray) -> None:
        rows, exposures = self.trials.find_rows(evaluation_ids), self.trials.exposure
        charges, rows = charges[rows >= 0], rows[rows >= 0]
        earlier_units = self._sum_charges(self.trials.exposure, rows)
        exposures[rows] = np.maximum(exposures[rows], charges)
        self.exposure_units += self._sum_charges(self.trials.exposure, rows) - earlier_units

    def _restore_charges(self, entry: entries.ChargesRestored) -> None:
        """Take the union of the ledger's charges and the log's."""
        rows = self.trials.find_rows(entry.evaluation_ids)
        is_new = rows < 0
        is_new[~is_new] = self.trials.cost[rows[~is_new]] == 0
        self.rho_units += Counter({entry.dataset: count_rho_units(entry.costs[is_new])})
        self._mark_restored(entry)
        self._restored.append(entry)

    def _mark_restored(self, entry: entries.ChargesRestored) -> None:
        trials = self.trials
        rows = trials.find_rows(entry.evaluation_ids)
        costs, rows = entry.costs[rows >= 0], rows[rows >= 0]
        trials.cost[rows] = np.where(trials.cost[rows] > 0, trials.cost[rows], costs)
        trials.flags[rows] |= PLANNED
        trials.flags[trials.find_open_rows(entry.locked_ids)] |= LOCKED

    def _apply_update(self, update: Update) -> None:
        trials = self.trials
        # The site never again contributes to a closed or waiting evaluation.
        for evaluation_ids in filter(len, (update.closed_ids, update.waiting_ids)):
            rows = self._find_refundable_rows(trials.find_open_rows(evaluation_ids))
            if len(rows := rows[trials.cost[rows] > 0]):
                self.rho_units -= self._sum_charges(trials.cost, np.unique(rows))
                trials.cost[rows] = 0
        if self.reported_scores:
            for evaluation_id in self.reported_scores.keys() & update.closed_ids.tolist():
                del self.reported_scores[evaluation_id]
        if update.position.roster_version != self.position.roster_version:
            self.catalog = StudyCatalog()
        for terms in update.studies:
            self.catalog.add_study(terms)
        promoted_count = len(update.opened_ids) - len(update.study_indices)
        trials.close_evaluations(update.closed_ids, update.opened_ids[:promoted_count])
        trials.add_trials(
            update.opened_ids[promoted_count:],
            update.study_indices,
            update.codes,
            self.catalog.setting_counts,
        )
        # A number that a trainer may have received never changes.
        numbers = trials.trial_number[len(trials) - len(update.trial_numbers) :]
        np.copyto(numbers, update.trial_numbers, where=numbers < 0)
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
        )
        return entries.Checkpoint(
            update,
            str(self.spent_units),
            self.highest_plan_round_id,
            trials.cost.copy(),
            trials.score.copy(),
            trials.flags | trials.is_confirmation * _CONFIRMATION,
            {name: str(units) for name, units in self.rho_units.items()},
            {name: str(units) for name, units in self.exposure_units.items()},
            trials.exposure.copy(),
            dict(self.reported_scores),
            dict(self.rounds.planned),
            dict(self.rounds.skipped),
            {name: str(units) for name, units in self.failure_units.items()},
        )


def _convert_amounts(amounts: dict[str, float]) -> Counter[str]:
    return Counter({name: convert_budget_to_units(amount) for name, amount in amounts.items()})


def _parse_units(stored: dict[str, str]) -> Counter[str]:
    return Counter({name: int(units) for name, units in stored.items() if int(units)})
