"""The part of a site's durable state that concerns its rounds in flight. No I/O."""

from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from blindtune.protocol.messages import MAX_OPEN_EVALUATIONS, NO_IDS
from blindtune.protocol.trial_table import find_sorted
from blindtune.schema.arrays import IntArray
from blindtune.site.ledger import entries

# Bounds the memory for a round that a coordinator never ends. The site then stays out of it.
_MAX_LATER_CONTRIBUTIONS = MAX_OPEN_EVALUATIONS


class OpenRounds:
    """By round id, the secrets and the plan of each round that has not ended.

    Attributes:
        skipped: For a round whose plan the site missed, the evaluations to which it has
            contributed in rounds with higher ids. Its scope must have none of them.
    """

    def __init__(self) -> None:
        self.secrets: dict[int, bytes] = {}
        self.planned: dict[int, entries.PlannedRound] = {}
        self.skipped: dict[int, IntArray] = {}

    def apply_entry(self, entry: entries.LedgerEntry) -> None:
        """Fold one entry into the state."""
        match entry:
            case entries.RoundSecretsStored():
                self.secrets[entry.round_id] = entry.secrets
            # Entries of format 1 lack `evaluation_ids`, and their rounds have no stored secrets.
            case entries.PlanAccepted() if len(entry.evaluation_ids):
                self.skipped |= dict.fromkeys(entry.skipped_round_ids, NO_IDS)
                self.skipped.pop(entry.round_id, None)
                if entry.has_submitted:
                    self._supersede_earlier_rounds(entry)
                    self._record_later_contributions(entry)
                self.planned[entry.round_id] = entries.PlannedRound(
                    entry.plan_digest,
                    entry.evaluation_ids,
                    entry.has_submitted,
                    superseded_ids=entry.superseded_ids,
                )
            case entries.RoundConfirmed(round_id=round_id) if round_id in self.planned:
                self.planned[round_id] = replace(
                    self.planned[round_id], survivors=entry.survivors, scope=entry.scope
                )
            case entries.UpdateReceived():
                self._end_rounds(entry.update.ended_round_ids)
            case entries.RoundsEnded():
                self._end_rounds(entry.round_ids)
            case entries.Checkpoint():
                self.planned = dict(entry.planned_rounds)
                self.skipped = dict(entry.skipped_rounds)

    def _supersede_earlier_rounds(self, accepted: entries.PlanAccepted) -> None:
        """The site never confirms a scope with a lower round id that has a contribution of it."""
        contributed_ids = accepted.cohort_evaluation_ids
        for round_id, earlier in self.planned.items():
            if round_id < accepted.round_id and earlier.survivors is None:
                ids = contributed_ids[find_sorted(earlier.evaluation_ids, contributed_ids) >= 0]
                if len(ids):
                    ids = np.union1d(earlier.superseded_ids, ids)
                    self.planned[round_id] = replace(earlier, superseded_ids=ids)

    def _record_later_contributions(self, accepted: entries.PlanAccepted) -> None:
        """A site submits in the order of round ids, so each skipped round is an earlier one."""
        for round_id, contributed_ids in list(self.skipped.items()):
            self.skipped[round_id] = np.append(contributed_ids, accepted.cohort_evaluation_ids)
            if len(self.skipped[round_id]) > _MAX_LATER_CONTRIBUTIONS:
                del self.skipped[round_id]

    def _end_rounds(self, round_ids: Iterable[int]) -> None:
        for round_id in round_ids:
            self.secrets.pop(round_id, None)
            self.planned.pop(round_id, None)
            self.skipped.pop(round_id, None)
