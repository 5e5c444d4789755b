"""The checkpoints of open trials, and the scratch directories of trainings."""

import asyncio
import contextlib
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal

import msgspec

from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION, convert_trial_ids
from blindtune.schema.files import create_private_directory, sync_path, write_file_atomically
from blindtune.site.policy import SitePolicy
from blindtune.site.training.checksums import ChecksumHeader, encode_with_checksum
from blindtune.site.training.directories import (
    DETACHED_PREFIX,
    compute_content_digest,
    compute_listing_digest,
    compute_path_key,
    copy_directory,
    delete_tree,
    detach_tree,
    make_links_relative,
    sync_tree,
)
from blindtune.site.training.training import Scores, Training

MANIFEST_FILE_NAME = "manifest.msgpack"


class CheckpointContent(msgspec.Struct, frozen=True):
    """A directory that holds `epochs` of training. It never changes, and its name is unique.

    Attributes:
        content_digest: None for a checkpoint of 0.3.0 or earlier that 0.5.0 or earlier adopted.
    """

    directory_name: str
    epochs: int
    listing_digest: str
    content_digest: str | None = None


class CheckpointManifest(msgspec.Struct, frozen=True):
    """A trial's latest finished training. Writing it commits that training.

    Attributes:
        key: Covers the trial, and what the policy runs as its trainer.
        content: None, or of fewer epochs than `training`, if the trainer diverged or did not save.
        scoring_key: Covers the policy's values on which `scores` and their charge depend.
        trainer_params: `training.params` in the types that the trainer got.
        seed: The trainer's, which the trial's later rungs keep. None for `Training.format_4_seed`.
        location_key: Covers the interpreter, and `code_directory` unless a version is pinned.
    """

    format_version: Literal[4]
    key: str
    training: Training
    content: CheckpointContent | None
    scores: Scores
    scoring_key: str
    trainer_params: dict[str, Any] | None = None
    seed: int | None = None
    location_key: str | None = None

    def get_seed(self) -> int:
        return self.training.format_4_seed if self.seed is None else self.seed


def read_whole_manifest(trial_directory: Path) -> CheckpointManifest | None:
    """Return the manifest, unless the directory of its content has changed since the commit.

    Raises OSError if the disk cannot tell.
    """
    manifest = read_manifest(trial_directory)
    content = manifest.content if manifest else None
    if content and not _has_listing(trial_directory / content.directory_name, content):
        return None
    return manifest


def read_manifest(trial_directory: Path) -> CheckpointManifest | None:
    """Return None if the manifest is missing or damaged. Raises OSError if it is unreadable."""
    try:
        encoded = (trial_directory / MANIFEST_FILE_NAME).read_bytes()
        if not msgspec.msgpack.decode(encoded, type=ChecksumHeader).matches_content(encoded):
            return None
        return msgspec.msgpack.decode(encoded, type=CheckpointManifest)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None


class TrialCheckpoint:
    """The checkpoint that `training` resumes and replaces. Its methods block on the disk.

    The trainer always works in `working_path`, so absolute paths in a checkpoint stay valid. That
    directory starts as a copy of the content that the manifest names. No other directory is ever
    resumed, so an interrupted commit, copy or deletion leaves the earlier or the later checkpoint.
    """

    def __init__(self, trial_directory: Path, training: Training, policy: SitePolicy) -> None:
        trainer = policy.get_trainer(*training.trainer_id)
        counts = policy.get_datasets()[training.trainer_id.dataset].get_record_counts()
        self._directory = trial_directory
        self._training = training
        self._trainer = trainer
        program = trainer.function, trainer.command, sorted(trainer.environment.items())
        self._key = compute_path_key(training.trial_key, training.is_confirmation, *program)
        code_directory = None if training.trainer_version else trainer.code_directory
        self._location_key = compute_path_key(trainer.python, code_directory)
        self._scoring_key = compute_path_key(counts, training.metrics)
        self.working_path = trial_directory / "checkpoint"
        self.lock_path = trial_directory / "lock"

    def find_manifest(self) -> CheckpointManifest | None:
        """Return the manifest if its content is whole, and the training can resume or reuse it."""
        try:
            manifest = read_whole_manifest(self._directory)
        except OSError:  # The trial trains from epoch 0, which fails if the error persists.
            return None
        if manifest is None or manifest.key != self._key:
            return None
        if manifest.location_key not in (None, self._location_key):
            return None
        missing_epochs = self._training.epochs - manifest.training.epochs
        has_scores = manifest.scores.values and manifest.scoring_key == self._scoring_key
        if missing_epochs < 0 or not (missing_epochs or has_scores):
            return None
        return manifest

    def restore_working_copy(self) -> CheckpointManifest | None:
        """Create `working_path`. Return the manifest that it continues, if any."""
        self.discard_working_copy()
        manifest = self.find_manifest()
        if manifest and manifest.training.epochs == self._training.epochs:
            manifest = None
        # An interrupted commit can have left a second checkpoint, whose space the copy needs.
        self._delete_other_entries(manifest.content if manifest else None)
        if manifest and manifest.content:
            copy_directory(self._directory / manifest.content.directory_name, self.working_path)
            if _has_content(self.working_path, manifest.content):
                return manifest
            self.discard_working_copy()
            manifest = None
        self.working_path.mkdir()
        return manifest

    def discard_working_copy(self) -> None:
        delete_tree(detach_tree(self.working_path))

    def prepare_commit(self) -> str:
        """Make the links in `working_path` relative, and return its `content_digest`."""
        self.working_path.mkdir(exist_ok=True)
        make_links_relative(self.working_path)
        return compute_content_digest(self.working_path)

    def commit_working_copy(self, scores: Scores, content_digest: str | None, seed: int) -> None:
        """Flush before the manifest is written, so that a power loss truncates no checkpoint."""
        sync_tree(self.working_path)
        path = self.working_path.rename(self._directory / uuid.uuid4().hex)
        sync_path(self._directory)
        digests = compute_listing_digest(path), content_digest
        content = CheckpointContent(path.name, self._training.epochs, *digests)
        self.commit_scores(scores, content, seed)

    def adopt_directory(self, name: str) -> None:
        """Commit a whole checkpoint of an earlier release. Its scores are only in the ledger."""
        path = self._directory / name
        digests = compute_listing_digest(path), compute_content_digest(path)
        content = CheckpointContent(name, self._training.epochs, *digests)
        self.commit_scores(Scores((), has_diverged=False), content, self._training.format_4_seed)

    def commit_scores(self, scores: Scores, content: CheckpointContent | None, seed: int) -> None:
        """Write the manifest, and then delete every directory but that of `content`."""
        path = self._directory / MANIFEST_FILE_NAME
        params = self._trainer.convert_params(self._training.params)
        fields = self._scoring_key, params, seed, self._location_key
        manifest = CheckpointManifest(4, self._key, self._training, content, scores, *fields)
        write_file_atomically(path, encode_with_checksum(manifest, msgspec.msgpack.encode))
        self._delete_other_entries(content)

    def _delete_other_entries(self, content: CheckpointContent | None) -> None:
        content_name = content.directory_name if content else None
        kept_names = {MANIFEST_FILE_NAME, self.lock_path.name, content_name}
        for entry in list(self._directory.iterdir()):
            if entry.name not in kept_names:
                delete_tree(entry)


def _has_content(directory: Path, content: CheckpointContent) -> bool:
    """Read every byte. Before a report, only call it in the interval that `Scores.seconds` has."""
    if not _has_listing(directory, content):
        return False
    return not content.content_digest or content.content_digest == compute_content_digest(directory)


def _has_listing(directory: Path, content: CheckpointContent) -> bool:
    try:
        return compute_listing_digest(directory) == content.listing_digest
    except FileNotFoundError:
        return False


class CheckpointStore:
    """Gives each trial the directory `checkpoints/<stable trial id>/`.

    Attributes:
        directory_id: Identifies the data directory among those of this machine.
        was_interrupted: The last agent ended during a training, without stopping it.
        renamed_ids: The trials whose directories had a name of 0.2.0 or earlier.
    """

    def __init__(self, data_directory: Path) -> None:
        data_directory = data_directory.resolve()
        self._root = data_directory / "checkpoints"
        self._scratch_root = data_directory / "scratch"
        for directory in (self._root, self._scratch_root):
            create_private_directory(directory)
        status = data_directory.stat()
        self.directory_id = compute_path_key(bytes(data_directory), status.st_dev, status.st_ino)
        scratch_paths = list(self._scratch_root.glob("[0-9a-f]" * 32))
        self.was_interrupted = bool(scratch_paths)
        self.renamed_ids: set[int] = set()
        for path in (
            *scratch_paths,
            *self._scratch_root.glob(f"{DETACHED_PREFIX}*"),
            *self._root.glob(f"{DETACHED_PREFIX}*"),
            *self._root.glob("*/checkpoint"),
        ):
            delete_tree(path)
        for path in list(self._root.iterdir()):  # Up to 0.2.0, a name had the roster version.
            if path.name.isdecimal() and int(path.name) >= 2 * IDS_PER_ROSTER_VERSION:
                with contextlib.suppress(OSError):  # An ended trial can still have the new name.
                    trial_id = convert_trial_ids(int(path.name), 1)
                    path.rename(path.with_name(str(trial_id)))
                    self.renamed_ids.add(trial_id)
        self.trial_ids = {int(path.name) for path in self._root.iterdir() if path.name.isdecimal()}

    @contextlib.contextmanager
    def open_scratch_directory(self) -> Iterator[Path]:
        """Yield the path of a directory that does not exist yet, and delete it afterwards."""
        path = self._scratch_root / uuid.uuid4().hex
        try:
            yield path
        finally:
            self.delete_directory(path)

    def register_trial(self, trial_id: int) -> Path:
        """Return the trial's directory."""
        self.trial_ids.add(trial_id)
        return self._root / str(trial_id)

    def delete_trials(self, trial_ids: set[int]) -> None:
        for trial_id in trial_ids & self.trial_ids:
            self.delete_directory(self._root / str(trial_id))
        self.trial_ids -= trial_ids

    def delete_directory(self, path: Path) -> None:
        """Unlink `path` at once, and delete its content in a thread."""
        asyncio.get_running_loop().run_in_executor(None, delete_tree, detach_tree(path))
