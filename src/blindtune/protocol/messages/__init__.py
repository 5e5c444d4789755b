"""The messages between a site and the leader. One WebSocket frame carries one message.

A connection starts with `Lead`, `Hello` and `Sync`, and then follows the log through `Update`.
`Barrier` and `BarrierAnswer` pace it, and renew the `Lease` under which a site starts trainings.
A round is `Open`, `Escrow`, `Shares`, `Acknowledge`, `Plan`, `Submit` or `Abstain`, `Commit`,
and `SealedShares`. If those do not unmask it, or the leader has changed, it goes on with `Commit`,
`Confirm`, `RevealRequest` and `Reveal`. Sets of sites are bitmaps over roster positions.
A committed round that lacks a quorum also sends `LatePlan` and `Commit` to the other sites.
`RejectMacs`, `SeedRequest` and `Seeds` occur only after a site has sent something invalid.
"""

from typing import TypeAlias

from blindtune.protocol.codec import RemoteProtocolError, StructDecoder, encode_struct
from blindtune.protocol.messages.base import (
    COHORT_CLASS_COUNT,
    DEADLINE_RANK_COUNT,
    HASH_PREFIX_SIZE,
    MAX_COORDINATOR_ELEMENT_COUNT,
    MAX_COORDINATOR_MESSAGE_BYTES,
    MAX_OPEN_EVALUATIONS,
    MAX_PLAN_EVALUATIONS,
    MAX_SITE_MESSAGE_BYTES,
    NO_BYTES,
    NO_FLOATS,
    NO_IDS,
    PLAN_VERSION,
    Exposure,
    Message,
    Weight,
)
from blindtune.protocol.messages.handshake import (
    DatasetProfile,
    HeldRounds,
    Hello,
    Lead,
    RepeatedResults,
    Session,
    SiteProfile,
)
from blindtune.protocol.messages.round_requests import (
    WHOLE_PLAN,
    Commit,
    LatePlan,
    Open,
    Plan,
    RepeatResponses,
    RevealRequest,
    Scope,
    SeedRequest,
    Shares,
)
from blindtune.protocol.messages.round_responses import (
    Abstain,
    Acknowledge,
    Confirm,
    Escrow,
    RejectMacs,
    Reveal,
    SealedShares,
    Seeds,
    Submit,
)
from blindtune.protocol.messages.tracebacks import SharedTracebacks
from blindtune.protocol.messages.updates import (
    Assignment,
    Barrier,
    BarrierAnswer,
    Decline,
    DeclineReason,
    Defer,
    ExposureStatement,
    Lease,
    LogPosition,
    Ready,
    SpendingReport,
    StudyEnd,
    StudyShares,
    StudyTerms,
    Sync,
    Update,
)

__all__ = [
    "COHORT_CLASS_COUNT",
    "DEADLINE_RANK_COUNT",
    "HASH_PREFIX_SIZE",
    "MAX_COORDINATOR_MESSAGE_BYTES",
    "MAX_OPEN_EVALUATIONS",
    "MAX_PLAN_EVALUATIONS",
    "MAX_SITE_MESSAGE_BYTES",
    "NO_BYTES",
    "NO_FLOATS",
    "NO_IDS",
    "PLAN_VERSION",
    "WHOLE_PLAN",
    "Abstain",
    "Acknowledge",
    "Assignment",
    "Barrier",
    "BarrierAnswer",
    "Commit",
    "Confirm",
    "CoordinatorMessage",
    "DatasetProfile",
    "Decline",
    "DeclineReason",
    "Defer",
    "Escrow",
    "Exposure",
    "ExposureStatement",
    "HeldRounds",
    "Hello",
    "LatePlan",
    "Lead",
    "Lease",
    "LogPosition",
    "Message",
    "Open",
    "Plan",
    "Ready",
    "RejectMacs",
    "RepeatResponses",
    "RepeatedResults",
    "Reveal",
    "RevealRequest",
    "RoundRequest",
    "RoundResponse",
    "Scope",
    "SealedShares",
    "SeedRequest",
    "Seeds",
    "Session",
    "SharedTracebacks",
    "Shares",
    "SiteMessage",
    "SiteProfile",
    "SiteReport",
    "SpendingReport",
    "StudyEnd",
    "StudyShares",
    "StudyTerms",
    "Submit",
    "Sync",
    "Update",
    "Weight",
    "decode_coordinator_message",
    "decode_site_message",
    "encode_message",
]

RoundRequest: TypeAlias = (
    Shares | Plan | LatePlan | RepeatResponses | Commit | RevealRequest | SeedRequest
)
RoundResponse: TypeAlias = (
    Escrow | Acknowledge | Submit | Abstain | SealedShares | Confirm | RejectMacs | Reveal | Seeds
)
CoordinatorMessage: TypeAlias = (
    Lead | Sync | StudyShares | Update | Barrier | Lease | Open | RoundRequest
)
SiteReport: TypeAlias = Ready | Defer | Decline | SpendingReport | BarrierAnswer | SharedTracebacks
SiteMessage: TypeAlias = Hello | HeldRounds | SiteReport | RoundResponse

encode_message = encode_struct
decode_coordinator_message = StructDecoder[CoordinatorMessage](
    CoordinatorMessage,
    RemoteProtocolError,
    "coordinator message",
    max_element_count=MAX_COORDINATOR_ELEMENT_COUNT,
).decode
decode_site_message = StructDecoder[SiteMessage](
    SiteMessage, RemoteProtocolError, "site message", MAX_OPEN_EVALUATIONS
).decode
