"""Where the searches run. The pools are real, but their workers run in this process."""

import asyncio
import pickle
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from blindtune.coordinator.effects import ProposalRequest
from blindtune.coordinator.runtime import proposal_pool, proposal_worker, search_router
from blindtune.coordinator.runtime.search_router import SearchRouter
from blindtune.coordinator.runtime.search_service import decode_message, serve_request
from blindtune.coordinator.studies.drivers import StudyDrivers
from blindtune.search.search import Search
from tests.studies.support import ScriptedCampaign

NAMES = ("a", "b", "c")
STUDY_COUNT = 4


class InlineWorker:
    def __init__(self, monkeypatch, clock):
        self.clock, self.call_seconds = clock, 0
        self.worker, self.monkeypatch = proposal_worker.ProposalWorker(), monkeypatch

    async def call_function(self, function, argument, description):
        self.monkeypatch.setattr(proposal_pool, "_load_worker", lambda: self.worker)
        self.clock.now += self.call_seconds
        return function(pickle.loads(pickle.dumps(argument)))


class MockCluster:
    """Three pools, a campaign, and the part of `LogStore` that the leader's router uses."""

    def __init__(self):
        self.pools = {name: proposal_pool.ProposalPool(2) for name in NAMES}
        self.campaign, loop = ScriptedCampaign(), asyncio.get_running_loop()
        self.campaign.answer_request = lambda request: asyncio.run_coroutine_threadsafe(
            self.router.answer_request(request), loop
        ).result()
        self.created_search_count, self.timeout_names = 0, set()
        self.sent_rows = Counter()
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
        answer = await serve_request(self.pools[name], request)
        if name in self.timeout_names:
            raise ConnectionError(f"{name} does not respond")
        if request:
            decoded = decode_message(request, ProposalRequest)
            rows = zip(decoded.changed_numbers, decoded.changed_rows["changed_index"], strict=True)
            self.sent_rows.update((name, decoded.study_index, *row) for row in rows)
        return answer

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
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now, process_time=lambda: 0.0)
    monkeypatch.setattr(proposal_pool, "time", clock)
    monkeypatch.setattr(proposal_pool, "WorkerProcess", lambda *_: InlineWorker(monkeypatch, clock))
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


def assert_equal_trials(cluster):
    """Each search must have the leader's rows, up to its latest request."""
    for index, name in cluster.router.replica_names.items():
        pool = cluster.pools[name or cluster.leader_name]
        search = pool._study_workers[index].worker._searches[index]
        trials = cluster.campaign.state.studies[index].trials
        numbers = np.flatnonzero(trials.changed_index <= search.log_index)
        assert len(numbers) > 4
        for column, rows in trials.get_columns().items():
            np.testing.assert_array_equal(search._trials[column][numbers], rows[numbers])


@pytest.mark.parametrize("fault", ["timeout", "new term"])
async def test_a_follower_is_sent_no_acknowledged_trial_again(cluster, fault):
    acknowledged_rows = list(cluster.sent_rows)
    if fault == "timeout":
        cluster.timeout_names = {"c"}
        await cluster.run_steps(3)
        cluster.timeout_names = set()
    else:
        cluster.elect_leader("a")
    assert await cluster.run_steps(8) == {"b": 2, "c": 2}
    assert_equal_trials(cluster)
    assert {cluster.sent_rows[row] for row in acknowledged_rows} == {1}


async def test_a_follower_that_has_lost_its_searches_gets_all_trials(cluster):
    cluster.pools["c"] = proposal_pool.ProposalPool(1)
    assert await cluster.run_steps(5) == {"b": 2, "c": 2}
    assert_equal_trials(cluster)


def set_call_seconds(cluster, names, seconds):
    for name in names:
        for worker in cluster.pools[name]._workers:
            worker.call_seconds = seconds


async def test_a_starved_follower_loses_its_searches_until_it_recovers(cluster):
    set_call_seconds(cluster, "c", 3)
    await cluster.run_steps(3)
    assert await cluster.run_steps(5) == {"a": 2, "b": 2}
    set_call_seconds(cluster, "c", 0)
    proposal_pool.time.now += 60
    assert await cluster.run_steps(8) == {"b": 2, "c": 2}


async def test_the_exclusion_of_a_failing_follower_doubles_up_to_its_limit(cluster, monkeypatch):
    clock = proposal_pool.time
    monkeypatch.setattr(search_router, "time", clock)
    monkeypatch.setattr(search_router, "RETRY_SECONDS", 5)
    durations = []
    for idle_seconds in (0, 0, 0, 0, 0, 0, 81):
        clock.now += idle_seconds
        cluster.router._exclude_follower("c", "timeout")
        durations.append(cluster.router._retry_times["c"] - clock.now)
        clock.now += durations[-1]
    assert durations == [5, 10, 20, 40, 80, 80, 5]


async def test_the_truncated_request_of_a_cancelled_call_raises_nothing(cluster, monkeypatch):
    call_peer, answers = cluster.call_peer, []

    async def cancel_and_repeat_call(name, request):
        if request:
            answers.append(await serve_request(cluster.pools[name], request[: len(request) // 2]))
        return await call_peer(name, request)

    monkeypatch.setattr(cluster, "call_peer", cancel_and_repeat_call)

    await cluster.run_steps(10)

    assert set(answers) == {b""}
