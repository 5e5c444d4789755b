"""The models in `studies/`. Each describes itself, so any copy of that directory is consistent."""

import contextlib
import math
import os
import re
import time
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from blindtune.schema.files import create_private_directory, sync_path
from blindtune.site.training.checkpoints import CheckpointManifest
from blindtune.site.training.checksums import DamagedFileError, read_json_file, write_json_file
from blindtune.site.training.directories import (
    compute_change_key,
    compute_content_digest,
    compute_listing_digest,
    compute_path_key,
    compute_tree_size,
    delete_tree,
    link_directory,
    sync_tree,
)
from blindtune.site.training.study_table import StudyRow
from blindtune.site.training.training import LogTime, StudyId, Training

MOUNT_MARKER_NAME = ".mounted"
OPT_OUT_NAME = "no-model"
_DESCRIPTION_SUFFIX = ".model.json"
_PARTIAL_SUFFIX = ".partial"
_UNCLAIMED_SUFFIX = ".unclaimed"
_RESULT_NAME = "result.json"
_STORE_DIRECTORY_NAME = re.compile(r"lost\+found|[0-9a-f]{16}(-[0-9a-f]{16})?")


class Format3Origin(msgspec.Struct, frozen=True):
    """What differs for a model of 0.3.0 or earlier, which had no digests and unreliable trial ids.

    Attributes:
        trial_number: Of the trial that the model stands for.
        size: The `compute_tree_size` that its digests cover, or will.
        has_grown: Files arrived after the upgrade, so its copy may be incomplete.
        doubt: Why the ledger does not exclude a divergence.
    """

    trial_number: int
    size: int
    has_grown: bool = False
    doubt: Literal["has no score", "had the worst possible score"] | None = None


class Model(msgspec.Struct, frozen=True):
    """The result of one training. Its files never change, and its `name` is never used again.

    Attributes:
        log_time: At which its training was requested.
        has_files: False if the training diverged, or saved nothing.
        has_diverged: Most of its predictions were not finite.
        trainer_params: `training.params` in the types that the trainer got. None in format 3.
        scores: The unmasked values of `training.metrics`, or the trainer's own score. Empty if they
            were not finite, and up to format 4.
        seed: The trainer's. None for `Training.format_4_seed`.
    """

    name: str
    training: Training
    log_time: LogTime
    created_time: float
    has_files: bool
    has_diverged: bool = False
    listing_digest: str | None = None
    content_digest: str | None = None
    trainer_params: dict[str, Any] | None = None
    scores: tuple[float, ...] = ()
    format_3: Format3Origin | None = None
    seed: int | None = None

    def get_seed(self) -> int:
        return self.training.format_4_seed if self.seed is None else self.seed


def create_model(manifest: CheckpointManifest, default_log_time: LogTime) -> Model:
    training, content, scores = manifest.training, manifest.content, manifest.scores
    if content and content.epochs != training.epochs:
        content = None
    return Model(
        content.directory_name if content else compute_path_key(training),
        training,
        training.log_time or default_log_time,
        time.time(),
        has_files=content is not None,
        has_diverged=scores.has_diverged,
        listing_digest=content.listing_digest if content else None,
        content_digest=content.content_digest if content else None,
        trainer_params=manifest.trainer_params,
        scores=scores.values if all(map(math.isfinite, scores.values)) else (),
        seed=manifest.seed,
    )


def has_digests(directory: Path, model: Model, reads_content: bool = True) -> bool:
    """Return whether `directory` has the files of `model`. Raises OSError if it cannot tell."""
    try:
        if model.format_3 and compute_tree_size(directory) != model.format_3.size:
            return False
        if model.listing_digest not in (None, compute_listing_digest(directory)):
            return False
        digest = model.content_digest
        return not reads_content or digest is None or digest == compute_content_digest(directory)
    except FileNotFoundError:
        return False


def _get_device(path: Path) -> int:
    return path.stat().st_dev


def _read_result(path: Path) -> StudyRow | None:
    with contextlib.suppress(FileNotFoundError, DamagedFileError):
        return read_json_file(path, StudyRow)
    return None


class ModelStore:
    """Keeps a model's files in `studies/KEY/NAME/`, beside its description in `NAME.model.json`.

    Only one thread at a time may write. All methods block on the disk, and raise OSError.
    """

    def __init__(self, data_directory: Path) -> None:
        self.root = data_directory.resolve() / "studies"
        self._verdicts: dict[Path, tuple[tuple[str, str | None], bool]] = {}

    def is_unmounted(self) -> bool:
        """A mount point has at most placeholders, and a link into one dangles.

        The store has a marker, a study's directory, or the `lost+found` of a new file system.
        """
        try:  # One call, because the directory can be replaced between two.
            names = [path.name for path in self.root.iterdir()]
        except FileNotFoundError:
            return self.root.is_symlink()
        except NotADirectoryError:
            return True
        return MOUNT_MARKER_NAME not in names and not any(
            map(_STORE_DIRECTORY_NAME.fullmatch, names)
        )

    def is_unclaimed(self) -> bool:
        """Return whether `prepare_new_store` has deferred the marker."""
        return self.root.with_suffix(_UNCLAIMED_SUFFIX).exists()

    def prepare_new_store(self, is_needed: bool = False) -> None:
        """An empty directory can be a mount point, so its marker awaits a volume or a model."""
        flag_path = self.root.with_suffix(_UNCLAIMED_SUFFIX)
        if is_needed or not self.is_unmounted() or self._is_own_volume():
            self.create_marker()
            flag_path.unlink(missing_ok=True)
        elif not flag_path.exists():
            flag_path.touch(mode=0o600)
            sync_path(flag_path.parent)

    def _is_own_volume(self) -> bool:
        """Return whether `studies/` is on another device than the data directory and `/`."""
        other_devices = map(_get_device, (self.root.parent, Path(self.root.anchor)))
        return self.root.is_dir() and _get_device(self.root) not in other_devices

    def create_marker(self) -> None:
        """A missing `studies/` appears with its marker, so that no crash leaves it empty."""
        if (self.root / MOUNT_MARKER_NAME).exists():
            return
        directory = (
            self.root if os.path.lexists(self.root) else self.root.with_suffix(_PARTIAL_SUFFIX)
        )
        create_private_directory(directory)
        (directory / MOUNT_MARKER_NAME).touch(mode=0o600)
        sync_path(directory)
        if directory != self.root:
            sync_path(directory.rename(self.root).parent)

    def get_root_id(self) -> tuple[int, int] | None:
        """Return the device and inode of `studies/`, or None if it is missing or unreadable."""
        with contextlib.suppress(OSError):
            status = self.root.stat()
            return status.st_dev, status.st_ino
        return None

    def get_study_directory(self, study_id: StudyId) -> Path:
        return self.root / study_id.path_key

    def save_result(self, row: StudyRow) -> None:
        """Copy the result beside the study's models, in case the table and the ledger are lost."""
        path = self.get_study_directory(row.study_id) / _RESULT_NAME
        copy = StudyRow(row.study_id, row.created_time, result=row.result)
        if row.result and path.parent.is_dir() and _read_result(path) != copy:
            write_json_file(path, copy)

    def read_results(self) -> list[StudyRow]:
        """Return the intact copies of `save_result`."""
        return list(filter(None, map(_read_result, sorted(self.root.glob(f"*/{_RESULT_NAME}")))))

    def has_opt_out(self, study_id: StudyId) -> bool:
        """Return whether the administrator does not want a missing winner trained."""
        return (self.get_study_directory(study_id) / OPT_OUT_NAME).exists()

    def get_path(self, model: Model, suffix: str = "") -> Path:
        return self.get_study_directory(model.training.study_id) / (model.name + suffix)

    def read_models(self, study_id: StudyId) -> tuple[list[Model], list[Path]]:
        """Return the study's models, and the paths of its damaged descriptions."""
        models, damaged_paths = [], []
        with contextlib.suppress(FileNotFoundError):
            paths = sorted(self.get_study_directory(study_id).iterdir())
            for path in (path for path in paths if path.name.endswith(_DESCRIPTION_SUFFIX)):
                try:
                    models.append(self.accept_late_files(read_json_file(path, Model)))
                except FileNotFoundError:  # The agent has just deleted it.
                    continue
                except DamagedFileError:
                    damaged_paths.append(path)
        return models, damaged_paths

    def accept_late_files(self, model: Model) -> Model:
        """A model of format 3 that has grown was incomplete, so its digests are void."""
        if (origin := model.format_3) and (size := self.compute_size(model)) > origin.size:
            origin = replace(origin, size=size, has_grown=True)
            return replace(
                model, has_files=True, listing_digest=None, content_digest=None, format_3=origin
            )
        return model

    def compute_size(self, model: Model) -> int:
        return compute_tree_size(path) if (path := self.get_path(model)).exists() else 0

    def is_intact(self, model: Model) -> bool:
        """Hash the files, unless this store has done so since their last change."""
        path = self.get_path(model)
        key = compute_change_key(path), model.content_digest
        if path not in self._verdicts or self._verdicts[path][0] != key:
            self._verdicts[path] = key, has_digests(path, model)
        return self._verdicts[path][1]

    def add_model(self, model: Model, trial_directory: Path) -> None:
        """Durably link or copy a checkpoint. A repeated call only replaces damaged files."""
        path, partial_path = self.get_path(model), self.get_path(model, _PARTIAL_SUFFIX)
        create_private_directory(path.parent)
        if model.has_files and not has_digests(path, model):
            delete_tree(partial_path)
            try:
                link_directory(trial_directory / model.name, partial_path)
                sync_tree(partial_path)
                sync_path(path.parent)
            except OSError:
                delete_tree(partial_path)
                raise
        self.add_description(model)
        self.finish_copies(model.training.study_id)

    def add_description(self, model: Model) -> None:
        """Write the description, unless the model has an intact one."""
        try:
            read_json_file(path := self.get_path(model, _DESCRIPTION_SUFFIX), Model)
        except (FileNotFoundError, DamagedFileError):
            create_private_directory(path.parent)
            write_json_file(path, model)

    def finish_copies(self, study_id: StudyId) -> None:
        """A description commits a copy. A copy without one was interrupted."""
        for partial_path in self.get_study_directory(study_id).glob(f"*{_PARTIAL_SUFFIX}"):
            if partial_path.with_suffix(_DESCRIPTION_SUFFIX).exists():
                delete_tree(path := partial_path.with_suffix(""))
                partial_path.rename(path)
                sync_path(path.parent)
            else:
                delete_tree(partial_path)

    def add_missing_digests(self, model: Model) -> Model:
        """Hash a model of format 3, whose present files then count as the original."""
        path = self.get_path(model)
        if not model.has_files or model.content_digest or not has_digests(path, model):
            return model
        hashed = replace(model, listing_digest=compute_listing_digest(path))
        hashed = replace(hashed, content_digest=compute_content_digest(path))
        if not has_digests(path, hashed, reads_content=False):
            return model  # A file has changed during the hash.
        write_json_file(self.get_path(model, _DESCRIPTION_SUFFIX), hashed)
        return hashed

    def delete_model(self, model: Model) -> None:
        """The description goes last, so that an interrupted deletion is repeated."""
        delete_tree(path := self.get_path(model))
        self._verdicts.pop(path, None)
        if not os.path.lexists(path):
            self.get_path(model, _DESCRIPTION_SUFFIX).unlink(missing_ok=True)
