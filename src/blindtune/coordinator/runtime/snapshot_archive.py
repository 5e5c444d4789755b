"""Keeps ended studies' tables in files beside the snapshot. Both are a cache of the log."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from blindtune.coordinator.runtime.snapshot import SnapshotError, read_arrays, write_snapshot
from blindtune.coordinator.state.archive import ArchivedStudy, RecommendationHistory
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol.codec import StructDecoder, encode_struct
from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.schema.errors import BlindtuneError
from blindtune.schema.files import sync_path
from blindtune.schema.study import Recommendation
from blindtune.store.archive import find_entry_hash

_TABLE_NAMES = ("trials", "history", "recommendations")
_decode_recommendations = StructDecoder[RecommendationHistory](
    RecommendationHistory, SnapshotError, "archived recommendations"
).decode


@dataclass(frozen=True)
class EndedStudy:
    """Views of an ended study's tables, which no later entry changes. `history` has all studies."""

    study: Study
    key: str
    recommendation: Recommendation | None
    recommendations: RecommendationHistory
    winner_codes: FloatArray
    trials: dict[str, AnyArray]
    history: dict[str, AnyArray]

    @property
    def is_current(self) -> bool:
        """Whether the study's tables and winner are still the captured ones."""
        study = self.study
        has_same_trials = len(study.trials) == len(self.trials["codes"])
        return study.is_settled and has_same_trials and study.recommendation is self.recommendation


def capture_ended_studies(state: CampaignState) -> list[EndedStudy]:
    """Return the studies that can be archived."""
    version, history = state.get_entry_hash(state.log_index).hex()[:16], state.history.get_columns()
    return [
        EndedStudy(
            study,
            f"{study.index}-{version}",
            study.recommendation,
            RecommendationHistory(study.progress.recommendations.copy()),
            study.create_end().winner_codes.copy(),
            study.trials.get_columns(),
            history,
        )
        for study in state.studies
        if not study.archived and study.is_settled
    ]


class FileArchive:
    """Implements `Archive`. Its methods block on the disk, and raise `SnapshotError` at damage.

    Attributes:
        damaged_keys: The studies of which a table could not be read.
        lacks_entry_hash: A hash could not be read from the log file.
    """

    def __init__(self, directory: Path, log_path: Path) -> None:
        self._directory = directory
        self._log_path = log_path
        self.damaged_keys: set[str] = set()
        self.lacks_entry_hash = False

    def _get_path(self, key: str, name: str) -> Path:
        return self._directory / f"{key}.{name}.npz"

    def read_table(self, key: str, name: str) -> dict[str, AnyArray]:
        try:
            return read_arrays(self._get_path(key, name))
        except SnapshotError:
            self.damaged_keys.add(key)
            raise

    def read_recommendations(self, key: str) -> RecommendationHistory:
        return _decode_recommendations(self.read_table(key, "recommendations")["encoded"].tobytes())

    def read_entry_hash(self, index: int) -> bytes:
        try:
            if (entry_hash := find_entry_hash(self._log_path, index)) is None:
                raise SnapshotError(f"{self._log_path} does not have it")
        except (BlindtuneError, OSError) as error:
            self.lacks_entry_hash = True
            raise SnapshotError(f"cannot read the hash of log entry {index}: {error}") from error
        return entry_hash

    def require_studies(self, keys: set[str]) -> None:
        for path in (self._get_path(key, name) for key in keys for name in _TABLE_NAMES):
            if not path.exists():
                raise SnapshotError(f"{path} is missing")

    def write_study(self, ended: EndedStudy) -> ArchivedStudy:
        rows = np.flatnonzero(ended.history["study_index"] == ended.study.index)
        history = {name: column[rows] for name, column in ended.history.items()}
        self._directory.mkdir(exist_ok=True)
        encoded = np.frombuffer(encode_struct(ended.recommendations), np.uint8)
        tables = ended.trials, history, {"encoded": encoded}
        for name, columns in zip(_TABLE_NAMES, tables, strict=True):
            write_snapshot(self._get_path(ended.key, name), columns)
        sync_path(self._directory)
        self.damaged_keys.discard(ended.key)
        return ArchivedStudy(
            ended.key,
            len(rows),
            int(history["plan_index"].max(initial=0)),
            np.bitwise_or.reduce(history["charged"]).tobytes(),
            ended.winner_codes,
        )

    def retain_studies(self, keys: set[str]) -> None:
        """Delete all other files."""
        for path in self._directory.glob("*"):
            if path.name.partition(".")[0] not in keys:
                path.unlink()
