"""The content of `study.json`: one study's training time, winner and kept models at this site."""

from pathlib import Path
from typing import Any

import msgspec

from blindtune.schema.errors import InputError
from blindtune.site.training.checksums import ChecksumHeader
from blindtune.site.training.training import StudyId, Training

FORMAT_VERSION = 4


class DamagedRecordError(InputError):
    """A `study.json` does not decode, or does not match its checksum."""


class KeptModel(msgspec.Struct, frozen=True, eq=False):
    """The result of one training.

    Attributes:
        directory_name: None if the training left no model.
        listing_digest: A model of format 3 gets it with its `content_digest`.
        migrated_number: Only from format 3, whose trial ids are unreliable: the number of the
            trial that the model stands for.
        has_worst_score: Only from format 3, where non-finite predictions also gave that score.
        has_no_score: Only from format 3: the ledger cannot tell whether its training diverged.
        trainer_params: `training.params` in the types that the trainer got. Format 3 has none.
        content_digest: That of its checkpoint. A model of format 3 gets it after the upgrade.
        damage_key: The `compute_change_key` at which the files were found damaged.
        has_diverged: Most predictions of its training were not finite.
        hashed_size: Only from format 3: the `compute_tree_size` that its digests cover.
    """

    training: Training
    directory_name: str | None = None
    listing_digest: str | None = None
    migrated_number: int | None = None
    has_worst_score: bool = False
    trainer_params: dict[str, Any] | None = None
    content_digest: str | None = None
    damage_key: str | None = None
    has_diverged: bool = False
    has_no_score: bool = False
    hashed_size: int | None = None

    def get_stored_name(self) -> str | None:
        """Return `directory_name`, or what it was before the upgrade withheld the model."""
        is_migrated = self.migrated_number is not None
        return self.training.configuration_key if is_migrated else self.directory_name

    def is_confirmation_of(self, winner: Training) -> bool:
        """Return whether a confirmation of the same settings and epochs has left this model."""
        own = self.training
        # In format 3, only a winner that was trained after its study has no trial id.
        is_confirmation = own.is_confirmation if self.migrated_number is None else own.trial_id > 0
        own = msgspec.structs.replace(
            own, trial_number=winner.trial_number, trial_id=winner.trial_id
        )
        has_settings = (own.trial_key, own.epochs) == (winner.trial_key, winner.epochs)
        return is_confirmation and has_settings and self.directory_name is not None

    def is_of(self, training: Training) -> bool:
        """Return whether this is a model of the same trial, seed and epochs as `training`."""
        own = self.training
        if self.migrated_number is not None:
            own = msgspec.structs.replace(
                own, trial_number=self.migrated_number, trial_id=training.trial_id
            )
        return (own.trial_key, own.epochs) == (training.trial_key, training.epochs)


class StudyRecord(msgspec.Struct):
    """One study at this site.

    Attributes:
        models: The winner at the study's latest end, and every confirmation since.
        damaged_models: Former winners whose files have changed. They return to `models` once
            their digests match again.
        discarded_names: The directories of former `models`. No others are ever deleted.
        unkept_names: The model directories that were still in `checkpoints/` at the latest end.
        confirmation_numbers: The released confirmations of the winner's settings.
        end_count: The ends that have changed `winner` or `confirmation_numbers`, plus the winning
            confirmations that were kept after an end.
        winner_problem: Why the site has not trained a missing winner.
        needs_ledger_check: It is from format 3, and `complete_migrated_records` has not run.
    """

    name: str
    creation_id: bytes = b""
    created_time: float = 0.0
    training_count: int = 0
    training_seconds: float = 0.0
    models: list[KeptModel] = []
    damaged_models: list[KeptModel] = []
    discarded_names: list[str] = []
    unkept_names: list[str] = []
    winner: Training | None = None
    confirmation_numbers: list[int] = []
    end_count: int = 0
    winner_problem: str | None = None
    needs_ledger_check: bool = False
    format_version: int = FORMAT_VERSION

    @property
    def study_id(self) -> StudyId:
        return StudyId(self.name, self.creation_id)

    def find_winning_model(self) -> KeptModel | None:
        """Prefer a model that did not diverge, a released confirmation, and the winner's trial."""
        if (winner := self.winner) is None:
            return None
        released = [
            model
            for model in self.models
            if model.training.trial_number in self.confirmation_numbers
            and model.is_confirmation_of(winner)
        ]
        released.sort(key=lambda model: not model.is_of(winner))
        return min(
            released + [model for model in self.models if model.is_of(winner)],
            key=lambda model: (model.directory_name is None, model.has_diverged),
            default=None,
        )

    def find_missing_winner(self) -> Training | None:
        return None if self.find_winning_model() else self.winner

    def find_problem(self) -> str | None:
        """Return why the winner has no model, unless the site only waits for an idle slot."""
        if (model := self.find_winning_model()) is None:
            return self.winner_problem
        return (
            None if model.directory_name else "its training diverged at this site, or saved nothing"
        )

    def list_directory_names(self) -> list[str | None]:
        return [*self.discarded_names, *(model.directory_name for model in self.models)]

    def merge_earlier_record(self, earlier: "StudyRecord") -> None:
        """Add what only `earlier` has, as when this record began without access to it."""
        names = {item.get_stored_name() for item in self.models + self.damaged_models}
        names.update(self.discarded_names)
        self.models += [item for item in earlier.models if item.get_stored_name() not in names]
        self.damaged_models += [
            item for item in earlier.damaged_models if item.directory_name not in names
        ]
        self.needs_ledger_check |= earlier.needs_ledger_check
        self.training_count = max(self.training_count, earlier.training_count)
        self.training_seconds = max(self.training_seconds, earlier.training_seconds)

    def discard_models(self, models: list[KeptModel]) -> None:
        self.models = [model for model in self.models if model not in models]
        self.discarded_names += [model.directory_name for model in models if model.directory_name]


class _RecordHeader(ChecksumHeader):
    format_version: int = 3


class _Format3Record(msgspec.Struct):
    """0.2.0 and 0.3.0 kept one model per configuration."""

    name: str
    training_count: int
    training_seconds: float
    models: list[Training]
    winner: Training | None


def read_record(path: Path) -> StudyRecord | None:
    try:
        encoded = path.read_bytes()
        header = msgspec.json.decode(encoded, type=_RecordHeader)
        if not header.matches_content(encoded):
            raise DamagedRecordError(f"{path} is damaged: its checksum does not match")
        version = header.format_version
        if version < FORMAT_VERSION:
            return _migrate_record(msgspec.json.decode(encoded, type=_Format3Record))
        if version == FORMAT_VERSION:
            return msgspec.json.decode(encoded, type=StudyRecord)
    except FileNotFoundError:
        return None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DamagedRecordError(f"{path} is damaged: {error}") from error
    raise InputError(f"{path} has format_version = {version}, above {FORMAT_VERSION}; upgrade")


def _migrate_record(record: _Format3Record) -> StudyRecord:
    models, winner = [], record.winner
    for model in record.models:
        trial = winner if winner and winner.configuration_key == model.configuration_key else model
        models.append(KeptModel(model, model.configuration_key, migrated_number=trial.trial_number))
    return StudyRecord(
        record.name,
        training_count=record.training_count,
        training_seconds=record.training_seconds,
        models=models,
        winner=winner,
        needs_ledger_check=True,
    )
