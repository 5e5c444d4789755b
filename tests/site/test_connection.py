"""Network faults between a site and one replica."""

import asyncio
import base64
import ctypes
import dataclasses
import socket
import struct
from datetime import timedelta

import aiohttp
import pytest

from blindtune.deployment import certificates
from blindtune.deployment.kits import load_replica_kit, load_site_kit
from blindtune.site.runtime import connection
from blindtune.site.runtime.connection import ConnectionSettings, Endpoint, ReplicaConnection
from tests.site.builders import REPLICA_HOST, create_consortium
from tests.site.network_mocks import LOOPBACK, MockConnectProxy, MockLink, MockReplica, MockSniProxy
from tests.support.waiting import wait_until

FAST_SETTINGS = ConnectionSettings(min_backoff_seconds=0.02, max_backoff_seconds=0.1)


class RecordingListener:
    def __init__(self):
        self.events, self.payloads, self.errors = [], [], []

    def handle_connect(self, replica):
        self.events.append("connect")

    def handle_disconnect(self, replica):
        self.events.append("disconnect")

    def handle_error(self, replica):
        self.errors.append(self.connection.last_error)

    def handle_payload(self, replica, payload):
        self.payloads.append(payload)


@pytest.fixture
def connect(site_kit, start_task):
    def start_connection(port, kit=site_kit, host=LOOPBACK, server_name=REPLICA_HOST, **settings):
        listener = RecordingListener()
        listener.connection = ReplicaConnection(
            0,
            Endpoint("replica-0", host, port, server_name),
            kit.create_ssl_context(),
            dataclasses.replace(FAST_SETTINGS, **settings),
            listener,
        )
        start_task(listener.connection.maintain_connection())
        return listener

    return start_connection


@pytest.fixture
async def link(replica, exit_stack):
    return await exit_stack.enter_async_context(MockLink(replica.port))


async def check_round_trip(listener, replica):
    await wait_until(lambda: listener.connection.is_connected and replica.sockets)
    listener.connection.outbox.put_payload(b"from the site")
    await wait_until(lambda: b"from the site" in replica.payloads)
    await replica.sockets[-1].send_bytes(b"from the replica")
    await wait_until(lambda: b"from the replica" in listener.payloads)
    assert not replica.sockets[-1].compress


async def test_keepalives_hold_a_firewall_that_drops_idle_connections(replica, link, connect):
    link.idle_timeout_seconds = 7
    listener = connect(link.port, keepalive_seconds=4)
    await wait_until(lambda: listener.events)
    await asyncio.sleep(8)
    await check_round_trip(listener, replica)
    assert listener.events == ["connect"]


async def test_silently_dropped_connection_is_replaced(replica, link, connect):
    listener = connect(link.port, keepalive_seconds=1)
    await wait_until(lambda: listener.events)
    link.drop_silently()
    await wait_until(lambda: listener.events.count("connect") == 2)
    await check_round_trip(listener, replica)
    assert "PONG" in listener.errors[0]


def drop_inbound_packets(tcp_socket):
    """Make the kernel discard the socket's packets without an acknowledgement or a reset."""
    so_attach_filter, bpf_return = 26, 0x06
    program = ctypes.create_string_buffer(struct.pack("HBBI", bpf_return, 0, 0, 0))
    description = struct.pack("HP", 1, ctypes.addressof(program))
    tcp_socket.setsockopt(socket.SOL_SOCKET, so_attach_filter, description)


async def test_connection_in_retransmission_backoff_is_replaced(replica, connect):
    listener = connect(replica.port, keepalive_seconds=600, stall_timeout_seconds=0.5)
    await wait_until(lambda: listener.events and replica.sockets)
    drop_inbound_packets(replica.sockets[0].get_extra_info("socket"))
    listener.connection.outbox.put_payload(b"never acknowledged")
    await wait_until(lambda: listener.events.count("connect") == 2)
    await check_round_trip(listener, replica)


async def test_a_late_pong_ends_a_connection_only_if_it_is_required(replica, link, connect):
    listener = connect(link.port, keepalive_seconds=600, stall_timeout_seconds=0.2)
    await wait_until(lambda: listener.events)
    link.drop_silently()
    listener.connection.request_ping(requires_pong=False)
    await asyncio.sleep(0.6)
    assert listener.events == ["connect"]
    listener.connection.request_ping(requires_pong=True)
    await wait_until(lambda: listener.errors)
    assert "no answer to a ping" in listener.errors[0]


async def test_pings_of_the_replica_are_answered(replica, connect, monkeypatch):
    pong_payloads = []

    async def record_pong(websocket, payload):
        pong_payloads.append(payload)

    monkeypatch.setattr(aiohttp.ClientWebSocketResponse, "pong", record_pong)
    connect(replica.port)
    await wait_until(lambda: replica.sockets)
    await replica.sockets[0].ping(b"heartbeat")
    await wait_until(lambda: pong_payloads == [b"heartbeat"])


async def test_a_lasting_connection_without_messages_resets_the_backoff(
    replica, link, connect, monkeypatch
):
    backoffs = []
    monkeypatch.setattr(
        connection.random, "uniform", lambda low, high: backoffs.append(high) or high
    )
    replica.error_statuses = [502] * 3
    listener = connect(link.port)
    await wait_until(lambda: listener.events)
    await asyncio.sleep(2 * FAST_SETTINGS.max_backoff_seconds)
    link.reset_connections()
    await wait_until(lambda: len(backoffs) >= 4)
    assert backoffs[3] == FAST_SETTINGS.min_backoff_seconds


async def test_upload_longer_than_the_keepalive_timeout_is_not_a_dead_link(replica, link, connect):
    link.bytes_per_second = 2e6 / 8
    listener = connect(link.port, keepalive_seconds=4)
    await wait_until(lambda: listener.events)
    for _ in range(32):  # 8.4 s at 2 Mbit/s, against a timeout of 6 s.
        listener.connection.outbox.put_payload(bytes(64 * 1024))
    await wait_until(lambda: len(replica.payloads) == 32 or listener.errors)
    assert listener.events == ["connect"]


async def test_download_longer_than_the_replica_s_heartbeat_is_not_a_dead_link(
    replica, link, connect
):
    """The replica's ping waits behind the message, which takes 8.4 s against a timeout of 6 s."""
    link.downlink_bytes_per_second, replica.heartbeat_seconds = 2e6 / 8, 4
    listener = connect(link.port, keepalive_seconds=2)
    await wait_until(lambda: listener.events and replica.sockets)
    await replica.sockets[0].send_bytes(bytes(2**21))
    await wait_until(lambda: listener.payloads or listener.errors)
    assert not replica.sockets[0].closed
    assert listener.events == ["connect"]


async def test_reset_in_mid_message_delivers_no_fragment(replica, link, connect):
    listener = connect(link.port)
    await wait_until(lambda: listener.events)
    link.reset_after_bytes = 50_000
    listener.connection.outbox.put_payload(bytes(100_000))
    await wait_until(lambda: listener.events == ["connect", "disconnect", "connect"])
    await check_round_trip(listener, replica)
    assert replica.payloads == [b"from the site"]


async def test_http_502_is_retried_and_logged_once(replica, connect):
    replica.error_statuses = [502] * 3
    listener = connect(replica.port)
    await check_round_trip(listener, replica)
    assert len(listener.errors) == 1
    assert "HTTP 502" in listener.errors[0]


async def test_replica_that_stops_reading_cannot_exhaust_memory(replica, link, connect):
    listener = connect(link.port, max_backlog_bytes=2**20)
    await wait_until(lambda: listener.events)
    link.is_reading.clear()
    while listener.connection.is_connected:
        listener.connection.outbox.put_payload(bytes(2**18))
        await asyncio.sleep(0.002)
    link.is_reading.set()
    await wait_until(lambda: listener.errors)
    assert "behind in reading" in listener.errors[0]
    await check_round_trip(listener, replica)


async def test_message_at_the_size_limit_is_delivered(replica, connect):
    listener = connect(replica.port, max_message_bytes=1000)
    await wait_until(lambda: replica.sockets)
    await replica.sockets[0].send_bytes(bytes(1000))
    await wait_until(lambda: listener.payloads or listener.errors)
    assert listener.payloads == [bytes(1000)]


async def test_oversized_message_closes_the_connection(replica, connect):
    listener = connect(replica.port, max_message_bytes=1000)
    await wait_until(lambda: replica.sockets)
    await replica.sockets[0].send_bytes(bytes(1001))
    await wait_until(lambda: listener.events == ["connect", "disconnect", "connect"])
    assert listener.payloads == []
    assert "exceeds limit" in listener.errors[0]


async def test_connect_proxy_with_credentials(replica, connect, exit_stack, caplog):
    authorization = f"Basic {base64.b64encode(b'user:correct').decode()}"
    proxy = await exit_stack.enter_async_context(MockConnectProxy(replica.port, authorization))

    def connect_with(password):
        proxy_url = f"http://user:{password}@{LOOPBACK}:{proxy.port}"
        return connect(8443, host=REPLICA_HOST, server_name=None, proxy_url=proxy_url)

    await check_round_trip(connect_with("correct"), replica)
    assert proxy.request_lines[0] == f"CONNECT {REPLICA_HOST}:8443 HTTP/1.1"
    refused = connect_with("mistyped")
    await wait_until(lambda: refused.errors)
    assert "HTTP 407" in refused.errors[0]
    assert "mistyped" not in caplog.text


async def test_proxy_that_routes_by_sni(replica, connect, exit_stack):
    proxy = await exit_stack.enter_async_context(MockSniProxy(replica.port, REPLICA_HOST))
    await check_round_trip(connect(proxy.port), replica)
    without_name = connect(proxy.port, server_name=None)
    await wait_until(lambda: without_name.errors)
    assert without_name.events == []


async def test_tls_interception_is_named_and_retried(replica, link, connect, tmp_path):
    other_kit = load_replica_kit(create_consortium(tmp_path).replica_kit_directories["replica-0"])
    async with MockReplica(other_kit.create_api_ssl_context()) as interceptor:
        link.target_port = interceptor.port
        listener = connect(link.port)
        await wait_until(lambda: listener.errors)
    assert "TLS-intercepting proxy" in listener.errors[0]
    assert interceptor.sockets == []
    link.target_port = replica.port
    await check_round_trip(listener, replica)


async def test_expired_replica_certificate_is_named_and_retried(connect, tmp_path, monkeypatch):
    monkeypatch.setattr(certificates, "CERTIFICATE_VALIDITY", timedelta(hours=-1))
    expired = create_consortium(tmp_path)
    context = load_replica_kit(
        expired.replica_kit_directories["replica-0"]
    ).create_site_ssl_context()
    async with MockReplica(context) as replica, MockLink(replica.port) as link:
        listener = connect(link.port, load_site_kit(expired.site_kit_directories[0]))
        await wait_until(lambda: len(link.tasks) >= 3)
    assert "certificate has expired" in listener.errors[0]


async def test_rejected_site_certificate_is_named(site_kit, replica, connect, tmp_path):
    other_kit = load_site_kit(create_consortium(tmp_path).site_kit_directories[0])
    (other_kit.directory / "ca.pem").write_bytes((site_kit.directory / "ca.pem").read_bytes())
    for path in site_kit.directory.glob("revoked-replicas.pem"):
        (other_kit.directory / path.name).write_bytes(path.read_bytes())
    listener = connect(replica.port, other_kit)
    await wait_until(lambda: listener.errors)
    assert "this site's certificate" in listener.errors[0]


async def test_certificate_for_another_host_is_named(replica, connect):
    listener = connect(replica.port, server_name="other.example.test")
    await wait_until(lambda: listener.errors)
    assert "for another host" in listener.errors[0]
