"""A site's durable state: its log position, open evaluations, charges and locks. No I/O."""

import numpy as np

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.privacy.accounting import count_rho_units
from blindtune.protocol.messages import NO_IDS, LogPosition, Update
from blindtune.protocol.plan import StudyCatalog
from blindtune.protocol.trial_table import TrialTable, find_sorted, get_trial_ids
from blindtune.schema.arrays import BoolArray, IntArray
from blindtune.site.ledger import entries

SCORED = 1
PLANNED = 2
LOCKED = 4


class LedgerState:
    """The fold of a ledger's entries. Its size depends only on the open evaluations.

    `trials` has the columns `cost` (rho, 0 if not charged), `score` and `flags`: `SCORED`,
    `PLANNED` (a plan had this site in the cohort) and `LOCKED`.

    Attributes:
        spent_units: The sum of all charges, in the units of `count_rho_units`.
    """

    def __init__(self) -> None:
        self.position = LogPosition(0, GENESIS_HASH, 0)
        self.spent_units = 0
        self.highest_plan_round_id = 0
        self.catalog = StudyCatalog()
        self.trials = TrialTable()
        self.trials.add_column("cost", np.float64, 0.0)
        self.trials.add_column("score", np.float64, 0.0)
        self.trials.add_column("flags", np.uint8, 0)
        self._restored: entries.ChargesRestored | None = None

    def select_flag(self, rows: IntArray, flag: int) -> BoolArray:
        """Return whether each of `rows` has `flag`."""
        return (self.trials["flags"][rows] & flag).astype(np.bool_)

    def select_assigned(self, evaluation_ids: IntArray) -> BoolArray:
        """Return whether each evaluation is open, or has closed and so can never open again."""
        open_ids, trial_ids = self.trials.evaluation_ids, get_trial_ids(evaluation_ids)
        rows = find_sorted(get_trial_ids(open_ids), trial_ids)
        is_assigned = trial_ids < self.trials.trial_limit
        is_assigned[rows >= 0] = evaluation_ids[rows >= 0] <= open_ids[rows[rows >= 0]]
        return is_assigned

    def apply_entry(self, entry: entries.LedgerEntry) -> None:
        """Fold one entry into the state."""
        trials = self.trials
        match entry:
            case entries.UpdateReceived():
                self._apply_update(entry.update)
            case entries.ChargesRestored():
                self._restore_charges(entry)
            case entries.EvaluationsCharged():
                trials["cost"][trials.find_rows(entry.evaluation_ids)] = entry.costs
                self.spent_units += count_rho_units(entry.costs)
            case entries.ScoresStored():
                rows = trials.find_rows(entry.evaluation_ids)
                trials["score"][rows] = entry.scores
                trials["flags"][rows] |= SCORED
            case entries.PlanAccepted():
                self.highest_plan_round_id = max(self.highest_plan_round_id, entry.round_id)
                trials["flags"][trials.find_open_rows(entry.cohort_evaluation_ids)] |= PLANNED
            case entries.RoundConfirmed():
                trials["flags"][trials.find_open_rows(entry.locked_ids)] |= LOCKED
            case entries.Checkpoint():
                self.catalog = StudyCatalog()
                trials.close_evaluations(trials.evaluation_ids, NO_IDS)
                self._apply_update(entry.update)
                self.spent_units = int(entry.spent_units)
                self.highest_plan_round_id = entry.highest_plan_round_id
                trials["cost"][:] = entry.costs
                trials["score"][:] = entry.scores
                trials["flags"][:] = entry.flags

    def _restore_charges(self, entry: entries.ChargesRestored) -> None:
        """Take the union of the ledger's charges and the log's."""
        rows = self.trials.find_rows(entry.evaluation_ids)
        is_new = rows < 0
        is_new[~is_new] = self.trials["cost"][rows[~is_new]] == 0
        self.spent_units += count_rho_units(entry.costs[is_new])
        self._mark_restored(entry)
        self._restored = entry

    def _mark_restored(self, entry: entries.ChargesRestored) -> None:
        trials = self.trials
        rows = trials.find_rows(entry.evaluation_ids)
        costs, rows = entry.costs[rows >= 0], rows[rows >= 0]
        trials["cost"][rows] = np.where(trials["cost"][rows] > 0, trials["cost"][rows], costs)
        trials["flags"][rows] |= PLANNED
        trials["flags"][trials.find_open_rows(entry.locked_ids)] |= LOCKED

    def _apply_update(self, update: Update) -> None:
        trials = self.trials
        if update.position.roster_version != self.position.roster_version:
            self.catalog = StudyCatalog()
        for terms in update.studies:
            self.catalog.add_study(terms)
        # A closed evaluation can never open again, so one that no plan charged is free.
        closed_rows = trials.find_open_rows(update.closed_ids)
        self.spent_units -= count_rho_units(
            trials["cost"][closed_rows[~self.select_flag(closed_rows, PLANNED)]]
        )
        promoted_count = len(update.opened_ids) - len(update.study_indices)
        trials.close_evaluations(update.closed_ids, update.opened_ids[:promoted_count])
        trials.add_trials(
            update.opened_ids[promoted_count:],
            update.study_indices,
            update.codes,
            self.catalog.setting_counts,
        )
        trials.trial_limit = update.trial_limit
        self.position = update.position
        if self._restored is not None:
            self._mark_restored(self._restored)
            self._restored = None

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
        )
        return entries.Checkpoint(
            update,
            str(self.spent_units),
            self.highest_plan_round_id,
            trials["cost"].copy(),
            trials["score"].copy(),
            trials["flags"].copy(),
        )
