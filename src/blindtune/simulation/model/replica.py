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


@dataclass(frozen=True)
class LeaderCosts:
    """Seconds of the leader's one core. See journal/virtual-time-model.md.

    Attributes:
        open_evaluation: In every step.
        search_step: Per step that the search advises, in the worker processes.
        mask_word: Per unit of `MaskRemoval.estimate_cost`, in the worker processes.
        append: Until a step's records are durable. The core is free meanwhile.
    """

    received_message: float = 1e-4
    sent_message: float = 3e-5
    sync: float = 2e-3
    open_evaluation: float = 2e-7
    release: float = 5e-5
    search_step: float = 1e-3
    mask_word: float = 1e-9
    append: float = 0.01


@dataclass
class ReplicaContext:
    """What all replicas share.

    Attributes:
        commands: The researchers' queue.
        payloads: The log. A step's records enter it at once, and `state` is its fold.
    """

    loop: VirtualLoop
    network: ModelNetwork
    roster: Roster
    aggregation: PlainAggregation
    answer_request: Callable[[ProposalRequest], ProposalResult]
    tick_seconds: float
    costs: LeaderCosts
    commands: list[Command] = field(default_factory=list)
    payloads: list[bytes] = field(default_factory=list)
    state: CampaignState = field(default_factory=CampaignState)
    term: int = 0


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
        return self._resignation.compute_priority(state, sites)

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
        self.core = LeaderCore(context.state, context.roster, context.term, now, collectors)
        self._resignation.start_term(now)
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
            self._add_work(count * self._context.costs.received_message)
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
        context, costs, state = self._context, self._context.costs, core.state
        self._execute_commands(core)
        release_count, effects = state.release_count, core.run_step(time)
        context.payloads += effects.payloads
        seconds = costs.release * (state.release_count - release_count)
        for site_indices, message in effects.messages:
            is_sync = isinstance(message, Sync)
            seconds += len(site_indices) * (costs.sync if is_sync else costs.sent_message)
        self._add_work(seconds + costs.open_evaluation * len(state.trials))
        durable_time = self._idle_time + costs.append
        self._loop.call_at(durable_time, self._perform_effects, core, effects)
        exact_time = state.trials.deadline.min(initial=math.inf) - _EXACT_TIMER_SECONDS
        tick_seconds = min(context.tick_seconds, exact_time - time)
        self.request_step(max(core.get_step_interval(), tick_seconds, ACTIVE_STEP_SECONDS))

    def _perform_effects(self, core: LeaderCore, effects: LeaderEffects) -> None:
        if core is not self.core:
            return
        costs = self._context.costs
        self._context.network.send_messages(TO_SITE, self.index, effects.messages)
        for request in effects.proposal_requests:
            result = self._context.answer_request(request)
            seconds = costs.search_step * len(result.advice.steps) if result.advice else 0.0
            self._loop.call_later(seconds, core.handle_proposals, result)
        for removal in effects.mask_removals:
            seconds = costs.mask_word * removal.estimate_cost()
            self._loop.call_later(seconds, self._remove_masks, core, removal)

    def _remove_masks(self, core: LeaderCore, removal: MaskRemoval) -> None:
        core.handle_totals(removal.round_id, removal.compute_totals())
        self.request_step()
