"""The shell around a `LeaderCore`, in the order of `Replica`: step, append, send."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

from msgspec.structs import replace

from blindtune.coordinator.effects import LeaderEffects
from blindtune.coordinator.leader.commands import Command, ConfirmStudy, CreateStudy, ExtendStudy
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.leader.enqueueing import EnqueueTrials
from blindtune.coordinator.leader.requesting import RequestEvaluation
from blindtune.coordinator.leader.resignation import ResignationPolicy
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.studies.holdings import Holdings
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.messages import decode_site_message, encode_message
from blindtune.protocol.roster import Roster
from blindtune.schema.api import NotFoundError, StudyConflictError, UnavailableError
from blindtune.schema.arrays import AnyArray, BoolArray
from blindtune.schema.errors import InputError
from blindtune.simulation.virtual_link import select_responsive_sites
from tests.deterministic.clocks import ReplicaClock
from tests.deterministic.crash_point import CrashPoint
from tests.deterministic.disks import VirtualLog
from tests.deterministic.network import Connection, VirtualNetwork

_APPEND_SECONDS = 0.01
_BATCH_SECONDS = 0.015
_MASK_REMOVAL_SECONDS = 0.2
_PROPOSAL_SECONDS = 0.01
# Steps without an effect cost processor time and test nothing, so their interval doubles.
_MIN_IDLE_SECONDS, _MAX_IDLE_SECONDS = 0.08, 0.5
_SNAPSHOT_PROBABILITY = 0.05
# `VirtualClients` sends these without regard to the study's limits and search space.
_CLIENT_COMMANDS = ConfirmStudy | EnqueueTrials | ExtendStudy | RequestEvaluation


def omit_record_cap(state: CampaignState, command: Command) -> Command:
    """With `overcommits_budgets`, a study with `total_noise` awaits no site's record count."""
    if isinstance(command, CreateStudy) and command.spec.total_noise and not any(state.profiles):
        return CreateStudy(replace(command.spec, record_cap=None), command.owner)
    return command


def execute_overcommitting_command(core: LeaderCore, command: Command, now: float) -> None:
    """Execute `command` without the checks that `overcommits_budgets` leaves out."""
    command = omit_record_cap(core.state, command)
    with mock.patch.object(Holdings, "compute_unclaimed_fraction", lambda *_: 1.0):
        core.execute_command(command, now)


class VirtualReplica:
    """One replica's snapshot, and its process while that runs.

    Attributes:
        is_isolated: The other replicas do not reach it, so its appends fail.
        received_commands: Each command that it has tried to execute, with the log's time.
    """

    def __init__(
        self,
        index: int,
        network: VirtualNetwork,
        log: VirtualLog,
        commands: list[Command],
        refused_study_names: set[str],
        clock: ReplicaClock,
    ) -> None:
        """`commands` is the researchers' queue. A command stays in it until it is confirmed."""
        self.index = index
        self.core: LeaderCore | None = None
        self.crash_point = CrashPoint()
        self.received_commands: list[tuple[float, Command]] = []
        self.is_running = self.is_paused = self.is_isolated = False
        self._network = network
        self._loop = network.loop
        self._log = log
        self._commands = commands
        self._refused_study_names = refused_study_names
        self.clock = clock
        clock.is_following = lambda: self.is_voting and self.core is None
        self._connections: dict[int, Connection] = {}
        self._snapshot: dict[str, AnyArray] | None = None
        self._deferred: list[tuple[Callable[..., None], tuple[Any, ...]]] = []
        self._step_time = self._idle_seconds = 0.0
        self._is_stepping = False

    @property
    def is_accepting(self) -> bool:
        return self.is_running and not self.is_paused

    @property
    def is_voting(self) -> bool:
        return self.is_accepting and not self.is_isolated

    def start_process(self, roster: Roster) -> None:
        self.is_running, self._roster, self._resignation = True, roster, ResignationPolicy(roster)

    def get_responsive_mask(self) -> BoolArray:
        site_count, links = self._roster.site_count, self._network.scenario.links
        silent_seconds = {
            index: connection.silent_seconds
            for index, connection in self._connections.items()
            if index < site_count
        }
        return select_responsive_sites(silent_seconds, site_count, links.round_trip_ms)

    def compute_priority(self, state: CampaignState) -> int:
        return self._resignation.compute_priority(state, self.get_responsive_mask(), self.core)

    def resign_if_due(self, is_outranked: bool) -> bool:
        """Return whether the production policy has ended the term."""
        assert self.core is not None
        synchronized = self.core.get_synchronized_mask()
        if self._resignation.should_resign(is_outranked, synchronized, self._loop.now):
            self.end_term(self.core)
        return self.core is None

    def load_state(self) -> CampaignState:
        """Return the state from the replica's snapshot and the rest of the log."""
        state = CampaignState()
        if self._snapshot is not None:
            state = restore_snapshot({name: array.copy() for name, array in self._snapshot.items()})
        for payload in self._log.payloads[state.log_index :]:
            state.apply_payload(payload)
        return state

    def start_term(self) -> None:
        """Lead the log's current term."""
        state = self.load_state()
        events, now = self.clock.start_term(state), self.clock.get_time()
        self.core = LeaderCore(state, self._roster, self._log.term, now, random_bytes=bytes)
        self.core.log_events(events, now)
        self._resignation.start_term(self._loop.now)
        self._worker = ProposalWorker()
        for site_index in self._connections:
            self.core.handle_connect(site_index)
        self._is_stepping, self._step_time = False, float("inf")
        self._request_step(self.core, 0.0)

    def end_term(self, core: LeaderCore | None) -> None:
        """Stop leading, if `core` still does. The connections stay open."""
        if core is not None and core is self.core and not self._defer_call(self.end_term, core):
            self.core = None

    def stop_process(self) -> None:
        self.is_running = self.is_paused = False
        self._deferred = []
        self.clock.restart_process()
        for connection in self._connections.values():
            connection.close()
        self._connections = {}
        self.end_term(self.core)

    def resume_process(self) -> None:
        self.clock.resume_monotonic_time()
        deferred, self._deferred, self.is_paused = self._deferred, [], False
        for callback, arguments in deferred:
            callback(*arguments)

    def _defer_call(self, callback: Callable[..., None], *arguments: Any) -> bool:
        if self.is_paused:
            self._deferred.append((callback, arguments))
        return self.is_paused

    def accept_connection(self, connection: Connection) -> None:
        if earlier := self._connections.get(connection.site_index):
            earlier.close()
        self._connections[connection.site_index] = connection
        if self.core:
            self.core.handle_connect(connection.site_index)
            self._request_step(self.core, _BATCH_SECONDS)

    def handle_close(self, connection: Connection) -> None:
        is_current = self._connections.get(connection.site_index) is connection
        if is_current and not self._defer_call(self.handle_close, connection):
            del self._connections[connection.site_index]
            if self.core:
                self.core.handle_disconnect(connection.site_index)

    def handle_payload(self, connection: Connection, payload: bytes) -> None:
        is_current = self._connections.get(connection.site_index) is connection
        if self._defer_call(self.handle_payload, connection, payload):
            return
        if is_current and self.core:
            try:
                message = decode_site_message(payload)
                self.clock.record_message(connection.site_index, message)
                self.core.handle_message(connection.site_index, message, self.clock.get_time())
            except RemoteProtocolError:
                connection.close()
                self.handle_close(connection)
            self._request_step(self.core, _BATCH_SECONDS)

    def _request_step(self, core: LeaderCore, delay: float) -> None:
        if (time := self._loop.now + delay) < self._step_time:
            self._step_time = time
            self._loop.call_at(time, self._start_step, core, time)

    def _start_step(self, core: LeaderCore, time: float) -> None:
        if core is not self.core or time != self._step_time:
            return
        if self._defer_call(self._start_step, core, time):
            return
        self._step_time = float("inf")
        if self._is_stepping:
            self._request_step(core, _APPEND_SECONDS)
            return
        self._is_stepping = True
        events, now, executed = self.clock.adjust_time(core), self.clock.get_time(), []
        core.log_events(events, now)
        # A deposed leader can lack a study, so the command waits for the next one.
        with contextlib.suppress(UnavailableError, NotFoundError):
            for command in self._commands:
                self._execute_command(core, command, now)
                executed.append(command)
        effects = core.run_step(now)
        if effects.payloads:
            self.clock.record_step()
        is_idle = not (effects.payloads or effects.messages or effects.proposal_requests)
        self._idle_seconds = (
            min(2 * self._idle_seconds + 0.01, _MAX_IDLE_SECONDS) if is_idle else _MIN_IDLE_SECONDS
        )
        sends = [
            (self._connections[site_index], payload)
            for site_indices, message in effects.messages
            for payload in [encode_message(message)]
            for site_index in site_indices
            if site_index in self._connections
        ]
        remaining_effects = self._perform_effects(core, effects, sends, executed)
        delay = _APPEND_SECONDS if effects.payloads else 0.0
        self._loop.call_later(delay, self._continue_step, core, remaining_effects)

    def _execute_command(self, core: LeaderCore, command: Command, now: float) -> None:
        """Accept `NotFoundError` only for a study whose creation a leader has refused."""
        if self._network.scenario.overcommits_budgets:
            command = omit_record_cap(core.state, command)
        self.received_commands.append((now, command))
        try:
            if self._network.scenario.overcommits_budgets:
                execute_overcommitting_command(core, command, now)
            else:
                core.execute_command(command, now)
        except StudyConflictError:
            if isinstance(command, CreateStudy):
                self._refused_study_names.add(command.spec.name)
        except InputError:
            if not isinstance(command, _CLIENT_COMMANDS):
                raise
        except NotFoundError:
            if isinstance(command, CreateStudy) or command.name not in self._refused_study_names:
                raise

    def _continue_step(self, core: LeaderCore, remaining_effects: Iterator[None]) -> None:
        while core is self.core:
            if self._defer_call(self._continue_step, core, remaining_effects):
                return
            try:
                next(remaining_effects)
            except StopIteration:
                return
            self.crash_point.is_reached()

    def _perform_effects(
        self,
        core: LeaderCore,
        effects: LeaderEffects,
        sends: list[tuple[Connection, bytes]],
        executed: list[Command],
    ) -> Iterator[None]:
        """Yield before each effect, where the process can crash or be paused."""
        is_unconfirmed = self.is_isolated or core.term != self._log.term
        if (executed or effects.asserts_term) and not effects.payloads and is_unconfirmed:
            self.end_term(core)
            return
        for index, payload in enumerate(effects.payloads, effects.first_index):
            yield
            if self.is_isolated or not self._log.append_payload(core.term, index, payload):
                self.end_term(core)
                return
        if effects.payloads:
            self.clock.replicate_state(core.state)
        if effects.payloads and self._network.rng.random() < _SNAPSHOT_PROBABILITY:
            self._snapshot = capture_snapshot(core.state)
        for connection, payload in sends:
            yield
            connection.send_to_site(payload)
        self._commands[:] = [
            command for command in self._commands if all(command is not done for done in executed)
        ]
        for request in effects.proposal_requests:
            result = self._worker.answer_request(request)
            self._worker.run_deferred_step()
            self._loop.call_later(_PROPOSAL_SECONDS, core.handle_proposals, result)
        for removal in effects.mask_removals:
            totals = removal.compute_totals()
            self._loop.call_later(
                _MASK_REMOVAL_SECONDS, core.handle_totals, removal.round_id, totals
            )
        self._is_stepping = False
        self._request_step(core, self._idle_seconds)
