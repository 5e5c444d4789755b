"""What one step of the leader asks its caller to do."""

from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.messages import CoordinatorMessage
from blindtune.protocol.records import LogEvent, encode_record
from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.study import Recommendation, StudySpec
from blindtune.search.results import StudyResults


@dataclass(frozen=True)
class ProposalRequest:
    """Asks for `count` proposals and a recommendation. A study has one request at a time.

    Attributes:
        warm_start: Present until the study's first `ProposalResult` in this term.
    """

    study_index: int
    spec: StudySpec
    results: StudyResults
    count: int
    queued: FloatArray
    warm_start: tuple[StudySpec, StudyResults] | None
    unfinished_study_indices: frozenset[int]


@dataclass(frozen=True)
class ProposalResult:
    """The answer to a `ProposalRequest`."""

    study_index: int
    codes: FloatArray
    recommendation: Recommendation | None
    forecasts: FloatArray | None = None


@dataclass
class LeaderEffects:
    """The caller appends `payloads` to the log, and sends `messages` only once they are durable.

    Attributes:
        first_index: The log index of the first payload.
        messages: Pairs of site indices and a message, in the order of sending.
        mask_removals: The caller passes the totals of each to `LeaderCore.handle_totals`.
    """

    first_index: int
    payloads: list[bytes] = field(default_factory=list)
    messages: list[tuple[list[int], CoordinatorMessage]] = field(default_factory=list)
    proposal_requests: list[ProposalRequest] = field(default_factory=list)
    mask_removals: list[MaskRemoval] = field(default_factory=list)


class Outbox:
    """Collects a step's effects. A logged event changes the state at once, ahead of its append."""

    def __init__(self, state: CampaignState) -> None:
        self._state = state
        self.effects = LeaderEffects(state.log_index + 1)
        self.unannounced_events: list[LogEvent] = []

    def log_event(self, event: LogEvent, now: float) -> None:
        """Apply `event` from its encoded form, as the followers will."""
        payload = encode_record(now, event)
        self._state.apply_payload(payload)
        self.effects.payloads.append(payload)
        self.unannounced_events.append(event)

    def broadcast_message(self, sites: BoolArray, message: CoordinatorMessage) -> None:
        """Send one message to each of `sites`."""
        if site_indices := np.flatnonzero(sites).tolist():
            self.effects.messages.append((site_indices, message))

    def send_messages(self, messages: Iterable[tuple[int, CoordinatorMessage]]) -> None:
        """Send each message to its own site."""
        self.effects.messages.extend(([site_index], message) for site_index, message in messages)

    def collect_effects(self) -> LeaderEffects:
        """Return the effects since the last call."""
        effects, self.effects = self.effects, LeaderEffects(self._state.log_index + 1)
        return effects
