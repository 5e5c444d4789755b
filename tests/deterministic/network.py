"""Connections as ordered streams. A message is lost only together with all that follow it."""

import math
import random
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from blindtune.protocol.messages import Lead, SiteMessage, decode_coordinator_message
from blindtune.simulation import virtual_link
from blindtune.simulation.conditions import list_active_faults
from blindtune.simulation.scenario import ConsortiumScenario
from blindtune.simulation.virtual_loop import START_TIME, VirtualLoop
from tests.deterministic.faults import DelayMessages, DuplicateMessages

_DUPLICATE_PROBABILITY = 0.15
_REPLAY_DEPTH = 6
_JITTER_SECONDS = 0.004


class Endpoint(Protocol):
    """One end of a connection."""

    def handle_payload(self, connection: "Connection", payload: bytes) -> None: ...

    def handle_close(self, connection: "Connection") -> None: ...


class VirtualNetwork:
    """Each site has one link. Its connections share one queue in each direction.

    Attributes:
        scenario: Call `update_links` whenever one of its faults starts or ends.
        cut_replicas: The replicas under a `disconnect_leader` fault.
        replay_times: By site, the intervals in which a replayed message affects it.
        added_delays: For tests: by site, seconds that add to the scenario's one-way delay.
        intercept_message: For tests: sees each message of a site, and may replace or drop it.
    """

    def __init__(self, loop: VirtualLoop, rng: random.Random, scenario: ConsortiumScenario) -> None:
        self.loop = loop
        self.rng = rng
        self.scenario = scenario
        self.cut_replicas: set[int] = set()
        self.connections: list[Connection] = []
        self.replay_times: defaultdict[int, list[tuple[float, float]]] = defaultdict(list)
        self.added_delays: dict[int, float] = {}
        self.intercept_message: Callable[[int, SiteMessage], SiteMessage | None] = (
            lambda site_index, message: message
        )
        self._links: dict[int, _Link] = {}

    def get_link(self, site_index: int) -> "_Link":
        if site_index not in self._links:
            self._links[site_index] = _Link(self.loop, self.scenario, site_index)
        return self._links[site_index]

    def update_links(self) -> None:
        """Apply the present faults. As in `SiteLink`, a cut is silent, and its end is a reset."""
        factors = {index: link.change_rate(self.scenario) for index, link in self._links.items()}
        for connection in list(self.connections):
            if (factor := factors.get(connection.site_index, 1.0)) != 1:
                connection.scale_queues(factor)
            connection.set_cut(self.is_cut(connection.site_index, connection.replica_index))

    def is_cut(self, site_index: int, replica_index: int) -> bool:
        return self.get_link(site_index).is_cut(replica_index in self.cut_replicas)


@dataclass
class _Transfer:
    """A message in flight, with its replays. Its last byte leaves the queue at `sent_time`."""

    payloads: list[bytes]
    sent_time: float
    delay_seconds: float
    arrival_time: float = math.inf
    replay_end_time: float = -math.inf


class _Link(virtual_link.VirtualLink):
    def change_rate(self, scenario: ConsortiumScenario) -> float:
        """Apply the present faults. Return the factor by which the queued bytes take longer."""
        bytes_per_second, now = self.conditions.bytes_per_second, self._loop.now
        self.update_conditions(scenario)
        if (factor := bytes_per_second / self.conditions.bytes_per_second) != 1:
            self._idle_times = [now + max(time - now, 0) * factor for time in self._idle_times]
        return factor

    def update_conditions(self, scenario: ConsortiumScenario) -> None:
        super().update_conditions(scenario)
        seconds = self._loop.get_elapsed_seconds() + virtual_link.ROUNDING_SECONDS
        faults = list_active_faults(scenario, self._site_index, seconds)
        self.delayed_until, self.duplicated_until = (
            START_TIME
            + max((fault.end_seconds for fault in faults if isinstance(fault, kind)), default=0)
            for kind in (DelayMessages, DuplicateMessages)
        )


def _is_lead(payload: bytes) -> bool:
    return isinstance(decode_coordinator_message(payload), Lead)


class Connection:
    """A connection between one site process and one replica process."""

    def __init__(
        self,
        network: VirtualNetwork,
        site_index: int,
        replica_index: int,
        site: Endpoint,
        replica: Endpoint,
    ) -> None:
        self.site_index = site_index
        self.replica_index = replica_index
        self._network = network
        self._endpoints = site, replica
        self._transfers = deque[_Transfer](), deque[_Transfer]()
        self._recent_payloads = (
            deque[bytes](maxlen=_REPLAY_DEPTH),
            deque[bytes](maxlen=_REPLAY_DEPTH),
        )
        self._cut_times = [math.inf, math.inf]
        self._silence_time = math.inf
        network.connections.append(self)

    @property
    def silent_seconds(self) -> float:
        return self._network.loop.now - self._silence_time

    def set_cut(self, is_cut: bool) -> None:
        """Lose all messages while `is_cut`, until the keepalive fails."""
        if not is_cut and self._silence_time < math.inf:
            self.close()
        elif is_cut and self._silence_time == math.inf:
            self._silence_time = self._network.loop.now
            self._network.loop.call_later(virtual_link.KEEPALIVE_TIMEOUT_SECONDS, self.close)

    def send_to_site(self, payload: bytes) -> None:
        self._send_payload(virtual_link.TO_SITE, payload)

    def send_to_replica(self, payload: bytes) -> None:
        self._send_payload(virtual_link.TO_REPLICA, payload)

    def _send_payload(self, receiver: int, payload: bytes) -> None:
        if self._cut_times[receiver] < math.inf:
            return
        network = self._network
        now, rng, link = network.loop.now, network.rng, network.get_link(self.site_index)
        delay = link.conditions.delay_seconds
        sent_time = link.enqueue_message(receiver, len(payload)) - delay
        delay += network.added_delays.get(self.site_index, 0.0) + _JITTER_SECONDS * rng.random()
        if link.delayed_until > now:
            delay += (link.delayed_until - now) * rng.random() ** 2
        self._schedule_transfer(receiver, transfer := _Transfer([payload], sent_time, delay))
        self._recent_payloads[receiver].append(payload)
        if link.duplicated_until > now and rng.random() < _DUPLICATE_PROBABILITY:
            duplicate = rng.choice((payload, rng.choice(self._recent_payloads[receiver])))
            transfer.payloads.append(duplicate)
            # The site would await a `Sync` for ever. TLS ends a connection at its first replay.
            if receiver == virtual_link.TO_SITE and _is_lead(duplicate):
                network.loop.call_at(end_time := link.duplicated_until, self.close)
                transfer.replay_end_time = end_time + 1.5 * link.conditions.delay_seconds

    def _schedule_transfer(self, receiver: int, transfer: _Transfer) -> None:
        transfers = self._transfers[receiver]
        previous_time = transfers[-1].arrival_time if transfers else -math.inf
        time = max(previous_time, transfer.sent_time + transfer.delay_seconds)
        transfers.append(transfer)
        if time != transfer.arrival_time:
            transfer.arrival_time = time
            self._network.loop.call_at(time, self._deliver_transfers, receiver)

    def scale_queues(self, factor: float) -> None:
        """Let the bytes that have not left yet take `factor` times as long."""
        now = self._network.loop.now
        for receiver, transfers in enumerate(self._transfers):
            pending = list(transfers)
            transfers.clear()
            for transfer in pending:
                transfer.sent_time += max(transfer.sent_time - now, 0) * (factor - 1)
                self._schedule_transfer(receiver, transfer)

    def _deliver_transfers(self, receiver: int) -> None:
        transfers, now = self._transfers[receiver], self._network.loop.now
        while transfers and transfers[0].arrival_time <= now:
            transfer = transfers.popleft()
            if receiver == virtual_link.TO_SITE and len(transfer.payloads) > 1:
                interval = now, max(now, transfer.replay_end_time)
                self._network.replay_times[self.site_index].append(interval)
            for payload in transfer.payloads:
                if now < min(self._cut_times[receiver], self._silence_time):
                    self._endpoints[receiver].handle_payload(self, payload)

    def close(self) -> None:
        """Lose some of the messages in flight. Each end notices after a delay of its own."""
        network = self._network
        if self._cut_times[0] < math.inf:
            return
        network.connections.remove(self)
        delay = network.get_link(self.site_index).conditions.delay_seconds
        for receiver, endpoint in enumerate(self._endpoints):
            cut_time = network.loop.now + 1.5 * delay * network.rng.random()
            self._cut_times[receiver] = cut_time
            notice_time = cut_time + network.rng.choice((0.0, 0.0, 0.5))
            network.loop.call_at(notice_time, endpoint.handle_close, self)
