"""What one step of the leader asks its caller to do."""

from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from blindtune.coordinator.state.archive import LocalStateError
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.tables import SiteReports
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.messages import CoordinatorMessage, Lead, Lease, Sync
from blindtune.protocol.records import LogEvent, encode_record
from blindtune.schema.arrays import AnyArray, BoolArray, IntArray
from blindtune.schema.study import StudySpec
from blindtune.search.advice import Advice, SearchLimits
from blindtune.search.results import Population, StudyResults


class PartialEventError(LocalStateError):
    """The state has applied a part of an event that will not be logged."""


@dataclass(frozen=True)
class SearchSetup:
    """What a worker needs once per study. `sources` are the studies of `spec.warm_start`."""

    spec: StudySpec
    population: Population
    sources: list[tuple[StudySpec, StudyResults]]


@dataclass(frozen=True)
class ProposalRequest:
    """Asks for the search's advice.

    Attributes:
        setup: Present if the worker may lack the search. With a `base_log_index` above 0, the
            worker needs the trials at that index or a later one.
        changed_rows: By column, the rows `changed_numbers` of the study's trials at `log_index`.
            No other row has changed since `base_log_index`.
    """

    study_index: int
    setup: SearchSetup | None
    base_log_index: int
    log_index: int
    changed_numbers: IntArray
    changed_rows: dict[str, AnyArray]
    limits: SearchLimits
    active_study_indices: frozenset[int]
    site_reports: SiteReports = field(default_factory=lambda: SiteReports({}, {}, {}))


@dataclass(frozen=True)
class ProposalResult:
    """The answer to a `ProposalRequest`. Without `advice`, the next request needs a `setup`.

    Attributes:
        has_raised: `error` comes from the search itself, not from its process or machine.
        slowdown: `ProposalPool.compute_slowdown` of the replica that has answered.
    """

    study_index: int
    advice: Advice | None
    error: str | None = None
    has_raised: bool = False
    slowdown: float = 1.0


@dataclass
class LeaderEffects:
    """The caller appends `payloads` to the log, and sends `messages` only once they are durable.

    Attributes:
        first_index: The log index of the first payload.
        messages: Pairs of site indices and a message, in the order of sending.
        mask_removals: The caller passes the totals of each to `LeaderCore.handle_totals`.
        defers_offers: The next step is long, so the caller should send `messages` before it.
    """

    first_index: int
    payloads: list[bytes] = field(default_factory=list)
    messages: list[tuple[list[int], CoordinatorMessage]] = field(default_factory=list)
    proposal_requests: list[ProposalRequest] = field(default_factory=list)
    mask_removals: list[MaskRemoval] = field(default_factory=list)
    defers_offers: bool = False

    @property
    def asserts_term(self) -> bool:
        """Whether the caller must confirm the term before `messages`, even without `payloads`.

        A deposed leader's `Lead` would look like a shortened log, and a lease, also that of a
        `Sync`, could follow a prune.
        """
        return any(isinstance(message, Lead | Lease | Sync) for _, message in self.messages)


class Outbox:
    """Collects a step's effects. A logged event changes the state at once, ahead of its append."""

    def __init__(self, state: CampaignState) -> None:
        self._state = state
        self.effects = LeaderEffects(state.log_index + 1)
        self.unannounced_events: list[LogEvent] = []

    def log_event(self, event: LogEvent, now: float) -> None:
        """Apply `event` from its encoded form, as the followers will."""
        payload = encode_record(now, event)
        log_index = self._state.log_index
        try:
            self._state.apply_payload(payload)
        except Exception as error:
            if self._state.log_index == log_index or isinstance(error, LocalStateError):
                raise
            raise PartialEventError(f"cannot apply {type(event).__name__}: {error!r}") from error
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
