"""What operators do to etcd: replace disks, change versions, restrict users and fill it up."""

import asyncio
import os
import shutil
from contextlib import nullcontext

import grpc
import pytest

from blindtune.store.etcd import store as etcd_store
from blindtune.store.etcd import supervisor
from blindtune.store.etcd.channels import TlsIdentity
from blindtune.store.etcd.messages import ALARM, COMPACT, DEFRAGMENT, STATUS
from blindtune.store.etcd.process import EtcdProgram, check_version_skew
from blindtune.store.interface import LeadershipLostError, StorageError
from tests.store.cluster import Cluster, read_payloads, wait_until


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path, 3) as cluster:
        yield cluster


async def wait_until_ready(cluster):
    await wait_until(lambda: not any(store.describe_problem() for store in cluster.stores.values()))


async def test_each_disk_can_be_replaced_as_soon_as_all_replicas_are_ready(cluster):
    await cluster.start()
    term, _ = await cluster.acquire_leadership(0)
    await cluster.stores[0].append(term, 1, [b"entry"])
    for index in range(3):
        await wait_until_ready(cluster)
        await cluster.stop(index)
        cluster.wipe_disk(index)
        await cluster.start(index)
        assert "its etcd member" in cluster.stores[index].describe_problem()
    assert (await cluster.acquire_leadership(2)).last_index == 1
    assert await read_payloads(cluster.stores[2], 1) == [b"entry"]


@pytest.fixture
def install_mock_etcd(tmp_path, monkeypatch):
    """The mock creates the file `started`, prints `error_message` and fails."""
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)

    def write_program(version, error_message=""):
        program = tmp_path / "etcd"
        program.write_text(
            f'#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: {version}" && exit\n'
            f': > "{tmp_path}/started"; echo "{error_message}"; exit 1\n'
        )
        program.chmod(0o700)

    return write_program


@pytest.mark.parametrize(
    "error_message",
    [
        "fatal: invalid downgrade; server version is lower than determined cluster version",
        "fatal: open member/wal/0.wal: permission denied",
        "fatal: open member/snap/db: too many open files",
    ],
)
async def test_a_failure_other_than_corruption_keeps_the_member_and_its_data(
    cluster, tmp_path, install_mock_etcd, monkeypatch, error_message
):
    await cluster.start()
    await wait_until_ready(cluster)
    member_id = await cluster.wait_for_voter(2)
    await cluster.stop(2)
    monkeypatch.setattr(supervisor, "_GENERATION_INTERVAL_SECONDS", 0.1)
    install_mock_etcd("{}.{}.0".format(*supervisor.find_etcd_program().version), error_message)
    await cluster.start(2)
    with pytest.raises(StorageError, match=error_message):
        await cluster.stores[2].read_entries(0)
    await cluster.stop(2)
    (tmp_path / "etcd").unlink()
    await cluster.start(2)
    assert await cluster.wait_for_voter(2) == member_id


async def test_an_unknown_failure_that_a_rejoin_does_not_repair_stops_the_replica(
    cluster, tmp_path, install_mock_etcd, monkeypatch
):
    await cluster.start()
    term, _ = await cluster.acquire_leadership(0)
    await wait_until_ready(cluster)
    await cluster.stop(2)
    monkeypatch.setattr(supervisor, "_GENERATION_INTERVAL_SECONDS", 0.1)
    install_mock_etcd("{}.{}.0".format(*supervisor.find_etcd_program().version), "panic: unknown")
    await cluster.start(2)
    with pytest.raises(StorageError, match="panic: unknown"):
        await cluster.stores[2].read_entries(0)
    await cluster.stop(2)
    (tmp_path / "etcd").unlink()
    await cluster.start(2)
    await wait_until_ready(cluster)
    await cluster.stop(0)
    assert (await cluster.acquire_leadership(2)).term > term


@pytest.mark.parametrize(
    ("version", "member_versions", "expected_error"),
    [
        ((3, 4, 23), [(3, 5, 16)] * 3, "cannot be downgraded"),
        ((3, 4, 23), [(3, 5, 16), (3, 4, 23), (3, 5, 16)], None),
        ((3, 5, 16), [(3, 5, 30)] * 3, None),
        ((3, 6, 4), [(3, 5, 30), (3, 5, 16), (3, 5, 30)], "r1 has version 3.5.16.* 3.5.32 or"),
        ((3, 6, 4), [(3, 5, 31)] * 3, "r0 has version 3.5.31.* 3.5.32 or"),
        ((3, 6, 4), [(3, 5, 32), (3, 6, 4), (3, 5, 33)], None),
        ((3, 7, 0), [(3, 6, 11), (3, 6, 10)], "r1 has version 3.6.10.* 3.6.11 or"),
        ((3, 7, 0), [(3, 6, 11), (3, 7, 0)], None),
        ((3, 6, 4), [], None),
    ],
)
def test_only_supported_version_changes_are_accepted(version, member_versions, expected_error):
    versions = {f"r{index}": value for index, value in enumerate(member_versions)}
    with pytest.raises(StorageError, match=expected_error) if expected_error else nullcontext():
        check_version_skew(EtcdProgram("etcd", version), versions)


async def test_a_replica_refuses_an_etcd_two_minor_versions_ahead(
    cluster, tmp_path, install_mock_etcd
):
    await cluster.start()
    await wait_until_ready(cluster)
    major, minor = supervisor.find_etcd_program().version[:2]
    install_mock_etcd(f"{major}.{minor + 2}.0")
    expected = rf"is etcd {major}\.{minor + 2}, but .* r0 has version {major}\.{minor}"
    for has_data in (True, False):
        await cluster.stop(2)
        if not has_data:
            shutil.rmtree(cluster.configs[2].data_directory)
        await cluster.start(2)
        with pytest.raises(StorageError, match=expected):
            await cluster.stores[2].read_entries(0)
    assert not (tmp_path / "started").exists()


async def test_a_full_etcd_is_writable_again_without_an_operator(cluster, monkeypatch):
    build_command = supervisor.build_etcd_command
    quota_flag = f"--quota-backend-bytes={4 * 2**20}"
    monkeypatch.setattr(
        supervisor, "build_etcd_command", lambda *args: [*build_command(*args), quota_flag]
    )
    monkeypatch.setattr(etcd_store, "TRIM_INTERVAL_SECONDS", 3600)
    await cluster.start()
    term, _ = await cluster.acquire_leadership(0)
    payloads = []

    async def fill_etcd(store):
        with pytest.raises((LeadershipLostError, StorageError)):
            while True:
                payload = os.urandom(200_000)
                await store.append(term, len(payloads) + 1, [payload])
                payloads.append(payload)

    writer = asyncio.create_task(fill_etcd(cluster.stores[0]))
    await wait_until(lambda: "NOSPACE" in (cluster.stores[0].describe_problem() or ""))
    await cluster.stop(0, 1, 2)
    await writer

    monkeypatch.setattr(etcd_store, "TRIM_INTERVAL_SECONDS", 0.3)
    await cluster.start()
    term, last_index = await cluster.acquire_leadership(1)
    await cluster.stores[1].append(term, last_index + 1, [os.urandom(1_000_000)])
    assert (await read_payloads(cluster.stores[2], last_index + 1))[: len(payloads)] == payloads
    await wait_until_ready(cluster)


async def test_an_external_etcd_needs_no_root_role(cluster, tmp_path, monkeypatch, caplog):
    """Refuses the requests that etcd 3.5.28 reserves for root. Earlier releases allow some."""
    await cluster.start()
    await wait_until_ready(cluster)
    open_channel = TlsIdentity.open_channel
    root_paths = {method.path for method in (ALARM, COMPACT, DEFRAGMENT, STATUS)}

    async def deny_request(request, **options):
        metadata = grpc.aio.Metadata()
        code, details = grpc.StatusCode.PERMISSION_DENIED, "etcdserver: permission denied"
        raise grpc.aio.AioRpcError(code, metadata, metadata, details)

    def open_restricted_channel(*arguments):
        channel = open_channel(*arguments)
        get_call = channel.unary_unary
        channel.unary_unary = lambda path, *codecs: (
            deny_request if path in root_paths else get_call(path, *codecs)
        )
        return channel

    monkeypatch.setattr(TlsIdentity, "open_channel", open_restricted_channel)
    monkeypatch.setattr(etcd_store, "TRIM_INTERVAL_SECONDS", 0.2)
    async with cluster.create_external_client(tmp_path / "external", 1) as external:
        await external.start()
        term, _ = await external.acquire_leadership(0)
        await wait_until(lambda: "--auto-compaction-retention" in caplog.text)
        await external.stores[0].append(term, 1, [b"entry"])
        assert external.stores[0].describe_problem() is None
