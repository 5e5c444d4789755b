"""A joint study counts as stalled only while no worker asks for jobs."""

import time

from blindtune.coordinator.leader.commands import CreateStudy, SetStudyState
from blindtune.coordinator.leader.jobs import lease_job
from blindtune.schema.jobs import LeaseRequest
from blindtune.schema.study import StudyState
from tests.coordinator.replicas import RunningReplicas
from tests.deterministic.scenario import build_study_spec
from tests.shared_models.campaign import SOURCE
from tests.support.waiting import wait_until


async def test_a_worker_that_gets_no_job_is_present(tmp_path):
    async with RunningReplicas(tmp_path) as running:
        replica = await running.start_replica()
        await running.wait_for_leader()
        spec = build_study_spec(shared_models=SOURCE, metric="accuracy")
        await replica.execute_command(CreateStudy(spec))
        await replica.execute_command(SetStudyState(spec.name, StudyState.PAUSED))
        (study,) = replica._loader.state.studies
        await wait_until(lambda: not study.has_worker)
        assert lease_job(study, LeaseRequest("worker"), time.monotonic()).job is None
        await wait_until(lambda: study.has_worker)
