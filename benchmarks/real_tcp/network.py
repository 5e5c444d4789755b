"""The simulation's network, with packet routers in place of the link shapers."""

from collections.abc import Sequence
from typing import Any

from benchmarks.real_tcp.router import RouterSettings, route_packets
from blindtune.simulation.cluster.network import SimulatedNetwork
from blindtune.simulation.cluster.site_fleet import split_range

SITES_PER_ROUTER = 30


class RoutedNetwork(SimulatedNetwork):
    """Its byte counts include the headers of IP and TCP, and retransmissions."""

    def __init__(self, settings: RouterSettings, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._settings = settings
        self.replica_bind_host = "0.0.0.0"
        self.replica_ports: list[int] = []

    def get_elapsed_seconds(self) -> float:
        return self._clock.get_elapsed_seconds()

    def start_links(self, targets: Sequence[tuple[str, int]], site_indices: range) -> None:
        self.replica_ports = ports = [port for _, port in targets]
        for subnet_index, sites in enumerate(split_range(site_indices, SITES_PER_ROUTER)):
            hosts = self._start_process(
                f"router-{sites.start}",
                route_packets,
                *(self._scenario, self._settings, subnet_index, sites, ports),
                *(self._clock, self._byte_counts, self.is_cut_from_sites),
            )
            for site_index, host in zip(sites, hosts, strict=True):
                self.link_addresses[site_index] = [(host, port) for port in ports]
