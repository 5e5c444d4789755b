"""What a replica does with requests that it cannot authenticate."""

import asyncio
import gzip
import io
import socket
from unittest import mock

import pytest
from aiohttp import http_parser, web
from yarl import URL

from blindtune.coordinator.api.http_server import create_application, start_server
from blindtune.coordinator.api.peers import PeerClient
from blindtune.schema.api import MAX_REQUEST_BYTES, UnavailableError
from tests.api.test_http import send_request  # noqa: F401


async def test_a_replica_with_a_damaged_user_table_is_skipped(cluster, client, send_request):  # noqa: F811
    (cluster.replicas[0].kit.directory / "users.json").write_bytes(b"")

    assert (await send_request("GET", "/api/v1/studies"))[0] == 503
    assert (await send_request("GET", "/readyz"))[0] == 503
    assert client.list_studies() == []


@pytest.mark.parametrize(("user", "expected_status"), [(None, 401), ("researcher", 400)])
async def test_no_body_is_inflated(send_request, monkeypatch, user, expected_status):  # noqa: F811
    inflated, feed_data = [], http_parser.DeflateBuffer.feed_data

    def record_inflation(buffer, *arguments):
        inflated.append(arguments)
        return feed_data(buffer, *arguments)

    monkeypatch.setattr(http_parser.DeflateBuffer, "feed_data", record_inflation)
    body, headers = gzip.compress(bytes(2**24)), {"Content-Encoding": "gzip"}

    status, _ = await send_request("POST", "/api/v1/studies", user, body, headers)

    assert (status, len(inflated)) == (expected_status, 0)


async def test_nothing_is_parsed_after_a_refused_body(cluster):
    url, context = URL(cluster.urls[0]), cluster.kits["viewer"].create_ssl_context()
    reader, writer = await asyncio.open_connection(url.host, url.port, ssl=context)
    writer.write(b"POST /api/v1/studies HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n")
    assert b" 401 " in await reader.readline()

    writer.write(b"1\r\na\r\n" * 1000 + b"0\r\n\r\n")
    writer.write(b"GET /healthz HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")

    assert b"200 OK" not in await reader.read()
    writer.close()


async def test_a_client_that_is_still_sending_gets_its_error(send_request):  # noqa: F811
    body = io.BytesIO(bytes(2**25))
    assert (await send_request("POST", "/api/v1/studies", body=body))[0] == 413


@pytest.mark.parametrize(
    ("path", "chunk_size", "chunk_count", "expected_status", "max_parsed_bytes"),
    [
        (b"/refuse", 1, 200_000, b"401", 3000),
        (b"/read", 1024, 256, b"200", MAX_REQUEST_BYTES),
        (b"/read", 1024, 30_000, b"413", 2 * MAX_REQUEST_BYTES),
    ],
)
async def test_the_server_parses_little_more_than_its_handler_reads(
    cluster, path, chunk_size, chunk_count, expected_status, max_parsed_bytes
):
    bodies, application = [], create_application()

    async def handle_request(request):
        bodies.append(request.content)
        if request.path == "/refuse":
            raise web.HTTPUnauthorized
        assert await request.read() == bytes(chunk_size * chunk_count)
        return web.Response()

    application.router.add_post("/{action}", handle_request)
    runner, listener = web.AppRunner(application), socket.create_server(("127.0.0.1", 0))
    address, context = listener.getsockname(), cluster.kits["viewer"].create_ssl_context()
    await runner.setup()
    server = await start_server(runner, listener, cluster.replicas[0].kit.create_api_ssl_context())
    reader, writer = await asyncio.open_connection(*address, ssl=context)

    header = b"POST %b HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n" % path
    chunk = b"%x\r\n%b\r\n" % (chunk_size, bytes(chunk_size))
    writer.write(header + chunk * chunk_count + b"0\r\n\r\n")
    status = (await reader.readline()).split()[1]

    writer.transport.abort()
    server.close()
    await runner.cleanup()
    assert status == expected_status
    assert bodies[0].total_bytes <= max_parsed_bytes


async def test_metrics_answer_while_the_state_is_reloaded(cluster, send_request):  # noqa: F811
    cluster.replicas[0].read_state = mock.Mock(side_effect=UnavailableError("reloading"))

    status, body = await send_request("GET", "/metrics")

    assert status == 200 and b"\nblindtune_has_leader 1.0\n" in body
    assert b"blindtune_releases_total" not in body


async def test_a_replica_that_shuts_down_forwards_no_request(cluster):
    peers = PeerClient(cluster.replicas[0].kit)
    async for _ in peers.open_session(None):
        assert await peers.fetch_log_index(cluster.leader_name, "") == 1
    with pytest.raises(UnavailableError, match="shutting down"):
        await peers.fetch_log_index(cluster.leader_name, "")
