"""Connects the production leader, rounds and search to modelled sites, and applies the faults."""

import contextlib
import functools
import math
import random
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from blindtune.coordinator.effects import ProposalRequest, ProposalResult
from blindtune.coordinator.leader.commands import Command, CreateStudy, SetStudyState
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.keys import IdentityKey
from blindtune.protocol.deadlines import LEASE_EXPIRY_SECONDS
from blindtune.protocol.roster import Roster, build_roster
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudyState
from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.campaign import SimulatedStudy, build_studies, measure_site_speeds
from blindtune.simulation.fault_injector import FaultInjector
from blindtune.simulation.layout import get_site_name
from blindtune.simulation.model.network import AddressedMessages, ModelNetwork
from blindtune.simulation.model.replica import ModelReplica, ReplicaContext
from blindtune.simulation.model.result import ModelResult
from blindtune.simulation.model.rounds import PlainAggregation
from blindtune.simulation.model.sites import ModelSites
from blindtune.simulation.model.stalls import StallMonitor
from blindtune.simulation.provisioning import rank_sites
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.virtual_election import VirtualElection
from blindtune.simulation.virtual_link import TO_SITE
from blindtune.simulation.virtual_loop import VirtualLoop
from blindtune.site.runtime.result_batcher import compute_report_interval
from blindtune.store.etcd.election import HEARTBEAT_INTERVAL_SECONDS

_STALL_TICKS = 3
# For this long before a deadline, the sites report at their real interval.
_EXACT_REPORT_SECONDS = 20.0
# Within this time after a fault starts or ends, elections and resignations have settled.
_SETTLING_SECONDS = 120.0
# Before the scenario's time 0, the sites are synchronized and the first rounds are prepared.
_STARTUP_ROUND_TRIPS, _STARTUP_SECONDS = 4, 2.0


def _answer_and_refit(worker: ProposalWorker, request: ProposalRequest) -> ProposalResult:
    """A production worker runs the deferred step while it is idle."""
    result = worker.answer_request(request)
    worker.run_deferred_step()
    return result


class ModelCampaign(FaultInjector):
    """Call `run_campaign` once. The scenario's seed determines the whole run.

    Args:
        studies: Replace the scenario's studies.
        tick_seconds: The resolution of the sites' reports and of the leader's timers. The default
            is a twentieth of the shortest epoch, or the sites' real interval if that is longer.
        ticks_per_epoch: Replaces the twentieth. Fewer are faster, and delay each report by more.
        answer_request: Replaces the search.
        groups: Each site's group label. By default, groups are formed as in a real simulation.
    """

    def __init__(
        self,
        scenario: Scenario,
        studies: Sequence[SimulatedStudy] | None = None,
        *,
        tick_seconds: float | None = None,
        ticks_per_epoch: float = 20,
        answer_request: Callable[[ProposalRequest], ProposalResult] | None = None,
        groups: Sequence[int] | None = None,
    ) -> None:
        for index, fault in enumerate(scenario.faults):
            if isinstance(fault, faults.WipeSites | faults.RollbackSites):
                raise InputError(f"faults[{index}].kind = {fault.kind!r} needs real ledgers")
        self._scenario = scenario
        self._studies = studies = list(build_studies(scenario) if studies is None else studies)
        tick_seconds = tick_seconds or max(
            compute_report_interval(scenario.sites.count),
            min(study.spec.seconds_per_epoch for study in studies) / ticks_per_epoch,
        )
        self.loop = loop = VirtualLoop()
        round_trip = scenario.links.round_trip_ms / 1000
        loop.start_time += _STARTUP_ROUND_TRIPS * round_trip + _STARTUP_SECONDS
        super().__init__(loop, scenario.replica_count)
        self._network = ModelNetwork(loop, scenario, self._route_messages, self._route_connection)
        roster, keys = self._create_roster(groups)
        by_name = {study.spec.name: study for study in studies}
        site_rng, round_rng = np.random.default_rng(scenario.seed).spawn(2)
        self.sites = ModelSites(
            loop,
            self._network,
            tick_seconds,
            self._get_exact_time,
            scenario,
            by_name,
            roster,
            keys,
            site_rng,
        )
        self._context = context = ReplicaContext(
            loop,
            self._network,
            roster,
            PlainAggregation(self.sites.queues, by_name, round_rng),
            answer_request or functools.partial(_answer_and_refit, ProposalWorker()),
            tick_seconds,
            self.sites.trace_unreleased,
        )
        self._replicas = [ModelReplica(index, context) for index in range(scenario.replica_count)]
        election_rng = random.Random(f"election {scenario.seed}")
        self._election = VirtualElection(loop, context, self._replicas, election_rng)
        self._election_time = self._fault_time = loop.now
        # A study's last prunes can await a lease, and sites report only once per tick.
        stall_seconds = _STALL_TICKS * tick_seconds + LEASE_EXPIRY_SECONDS + 6 * round_trip + 2
        self._stalls = StallMonitor(by_name, stall_seconds)

    @property
    def leader(self) -> LeaderCore | None:
        return replica.core if (replica := self._election.find_leader()) else None

    def _get_exact_time(self) -> float:
        """A result that is ready before a closing window must not be reported a tick later."""
        deadline_time = self._context.state.evaluations.deadline_time.min(initial=math.inf)
        return float(deadline_time) - _EXACT_REPORT_SECONDS

    def _create_roster(self, groups: Sequence[int] | None) -> tuple[Roster, list[IdentityKey]]:
        scenario, site_indices = self._scenario, range(self._scenario.sites.count)
        key_rng = random.Random(f"identity keys {scenario.seed}")
        keys = [IdentityKey.from_private_bytes(key_rng.randbytes(32)) for _ in site_indices]
        roster = build_roster(
            "model",
            list(map(get_site_name, site_indices)),
            [key.public_key().public_bytes_raw() for key in keys],
            minimum_cohort_size=scenario.minimum_cohort_size,
            colluder_count=scenario.colluder_count,
            group_size=scenario.sites.group_size,
            groups=groups,
            relative_speeds=rank_sites(scenario, measure_site_speeds(scenario, self._studies)),
        )
        return roster, keys

    def run_campaign(
        self, should_stop: Callable[[CampaignState], bool] = lambda state: False
    ) -> ModelResult:
        """Run until every study has ended, the scenario's time limit, or `should_stop`."""
        loop, context, start_time = self.loop, self._context, self.loop.start_time
        self._run_election(self._election_time)
        for fault in self._scenario.faults:
            loop.run_task(self.inject_fault(fault))
        for study in self._studies:
            command = CreateStudy(study.spec)
            loop.call_at(start_time + study.arrival_seconds, self.submit_command, command)
        end_time = start_time + self._scenario.time_limit_seconds
        while loop.now < end_time and not (self._is_finished() or should_stop(context.state)):
            loop.run_until(min(loop.now + context.tick_seconds, end_time))
            has_free_slot = self.sites.queues.select_idle() & bool(self.leader)
            self._stalls.observe_campaign(context.state, has_free_slot, loop.now)
        return ModelResult(
            scenario=self._scenario,
            studies=self._studies,
            state=context.state,
            payloads=context.payloads,
            is_finished=self._is_finished(),
            start_time=start_time,
            duration_seconds=loop.now - start_time,
            busy_seconds=self.sites.queues.busy_seconds,
            trainings=self.sites.queues.log,
            trained_times_by_id=context.aggregation.trained_times,
            decided_times_by_id=self.sites.decided_times_by_id,
            traces=self.sites.traces,
            tick_seconds=context.tick_seconds,
            leader_fault_times=self.leader_fault_times,
            term_times=context.term_times,
            majority_outages=self._election.majority_outages,
            byte_counts=self._network.list_byte_counts(),
            stalls=self._stalls.list_stalls(start_time),
        )

    def _run_election(self, time: float) -> None:
        """Long after the last change of a fault, a leader needs only one heartbeat per tick."""
        if time == self._election_time:
            self._election.update_leadership(repeats=False)
            is_stable = self.leader and self.loop.now > self._fault_time + _SETTLING_SECONDS
            seconds = max(
                HEARTBEAT_INTERVAL_SECONDS, self._context.tick_seconds if is_stable else 0
            )
            self._schedule_election(self.loop.now + seconds)

    def _schedule_election(self, time: float) -> None:
        self._election_time = time
        self.loop.call_at(time, self._run_election, time)

    def _is_finished(self) -> bool:
        studies = self._context.state.studies
        return len(studies) == len(self._studies) and all(
            study.progress.state.is_terminal and not study.progress.open_count for study in studies
        )

    def submit_command(self, command: Command) -> None:
        """Execute `command` as soon as a leader can."""
        self._context.commands.append(command)
        for replica in self._replicas:
            replica.request_step()

    def _route_messages(self, direction: int, replica_index: int, sent: AddressedMessages) -> None:
        if direction == TO_SITE:
            self.sites.handle_messages(replica_index, sent)
        else:
            self._replicas[replica_index].handle_messages(sent)

    def _route_connection(self, replica_index: int, site_index: int, is_open: bool) -> None:
        self.sites.handle_disconnect(replica_index, site_index)
        if core := self._replicas[replica_index].core:
            (core.handle_connect if is_open else core.handle_disconnect)(site_index)
            self._replicas[replica_index].request_step()

    async def list_leaders(self) -> list[int]:
        return [replica.index] if (replica := self._election.find_leader()) else []

    def apply_fault(
        self, fault: faults.Fault, replicas: Sequence[int]
    ) -> contextlib.AbstractAsyncContextManager[Any]:
        if isinstance(fault, faults.CancelStudy):
            self.submit_command(SetStudyState(fault.study, StudyState.CANCELLED))
        elif isinstance(fault, faults.RestartSites):
            self.sites.restart_sites(range(*fault.sites or (self._scenario.sites.count,)))
        elif isinstance(fault, faults.DisconnectSites):
            self.loop.run_task(self._update_links_at_message(fault))
        self._count_fault(fault, replicas, 1)
        stack = contextlib.AsyncExitStack()
        stack.push(lambda error, *_: None if error else self._count_fault(fault, replicas, -1))
        return stack

    async def _update_links_at_message(self, fault: faults.DisconnectSites) -> None:
        await self.wait_for_message(fault)
        self._network.update_links()

    def _count_fault(self, fault: faults.Fault, replicas: Sequence[int], change: int) -> None:
        """Start a fault with a `change` of 1, or end it with -1."""
        network, self._fault_time = self._network, self.loop.now
        if (time := self.loop.now + HEARTBEAT_INTERVAL_SECONDS) < self._election_time:
            self._schedule_election(time)
        for replica in (self._replicas[index] for index in replicas):
            if isinstance(fault, faults.DisconnectLeader):
                network.cut_replica_counts[replica.index] += change
            elif isinstance(fault, faults.PauseLeader | faults.IsolateLeader):
                replica.stall_count += change
                replica.handle_messages([])
            else:
                network.stopped_replica_counts[replica.index] += change
                replica.core = None
        if isinstance(fault, faults.RestartSites):
            network.stopped_site_counts[slice(*fault.sites or (None,))] += change
        self.sites.update_conditions()
        network.update_links()
