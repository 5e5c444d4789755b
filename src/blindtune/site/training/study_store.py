"""What a site keeps of each study: the training time that it cost, and the winner's model."""

import contextlib
import logging
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from blindtune.schema.errors import InputError
from blindtune.schema.files import (
    create_private_directory,
    format_json,
    sync_path,
    write_file_atomically,
)
from blindtune.site.training.checkpoints import CheckpointManifest
from blindtune.site.training.checksums import encode_with_checksum
from blindtune.site.training.directories import (
    compute_change_key,
    compute_content_digest,
    compute_listing_digest,
    compute_path_key,
    compute_tree_size,
    copy_directory,
    delete_tree,
    link_directory,
    make_external_links_absolute,
    sync_tree,
)
from blindtune.site.training.study_record import (
    DamagedRecordError,
    KeptModel,
    StudyRecord,
    read_record,
)
from blindtune.site.training.training import StudyId, Training

logger = logging.getLogger(__name__)

RECORD_FILE_NAME = "study.json"


class StudySummary(msgspec.Struct, frozen=True):
    """`model_path` is None until the site has the winner's checkpoint. `problem` can say why."""

    name: str
    training_count: int
    training_seconds: float
    winner: dict[str, object] | None
    model_path: str | None
    problem: str | None


class StudyStore:
    """Keeps `studies/<key>/study.json` beside one directory per model. Any thread may use it.

    A study that a log restore has lost keeps its directory, also if a new study takes its name.
    `creation_ids` has, by name, the studies of the log that the site follows.
    """

    def __init__(
        self, data_directory: Path, creation_ids: Mapping[str, bytes] | None = None
    ) -> None:
        self._root = data_directory.resolve() / "studies"
        self._end_root = self._root.with_name("study-ends")
        self._creation_ids = creation_ids or {}
        self._record_lock = threading.Lock()
        self._restore_results: dict[tuple[Path, str], bool] = {}

    def get_root_id(self) -> tuple[int, int] | None:
        """Return the device and inode of `studies/`, or None if it is missing or unreadable."""
        try:
            status = self._root.stat()
        except OSError:
            return None
        return status.st_dev, status.st_ino

    def list_records(self, study_name: str | None = None) -> list[StudyRecord]:
        """Omit the records of `list_damaged_paths`."""
        records = map(self._load_record, self._list_record_paths(study_name))
        return sorted(filter(None, records), key=lambda record: (record.name, record.created_time))

    def list_damaged_paths(self, study_name: str | None = None) -> list[Path]:
        paths = self._list_record_paths(study_name)
        return [path for path in paths if self._read_intact_record(path) is None]

    def _list_record_paths(self, study_name: str | None) -> list[Path]:
        prefix = "" if study_name is None else compute_path_key(study_name)
        return sorted(self._root.glob(f"{prefix}*/{RECORD_FILE_NAME}"))

    def describe_missing_records(self) -> dict[str, str]:
        """Return an error message by name for each study whose winner is only in `study-ends/`."""
        messages = {}
        for directory in sorted(self._end_root.glob("*/")):
            path = self._root / directory.name / RECORD_FILE_NAME
            copy_path = directory / f"{self._read_end_count(path.parent)}.json"
            # An unreadable record may exist, and an unreadable copy names no study.
            with contextlib.suppress(OSError, DamagedRecordError):
                record = None if path.exists() else read_record(copy_path)
                if record and record.winner and not self._is_superseded(record):
                    messages[record.name] = (
                        f"{path} is missing; mount or restore studies/, or copy {copy_path} to "
                        "that path and restart the agent, which then trains the winner"
                    )
        return messages

    def has_record(self, study_id: StudyId) -> bool:
        return (self._get_directory(study_id) / RECORD_FILE_NAME).exists()

    def has_end(self, study_id: StudyId) -> bool:
        return any(self._get_end_directory(self._get_directory(study_id)).glob("*.json"))

    def find_record(self, study_id: StudyId) -> StudyRecord | None:
        """Return None if the record is missing or damaged."""
        return self._load_record(self._get_directory(study_id) / RECORD_FILE_NAME)

    def _get_end_directory(self, study_directory: Path) -> Path:
        """It has the record at each `end_count`, which no older state of `studies/` replaces."""
        return self._end_root / study_directory.name

    def _read_end_count(self, study_directory: Path) -> int:
        paths = self._get_end_directory(study_directory).glob("*.json")
        return max((int(path.stem) for path in paths if path.stem.isdecimal()), default=0)

    def _read_intact_record(self, path: Path) -> StudyRecord | None:
        """A record from before the study's last end is merged into that end's copy."""
        try:
            end_count, record = self._read_end_count(path.parent), read_record(path)
            if record is None or record.end_count >= end_count:
                return record
            if latest := read_record(self._get_end_directory(path.parent) / f"{end_count}.json"):
                latest.merge_earlier_record(record)
            return latest
        except DamagedRecordError:
            return None

    def _load_record(self, path: Path) -> StudyRecord | None:
        """Move restored `damaged_models` to `models`. Each precedes its retrained replacement."""
        record = self._read_intact_record(path)
        if record is None:
            return None
        record.models = list(map(self._restore_directory_name, record.models))
        winner = record.find_winning_model() if record.damaged_models else None
        needs_digest = bool(winner and winner.directory_name and not winner.has_diverged)
        restored = [item for item in record.damaged_models if self._is_restored(item, needs_digest)]
        if restored:
            record.damaged_models = [item for item in record.damaged_models if item not in restored]
            confirmations = [item for item in record.models if item.training.is_confirmation]
            replacements = [item for item in record.models if item not in confirmations]
            record.models = confirmations + restored + replacements
        return record

    def _restore_directory_name(self, model: KeptModel) -> KeptModel:
        """A model that the upgrade has withheld as empty can get its files from a later copy."""
        if model.directory_name is None and (model.has_no_score or model.has_worst_score):
            restored = replace(model, directory_name=model.get_stored_name())
            with contextlib.suppress(OSError):  # A missing or unreadable one stays withheld.
                if (path := self._get_model_path(restored)) and any(path.iterdir()):
                    return restored
        return model

    def _is_restored(self, model: KeptModel, needs_digest: bool) -> bool:
        """Every read of the record asks this, so the files are hashed only after a change."""
        path = self._get_model_path(model)
        try:
            if path is None or (key := compute_change_key(path)) == model.damage_key:
                return False
            if needs_digest and not _drop_partial_digests(path, model).content_digest:
                return False
            if (path, key) not in self._restore_results:
                self._restore_results[path, key] = not self._is_damaged(model, reads_content=True)
            return self._restore_results[path, key]
        except OSError:  # An unreadable former model must not make its replacement unavailable.
            return False

    def _is_damaged(self, model: KeptModel, reads_content: bool) -> bool:
        if (path := self._get_model_path(model)) is None:
            return False
        return not path.exists() or not _matches_digests(path, model, reads_content)

    def summarize_studies(self) -> list[StudySummary]:
        summaries = []
        for record in self.list_records():
            model = record.find_winning_model()
            winner = model or (record.winner and KeptModel(record.winner))
            path = self._get_model_path(model) if model else None
            summaries.append(
                StudySummary(
                    record.name,
                    record.training_count,
                    record.training_seconds,
                    describe_model(winner) if winner else None,
                    str(path) if path else None,
                    "a later study has this name"
                    if self._is_superseded(record)
                    else record.find_problem(),
                )
            )
        for path in self.list_damaged_paths():
            summaries.append(StudySummary("", 0, 0.0, None, None, f"{path} is damaged"))
        for name, message in self.describe_missing_records().items():
            summaries.append(StudySummary(name, 0, 0.0, None, None, message))
        return summaries

    def add_training_time(self, study_id: StudyId, seconds: float) -> None:
        with self.update_record(study_id) as record:
            record.training_count += 1
            record.training_seconds += seconds

    def keep_model(self, manifest: CheckpointManifest, trial_directory: Path) -> None:
        """Durably copy a trial's checkpoint into the store. A repeated call changes nothing.

        A confirmation replaces an earlier model of its trial, since the site reports its score.
        One that was trained before the study's latest end is kept only if it has won.
        Any other training is kept only if it is the winner, and the site still lacks that model.
        """
        training, content = manifest.training, manifest.content
        model = KeptModel(training)
        if content and content.epochs == training.epochs:
            known = self.find_record(training.study_id)
            if known and content.directory_name in known.list_directory_names():
                return
            path = self._get_directory(training.study_id) / content.directory_name
            create_private_directory(path.parent)
            delete_tree(path)
            try:
                link_directory(trial_directory / content.directory_name, path)
                sync_tree(path)
                sync_path(path.parent)
            except OSError:
                delete_tree(path)
                raise
            model = KeptModel(
                training,
                content.directory_name,
                content.listing_digest,
                trainer_params=manifest.trainer_params,
                has_diverged=manifest.scores.has_diverged,
                content_digest=content.content_digest,
            )
        with self.update_record(training.study_id) as record:
            if model.directory_name and model.directory_name in record.list_directory_names():
                return  # The copy has restored one of `damaged_models`.
            if training.is_confirmation:
                record.discard_models([item for item in record.models if item.is_of(training)])
            is_missing = (winner := record.find_missing_winner()) and model.is_of(winner)
            record.models.append(model)
            precedes_end = model.directory_name in record.unkept_names
            has_lost = precedes_end and model is not record.find_winning_model()
            if has_lost or not (training.is_confirmation or is_missing):
                record.discard_models([model])
            has_won = training.is_confirmation and model is record.find_winning_model()
            record.end_count += has_won
        if has_won:
            self._write_end_copy(record)
        self.delete_discarded_models(training.study_id)

    def add_content_digest(self, model: KeptModel) -> None:
        """Hash a kept model, if it has no digest yet and its listing is intact. Raises OSError."""
        path = self._get_model_path(model)
        if path is None or model.content_digest:
            return
        if self._is_damaged(model, reads_content=False):
            return
        listing_digest, size = compute_listing_digest(path), compute_tree_size(path)
        digest, name = compute_content_digest(path), model.directory_name
        if self._is_damaged(replace(model, listing_digest=listing_digest), reads_content=False):
            return  # A file has changed during the hash.
        with self.update_record(model.training.study_id) as record:
            record.models = [
                replace(
                    item, listing_digest=listing_digest, content_digest=digest, hashed_size=size
                )
                if item.directory_name == name
                else item
                for item in record.models
            ]

    def end_study(
        self,
        study_id: StudyId,
        winner: Training | None,
        confirmation_numbers: Sequence[int],
        previous_winner_number: int | None = None,
        unkept_names: Sequence[str] = (),
    ) -> Training | None:
        """Discard all models but that of `winner`, if any. Return it if its model is missing.

        A record whose winner has `previous_winner_number` stays as it is.
        """
        with self.update_record(study_id) as record:
            if record.winner and record.winner.trial_number == previous_winner_number:
                return record.find_missing_winner()
            numbers = list(confirmation_numbers)
            record.end_count += (record.winner, record.confirmation_numbers) != (winner, numbers)
            record.winner, record.winner_problem = winner, None
            record.confirmation_numbers = numbers
            record.unkept_names = list(unkept_names) if winner else []
            if winner:
                model = record.find_winning_model()
                record.discard_models([item for item in record.models if item is not model])
        self._write_end_copy(record)
        return record.find_missing_winner()

    def _write_end_copy(self, record: StudyRecord) -> None:
        directory = self._get_end_directory(self._get_directory(record.study_id))
        create_private_directory(directory)
        _write_record(directory / f"{record.end_count}.json", record)

    def release_damaged_winner(self, study_id: StudyId, reads_content: bool) -> Path | None:
        """Move the winner's model to `damaged_models` if its files have changed. Return its path.

        The files stay, since they can be all that is left of that training. Raises OSError.
        """
        record = self.find_record(study_id)
        model = record.find_winning_model() if record else None
        if model is None or (path := self._get_model_path(model)) is None:
            return None
        damage_key = compute_change_key(path)
        if not self._is_damaged(model, reads_content):
            return None
        with self.update_record(study_id) as record:
            if (name := model.directory_name) in record.discarded_names:
                return None  # An end has deleted it during the comparison.
            record.models = [item for item in record.models if item.directory_name != name]
            record.damaged_models.append(replace(model, damage_key=damage_key))
        return path

    def set_winner_problem(self, winner: Training, problem: str | None) -> None:
        """Record why the site has not trained `winner`, unless the study has another by now."""
        with self.update_record(winner.study_id) as record:
            if record.winner and record.winner.trial_key == winner.trial_key:
                record.winner_problem = problem

    def delete_discarded_models(self, study_id: StudyId) -> None:
        record = self.find_record(study_id)
        for name in record.discarded_names if record else ():
            delete_tree(self._get_directory(study_id) / name)

    def export_model(
        self,
        study_name: str,
        output_directory: Path,
        complete_record: Callable[[StudyRecord], None] = lambda record: None,
    ) -> KeptModel:
        """Write the winner's `checkpoint/`, and its settings to `model.json`."""
        if damaged_paths := self.list_damaged_paths(study_name):
            raise InputError(f"{damaged_paths[0]} is damaged; restore it from a backup")
        records = [item for item in self.list_records(study_name) if not self._is_superseded(item)]
        if not records:
            if message := self.describe_missing_records().get(study_name):
                raise InputError(f"there is no model of study {study_name!r}: {message}")
            raise InputError(f"this site has not trained for a study named {study_name!r}")
        complete_record(record := records[-1])
        model = record.find_winning_model()
        if model is None or (path := self._get_model_path(model)) is None:
            reason = "the agent has yet to train it" if record.winner else "it has no winner"
            raise InputError(
                f"there is no model of study {study_name!r}: {record.find_problem() or reason}"
            )
        destination = output_directory / "checkpoint"
        partial_path = output_directory / f".checkpoint-{uuid.uuid4().hex}"
        try:
            if destination.exists():
                raise InputError(f"cannot export to {output_directory}: {destination} exists")
            copy_directory(path, partial_path)
            is_damaged = self._is_damaged(model, reads_content=False)
            if is_damaged or not _matches_digests(partial_path, model, reads_content=True):
                raise InputError(
                    f"the model of study {study_name!r} is damaged: the files in {path} have "
                    "changed since its training; restore them, or restart the agent, which trains "
                    "the winner again"
                )
            model = _drop_partial_digests(partial_path, model)
            for root_name in ("checkpoints", "scratch"):  # Where confirmations and winners train.
                working_path = self._root.with_name(root_name) / "trial" / "checkpoint"
                make_external_links_absolute(partial_path, working_path)
            partial_path.rename(destination)
            description = format_json(describe_model(model))
            (output_directory / "model.json").write_bytes(description)
        except OSError as error:
            raise InputError(f"cannot export to {output_directory}: {error}") from error
        finally:
            delete_tree(partial_path)
        return model

    def is_model_empty(self, model: KeptModel) -> bool:
        path = self._get_model_path(model)
        with contextlib.suppress(OSError):  # A missing or unreadable directory may return.
            return path is None or not any(path.iterdir())
        return False

    def _is_superseded(self, record: StudyRecord) -> bool:
        return self._creation_ids.get(record.name, record.creation_id) != record.creation_id

    def _get_directory(self, study_id: StudyId) -> Path:
        """A study of 0.3.0 or earlier has no `creation_id`, and keeps the key of its name."""
        suffix = f"-{compute_path_key(study_id.creation_id)}" if study_id.creation_id else ""
        return self._root / (compute_path_key(study_id.name) + suffix)

    def _get_model_path(self, model: KeptModel) -> Path | None:
        name = model.directory_name
        return self._get_directory(model.training.study_id) / name if name else None

    @contextlib.contextmanager
    def update_record(self, study_id: StudyId) -> Iterator[StudyRecord]:
        """A new record replaces a damaged one, which stays on the disk with its models."""
        with self._record_lock:
            known, directory = self.find_record(study_id), self._get_directory(study_id)
            record = known or StudyRecord(
                *study_id, created_time=time.time(), end_count=self._read_end_count(directory)
            )
            yield record
            create_private_directory(directory)
            path = directory / RECORD_FILE_NAME
            if known is None and path.exists():
                copy_path = directory / f"{RECORD_FILE_NAME}.damaged-{uuid.uuid4().hex}"
                write_file_atomically(copy_path, path.read_bytes())
                logger.error("replacing the damaged %s; its copy is %s", path, copy_path.name)
            _write_record(path, record)


def _write_record(path: Path, record: StudyRecord) -> None:
    write_file_atomically(path, encode_with_checksum(record, msgspec.json.encode))


def _drop_partial_digests(directory: Path, model: KeptModel) -> KeptModel:
    """A model of format 3 that has grown may have been hashed during its copy. Raises OSError."""
    if model.hashed_size is None or compute_tree_size(directory) <= model.hashed_size:
        return model
    return replace(model, listing_digest=None, content_digest=None)


def _matches_digests(directory: Path, model: KeptModel, reads_content: bool) -> bool:
    """A partial copy can have the names and sizes of the original. Raises OSError."""
    model = _drop_partial_digests(directory, model)
    if model.listing_digest not in (None, compute_listing_digest(directory)):
        return False
    digest = model.content_digest
    return not reads_content or digest is None or digest == compute_content_digest(directory)


def describe_model(kept_model: KeptModel) -> dict[str, object]:
    model = kept_model.training
    return {
        "study_name": model.study_name,
        "dataset": model.trainer_id.dataset,
        "trainer": model.trainer_id.name,
        "trial_number": model.trial_number,
        "seed": model.seed,
        "epochs": model.epochs,
        "params": kept_model.trainer_params or model.params,
    }
