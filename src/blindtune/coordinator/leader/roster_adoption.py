"""Which trials continue under a new roster version. See journal/trials-across-rosters.md."""

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import records
from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import BoolArray
from blindtune.schema.study import Outcome

# Sites reconnect within 3 s, and reveal their shares within three round trips.
_REVEAL_TIMEOUT_SECONDS = 10.0


class RosterAdoption:
    """A roster that comes into force once the committed rounds of the logged one have ended.

    A coordinator may already be able to compute the totals of such a round, so its evaluations
    can never be planned again (P1). Only sites that still run the logged roster can finish it.
    """

    def __init__(self, state: CampaignState, outbox: Outbox, roster: Roster, now: float) -> None:
        self._state, self._outbox, self._roster, self._start_time = state, outbox, roster, now
        self._has_left = ~roster.active_mask
        self._unmasked_round_ids: set[int] = set()

    def record_handshake(self, site_index: int, is_accepted: bool) -> None:
        """A site that runs another roster disconnects instead of answering `Lead`."""
        self._has_left[site_index] = not is_accepted

    def abandon_overdue_evaluations(self, now: float) -> None:
        """Committed evaluations keep their deadlines. The others will be offered again."""
        is_overdue = self._state.select_committed() & (self._state.evaluations.deadline_time <= now)
        abandon_evaluations(self._state, self._outbox, is_overdue, now)

    def try_adoption(self, now: float) -> bool:
        """Log the roster, unless a committed round may still finish. Return whether it did."""
        state, outbox = self._state, self._outbox
        self._unmasked_round_ids |= {removal.round_id for removal in outbox.effects.mask_removals}
        if (is_committed := state.select_committed()).any() and self._may_finish_rounds(now):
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
        has_time = now < self._start_time + _REVEAL_TIMEOUT_SECONDS
        return has_time and site_count >= roster.minimum_cohort_size


def abandon_evaluations(
    state: CampaignState, outbox: Outbox, is_abandoned: BoolArray, now: float
) -> None:
    if len(ids := state.evaluations.evaluation_ids[is_abandoned]):
        outbox.log_event(records.EvaluationsClosed(ids, Outcome.ABANDONED), now)
