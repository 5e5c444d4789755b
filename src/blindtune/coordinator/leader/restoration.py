"""What a leader does about entries that a restore has lost. See journal/bug-repeated-releases.md.

They can have released or pruned any trial of the backup, and have used any later trial number. So
those trials end, and new ones get numbers from a range that no earlier roster version had.
"""

from collections.abc import Iterable

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.leader.roster_adoption import abandon_evaluations
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.tables import EvaluationTable
from blindtune.coordinator.studies.decisions import Pruner
from blindtune.protocol.messages import Hello
from blindtune.protocol.trial_table import convert_evaluation_ids
from blindtune.schema.arrays import BoolArray


def shows_unrecorded_restore(state: CampaignState, hellos: Iterable[Hello]) -> bool:
    """Return whether a site has seen a lost entry that no `LogRestored` accounts for."""
    return any(
        state.restored_version <= hello.ledger_roster_version < state.roster.version
        and _shows_lost_entry(state, hello)
        for hello in hellos
    )


def _shows_lost_entry(state: CampaignState, hello: Hello) -> bool:
    locked_ids = convert_evaluation_ids(hello.locked_ids, state.roster.version)
    # Before format 3, every roster version gave the same id offsets to other trials.
    lacks_commit = hello.has_trial_numbers and len(state.evaluations.find_open_rows(locked_ids)) > 0
    return lacks_commit or hello.entry_hash != state.get_entry_hash(hello.log_index)


class RollbackDetector:
    """Counts the sites that have seen entries of the roster in force that the log lacks."""

    def __init__(self, state: CampaignState, sites: SiteDirectory) -> None:
        self._state, self._sites = state, sites
        self._reporting_indices: set[int] = set()

    def detect_rollback(self) -> bool:
        """Read the pending handshakes. Neither one faulty site nor the colluders are enough."""
        state, sites = self._state, self._sites
        for index, hello in list(sites.pending_hellos.items()):
            is_same_roster = hello.ledger_roster_version == state.roster.version
            if is_same_roster and hello.entry_hash != state.get_entry_hash(hello.log_index):
                self._reporting_indices.add(index)
                if hello.log_index > state.log_index:  # The site has already refused `Lead`.
                    sites.set_connected(index, False)
        return len(self._reporting_indices) > max(state.roster.colluder_count, 1)


def _select_restored(state: CampaignState, table: EvaluationTable) -> BoolArray:
    return np.asarray((table.number_offset < state.number_offset) | state.awaits_new_roster)


def abandon_restored_evaluations(state: CampaignState, outbox: Outbox, now: float) -> None:
    """Abandon the open evaluations of the trials that started before the latest restore."""
    abandon_evaluations(state, outbox, _select_restored(state, state.evaluations), now)


def prune_restored_trials(pruner: Pruner, now: float) -> bool:
    """Prune the waiting trials from before the latest restore. Return whether none is left."""
    state = pruner.state
    if len(ids := state.waiting.evaluation_ids[_select_restored(state, state.waiting)]):
        pruner.try_prunes(ids, now)
    return not _select_restored(state, state.waiting).any()
