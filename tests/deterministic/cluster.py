"""Assembles a virtual consortium, and applies its faults."""

import contextlib
import math
import random
from collections import Counter
from collections.abc import AsyncIterator, Sequence

from msgspec.structs import replace

from blindtune.coordinator.leader.commands import Command, CreateStudy, SetStudyState
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.keys import IdentityKey
from blindtune.protocol.roster import Roster, build_roster
from blindtune.protocol.roster_changes import change_roster
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudyState
from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.fault_injector import FaultInjector
from blindtune.simulation.virtual_election import VirtualElection
from blindtune.simulation.virtual_loop import START_TIME, VirtualLoop
from blindtune.store.etcd.election import HEARTBEAT_INTERVAL_SECONDS
from tests.deterministic.clients import VirtualClients
from tests.deterministic.clocks import VirtualClocks
from tests.deterministic.disks import MemoryTraces, VirtualLog
from tests.deterministic.faults import (
    ChangeRoster,
    DelayMessages,
    FreezeLeader,
    PauseStudy,
    PowerOffSites,
    ResetConnections,
    SlewClocks,
    StepClocks,
)
from tests.deterministic.network import VirtualNetwork
from tests.deterministic.replica import VirtualReplica
from tests.deterministic.scenario import VirtualScenario
from tests.deterministic.site import VirtualSite


class VirtualCluster(FaultInjector):
    """Call `run_campaign` once. Tests can alter the parts before that.

    Attributes:
        rosters: Every version of the roster.
        replica_faults: The interval of each fault of a replica.
        fault_counts: How often each kind of fault took effect.
    """

    def __init__(self, scenario: VirtualScenario) -> None:
        self.scenario = scenario
        self.loop = VirtualLoop()
        super().__init__(self.loop, scenario.replica_count)
        self._rng = rng = random.Random(f"schedule {scenario.seed}")
        self.network = VirtualNetwork(self.loop, rng, scenario)
        self.log = VirtualLog()
        self.traces = MemoryTraces()
        self.commands: list[Command] = [CreateStudy(spec) for spec in scenario.studies]
        self.refused_study_names: set[str] = set()
        self.replica_faults: list[tuple[float, float]] = []
        self.clients = VirtualClients(scenario, self.loop, self.commands, self._get_leader_state)
        self._deadline_faults = list(scenario.deadline_faults)
        self.fault_counts: Counter[str] = Counter()
        self.clocks = VirtualClocks(self.loop, self._can_sites_measure_time)
        self.replicas = [
            VirtualReplica(
                index,
                self.network,
                self.log,
                self.commands,
                self.refused_study_names,
                self.clocks.add_clock(
                    rng.uniform(-scenario.max_clock_skew, scenario.max_clock_skew)
                ),
            )
            for index in range(scenario.replica_count)
        ]
        self.election = VirtualElection(self.loop, self.log, self.replicas, rng)
        self.find_leader = self.election.find_leader
        self.majority_outages = self.election.majority_outages
        self.sites: list[VirtualSite] = []
        keys = [self._add_site() for _ in range(scenario.sites.count)]
        self.roster: Roster = build_roster(
            "virtual",
            [f"site-{index}" for index in range(scenario.sites.count)],
            keys,
            minimum_cohort_size=scenario.minimum_cohort_size,
            colluder_count=scenario.colluder_count,
            group_size=scenario.sites.group_size,
            dataset_groups=scenario.dataset_groups or None,
        )
        self.rosters = {self.roster.version: self.roster}
        self._outage_counts: Counter[VirtualSite | VirtualReplica] = Counter()

    def _add_site(self) -> bytes:
        index, key = len(self.sites), IdentityKey.from_private_bytes(self._rng.randbytes(32))
        sink = self.traces.create_sink(index)
        self.sites.append(VirtualSite(self.scenario, index, key, self.network, self.replicas, sink))
        return key.public_key().public_bytes_raw()

    def _can_sites_measure_time(self) -> bool:
        return all(site.core and site.core._lease.get_log_time() for site in self.sites)

    def run_campaign(self) -> bool:
        """Return whether every study ended within the time limit."""
        for process in [*self.replicas, *self.sites]:
            self._start_process(process)
        self.election.update_leadership()
        for fault in self.scenario.faults:
            self._schedule_fault(fault)
        if self.scenario.has_clients:
            self.clients.poll_leader()
        while self.loop.now < START_TIME + self.scenario.time_limit_seconds:
            self.loop.run_until(self.loop.now + HEARTBEAT_INTERVAL_SECONDS)
            self._start_deadline_faults()
            if self._is_finished() and not self.clients.pending_requests:
                return True
        return False

    def _get_leader_state(self) -> CampaignState | None:
        return leader.core.state if (leader := self.find_leader()) and leader.core else None

    def _start_deadline_faults(self) -> None:
        if self._deadline_faults and (leader := self.find_leader()) and leader.core:
            deadline_time = leader.core.state.evaluations.deadline_time.min(initial=math.inf)
            seconds = deadline_time - leader.clock.get_time()
            for fault in [item for item in self._deadline_faults if item.at_seconds >= seconds]:
                self._deadline_faults.remove(fault)
                self.fault_counts["deadline_fault"] += 1
                self.start_fault(replace(fault, at_seconds=0.0))

    def _is_finished(self) -> bool:
        leader = self.find_leader()
        if leader is None or leader.core is None or self.commands:
            return False
        state = leader.core.state
        return (
            state.log_index == len(self.log.payloads)
            and not len(state.evaluations)
            and not len(state.waiting)
            and all(study.progress.state.is_terminal for study in state.studies)
        )

    def start_fault(self, fault: faults.Fault) -> None:
        """Add a fault to the running scenario, `fault.at_seconds` from now."""
        fault = replace(fault, at_seconds=self.loop.get_elapsed_seconds() + fault.at_seconds)
        scenario = self.network.scenario
        self.network.scenario = replace(scenario, faults=(*scenario.faults, fault))
        self._schedule_fault(fault)

    def _schedule_fault(self, fault: faults.Fault) -> None:
        """Each site of a restart reaches its crash point at a time of its own."""
        parts = [fault]
        if isinstance(fault, faults.RestartSites):
            parts = [
                replace(fault, sites=(site.index, site.index + 1))
                for site in self._list_sites(fault)
            ]
        for part in parts:
            self.loop.run_task(self.inject_fault(part))

    def _list_sites(self, fault: faults.SiteFault) -> list[VirtualSite]:
        return [site for site in self.sites if fault.includes_site(site.index)]

    async def list_leaders(self) -> list[int]:
        return [leader.index] if (leader := self.find_leader()) else []

    @contextlib.asynccontextmanager
    async def apply_fault(
        self, fault: faults.Fault, replicas: Sequence[int]
    ) -> AsyncIterator[None]:
        processes: list[VirtualReplica | VirtualSite] = [self.replicas[index] for index in replicas]
        leader = self.find_leader()
        if isinstance(fault, faults.RestartSites):
            processes += self._list_sites(fault)
        if processes and (not replicas or leader in processes):
            crash_point = (leader if replicas and leader else processes[0]).crash_point
            await crash_point.wait_for_effects(self._rng.choice(self.scenario.effect_counts))
        self.fault_counts[fault.kind] += 1
        if replicas:
            seconds = fault.end_seconds - fault.at_seconds
            self.replica_faults.append((self.loop.now, self.loop.now + seconds))
        match fault:
            case faults.PauseLeader():
                replica = self.replicas[replicas[0]]
                replica.is_paused = True
                if isinstance(fault, FreezeLeader):
                    replica.clock.freeze_monotonic_time()
                yield
                replica.resume_process()
                self._end_stale_term(replica)
            case faults.IsolateLeader():
                replica = self.replicas[replicas[0]]
                replica.is_isolated = True
                yield
                replica.is_isolated = False
                self._end_stale_term(replica)
            case faults.DisconnectLeader():
                self.network.cut_replicas.update(replicas)
                self.network.update_links()
                yield
                self.network.cut_replicas.difference_update(replicas)
                self.network.update_links()
            case _ if processes:
                self._stop_processes(fault, processes)
                yield
                self._outage_counts.subtract(processes)
                for process in processes:
                    self._start_process(process)
            case faults.SiteFault():
                self._disturb_links(fault)
                yield
                self.network.update_links()
            case StepClocks():
                for replica in self.replicas[: fault.replica_count]:
                    replica.clock.wall_error += fault.seconds
                yield
                for replica in self.replicas[: fault.replica_count]:
                    replica.clock.wall_error -= fault.seconds
            case SlewClocks():
                for replica in self.replicas:
                    if replica is not leader:
                        replica.clock.start_slew(fault.rate, fault.end_seconds - fault.at_seconds)
                yield
            case PauseStudy():
                self.commands.append(SetStudyState(fault.study, StudyState.PAUSED))
                yield
                self.commands.append(SetStudyState(fault.study, StudyState.RUNNING))
            case faults.CancelStudy():
                self.commands.append(SetStudyState(fault.study, StudyState.CANCELLED))
                yield
            case ChangeRoster():
                self._change_roster(fault)
                yield

    def _end_stale_term(self, replica: VirtualReplica) -> None:
        """A leader that was replaced runs on until it notices."""
        if replica.core is not None and replica.core.term != self.log.term:
            self.loop.call_later(self._rng.random(), replica.end_term, replica.core)

    def _start_process(self, process: VirtualSite | VirtualReplica) -> None:
        is_revoked = isinstance(process, VirtualSite) and not self.roster.active_mask[process.index]
        if not (self._outage_counts[process] or is_revoked):
            process.start_process(self.roster)

    def _stop_processes(
        self, fault: faults.Fault, processes: Sequence[VirtualSite | VirtualReplica]
    ) -> None:
        self._outage_counts.update(processes)
        for process in processes:
            process.stop_process()
        if isinstance(site := processes[0], VirtualSite):
            if isinstance(fault, PowerOffSites):
                site.power_loss_times.append(self.loop.now)
                site.disk.lose_unsynced_writes()
            elif isinstance(fault, faults.WipeSites | faults.RollbackSites):
                site.disk_loss_times.append(self.loop.now)
                (site.disk.wipe if isinstance(fault, faults.WipeSites) else site.disk.roll_back)()

    def _disturb_links(self, fault: faults.SiteFault) -> None:
        for site in self._list_sites(fault):
            if isinstance(fault, faults.DisconnectSites | DelayMessages):
                site.outages.append((self.loop.now, START_TIME + min(fault.end_seconds, 1e9)))
            if isinstance(fault, ResetConnections):
                site.close_connections()
        self.network.update_links()

    def _change_roster(self, fault: ChangeRoster) -> None:
        """Restart the replicas with the next roster at once, and each site a little later."""
        revoked = () if fault.revoked_site is None else (fault.revoked_site,)
        try:
            self.roster = change_roster(
                self.roster,
                added_keys={} if revoked else {f"site-{len(self.sites)}": self._add_site()},
                revoked_indices=revoked,
                allow_isolation=True,
            )
        except InputError:
            del self.sites[self.roster.site_count :]
            return
        self.rosters[self.roster.version] = self.roster
        self.leader_fault_times.append(self.loop.now)
        for replica in self.replicas:
            replica.stop_process()
            self._start_process(replica)
        for site in self.sites:
            delay = min(fault.end_seconds - fault.at_seconds, 2.0) * self._rng.random()
            self.loop.call_later(delay, site.stop_process)
            self.loop.call_later(delay, self._start_process, site)
