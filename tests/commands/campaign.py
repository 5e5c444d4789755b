"""Real leader and site cores with snapshots, archiving, a worker and suspendable trainers."""

import random

import numpy as np

from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.leader.jobs import FinishJob, lease_job
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.coordinator.runtime.snapshot_archive import FileArchive, capture_ended_studies
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.jobs import JobResult, LeaseRequest
from blindtune.schema.shared_models import SharedModelLimits
from blindtune.site.core.effects import SiteRules
from blindtune.site.core.state_machine import SiteCore
from tests.lying_coordinator.sites import create_roster, replay_ledger
from tests.shared_models.campaign import SOURCE, create_model
from tests.support.stepped_campaign import Agent, SteppedCampaign

SITE_COUNT, MINIMUM_COHORT_SIZE = 5, 3
RHO_BUDGET = 1.0
# The sites' trainers fail at a `rate` above this, from the second rung on.
FAILING_RATE = 0.9


class TrainingAgent(Agent):
    """Its score follows the setting `rate`."""

    is_suspended = False

    def restart_process(self):
        campaign, count = self._campaign, self.record_count
        budget = SiteBudget(self.rho_budget, count, 0.0, count // 5, count - count // 5)
        shared = SharedModelLimits(SOURCE.suppliers)
        limits = {"joint": TrainerLimits({}, ("accuracy",), (0, 1), 1, shared_models=shared)}
        datasets = {"default": messages.DatasetProfile(budget, trainer_limits=limits)}
        self.running = {}
        self.core = SiteCore(
            campaign.roster,
            self.index,
            campaign.keys[self.index],
            SiteRules(None, 0, lambda _: None, datasets, is_suspended=lambda _: self.is_suspended),
            replay_ledger(self.payloads),
            campaign.rng.randbytes,
            np.zeros_like,
            get_time=lambda: campaign.now,
        )

    def finish_trainings(self):
        ledger, running, self.running = self.core.ledger, self.running, {}
        for evaluation_id, study_index in sorted(running.items()):
            ids, terms = np.array([evaluation_id]), ledger.catalog.terms[study_index]
            rows = ledger.trials.find_open_rows(ids)
            rate = float(ledger.trials.codes[rows, 0].sum())
            if rate > FAILING_RATE and evaluation_id % 8 and not terms.shared_models:
                self.core.handle_failures(ids)
                continue
            reported = np.full(len(terms.reported_metrics), 0.5)
            has_reported = len(reported) and ledger.trials.is_confirmation[rows].any()
            scores = np.array([0.3 + 0.4 * min(rate, 1)])
            self.core.handle_results(ids, scores, {evaluation_id: reported} if has_reported else {})


class ArchivingCampaign(SteppedCampaign):
    """A new leader starts from the latest snapshot."""

    def __init__(self, record_counts, directory):
        self.roster, self.keys = create_roster(SITE_COUNT, MINIMUM_COHORT_SIZE, 0, group_size=2)
        self.rng, self.now, self.term, self.payloads = random.Random(0), 1.0, 0, []
        self.archive, self.snapshot = FileArchive(directory, directory / "log"), None
        self.lost_digests, self.has_worker = set(), True
        self.sites = [TrainingAgent(self, *item, RHO_BUDGET) for item in enumerate(record_counts)]
        self.agents = dict(enumerate(self.sites))
        self.elect_leader()

    def load_state(self, snapshot):
        state = CampaignState()
        if snapshot:
            arrays = {name: array.copy() for name, array in snapshot.items()}
            state = restore_snapshot(arrays, self.archive)
        for payload in self.payloads[state.log_index :]:
            state.apply_payload(payload)
        return state

    def elect_leader(self):
        self.term, self._worker = self.term + 1, ProposalWorker()
        self.leader = LeaderCore(self.load_state(self.snapshot), self.roster, self.term, self.now)
        for agent in list(self.agents.values()):
            self.connect_agent(agent)

    def write_snapshot(self):
        state = self.state
        state.archive = self.archive
        ended_studies = capture_ended_studies(state)
        state.archive_studies(
            {ended.study.index: self.archive.write_study(ended) for ended in ended_studies}
        )
        self.snapshot = capture_snapshot(state)

    def restore_log(self, backup):
        self.snapshot = None
        super().restore_log(backup)

    def run_steps(self, count, is_training=True):
        for _ in range(count):
            for study in self.state.studies:
                study.lost_digests, study.has_worker = self.lost_digests, self.has_worker
                if self.has_worker and study.jobs.list_pending_indices():
                    self._train_job(study)
            super().run_steps(1, is_training)

    def _train_job(self, study):
        if job := lease_job(study, LeaseRequest("worker"), self.now).job:
            result = JobResult(job.index, create_model(job.params, job.epochs))
            self.leader.execute_command(FinishJob(study.spec.name, result), self.now)
