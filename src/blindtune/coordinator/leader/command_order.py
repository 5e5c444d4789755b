"""Keeps a delayed copy of a command from undoing a later command.

Every accepted `OrderedCommand` raises its study's revision, even if it changes nothing else: a
`resume` of a running study must also invalidate a `pause` that is still in transit. A
command is refused only if a later one concerns the same part of the study.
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

_HASH_SIZE = 15
# The first byte of a command's digest has a bit for each part of the study that it concerns.
_STATE, _TRIAL_COUNT, _MAX_SECONDS, _MAX_EPOCHS = 1, 2, 4, 8
_LIMITS = _TRIAL_COUNT | _MAX_SECONDS | _MAX_EPOCHS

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


def _compute_digest(command: StudyChange) -> bytes:
    parts = _LIMITS
    if isinstance(command, SetStudyState):
        parts = _STATE | _LIMITS * (command.state == StudyState.CANCELLED)
    elif isinstance(command, ExtendStudy):
        parts = _TRIAL_COUNT * bool(command.trial_count) | _MAX_SECONDS * bool(command.max_seconds)
        parts |= _MAX_EPOCHS * bool(command.max_epochs)
    encoded = msgspec.json.encode([type(command).__name__, *astuple(command)])
    return bytes([parts]) + hashlib.sha256(encoded).digest()[:_HASH_SIZE]


def _convert_ordered_command(
    state: CampaignState, ordered: OrderedCommand, now: float
) -> list[records.LogEvent]:
    command, expected_revision = ordered.command, ordered.expected_revision
    study = find_study(state, command.name)
    digest, progress = _compute_digest(command), study.progress
    if expected_revision is not None:
        revisions = progress.command_revisions
        later_digests = [other for other in revisions if revisions[other] > expected_revision]
        if digest in later_digests:
            return []  # Another copy has been executed.
        has_conflict = any(other[0] & digest[0] for other in later_digests)
        if has_conflict or expected_revision > progress.revision:
            raise RevisionConflictError(
                f"expected_revision = {expected_revision}, but another request has changed study "
                f"{command.name!r} to revision = {progress.revision}. This one has changed "
                "nothing; check the study, and repeat it if it still applies"
            )
    events = convert_to_events(state, command, now)
    if progress.state == StudyState.CANCELLED:  # Nothing can undo that.
        return events
    return [*events, records.CommandAccepted(study.index, digest)]
