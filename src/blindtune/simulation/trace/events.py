"""The events of a site's trace. Times are Unix times, or virtual times. No event holds a score."""

from typing import Literal, TypeAlias

import msgspec

TRAINING_TIME_UNIT_SECONDS = 0.01


class Event(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    time: float


class Started(Event, frozen=True):
    """A site process starts, with no connection and no training, from this ledger position."""

    format_version: Literal[1]
    log_index: int


class Connected(Event, frozen=True):
    replica: int


class Disconnected(Event, frozen=True):
    replica: int


class Received(Event, frozen=True):
    """A message from a replica.

    Attributes:
        kind: The class name of the message.
        round_id: None for a message outside a round.
        digest: The key of the message in the trace's message store. Empty for `Open`, `Shares`
            and `RevealRequest`, which are not stored. Of a `LatePlan`, only the plan is stored.
        is_accepted: The sender was the site's leader, and the connection stayed open.
    """

    replica: int
    kind: str
    round_id: int | None
    digest: bytes
    is_accepted: bool


class Sent(Event, frozen=True):
    """A message that the core emitted. A crash before the ledger's write can still lose it.

    Attributes:
        evaluation_ids: Packed ids of a `Ready`, `Decline` or `Abstain`; otherwise empty.
        is_dropped: A simulated dropout suppressed the message.
        reason: The `DeclineReason` of a `Decline`; otherwise 0.
    """

    replica: int
    kind: str
    round_id: int | None
    evaluation_ids: bytes
    is_dropped: bool
    reason: int = 0


class Trained(Event, frozen=True):
    """Trainings that start now.

    Attributes:
        evaluation_ids: Packed.
        remaining_times: Packed, in `TRAINING_TIME_UNIT_SECONDS`: when each finishes or would have.
        silent_ids: Packed: those that the site never reports.
    """

    evaluation_ids: bytes
    remaining_times: bytes
    silent_ids: bytes


class Charged(Event, frozen=True):
    """The ledger reserves the cost of these evaluations. `evaluation_ids` is packed."""

    evaluation_ids: bytes


class Failed(Event, frozen=True):
    """The trainer reported that these trainings failed. `evaluation_ids` is packed."""

    evaluation_ids: bytes


class Suspended(Event, frozen=True):
    """The site's rules reported that the trainer of this study is suspended."""

    study_index: int


class Spent(Event, frozen=True):
    """The ledger's sums of charges changed. The units are decimal integers."""

    units: str
    exposure_units: str


class Alarm(Event, frozen=True):
    text: str


class Stalled(Event, frozen=True):
    """The site's process did not run from `start_time` until now."""

    start_time: float


class Traffic(Event, frozen=True):
    """The WebSocket payload bytes of this process so far."""

    bytes_sent: int
    bytes_received: int


TraceEvent: TypeAlias = (
    Started
    | Connected
    | Disconnected
    | Received
    | Sent
    | Trained
    | Charged
    | Failed
    | Suspended
    | Spent
    | Alarm
    | Stalled
    | Traffic
)
