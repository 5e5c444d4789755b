"""The part of a site's durable state that concerns its rounds in flight. No I/O."""

from collections.abc import Iterable

from msgspec.structs import replace

from blindtune.protocol.trial_table import find_sorted
from blindtune.site.ledger import entries


class OpenRounds:
    """By round id, the secrets and the plan of each round that has not ended."""

    def __init__(self) -> None:
        self.secrets: dict[int, bytes] = {}
        self.planned: dict[int, entries.PlannedRound] = {}

    def apply_entry(self, entry: entries.LedgerEntry) -> None:
        """Fold one entry into the state."""
        match entry:
            case entries.RoundSecretsStored():
                self.secrets[entry.round_id] = entry.secrets
            # Entries of format 1 lack `evaluation_ids`, and their rounds have no stored secrets.
            case entries.PlanAccepted() if len(entry.evaluation_ids):
                if entry.has_submitted:
                    self._supersede_earlier_rounds(entry)
                self.planned[entry.round_id] = entries.PlannedRound(
                    entry.plan_digest, entry.evaluation_ids, entry.has_submitted
                )
            case entries.RoundConfirmed(round_id=round_id) if round_id in self.planned:
                self.planned[round_id] = replace(self.planned[round_id], survivors=entry.survivors)
            case entries.UpdateReceived():
                self._end_rounds(entry.update.ended_round_ids)
            case entries.RoundsEnded():
                self._end_rounds(entry.round_ids)
            case entries.Checkpoint():
                self.planned = dict(entry.planned_rounds)

    def _supersede_earlier_rounds(self, accepted: entries.PlanAccepted) -> None:
        """The site never confirms a round with a lower id that has one of its contributions."""
        for round_id, earlier in self.planned.items():
            if (
                round_id < accepted.round_id
                and earlier.survivors is None
                and (find_sorted(earlier.evaluation_ids, accepted.cohort_evaluation_ids) >= 0).any()
            ):
                self.planned[round_id] = replace(earlier, is_superseded=True)

    def _end_rounds(self, round_ids: Iterable[int]) -> None:
        for round_id in round_ids:
            self.secrets.pop(round_id, None)
            self.planned.pop(round_id, None)
