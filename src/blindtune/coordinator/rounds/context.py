"""What all rounds of a term share."""

from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.rounds.fault_tracker import FaultTracker
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.mask_syndromes import SitePair
from blindtune.protocol.round_submissions import RoundSubmissions
from blindtune.protocol.round_unmasking import RoundUnmasking
from blindtune.protocol.share_holder import compute_round_threshold
from blindtune.protocol.site_faults import SiteFault
from blindtune.schema.arrays import BoolArray

_MAX_DROPOUT_RATE = 0.2
_OUTLIER_MARGIN = 0.02
# The dropout rate is an average over this many requests, and over at least this many rounds.
_DROPOUT_WINDOW_REQUESTS, _DROPOUT_WINDOW_ROUNDS = 5000, 10
# Under any steady conditions, at most one phase in 33 has more late sites than the last 32.
_LATE_HOLDER_WINDOW = 32


class RoundCollectors(NamedTuple):
    """The constructors of a round's cryptographic parts, which the virtual-time model replaces."""

    create_submissions: Callable[..., RoundSubmissions]
    create_unmasking: Callable[..., RoundUnmasking]


SECURE_COLLECTORS = RoundCollectors(RoundSubmissions, RoundUnmasking)


@dataclass
class RoundContext:
    """The leader's state, its sites and its outbox.

    Attributes:
        is_stalled: A preparation timed out without K sites, and none has succeeded since.
        has_overdue_plans: Plans have waited too long, so no preparation waits for slow sites.
        expedited_round_ids: The preparations that await not even a needed site, if it is slow.
        dropout_rate: The recent fraction of cohort members that did not submit.
        late_holders: By recent phase of a preparation, the invited sites that were late.
    """

    state: CampaignState
    sites: SiteDirectory
    outbox: Outbox
    faults: FaultTracker
    collectors: RoundCollectors = SECURE_COLLECTORS
    is_stalled: bool = False
    has_overdue_plans: bool = False
    expedited_round_ids: Sequence[int] = ()
    dropout_rate: float = 0.01
    late_holders: deque[BoolArray] = field(
        default_factory=lambda: deque(maxlen=_LATE_HOLDER_WINDOW)
    )

    @property
    def threshold(self) -> int:
        """K: the number of sites that each phase needs."""
        return self.state.roster.minimum_cohort_size

    def select_share_threshold(self, invited: BoolArray) -> int:
        """Return t for the holders that a new round can expect."""
        late_count = max(((invited & late).sum() for late in self.late_holders), default=0)
        return compute_round_threshold(self.state.roster, int(invited.sum() - late_count))

    def record_faults(self, round_id: int, site_indices: Iterable[int], fault: SiteFault) -> None:
        """Count a round's faults against the sessions that are still in use."""
        for site_index in set(site_indices) - self._find_former_sessions(round_id):
            self.faults.record_fault(site_index, fault)

    def record_disputes(
        self, round_id: int, pairs: Iterable[SitePair], is_about_masks: bool
    ) -> None:
        """Count a round's disputes between sessions that are both still in use."""
        is_current = self._find_former_sessions(round_id).isdisjoint
        if disputes := list(filter(is_current, pairs)):
            self.faults.record_disputes(disputes, is_about_masks)

    def _find_former_sessions(self, round_id: int) -> set[int]:
        return {*self.state.rounds[round_id].restarted_indices, *self.state.site_faults}

    def record_dropouts(self, dropout_count: int, member_count: int) -> None:
        """Learn from one round. Links that fail together say little about independent dropouts."""
        limit = _OUTLIER_MARGIN + 2 * self.dropout_rate + 1 / member_count
        sample = min(dropout_count / member_count, limit, _MAX_DROPOUT_RATE)
        weight = min(member_count / _DROPOUT_WINDOW_REQUESTS, 1 / _DROPOUT_WINDOW_ROUNDS)
        self.dropout_rate += weight * (sample - self.dropout_rate)
