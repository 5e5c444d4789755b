"""Builds the `Update` and `Sync` messages that keep the sites' ledgers level with the log."""

from collections.abc import Sequence

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import records
from blindtune.protocol.bitmaps import select_rows_with_member
from blindtune.protocol.messages import NO_IDS, Hello, Sync, Update
from blindtune.protocol.trial_table import get_trial_ids
from blindtune.schema.arrays import IntArray, UInt8Array
from blindtune.schema.study import Outcome

_NO_OUTCOMES: UInt8Array = np.zeros(0, np.uint8)
_MAX_SYNC_PREFIX_COUNT = 256


def _find_rows_from(state: CampaignState, trial_limit: int) -> IntArray:
    first_row = get_trial_ids(state.trials.evaluation_ids).searchsorted(trial_limit)
    return np.arange(first_row, len(state.trials))


def _build_update(
    state: CampaignState,
    study_count: int,
    old_trial_rows: IntArray,
    new_trial_rows: IntArray,
    closed: tuple[IntArray, UInt8Array] = (NO_IDS, _NO_OUTCOMES),
    ended_round_ids: Sequence[int] = (),
    hash_prefixes: bytes = b"",
) -> Update:
    trials = state.trials
    return Update(
        position=state.get_position(),
        trial_limit=trials.trial_limit,
        studies=state.catalog.terms[study_count:],
        closed_ids=closed[0],
        outcomes=closed[1],
        opened_ids=trials.evaluation_ids[np.concatenate([old_trial_rows, new_trial_rows])],
        study_indices=trials.study_indices[new_trial_rows],
        codes=trials.concatenate_codes(new_trial_rows, state.catalog.setting_counts),
        ended_round_ids=list(ended_round_ids),
        hash_prefixes=hash_prefixes,
    )


def build_update(
    state: CampaignState, events: Sequence[records.LogEvent], announced_index: int
) -> Update | None:
    """Return one update for `events`, the latest in the log, or None if sites need none.

    `announced_index` is the position of the previous update.
    """
    closed_ids, outcomes = [NO_IDS], [_NO_OUTCOMES]
    ended_round_ids: list[int] = []
    study_count, trial_limit = len(state.studies), state.trials.trial_limit
    for event in events:
        match event:
            case records.RoundReleased():
                closed_ids.append(event.evaluation_ids)
                outcomes.append(event.outcomes)
                ended_round_ids.append(event.round_id)
            case records.EvaluationsClosed():
                closed_ids.append(event.evaluation_ids)
                outcomes.append(np.full(len(event.evaluation_ids), event.outcome, np.uint8))
            case records.RoundsAborted():
                ended_round_ids += event.round_ids
            case records.StudyCreated():
                study_count -= 1
            case records.TrialsStarted():
                trial_limit = min(trial_limit, event.first_trial_id)
    is_unchanged = (study_count, trial_limit) == (len(state.studies), state.trials.trial_limit)
    if is_unchanged and len(closed_ids) == 1 and not ended_round_ids:
        return None
    closed = np.concatenate(closed_ids), np.concatenate(outcomes)
    promoted_ids = np.sort(closed[0][closed[1] == Outcome.PROMOTED.value]) + 1
    return _build_update(
        state,
        study_count,
        state.trials.find_open_rows(promoted_ids),
        _find_rows_from(state, trial_limit),
        closed,
        ended_round_ids,
        state.get_hash_prefixes(announced_index),
    )


def build_sync(state: CampaignState, site_index: int, hello: Hello) -> Sync:
    """Return the open evaluations, and the charges and locks that the site's ledger may lack."""
    trials, history = state.trials, state.history
    new_trial_rows = _find_rows_from(state, hello.trial_limit)
    old_trial_rows = np.arange(len(trials) - len(new_trial_rows))
    # After a restore from a backup, the ledger's index can refer to entries that this log lacks.
    newer_rosters = [
        index for version, index in state.roster_indices if version > hello.ledger_roster_version
    ]
    known_index = min([hello.log_index, *newer_rosters])
    # History is in the order of closing, and an evaluation closes after its last plan.
    first_row = history["closed_index"].searchsorted(known_index)
    closed_rows = first_row + np.flatnonzero(
        (history["plan_index"][first_row:] > known_index)
        & select_rows_with_member(history["charged"][first_row:], site_index)
    )
    open_rows = np.flatnonzero(
        (trials["plan_index"] > known_index)
        & select_rows_with_member(trials["charged"], site_index)
    )
    committed_ids = [round_id for round_id, logged in state.rounds.items() if logged.commit]
    prefixes = state.get_hash_prefixes(max(known_index, state.log_index - _MAX_SYNC_PREFIX_COUNT))
    return Sync(
        update=_build_update(
            state, hello.study_count, old_trial_rows, new_trial_rows, hash_prefixes=prefixes
        ),
        site_entry_hash=state.get_entry_hash(hello.log_index),
        charged_ids=np.concatenate(
            [history["evaluation_id"][closed_rows], trials.evaluation_ids[open_rows]]
        ),
        charged_study_indices=np.concatenate(
            [history["study_index"][closed_rows], trials.study_indices[open_rows]]
        ),
        locked_ids=trials.evaluation_ids[np.isin(trials["round_id"], committed_ids)],
        active_round_ids=list(state.rounds),
    )
