"""The checks that a site applies to the coordinator's decisions and assignments (P3)."""

import msgspec
import numpy as np

from blindtune.protocol.bitmaps import count_bitmap_bytes
from blindtune.protocol.messages import MAX_OPEN_EVALUATIONS, StudyTerms, Sync, Update
from blindtune.protocol.profile_limits import validate_setting_values
from blindtune.protocol.roster import Roster
from blindtune.protocol.share_holder import RuleViolationError
from blindtune.protocol.trial_table import (
    IDS_PER_ROSTER_VERSION,
    compute_number_offset,
    find_sorted,
    get_rungs,
    get_stable_trial_ids,
    get_trial_ids,
    is_strictly_increasing,
)
from blindtune.schema.arrays import BoolArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.schema.space import MAX_SETTING_COUNT
from blindtune.schema.study import MAX_STUDY_COUNT, Outcome
from blindtune.site.ledger.state import LOCKED, LedgerState

# The request that creates a study has at most a quarter as many bytes.
_MAX_SEARCH_SPACE_VALUE_COUNT = 2**20


def convert_sync_to_update(sync: Sync, ledger: LedgerState) -> Update:
    """Return the difference between the coordinator's open evaluations and the ledger's.

    Raises `RuleViolationError` if one of them has another shared model.
    """
    rows = ledger.trials.find_rows(sync.update.opened_ids)
    models = dict(sync.update.models)
    if models or ledger.trials.models:
        waiting_ids = set(sync.update.waiting_ids.tolist())
        for key in sync.update.opened_ids[rows >= 0].tolist():
            if models.pop(key, None) != ledger.trials.models.get(key) and key not in waiting_ids:
                raise RuleViolationError("a synchronization changes an evaluation's model")
    closed_ids = np.delete(ledger.trials.evaluation_ids, rows[rows >= 0])
    return msgspec.structs.replace(
        sync.update,
        closed_ids=closed_ids,
        outcomes=np.full(len(closed_ids), Outcome.NOT_STARTED, np.uint8),
        opened_ids=sync.update.opened_ids[rows < 0],
        models=models,
    )


def find_continued_trials(update: Update, ledger: LedgerState) -> IntArray:
    """Return the stable ids of the trials that a checked update opens with their checkpoints."""
    trial_ids = get_stable_trial_ids(update.opened_ids)
    if update.position.roster_version == ledger.position.roster_version:
        return trial_ids
    return trial_ids[_find_former_rows(update, ledger) >= 0]


def _find_former_rows(update: Update, ledger: LedgerState) -> IntArray:
    """Return the ledger's row of each trial that a new roster version opens, or -1 if it is new.

    A trial continues only with its stable id, its number and its study's terms.
    """
    trials = ledger.trials
    trial_ids = get_stable_trial_ids(update.opened_ids)
    rows = find_sorted(get_stable_trial_ids(trials.evaluation_ids), trial_ids)
    is_continued = [
        row >= 0
        and ledger.catalog.terms[trials.study_indices[row]] == update.studies[index]
        and trials.trial_number[row] in (number, -1)
        for row, index, number in zip(rows, update.study_indices, update.trial_numbers, strict=True)
    ]
    return np.where(np.array(is_continued, np.bool_), rows, -1)


def check_update(update: Update, ledger: LedgerState, roster: Roster) -> list[StudyTerms]:
    """Raise `RuleViolationError` unless `update` only moves forward. Return all study terms."""
    is_same_roster = ledger.position.roster_version == roster.version
    if update.position.roster_version != roster.version:
        raise RuleViolationError("an update is for another roster version")
    if is_same_roster and update.position.index < ledger.position.index:
        raise RuleViolationError(
            f"an update has log index {update.position.index}, "
            f"behind index {ledger.position.index} that this site has seen"
        )
    is_same_index = is_same_roster and update.position.index == ledger.position.index
    if is_same_index and update.position != ledger.position:
        raise RuleViolationError(
            f"an update has another hash for log index {update.position.index}"
        )
    if not ledger.trials.trial_limit <= update.trial_limit:
        raise RuleViolationError("an update lowers the limit of trial ids")
    if update.trial_limit // IDS_PER_ROSTER_VERSION != roster.version:
        raise RuleViolationError("an update has trial ids of another roster version")
    studies = (ledger.catalog.terms if is_same_roster else []) + update.studies
    first_index = len(studies) - len(update.studies)
    if any(terms.index != index for index, terms in enumerate(update.studies, first_index)):
        raise RuleViolationError("an update redefines or skips a study")
    if len(studies) > MAX_STUDY_COUNT:
        raise RuleViolationError(f"there are more than {MAX_STUDY_COUNT} studies")
    check_search_spaces(update.studies)
    if len(update.closed_ids) != len(update.outcomes):
        raise RuleViolationError("an update has unequal numbers of closed ids and outcomes")
    if not is_strictly_increasing(np.sort(update.closed_ids)):
        raise RuleViolationError("an update closes an evaluation twice")
    closed_count = len(ledger.trials.find_open_rows(update.closed_ids))
    if not is_same_roster and closed_count != len(ledger.trials):
        raise RuleViolationError("an evaluation of an earlier roster version is still open")
    open_count = len(ledger.trials) - closed_count + len(update.opened_ids)
    if open_count > MAX_OPEN_EVALUATIONS:
        raise RuleViolationError(f"more than {MAX_OPEN_EVALUATIONS} evaluations are open")
    if len(update.opened_ids) or len(update.study_indices) or len(update.codes) or update.models:
        _check_opened_evaluations(update, ledger, studies)
    _check_trial_numbers(update, ledger, roster, open_count)
    _check_repeated_trials(update, ledger, studies)
    if any(len(item.sites) != count_bitmap_bytes(roster.site_count) for item in update.assignments):
        raise RuleViolationError("an assignment has an invalid bitmap")
    return studies


def check_search_spaces(studies: list[StudyTerms]) -> None:
    """Raise `RuleViolationError` for a search space that is too large or deep to hash and store."""
    for terms in studies:
        if len(terms.search_space) > MAX_SETTING_COUNT:
            raise RuleViolationError(f"a study has more than {MAX_SETTING_COUNT} settings")
        try:
            validate_setting_values([terms.search_space], _MAX_SEARCH_SPACE_VALUE_COUNT)
        except InputError as error:
            raise RuleViolationError(f"study {terms.name!r} is invalid: {error}") from error


def check_restored_charges(sync: Sync) -> None:
    """Raise `RuleViolationError` unless the charged evaluations are distinct and open."""
    ids = np.append(sync.charged_ids, np.fromiter(sync.paid_rho, np.int64))
    is_open = find_sorted(np.sort(sync.update.opened_ids), ids) >= 0
    if not is_strictly_increasing(sync.charged_ids) or not is_open.all():
        raise RuleViolationError("the restored charges have invalid ids")


def _check_trial_numbers(
    update: Update, ledger: LedgerState, roster: Roster, open_count: int
) -> None:
    valid_counts = open_count, len(update.study_indices) if ledger.has_trial_numbers else open_count
    if len(update.trial_numbers) not in valid_counts or (update.trial_numbers + 1 <= 0).any():
        raise RuleViolationError("an update has missing or negative trial_numbers")
    if update.trial_numbers.max(initial=0) >= compute_number_offset(roster.version + 1):
        raise RuleViolationError("an update has trial_numbers of a later roster version")


def _check_repeated_trials(update: Update, ledger: LedgerState, studies: list[StudyTerms]) -> None:
    """A study's name and a number identify a trial, whatever its id under each roster version.

    A contributor knows the number of a released trial, and a late confirmer may know only its id.
    So both must be new, unless a new roster continues an unfinished trial (P1, P3).
    """
    if not (count := min(len(update.study_indices), len(update.trial_numbers))):
        return
    ids, numbers = update.opened_ids[-count:], update.trial_numbers[-count:]
    limits, is_known = dict[str, int](), ledger.select_late_confirmed(ids, numbers)
    columns = update.study_indices.tolist(), numbers.tolist()
    for position, (study_index, number) in enumerate(zip(*columns, strict=True)):
        if number < limits.get(name := studies[study_index].name, 0):
            raise RuleViolationError(f"the trial numbers of study {name!r} do not increase")
        limits[name] = number + 1
        if number < ledger.number_limits.get(name, 0):
            is_known[position] = True
    if is_known.any() and update.position.roster_version != ledger.position.roster_version:
        is_known &= ~_select_unreleased(update, ledger)
    for position in np.flatnonzero(is_known)[:1].tolist():
        name = studies[update.study_indices[position]].name
        raise RuleViolationError(f"an update repeats trial {numbers[position]} of study {name!r}")


def _select_unreleased(update: Update, ledger: LedgerState) -> BoolArray:
    """Return which trials a new roster version continues at a rung without a commit."""
    rows, ids = _find_former_rows(update, ledger), update.opened_ids
    is_selected: BoolArray = rows >= 0
    rows, ids = rows[is_selected], ids[is_selected]
    first_rungs = get_rungs(ledger.trials.evaluation_ids[rows]) + ledger.select_flag(rows, LOCKED)
    is_selected[is_selected] = get_rungs(ids) + np.isin(ids, update.waiting_ids) >= first_rungs
    return is_selected


def _check_opened_evaluations(
    update: Update, ledger: LedgerState, studies: list[StudyTerms]
) -> None:
    trial_ids = get_trial_ids(update.opened_ids)
    first_trial_id = update.position.roster_version * IDS_PER_ROSTER_VERSION
    bounded_ids = np.concatenate([[first_trial_id - 1], trial_ids, [update.trial_limit]])
    if not is_strictly_increasing(bounded_ids):
        raise RuleViolationError("an update's trial ids are out of order or out of range")
    promoted_count = int(trial_ids.searchsorted(ledger.trials.trial_limit))
    promoted_rows = _find_promoted_rows(update, update.opened_ids[:promoted_count], ledger)
    new_studies = update.study_indices
    if (
        len(new_studies) != len(trial_ids) - promoted_count
        or ((new_studies < 0) | (new_studies >= len(studies))).any()
    ):
        raise RuleViolationError("an update's new trials have invalid study indices")
    setting_counts = np.array([len(terms.search_space) for terms in studies], np.int64)
    if setting_counts[new_studies].sum() != len(update.codes):
        raise RuleViolationError("an update's new trials have the wrong number of settings")
    rung_counts = np.array([len(terms.rung_epochs) for terms in studies], np.int64)
    study_indices = np.concatenate([ledger.trials.study_indices[promoted_rows], new_studies])
    if (get_rungs(update.opened_ids) >= rung_counts[study_indices]).any():
        raise RuleViolationError("an update opens a rung that its study does not have")
    if len(update.confirmation_ids):
        # It is one call from epoch 0. A site that had trained an earlier rung would resume instead.
        is_invalid = get_rungs(update.opened_ids) != rung_counts[study_indices] - 1
        is_invalid[:promoted_count] = True
        if np.isin(update.opened_ids[is_invalid], update.confirmation_ids).any():
            raise RuleViolationError("a confirmation is not a new trial at its study's last rung")
    if update.models:  # An evaluation's model never changes, so a score belongs to one model.
        positions = find_sorted(update.opened_ids, np.fromiter(update.models, np.int64))
        if (positions < 0).any():
            raise RuleViolationError("an update has a model of an evaluation that it does not open")
        if not all(studies[index].shared_models for index in study_indices[positions].tolist()):
            raise RuleViolationError("an update has a model of a study without shared_models")


def _find_promoted_rows(update: Update, promoted_ids: IntArray, ledger: LedgerState) -> IntArray:
    known_ids, rows = ledger.trials.evaluation_ids, ledger.trials.find_trial_rows(promoted_ids)
    if (rows < 0).any():
        raise RuleViolationError("an update assigns a trial that has ended")
    if (promoted_ids <= known_ids[rows]).any():
        raise RuleViolationError("an update assigns a rung that is not above the trial's last one")
    may_continue = (update.outcomes == Outcome.PROMOTED) | (update.outcomes == Outcome.NOT_STARTED)
    if (find_sorted(np.sort(update.closed_ids[may_continue]), known_ids[rows]) < 0).any():
        raise RuleViolationError("an update assigns the next rung of a trial without a promotion")
    return rows
