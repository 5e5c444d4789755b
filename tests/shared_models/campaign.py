"""A scripted campaign whose sites score shared models, and whose worker trains instantly."""

import hashlib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.coordinator.leader.jobs import FinishJob, create_lease_event, lease_job
from blindtune.coordinator.state.model_retention import list_referenced_files
from blindtune.crypto.model_signatures import get_supplier_key, sign_model
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.jobs import JobResult, LeaseRequest
from blindtune.schema.shared_models import ModelReference, ModelSource, SharedModelLimits
from blindtune.schema.study import StudySpec
from tests.studies.support import SITE_COUNT, SPACE, ScriptedCampaign

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
SOURCE = ModelSource(suppliers=(get_supplier_key(KEY),))
BUDGET = SiteBudget(0.185, 2000, 0.2, 300, 1700)


def create_profile(trusts=True, budget=BUDGET, **fields):
    shared = SharedModelLimits(SOURCE.suppliers * trusts, accept_untrusted=True, **fields)
    kinds = ("auc", "accuracy")
    limits = {
        "joint": TrainerLimits({}, kinds, (0, 1), 1, version="0" * 16, shared_models=shared),
        "net": TrainerLimits(SPACE, kinds, (0, 1), 100, version="1" * 16),
    }
    dataset = messages.DatasetProfile(
        budget, trainers=dict.fromkeys(limits, kinds), trainer_limits=limits
    )
    return messages.SiteProfile(None, 0, {"default": dataset})


def create_model(*content, size=1000):
    digest = hashlib.sha256(repr(content).encode()).hexdigest()
    return sign_model(ModelReference(digest, size), "joint", KEY)


def create_comparison_spec(name="comparison", size=1000, **fields):
    models = {label: create_model(label, size=size) for label in "ab"}
    fields |= {"trainer": "joint", "metric": "auc", "search_space": {}, "shared_models": SOURCE}
    return StudySpec(name=name, compared_models=models, **fields)


class JointCampaign(ScriptedCampaign):
    def __init__(self, profile=None, site_count=SITE_COUNT):
        super().__init__(profile or create_profile(), site_count)
        self.trained_jobs = []

    def replace_profile(self, site_index, profile):
        sessions = [self.state.sessions[site_index]]
        self.log_event(records.SitesJoined([site_index], sessions, [profile]))

    def create_joint_study(self, name="study", **fields):
        fields = {"trainer": "joint", "metric": "auc", "shared_models": SOURCE} | fields
        return self.create_study(name, **{"trial_count": 12, "budget_fraction": 0.3} | fields)

    def create_comparison(self, name="comparison", **fields):
        self.execute_command(CreateStudy(create_comparison_spec(name, **fields)))
        return self.state.studies_by_name[name]

    def lease_job(self, worker_id="worker", job_index=None, name="study", lease_seconds=30.0):
        self.drivers.list_drivers(self.now)
        study = self.state.studies_by_name[name]
        lease = lease_job(study, LeaseRequest(worker_id, job_index, lease_seconds), self.now)
        if event := create_lease_event(study, lease):
            self.log_event(event)
        return lease.job

    def finish_job(self, job, has_failed=False, name="study"):
        self.trained_jobs.append(job)
        model = None if has_failed else create_model(job.params, job.epochs)
        return self.execute_command(FinishJob(name, JobResult(job.index, model, "out of memory")))

    def list_files(self):
        return list_referenced_files(self.state.studies, self.now)

    def run_worker(self, step_count=300, has_failed=lambda job: False, check_state=lambda: None):
        """Train one job in each step, so that the others wait."""
        for _ in range(step_count):
            self.request_advice()
            if job := self.lease_job():
                assert not job.previous_model or job.previous_model.digest in self.list_files()
                self.finish_job(job, has_failed(job))
            self.open_queued_steps()
            check_state()
            self.request_advice()
            self.release_evaluations()
            if self.state.studies_by_name["study"].progress.is_final:
                return
