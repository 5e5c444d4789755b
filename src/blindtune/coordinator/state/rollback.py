"""Which sites could have confirmed a release that a rollback of the log has lost."""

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

    def select_unchecked(self, is_checked: BoolArray) -> BoolArray:
        """Return, by site index, its active sites that `is_checked` lacks."""
        is_active = decode_bitmap(self.active_sites, self.site_count)
        return np.asarray(is_active & ~is_checked[: self.site_count])


def count_required_sites(rosters: list[SuspectedRoster], is_checked: BoolArray) -> int:
    """Return how many more sites must be checked, so that no K unchecked ones remain."""
    counts = (
        int(roster.select_unchecked(is_checked).sum()) - roster.minimum_cohort_size + 1
        for roster in rosters
    )
    return max([0, *counts])
