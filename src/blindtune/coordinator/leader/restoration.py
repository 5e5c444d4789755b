"""What a leader does about entries that a restore has lost. See journal/bug-repeated-releases.md.

They can have released or pruned any trial of the backup, and have used any later trial number. So
those trials end, and new ones get numbers from a range that no earlier roster version had.
"""

from collections.abc import Iterable

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.leader.roster_adoption import abandon_evaluations
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.studies.decisions import prune_trials
from blindtune.protocol.messages import Hello
from blindtune.protocol.trial_table import convert_evaluation_ids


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


def end_restored_trials(state: CampaignState, outbox: Outbox, now: float) -> None:
    """End the trials that started before the latest restore."""
    is_pruned, is_abandoned = (
        (table.number_offset < state.number_offset) | state.awaits_new_roster
        for table in (state.waiting, state.evaluations)
    )
    prune_trials(outbox, state.waiting.evaluation_ids[is_pruned], now)
    abandon_evaluations(state, outbox, is_abandoned, now)
