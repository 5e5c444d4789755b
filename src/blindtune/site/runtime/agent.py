"""The site agent: connects the protocol core to the replicas, the ledger and the trainers."""

import asyncio
import concurrent.futures
import contextlib
import itertools
import logging
import math
import random
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeAlias

import numpy as np

from blindtune.clocks import ElapsedClock, read_boot_time
from blindtune.concurrency import run_until_first_exit
from blindtune.crypto.keys import IdentityKey
from blindtune.deployment.kits import SiteKit
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.handshake import is_copied
from blindtune.protocol.messages import (
    NO_IDS,
    CoordinatorMessage,
    Lead,
    StudyEnd,
    StudyTerms,
    Sync,
    decode_coordinator_message,
    encode_message,
)
from blindtune.protocol.roster import Roster
from blindtune.protocol.trial_table import find_sorted
from blindtune.schema.errors import InputError
from blindtune.schema.shared_models import ModelReference
from blindtune.site.core.effects import SiteEffects, SiteRules, TrainingBatch
from blindtune.site.core.fail_stop import describe_stop, require_running
from blindtune.site.core.state_machine import SiteCore
from blindtune.site.ledger.state import LedgerState
from blindtune.site.ledger.store import Ledger, create_ledger_owner, open_ledger
from blindtune.site.runtime.connection import (
    ConnectionSettings,
    Endpoint,
    ReplicaConnection,
    get_endpoints,
)
from blindtune.site.runtime.network_errors import ConnectionDroppedError, DisplacedError
from blindtune.site.runtime.redundancy import RedundantConnections
from blindtune.site.runtime.result_batcher import ResultBatcher
from blindtune.site.runtime.status import reset_activity
from blindtune.site.shared_models.download import download_model
from blindtune.site.training.backend import TrainerBackend

logger = logging.getLogger(__name__)

KEPT_NOTICE_COUNT = 5
# The longest time for which an alarm's write blocks the event loop.
_ALARM_WRITE_TIMEOUT_SECONDS = 1.0

# After this many ping intervals without traffic, only the keepalives remain.
QUIET_PING_COUNT = 5

# Of two agents with one kit, the earlier reconnects within this time, and the later then exits.
NEWCOMER_SECONDS = 5.0

# The core answers the original of an older copy again, with the same bytes.
_MAX_EARLY_PAYLOAD_COUNT = 64

CoreFactory: TypeAlias = Callable[[Roster, int, IdentityKey, SiteRules, LedgerState], SiteCore]


def create_site_core(
    roster: Roster, site_index: int, key: IdentityKey, rules: SiteRules, ledger: LedgerState
) -> SiteCore:
    return SiteCore(
        roster,
        site_index,
        key,
        rules,
        ledger,
        get_time=ElapsedClock().get_time,
        get_monotonic_time=read_boot_time,
    )


@contextlib.contextmanager
def _drop_connection_on_error() -> Iterator[None]:
    try:
        yield
    except RemoteProtocolError as error:
        raise ConnectionDroppedError(f"protocol error: {str(error)!r}") from error


class SiteAgent:
    """One site. It has no global state, so several agents can share an event loop.

    `on_synchronized` is called whenever the site has caught up with a leader's log.
    `on_study_end` is called before the ledger moves past that end, so a crash cannot lose one.
    `on_effects` is called after every event that can change `SiteCore.may_call_trainer`.

    Attributes:
        ledger: Exists once `has_opened_ledger` is set.
        core: Exists once `has_started` is set.
        has_changed: Set after every event that can change the status. An observer clears it.
        notices: The core's latest notices, such as why it declined a study.
    """

    core: SiteCore
    ledger: Ledger

    def __init__(
        self,
        kit: SiteKit,
        data_directory: Path,
        rules: SiteRules,
        backend: TrainerBackend,
        *,
        create_core: CoreFactory = create_site_core,
        on_synchronized: Callable[[SiteCore], None] = lambda core: None,
        on_study_end: Callable[[StudyTerms, StudyEnd], None] = lambda terms, end: None,
        on_effects: Callable[[], None] = lambda: None,
        endpoints: Sequence[Endpoint] | None = None,
        settings: ConnectionSettings | None = None,
    ) -> None:
        self.kit = kit
        self.data_directory = data_directory
        self.rules = rules
        self.backend = backend
        self.has_opened_ledger = asyncio.Event()
        self.has_started = asyncio.Event()
        self.has_changed = asyncio.Event()
        self.notices: deque[str] = deque(maxlen=KEPT_NOTICE_COUNT)
        self._create_core = create_core
        self._on_synchronized = on_synchronized
        self._on_study_end = on_study_end
        self._on_effects = on_effects
        self._has_new_sync = False
        self._ids_cancelled_during_write = NO_IDS
        self._alarms: list[str] = []
        self._alarm_writes: list[concurrent.futures.Future[None]] = []
        self._is_ledger_open = False
        self._has_alarms = asyncio.Event()
        self._errors_since_sync: dict[int, str | None] = {}
        self._first_connect_time = math.inf
        self._settings = settings = settings or ConnectionSettings()
        self._has_traffic = asyncio.Event()
        self._has_effects = asyncio.Event()
        self._ssl_context = ssl_context = kit.create_ssl_context()
        self.connections = [
            ReplicaConnection(index, endpoint, ssl_context, settings, self)
            for index, endpoint in enumerate(endpoints or get_endpoints(kit))
        ]
        self._redundancy = RedundantConnections(
            self.connections, ssl_context, settings, lambda: self.core.leader, self.handle_copy
        )
        # The copies that the core has handled before their originals arrived.
        self._early_payloads: deque[bytes] = deque(maxlen=_MAX_EARLY_PAYLOAD_COUNT)

    async def run(self) -> None:
        """Serve until cancelled. Raises LedgerError, without sending more, if a write fails."""
        kit = self.kit
        owner = create_ledger_owner(kit.roster, kit.site_index)
        async with open_ledger(self.data_directory, owner, reset_activity) as self.ledger:
            self._is_ledger_open = True
            try:
                await run_until_first_exit(self._serve_replicas(), self._watch_alarms())
            finally:
                self._is_ledger_open = False
                if self.has_started.is_set() and self.core.stop_cause is not None:
                    self._alarms.append(describe_stop(self.core.stop_cause))
                await self._record_alarms()

    async def _serve_replicas(self) -> None:
        kit = self.kit
        batcher = ResultBatcher(self._has_effects.set, kit.roster.active_count)
        # Its waiters read the state that `backend.open` creates before its first await.
        self.has_opened_ledger.set()
        await self.backend.open(batcher)
        try:
            self.core = self._create_core(
                kit.roster, kit.site_index, kit.identity_key, self.rules, self.ledger.state
            )
            self.has_started.set()
            self._has_effects.set()
            await run_until_first_exit(
                self._process_effects(),
                self._ping_replicas(),
                self._redundancy.follow_leader(),
                batcher.deliver_reports(self.core),
                *(connection.maintain_connection() for connection in self.connections),
            )
        finally:
            await self.backend.close()

    async def _watch_alarms(self) -> None:
        """Unlike `_process_effects`, this also runs during `backend.open`."""
        while True:
            await self._has_alarms.wait()
            self._has_alarms.clear()
            await self._record_alarms()

    def _start_alarm_write(self, core_alarms: Sequence[str] = (), is_durable: bool = True) -> None:
        alarms, self._alarms = [*core_alarms, *self._alarms], []
        if alarms:
            for alarm in alarms:
                logger.error("alarm at site %r: %r", self.kit.name, alarm)
            self._alarm_writes.append(self.ledger.record_alarms(alarms, is_durable))

    async def _record_alarms(self) -> None:
        """Wait for the alarms' writes. Raises LedgerError."""
        self._start_alarm_write()
        writes, self._alarm_writes = self._alarm_writes, []
        for write in writes:
            # A cancellation would drop a write that is queued for the ledger's thread.
            await asyncio.shield(asyncio.wrap_future(write))

    def raise_alarm(self, message: str) -> None:
        """Block until the alarm is durable: after a kill, its cause may not recur."""
        self._alarms.append(message)
        if self._is_ledger_open:
            is_disk_slow = not all(write.done() for write in self._alarm_writes)
            self._start_alarm_write()
            if not is_disk_slow:
                concurrent.futures.wait(self._alarm_writes, _ALARM_WRITE_TIMEOUT_SECONDS)
        self._has_alarms.set()
        self._has_effects.set()

    def raise_private_alarm(self, message: str) -> None:
        """Write an alarm that can depend on a record, and leave its sync to the next entries.

        A wait or a sync would delay the site's next response, which the coordinator can time.
        """
        self._alarms.append(message)
        if self._is_ledger_open:
            self._start_alarm_write(is_durable=False)
        self._has_alarms.set()

    def request_effects(self) -> None:
        """Collect the core's effects after a change that no message or report caused."""
        self._has_effects.set()

    def repeat_handshake(self, reason: str) -> None:
        """Reconnect to the leader, which learns a site's profile only from its `Hello`."""
        if self.has_started.is_set() and (leader := self.core.leader) is not None:
            self.handle_disconnect(leader)
            if outbox := self.connections[leader].outbox:
                outbox.close(reason)

    async def download_model(self, model: ModelReference, path: Path, failure_count: int) -> None:
        """Prefer a follower, since the leader's link carries the rounds. Each failure moves on."""
        count = len(self.connections)

        def rank_replica(index: int) -> tuple[int, ...]:
            is_offline = not self.connections[index].is_connected
            return is_offline, index == self.core.leader, (index + self.kit.site_index) % count

        replica = sorted(range(count), key=rank_replica)[failure_count % count]
        endpoint = self.connections[replica].endpoint
        await download_model(model, path, endpoint, self._ssl_context, self._settings)

    def find_connection_problem(self, replica: int) -> str | None:
        """Return None only if the connection is open and the site has caught up with a leader."""
        connection = self.connections[replica]
        if not self.has_started.is_set():
            return "waiting for the check of a new trainer"
        if not connection.is_connected:
            return connection.last_error or "connecting"
        if self.core.is_synchronized:
            return None
        return f"not synchronized: {self._errors_since_sync.get(replica, 'waiting for a leader')}"

    def handle_connect(self, replica: int) -> None:
        self._first_connect_time = min(self._first_connect_time, time.monotonic())
        self.core.handle_connect(replica)
        self._has_effects.set()

    def handle_disconnect(self, replica: int) -> None:
        self.core.handle_disconnect(replica)
        self._has_traffic.set()
        self._has_effects.set()

    def handle_error(self, replica: int) -> None:
        self._errors_since_sync[replica] = self.connections[replica].last_error
        self.has_changed.set()

    def handle_displacement(self, replica: int) -> None:
        if time.monotonic() - self._first_connect_time < NEWCOMER_SECONDS:
            raise InputError(str(DisplacedError()))
        self.raise_alarm(str(DisplacedError()))

    def handle_payload(self, replica: int, payload: bytes) -> None:
        """Handle one frame from the main connection to `replica`."""
        if payload in self._early_payloads:
            self._early_payloads.remove(payload)
            return
        with _drop_connection_on_error():
            self._handle_message(replica, decode_coordinator_message(payload))

    def handle_copy(self, replica: int, payload: bytes) -> None:
        """Handle one frame from a redundant connection, unless it must await its original."""
        with _drop_connection_on_error():
            message = decode_coordinator_message(payload)
            if is_copied(message) and self.core.can_answer_early(replica, message):
                self._handle_message(replica, message)
                self._early_payloads.append(payload)

    def _handle_message(self, replica: int, message: CoordinatorMessage) -> None:
        self._has_effects.set()
        if isinstance(message, Lead):  # A leader repeats its requests after a handshake.
            self._early_payloads.clear()
        self.core.handle_message(replica, message)
        self._cancel_trainings()
        self._has_traffic.set()
        self._has_new_sync |= isinstance(message, Sync) and self.core.is_synchronized

    def _cancel_trainings(self) -> None:
        if len(cancelled_ids := self.core.collect_cancelled_ids()):
            self.backend.cancel_evaluations(cancelled_ids)
            self._ids_cancelled_during_write = np.append(
                self._ids_cancelled_during_write, cancelled_ids
            )

    async def _ping_replicas(self) -> None:
        """Find dead connections during traffic, and for a while after it: a failure ends it too.

        A disconnection counts as traffic, because its cause can have hit the other connections.
        """
        received_counts = [0] * len(self.connections)
        while True:
            await self._has_traffic.wait()
            quiet_count = 0
            while quiet_count < QUIET_PING_COUNT:
                self._has_traffic.clear()
                for replica, connection in enumerate(self.connections):
                    # During a long download, only these pings tell the leader that it has sites.
                    is_leader = replica == self.core.leader
                    if is_leader or connection.bytes_received == received_counts[replica]:
                        connection.request_ping(requires_pong=not is_leader)
                    received_counts[replica] = connection.bytes_received
                await asyncio.sleep(self._settings.ping_interval_seconds * (0.5 + random.random()))
                quiet_count = 0 if self._has_traffic.is_set() else quiet_count + 1

    async def _process_effects(self) -> None:
        """Persist, then send, then train. Events that arrive during a write share the next one."""
        while True:
            await self._has_effects.wait()
            self._has_effects.clear()
            effects = self.core.collect_effects()
            self._cancel_trainings()
            self._ids_cancelled_during_write = NO_IDS
            # A message belongs to the connection that it answers, not to one that opens during
            # the write.
            outboxes = [connection.outbox for connection in self.connections]
            position = self.ledger.state.position
            for end in effects.study_ends:
                if end.study_index < len(studies := self.ledger.state.catalog.terms):
                    self._on_study_end(studies[end.study_index], end)
            self._start_alarm_write(effects.alarms)  # The entries can erase their cause.
            await self.ledger.append_entries(effects.entries, effects.is_durable)
            require_running(self.core)  # The back end reads the ledger's state below.
            for replica, message in effects.messages:
                outbox = outboxes[replica]
                if outbox is not None and not self.core.is_overdue(message, effects):
                    outbox.put_payload(payload := encode_message(message))
                    if is_copied(message):
                        self._redundancy.send_copies(replica, payload)
                    self._has_traffic.set()
            self._update_backend(effects, self.ledger.state.position != position)
            self.notices.extend(effects.notices)
            for notice in effects.notices:
                logger.warning("site %r: %r", self.kit.name, notice)
            await self._record_alarms()
            self.has_changed.set()

    def _drop_obsolete_trainings(self, batches: list[TrainingBatch]) -> list[TrainingBatch]:
        """Remove the evaluations that closed or were cancelled during the write."""
        ids = np.concatenate([batch.evaluation_ids for batch in batches])
        is_closed = self.ledger.state.trials.find_rows(ids) < 0
        if is_closed.any():  # Otherwise a promoted trial's next rung would await their results.
            self.core.handle_interruptions(ids[is_closed])
            self._has_effects.set()
        is_kept = ~is_closed & (find_sorted(np.sort(self._ids_cancelled_during_write), ids) < 0)
        if is_kept.all():
            return batches
        ends = list(itertools.accumulate(len(batch.evaluation_ids) for batch in batches))
        return list(map(TrainingBatch.select_rows, batches, np.split(is_kept, ends[:-1])))

    def _update_backend(self, effects: SiteEffects, has_new_update: bool) -> None:
        if len(effects.ended_trial_ids):
            self.backend.end_trials(effects.ended_trial_ids)
        batches = effects.trainings
        if batches and (has_new_update or len(self._ids_cancelled_during_write)):
            batches = self._drop_obsolete_trainings(batches)
        for batch in batches:
            if len(batch.evaluation_ids):
                self.backend.start_trainings(batch)
        if self._has_new_sync:
            self._has_new_sync = False
            self._errors_since_sync.clear()
            self._on_synchronized(self.core)
        self._on_effects()
