"""One replica: it follows the log, and runs the leader core whenever it holds the leadership."""

import asyncio
import collections
import contextlib
import functools
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine

import numpy as np

from blindtune.clocks import read_boot_time, read_clocks
from blindtune.concurrency import run_until_first_exit
from blindtune.coordinator.effects import PartialEventError, ProposalRequest, ProposalResult
from blindtune.coordinator.leader.clock import STEP_TIMEOUT_SECONDS, LogClock
from blindtune.coordinator.leader.command_order import (
    AnyCommand,
    convert_to_events,
    list_refusal_events,
)
from blindtune.coordinator.leader.commands import NotLeaderError
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.leader.failure_recorder import FailureRecorder
from blindtune.coordinator.leader.jobs import reserve_pending_jobs
from blindtune.coordinator.leader.resignation import ResignationPolicy
from blindtune.coordinator.leader.site_timing import SiteTiming, measure_site_timing
from blindtune.coordinator.runtime.gateway.channel import compute_batch_seconds
from blindtune.coordinator.runtime.gateway.hub import SiteGateway
from blindtune.coordinator.runtime.gateway.silence import Silence
from blindtune.coordinator.runtime.log_writer import LogWriter
from blindtune.coordinator.runtime.model_store import REQUEST_PREFIX, ModelStore
from blindtune.coordinator.runtime.proposal_pool import ProposalPool
from blindtune.coordinator.runtime.search_router import SearchRouter
from blindtune.coordinator.runtime.search_service import serve_request
from blindtune.coordinator.runtime.state_loader import StateLoader
from blindtune.coordinator.runtime.unmasking_pool import UnmaskingPool
from blindtune.coordinator.scheduling.serving import Serving
from blindtune.coordinator.state.archive import LocalStateError
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.model_retention import list_referenced_files, list_spare_files
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.failures import (
    classify_error,
    create_recovery_events,
    describe_error,
    find_failing_study,
)
from blindtune.deployment.kits import ReplicaKit
from blindtune.protocol import records
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.protocol.messages import SharedTracebacks, SiteMessage
from blindtune.protocol.messages.tracebacks import Traceback
from blindtune.protocol.roster_changes import validate_successor
from blindtune.schema.api import ERROR_TYPES_BY_STATUS, InternalError, UnavailableError
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import BlindtuneError
from blindtune.store.config import StoreConfig
from blindtune.store.interface import LeadershipLostError, LogStore, StorageError

logger = logging.getLogger(__name__)

_PRIORITY_INTERVAL_SECONDS = 0.1
# After an error in its term, a replica leaves the next election to the others.
_ERROR_BACKOFF_SECONDS = 1.0
_MODEL_MAINTENANCE_SECONDS = 1.0
# Further commands wait for the next step, so that a burst of large ones cannot end the term.
_COMMAND_SECONDS_PER_STEP = 0.1
# A step blocks the event loop, and so the messages of an append that ends meanwhile. Deferred
# offers wait up to this long for that append.
_MAX_APPEND_WAIT_SECONDS = 0.25


class Replica:
    """The leader's state runs ahead of the log, so readers take `read_state`."""

    _failures: FailureRecorder  # That of `_core`'s term.

    def __init__(
        self, kit: ReplicaKit, config: StoreConfig, store: LogStore, proposals: ProposalPool
    ) -> None:
        self.kit = kit
        self.name = kit.name
        self.store = store
        self.gateway = SiteGateway(kit, self, config.models_directory)
        self.models = ModelStore(config, store, self._list_evictable_files)
        self._proposals = proposals
        store.set_request_handler(self._answer_peer)
        store.set_applied_index(-1)
        self._unmasking = UnmaskingPool(kit.roster.active_count)
        self._loader = StateLoader(config.data_directory, config.log_path)
        self._state_lock = asyncio.Lock()
        self._is_reloading = False
        self._readable_index = self._ticks_since_step = 0
        self._message_error: Exception | None = None
        # The cause and the description of the errors that ended the latest two terms here.
        self._term_errors: collections.deque[tuple[int | str, str] | None] = collections.deque(
            maxlen=2
        )
        self._step_error: Exception | None = None
        self._reported_errors: collections.deque[str] = collections.deque(maxlen=100)
        self._get_serving = functools.lru_cache(1)(lambda _log_index: Serving(self._loader.state))
        self._core: LeaderCore | None = None
        self.shared_tracebacks: dict[int, list[Traceback]] = {}
        self._writer: LogWriter | None = None
        self._tasks: list[asyncio.Task[None]] = []
        self._resignation = ResignationPolicy(kit.roster)
        self._clock = LogClock(kit.name)
        self._has_events = asyncio.Event()
        self._commands: list[tuple[AnyCommand, asyncio.Future[BlindtuneError | None]]] = []

    @property
    def is_leader(self) -> bool:
        return self._core is not None

    def get_leader_name(self) -> str | None:
        """Return the replica that is believed to lead."""
        return self.store.get_leader_name()

    def get_time(self) -> float:
        """Return the log's current time, which a follower estimates."""
        if self._core is None:
            return self._clock.estimate_time(self._loader.state, read_boot_time())
        return self._clock.get_time(read_boot_time())

    def get_connected_mask(self) -> BoolArray:
        """Return the sites that answer this replica's pings and, if it leads, that it can use."""
        is_connected = self.gateway.get_reachable_mask()
        if self._core is not None and not self._core.state.suspected_rosters:
            is_connected &= self._core.get_synchronized_mask()
        return is_connected

    def get_slot_utilization(self) -> FloatArray:
        """Return the fraction of each site's slots that is busy, or NaN where it is unknown."""
        if self._core is not None:
            return self._core.get_slot_utilization()
        return np.full(self.kit.roster.site_count, np.nan)

    def get_site_timing(self) -> SiteTiming:
        if self._core is None:
            raise NotLeaderError(f"replica {self.name!r} is not the leader")
        return measure_site_timing(self._core)

    def get_awaited_sites(self, study: Study) -> IntArray:
        """Return the sites without which no new trial of `study` starts."""
        state = self._loader.state
        connected = self.gateway.get_responsive_mask() & self.get_connected_mask()
        serving = self._get_serving(state.log_index)
        connected = connected[: state.roster.site_count]
        if self._core:  # A site that declines the study replaces no absent one.
            connected &= self._core.sites.is_expected[: len(connected)]
            is_willing = self._core.scheduler.progress.get_study_declines(study.index) == 0
            if not is_willing.all() and serving.can_serve(study, is_willing):
                indices = serving.find_awaited_sites(study, connected & is_willing)
                return np.asarray(indices[is_willing[indices]])
        return serving.find_awaited_sites(study, connected)

    def describe_problem(self) -> str | None:
        """Return why this replica is not ready to stand in for another one, or None."""
        if problem := self.store.describe_problem() or self.gateway.describe_problem():
            return problem
        if self.store.get_verified_index() is None:
            return "its disk may be new or an old copy, and it has not caught up with a leader yet"
        if self.models.disk_problem:
            return self.models.disk_problem
        if count := self.models.count_pending_files(self._list_referenced_files()[0]):
            return f"it has yet to copy {count} shared models from the other replicas"
        return None

    def has_caught_up(self) -> bool:
        """Return whether the state has every entry that this replica has ever served."""
        index = self.store.get_verified_index()
        return index is not None and self._loader.state.log_index >= index

    async def confirm_leadership(self) -> None:
        """Raise `NotLeaderError` unless no other replica has started a term before this call."""
        if core := self._core:
            with contextlib.suppress(LeadershipLostError):
                return await self.store.confirm_leadership(core.term)
        raise NotLeaderError(f"replica {self.name!r} is not the leader")

    @contextlib.asynccontextmanager
    async def read_state(self) -> AsyncIterator[CampaignState]:
        """Yield a state that is constant until the exit, which waits until it is committed."""
        writer = None
        try:
            async with self._state_lock:
                if self._is_reloading or self._loader.state.log_index < self._readable_index:
                    raise UnavailableError(f"replica {self.name!r} is reloading its state")
                writer = self._writer
                yield self._loader.state
        finally:
            if writer and not await writer.wait_for_commit():
                raise UnavailableError(f"replica {self.name!r} stopped leading")

    async def execute_command(self, command: AnyCommand) -> None:
        """Return when `command` is durable, or raise its error."""
        if (writer := self._writer) is None:
            raise NotLeaderError(f"replica {self.name!r} is not the leader")
        future: asyncio.Future[BlindtuneError | None] = asyncio.get_running_loop().create_future()
        self._commands.append((command, future))
        self._has_events.set()
        error = await future
        if not await writer.wait_for_commit():
            raise NotLeaderError(f"replica {self.name!r} stopped leading")
        if error:
            raise error

    def handle_connect(self, site_index: int) -> None:
        if self._core is not None:
            self._core.handle_connect(site_index)
            self._has_events.set()

    def handle_disconnect(self, site_index: int) -> None:
        self.shared_tracebacks.pop(site_index, None)
        if self._core is not None:
            self._core.handle_disconnect(site_index)
            self._failures.handle_disconnect(site_index)

    def handle_message(self, site_index: int, message: SiteMessage, arrival_time: float) -> None:
        if isinstance(message, SharedTracebacks):
            self.shared_tracebacks[site_index] = message.tracebacks
            return
        if self._core is None:
            return
        self._has_events.set()
        boot_time = read_boot_time() - (time.monotonic() - arrival_time)
        self._clock.record_message(site_index, message, boot_time)
        try:
            self._core.handle_message(site_index, message, self._clock.get_time(boot_time))
            self._failures.handle_message(site_index, message)
        except RemoteProtocolError:
            raise
        except Exception as error:
            self._message_error = error  # It ends the term before the next step.
            raise RemoteProtocolError(f"its {type(message).__name__} raised {error!r}") from error

    async def run(self) -> None:
        """Follow and lead in turn, until cancelled or until the store fails."""
        try:
            await run_until_first_exit(
                self._follow_and_lead(),
                self._repeat_task(self._publish_priority, _PRIORITY_INTERVAL_SECONDS),
                self._repeat_task(self._maintain_models, _MODEL_MAINTENANCE_SECONDS),
            )
        finally:
            with contextlib.suppress(StorageError):
                await self.store.resign_leadership()
            self._unmasking.close()
            await self.models.close()
            await self._loader.wait_for_snapshot()

    async def _answer_peer(self, request: bytes) -> bytes:
        if request.startswith(REQUEST_PREFIX):
            return await self.models.answer_peer(request)
        return await serve_request(self._proposals, request)

    async def _repeat_task(self, task: Callable[[], Awaitable[None]], seconds: float) -> None:
        """Every replica runs `task` on the same state, so an error there must end none of them."""
        while True:
            try:
                await task()
            except StorageError:
                raise
            except Exception as error:
                self._report_error(error, find_failing_study(error))
            await asyncio.sleep(seconds)

    def _report_error(self, error: Exception, study: Study | None) -> None:
        """The leader fails the `study` that has caused a background task's `error`."""
        if self._core and study and not study.progress.is_final:
            self._core.fail_study(study, error)
        elif repr(error) not in self._reported_errors:
            self._reported_errors.append(repr(error))
            logger.error("a background task has failed", exc_info=error)

    def _list_referenced_files(self) -> tuple[dict[str, int], bool]:
        """Return `list_referenced_files`, and whether that covers every study."""
        state, is_complete = self._loader.state, True
        sizes: dict[str, int] = {}
        for study in filter(lambda study: study.spec.shared_models, state.studies):
            try:
                sizes |= list_referenced_files([study], state.time)
            except Exception as error:
                self._report_error(error, study)
                is_complete = False
        return sizes, is_complete

    def _has_current_state(self) -> bool:
        store, has_state = self.store, self.has_caught_up() and not self._is_reloading
        return has_state and bool(store.get_leader_name()) and not store.describe_problem()

    def _list_evictable_files(self) -> list[str]:
        state, (sizes, is_complete) = self._loader.state, self._list_referenced_files()
        if not (is_complete and self._has_current_state()):
            return []
        return [name for name in list_spare_files(state.studies, state.time) if name not in sizes]

    async def _maintain_models(self) -> None:
        """A file outlives its last reference by an hour, so an uncommitted state is good enough."""
        state, now, is_current = self._loader.state, time.monotonic(), self._has_current_state()
        for study in state.studies:
            if study.spec.shared_models:
                study.lost_digests = self.models.lost_digests
                study.upload_problem = self.models.get_upload_problem()
                study.has_worker = study.worker_expiry_time > now
        sizes, is_complete = self._list_referenced_files()
        try:
            await self.models.maintain_files(
                sizes,
                is_current and is_complete,
                lambda: list_spare_files(state.studies, state.time),
            )
        except OSError as error:
            logger.warning("cannot maintain the files of shared models: %s", error)

    async def _follow_and_lead(self) -> None:
        while True:
            await self._loader.reset_state()
            self._get_serving.cache_clear()
            self._is_reloading = False
            await run_until_first_exit(self._serve_next_term(), self._wait_for_damage())
            self._is_reloading = True
            self.store.set_applied_index(-1)
            # No later read may miss an entry that an earlier one has seen.
            committed_index = min(self._loader.state.log_index, self.store.get_head()[0])
            self._readable_index = max(self._readable_index, committed_index)
            await self.store.resign_leadership()

    async def _wait_for_damage(self) -> None:
        """Any thread can meet a damaged cache, so this polls."""
        while not self._loader.has_damaged_archive:
            await asyncio.sleep(_PRIORITY_INTERVAL_SECONDS)

    async def _serve_next_term(self) -> None:
        """Follow and then lead. Return when the state must be reloaded."""
        try:
            term = await self._follow_until_elected()
        except LocalStateError as error:
            logger.warning("cannot follow the log: %s", error)
            return
        state = self._loader.state
        validate_successor(state.adopted_roster or self.kit.roster, self.kit.roster)
        logger.info("leading term %d from log index %d", term, state.log_index)
        try:
            with contextlib.suppress(LeadershipLostError):
                await self._lead_term(term)
            self._term_errors.clear()
            logger.warning("lost the leadership of term %d", term)
        except StorageError:
            raise
        except Exception as error:
            logger.exception("ending term %d after an error, and reloading the state", term)
            cause, self._step_error = classify_error(error, error is self._step_error), None
            self._term_errors.append((cause, describe_error(error)) if cause is not None else None)
            await self.store.resign_leadership()
            await asyncio.sleep(_ERROR_BACKOFF_SECONDS)

    async def _publish_priority(self) -> None:
        sites = self.gateway.select_priority_sites(self.is_leader)
        priority = self._resignation.compute_priority(
            self._loader.state, sites, self._core, self.models.disk_problem is None
        )
        self.store.set_priority(priority, is_stale=self.gateway.get_silence() != Silence.NONE)

    async def _apply_next_entries(self) -> None:
        self.store.set_applied_index(self._loader.state.log_index)
        self._clock.record_state(self._loader.state, read_boot_time())
        for entry in await self.store.read_entries(self._loader.state.log_index):
            async with self._state_lock:
                try:
                    self._loader.apply_entry(entry)
                except Exception:
                    self._is_reloading = True
                    raise
            await asyncio.sleep(0)

    async def _follow_log(self) -> None:
        """Apply entries. Raises `InputError` at a roster that this replica's does not succeed."""
        while True:
            await self._apply_next_entries()
            adopted_roster = self._loader.state.adopted_roster
            if adopted_roster is not None and adopted_roster.digest != self.kit.roster.digest:
                validate_successor(adopted_roster, self.kit.roster)
            if any(self._loader.state.sessions):
                self._start_workers()

    def _start_workers(self) -> None:
        """The first study and a new leader need the workers, whose imports take over a second."""
        self._proposals.start_workers()
        self._unmasking.start_workers()

    async def _follow_until_elected(self) -> int:
        election = asyncio.create_task(self.store.acquire_leadership())

        async def wait_for_election() -> None:
            await election

        await run_until_first_exit(wait_for_election(), self._follow_log())
        leadership = election.result()
        while self._loader.state.log_index < leadership.last_index:
            await self._apply_next_entries()
        return leadership.term

    async def _lead_term(self, term: int) -> None:
        writer = LogWriter(self.store, term, self._loader)
        self.searches = SearchRouter(self.store, self._proposals, len(self.kit.replicas) - 1)
        try:
            await run_until_first_exit(
                self._run_steps(term, writer),
                writer.write_batches(),
                self._wait_for_stall(term),
                self.store.wait_leadership_lost(term),
            )
        finally:
            self._core, self._writer, self._is_reloading = None, None, True
            writer.close()
            self.searches.close()
            while self._tasks:
                self._tasks.pop().cancel()
            while self._commands:
                if not (future := self._commands.pop()[1]).done():
                    future.set_exception(NotLeaderError(f"replica {self.name!r} stopped leading"))

    async def _run_steps(self, term: int, writer: LogWriter) -> None:
        may_be_rolled_back = await self.store.may_be_rolled_back(term)
        async with self._state_lock:
            self._writer, self._message_error = writer, None
            state, peer_clocks = self._loader.state, self.store.get_peer_clocks()
            reading = self._clock.start_term(state, clocks := read_clocks(), peer_clocks)
            now = self._clock.get_time(clocks.monotonic_time)
            if may_be_rolled_back:
                self._log_event(writer, records.RollbackSuspected(), now)
            events, log_index = list[records.LogEvent]([reading]), state.log_index
            self._end_failing_study(writer, now)
            if state.log_index > log_index:  # Another study can end this term at its first step.
                self._log_event(writer, events.pop(), now)
                await writer.wait_for_commit()
            reserve_pending_jobs(state.studies, time.monotonic())
            core = LeaderCore(state, self.kit.roster, term, now)
            core.log_events(events, now)
            self._core, self._failures = core, FailureRecorder(state)
            for site_index in np.flatnonzero(self.gateway.get_connected_mask()).tolist():
                core.handle_connect(site_index)
            defers_offers = self._run_step(core, writer)
        self._start_workers()
        self._resignation.start_term(time.monotonic())
        while not (reason := self._find_resignation_reason(core)):
            await asyncio.sleep(compute_batch_seconds(self.kit.roster.active_count))
            if defers_offers:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_MAX_APPEND_WAIT_SECONDS):
                        await writer.wait_for_commit()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(core.get_step_interval()):
                    await self._has_events.wait()
            # Otherwise the leader's own backlog would look like the silence of sites.
            await self.gateway.deliver_arrived_messages()
            self._has_events.clear()
            for task in [task for task in self._tasks if task.done()]:
                self._tasks.remove(task)
                task.result()
            self._ticks_since_step = 0
            async with self._state_lock:
                if self._message_error:
                    raise self._message_error
                defers_offers = self._run_step(core, writer)
        logger.warning("resigning term %d: %s", term, reason)
        await writer.wait_for_commit()
        await self.store.resign_leadership()

    async def _wait_for_stall(self, term: int) -> None:
        """Return if the event loop runs, but no step does. The store detects a blocked loop."""
        self._ticks_since_step = 0
        while self._ticks_since_step * _PRIORITY_INTERVAL_SECONDS < STEP_TIMEOUT_SECONDS:
            await asyncio.sleep(_PRIORITY_INTERVAL_SECONDS)
            self._ticks_since_step += 1
        logger.warning("ending term %d: no step has run for %g s", term, STEP_TIMEOUT_SECONDS)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        """Run `coroutine` within the term, and a step after it."""
        self._tasks.append(asyncio.create_task(coroutine))
        self._tasks[-1].add_done_callback(lambda _: self._has_events.set())

    async def _propose_trials(self, core: LeaderCore, request: ProposalRequest) -> None:
        try:
            result = await self.searches.answer_request(request)
        except Exception as error:
            logger.exception("cannot route the search of study number %d", request.study_index + 1)
            result = ProposalResult(request.study_index, None, repr(error), has_raised=True)
        core.handle_proposals(result)

    async def _remove_masks(self, core: LeaderCore, removal: MaskRemoval) -> None:
        """Without totals, the round's evaluations are abandoned at their deadlines."""
        rounds, round_id = core.state.rounds, removal.round_id
        totals = await self._unmasking.compute_totals(removal, lambda: round_id in rounds)
        if totals is not None:
            core.handle_totals(round_id, totals)

    def _log_event(self, writer: LogWriter, event: records.LogEvent, now: float) -> None:
        """Log an event before the term has a core."""
        payload = records.encode_record(now, event)
        self._loader.state.apply_payload(payload)
        writer.add_payloads([payload])

    def _end_failing_study(self, writer: LogWriter, now: float) -> None:
        """An error that outlasts a reload follows from the log, and would end every term."""
        errors = self._term_errors
        if len(errors) == 2 and errors[0] and errors[1] and errors[0][0] == errors[1][0]:
            cause, detail = errors[1]
            errors.popleft()
            for event in create_recovery_events(self._loader.state, cause, detail):
                self._log_event(writer, event, now)

    def _find_resignation_reason(self, core: LeaderCore) -> str | None:
        is_outranked, synchronized = self.store.is_outranked(), core.get_synchronized_mask()
        if self._resignation.should_resign(is_outranked, synchronized, time.monotonic()):
            return "the sites that reach another replica can serve more studies"
        return None

    def _run_step(self, core: LeaderCore, writer: LogWriter) -> bool:
        """Run the core. Its messages and requests leave when all records so far are durable.

        Return `LeaderEffects.defers_offers`.
        """
        now, boot_time = self._adjust_clock(core)
        errors, end_time = [], time.monotonic() + _COMMAND_SECONDS_PER_STEP
        for pending in self._commands:
            errors.append(self._try_command(core, *pending, now))
            if time.monotonic() >= end_time:
                self._has_events.set()
                break
        core.log_events(self._failures.collect_events(), now)
        previous_index = core.state.log_index
        core.sites.barriers.lossy_count = self.gateway.count_lossy_sites()
        try:
            effects = core.run_step(now)
        except Exception as step_error:
            self._step_error = step_error
            raise
        self._failures.record_abandonments(previous_index)
        if self._failures.has_pending_events:
            self._has_events.set()
        # A command that logs nothing may have been judged on a deposed leader's state.
        if effects.payloads or errors or effects.asserts_term:
            writer.add_payloads(effects.payloads)
            writer.call_after_commit(lambda: self._clock.record_commit(now, boot_time))
        for error in errors:
            if not (future := self._commands.pop(0)[1]).done():
                future.set_result(error)
        frames = self.gateway.encode_messages(effects.messages)

        def send_effects() -> None:
            self.gateway.send_frames(frames)
            for request in effects.proposal_requests:
                self._start_task(self._propose_trials(core, request))

        if frames or effects.proposal_requests:
            writer.call_after_commit(send_effects)
        for removal in effects.mask_removals:
            self._start_task(self._remove_masks(core, removal))
        return effects.defers_offers

    def _adjust_clock(self, core: LeaderCore) -> tuple[float, float]:
        """Return the log's time for the next step, and the boot clock's."""
        peer_clocks = self.store.get_peer_clocks()
        reading = self._clock.adjust_time(core, clocks := read_clocks(), peer_clocks)
        now = self._clock.get_time(clocks.monotonic_time)
        core.log_events([reading] if reading else [], now)
        return now, clocks.monotonic_time

    def _try_command(
        self,
        core: LeaderCore,
        command: AnyCommand,
        future: asyncio.Future[BlindtuneError | None],
        now: float,
    ) -> BlindtuneError | None:
        """Return an error that precedes any change of the state. A later one ends the term."""
        try:
            events = convert_to_events(core.state, command, now)
        except LocalStateError as error:
            return UnavailableError(f"replica {self.name!r} must reload its state: {error}")
        except tuple(ERROR_TYPES_BY_STATUS.values()) as error:
            core.log_events(list_refusal_events(core.state, command, error), now)
            return error
        except Exception as error:
            logger.exception("cannot convert a command")
            return _describe_failed_command(error)
        try:
            core.log_events(events, now)
        except PartialEventError as error:
            if not future.done():  # A retry would end the next leader's term too.
                future.set_exception(_describe_failed_command(error))
            raise
        return None


def _describe_failed_command(error: Exception) -> InternalError:
    return InternalError(f"the request failed in the leader, and has changed nothing: {error!r}")
