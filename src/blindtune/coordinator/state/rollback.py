"""Which sites could have confirmed a release that a rollback of the log has lost."""

from itertools import compress

import msgspec
import numpy as np

from blindtune.protocol.bitmaps import decode_bitmap, encode_bitmap
from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import BoolArray


class SuspectedRoster(msgspec.Struct, frozen=True, array_like=True):
    """A roster that has been in force since a `RollbackSuspected`, so lost entries can use it."""

    site_count: int
    active_sites: bytes
    minimum_cohort_size: int

    @classmethod
    def from_roster(cls, roster: Roster) -> "SuspectedRoster":
        return cls(roster.site_count, encode_bitmap(roster.active_mask), roster.minimum_cohort_size)

    @classmethod
    def from_skipped_versions(cls, earlier: Roster, later: Roster) -> "SuspectedRoster":
        """Stand for the versions between two rosters, which only lost entries can have."""
        is_active, names = np.zeros(later.site_count, np.bool_), set()
        for index, site in enumerate(later.sites):
            is_old = index < earlier.site_count
            was_revoked = is_old and earlier.sites[index].revoked
            may_have_served = (is_old and earlier.active_mask[index]) or later.active_mask[index]
            # The entries of one name share a ledger, so only the first counts.
            if (may_have_served or (site.revoked and not was_revoked)) and site.name not in names:
                is_active[index] = True
                names.add(site.name)
        size = min(earlier.minimum_cohort_size, later.minimum_cohort_size)
        return cls(later.site_count, encode_bitmap(is_active), size)

    def select_unchecked(self, is_checked: BoolArray) -> BoolArray:
        """Return, by site index, its active sites that `is_checked` lacks."""
        is_active = decode_bitmap(self.active_sites, self.site_count)
        return np.asarray(is_active & ~is_checked[: self.site_count])


def select_site_entries(roster: Roster, sites: BoolArray) -> BoolArray:
    """Return `sites`, and their entries with replaced keys. A site keeps its ledger across keys."""
    names = {site.name for site in compress(roster.sites, sites)}
    return np.array([site.name in names for site in roster.sites])


def count_required_sites(rosters: list[SuspectedRoster], is_checked: BoolArray) -> int:
    """Return how many more sites must be checked, so that no K unchecked ones remain."""
    counts = (
        int(roster.select_unchecked(is_checked).sum()) - roster.minimum_cohort_size + 1
        for roster in rosters
    )
    return max([0, *counts])
