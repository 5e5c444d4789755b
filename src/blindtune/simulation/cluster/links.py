"""The link process: it shapes the traffic of a range of sites, outside their own processes."""

import asyncio
import functools
import socket
from collections.abc import Container, MutableSequence, Sequence
from multiprocessing.connection import Connection

from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.cluster.relay import (
    Channel,
    RelayedConnection,
    accept_connections,
    create_listener,
)
from blindtune.simulation.conditions import LinkConditions, compute_link_conditions
from blindtune.simulation.scenario import Scenario

LINK_HOST = "127.0.0.1"
UPDATE_INTERVAL_SECONDS = 0.1


class SiteLink:
    """One site's link. Its connections to all replicas share one channel in each direction."""

    def __init__(self, targets: Sequence[tuple[str, int]], conditions: LinkConditions) -> None:
        self.upstream = Channel()
        self.downstream = Channel()
        self._targets = targets
        self._listeners = [create_listener(LINK_HOST) for _ in targets]
        self.ports: list[int] = [listener.getsockname()[1] for listener in self._listeners]
        self._connections: list[set[RelayedConnection]] = [set() for _ in targets]
        self._is_cut = [False] * len(targets)
        self.apply_conditions(conditions)

    async def serve_connections(self) -> None:
        """Relay connections to `ports[i]` to `targets[i]`, until cancelled."""
        await asyncio.gather(
            *(
                accept_connections(listener, functools.partial(self._relay_socket, index))
                for index, listener in enumerate(self._listeners)
            )
        )

    def apply_conditions(
        self, conditions: LinkConditions, cut_targets: Container[int] = ()
    ) -> None:
        """`cut_targets` are the indices of the targets that this link cannot reach."""
        for channel in (self.upstream, self.downstream):
            channel.bytes_per_second = conditions.bytes_per_second
            channel.delay_seconds = conditions.delay_seconds
        for index, connections in enumerate(self._connections):
            is_cut = conditions.is_cut or (index in cut_targets and not conditions.is_exempt)
            if is_cut != self._is_cut[index]:
                self._is_cut[index] = is_cut
                for connection in connections:
                    if is_cut:
                        connection.is_cut = True
                    else:
                        connection.reset()

    async def _relay_socket(self, target_index: int, client_socket: socket.socket) -> None:
        connection = RelayedConnection(client_socket, self.upstream, self.downstream)
        connection.is_cut = self._is_cut[target_index]
        self._connections[target_index].add(connection)
        try:
            await connection.relay_bytes(*self._targets[target_index])
        finally:
            self._connections[target_index].remove(connection)


async def run_links(
    scenario: Scenario,
    site_indices: range,
    targets: Sequence[tuple[str, int]],
    clock: CampaignClock,
    byte_counts: MutableSequence[int],
    is_target_cut: Sequence[int],
    port_pipe: "Connection[list[list[int]], None]",
) -> None:
    """Serve the links of `site_indices`, after sending each one's ports through `port_pipe`.

    Site `i`'s sent and received bytes go to the shared `byte_counts[2 * i]` and `[2 * i + 1]`.
    """

    def compute_conditions(site_index: int) -> LinkConditions:
        return compute_link_conditions(
            scenario, site_index, clock.get_elapsed_seconds(), clock.get_step_seconds()
        )

    links = {index: SiteLink(targets, compute_conditions(index)) for index in site_indices}
    port_pipe.send([link.ports for link in links.values()])
    async with asyncio.TaskGroup() as tasks:
        for link in links.values():
            tasks.create_task(link.serve_connections())
        while True:
            await asyncio.sleep(UPDATE_INTERVAL_SECONDS)
            cut_targets = [index for index, is_cut in enumerate(is_target_cut) if is_cut]
            for site_index, link in links.items():
                link.apply_conditions(compute_conditions(site_index), cut_targets)
                byte_counts[2 * site_index] = link.upstream.delivered_byte_count
                byte_counts[2 * site_index + 1] = link.downstream.delivered_byte_count
