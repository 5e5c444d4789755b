"""etcd's data is replaced by an old copy, while the other files and the restart marker stay."""

import json
import shutil
import signal

import pytest

from blindtune.store.etcd.member_state import STATE_FILE_NAME
from tests.store.cluster import Cluster, read_payloads, wait_until
from tests.store.test_etcd_recovery import PAYLOADS, append_payloads, wait_until_blocked
from tests.store.test_old_disks import start_and_stop_cluster


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path, 3) as cluster:
        await start_and_stop_cluster(cluster)
        yield cluster


def copy_etcd_files(cluster, index, name):
    """Return a function that restores `etcd/name` of a replica."""
    path = cluster.configs[index].data_directory / "etcd" / name
    copy_path = shutil.copytree(path, cluster.directory / f"copy-{index}")

    def restore_files():
        shutil.rmtree(path)
        shutil.copytree(copy_path, path)

    return restore_files


@pytest.mark.parametrize("name", ["data", "data/member/wal"])
async def test_old_etcd_data_forms_no_quorum_with_a_lagging_replica(cluster, name):
    restore_files = copy_etcd_files(cluster, 0, name)
    await cluster.start(0, 2)
    member_id = await cluster.wait_for_voter(0)
    await append_payloads(cluster, 0)
    await cluster.stop(0, 2)
    restore_files()

    await cluster.start(0, 1)
    await wait_until_blocked(cluster, 0, "it must rejoin")
    await cluster.start(2)
    assert await cluster.wait_for_voter(0) != member_id
    await append_payloads(cluster, 1)
    for store in cluster.stores.values():
        assert await read_payloads(store, 3 * len(PAYLOADS)) == 3 * PAYLOADS


async def test_a_new_cluster_continues_the_archives_if_all_etcd_data_is_old(cluster):
    restore_functions = [copy_etcd_files(cluster, index, "data") for index in range(3)]
    await cluster.start()
    for index in range(3):
        await cluster.wait_for_voter(index)
    await append_payloads(cluster, 0)
    await cluster.stop(0, 1, 2)
    for restore_files in restore_functions:
        restore_files()

    await cluster.start()
    await append_payloads(cluster, 1)
    for store in cluster.stores.values():
        assert await read_payloads(store, 3 * len(PAYLOADS)) == 3 * PAYLOADS


async def test_a_member_whose_data_is_replaced_while_it_runs_rejoins(cluster):
    directory = cluster.configs[0].data_directory / "etcd" / "data"
    copy_path = shutil.copytree(directory, cluster.directory / "copy")
    await cluster.start()
    member_id, supervisor = await cluster.wait_for_voter(0), cluster.get_supervisor(0)
    await append_payloads(cluster, 1)
    process = supervisor.process
    cluster.signal_member(0, signal.SIGSTOP)
    directory.rename(cluster.directory / "replaced")
    copy_path.rename(directory)
    await wait_until(lambda: supervisor._voter_id not in (None, member_id))
    assert not process.is_running


async def test_the_data_of_a_release_without_its_generation_resumes(cluster):
    for config in cluster.configs:
        (config.data_directory / "etcd/data/member/wal/blindtune-generation").unlink(True)
        path = config.data_directory / "etcd" / STATE_FILE_NAME
        document = json.loads(path.read_text())
        del document["member"]["data_generation"]
        path.write_text(json.dumps(document))
    await cluster.start(0, 1)
    assert (await cluster.acquire_leadership(0)).last_index == len(PAYLOADS)
