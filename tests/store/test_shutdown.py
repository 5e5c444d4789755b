"""A leader that shuts down resigns its term."""

from blindtune.store.etcd import election
from tests.store.cluster import Cluster


async def test_another_replica_leads_after_a_shutdown_without_any_timeout(tmp_path, monkeypatch):
    async with Cluster(tmp_path, 3) as cluster:
        await cluster.start()
        term, _ = await cluster.acquire_leadership(0)
        for name in "FAILURE_TIMEOUT_SECONDS", "STALL_TIMEOUT_SECONDS":
            monkeypatch.setattr(election, name, 3600.0)
        # The resignation gets more time than a loaded machine needs.
        monkeypatch.setattr("blindtune.store.etcd.store._CLOSE_STEP_TIMEOUT_SECONDS", 30.0)

        await cluster.stop(0)

        assert (await cluster.acquire_leadership(1)).term == term + 1
