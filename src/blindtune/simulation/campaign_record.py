"""What the driver collects from the coordinator and the processes, stored for the report."""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from blindtune.schema.api import RecommendedTrial, Study
from blindtune.schema.errors import InputError
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.schema.files import read_file_bytes
from blindtune.simulation.cluster.resources import RoleUsage

_RECORD_FILE = "campaign.json"
_MAX_FILE_BYTES = 2**31


class CampaignRecord(msgspec.Struct, kw_only=True):
    """Times are Unix times.

    Attributes:
        studies: The studies that were created, with their `recommendations` in the same order.
        link_byte_counts: Per site, the bytes sent and received. None without shaped links.
        process_failures: The processes that ended without a fault of the scenario.
        has_unscheduled_faults: Whoever ran the machines may have injected faults of their own.
    """

    format_version: Literal[1] = 1
    start_time: float
    end_time: float
    studies: list[Study]
    recommendations: list[list[RecommendedTrial]]
    leader_fault_times: list[float] = []
    link_byte_counts: list[tuple[int, int]] | None = None
    resources: dict[str, RoleUsage] = {}
    process_failures: list[str] = []
    has_unscheduled_faults: bool = False


def save_campaign(
    directory: Path, record: CampaignRecord, evaluations: Sequence[EvaluationColumns]
) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for index, columns in enumerate(evaluations):
        (directory / f"study-{index}.npz").write_bytes(columns.encode_npz())
    (directory / _RECORD_FILE).write_bytes(msgspec.json.encode(record))


def load_campaign(directory: Path) -> tuple[CampaignRecord, list[EvaluationColumns]]:
    path = directory / _RECORD_FILE
    try:
        record = msgspec.json.decode(read_file_bytes(path, _MAX_FILE_BYTES), type=CampaignRecord)
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error
    paths = (directory / f"study-{index}.npz" for index in range(len(record.studies)))
    contents = (read_file_bytes(path, _MAX_FILE_BYTES) for path in paths)
    return record, list(map(EvaluationColumns.decode_npz, contents))
