"""Runs the study drivers and the search without sites: the test closes each evaluation."""

from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.api.views import build_study
from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.leader.commands import CreateStudy, convert_command
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.studies.drivers import StudyDrivers
from blindtune.crypto.fixed_point import SCALE
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.roster import build_roster
from blindtune.schema.study import EndReason, Outcome, StudySpec

SITE_COUNT = 8
PROFILE = messages.SiteProfile(SiteBudget(0.185, 2000, 0.01), 0)
SPACE = {name: {"type": "float", "low": 0, "high": 1} for name in "xy"}


class ScriptedCampaign:
    def __init__(self, profile=PROFILE, site_count=SITE_COUNT):
        self.state = CampaignState()
        self.outbox = Outbox(self.state)
        self.drivers = StudyDrivers(self.state, self.outbox)
        self.answer_request = ProposalWorker().answer_request
        self.requests, self.payloads = [], []
        self.now, self.demand_limit = 1e9, 10**9
        indices = list(range(site_count))
        keys = [index.to_bytes(2) * 16 for index in indices]
        roster = build_roster("test", [f"site-{index}" for index in indices], keys)
        sessions = [messages.Session(key, bytes(64)) for key in keys]
        self.log_event(records.RosterAdopted(roster))
        self.log_event(records.SitesJoined(indices, sessions, [profile] * site_count))

    def log_event(self, event):
        self.outbox.log_event(event, self.now)

    def execute_command(self, command):
        if event := convert_command(self.state, command, self.now):
            self.log_event(event)
        return event

    def create_study(self, name="study", **fields):
        defaults = {"trainer": "net", "search_space": SPACE, "trial_count": 30}
        defaults |= {"concurrent_trials": 4, "rung_epochs": (1, 3, 9)}
        self.execute_command(CreateStudy(StudySpec(name=name, **defaults | fields)))
        return self.state.studies_by_name[name]

    def request_advice(self):
        self.now += 1
        for driver in self.drivers.list_drivers(self.now):
            driver.advance_study(min(driver.count_demand(), self.demand_limit), None, self.now)
        reasons = [study.progress.end_reason for study in self.state.studies]
        assert EndReason.INTERNAL_ERROR not in reasons
        self.payloads += self.outbox.effects.payloads
        for request in self.outbox.collect_effects().proposal_requests:
            self.requests.append(request)
            self.drivers.add_result(self.answer_request(request))

    def open_evaluations(self, step_limit=None):
        self.request_advice()
        self.open_queued_steps(step_limit)

    def open_queued_steps(self, step_limit=None):
        drivers = self.drivers.list_drivers(self.now)
        selections = [
            (driver, np.arange(len(driver.get_steps(self.now)[:step_limit]))) for driver in drivers
        ]
        self.drivers.open_steps(selections, self.now)

    def fail_evaluations(self, ids):
        if len(ids):
            self.log_event(records.EvaluationsClosed(ids, Outcome.ABANDONED, has_failed=True))

    def abandon_evaluations(self, rows=slice(None), is_planned=False):
        """A planned evaluation costs budget although it is abandoned."""
        if len(ids := self.state.evaluations.evaluation_ids[rows].copy()):
            if is_planned:
                self.log_event(records.RoundsAborted([self.plan_round(ids)]))
            self.log_event(records.EvaluationsClosed(ids, Outcome.ABANDONED))

    def time_out_evaluations(self, rows):
        """Abandon evaluations that every site is still training."""
        evaluations, sites = self.state.evaluations, list(range(self.state.roster.site_count))
        for ids in evaluations.evaluation_ids[rows & evaluations.is_confirmation, None]:
            self.log_event(records.ConfirmationsPlanned(ids, [sites], late_sites={0: sites}))
        self.abandon_evaluations(rows)

    def replace_leader(self):
        self.drivers = StudyDrivers(self.state, self.outbox)
        self.answer_request = ProposalWorker().answer_request

    def get_notice(self, study):
        roster = self.state.roster
        replica = SimpleNamespace(
            kit=SimpleNamespace(roster=roster),
            get_connected_mask=lambda: roster.active_mask,
            get_awaited_sites=lambda _: [],
            get_time=lambda: self.state.time,
        )
        return build_study(replica, self.state, study).notice

    def compute_scores(self, codes):
        return 0.9 - 0.5 * (np.clip(codes[:, 0], 0, 1) - 0.3) ** 2

    def plan_round(self, ids):
        round_id = self.state.highest_round_id + 1
        (dataset,) = self.state.roster.datasets
        sites, groups = map(encode_bitmap, (dataset.active_mask, dataset.group_sizes > 0))
        plan = messages.Plan(round_id, sites, True, 0, ids, groups * len(ids))
        self.log_event(records.RoundOpened(round_id))
        self.log_event(records.RoundPlanned(replace(plan, version=messages.PLAN_VERSION)))
        return round_id

    def release_evaluations(self):
        trials = self.state.evaluations
        if not len(ids := trials.evaluation_ids.copy()):
            return
        scores = self.compute_scores(trials.codes)
        sites = self.state.roster.active_mask
        totals, round_id = (scores * sites.sum() * SCALE).astype(np.uint64), self.plan_round(ids)
        self.log_event(records.RoundCommitted(round_id, encode_bitmap(sites), b"", totals, b"", []))
        outcomes = self.state.get_release_outcomes(ids)
        self.log_event(records.RoundReleased(round_id, ids, totals, outcomes))

    def run_steps(self, step_count, select_failing=None):
        for _ in range(step_count):
            self.open_evaluations()
            if select_failing and len(trials := self.state.evaluations):
                self.fail_evaluations(trials.evaluation_ids[select_failing(trials)])
            self.release_evaluations()

    def run_to_end(self, select_failing=None):
        self.run_steps(500, select_failing)
        assert all(study.progress.state.is_terminal for study in self.state.studies)
        assert len(self.state.evaluations) == len(self.state.waiting) == 0
