"""Proxies as hospitals have them. Every proxy here is a mock on the loopback address."""

import asyncio
import base64
import contextlib
import ssl
import traceback

import pytest

from blindtune.client.transport import FailoverTransport
from blindtune.schema.api import UnavailableError
from blindtune.schema.errors import InputError
from blindtune.site.policy import load_policy
from blindtune.site.runtime.connection import ConnectionSettings, Endpoint, ReplicaConnection
from blindtune.site.runtime.preflight import check_replica
from tests.site.builders import REPLICA_HOST
from tests.site.network_mocks import LOOPBACK, MockConnectProxy
from tests.site.test_connection import RecordingListener

ENDPOINT = Endpoint("replica-0", REPLICA_HOST, 8443)
PASSWORD = "hunter2"
TOKEN = base64.b64encode(f"user:{PASSWORD}".encode()).decode()
CHALLENGE = b"HTTP/1.1 407 No\r\nContent-Length: 0\r\nProxy-Authenticate: %s\r\n\r\n"
# A reply's `REQUEST` stands for the request's credentials.
REPLIES = {
    b"": "closed the connection without answering CONNECT",
    b"<html>REQUEST</html>\r\n\r\n": "did not answer CONNECT in HTTP",
    b"HTTP/1.1 200 OK\r\nVia: REQUEST": "closed the connection without answering CONNECT",
    b"HTTP/1.1 403 REQUEST\r\nContent-Length: 0\r\n\r\n": f"allows CONNECT to {REPLICA_HOST}:8443",
    CHALLENGE % b'Negotiate, NTLM realm="a, basic"': "accepts only NTLM or Negotiate",
    CHALLENGE % b'NTLM\r\nproxy-authenticate: Basic realm="REQUEST"': "rejects the user name",
}


@contextlib.asynccontextmanager
async def serve_reply(reply):
    """Yield the URL of a proxy that forwards nothing, and the list of its requests."""
    requests = []

    async def answer_request(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(reply.replace(b"REQUEST", f"{TOKEN} {PASSWORD}".encode()))
        writer.close()

    async with await asyncio.start_server(answer_request, LOOPBACK, 0) as server:
        yield f"http://user:{PASSWORD}@{LOOPBACK}:{server.sockets[0].getsockname()[1]}", requests


async def describe_client_error(monkeypatch, proxy_url, timeout_seconds=0):
    monkeypatch.setenv("https_proxy", proxy_url)
    monkeypatch.setenv("no_proxy", "")
    urls = {"replica-0": f"https://{REPLICA_HOST}:8443"}
    transport = FailoverTransport(
        urls, "", ssl.create_default_context(), timeout_seconds, 30, False
    )
    with pytest.raises(UnavailableError) as error:
        await transport.send_request("GET", "/studies")
    await transport.close()
    return "".join(traceback.format_exception(error.value))


@pytest.mark.parametrize("reply", REPLIES)
async def test_a_proxys_failure_is_named_without_the_credentials(site_kit, monkeypatch, reply):
    async with serve_reply(reply) as (url, _):
        result = await check_replica(site_kit, ENDPOINT, ConnectionSettings(proxy_url=url))
        messages = [result.detail, await describe_client_error(monkeypatch, url)]
    for message in messages:
        assert REPLIES[reply] in message
        assert PASSWORD not in message
        assert TOKEN not in message


async def test_the_client_does_not_repeat_rejected_credentials(monkeypatch):
    async with serve_reply(CHALLENGE % b"Basic") as (url, requests):
        await describe_client_error(monkeypatch, url, timeout_seconds=30)
    assert len(requests) == 1


async def test_the_agent_repeats_rejected_credentials_ever_more_rarely(site_kit, monkeypatch):
    delays, listener = [], RecordingListener()

    async def record_delay(seconds):
        delays.append(seconds)
        if len(delays) == 7:
            raise StopAsyncIteration

    async with serve_reply(CHALLENGE % b"Basic") as (url, _):
        arguments = site_kit.create_ssl_context(), ConnectionSettings(proxy_url=url), listener
        listener.connection = ReplicaConnection(0, ENDPOINT, *arguments)
        with monkeypatch.context() as patches, pytest.raises(StopAsyncIteration):
            patches.setattr(asyncio, "sleep", record_delay)
            await listener.connection.maintain_connection()
    assert delays == [1, 4, 16, 64, 256, 900, 900]


def load_proxy_setting(directory, value):
    path = directory / "policy.toml"
    path.write_text(f"epsilon = 3\nvalidation_records = 100\nproxy = {value}\n")
    return load_policy(path).proxy


@pytest.mark.parametrize(
    ("typed", "expected"),
    [
        (r"CORP\anna:secret", r"CORP\anna:secret"),
        ("CORP%5Canna:p%40ss%25", r"CORP\anna:p@ss%"),
        ("anna@clinic.example:a#b/c?d@e:f [g] 100%", "anna@clinic.example:a#b/c?d@e:f [g] 100%"),
        ("müller:пароль€", "müller:пароль€"),
        ("anna", "anna:"),
    ],
)
async def test_credentials_reach_the_proxy_as_typed(site_kit, replica, tmp_path, typed, expected):
    authorization = f"Basic {base64.b64encode(expected.encode()).decode()}\r\n"
    async with MockConnectProxy(replica.port, authorization) as proxy:
        url = load_proxy_setting(tmp_path, f"' HTTP://{typed}@{LOOPBACK}:{proxy.port}/'")
        result = await check_replica(site_kit, ENDPOINT, ConnectionSettings(proxy_url=url))
    assert result.level == "ok", result.detail


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (rf'"http://CORP\anna:{PASSWORD}@host:3128"', "single quotes"),
        (rf'"http://CORP\tom:{PASSWORD}@host:3128"', "single quotes"),
        (f"http://anna:{PASSWORD}@host:3128", "invalid TOML"),
        (f'["anna:{PASSWORD}"]', "Expected `str"),
        (f'"http://anna:{PASSWORD}@host:65536"', "must have the form"),
        (f'"http://anna:{PASSWORD}@host..example:3128"', "must have the form"),
        (f'"http://anna:{PASSWORD}@[::::]:3128"', "must have the form"),
        (f'"https://anna:{PASSWORD}@host:3128"', "must have the form"),
    ],
)
def test_an_invalid_proxy_is_refused_without_its_password(tmp_path, value, expected):
    with pytest.raises(InputError, match=expected) as error:
        load_proxy_setting(tmp_path, value)
    assert PASSWORD not in str(error.value)
