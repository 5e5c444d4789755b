import shutil

import pytest

from blindtune.store.etcd.process import EtcdProcess, EtcdProgram, build_etcd_command
from tests.store.cluster import Cluster, wait_until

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


async def test_the_member_inherits_the_environment_except_for_its_own_settings(monkeypatch):
    for name in ("LD_LIBRARY_PATH", "ETCD_NAME", "GOMAXPROCS", "https_proxy", "HTTPS_PROXY"):
        monkeypatch.setenv(name, "inherited")
    process = EtcdProcess([shutil.which("env")])
    await wait_until(lambda: not process.is_running)
    _, lines = await process.stop()
    assert [line for line in lines if line.endswith("=inherited")] == ["LD_LIBRARY_PATH=inherited"]
