"""Starts and controls the link processes and the partition process."""

import asyncio
import functools
from collections.abc import Sequence
from contextlib import AbstractContextManager
from multiprocessing.process import BaseProcess
from typing import Any

from blindtune.deployment.addresses import ReplicaAddress
from blindtune.schema.errors import BlindtuneError
from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.cluster import workers
from blindtune.simulation.cluster.links import LINK_HOST, run_links
from blindtune.simulation.cluster.partition import REPLICA_BIND_HOST, run_partition_relay
from blindtune.simulation.cluster.replicas import ADVERTISED_HOST, reserve_addresses
from blindtune.simulation.cluster.resources import ResourceMonitor
from blindtune.simulation.cluster.site_fleet import split_range
from blindtune.simulation.layout import RunLayout
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.scenario_faults import IsolateLeader

SITES_PER_LINK_PROCESS = 60


class SimulatedNetwork:
    """Traffic between replicas goes through a relay only if the scenario isolates one.

    Attributes:
        replica_bind_host: Where the replicas must listen.
        link_addresses: Per site, the address that leads to each replica.
        is_cut_from_sites: Per replica, a flag that the link processes read.
    """

    def __init__(
        self, scenario: Scenario, layout: RunLayout, clock: CampaignClock, monitor: ResourceMonitor
    ) -> None:
        self._has_partitions = any(isinstance(fault, IsolateLeader) for fault in scenario.faults)
        self.replica_bind_host = REPLICA_BIND_HOST if self._has_partitions else ADVERTISED_HOST
        self.link_addresses: dict[int, list[tuple[str, int]]] = {}
        self._scenario = scenario
        self._layout = layout
        self._clock = clock
        self._monitor = monitor
        self._processes: dict[str, BaseProcess] = {}
        self._pipes: dict[str, Any] = {}
        self._byte_counts = workers.CONTEXT.RawArray("q", 2 * scenario.sites.count)
        self.is_cut_from_sites = workers.CONTEXT.RawArray("b", scenario.replica_count)
        self._isolated_process_ids = [0] * scenario.replica_count
        self._isolation_lock = asyncio.Lock()

    def reserve_addresses(self) -> AbstractContextManager[list[ReplicaAddress]]:
        return reserve_addresses(self._scenario.replica_count)

    def start_partition_relay(self, replicas: Sequence[ReplicaAddress]) -> None:
        if self._has_partitions:
            ports = [replica.ports for replica in replicas]
            run_relay = functools.partial(run_partition_relay, bind_host=self.replica_bind_host)
            self._start_process("partition", run_relay, ADVERTISED_HOST, ports)

    def start_links(self, targets: Sequence[tuple[str, int]], site_indices: range) -> None:
        """Shape the links from `site_indices` to the replicas at `targets`."""
        for sites in split_range(site_indices, SITES_PER_LINK_PROCESS):
            arguments = (self._scenario, sites, targets, self._clock, self._byte_counts)
            ports_by_site = self._start_process(
                f"links-{sites.start}", run_links, *arguments, self.is_cut_from_sites
            )
            for site_index, ports in zip(sites, ports_by_site, strict=True):
                self.link_addresses[site_index] = [(LINK_HOST, port) for port in ports]

    def _start_process(self, name: str, function: Any, *arguments: object) -> Any:
        """Start `function` with a pipe as its last argument, and return its first message."""
        log_path = self._layout.get_log_path(name)
        self._pipes[name], child_pipe = workers.CONTEXT.Pipe()
        with child_pipe:
            self._processes[name] = workers.start_worker(log_path, function, *arguments, child_pipe)
        self._monitor.register_process("network", self._processes[name].pid)
        try:
            return self._pipes[name].recv()
        except EOFError as error:
            raise BlindtuneError(f"process {name} did not start; see {log_path}") from error

    def is_isolated(self, replica_index: int) -> bool:
        return bool(self._isolated_process_ids[replica_index])

    async def set_isolation(self, replica_index: int, process_id: int) -> None:
        """Isolate the replica with `process_id`, or with 0 reconnect it. Wait for the effect."""
        async with self._isolation_lock:
            self._isolated_process_ids[replica_index] = process_id
            self._pipes["partition"].send(self._isolated_process_ids)
            await asyncio.to_thread(self._pipes["partition"].recv)

    def get_byte_counts(self) -> list[tuple[int, int]]:
        """Return the TLS bytes that each site has sent and received."""
        return list(zip(self._byte_counts[::2], self._byte_counts[1::2], strict=True))

    def collect_exits(self) -> dict[str, int]:
        """Return the exit code of each process that has ended since the last call."""
        return workers.remove_exited_workers(self._processes)

    def close(self) -> None:
        workers.kill_workers(list(self._processes.values()))
        for pipe in self._pipes.values():
            pipe.close()
