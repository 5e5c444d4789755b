"""Converts the study records of formats 3 and 4 to rows and model descriptions. No model moves.

Formats 1 and 2 stored no studies at a site. Format 3 has `studies/KEY/study.json`. Format 4 adds
its copies in `study-ends/KEY/`, and `deferred-ends/` for the studies that the policy forbade.
"""

import logging
import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from blindtune.protocol.codec import StructDecoder
from blindtune.protocol.messages import StudyEnd, StudyTerms
from blindtune.protocol.trial_table import convert_trial_ids, get_stable_trial_ids
from blindtune.site.ledger.entries import ScoresStored, UpdateReceived, decode_entry
from blindtune.site.ledger.file import LEDGER_FILE_NAME, LedgerError, LedgerFile
from blindtune.site.training.checksums import (
    ChecksumHeader,
    DamagedFileError,
    VersionHeader,
    read_json_file,
)
from blindtune.site.training.directories import compute_path_key, delete_tree
from blindtune.site.training.model_store import Format3Origin, Model, ModelStore
from blindtune.site.training.study_table import StudyResult, StudyRow, StudyTable, create_result
from blindtune.site.training.training import LogTime, StudyId, Training

logger = logging.getLogger(__name__)

# A deferred end is later than a result of format 3, and earlier than any that format 4 recorded.
_FORMAT_3_TIME, _DEFERRED_TIME = LogTime(0, 1), LogTime(0, 2)


class _KeptModel(msgspec.Struct, frozen=True):
    """Format 4. Those with `migrated_number` are from format 3."""

    training: Training
    directory_name: str | None = None
    listing_digest: str | None = None
    content_digest: str | None = None
    trainer_params: dict[str, Any] | None = None
    has_diverged: bool = False
    migrated_number: int | None = None
    has_worst_score: bool = False
    has_no_score: bool = False
    hashed_size: int | None = None
    damage_key: str | None = None


class _Record(msgspec.Struct):
    """Format 4. `end_count` orders the records of one study."""

    name: str
    training_count: int
    training_seconds: float
    models: list[_KeptModel]
    winner: Training | None
    creation_id: bytes = b""
    created_time: float = 0.0
    damaged_models: list[_KeptModel] = []
    discarded_names: list[str] = []
    confirmation_numbers: tuple[int, ...] = ()
    end_count: int = 0
    needs_ledger_check: bool = False


class _Format3Record(msgspec.Struct):
    name: str
    training_count: int
    training_seconds: float
    models: list[Training]
    winner: Training | None


class _DeferredEnd(ChecksumHeader, kw_only=True):
    terms: StudyTerms
    end: StudyEnd


_deferred_end_decoder = StructDecoder[_DeferredEnd](_DeferredEnd, DamagedFileError, "deferred end")


@dataclass
class FormerStudies:
    """The content of the files in `paths`. `models` has each study's models by name."""

    rows: dict[StudyId, StudyRow] = field(default_factory=dict)
    models: dict[StudyId, dict[str, Model]] = field(default_factory=dict)
    discarded_paths: list[Path] = field(default_factory=list)
    paths: list[Path] = field(default_factory=list)
    damaged_paths: list[Path] = field(default_factory=list)

    def complete_row(self, row: StudyRow) -> None:
        """Add what `row` lacks. A repeated call changes nothing."""
        former = self.rows[row.study_id]
        row.created_time = min(row.created_time or math.inf, former.created_time)
        row.training_count = max(row.training_count, former.training_count)
        row.training_seconds = max(row.training_seconds, former.training_seconds)
        if former.result:
            row.merge_result(former.result)


def migrate_studies(
    data_directory: Path, table: StudyTable, store: ModelStore | None, log_time: LogTime
) -> list[Path]:
    """Return the damaged files, which stay. Without `store`, only write rows. Raises OSError."""
    former = read_former_studies(data_directory, store or ModelStore(data_directory), log_time)
    for study_id in former.rows:
        with table.update_row(study_id) as row:
            former.complete_row(row)
    if store:
        for study_id, models in former.models.items():
            model_time = _bound_model_time(table.find_row(study_id), log_time)
            for model in models.values():
                store.add_description(replace(model, log_time=model_time))
        for path in former.discarded_paths + former.paths:
            delete_tree(path)
        if not former.damaged_paths:
            delete_tree(data_directory / "study-ends")
            delete_tree(data_directory / "deferred-ends")
    return former.damaged_paths


def _bound_model_time(row: StudyRow | None, log_time: LogTime) -> LogTime:
    """A result with a status arrived after the upgrade, and so after every former model."""
    if row and row.result and row.result.status:
        return row.result.log_time._replace(entry_index=row.result.log_time.entry_index - 1)
    return log_time


def read_former_studies(
    data_directory: Path, store: ModelStore, log_time: LogTime
) -> FormerStudies:
    """The models get the ledger's `log_time`, so that only a later end deletes one."""
    former, records = FormerStudies(), []
    # On equal `end_count`s, `study.json` is later than its copy.
    patterns = "deferred-ends/*.msgpack", "study-ends/*/*.json", "studies/*/study.json"
    for path in (path for pattern in patterns for path in sorted(data_directory.glob(pattern))):
        try:
            if path.suffix == ".json":
                records.append(_read_record(path))
            else:
                row = _read_deferred_end(path)
                former.rows[row.study_id] = row
            former.paths.append(path)
        except FileNotFoundError:  # The agent has just converted it.
            continue
        except DamagedFileError:
            former.damaged_paths.append(path)
    _check_with_ledger([item for item in records if item.needs_ledger_check], data_directory)
    for record in sorted(records, key=lambda record: record.end_count):
        study_id = StudyId(record.name, record.creation_id)
        row = former.rows.setdefault(study_id, StudyRow(study_id, record.created_time))
        row.training_count = max(row.training_count, record.training_count)
        row.training_seconds = max(row.training_seconds, record.training_seconds)
        if record.winner or record.end_count:
            index = _DEFERRED_TIME.entry_index + record.end_count
            result_time = LogTime(0, index) if record.end_count else _FORMAT_3_TIME
            row.merge_result(StudyResult(result_time, record.winner, record.confirmation_numbers))
        models = former.models.setdefault(study_id, {})
        for order, kept in enumerate(record.damaged_models + record.models):
            model = _convert_model(kept, store, log_time, order)
            models[model.name] = model
        for name in record.discarded_names:
            models.pop(name, None)
            former.discarded_paths.append(store.get_study_directory(study_id) / name)
    return former


def _read_record(path: Path) -> _Record:
    if read_json_file(path, VersionHeader).format_version > 3:
        return read_json_file(path, _Record)
    record, models = read_json_file(path, _Format3Record), []
    for model in record.models:  # It kept one model per configuration.
        key, winner = model.configuration_key, record.winner
        trial = winner if winner and winner.configuration_key == key else model
        models.append(_KeptModel(model, key, migrated_number=trial.trial_number))
    counts = record.training_count, record.training_seconds
    return _Record(record.name, *counts, models, record.winner, needs_ledger_check=True)


def _read_deferred_end(path: Path) -> StudyRow:
    deferred = _deferred_end_decoder.decode(encoded := path.read_bytes())
    if not deferred.matches_content(encoded):
        raise DamagedFileError(f"{path} is damaged")
    terms = deferred.terms
    result = create_result(terms, deferred.end, _DEFERRED_TIME)
    return StudyRow(StudyId(terms.name, terms.creation_id), result=result)


def _convert_model(kept: _KeptModel, store: ModelStore, log_time: LogTime, order: int) -> Model:
    training = kept.training
    model = Model(
        kept.directory_name or compute_path_key(training),
        training,
        log_time,
        created_time=order,
        has_files=kept.directory_name is not None,
        has_diverged=kept.has_diverged,
        listing_digest=kept.listing_digest,
        content_digest=kept.content_digest,
        trainer_params=kept.trainer_params,
    )
    if kept.migrated_number is None:
        return model
    # Only a winner that was trained after its study has no trial id.
    training = replace(training, is_confirmation=training.trial_id > 0)
    origin = Format3Origin(kept.migrated_number, 0)
    if kept.has_no_score or kept.has_worst_score:
        # The worst score is no proof of a divergence, since finite predictions can have it.
        doubt = "has no score" if kept.has_no_score else "had the worst possible score"
        origin = replace(origin, doubt=doubt)
    elif not model.has_files:  # Its score was NaN. This name is not that of its files, which stay.
        return replace(model, training=training, format_3=origin)
    model = replace(model, name=training.configuration_key, training=training)
    size = store.compute_size(model) if kept.hashed_size is None else kept.hashed_size
    is_empty = store.get_path(model).exists() and not any(store.get_path(model).iterdir())
    origin = replace(origin, size=size, has_grown=bool(kept.damage_key and not kept.content_digest))
    return replace(model, has_files=not (origin.doubt and is_empty), format_3=origin)


def _check_with_ledger(records: list[_Record], data_directory: Path) -> None:
    """Format 3 kept a diverged confirmation's files, and no trial id of a missing winner."""
    winner_ids: dict[str, int] = {}
    suspect_scores: dict[int, float | None] = {}
    if records and (path := data_directory / LEDGER_FILE_NAME).exists():
        try:
            winner_ids, suspect_scores = _scan_ledger(path, records)
        except LedgerError as error:
            logger.warning("%s; the models of 0.3.0 or earlier count as unscored", error)
    for record in records:
        if record.winner and record.name in winner_ids and not record.end_count:
            record.winner = replace(record.winner, trial_id=winner_ids[record.name])
        record.models = [_check_model(model, suspect_scores) for model in record.models]


def _check_model(model: _KeptModel, suspect_scores: dict[int, float | None]) -> _KeptModel:
    if model.migrated_number is None or model.directory_name is None:
        return model
    trial_id = model.training.trial_id and convert_trial_ids(model.training.trial_id, 1)
    if trial_id not in suspect_scores:  # A winner that was trained after its study has no score.
        return replace(model, has_no_score=True)
    if (score := suspect_scores[trial_id]) is None:
        return model
    if math.isnan(score):
        return replace(model, directory_name=None)
    return replace(model, has_worst_score=True)


def _scan_ledger(
    path: Path, records: list[_Record]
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
