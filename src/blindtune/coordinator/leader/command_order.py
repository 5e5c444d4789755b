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
    AcceptResult,
    Command,
    ConfirmStudy,
    CreateStudy,
    ExtendStudy,
    SetStudyState,
    convert_command,
    find_study,
)
from blindtune.coordinator.leader.enqueueing import EnqueueTrials
from blindtune.coordinator.leader.requesting import FinishSearch, RequestEvaluation
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import StudyProgress
from blindtune.protocol import records
from blindtune.schema.api import RevisionConflictError, StudyConflictError, UnavailableError
from blindtune.schema.study import StudyState

_HASH_SIZE = 15
# The first byte of a command's digest has a bit for each part of the study that it concerns.
_STATE, _TRIAL_COUNT, _MAX_SECONDS, _MAX_EPOCHS = 1, 2, 4, 8
_LIMITS = _TRIAL_COUNT | _MAX_SECONDS | _MAX_EPOCHS
# The first byte for a refused command, which conflicts with no other.
_REFUSED = 16

StudyChange: TypeAlias = SetStudyState | ExtendStudy | ConfirmStudy | AcceptResult | FinishSearch


@dataclass(frozen=True)
class OrderedCommand:
    """Executes `command` only at the study's `expected_revision`, or with None at any.

    Attributes:
        is_retry: An earlier copy may be in transit, so a refusal must apply to that one too.
    """

    command: StudyChange
    expected_revision: int | None
    is_retry: bool = False


@dataclass(frozen=True)
class IdentifiedCommand:
    """A command that needs no revision. Once a retry is refused, so is each copy with its id."""

    command: CreateStudy | EnqueueTrials | RequestEvaluation
    user: str
    request_id: str
    is_retry: bool = False

    @property
    def digest(self) -> bytes:
        return hashlib.sha256(msgspec.json.encode([self.user, self.request_id])).digest()[:16]


AnyCommand: TypeAlias = Command | OrderedCommand | IdentifiedCommand


def convert_to_events(
    state: CampaignState, command: AnyCommand, now: float
) -> list[records.LogEvent]:
    """Validate `command`, and return its events, all of which every replica can decode."""
    if isinstance(command, OrderedCommand):
        return _convert_ordered_command(state, command, now)
    if isinstance(command, IdentifiedCommand):
        events = convert_to_events(state, command.command, now)
        if events and command.digest in state.refused_requests:
            raise StudyConflictError(
                f"a copy of request_id = {command.request_id!r} has been refused, so this one has "
                "changed nothing; repeat the request with a new id if it still applies"
            )
        return events
    if (event := convert_command(state, command, now)) is None:
        return []
    if isinstance(command, EnqueueTrials) and isinstance(event, records.StudyExtended):
        event = msgspec.structs.replace(event, command_digest=_compute_digest(command))
    records.decode_record(records.encode_record(now, event))
    return [event]


def _compute_digest(command: StudyChange | EnqueueTrials) -> bytes:
    parts = _LIMITS | _STATE * isinstance(command, EnqueueTrials)
    if isinstance(command, SetStudyState):
        parts = _STATE | _LIMITS * (command.state == StudyState.CANCELLED)
    elif isinstance(command, ExtendStudy):
        parts = _TRIAL_COUNT * bool(command.trial_count) | _MAX_SECONDS * bool(command.max_seconds)
        parts |= _MAX_EPOCHS * bool(command.max_epochs)
    encoded = msgspec.json.encode([type(command).__name__, *astuple(command)])
    return bytes([parts]) + hashlib.sha256(encoded).digest()[:_HASH_SIZE]


def _list_later_digests(progress: StudyProgress, revision: int | None) -> list[bytes]:
    revisions = progress.command_revisions
    return [] if revision is None else [key for key in revisions if revisions[key] > revision]


def _compute_refusal_digest(command: StudyChange) -> bytes:
    return bytes([_REFUSED]) + _compute_digest(command)[1:]


def list_refusal_events(
    state: CampaignState, command: AnyCommand, error: Exception
) -> list[records.LogEvent]:
    """Return what to log after `convert_to_events` has raised `error`, to make that final."""
    if isinstance(command, IdentifiedCommand):
        # The client repeats a request that found the leader unavailable.
        is_final = command.is_retry and not isinstance(error, UnavailableError)
        is_new = is_final and command.digest not in state.refused_requests
        return [records.RequestRefused(command.digest)] if is_new else []
    if not isinstance(command, OrderedCommand) or isinstance(error, RevisionConflictError):
        return []
    study = state.studies_by_name.get(command.command.name)
    if not command.is_retry or study is None or study.progress.state == StudyState.CANCELLED:
        return []
    digest = _compute_refusal_digest(command.command)
    if digest in _list_later_digests(study.progress, command.expected_revision):
        return []
    return [records.CommandAccepted(study.index, digest)]


def _convert_ordered_command(
    state: CampaignState, ordered: OrderedCommand, now: float
) -> list[records.LogEvent]:
    command, expected_revision = ordered.command, ordered.expected_revision
    study = find_study(state, command.name)
    digest, progress = _compute_digest(command), study.progress
    later_digests = _list_later_digests(progress, expected_revision)
    if any(other[1:] == digest[1:] and other[0] != _REFUSED for other in later_digests):
        return []  # Another copy has been executed.
    has_conflict = any(other[0] & digest[0] for other in later_digests)
    if has_conflict or (expected_revision or 0) > progress.revision:
        raise RevisionConflictError(
            f"expected_revision = {expected_revision}, but another request has changed study "
            f"{command.name!r} to revision = {progress.revision}. This one has changed "
            "nothing; check the study, and repeat it if it still applies"
        )
    events = convert_to_events(state, command, now)
    if _compute_refusal_digest(command) in later_digests:
        raise RevisionConflictError(
            f"expected_revision = {expected_revision}, but a copy of this request has been "
            f"refused since. It has changed nothing; check study {command.name!r}, and repeat it "
            "if it still applies"
        )
    if progress.state == StudyState.CANCELLED:  # Nothing can undo that.
        return events
    if events and progress.state.is_terminal:  # The study runs again, or its result is accepted.
        digest = bytes([digest[0] | _STATE]) + digest[1:]
    if not events:
        return [records.CommandAccepted(study.index, digest)]
    (event,) = events
    return [msgspec.structs.replace(event, command_digest=digest)]
