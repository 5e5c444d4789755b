"""Injects the faults that act on processes and disks.

Links and sites apply their own faults (see `conditions`), and the driver cancels studies.
"""

import asyncio
import logging
import shutil
import signal
import time
from pathlib import Path

from blindtune.client import AsyncClient
from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.clock import CampaignClock
from blindtune.simulation.cluster.network import SimulatedNetwork
from blindtune.simulation.cluster.replicas import ReplicaProcesses
from blindtune.simulation.cluster.site_fleet import SiteFleet
from blindtune.simulation.layout import RunLayout, get_replica_name, get_site_name

logger = logging.getLogger(__name__)

LEADER_POLL_SECONDS = 0.1
MESSAGE_POLL_SECONDS = 0.02


class FaultInjector:
    """Runs each fault from its start until it is undone.

    Attributes:
        leader_fault_times: The Unix time at which each leader fault took effect.
    """

    def __init__(
        self,
        layout: RunLayout,
        clock: CampaignClock,
        client: AsyncClient,
        replicas: ReplicaProcesses,
        sites: SiteFleet,
        network: SimulatedNetwork,
    ) -> None:
        self.leader_fault_times: list[float] = []
        self._layout = layout
        self._clock = clock
        self._client = client
        self._replicas = replicas
        self._sites = sites
        self._network = network
        self._paused_replicas: set[int] = set()

    async def inject_fault(self, fault_index: int, fault: faults.Fault) -> None:
        """Wait for the fault's time, apply it, and undo it. A permanent fault never returns."""
        if isinstance(fault, faults.LeaderFault):
            await self._inject_leader_fault(fault)
        elif isinstance(fault, faults.RestartReplica):
            await self._replace_replica_disk(fault_index, fault)
        elif isinstance(fault, faults.RestartSites):
            await self._restart_sites(fault_index, fault)
        elif isinstance(fault, faults.SiteFault):
            await self._clock.sleep_until(fault.at_seconds)
            await self._hold_fault(fault, _describe_sites(fault))

    async def _hold_fault(self, fault: faults.Fault, target: str) -> None:
        """Wait for the fault's duration, which starts now if the fault had to wait for a leader."""
        start_seconds = self._clock.get_elapsed_seconds()
        if isinstance(fault, faults.LeaderFault):
            self.leader_fault_times.append(time.time())
        logger.info("%.1f s: %s: %s", start_seconds, fault.kind, target)
        await self._clock.sleep_until(start_seconds + fault.end_seconds - fault.at_seconds)
        logger.info("%.1f s: %s ends", self._clock.get_elapsed_seconds(), fault.kind)

    async def _find_leader(self) -> int:
        """Wait until a replica that no fault affects leads, and return its index."""
        while True:
            for index, health in enumerate(await self._client.check_replicas()):
                if health.status and health.status.is_leader and self._is_unaffected(index):
                    return index
            await asyncio.sleep(LEADER_POLL_SECONDS)

    def _is_unaffected(self, index: int) -> bool:
        is_affected = index in self._paused_replicas or self._network.is_isolated(index)
        is_affected |= bool(self._network.is_cut_from_sites[index])
        return bool(self._replicas.get_process_id(index)) and not is_affected

    async def _list_leader_first(self) -> list[int]:
        """Return the leader, then the unaffected followers, then the other replicas."""
        leader = await self._find_leader()
        return sorted(
            self._replicas.indices,
            key=lambda index: (index != leader, not self._is_unaffected(index)),
        )

    async def _inject_leader_fault(self, fault: faults.LeaderFault) -> None:
        await self._clock.sleep_until(fault.at_seconds)
        if isinstance(fault, faults.PowerLossReplicas):
            indices = list(self._replicas.indices)
        else:
            replica_count = fault.replica_count if isinstance(fault, faults.KillReplicas) else 1
            indices = (await self._list_leader_first())[:replica_count]
        if fault.at_message:
            while self._clock.get_step_seconds()[fault.at_message] < fault.at_seconds:
                await asyncio.sleep(MESSAGE_POLL_SECONDS)
        leader, names = indices[0], ", ".join(map(get_replica_name, indices))
        if isinstance(fault, faults.PauseLeader):
            self._paused_replicas.add(leader)
            self._replicas.send_signal(leader, signal.SIGSTOP)
            await self._hold_fault(fault, names)
            self._replicas.send_signal(leader, signal.SIGCONT)
            self._paused_replicas.discard(leader)
        elif isinstance(fault, faults.IsolateLeader):
            await self._network.set_isolation(leader, self._replicas.get_process_id(leader))
            await self._hold_fault(fault, names)
            await self._network.set_isolation(leader, 0)
        elif isinstance(fault, faults.DisconnectLeader):
            self._network.is_cut_from_sites[leader] = True
            await self._hold_fault(fault, names)
            self._network.is_cut_from_sites[leader] = False
        else:
            self._replicas.begin_outage(indices)
            await self._hold_fault(fault, names)
            self._replicas.end_outage(indices)

    async def _replace_replica_disk(self, fault_index: int, fault: faults.RestartReplica) -> None:
        is_rollback = isinstance(fault, faults.RollbackReplica)
        await self._clock.sleep_until(fault.at_seconds / 2 if is_rollback else fault.at_seconds)
        index = (await self._list_leader_first())[:2][-1]
        name = get_replica_name(index)
        if is_rollback:
            self._replicas.send_signal(index, signal.SIGSTOP)
            await asyncio.to_thread(self._copy_disk, fault_index, name)
            self._replicas.send_signal(index, signal.SIGCONT)
            await self._clock.sleep_until(fault.at_seconds)
        self._replicas.begin_outage([index])
        await asyncio.to_thread(self._replace_disk, fault_index, name)
        await self._hold_fault(fault, name)
        self._replicas.end_outage([index])

    async def _restart_sites(self, fault_index: int, fault: faults.RestartSites) -> None:
        site_ranges = self._sites.select_ranges(fault)
        if isinstance(fault, faults.RollbackSites):
            await self._clock.sleep_until(fault.at_seconds / 2)
            for sites in site_ranges:
                self._sites.send_signal(sites, signal.SIGSTOP)
                for index in sites:
                    await asyncio.to_thread(self._copy_disk, fault_index, get_site_name(index))
                self._sites.send_signal(sites, signal.SIGCONT)
        await self._clock.sleep_until(fault.at_seconds)
        self._sites.begin_outage(site_ranges)
        if isinstance(fault, faults.WipeSites | faults.RollbackSites):
            for index in (index for sites in site_ranges for index in sites):
                await asyncio.to_thread(self._replace_disk, fault_index, get_site_name(index))
        await self._hold_fault(fault, _describe_sites(fault))
        for sites in site_ranges:
            self._sites.end_outage(sites)
            await asyncio.sleep(0)

    def _copy_disk(self, fault_index: int, name: str) -> None:
        data_directory = self._layout.get_data_directory(name)
        if data_directory.exists():
            copy_directory = self._layout.get_copy_directory(fault_index, name)
            shutil.copytree(data_directory, copy_directory, copy_function=_copy_existing_file)

    def _replace_disk(self, fault_index: int, name: str) -> None:
        """Delete a disk, and put the fault's copy in its place if there is one."""
        data_directory = self._layout.get_data_directory(name)
        copy_directory = self._layout.get_copy_directory(fault_index, name)
        if data_directory.exists():
            shutil.rmtree(data_directory)
        if copy_directory.exists():
            copy_directory.rename(data_directory)


def _copy_existing_file(source: str, destination: str) -> None:
    """Copy a regular file. SIGSTOP is asynchronous, so a listed file may just have been deleted."""
    if Path(source).is_file():
        shutil.copy2(source, destination)


def _describe_sites(fault: faults.SiteFault) -> str:
    return "all sites" if fault.sites is None else f"sites [{fault.sites[0]}, {fault.sites[1]})"
