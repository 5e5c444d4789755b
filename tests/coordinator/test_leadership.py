"""Which of three real replicas leads, and what a deposed one may still answer."""

import asyncio

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import CreateStudy, NotLeaderError, SetStudyState
from blindtune.coordinator.leader.resignation import ResignationPolicy
from blindtune.coordinator.runtime.gateway import worker
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages
from blindtune.protocol.roster import build_roster
from blindtune.schema.study import StudyState
from blindtune.store.etcd.tail import LeaderRecord
from blindtune.store.etcd.threaded_store import run_in_store_loop
from tests.coordinator.replicas import RunningReplicas, wait_until_closed
from tests.deterministic.scenario import build_study_spec
from tests.support.waiting import wait_until


@pytest.fixture
async def running(tmp_path):
    async with RunningReplicas(tmp_path, replica_count=3) as running:
        for index in range(3):
            await running.start_replica(index)
        yield running


async def connect_quorum(running, replica_index):
    """Return the tasks that answer the pings of K new connections."""
    connections = [await running.connect_site(index, replica_index) for index in range(3)]
    tasks = [asyncio.create_task(wait_until_closed(connection)) for connection in connections]
    for task, connection in zip(tasks, connections, strict=True):
        running.callback(lambda task=task, _open_until_exit=connection: task.cancel())
    return tasks


async def test_the_leadership_follows_the_sites(running, monkeypatch):
    monkeypatch.setattr(worker, "TICK_SECONDS", 0.1)
    first = await running.wait_for_leader()
    second, third = (first + 1) % 3, (first + 2) % 3
    log = running.replicas[third].store.store.log
    first_term = running.replicas[first].store.store.log.term

    readers = await connect_quorum(running, second)
    await wait_until(lambda: running.list_leaders() == [second])
    await connect_quorum(running, third)
    readers[0].cancel()  # The connection stays open, as it does when a firewall drops its packets.
    await wait_until(lambda: running.list_leaders() == [third])

    assert running.replicas[second].gateway.get_connected_mask().sum() == 3
    assert log.term == first_term + 2


async def depose_without_notice(store, patch):
    """Start another term in etcd, while the leader's heartbeats stall as in a paused process."""
    replace_leader, record = store.tail.replace_leader, store.election.own_record
    heartbeats = []

    async def skip_heartbeat(*arguments):
        heartbeats.append(arguments)
        return True

    patch.setattr(store.tail, "replace_leader", skip_heartbeat)
    await wait_until(lambda: heartbeats)
    assert await run_in_store_loop(replace_leader(record, LeaderRecord(record.term + 1), 10.0))


async def test_a_deposed_leader_acknowledges_nothing(running, monkeypatch):
    pause = SetStudyState("study", StudyState.PAUSED)
    leader = running.replicas[await running.wait_for_leader()]
    for command in (CreateStudy(build_study_spec("study")), pause, pause):
        await leader.execute_command(command)
    await leader.confirm_leadership()
    for send_request in (
        lambda replica: replica.execute_command(pause),
        lambda replica: replica.execute_command(SetStudyState("unknown", StudyState.PAUSED)),
        lambda replica: replica.confirm_leadership(),
    ):
        leader = running.replicas[await running.wait_for_leader()]
        with monkeypatch.context() as patch:
            await depose_without_notice(leader.store.store, patch)
            with pytest.raises(NotLeaderError):
                await send_request(leader)
        await wait_until(
            lambda: all(
                running.replicas[index].store.store.election.own_record
                for index in running.list_leaders()
            )
        )


async def test_a_deposed_leader_starts_no_handshake(running, monkeypatch):
    index = await running.wait_for_leader()
    leader = running.replicas[index]
    await leader.execute_command(CreateStudy(build_study_spec("study")))
    core, sent_frames = leader._core, []
    monkeypatch.setattr(
        leader.gateway,
        "send_frames",
        lambda frames: sent_frames.extend(frames if leader._core is core else []),
    )
    await depose_without_notice(leader.store.store, monkeypatch)
    connection = await running.connect_site(0, index)
    await wait_until(lambda: sent_frames or leader._core is not core)
    assert not sent_frames and not connection.closed


async def test_a_deposed_leader_grants_no_lease_with_a_sync(running, monkeypatch):
    index = await running.wait_for_leader()
    leader = running.replicas[index]
    connection = await running.connect_site(0, index)
    hello = running.create_hello(0, (await running.receive_message(connection)).term)
    await connection.send_bytes(messages.encode_message(hello))
    assert isinstance(await running.receive_message(connection), messages.Sync)
    connection = await running.connect_site(0, index)  # A known session needs no log record.
    assert isinstance(await running.receive_message(connection), messages.Lead)
    core, sent_messages = leader._core, []
    monkeypatch.setattr(leader.gateway, "encode_messages", list)
    monkeypatch.setattr(leader.gateway, "send_frames", sent_messages.extend)

    def has_sent_sync():
        return any(isinstance(message, messages.Sync) for _, message in sent_messages)

    await depose_without_notice(leader.store.store, monkeypatch)
    await connection.send_bytes(messages.encode_message(hello))
    await wait_until(lambda: has_sent_sync() or leader._core is not core)
    assert not has_sent_sync()


ROSTER = build_roster("test", list("abcd"), [bytes([index]) * 32 for index in range(4)])


def measure_term(policy, outranked_time, count_sites=lambda now: 0):
    policy.start_term(0.0)
    for now in np.arange(0, 1000, 0.5):
        sites = np.arange(4) < count_sites(now)
        policy.compute_priority(CampaignState(), sites)
        if policy.should_resign(now >= outranked_time, sites, now):
            return now
    return None


def test_a_leader_resigns_at_once_unless_the_sites_refuse_every_leader():
    policy = ResignationPolicy(ROSTER)
    assert measure_term(policy, np.inf) is None
    assert [measure_term(policy, 0) for _ in range(9)] == [0.5, 1, 2, 4, 8, 16, 32, 60, 60]
    assert measure_term(policy, 100) == 100.5


def test_a_leader_waits_while_sites_return_and_while_it_has_k():
    assert measure_term(ResignationPolicy(ROSTER), 0, lambda now: min(2 * now, 2)) == 1.5
    assert measure_term(ResignationPolicy(ROSTER), 0, lambda now: 3) == 3.5


@pytest.mark.parametrize("refused_term_count", [0, 8])
def test_earlier_resignations_do_not_delay_a_leader_that_loses_most_sites(refused_term_count):
    policy = ResignationPolicy(ROSTER)
    for _ in range(refused_term_count):
        measure_term(policy, 0)
    assert [measure_term(policy, 10, lambda now: 4 * (now < 10)) for _ in range(8)] == [10.5] * 8


@pytest.mark.parametrize(("loss_time", "remaining_count"), [(2, 0), (10, 2)])
def test_the_backoff_remains_if_sites_refuse_their_sync_or_few_are_lost(loss_time, remaining_count):
    def count_sites(now):
        return 4 if now < loss_time else remaining_count

    policy = ResignationPolicy(ROSTER)
    delays = [measure_term(policy, loss_time, count_sites) - loss_time for _ in range(4)]
    assert delays == [0.5, 1, 2, 4]
