"""What a replica does with requests that it cannot authenticate."""

import asyncio
import gzip
import io

import pytest
from aiohttp import http_parser
from yarl import URL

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
