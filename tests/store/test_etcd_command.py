import asyncio
import shutil
import ssl

import pytest

from blindtune.store.etcd.process import (
    EtcdProcess,
    EtcdProgram,
    build_etcd_command,
    find_etcd_program,
)
from tests.store.cluster import HOST, Cluster, wait_until

SAN_FLAG = "--peer-skip-client-san-verification"
EXPERIMENTAL_SAN_FLAG = "--experimental-peer-skip-client-san-verification"
SNAPSHOTS_FLAG = "--max-snapshots"


@pytest.mark.parametrize(
    ("version", "expected_flags"),
    [
        ((3, 4), {EXPERIMENTAL_SAN_FLAG, SNAPSHOTS_FLAG}),
        ((3, 5), {EXPERIMENTAL_SAN_FLAG, SNAPSHOTS_FLAG}),
        ((3, 6), {SAN_FLAG, SNAPSHOTS_FLAG}),
        ((3, 7), {SAN_FLAG, SNAPSHOTS_FLAG}),
        ((3, 8), {SAN_FLAG}),
    ],
)
async def test_command_has_only_flags_that_the_version_defines(tmp_path, version, expected_flags):
    async with Cluster(tmp_path, 3) as cluster:
        command = build_etcd_command(EtcdProgram("etcd", version), cluster.configs[0], tmp_path, {})
    flags = {argument.partition("=")[0] for argument in command}
    assert flags & {SAN_FLAG, EXPERIMENTAL_SAN_FLAG, SNAPSHOTS_FLAG} == expected_flags


@pytest.mark.parametrize(("version", "expected"), [((3, 5, 7), False), ((3, 5, 8), True)])
async def test_command_requires_tls_1_3_where_etcd_can(tmp_path, version, expected):
    async with Cluster(tmp_path, 3) as cluster:
        command = build_etcd_command(EtcdProgram("etcd", version), cluster.configs[0], tmp_path, {})
    assert ("--tls-min-version=TLS1.3" in command) == expected


async def test_the_ports_of_a_member_refuse_tls_1_2(tmp_path, request):
    if find_etcd_program().version < (3, 5, 8):
        reason = "this etcd has no --tls-min-version"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    async with Cluster(tmp_path, 3) as cluster:
        await cluster.start(0, 1, 2)
        await cluster.acquire_leadership(0)
        config, accepting_ports = cluster.configs[0], []
        context = ssl.create_default_context(cafile=config.ca_path)
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        context.load_cert_chain(config.certificate_path, config.key_path)
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        for port in (config.local_replica.etcd_client_port, config.local_replica.etcd_peer_port):
            try:
                _, writer = await asyncio.open_connection(HOST, port, ssl=context)
            except (ssl.SSLError, ConnectionResetError):
                continue
            writer.transport.abort()
            accepting_ports.append(port)
    assert accepting_ports == []


async def test_the_member_inherits_the_environment_except_for_its_own_settings(monkeypatch):
    for name in ("LD_LIBRARY_PATH", "ETCD_NAME", "GOMAXPROCS", "https_proxy", "HTTPS_PROXY"):
        monkeypatch.setenv(name, "inherited")
    process = EtcdProcess([shutil.which("env")])
    await wait_until(lambda: not process.is_running)
    _, lines = await process.stop()
    assert [line for line in lines if line.endswith("=inherited")] == ["LD_LIBRARY_PATH=inherited"]
