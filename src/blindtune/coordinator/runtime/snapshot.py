"""A local cache of the state at a log index, which shortens a restart. The log stays complete.

A snapshot is a NumPy `.npz` archive: one array per column, and a MessagePack header. One of
another format version is never migrated, because that release may have folded the log differently.
"""

import math
import os
import zipfile
import zlib
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from blindtune.coordinator.state.archive import Archive, ArchivedStudy, LocalStateError
from blindtune.coordinator.state.campaign import CampaignState, LoggedRound
from blindtune.coordinator.state.exposure import ExposureMirror
from blindtune.coordinator.state.failures import FailureTable
from blindtune.coordinator.state.notifications import NotificationQueue
from blindtune.coordinator.state.rho import RhoMirror
from blindtune.coordinator.state.rollback import SuspectedRoster
from blindtune.coordinator.state.study import Study, StudyProgress
from blindtune.coordinator.state.tables import EvaluationTable
from blindtune.coordinator.state.wall_clock import WallClock
from blindtune.protocol.codec import StructDecoder, encode_struct
from blindtune.protocol.messages import Session, SiteProfile
from blindtune.protocol.quotas import QuotaTable
from blindtune.protocol.records import Capacities, StudyCreated
from blindtune.protocol.roster import Roster
from blindtune.protocol.site_faults import SiteFault
from blindtune.schema.arrays import AnyArray, IntArray
from blindtune.schema.columns import GrowingTable, list_columns
from blindtune.schema.shared_models import ModelReference


class SnapshotError(LocalStateError):
    """The snapshot is damaged or has another format version. The log can replace it."""


class _Header(msgspec.Struct, kw_only=True):
    """From `entry_hashes` on, each field is the state's attribute of that name."""

    format_version: Literal[6]
    study_headers: list[tuple[StudyCreated, StudyProgress]]
    trial_limit: int
    archived_studies: dict[int, ArchivedStudy] = {}
    open_models: dict[int, ModelReference] = {}
    entry_hashes: bytearray
    first_hash_index: int = 0
    time: float
    adopted_roster: Roster
    roster_indices: list[tuple[int, int]]
    sessions: list[Session | None]
    profiles: list[SiteProfile | None]
    site_faults: dict[int, SiteFault]
    rho: RhoMirror
    restored_version: int
    unreported_site_names: list[str] = []
    exempt_study_indices: list[int] = msgspec.field(default=[], name="spared_study_indices")
    awaits_new_roster: bool
    suspected_rosters: list[SuspectedRoster] = []
    last_suspected_version: int = 0
    site_release_counts: IntArray
    release_count: int
    fallback_release_count: int
    capacities: Capacities | None
    rounds: dict[int, LoggedRound]
    highest_round_id: int
    exposure: ExposureMirror = msgspec.field(default_factory=ExposureMirror)
    study_change_index: int = 0
    study_ends: list[tuple[int, int]] = []
    is_time_confirmed: bool
    wall_clock: WallClock = msgspec.field(default_factory=WallClock)
    restore_time: float = math.inf
    adoption_time: float
    site_restart_times: dict[int, float]
    first_format_version: int
    quotas: QuotaTable
    refused_requests: list[bytes] = []
    failures: dict[int, FailureTable]
    notifications: NotificationQueue


_STATE_FIELDS = _Header.__struct_fields__[5:]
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
_MEMBER_COUNT_OFFSET = -12  # In the ZIP format's end-of-central-directory record.
_TRIAL_FIELDS = ("evaluation_ids", "study_indices", "codes")
_decode_header = StructDecoder[_Header](_Header, SnapshotError, "snapshot header").decode


def capture_snapshot(state: CampaignState) -> dict[str, AnyArray]:
    """Return arrays that later changes of `state` do not affect. Immutable rows are not copied."""
    header = _Header(
        format_version=6,
        study_headers=[(study.definition, study.progress) for study in state.studies],
        archived_studies={study.index: study.archived for study in state.studies if study.archived},
        trial_limit=state.evaluations.trial_limit,
        open_models=state.evaluations.models,
        **{name: getattr(state, name) for name in _STATE_FIELDS},
    )
    arrays: dict[str, AnyArray] = {"header": np.frombuffer(encode_struct(header), np.uint8)}
    for prefix, table in (("open", state.evaluations), ("waiting", state.waiting)):
        for name in (*_TRIAL_FIELDS, *(column.name for column in list_columns(EvaluationTable))):
            array = getattr(table, name) if name in _TRIAL_FIELDS else table[name]
            arrays[f"{prefix}/{name}"] = array.copy()
    for prefix, history in (("history", state.history), ("former_charges", state.former_charges)):
        arrays |= {f"{prefix}/{name}": array for name, array in history.get_columns().items()}
    for study in state.studies:
        if len(study.enqueued_codes):
            arrays[f"enqueued/{study.index}"] = study.enqueued_codes
        if study.archived or not len(study.trials):
            continue
        for name, array in study.trials.get_columns().items():
            is_immutable = name == "codes" or study.is_settled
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


def read_snapshot(path: Path, archive: Archive | None = None) -> CampaignState:
    """Return the stored state."""
    try:
        return restore_snapshot(read_arrays(path), archive)
    except _DAMAGE_ERRORS as error:
        raise SnapshotError(f"{path} is not a complete snapshot: {error}") from error


def read_arrays(path: Path) -> dict[str, AnyArray]:
    """Return the arrays of `write_snapshot`. The file's checksums detect damage."""
    try:
        with path.open("rb") as file, np.load(file, allow_pickle=False) as archive:
            # NumPy stops reading a member before its checksum if the member's shape is damaged.
            if damaged_name := archive.zip.testzip():
                raise ValueError(f"member {damaged_name!r} has a wrong checksum")
            # zipfile skips the directory entries that a damaged length field covers.
            file.seek(_MEMBER_COUNT_OFFSET, os.SEEK_END)
            if int.from_bytes(file.read(2), "little") != min(len(archive.files), 0xFFFF):
                raise ValueError("the archive's directory lacks members")
            return {name: archive[name] for name in archive.files}
    except _DAMAGE_ERRORS as error:
        raise SnapshotError(f"cannot read {path}: {error}") from error


def restore_snapshot(arrays: dict[str, AnyArray], archive: Archive | None = None) -> CampaignState:
    """Return the state of `capture_snapshot`. It takes over `arrays`."""
    header = _decode_header(arrays["header"].tobytes())
    state = CampaignState()
    for name in _STATE_FIELDS:
        value = getattr(header, name)
        setattr(state, name, value.copy() if isinstance(value, np.ndarray) else value)  # Writable.
    state.size_bitmaps()
    for index, (definition, progress) in enumerate(header.study_headers):
        study = Study(index, definition, progress, state.roster)
        study.enqueued_codes = arrays.get(f"enqueued/{index}", study.enqueued_codes)
        _restore_table(study.trials, str(index), arrays)
        state.add_study(study)
    _restore_table(state.history, "history", arrays)
    _restore_table(state.former_charges, "former_charges", arrays)
    _restore_evaluations(state.evaluations, "open", arrays)
    state.evaluations.trial_limit = header.trial_limit
    state.evaluations.models = header.open_models
    _restore_evaluations(state.waiting, "waiting", arrays)
    if archive:
        state.archive = archive
    elif header.archived_studies or header.first_hash_index:
        raise SnapshotError("the snapshot needs its archive")
    state.archive_studies(header.archived_studies)
    return state


def _restore_table(table: GrowingTable, prefix: str, arrays: dict[str, AnyArray]) -> None:
    """A study without trials has no arrays."""
    keys = {name: f"{prefix}/{name}" for name in table.get_columns()}
    table.replace_rows({name: arrays[key] for name, key in keys.items() if key in arrays})


def _restore_evaluations(table: EvaluationTable, prefix: str, arrays: dict[str, AnyArray]) -> None:
    for name in _TRIAL_FIELDS:
        setattr(table, name, arrays[f"{prefix}/{name}"])
    for column in list_columns(EvaluationTable):
        table.add_column(column.name, column.dtype, column.default, table[column.name].shape[1:])
        table[column.name][:] = arrays[f"{prefix}/{column.name}"]
