"""The client behind a proxy, and without the modules and functions that Windows lacks."""

import subprocess
import sys

import pytest

from blindtune.client import AsyncClient, proxy
from blindtune.client.transport import FailoverTransport
from blindtune.schema.api import UnavailableError
from blindtune.schema.errors import BlindtuneError
from tests.site.network_mocks import MockConnectProxy

WITHOUT_POSIX = """
import os, sys
sys.modules.update(dict.fromkeys(["fcntl", "resource", "uvloop", "grpc", "scipy", "psutil"]))
del os.fchmod, os.sched_getaffinity, os.pwrite, os.killpg, os.O_DIRECTORY
from blindtune.cli.main import app
for command in ("status", "study export chest --output out.csv", "export-log log.sqlite"):
    app([*command.split(), "--kit", sys.argv[1]], standalone_mode=False)
"""


def test_commands_need_nothing_that_windows_or_macos_lacks(cluster, campaign, tmp_path):
    kit_directory = cluster.kits["researcher"].directory

    subprocess.run([sys.executable, "-c", WITHOUT_POSIX, kit_directory], cwd=tmp_path, check=True)

    assert (tmp_path / "out.csv").stat().st_size and (tmp_path / "log.sqlite").stat().st_size


async def test_response_of_another_release_is_an_error_that_says_so(cluster, monkeypatch):
    async def send_request(*_):
        return b'[{"title": "chest"}]'

    monkeypatch.setattr(FailoverTransport, "send_request", send_request)
    async with AsyncClient(cluster.kits["viewer"]) as client:
        with pytest.raises(BlindtuneError, match="install the release of blindtune"):
            await client.list_studies()


@pytest.mark.parametrize(
    ("host", "is_proxied"),
    [
        ("a.example", True),
        ("a.lab.example", False),
        ("localhost", False),
        ("[::1]", False),
        ("192.0.2.7", False),
        ("192.0.2.200", True),
        ("[2001:db8::7]", False),
        ("[2001:db8:1::7]", True),
        ("[2001:db8:2::7]", False),
    ],
)
def test_loopback_and_no_proxy_hosts_bypass_the_proxy(monkeypatch, host, is_proxied):
    monkeypatch.setenv("https_proxy", "proxy.example:3128")
    monkeypatch.setenv("no_proxy", "lab.example, 192.0.2.1/25,2001:db8::/64,[2001:db8:2:0::7],a/b")

    assert (proxy.find_proxy(f"https://{host}:7401") is not None) == is_proxied


async def test_client_connects_through_the_proxy_of_the_environment(cluster, monkeypatch):
    monkeypatch.setattr(proxy, "_is_loopback", lambda host: False)
    monkeypatch.setenv("no_proxy", "")
    kit = cluster.kits["viewer"]
    async with MockConnectProxy(kit.replicas[-1].api_port, "Basic dXNlcjpzZWNyZXQ=") as server:
        monkeypatch.setenv("https_proxy", f"http://user:secret@127.0.0.1:{server.port}")
        async with AsyncClient(kit) as client:
            assert await client.list_studies() == []
        assert server.request_lines[0].startswith("CONNECT")

        monkeypatch.setenv("https_proxy", f"http://user:outdated@127.0.0.1:{server.port}")
        async with AsyncClient(kit, timeout_seconds=0) as client:
            with pytest.raises(UnavailableError, match="with HTTP 407") as error:
                await client.list_studies()
        assert "outdated" not in str(error.value)
