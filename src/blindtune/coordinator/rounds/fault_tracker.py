"""Decides, from the faults that rounds observe, which sites are faulty."""

from collections import Counter
from collections.abc import Iterable

import numpy as np

from blindtune.protocol.mask_syndromes import SitePair
from blindtune.protocol.roster import Roster
from blindtune.protocol.site_faults import SiteFault
from blindtune.schema.arrays import BoolArray

# An invalid submission costs only its sender's part in one round, and can be a transient fault.
_MAX_INVALID_SUBMISSION_COUNT = 2
# A pair's disputes count up to this number, from which they are taken to be persistent.
_PERSISTENT_DISPUTE_COUNT = 2


class FaultTracker:
    """Counts the faults of each site's current session.

    A *dispute* is a fault that either of two sites can have caused. An honest site has disputes
    only with faulty ones, so a site is faulty if it has more than max(c, 1) peers can account for.
    """

    def __init__(self, roster: Roster) -> None:
        self._minimum_cohort_size = roster.minimum_cohort_size
        self._max_dispute_count = _PERSISTENT_DISPUTE_COUNT * max(roster.colluder_count, 1)
        self._invalid_counts: Counter[int] = Counter()
        self._dispute_counts: Counter[SitePair] = Counter()
        self._mask_dispute_counts: Counter[SitePair] = Counter()
        self._faults: dict[int, SiteFault] = {}

    def record_fault(self, site_index: int, fault: SiteFault) -> None:
        """Record a fault that only this site can have caused."""
        if fault is SiteFault.INVALID_SUBMISSIONS:
            self._invalid_counts[site_index] += 1
            if self._invalid_counts[site_index] <= _MAX_INVALID_SUBMISSION_COUNT:
                return
        self._faults.setdefault(site_index, fault)

    def record_disputes(self, pairs: Iterable[SitePair], is_about_masks: bool) -> None:
        """Record pairs of sites that disagree on their pair mask, or else on a share."""
        disputes = {(min(pair), max(pair)) for pair in pairs}
        self._dispute_counts.update(disputes)
        if is_about_masks:
            self._mask_dispute_counts.update(disputes)
        while self._dispute_counts:
            site_index, dispute_count = Counter(
                index
                for pair, count in self._dispute_counts.items()
                for index in pair * min(count, _PERSISTENT_DISPUTE_COUNT)
            ).most_common(1)[0]
            if dispute_count <= self._max_dispute_count:
                break
            self.forget_sites({site_index})
            self.record_fault(site_index, SiteFault.DISPUTES)

    def collect_faults(self) -> dict[int, SiteFault]:
        """Return, by site index, the sites that were found faulty since the last call."""
        faults, self._faults = self._faults, {}
        return faults

    def forget_sites(self, site_indices: set[int]) -> None:
        """Discard the counts and disputes of sessions that have ended or are excluded."""
        for site_index in site_indices:
            del self._invalid_counts[site_index]
            self._faults.pop(site_index, None)
        for pair in [pair for pair in self._dispute_counts if not site_indices.isdisjoint(pair)]:
            del self._dispute_counts[pair], self._mask_dispute_counts[pair]

    def list_persistent_disputes(self) -> list[SitePair]:
        """Return the pairs of sites whose pair mask differs persistently."""
        counts = self._mask_dispute_counts
        return [pair for pair, count in counts.items() if count >= _PERSISTENT_DISPUTE_COUNT]

    def separate_disputants(self, candidates: BoolArray, round_id: int) -> BoolArray:
        """Omit one of each two `candidates` whose pair mask differs persistently.

        The two take turns, as far as that leaves K sites.
        """
        for turn in (round_id, round_id + 1):
            participants = np.copy(candidates)
            for pair in self.list_persistent_disputes():
                if participants[list(pair)].all():
                    participants[pair[turn % 2]] = False
            if participants.sum() >= self._minimum_cohort_size:
                break
        return participants
