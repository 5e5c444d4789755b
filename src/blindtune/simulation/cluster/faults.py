"""Injects the faults that act on processes and disks.

Links and sites apply their own faults (see `conditions`), and the driver cancels studies.
"""

import asyncio
import contextlib
import shutil
import signal
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from blindtune.client import AsyncClient
from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.cluster.network import SimulatedNetwork
from blindtune.simulation.cluster.replicas import ReplicaProcesses
from blindtune.simulation.cluster.site_fleet import SiteFleet
from blindtune.simulation.fault_injector import FaultInjector
from blindtune.simulation.layout import RunLayout, get_replica_name, get_site_name
from blindtune.simulation.scenario import Scenario
from blindtune.store.restart_marker import get_marker_path


class ProcessFaultInjector(FaultInjector):
    """Sends signals to real processes, and replaces their disks."""

    def __init__(
        self,
        scenario: Scenario,
        layout: RunLayout,
        clock: CampaignClock,
        client: AsyncClient,
        replicas: ReplicaProcesses,
        sites: SiteFleet,
        network: SimulatedNetwork,
    ) -> None:
        super().__init__(clock, scenario.replica_count)
        self._fault_indices = {id(fault): index for index, fault in enumerate(scenario.faults)}
        self._layout = layout
        self._client = client
        self._replicas = replicas
        self._sites = sites
        self._network = network

    async def list_leaders(self) -> list[int]:
        healths = enumerate(await self._client.check_replicas())
        return [index for index, health in healths if health.status and health.status.is_leader]

    async def copy_disks(self, fault: faults.Fault, replicas: Sequence[int]) -> None:
        for index in replicas:
            self._replicas.send_signal(index, signal.SIGSTOP)
            await asyncio.to_thread(self._copy_disk, fault, get_replica_name(index))
            self._replicas.send_signal(index, signal.SIGCONT)
        for sites in (
            self._sites.select_ranges(fault) if isinstance(fault, faults.SiteFault) else ()
        ):
            self._sites.send_signal(sites, signal.SIGSTOP)
            for index in sites:
                await asyncio.to_thread(self._copy_disk, fault, get_site_name(index))
            self._sites.send_signal(sites, signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def apply_fault(
        self, fault: faults.Fault, replicas: Sequence[int]
    ) -> AsyncIterator[None]:
        match fault:
            case faults.PauseLeader():
                self._replicas.send_signal(replicas[0], signal.SIGSTOP)
                yield
                self._replicas.send_signal(replicas[0], signal.SIGCONT)
            case faults.IsolateLeader():
                process_id = self._replicas.get_process_id(replicas[0])
                await self._network.set_isolation(replicas[0], process_id)
                yield
                await self._network.set_isolation(replicas[0], 0)
            case faults.DisconnectLeader():
                self._network.is_cut_from_sites[replicas[0]] = True
                yield
                self._network.is_cut_from_sites[replicas[0]] = False
            case faults.RestartSites():
                site_ranges = self._sites.select_ranges(fault)
                self._sites.begin_outage(site_ranges)
                if isinstance(fault, faults.WipeSites | faults.RollbackSites):
                    for index in (index for sites in site_ranges for index in sites):
                        await asyncio.to_thread(self._replace_disk, fault, get_site_name(index))
                yield
                for sites in site_ranges:
                    self._sites.end_outage(sites)
                    await asyncio.sleep(0)
            case _:
                self._replicas.begin_outage(replicas)
                if isinstance(fault, faults.PowerLossReplicas):  # The hosts reboot.
                    for name in map(get_replica_name, replicas):
                        get_marker_path(self._layout.get_data_directory(name)).unlink(
                            missing_ok=True
                        )
                if isinstance(fault, faults.RestartReplica):
                    await asyncio.to_thread(
                        self._replace_disk, fault, get_replica_name(replicas[0])
                    )
                yield
                self._replicas.end_outage(replicas)

    def _copy_disk(self, fault: faults.Fault, name: str) -> None:
        data_directory = self._layout.get_data_directory(name)
        if data_directory.exists():
            copy_directory = self._layout.get_copy_directory(self._fault_indices[id(fault)], name)
            shutil.copytree(data_directory, copy_directory, copy_function=_copy_existing_file)

    def _replace_disk(self, fault: faults.Fault, name: str) -> None:
        """Delete a disk, and put the fault's copy in its place if there is one."""
        data_directory = self._layout.get_data_directory(name)
        copy_directory = self._layout.get_copy_directory(self._fault_indices[id(fault)], name)
        if data_directory.exists():
            shutil.rmtree(data_directory)
        if copy_directory.exists():
            copy_directory.rename(data_directory)


def _copy_existing_file(source: str, destination: str) -> None:
    """Copy a regular file. SIGSTOP is asynchronous, so a listed file may just have been deleted."""
    if Path(source).is_file():
        shutil.copy2(source, destination)
