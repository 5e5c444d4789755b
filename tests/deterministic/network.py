"""Connections as ordered streams. A message is lost only together with all that follow it."""

import math
import random
from collections import deque
from collections.abc import Callable
from typing import Protocol

from blindtune.protocol.messages import SiteMessage
from blindtune.simulation.virtual_loop import VirtualLoop

_DUPLICATE_PROBABILITY = 0.15
_REPLAY_DEPTH = 6
_JITTER_SECONDS = 0.004


class Endpoint(Protocol):
    """One end of a connection."""

    def handle_payload(self, connection: "Connection", payload: bytes) -> None: ...

    def handle_close(self, connection: "Connection") -> None: ...


class VirtualNetwork:
    """The conditions that faults impose on each site's links.

    Attributes:
        intercept_message: For tests: sees each message of a site, and may replace or drop it.
    """

    def __init__(self, loop: VirtualLoop, rng: random.Random, latency: float) -> None:
        self.loop = loop
        self.rng = rng
        self.latency = latency
        self.added_delays: dict[int, float] = {}
        self.cut_until: dict[int, float] = {}
        self.delayed_until: dict[int, float] = {}
        self.duplicated_until: dict[int, float] = {}
        self.intercept_message: Callable[[int, SiteMessage], SiteMessage | None] = (
            lambda site_index, message: message
        )

    def is_cut(self, site_index: int) -> bool:
        return self.loop.now < self.cut_until.get(site_index, -math.inf)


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
        self._arrival_times = [0.0, 0.0]
        self._recent_payloads = (
            deque[bytes](maxlen=_REPLAY_DEPTH),
            deque[bytes](maxlen=_REPLAY_DEPTH),
        )
        self._cut_times = [math.inf, math.inf]

    def send_to_site(self, payload: bytes) -> None:
        self._send_payload(0, payload)

    def send_to_replica(self, payload: bytes) -> None:
        self._send_payload(1, payload)

    def _send_payload(self, receiver: int, payload: bytes) -> None:
        if self._cut_times[receiver] < math.inf:
            return
        network = self._network
        now, rng = network.loop.now, network.rng
        delay = network.latency + _JITTER_SECONDS * rng.random()
        delay += network.added_delays.get(self.site_index, 0.0)
        if (delay_limit := network.delayed_until.get(self.site_index, now) - now) > 0:
            delay += delay_limit * rng.random() ** 2
        time = self._arrival_times[receiver] = max(self._arrival_times[receiver], now + delay)
        network.loop.call_at(time, self._deliver_payload, receiver, payload)
        self._recent_payloads[receiver].append(payload)
        is_duplicating = now < network.duplicated_until.get(self.site_index, now)
        if is_duplicating and rng.random() < _DUPLICATE_PROBABILITY:
            duplicate = rng.choice((payload, rng.choice(self._recent_payloads[receiver])))
            network.loop.call_at(time, self._deliver_payload, receiver, duplicate)

    def _deliver_payload(self, receiver: int, payload: bytes) -> None:
        if self._network.loop.now < self._cut_times[receiver]:
            self._endpoints[receiver].handle_payload(self, payload)

    def close(self) -> None:
        """Lose some of the messages in flight. Each end notices after a delay of its own."""
        network = self._network
        if self._cut_times[0] < math.inf:
            return
        for receiver, endpoint in enumerate(self._endpoints):
            cut_time = network.loop.now + 1.5 * network.latency * network.rng.random()
            self._cut_times[receiver] = cut_time
            notice_time = cut_time + network.rng.choice((0.0, 0.0, 0.5))
            network.loop.call_at(notice_time, endpoint.handle_close, self)
