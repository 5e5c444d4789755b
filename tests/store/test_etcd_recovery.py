"""Replicas that return with an empty, old or corrupt disk."""

import asyncio
import json
import shutil
import sqlite3
from contextlib import closing, suppress
from dataclasses import replace
from unittest import mock

import pytest

from blindtune.store.archive import back_up_log, iterate_log_entries
from blindtune.store.etcd import damage, membership
from blindtune.store.etcd import store as etcd_store
from blindtune.store.etcd.client import EtcdRequestError
from blindtune.store.etcd.peers import Peer
from blindtune.store.etcd.threaded_store import run_in_store_loop
from blindtune.store.factory import repair_log_file
from blindtune.store.interface import DamagedLogError, LeadershipLostError
from tests.store.cluster import TIMEOUT_SECONDS, Cluster, read_payloads, wait_until

PAYLOADS = [b"entry %d" % index for index in range(1, 51)]


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_store, "TRIM_INTERVAL_SECONDS", 0.2)
    async with Cluster(tmp_path, 3) as cluster:
        await cluster.start()
        yield cluster


async def append_payloads(cluster, index):
    term, last_index = await cluster.acquire_leadership(index)
    for offset, payload in enumerate(PAYLOADS, 1):
        await cluster.stores[index].append(term, last_index + offset, [payload])
    return term


async def read_tail_entries(cluster, index, after_index):
    _, entries = await run_in_store_loop(cluster.stores[index].store.tail.read_tail(after_index))
    return entries


async def wait_until_blocked(cluster, index, reason):
    supervisor = cluster.get_supervisor(index)
    await wait_until(lambda: supervisor.process or reason in (supervisor.starter.wait_reason or ""))
    assert supervisor.process is None


async def test_wiped_founder_rejoins_and_fetches_the_trimmed_log_from_an_archive(cluster):
    await append_payloads(cluster, 1)
    member_id = await cluster.wait_for_voter(0)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while await read_tail_entries(cluster, 1, len(PAYLOADS) - 1):
            await asyncio.sleep(0.1)
    await cluster.stop(0)
    cluster.wipe_disk(0)
    await cluster.start(0)
    assert await read_payloads(cluster.stores[0], len(PAYLOADS)) == PAYLOADS
    assert await cluster.wait_for_voter(0) != member_id

    await cluster.stop(1)
    await append_payloads(cluster, 0)
    assert await read_payloads(cluster.stores[2], 2 * len(PAYLOADS)) == 2 * PAYLOADS


async def test_tail_is_kept_until_a_majority_has_archived_it(cluster, monkeypatch):
    term, _ = await cluster.acquire_leadership(0)
    may_archive = False
    for index in (1, 2):
        archive = cluster.stores[index].store.log.archive

        async def delay_insert(entries, insert_entries=archive.insert_entries):
            await wait_until(lambda: may_archive)
            await insert_entries(entries)

        monkeypatch.setattr(archive, "insert_entries", delay_insert)
    await cluster.stores[0].append(term, 1, [b"a"])
    await asyncio.sleep(5 * etcd_store.TRIM_INTERVAL_SECONDS)
    assert len(await read_tail_entries(cluster, 0, 0)) == 1
    may_archive = True
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while await read_tail_entries(cluster, 0, 0):
            await asyncio.sleep(0.1)


@pytest.mark.parametrize("fault", ["wipe", "rollback"])
async def test_stale_disk_does_not_form_a_majority_with_a_lagging_replica(cluster, tmp_path, fault):
    """Only r0 and r1 acknowledge the appends, and r0 then loses them."""
    await cluster.acquire_leadership(1)
    member_id = await cluster.wait_for_voter(0)
    await cluster.stop(0)
    data_directory = cluster.configs[0].data_directory
    shutil.copytree(data_directory, tmp_path / "copy")
    await cluster.start(0)
    await cluster.wait_for_voter(0)
    generation = cluster.get_supervisor(0).state_file.member.generation
    state_path = cluster.configs[2].data_directory / "etcd" / "state.json"
    await wait_until(
        lambda: json.loads(state_path.read_text())["known_generations"]["r0"] >= generation
    )
    await cluster.stop(2)
    await append_payloads(cluster, 1)
    await cluster.stop(0, 1)
    cluster.wipe_disk(0)
    if fault == "rollback":
        shutil.move(tmp_path / "copy", data_directory)

    await cluster.start(0, 2)
    await wait_until_blocked(cluster, 0, "must rejoin")
    await cluster.start(1)
    assert await cluster.wait_for_voter(0) != member_id
    assert (await cluster.acquire_leadership(0)).last_index == len(PAYLOADS)
    for store in cluster.stores.values():
        assert await read_payloads(store, len(PAYLOADS)) == PAYLOADS


async def test_two_wiped_replicas_never_start_a_new_log_and_the_survivor_can(cluster):
    await append_payloads(cluster, 2)
    await cluster.stop(0, 1, 2)
    for index in (0, 1):
        cluster.wipe_disk(index)
    await cluster.start(0, 1)
    await wait_until_blocked(cluster, 0, "needs all replicas")
    await cluster.start(2)
    await wait_until_blocked(cluster, 0, "must rejoin")

    # The documented recovery from the loss of a majority of disks.
    await cluster.stop(2)
    shutil.rmtree(cluster.configs[2].data_directory / "etcd")
    await cluster.start(2)
    assert (await cluster.acquire_leadership(0)).last_index == len(PAYLOADS)
    assert await read_payloads(cluster.stores[1], len(PAYLOADS)) == PAYLOADS


@pytest.mark.parametrize(("pattern", "offset"), [("wal/*.wal", 100), ("snap/db", 0)])
async def test_member_with_corrupt_data_rejoins(cluster, pattern, offset):
    await append_payloads(cluster, 0)
    member_id = await cluster.wait_for_voter(2)
    await cluster.stop(2)
    for path in cluster.configs[2].data_directory.glob(f"etcd/data/member/{pattern}"):
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(b"\xff" * 8192)
    await cluster.start(2)
    assert await cluster.wait_for_voter(2) != member_id


async def test_two_of_five_replicas_are_replaced_at_new_addresses(tmp_path):
    async with Cluster(tmp_path, 5) as cluster:
        await cluster.start()
        await append_payloads(cluster, 4)
        await cluster.stop(0, 1)
        cluster.wipe_disk(0)
        replicas = (*map(cluster.create_address, ("r0", "r1")), *cluster.configs[0].replicas[2:])
        for index in (0, 1):
            cluster.configs[index] = replace(cluster.configs[index], replicas=replicas)
        await cluster.start(0, 1)
        for index in (0, 1):
            await cluster.wait_for_voter(index)

        await cluster.stop(3, 4)
        await append_payloads(cluster, 0)
        assert await read_payloads(cluster.stores[1], 2 * len(PAYLOADS)) == 2 * PAYLOADS


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_member_with_an_empty_or_missing_write_ahead_log_rejoins(cluster, is_deleted):
    await append_payloads(cluster, 0)
    member_id = await cluster.wait_for_voter(2)
    await cluster.stop(2)
    for path in cluster.configs[2].data_directory.glob("etcd/data/member/wal/*.wal"):
        path.unlink() if is_deleted else path.write_bytes(b"")
    await cluster.start(2)
    assert await cluster.wait_for_voter(2) != member_id


def damage_entry(config, index):
    with closing(sqlite3.connect(config.log_path)) as connection, connection:
        connection.execute("UPDATE entries SET payload = x'00' WHERE entry_index = ?", [index])


async def archive_and_trim_payloads(cluster):
    await append_payloads(cluster, 1)
    archives = [store.store.log.archive for store in cluster.stores.values()]
    await wait_until(lambda: all(archive.last_index == len(PAYLOADS) for archive in archives))
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while await read_tail_entries(cluster, 1, len(PAYLOADS) - 1):
            await asyncio.sleep(0.1)


async def test_a_damaged_archive_stops_only_its_own_store_and_is_repaired(cluster):
    await archive_and_trim_payloads(cluster)
    await cluster.stop(2)
    cluster.configs[2].log_path.unlink()
    damage_entry(cluster.configs[0], 7)
    await cluster.start(2)
    assert await read_payloads(cluster.stores[2], len(PAYLOADS)) == PAYLOADS

    # r0 reads from the others until it sees that r2 votes.
    await cluster.wait_for_voter(2)
    for endpoint in cluster.stores[0].store.client.endpoints[1:]:
        await run_in_store_loop(endpoint.probe_member())
        await wait_until(lambda endpoint=endpoint: endpoint.raft_term is not None)
    with pytest.raises(DamagedLogError, match="hash chain"):
        await read_payloads(cluster.stores[0], len(PAYLOADS))
    await cluster.stop(0)
    await repair_log_file(cluster.configs[0])
    assert [entry.payload for entry in iterate_log_entries(cluster.configs[0].log_path)] == PAYLOADS


@pytest.mark.parametrize("is_running", [False, True])
async def test_a_damaged_entry_that_no_caller_reads_is_found(cluster, monkeypatch, is_running):
    await archive_and_trim_payloads(cluster)
    await cluster.stop(0)
    if is_running:
        monkeypatch.setattr(damage, "SCRUB_INTERVAL_SECONDS", 0.2)
    else:
        damage_entry(cluster.configs[0], 40)
    await cluster.start(0)
    if is_running:
        await cluster.wait_for_voter(0)
        damage_entry(cluster.configs[0], 7)
    with pytest.raises(DamagedLogError, match="hash chain"):
        await asyncio.wait_for(cluster.stores[0].read_entries(len(PAYLOADS)), TIMEOUT_SECONDS)


async def test_a_repair_keeps_the_file_until_another_replica_has_the_entry(cluster, caplog):
    await archive_and_trim_payloads(cluster)
    await cluster.stop(0, 1, 2)
    damage_entry(cluster.configs[0], 7)
    cluster.wipe_disk(1)
    await cluster.start(1)
    repair = asyncio.create_task(repair_log_file(cluster.configs[0]))
    await wait_until(lambda: "Waiting for another replica's log" in caplog.text)
    assert len(list(iterate_log_entries(cluster.configs[0].log_path))) == len(PAYLOADS)
    await cluster.start(2)
    await repair
    assert [entry.payload for entry in iterate_log_entries(cluster.configs[0].log_path)] == PAYLOADS


async def test_a_replica_catches_up_although_a_full_page_times_out(cluster, monkeypatch):
    await archive_and_trim_payloads(cluster)
    await cluster.stop(2)
    cluster.configs[2].log_path.unlink()
    call_method = Peer._call_method

    async def call_over_slow_link(peer, method, *arguments):
        response = await call_method(peer, method, *arguments)
        return None if method == "ReadArchive" and len(response or ()) > 4 else response

    monkeypatch.setattr(Peer, "_call_method", call_over_slow_link)
    await cluster.start(2)
    assert await read_payloads(cluster.stores[2], len(PAYLOADS)) == PAYLOADS


async def test_a_repair_of_intact_entries_needs_no_other_replica(cluster):
    await archive_and_trim_payloads(cluster)
    await cluster.stop(0, 1, 2)
    await asyncio.wait_for(repair_log_file(cluster.configs[0]), TIMEOUT_SECONDS)
    assert [entry.payload for entry in iterate_log_entries(cluster.configs[0].log_path)] == PAYLOADS


async def test_two_repairing_replicas_supply_each_other_within_one_page(cluster):
    await archive_and_trim_payloads(cluster)
    await cluster.stop(0, 1, 2)
    damage_entry(cluster.configs[0], 7)
    damage_entry(cluster.configs[1], 8)

    async def repair_and_start(index):
        await repair_log_file(cluster.configs[index])
        await cluster.start(index)

    await asyncio.wait_for(asyncio.gather(*map(repair_and_start, (0, 1))), TIMEOUT_SECONDS)
    for index in (0, 1):
        assert await read_payloads(cluster.stores[index], len(PAYLOADS)) == PAYLOADS


async def test_a_running_replica_supplies_the_entries_before_its_own_damage(cluster):
    await archive_and_trim_payloads(cluster)
    await cluster.stop(1, 2)
    damage_entry(cluster.configs[0], 8)
    damage_entry(cluster.configs[1], 7)
    await asyncio.wait_for(repair_log_file(cluster.configs[1]), TIMEOUT_SECONDS / 3)
    await cluster.start(1)
    assert await read_payloads(cluster.stores[1], len(PAYLOADS)) == PAYLOADS


async def test_replicas_that_the_quorum_needs_read_damaged_entries_from_each_other(cluster):
    await archive_and_trim_payloads(cluster)
    await cluster.stop(2)
    stores = [cluster.stores[index].store for index in (0, 1)]
    await wait_until(lambda: not any(store.peers[1].status for store in stores))
    for index, entry_index in [(0, 7), (0, 30), (1, 8)]:
        damage_entry(cluster.configs[index], entry_index)
    for index in (0, 1):
        assert await read_payloads(cluster.stores[index], len(PAYLOADS)) == PAYLOADS
    await append_payloads(cluster, 1)
    await cluster.stores[1].resign_leadership()

    # One at a time, once the third replica can stand in.
    await cluster.start(2)
    for index in (0, 1):
        await wait_until(lambda index=index: stores[index]._is_stopped)
        await cluster.stop(index)
        await repair_log_file(cluster.configs[index])
        await append_payloads(cluster, 2)
        await cluster.start(index)
    for index in (0, 1):
        entries = iterate_log_entries(cluster.configs[index].log_path)
        assert [entry.payload for entry in entries][: len(PAYLOADS)] == PAYLOADS


async def test_replicas_without_a_copy_of_an_entry_serve_until_a_backup_supplies_it(
    cluster, tmp_path
):
    await archive_and_trim_payloads(cluster)
    back_up_log(cluster.configs[0].log_path, tmp_path / "backup")
    await append_payloads(cluster, 1)
    stores = [store.store for store in cluster.stores.values()]
    for config in cluster.configs:
        damage_entry(config, 30)
    damage_entry(cluster.configs[0], 7)
    with pytest.raises(DamagedLogError):
        await run_in_store_loop(stores[0].log.read_archived_page(0))
    await wait_until(lambda: stores[0]._is_stopped or "backup" in stores[0].describe_problem())
    assert not stores[0]._is_stopped
    assert "intact log entry 30" in stores[0].describe_problem()
    await cluster.stop(2)
    await append_payloads(cluster, 1)

    # The documented recovery keeps the entries after the backup.
    for path in cluster.configs[2].data_directory.glob("log.sqlite*"):
        path.unlink()
    shutil.copy(tmp_path / "backup", cluster.configs[2].log_path)
    await cluster.start(2)
    for index in (0, 1):
        await wait_until(lambda index=index: stores[index]._is_stopped)
        await cluster.stop(index)
        await repair_log_file(cluster.configs[index])
        await cluster.start(index)
    for store in cluster.stores.values():
        assert await read_payloads(store, 3 * len(PAYLOADS)) == 3 * PAYLOADS
    await wait_until(lambda: not any(store.describe_problem() for store in cluster.stores.values()))


async def test_a_leader_starts_its_repair_although_the_other_archives_always_lag(
    cluster, monkeypatch
):
    term, store = await append_payloads(cluster, 0), cluster.stores[0].store
    for index in (1, 2):
        archive = cluster.stores[index].store.log.archive

        async def delay_insert(entries, insert_entries=archive.insert_entries):
            await wait_until(lambda: store.log.archive.last_index > entries[-1].index + 1)
            await insert_entries(entries)

        monkeypatch.setattr(archive, "insert_entries", delay_insert)
    await cluster.stores[0].append(term, len(PAYLOADS) + 1, [b"unarchived"])
    damage_entry(cluster.configs[0], 7)
    # With a damaged header, only the connection that is already open can use the file.
    monkeypatch.setattr("blindtune.store.etcd.repair.read_intact_entries", lambda *_: [])
    with pytest.raises(DamagedLogError):
        await run_in_store_loop(store.log.read_archived_page(0))
    with pytest.raises((DamagedLogError, LeadershipLostError)):
        for index in range(len(PAYLOADS) + 2, 2 * len(PAYLOADS)):
            await asyncio.sleep(0.5)
            await cluster.stores[0].append(term, index, [b"unarchived"])
    assert store._is_stopped


async def test_a_repair_waits_for_a_learner_that_the_quorum_needs(cluster, monkeypatch):
    await archive_and_trim_payloads(cluster)
    await cluster.stop(2)
    cluster.wipe_disk(2)
    with monkeypatch.context() as patch:
        patch.setattr(membership.Membership, "promote_learner", mock.AsyncMock())
        await cluster.start(2)
        store = cluster.stores[0].store
        endpoint = store.client.endpoints[2]
        await wait_until(lambda: (status := endpoint.status) and status.is_learner)
        damage_entry(cluster.configs[0], 7)
        with pytest.raises(DamagedLogError):
            await run_in_store_loop(store.log.read_archived_page(0))
        await append_payloads(cluster, 1)
        assert not store._is_stopped
    await wait_until(lambda: store._is_stopped)


async def test_a_slow_learner_gets_more_time_after_each_removal(monkeypatch):
    clock, learner = mock.Mock(), mock.Mock(is_learner=True, peer_urls=[])
    monkeypatch.setattr(membership, "time", clock)
    client = mock.Mock(send_request=mock.AsyncMock(return_value=mock.Mock(members=[learner])))
    rival, lifetimes = membership.Membership(client, "r1", "https://r1"), []
    for member_id in range(3):
        for seconds in range(0, 1000, 10):
            learner.id, clock.monotonic.return_value = member_id, seconds
            with suppress(EtcdRequestError):
                await rival.add_learner()
                lifetimes.append(seconds)
                break
    assert lifetimes == [30, 60, 120]


async def test_a_learners_timeout_outlasts_its_restarts_but_not_the_rejoin(monkeypatch):
    clock, learner = mock.Mock(), mock.Mock(is_learner=True, peer_urls=["https://r0"])
    monkeypatch.setattr(membership, "time", clock)
    client = mock.Mock(send_request=mock.AsyncMock(return_value=mock.Mock(members=[learner])))
    rival, rejoin_times = membership.Membership(client, "r1", "https://r1"), []
    for seconds in range(0, 110, 10):
        learner.id = clock.monotonic.return_value = seconds
        with suppress(EtcdRequestError):
            await rival.add_learner()
            rejoin_times.append(seconds)
    assert rejoin_times == [30, 100]
