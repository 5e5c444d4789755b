"""Keeps a delayed copy of a command from undoing a later command.

Every accepted `OrderedCommand` raises its study's revision, even if it changes nothing else: a
`resume` of a running study must also invalidate a `pause` that is still in transit.
"""

import hashlib
from dataclasses import astuple, dataclass
from typing import TypeAlias

import msgspec

from blindtune.coordinator.leader.commands import (
    Command,
    ConfirmStudy,
    ExtendStudy,
    SetStudyState,
    convert_command,
    find_study,
)
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import records
from blindtune.schema.api import RevisionConflictError
from blindtune.schema.study import StudyState

_DIGEST_SIZE = 16

StudyChange: TypeAlias = SetStudyState | ExtendStudy | ConfirmStudy


@dataclass(frozen=True)
class OrderedCommand:
    """Executes `command` only at the study's `expected_revision`, or with None at any."""

    command: StudyChange
    expected_revision: int | None


def convert_to_events(
    state: CampaignState, command: Command | OrderedCommand, now: float
) -> list[records.LogEvent]:
    """Validate `command`, and return its events, all of which every replica can decode."""
    if isinstance(command, OrderedCommand):
        return _convert_ordered_command(state, command, now)
    if (event := convert_command(state, command, now)) is None:
        return []
    records.decode_record(records.encode_record(now, event))
    return [event]


def _convert_ordered_command(
    state: CampaignState, ordered: OrderedCommand, now: float
) -> list[records.LogEvent]:
    command, expected_revision = ordered.command, ordered.expected_revision
    study = find_study(state, command.name)
    encoded = msgspec.json.encode([type(command).__name__, *astuple(command)])
    digest, progress = hashlib.sha256(encoded).digest()[:_DIGEST_SIZE], study.progress
    if expected_revision is not None and expected_revision != progress.revision:
        if progress.command_revisions.get(digest, 0) > expected_revision:
            return []  # Another copy has been executed.
        raise RevisionConflictError(
            f"expected_revision = {expected_revision}, but study {command.name!r} has "
            f"revision = {progress.revision}; the request has changed nothing"
        )
    events = convert_to_events(state, command, now)
    if progress.state == StudyState.CANCELLED:  # Nothing can undo that.
        return events
    return [*events, records.CommandAccepted(study.index, digest)]
