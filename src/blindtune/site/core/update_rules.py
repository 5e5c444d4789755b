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
    find_sorted,
    get_rungs,
    get_stable_trial_ids,
    get_trial_ids,
    is_strictly_increasing,
)
from blindtune.schema.arrays import IntArray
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
    """Return the stable ids of the trials that a checked update opens with their checkpoints.

    Under a new roster version, no checkpoint passes to a trial of another study or number.
    """
    trial_ids = get_stable_trial_ids(update.opened_ids)
    if update.position.roster_version == ledger.position.roster_version:
        return trial_ids
    rows = find_sorted(get_stable_trial_ids(ledger.trials.evaluation_ids), trial_ids)
    is_continued = [
        row >= 0
        and ledger.catalog.terms[ledger.trials.study_indices[row]] == update.studies[index]
        and ledger.trials.trial_number[row] in (number, -1)
        for row, index, number in zip(rows, update.study_indices, update.trial_numbers, strict=True)
    ]
    return trial_ids[np.array(is_continued, np.bool_)]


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
    _check_trial_numbers(update, ledger, open_count)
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


def _check_trial_numbers(update: Update, ledger: LedgerState, open_count: int) -> None:
    valid_counts = open_count, len(update.study_indices) if ledger.has_trial_numbers else open_count
    if len(update.trial_numbers) not in valid_counts or (update.trial_numbers + 1 <= 0).any():
        raise RuleViolationError("an update has missing or negative trial_numbers")


def _check_repeated_trials(update: Update, ledger: LedgerState, studies: list[StudyTerms]) -> None:
    """A study's name and a number identify a trial, whatever its id under each roster version.

    So a new id has a new number, unless a new roster continues an unfinished trial (P1, P3).
    """
    if not (count := min(len(update.study_indices), len(update.trial_numbers))):
        return
    ids, numbers = update.opened_ids[-count:], update.trial_numbers[-count:]
    limits, repeats = dict[str, int](), []
    columns = update.study_indices.tolist(), numbers.tolist()
    for position, (study_index, number) in enumerate(zip(*columns, strict=True)):
        if number < limits.get(name := studies[study_index].name, 0):
            raise RuleViolationError(f"the trial numbers of study {name!r} do not increase")
        limits[name] = number + 1
        if number < ledger.number_limits.get(name, 0):
            repeats.append((position, name, number))
    if not repeats:
        return
    is_new_roster = update.position.roster_version != ledger.position.roster_version
    first_rungs = _find_first_unlocked_rungs(ledger) if is_new_roster else {}
    rungs = get_rungs(ids) + np.isin(ids, update.waiting_ids)
    for position, name, number in repeats:
        if rungs[position] < first_rungs.get((name, number), np.inf):
            raise RuleViolationError(f"an update repeats trial {number} of study {name!r}")


def _find_first_unlocked_rungs(ledger: LedgerState) -> dict[tuple[str, int], int]:
    """Return, by study name and number, each unfinished trial's lowest rung without a commit."""
    trials = ledger.trials
    names = (ledger.catalog.terms[index].name for index in trials.study_indices.tolist())
    rungs = get_rungs(trials.evaluation_ids) + (trials.flags & LOCKED > 0)
    keys = zip(names, trials.trial_number.tolist(), strict=True)
    return dict(zip(keys, rungs.tolist(), strict=True))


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
