"""What a site keeps of each study: the training time that it cost, and the winner's model."""

import shutil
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
from blindtune.site.training.checkpoints import compute_path_key, copy_directory
from blindtune.site.training.training import Training

MAX_CANDIDATE_COUNT = 16


class StudyRecord(msgspec.Struct, frozen=True):
    """One study at this site.

    Attributes:
        models: The trainings whose checkpoints are kept: the confirmed candidates until the study
            ends, and then only the winner.
    """

    name: str
    training_count: int = 0
    training_seconds: float = 0.0
    models: tuple[Training, ...] = ()
    winner: Training | None = None

    def find_winning_model(self) -> Training | None:
        key = self.winner and self.winner.configuration_key
        return next((model for model in self.models if model.configuration_key == key), None)


class StudySummary(msgspec.Struct, frozen=True):
    """`model_path` is None until the site has the winner's checkpoint."""

    name: str
    training_count: int
    training_seconds: float
    winner: dict[str, object] | None
    model_path: str | None


class StudyStore:
    """Keeps `studies/<key>/study.json` beside one directory per model. Use it from one thread."""

    def __init__(self, data_directory: Path) -> None:
        self._root = data_directory.resolve() / "studies"

    def list_records(self) -> list[StudyRecord]:
        records = map(_read_record, self._root.glob("*/study.json"))
        return sorted(filter(None, records), key=lambda record: record.name)

    def summarize_studies(self) -> list[StudySummary]:
        summaries = []
        for record in self.list_records():
            model = record.find_winning_model()
            winner = model or record.winner
            summaries.append(
                StudySummary(
                    record.name,
                    record.training_count,
                    record.training_seconds,
                    describe_model(winner) if winner else None,
                    str(self.get_model_path(model)) if model else None,
                )
            )
        return summaries

    def get_model_path(self, model: Training) -> Path:
        return self._get_record_path(model.study_name).with_name(model.configuration_key)

    def add_training_time(self, study_name: str, seconds: float) -> None:
        record = self._find_record(study_name) or StudyRecord(study_name)
        count, seconds = record.training_count + 1, record.training_seconds + seconds
        self._write_record(replace(record, training_count=count, training_seconds=seconds))

    def keep_model(self, model: Training, checkpoint_path: Path) -> None:
        """Move a checkpoint into the store, unless it has one of the same configuration."""
        record = self._find_record(model.study_name) or StudyRecord(model.study_name)
        path = self.get_model_path(model)
        if path in map(self.get_model_path, record.models):
            return
        create_private_directory(path.parent)
        shutil.rmtree(path, ignore_errors=True)
        checkpoint_path.rename(path)
        sync_path(path.parent)
        models = (model,) if model == record.winner else (*record.models, model)
        self._write_record(replace(record, models=models[-MAX_CANDIDATE_COUNT:]))
        self.delete_unlisted_models(record.name)

    def end_study(self, study_name: str, winner: Training | None) -> bool:
        """Unlist the losing models. Return whether the site has yet to train `winner`."""
        if (record := self._find_record(study_name)) is None:
            return False
        record = replace(record, winner=winner or record.winner)
        model = record.find_winning_model()
        self._write_record(replace(record, models=(model,) if model else ()))
        return winner is not None and model is None

    def delete_unlisted_models(self, study_name: str) -> None:
        if record := self._find_record(study_name):
            directories = filter(Path.is_dir, self._get_record_path(study_name).parent.iterdir())
            for path in set(directories) - set(map(self.get_model_path, record.models)):
                shutil.rmtree(path, ignore_errors=True)

    def export_model(self, study_name: str, output_directory: Path) -> None:
        """Write the winner's `checkpoint/`, and its settings to `model.json`."""
        record = self._find_record(study_name)
        if record is None:
            raise InputError(f"this site has not trained for a study named {study_name!r}")
        if (model := record.find_winning_model()) is None:
            reason = "the agent has yet to train it" if record.winner else "it has no winner"
            raise InputError(f"there is no model of study {study_name!r}: {reason}")
        try:
            copy_directory(self.get_model_path(model), output_directory / "checkpoint")
            (output_directory / "model.json").write_bytes(format_json(describe_model(model)))
        except OSError as error:
            raise InputError(f"cannot export to {output_directory}: {error}") from error

    def _get_record_path(self, study_name: str) -> Path:
        return self._root / compute_path_key(study_name) / "study.json"

    def _find_record(self, study_name: str) -> StudyRecord | None:
        return _read_record(self._get_record_path(study_name))

    def _write_record(self, record: StudyRecord) -> None:
        path = self._get_record_path(record.name)
        create_private_directory(path.parent)
        write_file_atomically(path, msgspec.json.encode(record))


def describe_model(model: Training) -> dict[str, object]:
    return {
        "study_name": model.study_name,
        "dataset": model.trainer_id.dataset,
        "trainer": model.trainer_id.name,
        "trial_number": model.trial_number,
        "seed": model.seed,
        "epochs": model.epochs,
        "params": model.params,
    }


def _read_record(path: Path) -> StudyRecord | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=StudyRecord)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is damaged: {error}") from error
