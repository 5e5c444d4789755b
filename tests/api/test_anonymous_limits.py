"""Connections without a token are bounded and paced, and displace no authenticated one."""

import asyncio
import contextlib
import socket

import pytest
from aiohttp import web

from blindtune.coordinator.api import anonymous_limits
from blindtune.coordinator.api.app import LIMITER_KEY, create_api_application


class Connection:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    async def check_health(self, token="unknown"):
        request = f"GET /healthz HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n"
        self.writer.write(request.encode())
        assert b" 200 " in await self.reader.readuntil(b"}")

    async def wait_for_close(self):
        with contextlib.suppress(ConnectionResetError):
            assert await asyncio.wait_for(self.reader.read(), 20) == b""


@pytest.fixture
async def open_connection(cluster):
    replica, writers = cluster.replicas[0], []
    runner = web.AppRunner(create_api_application(replica), shutdown_timeout=0.1)
    await runner.setup()

    async def open_connection(token=None, source="127.0.0.1"):
        context = cluster.kits["viewer"].create_ssl_context()
        address = listener.getsockname()
        streams = await asyncio.open_connection(*address, ssl=context, local_addr=(source, 0))
        writers.append(streams[1])
        connection = Connection(*streams)
        if token:
            await connection.check_health(token)
        return connection

    with socket.create_server(("127.0.0.1", 0)) as listener:
        limiter, context = runner.app[LIMITER_KEY], replica.kit.create_api_ssl_context()
        task = asyncio.create_task(limiter.accept_connections(runner, listener, context))
        yield open_connection
        for writer in writers:
            writer.transport.abort()
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
    await runner.cleanup()


@pytest.mark.parametrize(
    ("limit_name", "limit"), [("MAX_CONNECTIONS_PER_ADDRESS", 2), ("MAX_CONNECTIONS", 3)]
)
async def test_the_oldest_anonymous_connection_of_the_busiest_address_is_closed(
    cluster, open_connection, monkeypatch, limit_name, limit
):
    monkeypatch.setattr(anonymous_limits, limit_name, limit)
    kept = [await open_connection(cluster.kits["viewer"].token)]
    kept.append(await open_connection(source="127.0.0.2"))
    anonymous = [await open_connection("unknown") for _ in range(4)]

    for connection in anonymous[:2]:
        await connection.wait_for_close()
    for connection in kept + anonymous[2:]:
        await connection.check_health()


async def test_only_an_anonymous_connection_has_an_idle_timeout(
    cluster, open_connection, monkeypatch
):
    authenticated = await open_connection(cluster.kits["viewer"].token)
    anonymous = await open_connection("unknown")
    monkeypatch.setattr(anonymous_limits, "IDLE_TIMEOUT_SECONDS", 0.1)

    await authenticated.check_health()
    anonymous.writer.write(b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")

    with contextlib.suppress(ConnectionResetError):
        await asyncio.wait_for(anonymous.reader.read(), 20)
    await authenticated.check_health()


async def test_an_address_over_its_rate_delays_only_its_own_anonymous_work(
    cluster, open_connection, monkeypatch
):
    token = cluster.kits["viewer"].token
    monkeypatch.setattr(anonymous_limits, "OPERATIONS_PER_SECOND", 1e-4)
    monkeypatch.setattr(anonymous_limits, "BURST_SIZE", 3)
    authenticated, anonymous = await open_connection(token), await open_connection("unknown")
    delayed = [asyncio.create_task(call()) for call in (anonymous.check_health, open_connection)]

    for _ in range(20):
        await authenticated.check_health(token)
    await open_connection("unknown", source="127.0.0.2")

    assert [task.cancel() for task in delayed] == [True, True]
