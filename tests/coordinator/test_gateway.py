"""A faulty peer costs only its own connection. These tests use a real replica over TLS."""

import asyncio
import contextlib
import logging
import os
import socket
import ssl

import aiohttp
import msgspec
import numpy as np
import pytest

from blindtune.concurrency import run_until_first_exit
from blindtune.coordinator.runtime.gateway.worker import CONNECTION_LIMIT
from blindtune.coordinator.runtime.proposal_pool import ProposalPool
from blindtune.coordinator.runtime.replica import Replica
from blindtune.deployment.addresses import ReplicaAddress
from blindtune.deployment.kits import load_replica_kit, load_site_kit, load_user_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages
from blindtune.protocol.sessions import SiteSession
from blindtune.store.config import StoreConfig, StoreReplica
from blindtune.store.factory import create_log_store

SITE_NAMES = [f"site-{index}" for index in range(4)]


class RunningReplica:
    def __init__(self, consortium, address, replica, task, client):
        self.consortium = consortium
        self.address = address
        self.replica = replica
        self.task = task
        self.client = client
        self.site_kits = [load_site_kit(path) for path in consortium.site_kit_directories]

    async def connect(self, ssl_context):
        return await self.client.ws_connect(self.address.site_url, ssl=ssl_context)

    async def receive_message(self, connection):
        return messages.decode_coordinator_message(await connection.receive_bytes())

    def create_hello(self, site_index, term, validation_records=100):
        kit = self.site_kits[site_index]
        session = SiteSession(kit.roster, site_index, kit.identity_key, os.urandom).session
        profile = messages.SiteProfile(SiteBudget(1.0, validation_records, 0.2), 0)
        return messages.Hello(term, session, profile, 0, 0, 0, 0)

    async def await_lead(self, site_index):
        connection = await self.connect(self.site_kits[site_index].create_ssl_context())
        return connection, (await self.receive_message(connection)).term

    async def join(self, site_index):
        connection, term = await self.await_lead(site_index)
        await connection.send_bytes(messages.encode_message(self.create_hello(site_index, term)))
        assert isinstance(await self.receive_message(connection), messages.Sync)
        return connection


@pytest.fixture
async def running(tmp_path, request):
    async with contextlib.AsyncExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        address = ReplicaAddress("replica", "127.0.0.1", listener.getsockname()[1], 1, 2, 3, 4)
        consortium = provision_consortium(tmp_path / "consortium", SITE_NAMES, [address])
        kit = load_replica_kit(consortium.replica_kit_directories["replica"])
        config = StoreConfig(
            "replica",
            tmp_path / "data",
            (StoreReplica("replica", "127.0.0.1", 2, 3, 4),),
            kit.ca_path,
            kit.certificate_path,
            kit.key_path,
        )
        store = create_log_store(config)
        await store.open()
        stack.push_async_callback(store.close)
        proposals = stack.enter_context(contextlib.closing(ProposalPool(1)))
        replica = Replica(kit, config, store, proposals)
        process_count = getattr(request, "param", 0)
        serving = replica.gateway.serve_sites(listener, process_count, logging.basicConfig)
        task = asyncio.create_task(run_until_first_exit(replica.run(), serving))
        stack.push_async_callback(asyncio.wait, [task])
        stack.callback(task.cancel)
        client = await stack.enter_async_context(aiohttp.ClientSession())
        yield RunningReplica(consortium, address, replica, task, client)


async def wait_until_closed(connection):
    async with asyncio.timeout(60):
        async for _ in connection:
            pass


async def assert_only_offender_is_disconnected(running, offender):
    await wait_until_closed(offender)
    async with asyncio.timeout(60):
        while running.replica.gateway.get_connected_mask()[1]:
            await asyncio.sleep(0.01)
    await running.join(2)
    assert running.replica.get_connected_mask().tolist() == [True, False, True, False]
    assert not running.task.done()


@pytest.mark.parametrize(
    "frames",
    [
        [b""],
        [b"\xc1"],
        [b"\x91" * 100_000],
        [msgspec.msgpack.encode(["Ready", "not an array"])],
        [messages.encode_message(messages.Open(1, None))],
        [bytes(messages.MAX_SITE_MESSAGE_BYTES + 1)],
        [messages.encode_message(messages.Ready(np.zeros(4_000_000, np.int64)))],
        [messages.encode_message(messages.Ready(np.zeros(250_000, np.int64)))] * 1000,
        [messages.encode_message(messages.Ready(messages.NO_IDS))] * 50_000,
    ],
    ids=[
        "empty",
        "invalid",
        "nested",
        "type",
        "direction",
        "oversized",
        "bomb",
        "id flood",
        "flood",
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


@pytest.mark.parametrize(("claimed_index", "validation_records"), [(3, 100), (1, 0)])
async def test_hello_of_another_site_or_with_an_invalid_budget_is_refused(
    running, claimed_index, validation_records
):
    bystander = await running.join(0)
    offender, term = await running.await_lead(1)
    hello = running.create_hello(claimed_index, term, validation_records)
    await offender.send_bytes(messages.encode_message(hello))
    await assert_only_offender_is_disconnected(running, offender)
    async with running.replica.read_state() as state:
        assert [session is not None for session in state.sessions] == [True, False, True, False]
    assert not bystander.closed


async def test_peers_outside_the_roster_cannot_connect(running, tmp_path):
    other = provision_consortium(tmp_path / "other", SITE_NAMES, [running.address])
    foreign_context = load_site_kit(other.site_kit_directories[0]).create_ssl_context()
    foreign_context.check_hostname, foreign_context.verify_mode = False, ssl.CERT_NONE
    user_kit = load_user_kit(running.consortium.user_kit_directories["researcher"])
    for context in (foreign_context, user_kit.create_ssl_context()):
        with pytest.raises(aiohttp.ClientError):
            await running.connect(context)
    assert not running.replica.gateway.get_connected_mask().any()


@pytest.mark.parametrize("running", [0, 2], indirect=True, ids=["in process", "two processes"])
async def test_a_new_connection_replaces_the_old_one(running):
    second = await running.join(0)
    for _ in range(6):
        first, second = second, await running.join(0)
        await wait_until_closed(first)
    assert running.replica.get_connected_mask()[0]
    assert not second.closed


async def test_reconnecting_in_a_loop_is_rate_limited(running):
    context = running.site_kits[0].create_ssl_context()
    with pytest.raises(aiohttp.WSServerHandshakeError) as raised:
        for _ in range(100 * int(CONNECTION_LIMIT[1])):
            await running.connect(context)
    assert raised.value.status == 429
    await running.join(1)
