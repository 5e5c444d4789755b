"""A local cache of the state at a log index, which shortens a restart. The log stays complete.

A snapshot is a NumPy `.npz` archive: one array per column, and a MessagePack header.
"""

import os
import zipfile
import zlib
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from blindtune.coordinator.state.campaign import OPEN_COLUMNS, CampaignState, LoggedRound
from blindtune.coordinator.state.columns import GrowingTable
from blindtune.coordinator.state.study import Study, StudyProgress
from blindtune.protocol.codec import StructDecoder, encode_struct
from blindtune.protocol.messages import Session, SiteProfile
from blindtune.protocol.records import StudyCreated
from blindtune.protocol.roster import Roster
from blindtune.schema.arrays import AnyArray, FloatArray, IntArray
from blindtune.schema.errors import BlindtuneError


class SnapshotError(BlindtuneError):
    """The snapshot is damaged or has another format version. The log can replace it."""


class _Header(msgspec.Struct):
    """Besides the version and the studies, each field is the state's attribute of that name."""

    format_version: Literal[1]
    study_headers: list[tuple[StudyCreated, StudyProgress]]
    trial_limit: int
    entry_hashes: bytearray
    time: float
    adopted_roster: Roster
    roster_indices: list[tuple[int, int]]
    sessions: list[Session | None]
    profiles: list[SiteProfile | None]
    spent_rho: FloatArray
    site_release_counts: IntArray
    release_count: int
    fallback_release_count: int
    rounds: dict[int, LoggedRound]
    highest_round_id: int


_STATE_FIELDS = _Header.__struct_fields__[3:]
# Damaged flags make zipfile expect encryption (RuntimeError) or compression (zlib.error).
_DAMAGE_ERRORS = (
    OSError,
    EOFError,
    KeyError,
    ValueError,
    RuntimeError,
    zipfile.BadZipFile,
    zlib.error,
)
_TRIAL_FIELDS = ("evaluation_ids", "study_indices", "codes")
_decode_header = StructDecoder[_Header](_Header, SnapshotError, "snapshot header").decode


def capture_snapshot(state: CampaignState) -> dict[str, AnyArray]:
    """Return arrays that later changes of `state` do not affect. Immutable rows are not copied."""
    header = _Header(
        1,
        [(study.definition, study.progress) for study in state.studies],
        state.trials.trial_limit,
        *(getattr(state, name) for name in _STATE_FIELDS),
    )
    arrays: dict[str, AnyArray] = {"header": np.frombuffer(encode_struct(header), np.uint8)}
    arrays |= {f"open/{name}": getattr(state.trials, name).copy() for name in _TRIAL_FIELDS}
    arrays |= {f"open/{name}": state.trials[name].copy() for name in OPEN_COLUMNS}
    arrays |= {f"history/{name}": array for name, array in state.history.get_columns().items()}
    for study in state.studies:
        arrays[f"enqueued/{study.index}"] = study.enqueued_codes
        for name, array in study.trials.get_columns().items():
            is_immutable = name in ("trial_id", "codes") or (
                study.progress.state.is_terminal and not study.progress.open_count
            )
            arrays[f"{study.index}/{name}"] = array if is_immutable else array.copy()
    return arrays


def write_snapshot(path: Path, arrays: dict[str, AnyArray]) -> None:
    """Replace the snapshot atomically."""
    temporary_path = path.with_suffix(".tmp")
    try:
        with temporary_path.open("wb") as file:
            np.savez(file, allow_pickle=False, **arrays)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


def read_snapshot(path: Path) -> CampaignState:
    """Return the stored state. The archive's checksums detect damage."""
    try:
        with path.open("rb") as file, np.load(file, allow_pickle=False) as archive:
            # NumPy stops reading a member before its checksum if the member's shape is damaged.
            if damaged_name := archive.zip.testzip():
                raise ValueError(f"member {damaged_name!r} has a wrong checksum")
            return restore_snapshot({name: archive[name] for name in archive.files})
    except _DAMAGE_ERRORS as error:
        raise SnapshotError(f"cannot read the snapshot {path}: {error}") from error


def restore_snapshot(arrays: dict[str, AnyArray]) -> CampaignState:
    """Return the state of `capture_snapshot`. It takes over `arrays`."""

    def restore_table(prefix: str, template: GrowingTable) -> GrowingTable:
        return GrowingTable({name: arrays[f"{prefix}/{name}"] for name in template.get_columns()})

    header = _decode_header(arrays["header"].tobytes())
    state = CampaignState()
    for name in _STATE_FIELDS:
        value = getattr(header, name)
        setattr(state, name, value.copy() if isinstance(value, np.ndarray) else value)  # Writable.
    for index, (definition, progress) in enumerate(header.study_headers):
        study = Study(index, definition, progress)
        study.enqueued_codes = arrays[f"enqueued/{index}"]
        study.trials = restore_table(str(index), study.trials)
        state.add_study(study)
    state.history = restore_table("history", state.history)
    state.trials.trial_limit = header.trial_limit
    for name in _TRIAL_FIELDS:
        setattr(state.trials, name, arrays[f"open/{name}"])
    for name in OPEN_COLUMNS:
        column = arrays[f"open/{name}"]
        state.trials.add_column(name, column.dtype, 0, column.shape[1:])
        state.trials[name][:] = column
    return state
