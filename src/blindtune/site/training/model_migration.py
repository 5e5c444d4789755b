"""Completes the study records of 0.3.0 or earlier with what only the ledger has.

Those releases kept the checkpoint of a diverged confirmation, and no trial id of a missing winner.
"""

import math
from pathlib import Path

from msgspec.structs import replace

from blindtune.protocol.messages import StudyTerms
from blindtune.protocol.trial_table import convert_trial_ids, get_stable_trial_ids
from blindtune.site.ledger.entries import ScoresStored, UpdateReceived, decode_entry
from blindtune.site.ledger.file import LedgerFile
from blindtune.site.training.study_record import KeptModel, StudyRecord
from blindtune.site.training.study_store import StudyStore


def complete_migrated_records(store: StudyStore, ledger_path: Path) -> None:
    records = [record for record in store.list_records() if record.needs_ledger_check]
    if not records or not ledger_path.exists():
        return
    winner_ids, suspect_scores = _scan_ledger(ledger_path, records)
    for study_id in (record.study_id for record in records):
        with store.update_record(study_id) as record:
            _complete_record(store, record, winner_ids, suspect_scores)


def complete_record_in_memory(store: StudyStore, ledger_path: Path, record: StudyRecord) -> None:
    """Write nothing, because an agent of the earlier release can still be running."""
    if record.needs_ledger_check:
        _complete_record(store, record, *_scan_ledger(ledger_path, [record]))


def _complete_record(
    store: StudyStore,
    record: StudyRecord,
    winner_ids: dict[str, int],
    suspect_scores: dict[int, float | None],
) -> None:
    if record.winner and record.name in winner_ids and not record.end_count:
        record.winner = replace(record.winner, trial_id=winner_ids[record.name])
    record.models = [_check_model(store, model, suspect_scores) for model in record.models]
    record.needs_ledger_check = False


def _check_model(
    store: StudyStore, model: KeptModel, suspect_scores: dict[int, float | None]
) -> KeptModel:
    """Withhold a diverged model. The worst score is no proof: finite predictions can have it."""
    if model.migrated_number is None or model.directory_name is None:
        return model
    trial_id = model.training.trial_id and convert_trial_ids(model.training.trial_id, 1)
    if trial_id not in suspect_scores:  # A winner that was trained after its study has no score.
        model = replace(model, has_no_score=True)
    elif (score := suspect_scores[trial_id]) is None:
        return model
    elif math.isnan(score):
        return replace(model, directory_name=None)  # The directory stays on the disk.
    else:
        model = replace(model, has_worst_score=True)
    return replace(model, directory_name=None) if store.is_model_empty(model) else model


def _scan_ledger(
    path: Path, records: list[StudyRecord]
) -> tuple[dict[str, int], dict[int, float | None]]:
    """Return the winners' stable trial ids by study name, and the models' scores by trial id.

    None stands for a score that is neither NaN nor the worst.
    """
    winner_numbers = {item.name: item.winner.trial_number for item in records if item.winner}
    names_by_model_id = {
        convert_trial_ids(model.training.trial_id, 1): record.name
        for record in records
        for model in record.models
        if model.training.trial_id
    }
    studies: dict[int, StudyTerms] = {}
    winner_ids, scores = {}, {}
    is_own_trial = dict.fromkeys(names_by_model_id, True)  # A restored log reuses ids.
    with LedgerFile(path) as file:
        for entry in map(decode_entry, file.read_entries()):
            if isinstance(entry, ScoresStored):
                trial_ids = get_stable_trial_ids(entry.evaluation_ids).tolist()
                for trial_id, score in zip(trial_ids, entry.scores.tolist(), strict=True):
                    if is_own_trial.get(trial_id):
                        scores[trial_id] = score
            elif isinstance(entry, UpdateReceived):
                update = entry.update
                studies |= {terms.index: terms for terms in update.studies}
                # The new trials are the last ones in each of these columns.
                columns = (
                    get_stable_trial_ids(update.opened_ids),
                    update.study_indices,
                    update.trial_numbers,
                )
                for trial_id, index, number in zip(
                    *(item[::-1].tolist() for item in columns), strict=False
                ):
                    if trial_id in names_by_model_id:
                        is_own_trial[trial_id] = names_by_model_id[trial_id] == studies[index].name
                    if winner_numbers.get(studies[index].name) == number:
                        winner_ids[studies[index].name] = trial_id
    worst_scores = {
        terms.name: terms.score_range[not terms.maximize]
        for terms in studies.values()
        if terms.metric
    }
    suspect_scores = {
        trial_id: score
        if math.isnan(score) or score == worst_scores.get(names_by_model_id[trial_id])
        else None
        for trial_id, score in scores.items()
    }
    return winner_ids, suspect_scores
