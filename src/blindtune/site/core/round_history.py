"""What one session remembers of its latest rounds, also after they have ended. No I/O."""

import numpy as np

from blindtune.protocol.messages import NO_IDS
from blindtune.schema.arrays import IntArray

# The leader's pool has at most 48 rounds, and a late plan follows its round's plan within seconds.
MAX_REMEMBERED_ROUNDS = 128


class RoundHistory:
    """The rules for a late plan need every round with a higher id, so the lowest is evicted.

    An earlier session's rounds are unknown. `highest_plan_round_id` from the ledger bounds them.
    """

    def __init__(self, highest_plan_round_id: int) -> None:
        self.highest_round_id = self._evicted_round_id = highest_plan_round_id
        self._contributed_ids: dict[int, IntArray] = {}

    def covers_round(self, round_id: int) -> bool:
        """Return whether the history has every round of the site with this or a higher id."""
        return round_id > self._evicted_round_id

    def has_opened(self, round_id: int) -> bool:
        return round_id in self._contributed_ids

    def record_opening(self, round_id: int) -> None:
        self.highest_round_id = max(self.highest_round_id, round_id)
        self._contributed_ids[round_id] = NO_IDS
        if len(self._contributed_ids) > MAX_REMEMBERED_ROUNDS:
            self._evicted_round_id = min(self._contributed_ids)
            del self._contributed_ids[self._evicted_round_id]

    def record_contribution(self, round_id: int, evaluation_ids: IntArray) -> None:
        if self.covers_round(round_id):
            self._contributed_ids[round_id] = evaluation_ids

    def list_later_contributions(self, round_id: int) -> IntArray:
        """Return the evaluations that have this site's score in a round with a higher id."""
        parts = [ids for later_id, ids in self._contributed_ids.items() if later_id > round_id]
        return np.concatenate([NO_IDS, *parts])
