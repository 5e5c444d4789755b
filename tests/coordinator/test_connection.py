"""The liveness of one site's connection, as the kernel reports it."""

import asyncio
from unittest.mock import Mock

import uvloop

from blindtune import tcp
from blindtune.coordinator.runtime.gateway import connection as connection_module
from blindtune.coordinator.runtime.gateway.connection import SiteConnection


def test_a_socket_that_uvloop_has_closed_raises_no_error():
    async def check_closed_socket():
        loop = asyncio.get_running_loop()
        async with await loop.create_server(asyncio.Protocol, "127.0.0.1", 0) as server:
            address = server.sockets[0].getsockname()
            transport, _ = await loop.create_connection(asyncio.Protocol, *address)
            connection = SiteConnection(Mock(), transport)
            assert tcp.get_unacknowledged_offset(transport.get_extra_info("socket")) is None
            transport.abort()
            await asyncio.sleep(0.01)
            assert not connection.has_recent_bytes()
            assert not connection.advance_tick(0.0)

    uvloop.run(check_closed_socket())


def test_a_site_that_sends_but_acknowledges_nothing_is_unresponsive(monkeypatch):
    get_offset = Mock(side_effect=[100] * 13 + [200])
    monkeypatch.setattr(connection_module, "get_unacknowledged_offset", get_offset)
    connection, states = SiteConnection(Mock(), Mock()), []
    for _ in range(14):
        connection.record_frame()
        connection.advance_tick(0.0)
        states.append(connection.is_responsive)
    assert states == [True] * 12 + [False, True]
