"""The phases of a study, and the one table of the transitions between them.

The leader refuses a command whose trigger is not in the row of the study's phase, and the fold over
the log changes a phase only through this table.
"""

import enum

import msgspec

from blindtune.schema.study import StudyState


class StudyPhase(enum.StrEnum):
    """What a study does now. `StudyState` is coarser, and says how an ended study ended."""

    QUEUED = "queued"  # Its dataset runs its limit of other studies.
    SEARCHING = "searching"
    FINAL_STAGE = "final_stage"  # It trains its best candidates again to choose the result.
    PAUSING = "pausing"  # Open evaluations finish, and the result may lack their releases.
    PAUSED = "paused"
    CANCELLING = "cancelling"  # The result may lack the last releases.
    CANCELLED = "cancelled"
    ENDED = "ended"


class Trigger(enum.StrEnum):
    """A researcher's command or, from `QUEUE` on, a decision of the leader."""

    PAUSE = "pause"
    RESUME = "resume"
    CANCEL = "cancel"
    EXTEND = "extend"
    ENQUEUE = "enqueue"
    CONFIRM = "confirm"
    ACCEPT = "accept"
    QUEUE = "queue"
    DEQUEUE = "dequeue"
    START_FINAL_STAGE = "start_final_stage"
    UPDATE_RESULT = "update_result"
    END = "end"


class Acceptance(msgspec.Struct, frozen=True):
    """Who has adopted a provisional result, and at which Unix time."""

    user: str
    time: float


_STATE_TRIGGERS = {
    StudyState.RUNNING: Trigger.RESUME,
    StudyState.PAUSED: Trigger.PAUSE,
    StudyState.CANCELLED: Trigger.CANCEL,
}


def get_state_trigger(state: StudyState) -> Trigger:
    """Return the trigger that a change to `state` stands for."""
    return _STATE_TRIGGERS.get(state, Trigger.END)


_STOPS = {Trigger.CANCEL: StudyPhase.CANCELLING, Trigger.END: StudyPhase.ENDED}

TRANSITIONS: dict[StudyPhase, dict[Trigger, StudyPhase]] = {
    StudyPhase.QUEUED: {
        Trigger.DEQUEUE: StudyPhase.SEARCHING,
        Trigger.EXTEND: StudyPhase.QUEUED,
        Trigger.ENQUEUE: StudyPhase.QUEUED,
        Trigger.PAUSE: StudyPhase.PAUSING,
        **_STOPS,
    },
    StudyPhase.SEARCHING: {
        Trigger.QUEUE: StudyPhase.QUEUED,
        Trigger.START_FINAL_STAGE: StudyPhase.FINAL_STAGE,
        Trigger.EXTEND: StudyPhase.SEARCHING,
        Trigger.ENQUEUE: StudyPhase.SEARCHING,
        Trigger.PAUSE: StudyPhase.PAUSING,
        **_STOPS,
    },
    StudyPhase.FINAL_STAGE: {
        Trigger.QUEUE: StudyPhase.QUEUED,
        Trigger.EXTEND: StudyPhase.SEARCHING,
        Trigger.ENQUEUE: StudyPhase.SEARCHING,
        Trigger.PAUSE: StudyPhase.PAUSING,
        **_STOPS,
    },
    StudyPhase.PAUSING: {
        Trigger.UPDATE_RESULT: StudyPhase.PAUSED,
        Trigger.EXTEND: StudyPhase.PAUSING,
        Trigger.ENQUEUE: StudyPhase.PAUSING,
        Trigger.RESUME: StudyPhase.SEARCHING,
        **_STOPS,
    },
    StudyPhase.PAUSED: {
        Trigger.EXTEND: StudyPhase.PAUSED,
        Trigger.ENQUEUE: StudyPhase.PAUSED,
        Trigger.RESUME: StudyPhase.SEARCHING,
        **_STOPS,
    },
    StudyPhase.CANCELLING: {Trigger.UPDATE_RESULT: StudyPhase.CANCELLED},
    StudyPhase.CANCELLED: {Trigger.ACCEPT: StudyPhase.CANCELLED},
    StudyPhase.ENDED: {
        Trigger.EXTEND: StudyPhase.SEARCHING,
        Trigger.ENQUEUE: StudyPhase.SEARCHING,
        Trigger.CONFIRM: StudyPhase.FINAL_STAGE,
        Trigger.ACCEPT: StudyPhase.ENDED,
    },
}
