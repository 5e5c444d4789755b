"""A site whose disk hangs answers pings, but no barrier."""

import asyncio

from blindtune.coordinator.api.waiting import find_wait
from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.schema.api import WaitReason
from tests.coordinator.replicas import SITE_NAMES, RunningReplicas, wait_until_closed
from tests.deterministic.scenario import build_study_spec
from tests.support.waiting import wait_until


async def test_a_study_names_the_connected_sites_that_answer_no_barrier(tmp_path):
    async with RunningReplicas(tmp_path) as running:
        replica = await running.start_replica()
        for site_index in range(len(SITE_NAMES)):
            task = asyncio.create_task(wait_until_closed(await running.join(site_index)))
            running.callback(task.cancel)
        await replica.execute_command(CreateStudy(build_study_spec("study")))
        state = replica._loader.state
        await wait_until(lambda: not replica._core.sites.is_expected.any())
        await wait_until(lambda: replica.get_connected_mask().all())

        wait = find_wait(replica, state, state.studies[0])

        assert wait and wait.reason == WaitReason.SITES
        assert f"{SITE_NAMES[-1]}: they are connected but do not answer" in wait.notice
