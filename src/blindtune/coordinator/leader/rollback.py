"""Compares the sites' ledgers with the log. See journal/decisions/old-disks.md.

K sites confirm each release, and lock its evaluation first. So if fewer than K sites remain
unchecked, and no checked one has seen a lost entry, the log lacks no release (P1).
"""

import numpy as np

from blindtune.coordinator.leader.restoration import shows_lost_entry
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.rollback import count_required_sites, select_site_entries


class RollbackDetector:
    """Counts the sites that have seen entries of the roster in force that the log lacks."""

    def __init__(self, state: CampaignState, sites: SiteDirectory) -> None:
        self._state, self._sites = state, sites
        self._reported_log_indices: dict[int, int] = {}
        masks = np.zeros((3, state.roster.site_count), np.bool_)
        self._has_answered, self._is_checked, self._has_ledger = masks

    def detect_rollback(self) -> bool:
        """Read the pending handshakes, and return whether they show a rollback.

        Without a suspicion of the replicas, neither one faulty site nor the colluders are enough.
        """
        state, sites, reports = self._state, self._sites, self._reported_log_indices
        for index, hello in list(sites.pending_hellos.items()):
            self._has_answered[index] = True
            has_lost_ledger = hello.log_index == 0 and state.site_release_counts[index] > 0
            self._is_checked[index] |= not has_lost_ledger
            self._has_ledger[index] |= hello.log_index > 0
            if hello.ledger_roster_version != state.roster.version:
                continue
            if shows_lost_entry(state, hello):
                reports[index] = hello.log_index
                if hello.log_index > state.log_index:  # The site has already refused `Lead`.
                    sites.set_connected(index, False)
            # Another position retracts nothing: a witness can have lost its ledger since.
            elif reports.get(index) == hello.log_index:
                del reports[index]
        tolerated_count = 0 if state.suspected_rosters else max(state.roster.colluder_count, 1)
        return len(reports) > tolerated_count

    def has_checked_enough(self) -> bool:
        """Return whether no K sites can hide a lost release, or no site is left to ask."""
        roster, suspected_rosters = self._state.roster, self._state.suspected_rosters
        is_complete = self._has_answered[roster.active_mask].all()
        is_checked = self._is_checked | select_site_entries(roster, self._has_ledger)
        return bool(is_complete) or not count_required_sites(suspected_rosters, is_checked)
