"""The replica's end of the gateway: it maps sites to connections, and encodes its messages.

TLS, framing, decompression and signatures cost more than the round engine, and a broadcast to
every site would stall it. So a large roster's connections are in worker processes.
"""

import asyncio
import contextlib
import logging
import multiprocessing
import os
import pickle
import socket
from collections.abc import Callable, Hashable
from pathlib import Path
from typing import NamedTuple, Protocol, TypeAlias

import msgspec
import numpy as np
from aiohttp import WSCloseCode

from blindtune.concurrency import run_until_first_exit
from blindtune.coordinator.runtime.gateway import channel
from blindtune.coordinator.runtime.gateway.probe import ProbeState
from blindtune.coordinator.runtime.gateway.silence import Silence
from blindtune.coordinator.runtime.gateway.worker import run_worker_process, serve_worker
from blindtune.deployment.kits import ReplicaKit
from blindtune.protocol import messages
from blindtune.protocol.array_format import encode_value
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.handshake import DISPLACED_CLOSE_CODE, DISPLACED_CLOSE_REASON, is_copied
from blindtune.protocol.site_faults import SessionRejectedError
from blindtune.schema.arrays import AnyArray, BoolArray
from blindtune.schema.errors import BlindtuneError

logger = logging.getLogger(__name__)

_SITES_PER_WORKER = 100
_MAX_WORKER_COUNT = 4
_BARRIER_TIMEOUT_SECONDS = 1.0
_PROBE_INTERVAL_SECONDS = 0.25
# Smaller arrays count as one if their elements are equal, and larger ones if they are one object.
_MAX_COMPARED_ARRAY_BYTES = 2**14
# A silent worker's sites first count as unresponsive, and then its process is replaced.
_STALL_SECONDS, _WORKER_TIMEOUT_SECONDS, _WORKER_START_TIMEOUT_SECONDS = 2.0, 5.0, 60.0

_Channel: TypeAlias = channel.Channel[channel.WorkerEvent, channel.HubRequest]


class SiteListener(Protocol):
    """Receives the events of authenticated connections."""

    def handle_connect(self, site_index: int) -> None: ...
    def handle_disconnect(self, site_index: int) -> None: ...
    def handle_message(
        self, site_index: int, message: messages.SiteMessage, arrival_time: float
    ) -> None: ...


class _Connection(NamedTuple):
    worker: _Channel
    connection_id: int


AddressedFrames: TypeAlias = list[tuple[_Channel, channel.HubRequest]]


def count_gateway_processes(site_count: int) -> int:
    """Return 0, for a worker in the replica's own process, with few sites or few cores."""
    core_count = len(os.sched_getaffinity(0))
    return min(site_count // _SITES_PER_WORKER, (core_count - 1) // 2, _MAX_WORKER_COUNT)


def _create_message_encoder() -> Callable[[messages.CoordinatorMessage], bytes]:
    """Return an encoder that compresses each array once: a step's `Sync` messages share most."""
    encoded_arrays: dict[Hashable, tuple[AnyArray, object]] = {}

    def encode_shared_array(array: AnyArray) -> object:
        is_small = isinstance(array, np.ndarray) and array.nbytes <= _MAX_COMPARED_ARRAY_BYTES
        key = (array.dtype, array.tobytes()) if is_small else id(array)
        if key not in encoded_arrays:
            encoded_arrays[key] = array, encode_value(array)
        return encoded_arrays[key][1]

    return msgspec.msgpack.Encoder(enc_hook=encode_shared_array).encode


class SiteGateway:
    """Holds at most one main connection per site. A new one replaces the old one.

    So it is for each redundant connection. Those count only while the site has a main one.
    """

    def __init__(self, kit: ReplicaKit, listener: SiteListener, models_directory: Path) -> None:
        self._kit = kit
        self._models_directory = models_directory
        self._listener = listener
        self._connections: dict[int, _Connection] = {}
        self._redundant_connections: dict[int, dict[int, _Connection]] = {}
        self._probe_states = np.zeros(kit.roster.site_count, np.uint8)
        self._is_responsive = np.zeros(kit.roster.site_count, np.bool_)
        self._has_other_roster = np.zeros(kit.roster.site_count, np.bool_)
        self._workers: dict[_Channel, Silence] = {}
        self._silent_seconds: dict[_Channel, float] = {}
        self._barrier_number = 0
        self._barrier_returns = asyncio.Semaphore(0)

    def get_connected_mask(self) -> BoolArray:
        """Return which sites have a connection to this replica."""
        is_connected = np.zeros(self._kit.roster.site_count, np.bool_)
        is_connected[list(self._connections)] = True
        return is_connected

    def get_reachable_mask(self) -> BoolArray:
        """Return the connected sites that answer pings."""
        is_reachable = self._is_responsive.copy()
        if stalled := self._list_stalled_workers():
            for site_index, connection in self._connections.items():
                is_reachable[site_index] &= connection.worker not in stalled
        return is_reachable

    def get_responsive_mask(self) -> BoolArray:
        """Return the reachable sites that run this replica's roster."""
        return self.get_reachable_mask() & ~self._has_other_roster

    def count_lossy_sites(self) -> int:
        """Return how many sites have opened a redundant connection."""
        return sum(map(bool, self._redundant_connections.values()))

    def select_priority_sites(self, is_leader: bool) -> BoolArray:
        """Return the sites that count towards this replica's election priority."""
        limit = ProbeState.LATE if is_leader else ProbeState.PROMPT
        sites = self.get_responsive_mask() & (self._probe_states <= limit)
        return sites & (self.get_silence() != Silence.CONFIRMED)

    def describe_problem(self) -> str | None:
        """Return why this replica cannot serve some of its sites, or None."""
        if self._list_stalled_workers():
            return f"a worker of its site gateway has not responded for {_STALL_SECONDS:g} s"
        return None

    def _list_stalled_workers(self) -> list[_Channel]:
        items = self._silent_seconds.items()
        return [worker for worker, seconds in items if seconds >= _STALL_SECONDS]

    def get_silence(self) -> Silence:
        """Return the least silence among the workers that have connections."""
        if not any(self._workers.values()):
            return Silence.NONE
        silences = (self._workers[worker] for worker, _ in self._connections.values())
        return min(silences, default=Silence.NONE)

    def encode_messages(
        self, addressed: list[tuple[list[int], messages.CoordinatorMessage]]
    ) -> AddressedFrames:
        """Address messages to the current connections. One that opens later must not get them."""
        encode_message = _create_message_encoder()
        frames: AddressedFrames = []
        for site_indices, message in addressed:
            frame = encode_message(message)
            ids_by_worker: dict[_Channel, list[int]] = {}
            connections = list(filter(None, map(self._connections.get, site_indices)))
            if is_copied(message):
                for index in self._redundant_connections.keys() & site_indices:
                    connections += self._redundant_connections[index].values()
            for worker, connection_id in connections:
                ids_by_worker.setdefault(worker, []).append(connection_id)
            for worker, connection_ids in ids_by_worker.items():
                if isinstance(message, messages.Plan):
                    request = channel.ExpectSubmissions(message.round_id, message.digest)
                    frames.append((worker, request))
                frames.append((worker, channel.Send(connection_ids, frame)))
        return frames

    @staticmethod
    def send_frames(frames: AddressedFrames) -> None:
        """Send a result of `encode_messages`."""
        for worker, request in frames:
            worker.send_item(request)

    async def deliver_arrived_messages(self) -> None:
        """Return when the listener has every message that reached a worker before this call."""
        self._barrier_number += 1
        self._barrier_returns = asyncio.Semaphore(0)
        workers = self._silent_seconds.keys() - self._list_stalled_workers()
        for worker in workers:
            worker.send_item(channel.Barrier(self._barrier_number))
        with contextlib.suppress(TimeoutError):  # A stopped worker must not stop the other sites.
            async with asyncio.timeout(_BARRIER_TIMEOUT_SECONDS):
                for _ in workers:
                    await self._barrier_returns.acquire()

    async def serve_sites(
        self, listener: socket.socket, process_count: int, configure_logging: Callable[[], None]
    ) -> None:
        """Serve until cancelled. `configure_logging` runs in each worker process."""
        if not process_count:
            hub_socket, worker_socket = socket.socketpair()
            await run_until_first_exit(
                self._serve_channel(hub_socket, has_timeout=False),
                serve_worker(self._kit, self._models_directory, listener, worker_socket),
            )
            raise BlindtuneError("the site gateway has ended")
        await run_until_first_exit(
            *(self._supervise_process(listener, configure_logging) for _ in range(process_count))
        )

    async def _supervise_process(
        self, listener: socket.socket, configure_logging: Callable[[], None]
    ) -> None:
        context = multiprocessing.get_context("spawn")
        # `start` would block forever on a large argument if the process died before it read that.
        pickled_kit = context.RawArray("B", pickle.dumps(self._kit))
        while True:
            hub_socket, worker_socket = socket.socketpair()
            with worker_socket:
                process = context.Process(
                    target=run_worker_process,
                    args=(
                        pickled_kit,
                        self._models_directory,
                        listener,
                        worker_socket,
                        configure_logging,
                    ),
                )
                process.start()
            try:
                has_ended = await self._serve_channel(hub_socket, has_timeout=True)
                if has_ended:
                    await asyncio.to_thread(process.join, _WORKER_TIMEOUT_SECONDS)
                    if (process.exitcode or 0) >= 0:  # Its own error would recur.
                        raise BlindtuneError("a worker of the site gateway has ended")
            finally:
                process.kill()
                process.join(_BARRIER_TIMEOUT_SECONDS)
            cause = "was killed" if has_ended else "does not respond"
            logger.warning("replacing a worker of the site gateway, which %s", cause)

    async def _serve_channel(self, hub_socket: socket.socket, has_timeout: bool) -> bool:
        """Remove the worker's connections at its end or timeout. Return True for its end."""
        with hub_socket:
            worker, has_ended = _Channel(hub_socket, channel.WorkerEvent), asyncio.Event()
            self._workers[worker] = Silence.NONE
            await run_until_first_exit(
                self._exchange_items(worker, has_ended),
                self._probe_worker(worker, has_timeout),
            )
        for site_index, connection in list(self._connections.items()):
            if connection.worker is worker:
                self._remove_connection(site_index)
        for connections in self._redundant_connections.values():
            for index in [key for key, item in connections.items() if item.worker is worker]:
                del connections[index]
        del self._workers[worker]
        self._silent_seconds.pop(worker, None)
        return has_ended.is_set()

    async def _exchange_items(self, worker: _Channel, has_ended: asyncio.Event) -> None:
        await run_until_first_exit(self._read_events(worker), worker.write_batches())
        has_ended.set()

    async def _probe_worker(self, worker: _Channel, has_timeout: bool) -> None:
        """Count probes instead of time, so that a blocked event loop is not blamed on a worker."""
        start_seconds, is_overdue = 0.0, False
        while not (is_overdue and has_timeout):
            worker.send_item(channel.Barrier(-1))
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            if worker in self._silent_seconds:
                self._silent_seconds[worker] += _PROBE_INTERVAL_SECONDS
                is_overdue = self._silent_seconds[worker] >= _WORKER_TIMEOUT_SECONDS
            else:
                start_seconds += _PROBE_INTERVAL_SECONDS
                is_overdue = start_seconds >= _WORKER_START_TIMEOUT_SECONDS

    async def _read_events(self, worker: _Channel) -> None:
        openings: dict[int, channel.Connected] = {}
        while batch := await worker.receive_items():
            self._silent_seconds[worker] = 0.0
            for event in batch:
                if isinstance(event, channel.Barrier):
                    if event.sequence_number == self._barrier_number:
                        self._barrier_returns.release()
                    continue
                if isinstance(event, channel.SilenceChanged):
                    self._workers[worker] = event.silence
                    continue
                connection = _Connection(worker, event.connection_id)
                if isinstance(event, channel.Connected):
                    openings[event.connection_id] = event
                opening = openings[event.connection_id]
                if isinstance(event, channel.Disconnected):
                    del openings[event.connection_id]
                if (index := opening.redundant_index) is None:
                    self._handle_main_event(opening.site_index, connection, event)
                else:
                    self._handle_redundant_event(opening.site_index, index, connection, event)
            await asyncio.sleep(0)

    def _handle_main_event(
        self, site_index: int, connection: _Connection, event: channel.WorkerEvent
    ) -> None:
        if isinstance(event, channel.Connected):
            self._has_other_roster[site_index] = event.has_other_roster
            self._open_connection(site_index, connection)
        elif self._connections.get(site_index) != connection:
            return
        elif isinstance(event, channel.Received):
            self._deliver_message(site_index, event)
        elif isinstance(event, channel.LivenessChanged):
            self._is_responsive[site_index] = event.is_responsive
        elif isinstance(event, channel.ProbeStateChanged):
            self._probe_states[site_index] = event.state
        else:
            self._remove_connection(site_index)

    def _handle_redundant_event(
        self, site_index: int, index: int, connection: _Connection, event: channel.WorkerEvent
    ) -> None:
        """The leader keeps the first of a site's responses, and so needs no filter for copies."""
        connections = self._redundant_connections.setdefault(site_index, {})
        if isinstance(event, channel.Connected):
            if replaced := connections.get(index):
                replaced.worker.send_item(channel.Abort(replaced.connection_id))
            connections[index] = connection
        elif connections.get(index) != connection:
            return
        elif isinstance(event, channel.Disconnected):
            del connections[index]
        elif isinstance(event, channel.Received) and site_index in self._connections:
            self._deliver_message(site_index, event)

    def _open_connection(self, site_index: int, connection: _Connection) -> None:
        if site_index in self._connections:
            worker, connection_id = self._remove_connection(site_index)
            worker.send_item(
                channel.Close(connection_id, DISPLACED_CLOSE_CODE, DISPLACED_CLOSE_REASON)
            )
        self._connections[site_index], self._is_responsive[site_index] = connection, True
        self._probe_states[site_index] = ProbeState.PROMPT
        self._listener.handle_connect(site_index)

    def _close_connection(self, site_index: int) -> None:
        worker, connection_id = self._remove_connection(site_index)
        worker.send_item(channel.Abort(connection_id))

    def _remove_connection(self, site_index: int) -> _Connection:
        self._is_responsive[site_index] = False
        self._listener.handle_disconnect(site_index)
        return self._connections.pop(site_index)

    def _deliver_message(self, site_index: int, event: channel.Received) -> None:
        try:
            self._listener.handle_message(site_index, event.message, event.arrival_time)
        except RemoteProtocolError as error:
            name = self._kit.roster.sites[site_index].name
            logger.warning("closed the connection of site %r: %s", name, error)
            if isinstance(error, SessionRejectedError):
                worker, connection_id = self._remove_connection(site_index)
                code = WSCloseCode.POLICY_VIOLATION.value
                worker.send_item(channel.Close(connection_id, code, str(error)))
            else:
                self._close_connection(site_index)
