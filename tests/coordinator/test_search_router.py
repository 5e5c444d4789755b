"""Where the searches run. The pools are real, but their workers run in this process."""

import asyncio
import pickle
from collections import Counter

import pytest

from blindtune.coordinator.runtime import proposal_pool, proposal_worker, search_router
from blindtune.coordinator.runtime.search_router import SearchRouter
from blindtune.coordinator.runtime.search_service import serve_request
from blindtune.coordinator.studies.drivers import StudyDrivers
from blindtune.search.search import Search
from tests.studies.support import ScriptedCampaign

NAMES = ("a", "b", "c")
STUDY_COUNT = 4


class InlineWorker:
    def __init__(self, monkeypatch):
        self.worker, self.monkeypatch = proposal_worker.ProposalWorker(), monkeypatch

    async def call_function(self, function, argument, description):
        self.monkeypatch.setattr(proposal_pool, "_load_worker", lambda: self.worker)
        return function(pickle.loads(pickle.dumps(argument)))


class MockCluster:
    """Three pools, a campaign, and the part of `LogStore` that the leader's router uses."""

    def __init__(self):
        self.pools = {name: proposal_pool.ProposalPool(2) for name in NAMES}
        self.campaign, loop = ScriptedCampaign(), asyncio.get_running_loop()
        self.campaign.answer_request = lambda request: asyncio.run_coroutine_threadsafe(
            self.router.answer_request(request), loop
        ).result()
        self.created_search_count = 0
        self.elect_leader("a")

    def create_search(self, *arguments):
        self.created_search_count += 1
        return Search(*arguments)

    def elect_leader(self, name):
        self.leader_name, self.router = name, SearchRouter(self, self.pools[name], 2)
        self.campaign.drivers = StudyDrivers(self.campaign.state, self.campaign.outbox)

    def list_responsive_peers(self):
        return [name for name in self.pools if name != self.leader_name]

    async def call_peer(self, name, request):
        if name not in self.pools:
            raise ConnectionError(f"{name} is down")
        return await serve_request(self.pools[name], request)

    async def run_steps(self, step_count):
        """Return the number of searches on each replica. Every study must make progress."""
        studies = self.campaign.state.studies
        counts = [study.progress.release_count for study in studies]
        await asyncio.to_thread(self.campaign.run_steps, step_count)
        for study, count in zip(studies, counts, strict=True):
            assert study.progress.release_count > count and not study.search_error
        return Counter(name or self.leader_name for name in self.router.replica_names.values())


@pytest.fixture
async def cluster(monkeypatch):
    monkeypatch.setattr(proposal_pool, "WorkerProcess", lambda *_: InlineWorker(monkeypatch))
    for name in ("TRANSFER_INTERVAL_SECONDS", "WARM_UP_SECONDS", "RETRY_SECONDS"):
        monkeypatch.setattr(search_router, name, 0)
    cluster = MockCluster()
    monkeypatch.setattr(proposal_worker, "Search", cluster.create_search)
    for index in range(STUDY_COUNT):
        warm_start = {"warm_start": "study-0"} if index else {}
        cluster.campaign.create_study(f"study-{index}", trial_count=100, **warm_start)
    assert await cluster.run_steps(3) == {"b": 2, "c": 2}
    yield cluster
    cluster.router.close()


async def test_a_failover_creates_no_search_and_a_returning_replica_gets_its_share(cluster):
    del cluster.pools["a"]
    cluster.elect_leader("b")
    assert await cluster.run_steps(3) == {"b": 2, "c": 2}
    assert cluster.created_search_count == STUDY_COUNT

    cluster.pools["a"] = proposal_pool.ProposalPool(1)
    assert await cluster.run_steps(8) == {"a": 2, "c": 2}
    assert cluster.created_search_count == STUDY_COUNT + 2


async def test_a_handover_leaves_the_searches_of_the_third_replica_in_place(cluster):
    study_indices = list(cluster.pools["c"].log_indices)
    cluster.elect_leader("b")
    assert await cluster.run_steps(8) == {"a": 2, "c": 2}
    assert [cluster.router.replica_names[index] for index in study_indices] == ["c", "c"]


async def test_the_leader_takes_over_the_searches_of_a_lost_follower(cluster):
    del cluster.pools["c"]
    assert await cluster.run_steps(2) == {"a": 2, "b": 2}
