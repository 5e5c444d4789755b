"""The shell around a `LeaderCore`. A cost model, and not the host's clock, times its work."""

import contextlib
import math
from collections.abc import Callable
from dataclasses import dataclass, field

from blindtune.coordinator.effects import LeaderEffects, ProposalRequest, ProposalResult
from blindtune.coordinator.leader.commands import Command, SetStudyState
from blindtune.coordinator.leader.core import ACTIVE_STEP_SECONDS, LeaderCore
from blindtune.coordinator.leader.resignation import ResignationPolicy
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.messages import Sync
from blindtune.protocol.roster import Roster
from blindtune.schema.api import NotFoundError, StudyConflictError, UnavailableError
from blindtune.simulation.model.network import AddressedMessages, ModelNetwork
from blindtune.simulation.model.rounds import PlainAggregation
from blindtune.simulation.virtual_link import TO_SITE
from blindtune.simulation.virtual_loop import VirtualLoop

# For this long before a deadline, the leader steps as often as it asks to.
_EXACT_TIMER_SECONDS = 15.0
# From an advice to the step that offers it, at the latest.
_OFFER_SECONDS = 2.0
# Costs on the leader's one core. An open evaluation costs its time in every step. See
# journal/decisions/virtual-time-model.md.
_RECEIVED_MESSAGE_SECONDS = 1e-4
_SENT_MESSAGE_SECONDS = 3e-5
_SYNC_SECONDS = 2e-3
_OPEN_EVALUATION_SECONDS = 2e-7
_RELEASE_SECONDS = 5e-5
# Costs in the worker processes: per step of the search, and per unit of `estimate_cost`.
_SEARCH_STEP_SECONDS = 1e-3
_MASK_WORD_SECONDS = 1e-9
# Until a step's records are durable. The core is free meanwhile.
_APPEND_SECONDS = 0.01


@dataclass
class ReplicaContext:
    """What all replicas share.

    Attributes:
        commands: The researchers' queue.
        payloads: The log. A step's records enter it at once, and `state` is its fold.
        term_times: When each term started.
        trace_unreleased: Called with each evaluation that closes without a release.
    """

    loop: VirtualLoop
    network: ModelNetwork
    roster: Roster
    aggregation: PlainAggregation
    answer_request: Callable[[ProposalRequest], ProposalResult]
    tick_seconds: float
    trace_unreleased: Callable[[int], None]
    commands: list[Command] = field(default_factory=list)
    payloads: list[bytes] = field(default_factory=list)
    state: CampaignState = field(default_factory=CampaignState)
    term: int = 0
    term_times: list[float] = field(default_factory=list)


class ModelReplica:
    """Implements `Candidate`.

    Attributes:
        stall_count: How many faults pause or isolate it. Either way it completes no step.
    """

    def __init__(self, index: int, context: ReplicaContext) -> None:
        self.index, self.stall_count = index, 0
        self.core: LeaderCore | None = None
        self._context, self._loop = context, context.loop
        self._resignation = ResignationPolicy(context.roster)
        self._unread: AddressedMessages = []
        self._step_time, self._idle_time = math.inf, 0.0

    @property
    def is_voting(self) -> bool:
        return not (self.stall_count or self._context.network.stopped_replica_counts[self.index])

    def load_state(self) -> CampaignState:
        return self._context.state

    def compute_priority(self, state: CampaignState) -> int:
        sites = self._context.network.get_responsive_mask(self.index)
        return self._resignation.compute_priority(state, sites, self.core)

    def resign_if_due(self, is_outranked: bool) -> bool:
        if self.core and self._resignation.should_resign(
            is_outranked, self.core.sites.is_synchronized, self._loop.now
        ):
            self.core = None
        return self.core is None

    def start_term(self) -> None:
        context, now = self._context, self._loop.now
        if context.payloads:
            arrays = capture_snapshot(context.state)
            context.state = restore_snapshot({name: array.copy() for name, array in arrays.items()})
        collectors = context.aggregation.create_collectors(context.state)
        # Salts of zeros keep the model's log reproducible.
        self.core = LeaderCore(context.state, context.roster, context.term, now, collectors, bytes)
        self._resignation.start_term(now)
        context.term_times.append(now)
        for site_index in context.network.list_connected_sites(self.index):
            self.core.handle_connect(site_index)
        self._unread, self._step_time, self._idle_time = [], now, now
        self._run_step(now)

    def end_term(self, core: LeaderCore | None) -> None:
        self.core = None

    def _get_active_core(self) -> LeaderCore | None:
        if self.core and self.core.term != self._context.term:
            self.core = None
        return None if self.stall_count else self.core

    def _add_work(self, seconds: float) -> None:
        self._idle_time = max(self._idle_time, self._loop.now) + seconds

    def handle_messages(self, received: AddressedMessages) -> None:
        """Also handle those that arrived during a stall, and request a step."""
        self._unread += received if self.core else []
        if core := self._get_active_core():
            received, self._unread, now = self._unread, [], self._loop.now
            for site_indices, message in received:
                for site_index in site_indices:
                    core.handle_message(site_index, message, now)
            count = sum(len(site_indices) for site_indices, _ in received)
            self._add_work(count * _RECEIVED_MESSAGE_SECONDS)
            self.request_step()

    def request_step(self, delay: float = 0.0) -> None:
        if (time := max(self._loop.now + float(delay), self._idle_time)) < self._step_time:
            self._step_time = time
            self._loop.call_at(time, self._run_step, time)

    def _execute_commands(self, core: LeaderCore) -> None:
        commands, self._context.commands = self._context.commands, []
        for command in commands:
            ignored = (StudyConflictError,) if isinstance(command, SetStudyState) else ()
            try:
                with contextlib.suppress(*ignored):
                    core.execute_command(command, self._loop.now)
            except (UnavailableError, NotFoundError):
                self._context.commands.append(command)

    def _run_step(self, time: float) -> None:
        if time != self._step_time:
            return
        self._step_time = math.inf
        if not (core := self._get_active_core()):
            return
        context, state = self._context, core.state
        self._execute_commands(core)
        release_count, closed_count = state.release_count, len(state.history)
        effects = core.run_step(time)
        is_unreleased = ~state.history.cohort[closed_count:].any(axis=1)
        for key in state.history.evaluation_id[closed_count:][is_unreleased].tolist():
            context.trace_unreleased(key)
        context.payloads += effects.payloads
        seconds = _RELEASE_SECONDS * (state.release_count - release_count)
        for site_indices, message in effects.messages:
            is_sync = isinstance(message, Sync)
            seconds += len(site_indices) * (_SYNC_SECONDS if is_sync else _SENT_MESSAGE_SECONDS)
        self._add_work(seconds + _OPEN_EVALUATION_SECONDS * len(state.evaluations))
        durable_time = self._idle_time + _APPEND_SECONDS
        self._loop.call_at(durable_time, self._perform_effects, core, effects)
        exact_time = state.evaluations.deadline_time.min(initial=math.inf) - _EXACT_TIMER_SECONDS
        tick_seconds = min(context.tick_seconds, exact_time - time)
        self.request_step(max(core.get_step_interval(), tick_seconds, ACTIVE_STEP_SECONDS))

    def _perform_effects(self, core: LeaderCore, effects: LeaderEffects) -> None:
        if core is not self.core:
            return
        self._context.network.send_messages(TO_SITE, self.index, effects.messages)
        for request in effects.proposal_requests:
            result = self._context.answer_request(request)
            seconds = _SEARCH_STEP_SECONDS * len(result.advice.steps) if result.advice else 0.0
            self._loop.call_later(seconds, self._deliver_proposals, core, result)
        for removal in effects.mask_removals:
            seconds = _MASK_WORD_SECONDS * removal.estimate_cost()
            self._loop.call_later(seconds, self._remove_masks, core, removal)

    def _deliver_proposals(self, core: LeaderCore, result: ProposalResult) -> None:
        """A real leader would offer the steps within its idle interval, and not a tick later."""
        core.handle_proposals(result)
        if self._context.tick_seconds > _OFFER_SECONDS and result.advice and result.advice.steps:
            self._loop.call_later(_OFFER_SECONDS, self.request_step)

    def _remove_masks(self, core: LeaderCore, removal: MaskRemoval) -> None:
        core.handle_totals(removal.round_id, removal.compute_totals())
        self.request_step()
