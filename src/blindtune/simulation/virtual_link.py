"""A site's link in virtual time, and the times after which its faults are detected."""

import random
from collections.abc import Mapping

import numpy as np

from blindtune.coordinator.runtime.gateway.connection import TICK_SECONDS
from blindtune.coordinator.runtime.gateway.probe import compute_overdue_ticks
from blindtune.schema.arrays import BoolArray
from blindtune.simulation.conditions import compute_link_conditions
from blindtune.simulation.scenario import ConsortiumScenario
from blindtune.simulation.virtual_loop import VirtualLoop
from blindtune.site.runtime.connection import ConnectionSettings

TO_SITE, TO_REPLICA = 0, 1
# A gateway's ticks until it pings and, at least, until the pong is overdue.
_SITE_SILENCE_TICKS, _TOTAL_SILENCE_TICKS = (10, 5), (3, 4)
KEEPALIVE_TIMEOUT_SECONDS = 1.5 * ConnectionSettings.keepalive_seconds
RECONNECT_SECONDS = 0.3
# A virtual time is a sum, so it can be slightly before the fault time that it stands for.
ROUNDING_SECONDS = 1e-9
# The headers of a WebSocket frame and a TLS record.
_FRAME_BYTES = 30


def draw_reconnect_delay(rng: random.Random) -> float:
    return RECONNECT_SECONDS * (0.1 + rng.random())


def select_responsive_sites(
    silent_seconds: Mapping[int, float], site_count: int, round_trip_ms: float
) -> BoolArray:
    """Return the sites that a gateway counts. `silent_seconds` has its open connections, by site.

    It detects the silence of all connections sooner than that of some.
    """
    round_trip_ticks = int(round_trip_ms / 1000 / TICK_SECONDS)
    site_timeout, total_timeout = (
        TICK_SECONDS * (ping_ticks + max(min_pong_ticks, 2 * round_trip_ticks))
        for ping_ticks, min_pong_ticks in (_SITE_SILENCE_TICKS, _TOTAL_SILENCE_TICKS)
    )
    probe_timeout = TICK_SECONDS * compute_overdue_ticks(site_count, round_trip_ticks)
    site_timeout = min(site_timeout, probe_timeout)
    sites = np.zeros(site_count, np.bool_)
    if min(silent_seconds.values(), default=0.0) < total_timeout:
        sites[[index for index, seconds in silent_seconds.items() if seconds < site_timeout]] = True
    return sites


class VirtualLink:
    """The site's connections share one queue in each direction."""

    def __init__(self, loop: VirtualLoop, scenario: ConsortiumScenario, site_index: int) -> None:
        self._loop = loop
        self._site_index = site_index
        self._idle_times = [0.0, 0.0]
        self.byte_counts = [0, 0]
        self.update_conditions(scenario)

    def update_conditions(self, scenario: ConsortiumScenario) -> None:
        """Apply the faults that are active now."""
        seconds = self._loop.get_elapsed_seconds() + ROUNDING_SECONDS
        self.conditions = compute_link_conditions(
            scenario, self._site_index, seconds, self._loop.get_step_seconds()
        )

    def is_cut(self, is_replica_cut: bool) -> bool:
        """`is_replica_cut` means that the replica is under a `disconnect_leader` fault."""
        return self.conditions.is_cut or (is_replica_cut and not self.conditions.is_exempt)

    def enqueue_message(self, direction: int, byte_count: int) -> float:
        """Return the arrival time of a message that is sent now."""
        idle_time, now = self._idle_times[direction], self._loop.now
        self.byte_counts[direction] += (byte_count := byte_count + _FRAME_BYTES)
        seconds = byte_count / self.conditions.bytes_per_second
        self._idle_times[direction] = idle_time = (idle_time if idle_time > now else now) + seconds
        return idle_time + self.conditions.delay_seconds
