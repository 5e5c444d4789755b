"""Connects a production `LeaderCore` and its search to modelled sites, in virtual time."""

import contextlib
import functools
import math
import random
from collections.abc import Callable, Sequence

import numpy as np

from blindtune.coordinator.effects import ProposalRequest, ProposalResult
from blindtune.coordinator.leader.commands import Command, CreateStudy, SetStudyState
from blindtune.coordinator.leader.core import ACTIVE_STEP_SECONDS, LeaderCore
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.keys import IdentityKey
from blindtune.protocol.messages import CoordinatorMessage
from blindtune.protocol.roster import build_roster
from blindtune.schema.api import NotFoundError, StudyConflictError, UnavailableError
from blindtune.schema.arrays import FloatArray
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudyState
from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.campaign import SimulatedStudy, build_studies, measure_site_speeds
from blindtune.simulation.layout import get_site_name
from blindtune.simulation.model.result import ModelResult
from blindtune.simulation.model.rounds import IdealRoundEngine, RoundEnvironment
from blindtune.simulation.model.sites import ModelSites, SiteMessages
from blindtune.simulation.provisioning import rank_sites
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.virtual_loop import VirtualLoop
from blindtune.site.runtime.result_batcher import compute_report_interval

_OUTAGE_FAULTS = (faults.DisconnectSites, faults.RestartSites)
_MODELLED_FAULTS = (
    *_OUTAGE_FAULTS,
    faults.SlowTraining,
    faults.SetDropoutProbability,
    faults.CancelStudy,
)
_TICKS_PER_EPOCH = 20
# For this long before a deadline, the leader steps as often as it asks to.
_EXACT_TIMER_SECONDS = 15.0
_MIN_ROUND_TRIP_SECONDS = 0.01
_HANDSHAKE_ROUND_TRIPS = 3


class ModelCampaign:
    """Call `run_campaign` once. The scenario's seed determines the whole run.

    All links have the scenario's round trip and no bandwidth limit. The one leader never fails,
    and neither it nor the search takes any time.

    Args:
        studies: Replace the scenario's studies.
        tick_seconds: The resolution of the sites' reports and of the leader's timers. The default
            is a twentieth of the shortest epoch, or the sites' real interval if that is longer.
        answer_request: Replaces the search.
    """

    def __init__(
        self,
        scenario: Scenario,
        studies: Sequence[SimulatedStudy] | None = None,
        *,
        tick_seconds: float | None = None,
        answer_request: Callable[[ProposalRequest], ProposalResult] | None = None,
    ) -> None:
        for index, fault in enumerate(scenario.faults):
            if type(fault) not in _MODELLED_FAULTS:
                raise InputError(f"faults[{index}].kind = {fault.kind!r} needs real processes")
        self._scenario = scenario
        self._studies = studies = list(build_studies(scenario) if studies is None else studies)
        self._tick_seconds = tick_seconds or max(
            compute_report_interval(scenario.sites.count),
            min(study.spec.seconds_per_epoch for study in studies) / _TICKS_PER_EPOCH,
        )
        self._answer_request = answer_request or ProposalWorker().answer_request
        self.loop = VirtualLoop()
        self._round_trip = max(scenario.links.round_trip_ms / 1000, _MIN_ROUND_TRIP_SECONDS)
        self._start_time = self.loop.now + _HANDSHAKE_ROUND_TRIPS * self._round_trip
        self._step_time = self._report_time = math.inf
        self._is_connected = np.zeros(scenario.sites.count, np.bool_)
        self._commands: list[Command] = []
        self._payloads: list[bytes] = []
        self._release_latencies: list[FloatArray] = [np.zeros(0)]
        self.sites, self.leader = self._create_consortium()

    def _create_consortium(self) -> tuple[ModelSites, LeaderCore]:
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
            relative_speeds=rank_sites(scenario, measure_site_speeds(scenario, self._studies)),
        )
        studies_by_name = {study.spec.name: study for study in self._studies}
        site_rng, round_rng = np.random.default_rng(scenario.seed).spawn(2)
        sites = ModelSites(scenario, studies_by_name, roster, keys, site_rng)
        environment = RoundEnvironment(
            sites,
            studies_by_name,
            self._round_trip,
            round_rng,
            lambda time: self.loop.call_at(time, self._request_step),
            self._release_latencies,
        )
        create_engine = functools.partial(IdealRoundEngine, environment)
        return sites, LeaderCore(CampaignState(), roster, 1, self.loop.now, create_engine)

    def run_campaign(self) -> ModelResult:
        """Run until every study has ended, or until the scenario's time limit."""
        loop, state = self.loop, self.leader.state
        self._schedule_scenario()
        end_time = self._start_time + self._scenario.time_limit_seconds
        while loop.now < end_time and not self._is_finished():
            loop.run_until(min(loop.now + self._tick_seconds, end_time))
        return ModelResult(
            scenario=self._scenario,
            studies=self._studies,
            state=state,
            payloads=self._payloads,
            is_finished=self._is_finished(),
            start_time=self._start_time,
            duration_seconds=loop.now - self._start_time,
            busy_seconds=self.sites.queues.busy_seconds,
            release_latencies=np.concatenate(self._release_latencies),
        )

    def _is_finished(self) -> bool:
        studies = self.leader.state.studies
        return len(studies) == len(self._studies) and all(
            study.progress.state.is_terminal for study in studies
        )

    def _schedule_scenario(self) -> None:
        call_at, start_time = self.loop.call_at, self._start_time
        self._apply_faults(-math.inf)
        for fault in self._scenario.faults:
            if isinstance(fault, faults.CancelStudy):
                command = SetStudyState(fault.study, StudyState.CANCELLED)
                call_at(start_time + fault.at_seconds, self.submit_command, command)
            else:
                call_at(start_time + fault.at_seconds, self._apply_faults, fault.at_seconds)
                call_at(start_time + fault.end_seconds, self._apply_faults, fault.end_seconds)
        for study in self._studies:
            call_at(
                start_time + study.arrival_seconds, self.submit_command, CreateStudy(study.spec)
            )

    def _apply_faults(self, elapsed_seconds: float) -> None:
        """A restart is modelled as a disconnection, which the leader notices at once."""
        self.sites.apply_conditions(elapsed_seconds, self.loop.now)
        is_connected = np.zeros_like(self._is_connected)
        is_connected[self._scenario.list_online_sites()] = True
        for fault in self._scenario.faults:
            if isinstance(fault, _OUTAGE_FAULTS) and fault.is_active(elapsed_seconds):
                is_connected[slice(*fault.sites or (None,))] = False
        for site_index in np.flatnonzero(is_connected != self._is_connected).tolist():
            if is_connected[site_index]:
                self.leader.handle_connect(site_index)
            else:
                self.leader.handle_disconnect(site_index)
        self._is_connected = is_connected
        self.sites.queues.has_leader &= is_connected
        self._request_step()

    def submit_command(self, command: Command) -> None:
        """Execute `command` as soon as the leader can."""
        self._commands.append(command)
        self._request_step()

    def _execute_commands(self) -> None:
        commands, self._commands = self._commands, []
        for command in commands:
            ignored = (StudyConflictError,) if isinstance(command, SetStudyState) else ()
            try:
                with contextlib.suppress(*ignored):
                    self.leader.execute_command(command, self.loop.now)
            except (UnavailableError, NotFoundError):
                self._commands.append(command)

    def _request_step(self, delay: float = 0.0) -> None:
        if (time := self.loop.now + float(delay)) < self._step_time:
            self._step_time = time
            self.loop.call_at(time, self._run_step, time)

    def _run_step(self, time: float) -> None:
        if time != self._step_time:
            return
        self._step_time = math.inf
        self._execute_commands()
        effects = self.leader.run_step(time)
        self._payloads += effects.payloads
        if effects.messages:
            self.loop.call_later(self._round_trip / 2, self._deliver_to_sites, effects.messages)
        for request in effects.proposal_requests:
            self.leader.handle_proposals(self._answer_request(request))
        exact_time = self.leader.state.trials.deadline.min(initial=math.inf) - _EXACT_TIMER_SECONDS
        tick_seconds = min(self._tick_seconds, exact_time - time)
        self._request_step(max(self.leader.get_step_interval(), tick_seconds, ACTIVE_STEP_SECONDS))

    def _deliver_to_sites(self, sent: list[tuple[list[int], CoordinatorMessage]]) -> None:
        for site_indices, message in sent:
            sites = np.zeros_like(self._is_connected)
            sites[site_indices] = True
            self.sites.handle_message(sites & self._is_connected, message, self.loop.now)
        self._send_reports(self._report_time)

    def _send_reports(self, scheduled_time: float) -> None:
        if scheduled_time != self._report_time:
            return
        loop = self.loop
        if sent := self.sites.collect_messages(loop.now):
            loop.call_later(self._round_trip / 2, self._deliver_to_leader, sent)
        time = max(self.sites.queues.get_next_finish_time(), loop.now + self._tick_seconds)
        if time != self._report_time and math.isfinite(time):
            loop.call_at(time, self._send_reports, time)
        self._report_time = time

    def _deliver_to_leader(self, sent: SiteMessages) -> None:
        for site_index, message in sent:
            if self._is_connected[site_index]:
                self.leader.handle_message(site_index, message, self.loop.now)
        self._request_step()
