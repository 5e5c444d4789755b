"""When each fault starts and ends, and which replicas it hits, in real and in virtual time."""

import abc
import logging
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import AbstractAsyncContextManager
from typing import Protocol

from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.layout import get_replica_name

logger = logging.getLogger(__name__)

LEADER_POLL_SECONDS = 0.1
MESSAGE_POLL_SECONDS = 0.02


class FaultClock(Protocol):
    """A `CampaignClock`, or its equivalent in virtual time."""

    @property
    def start_time(self) -> float: ...

    def get_elapsed_seconds(self) -> float: ...

    def get_step_seconds(self) -> Mapping[str, float]: ...

    async def sleep_until(self, elapsed_seconds: float) -> None: ...


class FaultInjector(abc.ABC):
    """A simulator implements the effects on processes and disks. `conditions` has all others.

    Attributes:
        leader_fault_times: The time at which each leader fault took effect.
    """

    def __init__(self, clock: FaultClock, replica_count: int) -> None:
        self.leader_fault_times: list[float] = []
        self._clock = clock
        self._fault_counts = Counter(dict.fromkeys(range(replica_count), 0))

    @abc.abstractmethod
    async def list_leaders(self) -> list[int]:
        """Return the replicas that claim to lead."""

    async def copy_disks(self, fault: faults.Fault, replicas: Sequence[int]) -> None:  # noqa: B027
        """Keep the disks that a rollback will restore. Virtual disks need no copy."""

    @abc.abstractmethod
    def apply_fault(
        self, fault: faults.Fault, replicas: Sequence[int]
    ) -> AbstractAsyncContextManager[None]:
        """Start a fault on entry, and undo it on a normal exit."""

    async def inject_fault(self, fault: faults.Fault) -> None:
        """Wait for the fault's time, apply it, and undo it. A permanent fault never returns."""
        clock = self._clock
        is_rollback = isinstance(fault, faults.RollbackReplica | faults.RollbackSites)
        await clock.sleep_until(fault.at_seconds / 2 if is_rollback else fault.at_seconds)
        replicas = await self._select_replicas(fault)
        if is_rollback:
            await self.copy_disks(fault, replicas)
            await clock.sleep_until(fault.at_seconds)
        if isinstance(fault, faults.LeaderFault):
            await self.wait_for_message(fault)
        self._fault_counts.update(replicas)
        async with self.apply_fault(fault, replicas):
            start_seconds = clock.get_elapsed_seconds()
            if isinstance(fault, faults.LeaderFault):
                self.leader_fault_times.append(clock.start_time + start_seconds)
            logger.info(
                "%.1f s: %s: %s", start_seconds, fault.kind, _describe_target(fault, replicas)
            )
            await clock.sleep_until(start_seconds + fault.end_seconds - fault.at_seconds)
        self._fault_counts.subtract(replicas)
        logger.info("%.1f s: %s ends", clock.get_elapsed_seconds(), fault.kind)

    async def wait_for_message(self, fault: faults.LeaderFault | faults.DisconnectSites) -> None:
        """Return once a site has sent the fault's `at_message`, if it has one."""
        clock = self._clock
        while fault.at_message and clock.get_step_seconds()[fault.at_message] < fault.at_seconds:
            await clock.sleep_until(clock.get_elapsed_seconds() + MESSAGE_POLL_SECONDS)

    async def _select_replicas(self, fault: faults.Fault) -> list[int]:
        """Prefer the leader, then the followers that no other fault affects."""
        counts = self._fault_counts
        if isinstance(fault, faults.PowerLossReplicas):
            return list(counts)
        if not isinstance(fault, faults.LeaderFault | faults.RestartReplica):
            return []
        while not (leaders := [index for index in await self.list_leaders() if not counts[index]]):
            await self._clock.sleep_until(self._clock.get_elapsed_seconds() + LEADER_POLL_SECONDS)
        replicas = sorted(counts, key=lambda index: (index != leaders[0], counts[index] > 0))
        if isinstance(fault, faults.RestartReplica):
            return replicas[:2][-1:]
        return replicas[: fault.replica_count if isinstance(fault, faults.KillReplicas) else 1]


def _describe_target(fault: faults.Fault, replicas: Sequence[int]) -> str:
    if not isinstance(fault, faults.SiteFault):
        return ", ".join(map(get_replica_name, replicas))
    return "all sites" if fault.sites is None else f"sites [{fault.sites[0]}, {fault.sites[1]})"
