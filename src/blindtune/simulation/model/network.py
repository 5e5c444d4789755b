"""The connections between all sites and all replicas. Messages that arrive together are batched."""

import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, TypeAlias

import numpy as np

from blindtune.protocol import messages
from blindtune.schema.arrays import BoolArray
from blindtune.simulation import virtual_link
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.virtual_loop import VirtualLoop

# Each message with the indices of the sites that receive it, or that send it.
AddressedMessages: TypeAlias = list[tuple[list[int], Any]]

# Arrival times are rounded up to a fifth of the round trip, within these bounds in seconds. The
# added delay stands for the receiver's processing.
_RESOLUTION_RANGE = (0.002, 0.02)
# TCP, TLS and WebSocket.
_CONNECTION_ROUND_TRIPS = 3


@dataclass(slots=True)
class _Connection:
    site_index: int
    open_time: float
    is_open: bool = False
    silence_time: float = math.inf
    arrival_times: list[float] = field(default_factory=lambda: [0.0, 0.0])


class ModelNetwork:
    """Call `update_links` after changing a count, and whenever a fault starts or ends.

    Attributes:
        stopped_site_counts, stopped_replica_counts: How many faults have stopped each process.
        cut_replica_counts: How many `disconnect_leader` faults each replica is under.
    """

    def __init__(
        self,
        loop: VirtualLoop,
        scenario: Scenario,
        on_messages: Callable[[int, int, AddressedMessages], None],
        on_connection: Callable[[int, int, bool], None],
    ) -> None:
        """The callbacks get (direction, replica, messages) and (replica, site, is_open)."""
        self._loop, self._scenario = loop, scenario
        self._on_messages, self._on_connection = on_messages, on_connection
        self._rng = random.Random(f"network {scenario.seed}")
        self.stopped_site_counts = np.ones(scenario.sites.count, np.int64)
        self.stopped_site_counts[online := scenario.list_online_sites()] = 0
        self.stopped_replica_counts = np.zeros(scenario.replica_count, np.int64)
        self.cut_replica_counts = np.zeros(scenario.replica_count, np.int64)
        self._links = [
            virtual_link.VirtualLink(loop, scenario, index) for index in range(scenario.sites.count)
        ]
        self._connections = [
            {index: _Connection(index, loop.now, is_open=True) for index in online}
            for _ in range(scenario.replica_count)
        ]
        self._batches: dict[tuple[float, int, int], list[tuple[list[_Connection], Any]]] = {}
        self._report_sizes: dict[int, int] = {}
        self._timer_time = math.inf
        self._resolution = float(np.clip(scenario.links.round_trip_ms / 5000, *_RESOLUTION_RANGE))

    def _round_time(self, time: float) -> float:
        return math.ceil(time / self._resolution) * self._resolution

    def list_byte_counts(self) -> list[list[int]]:
        """Return each site's received and sent bytes."""
        return [link.byte_counts for link in self._links]

    def list_connected_sites(self, replica_index: int) -> list[int]:
        connections = self._connections[replica_index]
        return [index for index, connection in connections.items() if connection.is_open]

    def get_responsive_mask(self, replica_index: int) -> BoolArray:
        silent_seconds = {
            index: self._loop.now - connection.silence_time
            for index, connection in self._connections[replica_index].items()
            if connection.is_open
        }
        round_trip_ms = self._scenario.links.round_trip_ms
        return virtual_link.select_responsive_sites(silent_seconds, len(self._links), round_trip_ms)

    def update_links(self) -> None:
        for link in self._links:
            link.update_conditions(self._scenario)
        self._update_connections(self._timer_time)

    def _update_connections(self, timer_time: float) -> None:
        if timer_time == self._timer_time:
            pairs = itertools.product(range(len(self._connections)), range(len(self._links)))
            self._timer_time = min(itertools.starmap(self._update_connection, pairs))
            self._loop.call_at(self._timer_time, self._update_connections, self._timer_time)

    def _update_connection(self, replica_index: int, site_index: int) -> float:
        """Return the time of its next change. A cut is silent, and its end is a reset."""
        now, link = self._loop.now, self._links[site_index]
        connections = self._connections[replica_index]
        is_cut = link.is_cut(bool(self.cut_replica_counts[replica_index]))
        is_stopped = (
            self.stopped_replica_counts[replica_index] or self.stopped_site_counts[site_index]
        )
        if (connection := connections.get(site_index)) and connection.is_open:
            connection.silence_time = min(connection.silence_time, now if is_cut else math.inf)
            close_time = connection.silence_time + is_cut * virtual_link.KEEPALIVE_TIMEOUT_SECONDS
            if not is_stopped and now < close_time:
                return close_time
            connections.pop(site_index).silence_time = now
            self._on_connection(replica_index, site_index, False)
        if is_cut or is_stopped:
            connections.pop(site_index, None)
            return math.inf
        if site_index not in connections:
            delay = virtual_link.draw_reconnect_delay(self._rng)
            delay += _CONNECTION_ROUND_TRIPS * 2 * link.conditions.delay_seconds
            connections[site_index] = _Connection(site_index, self._round_time(now + delay))
        if now < connections[site_index].open_time:
            return connections[site_index].open_time
        connections[site_index].is_open = True
        self._on_connection(replica_index, site_index, True)
        return math.inf

    def _measure_message(self, message: messages.Message) -> int:
        """Reports are slow to encode, so the first one of each length stands for the others."""
        if not isinstance(message, messages.Ready):
            return len(messages.encode_message(message))
        length = len(message.evaluation_ids) + len(message.running_ids)
        if length not in self._report_sizes:
            self._report_sizes[length] = len(messages.encode_message(message))
        return self._report_sizes[length]

    def send_messages(self, direction: int, replica_index: int, sent: AddressedMessages) -> None:
        for site_indices, message in sent:
            byte_count = self._measure_message(message)
            arrivals: dict[float, list[_Connection]] = {}
            for connection in map(self._connections[replica_index].get, site_indices):
                if connection and connection.is_open and connection.silence_time == math.inf:
                    time = self._links[connection.site_index].enqueue_message(direction, byte_count)
                    if time > (times := connection.arrival_times)[direction]:
                        times[direction] = self._round_time(time)
                    arrivals.setdefault(times[direction], []).append(connection)
            for time, connections in arrivals.items():
                if (key := (time, direction, replica_index)) not in self._batches:
                    self._loop.call_at(time, self._deliver_batch, *key)
                self._batches.setdefault(key, []).append((connections, message))

    def _deliver_batch(self, time: float, direction: int, replica_index: int) -> None:
        received = []
        for connections, message in self._batches.pop((time, direction, replica_index)):
            if site_indices := [
                connection.site_index
                for connection in connections
                if connection.silence_time == math.inf
            ]:
                received.append((site_indices, message))
        self._on_messages(direction, replica_index, received)
