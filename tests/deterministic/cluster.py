"""Assembles a virtual consortium, elects its leaders and injects its faults."""

import functools
import random
from collections import Counter
from collections.abc import Callable

from blindtune.coordinator.leader.commands import Command, CreateStudy, SetStudyState
from blindtune.crypto.keys import IdentityKey
from blindtune.protocol.roster import Roster, build_roster
from blindtune.protocol.roster_changes import change_roster
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudyState
from blindtune.simulation.virtual_loop import START_TIME, VirtualLoop
from tests.deterministic.disks import MemoryTraces, VirtualLog
from tests.deterministic.network import VirtualNetwork
from tests.deterministic.replica import VirtualReplica
from tests.deterministic.scenario import Fault, FaultKind, VirtualScenario
from tests.deterministic.site import VirtualSite

ELECTION_SECONDS = 0.5
# A run that has not finished by then has hung. Every generated fault ends within 60 s.
TIME_LIMIT_SECONDS = 600.0
_POLL_SECONDS = 0.25


class VirtualCluster:
    """Call `run_campaign` once. Tests can alter the parts before that.

    Attributes:
        rosters: Every version of the roster.
        majority_outages: The intervals in which no replica could be elected.
        leader_fault_times: When each leader was lost.
        fault_counts: How often each kind of fault took effect.
    """

    def __init__(self, scenario: VirtualScenario) -> None:
        self.scenario = scenario
        self.loop = VirtualLoop()
        self._rng = rng = random.Random(f"schedule {scenario.seed}")
        self.network = VirtualNetwork(self.loop, rng, scenario.latency)
        self.log = VirtualLog()
        self.traces = MemoryTraces()
        self.commands: list[Command] = [CreateStudy(spec) for spec in scenario.studies]
        self.majority_outages: list[tuple[float, float]] = []
        self.leader_fault_times: list[float] = []
        self.fault_counts: Counter[str] = Counter()
        self.replicas = [
            VirtualReplica(
                index,
                self.network,
                self.log,
                self.commands,
                rng.uniform(-scenario.max_clock_skew, scenario.max_clock_skew),
            )
            for index in range(scenario.replica_count)
        ]
        for replica in self.replicas:
            replica.on_term_ended = self._request_election
        self.sites: list[VirtualSite] = []
        keys = [self._add_site() for _ in range(scenario.site_count)]
        self.roster: Roster = build_roster(
            "virtual",
            [f"site-{index}" for index in range(scenario.site_count)],
            keys,
            minimum_cohort_size=scenario.minimum_cohort_size,
            colluder_count=scenario.colluder_count,
            group_size=scenario.group_size,
            dataset_groups=scenario.dataset_groups or None,
        )
        self.rosters = {self.roster.version: self.roster}
        self._is_electing = False

    def _add_site(self) -> bytes:
        index, key = len(self.sites), IdentityKey.from_private_bytes(self._rng.randbytes(32))
        sink = self.traces.create_sink(index)
        self.sites.append(VirtualSite(self.scenario, index, key, self.network, self.replicas, sink))
        return key.public_key().public_bytes_raw()

    def find_leader(self) -> VirtualReplica | None:
        """Return the replica that leads the current term and is not paused."""
        for replica in self.replicas:
            if replica.core and replica.core.term == self.log.term and not replica.is_paused:
                return replica
        return None

    def run_campaign(self) -> bool:
        """Return whether every study ended within the time limit."""
        for site in self.sites:
            self._start_site(site)
        self._elect_leader()
        for fault in self.scenario.faults:
            self.loop.call_at(START_TIME + fault.start, self.inject_fault, fault)
        while self.loop.now < START_TIME + TIME_LIMIT_SECONDS:
            self.loop.run_until(self.loop.now + _POLL_SECONDS)
            if self._is_finished():
                return True
        return False

    def _is_finished(self) -> bool:
        leader = self.find_leader()
        if leader is None or leader.core is None or self.commands:
            return False
        state = leader.core.state
        return (
            state.log_index == len(self.log.payloads)
            and not len(state.trials)
            and not len(state.waiting)
            and all(study.progress.state.is_terminal for study in state.studies)
        )

    def _request_election(self) -> None:
        if self.find_leader() is None and not self._is_electing:
            self._is_electing = True
            self.leader_fault_times.append(self.loop.now)
            self.loop.call_later(ELECTION_SECONDS * (0.1 + self._rng.random()), self._elect_leader)

    def _elect_leader(self) -> None:
        candidates = [each for each in self.replicas if each.is_accepting and not each.core]
        if self.find_leader() is None:
            if not candidates:
                self.majority_outages.append((self.loop.now, self.loop.now + ELECTION_SECONDS))
                self.loop.call_later(ELECTION_SECONDS, self._elect_leader)
                return
            self.log.term += 1
            self._rng.choice(candidates).start_term(self.roster)
        self._is_electing = False

    def inject_fault(self, fault: Fault) -> None:
        """Start `fault` now."""
        kind, leader = fault.kind, self.find_leader()
        leader_faults = {
            FaultKind.CRASH_LEADER: self._crash_leader,
            FaultKind.CRASH_REPLICAS: self._crash_leader,
            FaultKind.PAUSE_LEADER: self._pause_leader,
            FaultKind.DEPOSE_LEADER: self._depose_leader,
        }
        site_faults = {
            FaultKind.RESTART_SITES: lambda site: None,
            FaultKind.POWER_OFF_SITES: lambda site: site.disk.lose_unsynced_writes(),
            FaultKind.ROLL_BACK_SITES: lambda site: site.disk.roll_back(),
            FaultKind.WIPE_SITES: lambda site: site.disk.wipe(),
        }
        if kind in leader_faults:
            if leader is not None:
                crash = functools.partial(leader_faults[kind], leader, fault)
                leader.crash_point.arm(fault.effect_count, crash)
        elif kind in site_faults:
            for index in fault.sites:
                site = self.sites[index]
                crash = functools.partial(self._crash_site, site, fault, site_faults[kind])
                site.crash_point.arm(fault.effect_count, crash)
        elif kind in (FaultKind.ADD_SITE, FaultKind.REVOKE_SITE):
            self._change_roster(fault)
        elif kind in (FaultKind.CANCEL_STUDY, FaultKind.PAUSE_STUDY):
            self._change_study(fault)
        else:
            self._inject_link_fault(fault)

    def _crash_leader(self, leader: VirtualReplica, fault: Fault) -> None:
        self.fault_counts[fault.kind] += 1
        for replica in self.replicas if fault.kind == FaultKind.CRASH_REPLICAS else [leader]:
            replica.stop_process()
            self.loop.call_later(fault.duration, setattr, replica, "is_running", True)

    def _pause_leader(self, leader: VirtualReplica, fault: Fault) -> None:
        self.fault_counts[fault.kind] += 1
        core, leader.is_paused = leader.core, True
        self._request_election()

        def resume_leader() -> None:
            leader.resume_process()
            if core is not None and core.term != self.log.term:
                self.loop.call_later(self._rng.random(), leader.end_term, core)

        self.loop.call_later(fault.duration, resume_leader)

    def _depose_leader(self, leader: VirtualReplica, fault: Fault) -> None:
        """As in a partition from the other replicas, the leader runs on until it notices."""
        self.fault_counts[fault.kind] += 1
        self.log.term += 1
        self._request_election()
        self.loop.call_later(min(fault.duration, 2.0), leader.end_term, leader.core)

    def _start_site(self, site: VirtualSite) -> None:
        if site.core is None and self.roster.active_mask[site.index]:
            site.start_process(self.roster)

    def _crash_site(
        self, site: VirtualSite, fault: Fault, damage_disk: Callable[[VirtualSite], None]
    ) -> None:
        self.fault_counts[fault.kind] += 1
        site.stop_process()
        damage_disk(site)
        if fault.kind in (FaultKind.ROLL_BACK_SITES, FaultKind.WIPE_SITES):
            site.disk_loss_times.append(self.loop.now)
        self.loop.call_later(fault.duration, self._start_site, site)

    def _inject_link_fault(self, fault: Fault) -> None:
        self.fault_counts[fault.kind] += 1
        end_time = self.loop.now + fault.duration
        for index in fault.sites:
            self.sites[index].outages.append((self.loop.now, end_time))
            if fault.kind == FaultKind.DISCONNECT_SITES:
                self.network.cut_until[index] = end_time
                self.sites[index].close_connections()
            elif fault.kind == FaultKind.DELAY_MESSAGES:
                self.network.delayed_until[index] = end_time
            else:
                self.network.duplicated_until[index] = end_time

    def _change_study(self, fault: Fault) -> None:
        self.fault_counts[fault.kind] += 1
        name = self._rng.choice(self.scenario.studies).name
        if fault.kind == FaultKind.CANCEL_STUDY:
            self.commands.append(SetStudyState(name, StudyState.CANCELLED))
        else:
            self.commands.append(SetStudyState(name, StudyState.PAUSED))
            resumption = SetStudyState(name, StudyState.RUNNING)
            self.loop.call_later(fault.duration, self.commands.append, resumption)

    def _change_roster(self, fault: Fault) -> None:
        """Restart the replicas with the next roster at once, and each site a little later."""
        is_added = fault.kind == FaultKind.ADD_SITE
        try:
            self.roster = change_roster(
                self.roster,
                added_keys={f"site-{len(self.sites)}": self._add_site()} if is_added else {},
                revoked_indices=() if is_added else fault.sites[:1],
                allow_isolation=True,
            )
        except InputError:
            del self.sites[self.roster.site_count :]
            return
        self.fault_counts[fault.kind] += 1
        self.rosters[self.roster.version] = self.roster
        for replica in self.replicas:
            replica.stop_process()
            replica.is_running = True
        for site in self.sites:
            delay = min(fault.duration, 2.0) * self._rng.random()
            self.loop.call_later(delay, site.stop_process)
            self.loop.call_later(delay, self._start_site, site)
