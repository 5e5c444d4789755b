"""A move to another etcd loses no entry, although a disk is lost, damaged or old."""

import asyncio
import shutil
import sqlite3
from contextlib import closing
from dataclasses import replace

import pytest

from blindtune.store.etcd import archive_quorum, follower
from blindtune.store.etcd.member_state import MemberStateFile
from blindtune.store.interface import StorageError
from tests.store.cluster import TIMEOUT_SECONDS, Cluster, read_payloads, wait_until
from tests.store.test_etcd_candidates import OWN_TLS, change_key_prefix
from tests.store.test_old_disks import wait_until_verified


@pytest.fixture
async def etcd(tmp_path):
    async with Cluster(tmp_path / "members", 3) as cluster:
        await cluster.start()
        yield cluster


@pytest.fixture
async def cluster(etcd, tmp_path):
    async with etcd.create_external_client(tmp_path / "external", 3) as cluster:
        yield cluster


async def start_term(cluster):
    """Return the term of replica 0, once all replicas follow it."""
    await cluster.start()
    term, _ = await cluster.acquire_leadership(0)
    await wait_until(lambda: all(store.get_leader_name() for store in cluster.stores.values()))
    await wait_until(lambda: all(peer.status for peer in cluster.stores[0].store.peers))
    return term


async def test_the_leaders_disk_can_be_lost_during_a_move(cluster, monkeypatch):
    monkeypatch.setattr(archive_quorum, "ARCHIVE_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    term = await start_term(cluster)
    with monkeypatch.context() as patch:
        for name in ("_POLL_INTERVAL_SECONDS", "_URGENT_POLL_INTERVAL_SECONDS"):
            patch.setattr(follower, name, TIMEOUT_SECONDS)
        await asyncio.sleep(0.3)  # The followers end their last poll.
        await cluster.stores[0].append(term, 1, [b"a"])
        await cluster.stop(0, 1, 2)
    cluster.wipe_disk(0)
    cluster.configs = change_key_prefix(cluster.configs)
    await cluster.start()
    assert (await cluster.acquire_leadership(0)).last_index == 1


async def test_followers_that_archive_nothing_are_awaited_only_once(cluster, monkeypatch):
    async def block_insert(entries):
        await asyncio.Event().wait()

    term = await start_term(cluster)
    for index in (1, 2):
        monkeypatch.setattr(cluster.stores[index].store.log.archive, "insert_entries", block_insert)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        await cluster.stores[0].append(term, 1, [b"a"])
        monkeypatch.setattr(archive_quorum, "ARCHIVE_TIMEOUT_SECONDS", 2 * TIMEOUT_SECONDS)
        await cluster.stores[0].append(term, 2, [b"b"])


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="The move discards every copy: journal/bugs/log/move-loses-unarchived-entry.md",
)
async def test_a_move_keeps_an_entry_that_only_the_lost_disk_has_archived(cluster):
    term = await start_term(cluster)
    cluster.stores[0].set_priority(1, is_stale=False)
    await cluster.stop(1, 2)
    await cluster.stores[0].append(term, 1, [b"a"])
    await cluster.stop(0)
    cluster.wipe_disk(0)
    cluster.configs = change_key_prefix(cluster.configs)
    await cluster.start()
    assert (await cluster.acquire_leadership(0)).last_index == 1


@pytest.mark.parametrize("has_own_etcd", [False, True])
@pytest.mark.parametrize("has_lost_disk", [False, True])
async def test_a_move_without_a_disk_makes_the_sites_check_the_log(
    cluster, has_lost_disk, has_own_etcd
):
    term = await start_term(cluster)
    await cluster.stores[0].append(term, 1, [b"a"])
    await wait_until_verified(cluster)
    await cluster.stop(0, 1, 2)
    if has_lost_disk:
        cluster.wipe_disk(0)
    own_configs = [replace(config, etcd_endpoints=(), **OWN_TLS) for config in cluster.configs]
    cluster.configs = own_configs if has_own_etcd else change_key_prefix(cluster.configs)
    await cluster.start()
    term, _ = await cluster.acquire_leadership(1)
    assert await cluster.stores[1].may_be_rolled_back(term) == has_lost_disk
    await cluster.stores[1].append(term, 2, [b"b"])
    await wait_until_verified(cluster)


async def test_another_etcd_does_not_continue_a_log_without_its_last_entries(etcd, tmp_path):
    async with etcd.create_external_client(tmp_path / "single", 1) as single:
        term = await start_term(single)
        await single.stores[0].append(term, 1, [b"a", b"b"])
        await single.stop(0)
        with closing(sqlite3.connect(single.configs[0].log_path)) as connection, connection:
            connection.execute("DELETE FROM entries WHERE entry_index = 2")
        single.configs = change_key_prefix(single.configs)
        await single.start()
        with pytest.raises(StorageError, match=r"ends at index 1, .* had 2 entries"):
            await single.acquire_leadership(0)


@pytest.mark.parametrize("old_indices", [[0], [0, 1]])
async def test_etcd_data_that_missed_a_move_does_not_prevent_the_return(cluster, old_indices):
    external_configs = cluster.configs
    own_configs = [replace(config, etcd_endpoints=(), **OWN_TLS) for config in external_configs]
    cluster.configs = own_configs
    term = await start_term(cluster)
    await cluster.stores[0].append(term, 1, [b"a"])
    await cluster.stop(0, 1, 2)
    for index in old_indices:
        shutil.copytree(own_configs[index].data_directory, cluster.directory / f"copy-{index}")
    cluster.configs = external_configs
    term = await start_term(cluster)
    await cluster.stores[0].append(term, 2, [b"b"])
    await read_payloads(cluster.stores[2], 2)
    state_directory = own_configs[2].data_directory / "etcd"
    await wait_until(lambda: not MemberStateFile(state_directory).get_member_with_data())
    await wait_until(lambda: cluster.stores[2].store.log.archive.last_index == 2)
    await cluster.stop(0, 1, 2)
    for index in old_indices:
        cluster.wipe_disk(index)
        shutil.move(cluster.directory / f"copy-{index}", own_configs[index].data_directory)
    cluster.configs = own_configs
    await cluster.start()
    assert (await cluster.acquire_leadership(0)).last_index == 2
