"""What a real replica does while its append, or its own event loop, is slow."""

import asyncio
import time
from unittest import mock

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import CreateStudy, NotLeaderError
from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.runtime.gateway import hub
from blindtune.coordinator.scheduling.serving import Serving
from blindtune.protocol import messages
from blindtune.schema.api import UnavailableError
from tests.coordinator.replicas import RunningReplicas
from tests.deterministic.scenario import build_study_spec
from tests.support.waiting import wait_until


@pytest.fixture
async def running(tmp_path):
    async with RunningReplicas(tmp_path) as running:
        await running.start_replica()
        await running.wait_for_leader()
        yield running


def record_calls(monkeypatch, owner, name):
    calls, method = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *args: (calls.append(args), method(*args))[1])
    return calls


@pytest.mark.parametrize("is_committed", [True, False])
async def test_steps_continue_during_an_append_and_nothing_leaves_before_it(
    running, monkeypatch, is_committed
):
    replica, may_append = running.replicas[0], asyncio.Event()
    connection, append = await running.join(0), replica.store.append

    async def append_later(*arguments):
        await may_append.wait()
        await append(*arguments)

    async def count_studies():
        async with replica.read_state() as state:
            return len(state.studies)

    async def receive_update():
        while not isinstance(await running.receive_message(connection), messages.Update):
            pass

    monkeypatch.setattr(replica.store, "append", append_later)
    steps, tasks = record_calls(monkeypatch, LeaderCore, "run_step"), []
    for name in ("first", "second"):
        command = CreateStudy(build_study_spec(name))
        tasks.append(asyncio.create_task(replica.execute_command(command)))
        await wait_until(lambda: len(replica._loader.state.studies) == len(tasks))
    tasks += [asyncio.create_task(count_studies()), asyncio.create_task(receive_update())]
    steps.clear()
    await wait_until(lambda: len(steps) >= 3)
    assert not any(task.done() for task in tasks)

    if is_committed:
        may_append.set()
        assert await asyncio.gather(*tasks) == [None, None, 2, None]
    else:
        await replica.store.resign_leadership()
        errors = await asyncio.gather(*tasks[:3], return_exceptions=True)
        assert list(map(type, errors)) == [NotLeaderError, NotLeaderError, UnavailableError]
        may_append.set()  # The next term starts with a record of its own.
        await running.wait_for_leader()
        assert await count_studies() == 0 and tasks[3].cancel()


async def test_a_backlog_is_delivered_before_the_next_step_with_its_arrival_time(
    running, monkeypatch
):
    replica, may_read = running.replicas[0], asyncio.Event()
    connection, (worker,) = await running.join(0), replica.gateway._workers
    receive_items, backlog = worker.receive_items, []

    async def receive_later():
        items = await receive_items()
        if any(isinstance(item, hub.channel.Received) for item in items):
            backlog.extend(items)
            await may_read.wait()
        return items

    monkeypatch.setattr(hub, "_BARRIER_TIMEOUT_SECONDS", 600)
    monkeypatch.setattr(worker, "receive_items", receive_later)
    steps = record_calls(monkeypatch, LeaderCore, "run_step")
    deliveries = record_calls(monkeypatch, replica, "handle_message")
    await wait_until(lambda: len(steps) >= 2)
    await connection.send_bytes(messages.encode_message(messages.Ready(messages.NO_IDS)))
    await wait_until(lambda: backlog)
    backlog_time = time.monotonic()
    command = asyncio.create_task(replica.execute_command(CreateStudy(build_study_spec("study"))))
    assert not (await asyncio.wait([command], timeout=0.3))[0]
    may_read.set()
    await command
    assert deliveries[0][2] < backlog_time


async def test_a_site_that_declines_a_study_replaces_no_awaited_site(running, monkeypatch):
    monkeypatch.setattr(SiteDirectory, "classify_sites", mock.Mock())  # They answer no barrier.
    replica = running.replicas[0]
    await replica.execute_command(CreateStudy(build_study_spec("study")))
    (study,) = replica._loader.state.studies
    connections = [await running.join(site_index) for site_index in range(3)]
    monkeypatch.setattr(Serving, "can_serve", lambda self, study, sites: sites.sum() >= 3)
    assert replica.get_awaited_sites(study).tolist() == []
    declines = np.array([messages.DeclineReason.POLICY, 0, 0, 0])
    monkeypatch.setattr(replica._core.scheduler.progress, "get_study_declines", lambda _: declines)
    assert replica.get_awaited_sites(study).tolist() == [len(connections)]


async def test_the_awaited_sites_share_their_estimates_until_the_log_grows(running, monkeypatch):
    monkeypatch.setattr(SiteDirectory, "classify_sites", mock.Mock())  # They answer no barrier.
    replica = running.replicas[0]
    await replica.execute_command(CreateStudy(build_study_spec("study")))
    (study,), connections = replica._loader.state.studies, []
    create_serving = mock.Mock(wraps=Serving)
    monkeypatch.setattr("blindtune.coordinator.runtime.replica.Serving", create_serving)
    for site_index, expected in enumerate([[1, 2, 3], [2, 3]]):
        connections.append(await running.join(site_index))
        assert [replica.get_awaited_sites(study).tolist() for _ in range(3)] == [expected] * 3
        assert create_serving.call_count == site_index + 1


async def test_slow_commands_are_spread_over_steps(running, monkeypatch):
    monkeypatch.setattr("blindtune.coordinator.runtime.replica._COMMAND_SECONDS_PER_STEP", 0)
    replica = running.replicas[0]
    commands = [CreateStudy(build_study_spec(name)) for name in "abc"]
    await asyncio.gather(*map(replica.execute_command, commands))
    assert len({study.progress.created_time for study in replica._loader.state.studies}) == 3


async def test_deferred_offers_await_the_append_of_their_plan(running, monkeypatch):
    replica, events = running.replicas[0], []
    append, run_step = replica.store.append, LeaderCore.run_step

    async def append_slowly(*arguments):
        await asyncio.sleep(0.3)  # Several intervals of steps.
        await append(*arguments)
        events.append("append")

    def defer_after_command(core, now):
        effects = run_step(core, now)
        effects.defers_offers = bool(core.state.studies) and "deferral" not in events
        events.append("deferral" if effects.defers_offers else "step")
        return effects

    monkeypatch.setattr("blindtune.coordinator.runtime.replica._MAX_APPEND_WAIT_SECONDS", 600)
    monkeypatch.setattr(replica.store, "append", append_slowly)
    monkeypatch.setattr(LeaderCore, "run_step", defer_after_command)
    await replica.execute_command(CreateStudy(build_study_spec("study")))
    await wait_until(lambda: events[-1] == "step")
    assert events[events.index("deferral") + 1] == "append"
