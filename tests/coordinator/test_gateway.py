"""A faulty peer costs only its own connection. These tests use a real replica over TLS."""

import asyncio
import contextlib
import logging
import ssl
from unittest import mock

import aiohttp
import msgspec
import numpy as np
import pytest
from aiohttp import web

from blindtune import tcp
from blindtune.concurrency import run_until_first_exit
from blindtune.coordinator.runtime.gateway.connection import SiteConnection
from blindtune.coordinator.runtime.gateway.probe import ProbeState
from blindtune.coordinator.runtime.gateway.silence import Silence
from blindtune.coordinator.runtime.gateway.site_limits import CONNECTION_LIMIT
from blindtune.deployment.kits import load_site_kit, load_user_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.protocol import messages, version
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.handshake import DISPLACED_CLOSE_CODE
from blindtune.protocol.plan import compute_submission_statement
from blindtune.protocol.round_submissions import VerifiedSubmit, verify_submission
from blindtune.schema.errors import BlindtuneError
from blindtune.site.runtime import preflight
from blindtune.site.runtime.connection import ConnectionSettings, ReplicaConnection, get_endpoints
from tests.coordinator.replicas import SITE_NAMES, RunningReplicas, wait_until_closed
from tests.support.waiting import wait_until


@pytest.fixture
async def running(tmp_path, request):
    async with RunningReplicas(tmp_path) as running:
        await running.start_replica(gateway_process_count=getattr(request, "param", 0))
        yield running


async def assert_only_offender_is_disconnected(running, offender):
    await wait_until_closed(offender)
    async with asyncio.timeout(60):
        while running.replicas[0].gateway.get_connected_mask()[1]:
            await asyncio.sleep(0.01)
    await running.join(2)
    assert running.replicas[0].get_connected_mask().tolist() == [True, False, True, False]
    assert not running.tasks[0].done()


@pytest.mark.parametrize(
    "frames",
    [
        [
            messages.encode_message(
                VerifiedSubmit(
                    1, np.zeros(1, np.uint64), bytes(64), b"", np.zeros(1, np.uint64), b""
                )
            )
        ],
        [b""],
        [b"\xc1"],
        [b"\x91" * 100_000],
        [msgspec.msgpack.encode(["Ready", "not an array"])],
        [messages.encode_message(messages.Open(1, None))],
        [bytes(messages.MAX_SITE_MESSAGE_BYTES + 1)],
        [messages.encode_message(messages.Ready(np.zeros(4_000_000, np.int64)))],
        [messages.encode_message(messages.Ready(np.zeros(250_000, np.int64)))] * 1000,
        [messages.encode_message(messages.Ready(messages.NO_IDS))] * 50_000,
        [messages.encode_message(messages.Ready(messages.NO_IDS, np.arange(250_000)))] * 100,
    ],
    ids=[
        "forged verification",
        "empty",
        "invalid",
        "nested",
        "type",
        "direction",
        "oversized",
        "bomb",
        "id flood",
        "flood",
        "running id flood",
    ],
)
async def test_invalid_frames_close_only_that_connection(running, frames):
    bystander = await running.join(0)
    offender = await running.join(1)
    with contextlib.suppress(ConnectionError):
        for frame in frames:
            await offender.send_bytes(frame)
    await assert_only_offender_is_disconnected(running, offender)
    assert not bystander.closed


@pytest.mark.parametrize("field_name", ["evaluation_ids", "running_ids"])
async def test_every_field_of_ids_counts_towards_the_rate_limit(running, caplog, field_name):
    """Neither the frames nor their decompressed arrays reach a limit on bytes."""
    fields = {"evaluation_ids": messages.NO_IDS, field_name: np.arange(250_000)}
    frame, offender = messages.encode_message(messages.Ready(**fields)), await running.join(1)
    with contextlib.suppress(ConnectionError):
        for _ in range(15):
            await offender.send_bytes(frame)
    await wait_until(lambda: "reports per second" in caplog.text)
    await wait_until_closed(offender)


@pytest.mark.parametrize(("claimed_index", "validation_records"), [(3, 100), (1, 0)])
async def test_hello_of_another_site_or_with_an_invalid_budget_is_refused(
    running, claimed_index, validation_records
):
    bystander = await running.join(0)
    offender, term = await running.await_lead(1)
    hello = running.create_hello(claimed_index, term, validation_records)
    await offender.send_bytes(messages.encode_message(hello))
    await assert_only_offender_is_disconnected(running, offender)
    async with running.replicas[0].read_state() as state:
        assert [session is not None for session in state.sessions] == [True, False, True, False]
    assert not bystander.closed


async def test_peers_outside_the_roster_cannot_connect(running, tmp_path):
    other = provision_consortium(tmp_path / "other", SITE_NAMES, running.addresses)
    foreign_context = load_site_kit(other.site_kit_directories[0]).create_ssl_context()
    foreign_context.check_hostname, foreign_context.verify_mode = False, ssl.CERT_NONE
    user_kit = load_user_kit(running.consortium.user_kit_directories["researcher"])
    for context in (foreign_context, user_kit.create_ssl_context()):
        with pytest.raises(aiohttp.ClientError):
            await running.connect(context)
    assert not running.replicas[0].gateway.get_connected_mask().any()


@pytest.mark.parametrize("running", [0, 2], indirect=True, ids=["in process", "two processes"])
async def test_a_new_connection_replaces_the_old_one(running):
    second = await running.join(0)
    for _ in range(6):
        first, second = second, await running.join(0)
        await wait_until_closed(first)
        assert first.close_code == DISPLACED_CLOSE_CODE
    assert running.replicas[0].get_connected_mask()[0]
    assert not second.closed


async def test_a_disconnect_during_the_upgrade_logs_no_error(running, caplog, monkeypatch):
    prepare = web.WebSocketResponse.prepare

    async def disconnect_and_prepare(websocket, request):
        request.transport.abort()
        await wait_until(lambda: request.transport is None)
        return await prepare(websocket, request)

    with monkeypatch.context() as patch:
        patch.setattr(web.WebSocketResponse, "prepare", disconnect_and_prepare)
        with pytest.raises(aiohttp.ClientError):
            await running.join(0)
    await running.join(0)

    assert [record.message for record in caplog.records if record.levelno >= logging.ERROR] == []


async def test_reconnecting_in_a_loop_is_rate_limited(running):
    context = running.site_kits[0].create_ssl_context()
    with pytest.raises(aiohttp.WSServerHandshakeError) as raised:
        for _ in range(100 * int(CONNECTION_LIMIT[1])):
            await running.connect(context)
    assert raised.value.status == 429
    await running.join(1)


async def test_preflight_reports_a_version_problem_only_if_there_is_one(
    running, caplog, monkeypatch
):
    kit = running.site_kits[0]
    arguments = kit, get_endpoints(kit)[0], ConnectionSettings()
    assert (await preflight.check_replica(*arguments)).level == "ok"
    assert "must upgrade" not in caplog.text

    monkeypatch.setattr(preflight, "SUBPROTOCOL", "blindtune.999")
    result = await preflight.check_replica(*arguments)
    assert result.level == "failure" and "must upgrade" in result.detail


async def test_a_site_of_another_release_learns_who_must_upgrade(running, caplog):
    with pytest.raises(aiohttp.WSServerHandshakeError) as raised:
        await running.connect_site(0, protocols=["blindtune.999"])
    assert raised.value.status == 426
    assert raised.value.headers[version.VERSION_HEADER] == str(version.PROTOCOL_VERSION)
    assert "refused site 'site-0'" in caplog.text
    assert "the coordinator must upgrade" in caplog.text

    with pytest.raises(aiohttp.WSServerHandshakeError) as raised:
        await running.connect_site(1, protocols=[])
    assert raised.value.status == 426 and "the site must upgrade" in caplog.text
    assert not running.replicas[0].gateway.get_connected_mask().any()


async def test_a_warm_up_frame_is_echoed_and_reaches_neither_core(running, monkeypatch):
    monkeypatch.setattr(tcp, "_WARM_UP_ROUND_TRIP_MS", 0.001)
    kit, listener = running.site_kits[0], mock.Mock()
    settings = ConnectionSettings(warm_up_delay_seconds=0)
    connection = ReplicaConnection(
        0, get_endpoints(kit)[0], kit.create_ssl_context(), settings, listener
    )

    async def wait_for_echo():
        await wait_until(lambda: connection.bytes_received >= len(tcp.WARM_UP_FRAME))
        assert not listener.handle_disconnect.called

    await run_until_first_exit(connection.maintain_connection(), wait_for_echo())
    assert mock.call(0, tcp.WARM_UP_FRAME) not in listener.handle_payload.mock_calls


async def test_a_worker_verifies_a_submission_for_its_own_site_and_plan(running, monkeypatch):
    replica, kit, digest = running.replicas[0], running.site_kits[0], b"d" * 32
    connections = [await running.join(index) for index in range(2)]
    monkeypatch.setattr(replica, "handle_message", handle_message := mock.Mock())
    plan = messages.Plan(7, b"\x0f", True, 0, np.arange(1), b"\x01", digest)
    replica.gateway.send_frames(replica.gateway.encode_messages([([0, 1], plan)]))
    signature = kit.identity_key.sign(compute_submission_statement(digest))
    submission = messages.Submit(7, np.ones(1, np.uint64), signature, b"", np.ones(1, np.uint64))
    for connection in connections:
        while not isinstance(await running.receive_message(connection), messages.Plan):
            pass
        await connection.send_bytes(messages.encode_message(submission))
    await wait_until_closed(connections[1])
    await wait_until(lambda: handle_message.called)

    ((site_index, verified, _),) = [call.args for call in handle_message.mock_calls]
    assert (site_index, verified.plan_digest, verified.masked_values.tolist()) == (0, digest, [1])
    with pytest.raises(RemoteProtocolError, match="invalid signature"):
        verify_submission(kit.roster, 0, verified, b"e" * 32)


def configure_crashing_worker():
    logging.basicConfig()
    SiteConnection.advance_tick = mock.Mock(side_effect=ValueError("injected failure"))


async def test_a_crashed_worker_logs_its_traceback(tmp_path, capfd):
    async with RunningReplicas(tmp_path) as running:
        await running.start_replica(0, 1, configure_crashing_worker)
        await wait_until_closed(await running.connect_site(0))
        with pytest.raises(BlindtuneError, match="a worker of the site gateway has ended"):
            await running.tasks[0]
    assert "ValueError: injected failure" in capfd.readouterr().err.partition("gateway failed")[2]


async def test_a_silent_site_is_pinged_repeatedly():
    transport = mock.Mock(**{"get_extra_info.return_value.getsockopt.return_value": bytes(72)})
    connection = SiteConnection(mock.Mock(), transport)
    with mock.patch.object(connection, "enqueue_frame") as enqueue_frame:
        while connection.is_responsive:
            connection.advance_tick(0.0)
    assert enqueue_frame.mock_calls == [mock.call(b"", 0.0, aiohttp.WSMsgType.PING)] * 3


async def test_a_site_that_sends_but_answers_nothing_is_unresponsive(running):
    """Like a proxy, the kernel acknowledges the frames that this site does not read."""
    connection, gateway = await running.join(0), running.replicas[0].gateway
    async with asyncio.timeout(60):
        while gateway.get_responsive_mask()[0]:
            await connection.ping(tcp.UNSOLICITED_PING)
            await connection.send_bytes(messages.encode_message(messages.Ready(messages.NO_IDS)))
            await asyncio.sleep(0.1)
    assert gateway.get_connected_mask()[0]
    assert not running.replicas[0].get_connected_mask()[0]  # What the API reports.


async def test_a_site_that_stops_answering_probes_leaves_the_priority(running):
    connection, gateway = await running.connect_site(0, autoping=False), running.replicas[0].gateway
    async for frame in connection:
        if frame.type is aiohttp.WSMsgType.PING and frame.data:
            await connection.pong(frame.data)
            break
    await wait_until(lambda: gateway._probe_states[0] == ProbeState.OVERDUE)
    gateway._is_responsive[0] = True  # The longer timeout may have passed too.
    gateway.get_silence = lambda: Silence.NONE
    for state, expected in enumerate([[True, True], [True, False], [False, False]]):
        gateway._probe_states[0] = state
        assert [gateway.select_priority_sites(flag)[0] for flag in (True, False)] == expected
