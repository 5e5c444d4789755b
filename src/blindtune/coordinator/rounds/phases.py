"""The phases of a round, and the table of all transitions between them.

P1 rests on the shape of the table. A round that fails before its commit is aborted, and its
evaluations are planned again. A committed round keeps its evaluations until they are released or
closed, whatever fails.
"""

import enum


class Phase(enum.Enum):
    """What a round waits for."""

    ESCROW = enum.auto()
    ACKNOWLEDGEMENT = enum.auto()
    RESUMPTION = enum.auto()
    PREPARED = enum.auto()
    SUBMISSION = enum.auto()
    RESUBMISSION = enum.auto()
    SEALED_SHARES = enum.auto()
    REVEAL = enum.auto()
    REPAIR = enum.auto()
    MASK_REMOVAL = enum.auto()
    UNFINISHABLE = enum.auto()
    RELEASED = enum.auto()
    ABORTED = enum.auto()


class RoundEvent(enum.Enum):
    """Why a phase ends."""

    COMPLETED = enum.auto()
    FAILED = enum.auto()
    INVALID_ESCROW_FOUND = enum.auto()
    ALL_EVALUATIONS_CLOSED = enum.auto()


TRANSITIONS: dict[Phase, dict[RoundEvent, Phase]] = {
    Phase.ESCROW: {
        RoundEvent.COMPLETED: Phase.ACKNOWLEDGEMENT,
        RoundEvent.FAILED: Phase.ABORTED,
    },
    Phase.ACKNOWLEDGEMENT: {
        RoundEvent.COMPLETED: Phase.PREPARED,
        RoundEvent.FAILED: Phase.ABORTED,
    },
    Phase.RESUMPTION: {
        RoundEvent.COMPLETED: Phase.PREPARED,
        RoundEvent.FAILED: Phase.ABORTED,
    },
    Phase.PREPARED: {
        RoundEvent.COMPLETED: Phase.SUBMISSION,
        RoundEvent.FAILED: Phase.ABORTED,
    },
    Phase.SUBMISSION: {
        RoundEvent.COMPLETED: Phase.SEALED_SHARES,
        RoundEvent.FAILED: Phase.ABORTED,
    },
    Phase.RESUBMISSION: {
        RoundEvent.COMPLETED: Phase.SEALED_SHARES,
        RoundEvent.FAILED: Phase.ABORTED,
    },
    Phase.SEALED_SHARES: {
        RoundEvent.COMPLETED: Phase.MASK_REMOVAL,
        RoundEvent.FAILED: Phase.REVEAL,
        RoundEvent.ALL_EVALUATIONS_CLOSED: Phase.ABORTED,
    },
    Phase.REVEAL: {
        RoundEvent.COMPLETED: Phase.MASK_REMOVAL,
        RoundEvent.INVALID_ESCROW_FOUND: Phase.REPAIR,
        RoundEvent.FAILED: Phase.UNFINISHABLE,
        RoundEvent.ALL_EVALUATIONS_CLOSED: Phase.ABORTED,
    },
    Phase.REPAIR: {
        RoundEvent.COMPLETED: Phase.MASK_REMOVAL,
        RoundEvent.FAILED: Phase.UNFINISHABLE,
        RoundEvent.ALL_EVALUATIONS_CLOSED: Phase.ABORTED,
    },
    Phase.MASK_REMOVAL: {
        RoundEvent.COMPLETED: Phase.RELEASED,
        RoundEvent.FAILED: Phase.UNFINISHABLE,
        RoundEvent.ALL_EVALUATIONS_CLOSED: Phase.ABORTED,
    },
    Phase.UNFINISHABLE: {
        RoundEvent.ALL_EVALUATIONS_CLOSED: Phase.ABORTED,
    },
    Phase.RELEASED: {},
    Phase.ABORTED: {},
}

PREPARING_PHASES = (Phase.ESCROW, Phase.ACKNOWLEDGEMENT, Phase.RESUMPTION)
UNPLANNED_PHASES = (*PREPARING_PHASES, Phase.PREPARED)
SUBMITTING_PHASES = (Phase.SUBMISSION, Phase.RESUBMISSION)
COMMITTED_PHASES = tuple(
    phase for phase, events in TRANSITIONS.items() if RoundEvent.ALL_EVALUATIONS_CLOSED in events
)
