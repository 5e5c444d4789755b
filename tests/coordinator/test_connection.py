"""The TCP options of one site's connection, and its liveness as the kernel reports it."""

import asyncio
import socket
import struct
from unittest.mock import Mock

import pytest
import uvloop

from blindtune import tcp
from blindtune.coordinator.runtime.gateway import connection as connection_module
from blindtune.coordinator.runtime.gateway.connection import SiteConnection
from tests.support.waiting import wait_until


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


@pytest.mark.parametrize(("pacing_gain", "restart_count"), [(2.89, 2), (1.25, 0), (1.0, 0)])
async def test_bbr_is_restarted_only_in_startup(monkeypatch, pacing_gain, restart_count):
    monkeypatch.setattr(tcp, "_BBR_RESTART_SECONDS", 0)
    monkeypatch.setattr(tcp, "_get_round_trip_ms", lambda _: 600)
    bbr_info = struct.pack("5I", 0, 0, 0, round(256 * pacing_gain), 0)
    tcp_socket = Mock(**{"getsockopt.side_effect": [bbr_info, bbr_info, OSError]})
    tcp.configure_connection(tcp_socket)
    await wait_until(lambda: tcp_socket.getsockopt.call_count == 3)
    options = [call.args[1:] for call in tcp_socket.setsockopt.mock_calls]
    names = [value for option, value in options if option == socket.TCP_CONGESTION]
    assert names == [b"bbr"] + [b"reno", b"bbr"] * restart_count


@pytest.mark.parametrize("bytes_per_tick", [0, 1000])
async def test_a_long_download_ends_a_connection_only_without_progress(monkeypatch, bytes_per_tick):
    offsets = Mock(side_effect=[bytes_per_tick * tick for tick in range(100)])
    monkeypatch.setattr(connection_module, "get_unacknowledged_offset", offsets)
    websocket, transport = Mock(send_frame=lambda *_: asyncio.Event().wait()), Mock()
    connection = SiteConnection(websocket, transport)
    connection.enqueue_frame(bytes(2**20), 0.0)
    writer = asyncio.create_task(connection.write_frames())
    await asyncio.sleep(0)
    for now in range(60):
        connection.advance_tick(now)
        connection.enqueue_frame(b"update", now)
    writer.cancel()
    assert transport.abort.called == (bytes_per_tick == 0)


@pytest.mark.parametrize("is_uploading", [False, True])
def test_a_site_is_pinged_throughout_a_long_upload(monkeypatch, is_uploading):
    monkeypatch.setattr(connection_module, "get_unacknowledged_offset", lambda _: None)
    monkeypatch.setattr(connection_module, "get_silent_seconds", lambda _: 0 if is_uploading else 9)
    connection = SiteConnection(Mock(), Mock())
    for _ in range(400):
        connection.enqueue_frame = Mock()
        connection.advance_tick(0.0)
    assert connection.enqueue_frame.called == is_uploading


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/rounds/needless-handover.md"
)
def test_no_follower_outranks_the_leader_by_a_site_that_is_cut_from_both(monkeypatch):
    """The site's last ping is unsolicited only at the leader, which hands over after 2 ticks."""
    monkeypatch.setattr(connection_module, "get_unacknowledged_offset", lambda _: None)
    leader, follower = SiteConnection(Mock(), Mock()), SiteConnection(Mock(), Mock())
    outranked_tick_count = 0
    for tick in range(40):
        if tick == 8:
            leader.record_unsolicited_frame()
            follower.record_frame()
        leader.advance_tick(0.0)
        follower.advance_tick(0.0)
        outranked_tick_count += follower.is_responsive and not leader.is_responsive
    assert outranked_tick_count < 2
