"""The agent with its real core, ledger and trainers, against a scripted leader."""

import asyncio
import dataclasses
import functools
import threading

import aiohttp
import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.kits import load_site_kit
from blindtune.protocol.handshake import DISPLACED_CLOSE_CODE
from blindtune.protocol.messages import Assignment, Decline
from blindtune.protocol.version import VERSION_HEADER
from blindtune.schema.study import Outcome
from blindtune.site.ledger import store as ledger
from blindtune.site.ledger.entries import EvaluationsCharged
from blindtune.site.ledger.file import LedgerError, LedgerFile
from blindtune.site.runtime import service
from blindtune.site.runtime.agent import QUIET_PING_COUNT
from blindtune.site.runtime.connection import ConnectionSettings
from blindtune.site.runtime.service import create_agent_with_backend
from blindtune.site.runtime.status import read_status
from blindtune.site.training.trainer_health import TrainerHealth
from blindtune.tcp import UNSOLICITED_PING
from tests.site.builders import REPLICA_HOST, create_policy, read_trainer_events
from tests.site.mock_leader import MockLeader
from tests.site.network_mocks import LOOPBACK, MockLink, MockReplica
from tests.support.ledgers import read_ledger_entries
from tests.support.waiting import wait_until


@pytest.fixture
def leader(replica, site_kit):
    return MockLeader(replica, site_kit.roster)


@pytest.fixture
def start_agent(site_kit, replica, tmp_path, start_task):
    def start(ports=(replica.port,), kit=site_kit, **policy_fields):
        addresses = tuple(ReplicaAddress(f"r{port}", LOOPBACK, port, 2, 3, 4, 5) for port in ports)
        kit = dataclasses.replace(kit, replicas=addresses)
        agent, _ = create_agent_with_backend(
            kit, replace(create_policy(tmp_path), **policy_fields), tmp_path, tmp_path / "data"
        )
        for connection in agent.connections:
            connection.endpoint = dataclasses.replace(connection.endpoint, server_name=REPLICA_HOST)
        return agent, start_task(agent.run())

    return start


async def stop_task(task):
    task.cancel()
    await asyncio.wait([task])


def get_charged_ids(tmp_path):
    entries = read_ledger_entries(tmp_path / "data/ledger.sqlite")
    return [i for e in entries if isinstance(e, EvaluationsCharged) for i in e.evaluation_ids]


async def test_training_survives_a_reset_and_a_502_and_is_charged_once(
    leader, replica, start_agent, tmp_path, exit_stack
):
    link = await exit_stack.enter_async_context(MockLink(replica.port))
    start_agent([link.port])
    evaluation_id = leader.add_trial("wait for file")
    await leader.synchronize()
    await wait_until(lambda: read_trainer_events(tmp_path))
    replica.error_statuses = [502]
    link.reset_connections()
    await leader.synchronize()
    (tmp_path / "proceed").touch()
    await wait_until(leader.get_reported_ids)
    assert leader.get_reported_ids() == get_charged_ids(tmp_path) == [evaluation_id]
    assert len(read_trainer_events(tmp_path)) == 1


async def test_deferred_evaluation_holds_no_slot(leader, start_agent, monkeypatch):
    monkeypatch.setattr(TrainerHealth, "may_defer", True)
    monkeypatch.setattr(
        TrainerHealth, "is_deferred", lambda _, params: params["behavior"] == "hang"
    )
    start_agent()
    _, evaluation_id = leader.add_trial("hang"), leader.add_trial()
    await leader.synchronize()
    await wait_until(lambda: leader.get_reported_ids() == [evaluation_id])


async def test_close_during_a_retry_keeps_the_charge(leader, start_agent, tmp_path):
    agent, _ = start_agent()
    await agent.has_started.wait()
    (tmp_path / "fail once").touch()
    evaluation_id = leader.add_trial("wait for file")
    await leader.synchronize()
    await wait_until(lambda: len(read_trainer_events(tmp_path)) == 2)
    await leader.prune_evaluation(evaluation_id)
    await wait_until(lambda: agent.backend.get_counts()["cancelled"])
    assert agent.ledger.state.spent_units > 0


async def test_late_training_stops_once_its_freed_charge_is_reused(
    replica, site_kit, start_agent, tmp_path
):
    # The budget covers one evaluation at this noise.
    leader = MockLeader(replica, site_kit.roster, total_noise=(0.2,) * 3)
    agent, _ = start_agent(training_slots=2, validation_records=10)
    late_id = leader.add_trial("hang")
    await leader.synchronize()
    # Before the trainer call, a release would requeue the evaluation, which cancels no training.
    await wait_until(lambda: read_trainer_events(tmp_path))
    await leader.send_update(waiting_ids=np.array([late_id]))
    await wait_until(lambda: not agent.ledger.state.spent_units)
    ids = np.array([leader.add_trial("hang")])
    await leader.send_update(
        opened_ids=ids,
        study_indices=np.array([0]),
        codes=np.array([leader.open_trials[ids[0] // 8]]),
        trial_numbers=np.array([1]),
        assignments=[Assignment(ids, b"\x07")],
    )
    await wait_until(lambda: agent.backend.get_counts()["cancelled"] == 1)


@pytest.mark.parametrize("checkpoint_interval", [1, 3, 2000])
async def test_restart_keeps_charges_and_scores(
    leader, start_agent, tmp_path, monkeypatch, checkpoint_interval
):
    monkeypatch.setattr(ledger, "CHECKPOINT_INTERVAL_ENTRIES", checkpoint_interval)
    agent, task = start_agent()
    evaluation_id = leader.add_trial()
    await leader.synchronize()
    await wait_until(leader.get_reported_ids)
    await stop_task(task)
    restarted, _ = start_agent()
    await leader.synchronize()
    await wait_until(lambda: leader.get_reported_ids() == [evaluation_id] * 2)
    assert restarted.ledger.state.spent_units == agent.ledger.state.spent_units > 0
    assert len(read_trainer_events(tmp_path)) == 1


async def test_nothing_is_sent_or_trained_before_the_charge_is_synced(
    leader, start_agent, tmp_path, monkeypatch
):
    agent, _ = start_agent()
    await agent.has_started.wait()
    durabilities, may_write, append_entries = [], threading.Event(), LedgerFile.append_entries

    def append_when_allowed(*arguments, is_durable):
        durabilities.append(is_durable)
        may_write.wait(60)
        append_entries(*arguments, is_durable=is_durable)

    monkeypatch.setattr(LedgerFile, "append_entries", append_when_allowed)
    for _ in range(1000):  # More than the budget pays for, so that the site also declines.
        leader.add_trial("hang")
    await leader.synchronize()
    await wait_until(lambda: durabilities)
    await asyncio.sleep(0.3)
    backend_counts, declined_ids = agent.backend.get_counts(), leader.get_reported_ids(Decline)
    may_write.set()
    assert (durabilities, declined_ids) == ([True], [])
    assert backend_counts["queued"] + backend_counts["running"] == 0
    await wait_until(lambda: leader.get_reported_ids(Decline) and read_trainer_events(tmp_path))


async def test_unresponsive_replica_does_not_block_the_leader(
    leader, replica, start_agent, exit_stack
):
    paused = await exit_stack.enter_async_context(MockLink(replica.port))
    paused.is_reading.clear()
    agent, _ = start_agent([paused.port, replica.port])
    leader.add_trial()
    await leader.synchronize()
    await wait_until(leader.get_reported_ids)
    assert [connection.is_connected for connection in agent.connections] == [False, True]


async def test_malformed_message_closes_only_that_connection(leader, replica, start_agent, caplog):
    start_agent()
    await leader.synchronize()
    await replica.sockets[0].send_bytes(b"\xc1")
    leader.add_trial()
    await leader.synchronize()
    await wait_until(leader.get_reported_ids)
    assert "invalid coordinator message" in caplog.text


async def test_alarm_for_a_rolled_back_log_outlives_the_agent(leader, start_agent, tmp_path):
    _, task = start_agent()
    leader.add_trial()
    await leader.synchronize()
    await wait_until(leader.get_reported_ids)
    await leader.replica.sockets[0].close()
    leader.log_index = 0
    await leader.send_lead()
    await wait_until(lambda: read_status(tmp_path / "data").alarms)
    await stop_task(task)
    status = read_status(tmp_path / "data")
    assert "behind index 2" in status.alarms[0].message
    assert not status.is_running


async def test_checkpoints_of_trials_that_ended_meanwhile_are_deleted(
    leader, start_agent, tmp_path
):
    _, task = start_agent()
    ended_trial_id, open_trial_id = leader.add_trial() // 8, leader.add_trial() // 8
    await leader.synchronize()
    await wait_until(lambda: len(leader.get_reported_ids()) == 2)
    await stop_task(task)
    (tmp_path / "data/ledger.sqlite").unlink()  # Then no entry says that the trial has ended.
    del leader.open_trials[ended_trial_id]
    start_agent()
    await leader.synchronize()
    checkpoints = tmp_path / "data/checkpoints"
    await wait_until(lambda: [path.name for path in checkpoints.iterdir()] == [str(open_trial_id)])


async def test_established_agent_raises_an_alarm_when_another_uses_its_kit(
    leader, start_agent, tmp_path, monkeypatch
):
    monkeypatch.setattr("blindtune.site.runtime.agent.NEWCOMER_SECONDS", 0)
    start_agent()
    await leader.synchronize()
    await leader.replica.sockets[0].close(code=DISPLACED_CLOSE_CODE)
    await leader.synchronize()
    await wait_until(lambda: read_status(tmp_path / "data").alarms)
    assert "another agent" in read_status(tmp_path / "data").alarms[0].message


async def test_site_that_cannot_synchronize_never_counts_as_connected(leader, start_agent):
    agent, _ = start_agent()
    await leader.send_lead()
    await wait_until(lambda: leader.replica.payloads)
    assert agent.find_connection_problem(0) == "not synchronized: waiting for a leader"
    await leader.replica.sockets[0].send_bytes(b"\xc1")
    await leader.send_lead()
    await wait_until(lambda: len(leader.replica.payloads) == 2)
    assert "invalid coordinator message" in agent.find_connection_problem(0)
    await leader.replica.sockets[1].close()
    await leader.synchronize()
    await wait_until(lambda: agent.find_connection_problem(0) is None)


@pytest.mark.parametrize(("version", "outdated_peer"), [(1, "coordinator"), (99, "site")])
async def test_version_mismatch_says_who_must_upgrade(replica, start_agent, version, outdated_peer):
    replica.protocols = []
    if version > 1:
        replica.error_statuses, replica.response_headers = [426] * 100, {VERSION_HEADER: "99"}
    agent, _ = start_agent()
    await wait_until(lambda: agent.connections[0].last_error)
    assert f"the {outdated_peer} must upgrade" in agent.find_connection_problem(0)


async def test_second_agent_and_other_identity_are_refused(start_agent, consortium):
    agent, task = start_agent()
    await agent.has_started.wait()
    with pytest.raises(LedgerError, match="another site agent"):
        await start_agent()[1]
    await stop_task(task)
    with pytest.raises(LedgerError, match="belongs to site 'alder'"):
        await start_agent(kit=load_site_kit(consortium.site_kit_directories[1]))[1]


@pytest.fixture
def block_ledger_writes(monkeypatch):
    """Return a function that blocks all further writes until its `may_write` event is set."""
    is_writing, may_write = threading.Event(), threading.Event()
    append_entries = LedgerFile.append_entries

    def append_when_allowed(*arguments, is_durable):
        is_writing.set()
        may_write.wait(60)
        append_entries(*arguments, is_durable=is_durable)

    def block_writes():
        monkeypatch.setattr(LedgerFile, "append_entries", append_when_allowed)
        return is_writing, may_write

    return block_writes


async def test_a_trial_that_ends_during_the_ledger_write_is_not_trained(
    leader, start_agent, monkeypatch, block_ledger_writes
):
    agent, _ = start_agent()
    await agent.has_started.wait()
    is_writing, may_write = block_ledger_writes()
    started_ids = []
    monkeypatch.setattr(
        agent.backend, "start_trainings", lambda batch: started_ids.extend(batch.evaluation_ids)
    )
    pruned_id, open_id = leader.add_trial(), leader.add_trial()
    await leader.synchronize()
    await wait_until(is_writing.is_set)
    await leader.prune_evaluation(pruned_id)
    await wait_until(lambda: len(agent.ledger.state.trials) == 1)
    may_write.set()
    await wait_until(lambda: started_ids)
    assert started_ids == [open_id]


async def test_a_trial_that_is_promoted_during_the_ledger_write_trains_its_next_rung(
    leader, start_agent, block_ledger_writes
):
    agent, _ = start_agent()
    await agent.has_started.wait()
    is_writing, may_write = block_ledger_writes()
    ids = np.array([leader.add_trial()])
    await leader.synchronize()
    await wait_until(is_writing.is_set)
    await leader.send_update(
        ids, Outcome.PROMOTED, opened_ids=ids + 1, assignments=[Assignment(ids + 1, b"\x07")]
    )
    await wait_until(lambda: agent.ledger.state.position.index == leader.log_index)
    may_write.set()
    await wait_until(leader.get_reported_ids)
    assert leader.get_reported_ids() == [ids[0] + 1]


async def test_an_assignment_that_is_revoked_during_the_ledger_write_is_not_trained(
    leader, start_agent, tmp_path, block_ledger_writes
):
    agent, _ = start_agent()
    await agent.has_started.wait()
    is_writing, may_write = block_ledger_writes()
    revoked_id, _ = leader.add_trial("hang"), leader.add_trial("succeed")
    await leader.synchronize()
    await wait_until(is_writing.is_set)
    await leader.send_update(assignments=[Assignment(np.array([revoked_id]), b"\x06")])
    await wait_until(lambda: agent.ledger.state.position.index == leader.log_index)
    may_write.set()
    await wait_until(lambda: read_trainer_events(tmp_path))
    assert read_trainer_events(tmp_path)[0]["behavior"] == "succeed"


async def test_a_queued_training_does_not_start_while_the_end_of_its_trial_is_written(
    leader, start_agent, tmp_path, block_ledger_writes
):
    agent, _ = start_agent()
    leader.add_trial("wait for file")
    pruned_id, _ = leader.add_trial("raise"), leader.add_trial("succeed")
    await leader.synchronize()
    await wait_until(lambda: read_trainer_events(tmp_path))
    assert agent.core.count_queued_trainings() == 2
    is_writing, may_write = block_ledger_writes()
    await leader.prune_evaluation(pruned_id)
    await wait_until(is_writing.is_set)
    (tmp_path / "proceed").touch()
    await wait_until(lambda: agent.backend.get_counts()["completed"])
    may_write.set()
    await wait_until(lambda: len(read_trainer_events(tmp_path)) >= 2)
    assert read_trainer_events(tmp_path)[1]["behavior"] == "succeed"


async def test_no_queued_training_starts_without_a_leader(leader, start_agent, tmp_path):
    agent, _ = start_agent()
    leader.add_trial("wait for file")
    pruned_id, _ = leader.add_trial("raise"), leader.add_trial("succeed")
    await leader.synchronize()
    await wait_until(lambda: read_trainer_events(tmp_path))
    await leader.replica.sockets[0].close()
    await wait_until(lambda: not agent.core.is_synchronized)
    (tmp_path / "proceed").touch()
    await wait_until(lambda: agent.backend.get_counts()["completed"])
    del leader.open_trials[pruned_id // 8]
    await leader.synchronize()
    await wait_until(lambda: len(read_trainer_events(tmp_path)) >= 2)
    assert read_trainer_events(tmp_path)[1]["behavior"] == "succeed"


async def test_traffic_from_the_leader_makes_the_site_ping_every_replica(
    leader, replica, replica_kit, start_agent, exit_stack, monkeypatch
):
    pinged_ports = []

    async def record_ping(socket, payload):
        pinged_ports.append(socket.get_extra_info("peername")[1])

    monkeypatch.setattr(aiohttp.ClientWebSocketResponse, "ping", record_ping)
    follower = MockReplica(replica_kit.create_site_ssl_context())
    await exit_stack.enter_async_context(follower)
    agent, _ = start_agent([follower.port, replica.port])
    await wait_until(lambda: all(connection.is_connected for connection in agent.connections))
    await leader.synchronize()
    await wait_until(lambda: len(pinged_ports) >= 2)
    assert set(pinged_ports) == {follower.port, replica.port}
    assert follower.payloads == []


PING_INTERVAL_SECONDS = 0.02


@pytest.fixture
def connect_through_links(leader, replica, replica_kit, start_agent, exit_stack, monkeypatch):
    """Return the links to the leader and to a follower of a site without keepalives."""

    async def connect(stall_timeout_seconds=600):
        settings = functools.partial(
            ConnectionSettings,
            keepalive_seconds=600,
            ping_interval_seconds=PING_INTERVAL_SECONDS,
            stall_timeout_seconds=stall_timeout_seconds,
        )
        monkeypatch.setattr(service, "ConnectionSettings", settings)
        follower = MockReplica(replica_kit.create_site_ssl_context())
        await exit_stack.enter_async_context(follower)
        links = [
            await exit_stack.enter_async_context(MockLink(r.port)) for r in (replica, follower)
        ]
        agent, _ = start_agent([link.port for link in links])
        await wait_until(lambda: all(connection.is_connected for connection in agent.connections))
        evaluation_id = leader.add_trial()
        await leader.synchronize()
        await wait_until(leader.get_reported_ids)
        return evaluation_id, links

    return connect


async def test_a_site_with_nothing_to_send_reconnects_to_restarted_hosts(
    leader, connect_through_links
):
    evaluation_id, links = await connect_through_links()
    for link in links:
        link.reset_after_bytes = 0  # A host that lost power answers the next byte with a reset.
    await leader.prune_evaluation(evaluation_id)
    await wait_until(lambda: all(len(link.tasks) >= 2 for link in links))


async def test_a_follower_that_stalls_behind_a_proxy_is_reconnected(leader, connect_through_links):
    evaluation_id, (_, follower_link) = await connect_through_links(stall_timeout_seconds=0.5)
    connection_count = len(follower_link.tasks)
    follower_link.drop_silently()
    await leader.prune_evaluation(evaluation_id)
    await wait_until(lambda: len(follower_link.tasks) > connection_count)


async def test_a_site_stops_pinging_when_its_traffic_ends(connect_through_links, monkeypatch):
    _, links = await connect_through_links()
    pinged_sockets, ping = [], aiohttp.ClientWebSocketResponse.ping

    async def record_ping(socket, payload):
        pinged_sockets.append(socket)
        await ping(socket, payload)

    monkeypatch.setattr(aiohttp.ClientWebSocketResponse, "ping", record_ping)
    await asyncio.sleep(10 * QUIET_PING_COUNT * PING_INTERVAL_SECONDS)
    assert len(pinged_sockets) <= len(links) * (QUIET_PING_COUNT + 2)


async def test_pings_to_a_leader_whose_bytes_do_not_arrive_say_so(
    connect_through_links, monkeypatch
):
    payloads = []

    async def record_ping(socket, payload):
        payloads.append(payload)

    monkeypatch.setattr("blindtune.site.runtime.agent.QUIET_PING_COUNT", 10**6)
    monkeypatch.setattr(aiohttp.ClientWebSocketResponse, "ping", record_ping)
    await connect_through_links()
    await wait_until(lambda: UNSOLICITED_PING in payloads)
