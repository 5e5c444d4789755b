"""Which trials continue under a new roster version.

See journal/decisions/trials-across-rosters.md.
"""

import math

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import records
from blindtune.protocol.roster import Roster, encode_signed_fields
from blindtune.schema.arrays import BoolArray
from blindtune.schema.study import Outcome

# Once K sites run the new roster, all studies wait at most this long for further share holders.
_REVEAL_TIMEOUT_SECONDS = 10.0


class RosterAdoption:
    """A roster that comes into force once the committed rounds of the logged one have ended.

    A coordinator may already be able to compute the totals of such a round, so its evaluations
    can never be planned again (P1). Sites finish it under either roster.

    Attributes:
        former_roster: That of `Lead`.
    """

    def __init__(self, state: CampaignState, outbox: Outbox, roster: Roster) -> None:
        self._state, self._outbox, self._roster = state, outbox, roster
        self.former_roster = encode_signed_fields(state.adopted_roster or roster)
        self._has_left = ~roster.active_mask
        self._has_new_roster, self._needs_plans = np.zeros((2, roster.site_count), np.bool_)
        self._quorum_time = math.inf
        self._unmasked_round_ids: set[int] = set()

    def record_new_roster(self, site_index: int, held_round_ids: list[int]) -> None:
        """Record that a site runs the new roster, and has the shares of these former rounds."""
        has_shares = not self._state.rounds.keys().isdisjoint(held_round_ids)
        self._has_new_roster[site_index], self._needs_plans[site_index] = True, has_shares
        self._has_left[site_index] = not has_shares

    def shift_times(self, seconds: float) -> None:
        """Follow a jump of the log's time, in which no share holder could answer."""
        self._quorum_time += seconds

    def collect_share_holders(self) -> BoolArray:
        """Return the sites that have reported shares since the last call."""
        sites, self._needs_plans = self._needs_plans, np.zeros_like(self._needs_plans)
        return np.asarray(sites[: self._state.roster.site_count])

    def select_overdue(self, now: float) -> BoolArray:
        """Committed evaluations keep their deadlines. The others will be offered again."""
        return self._state.select_committed() & (self._state.evaluations.deadline_time <= now)

    def try_adoption(self, now: float) -> bool:
        """Log the roster, unless a committed round may still finish. Return whether it did."""
        state, outbox = self._state, self._outbox
        self._unmasked_round_ids |= {removal.round_id for removal in outbox.effects.mask_removals}
        if (is_committed := state.select_committed()).any() and self._may_finish_rounds(now):
            # No site has confirmed the log yet, and its lost entries may have released these (P1).
            if ids := [key for key, item in state.rounds.items() if item.plan and not item.commit]:
                outbox.log_event(records.RoundsAborted(ids), now)
            return False
        abandon_evaluations(state, outbox, is_committed, now)
        if state.rounds:
            outbox.log_event(records.RoundsAborted(list(state.rounds)), now)
        outbox.log_event(records.RosterAdopted(self._roster), now)
        return True

    def _may_finish_rounds(self, now: float) -> bool:
        if self._unmasked_round_ids & self._state.rounds.keys():
            return True
        roster = self._state.roster
        site_count = int((roster.active_mask & ~self._has_left[: roster.site_count]).sum())
        if self._has_new_roster.sum() >= self._roster.minimum_cohort_size:
            self._quorum_time = min(self._quorum_time, now)
        has_time = now < self._quorum_time + _REVEAL_TIMEOUT_SECONDS
        return has_time and site_count >= roster.minimum_cohort_size


def abandon_evaluations(
    state: CampaignState, outbox: Outbox, is_abandoned: BoolArray, now: float
) -> None:
    if len(ids := state.evaluations.evaluation_ids[is_abandoned]):
        outbox.log_event(records.EvaluationsClosed(ids, Outcome.ABANDONED), now)
