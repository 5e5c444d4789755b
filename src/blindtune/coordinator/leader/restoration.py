"""What a leader does about entries that a restore has lost.

See journal/bugs/log/repeated-releases.md.

They can have released or pruned any trial of the backup, and have used any later trial number. So
those trials end, and new ones get numbers from a range that no earlier roster version had.
"""

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.leader.roster_adoption import abandon_evaluations
from blindtune.coordinator.scheduling.leases import Leases
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.state.tables import EvaluationTable
from blindtune.coordinator.studies.decisions import Pruner
from blindtune.protocol.messages import Hello
from blindtune.protocol.messages.handshake import compute_name_checksum
from blindtune.protocol.records import LogRestored
from blindtune.protocol.trial_table import compute_number_offset, convert_evaluation_ids
from blindtune.schema.arrays import BoolArray


def shows_unrecorded_restore(state: CampaignState, hello: Hello) -> bool:
    """Return whether a site has seen a lost entry that no `LogRestored` accounts for."""
    if not (version := _find_lost_version(state, hello)):
        return False
    studies = [state.studies[index] for index in state.exempt_study_indices]
    concerns_exempt_study = len(_list_exempt_studies(studies, version, hello)) < len(studies)
    return version >= state.restored_version or concerns_exempt_study


def create_restore_record(state: CampaignState, hello: Hello) -> LogRestored:
    """Return the record for a `hello` that shows an unrecorded restore."""
    indices = np.union1d(state.evaluations.study_indices, state.waiting.study_indices)
    if (version := _find_lost_version(state, hello)) < state.restored_version:
        indices = np.intersect1d(indices, np.array(state.exempt_study_indices, np.int64))
    studies = _list_exempt_studies([state.studies[i] for i in indices.tolist()], version, hello)
    return LogRestored(has_new_roster=True, exempt_study_indices=[item.index for item in studies])


def _find_lost_version(state: CampaignState, hello: Hello) -> int:
    """Return the latest earlier roster version of which the site has seen a lost entry, or 0.

    A report is false if the replicas have verified their disks at each start under that version.
    """
    version = hello.lost_roster_version
    if hello.ledger_roster_version < state.roster.version and shows_lost_entry(state, hello):
        version = hello.ledger_roster_version
    is_logged = version in dict(state.roster_indices)
    is_possible = version <= state.last_suspected_version or not is_logged
    return version if version < state.roster.version and is_possible else 0


def _list_exempt_studies(studies: list[Study], lost_version: int, hello: Hello) -> list[Study]:
    """A study from after `lost_version` can repeat a trial only under a lost name."""
    checksums = set(hello.study_name_checksums.tolist())
    return [
        study
        for study in studies
        if study.progress.created_roster_version > lost_version
        and compute_name_checksum(study.spec.name) not in checksums
    ]


def shows_lost_entry(state: CampaignState, hello: Hello) -> bool:
    """Return whether the site has seen an entry that the log lacks."""
    locked_ids = convert_evaluation_ids(hello.locked_ids, state.roster.version)
    locked_rows = state.evaluations.find_open_rows(locked_ids)
    if len(locked_rows) and hello.ledger_roster_version == state.roster.version:
        locked_rows = locked_rows[~state.select_committed()[locked_rows]]
    # Before format 3, every roster version gave the same id offsets to other trials.
    lacks_commit = hello.has_trial_numbers and len(locked_rows) > 0
    return lacks_commit or hello.entry_hash != state.get_entry_hash(hello.log_index)


def _select_restored(state: CampaignState, table: EvaluationTable) -> BoolArray:
    is_restored = table.number_offset < compute_number_offset(state.restored_version)
    if state.exempt_study_indices:
        is_restored &= ~np.isin(table.study_indices, state.exempt_study_indices)
    return np.asarray(is_restored | state.awaits_new_roster)


def abandon_restored_evaluations(state: CampaignState, outbox: Outbox, now: float) -> None:
    """Abandon the open evaluations of the trials that started before the latest restore."""
    abandon_evaluations(state, outbox, _select_restored(state, state.evaluations), now)


def resume_lease_wait(state: CampaignState, leases: Leases) -> None:
    """Every grant after a release follows its announcement, so a failover adds no wait.

    Lost entries can have promoted a waiting trial, so the wait runs from the restore or the roster
    that followed them. While a rollback is suspected, it runs from the start of the term.
    """
    release_times = state.waiting.opened_time.clip(state.adoption_time)
    release_times[:] = np.inf if state.suspected_rosters else release_times
    times = np.where(_select_restored(state, state.waiting), state.restore_time, release_times)
    np.minimum(leases.announced_time, times, out=leases.announced_time)


def prune_restored_trials(pruner: Pruner, now: float) -> bool:
    """Prune the waiting trials from before the latest restore. Return whether none is left."""
    state = pruner.state
    if len(ids := state.waiting.evaluation_ids[_select_restored(state, state.waiting)]):
        pruner.try_prunes(ids, now)
    return not _select_restored(state, state.waiting).any()
