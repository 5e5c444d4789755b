"""Replicas that must not lead: with another log, a hung disk or a backlog."""

import asyncio
import threading
from dataclasses import replace
from unittest import mock

import pytest

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.store import local_log
from blindtune.store.etcd.client import Endpoint, EtcdRequestError
from blindtune.store.etcd.member_state import MemberStateFile
from blindtune.store.etcd.messages import TXN
from blindtune.store.etcd.replay import MAX_LAG_SECONDS, ReplayProgress
from blindtune.store.etcd.tail import EtcdTail
from blindtune.store.etcd.threaded_store import get_store_loop, run_in_store_loop
from blindtune.store.interface import LeadershipLostError, StorageError
from blindtune.store.log_file import TAIL_COUNTER, UNKNOWN_TAIL, chain_payloads
from tests.store.cluster import TIMEOUT_SECONDS, Cluster, read_payloads, wait_until

OWN_TLS = dict.fromkeys(["etcd_ca_path", "etcd_certificate_path", "etcd_key_path"])


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path, 3) as cluster:
        await cluster.start()
        await wait_until(lambda: not any(s.describe_problem() for s in cluster.stores.values()))
        yield cluster


def has_problem(store, text):
    return text in (store.describe_problem() or "")


async def fork_logs(cluster, monkeypatch, payloads_by_index):
    """Give the replicas entries that their etcd members never contradict, as after a rollback."""
    stopped_followers = []

    async def stop_following(*arguments, **options):
        stopped_followers.append(arguments)
        await asyncio.Event().wait()

    for index in payloads_by_index:
        monkeypatch.setattr(cluster.stores[index].store.tail, "read_tail", stop_following)
    follower_count = sum(not cluster.stores[i].store.election.own_record for i in payloads_by_index)
    await wait_until(lambda: len(stopped_followers) >= follower_count)
    for index, payloads in payloads_by_index.items():
        entries = chain_payloads(GENESIS_HASH, 1, payloads)
        get_store_loop().call_soon_threadsafe(cluster.stores[index].store.log.add_entries, entries)


@pytest.mark.parametrize("entry_count", [1, 3], ids=["shorter", "longer"])
async def test_a_leader_whose_log_a_majority_contradicts_exits(cluster, monkeypatch, entry_count):
    await cluster.acquire_leadership(2)
    majority_payloads = [b"a", b"b"]
    logs = {0: majority_payloads, 1: majority_payloads, 2: [b"lost"] * entry_count}
    await fork_logs(cluster, monkeypatch, logs)
    with pytest.raises(StorageError, match="The log in replicas r0, r1 does not continue"):
        await read_payloads(cluster.stores[2], entry_count + 1)
    assert await read_payloads(cluster.stores[0], 2) == majority_payloads
    await wait_until(lambda: not cluster.stores[0].describe_problem())


async def test_neither_of_two_contradicting_replicas_leads(cluster, monkeypatch):
    await cluster.acquire_leadership(2)
    await cluster.stop(2)
    term, _ = await cluster.acquire_leadership(0)
    await fork_logs(cluster, monkeypatch, {0: [b"a"], 1: [b"b"]})
    await wait_until(lambda: all(has_problem(s, "contradicts") for s in cluster.stores.values()))
    await asyncio.wait_for(cluster.stores[0].wait_leadership_lost(term), TIMEOUT_SECONDS)


async def test_a_candidate_that_reaches_only_one_other_member_leads(cluster, monkeypatch):
    for endpoint in cluster.stores[0].store.client.endpoints[:2]:
        monkeypatch.setattr(endpoint, "send_request", mock.AsyncMock(side_effect=EtcdRequestError))
    term, _ = await cluster.acquire_leadership(0)
    await cluster.stores[0].append(term, 1, [b"a"])
    assert await read_payloads(cluster.stores[1], 1) == [b"a"]


async def test_a_leader_whose_disk_hangs_is_replaced(cluster, monkeypatch):
    store, has_recovered = cluster.stores[0], threading.Event()
    term, _ = await cluster.acquire_leadership(0)
    file = store.store.log.archive._file
    insert_entries = file.insert_entries
    monkeypatch.setattr(local_log, "DISK_TIMEOUT_SECONDS", 1.0)
    monkeypatch.setattr(
        file, "insert_entries", lambda entries: has_recovered.wait() and insert_entries(entries)
    )
    try:
        await store.append(term, 1, [b"a"])
        assert await cluster.acquire_leadership(1) == (term + 1, 1)
        assert has_problem(store, "has not responded")
    finally:
        has_recovered.set()
    await wait_until(lambda: not store.describe_problem())


async def test_a_replica_that_replays_the_log_is_neither_ready_nor_elected(cluster):
    term, _ = await cluster.acquire_leadership(0)
    await cluster.stores[0].append(term, 1, [b"a", b"b"])
    store, election = cluster.stores[1], cluster.stores[1].store.election
    await read_payloads(store, 2)
    store.set_applied_index(1)
    await wait_until(lambda: has_problem(store, "replayed 1 of 2"))
    acquisition = asyncio.create_task(cluster.acquire_leadership(1))
    await cluster.stores[0].resign_leadership()
    count = election._observation_count
    await wait_until(lambda: acquisition.done() or election._observation_count > count + 10)
    assert not acquisition.done()
    store.set_applied_index(2)
    assert (await acquisition).last_index == 2


def test_a_follower_replays_once_an_entry_has_waited_too_long():
    progress, results = ReplayProgress(), []
    for applied_index, committed_index, now in [
        (0, 9, 0),
        (9, 500, 1),
        (10, 900, 1 + MAX_LAG_SECONDS),
        (499, 900, 2 + MAX_LAG_SECONDS),
        (899, 900, 3 + MAX_LAG_SECONDS),
        (900, 901, 4 + MAX_LAG_SECONDS),
    ]:
        progress.set_applied_index(applied_index)
        progress.observe_head(committed_index, now)
        results.append(progress.is_replaying)
    assert results == [True, False, False, True, True, False]


def disconnect_peers(monkeypatch, store, *names):
    for peer in store.store.peers:
        if peer.name in names:
            monkeypatch.setattr(peer, "_call_method", mock.AsyncMock(return_value=None))


async def test_a_third_replica_relays_a_higher_priority(cluster, monkeypatch):
    store = cluster.stores[0]
    disconnect_peers(monkeypatch, store, "r2")
    await wait_until(lambda: store.store.peers[1].status is None)
    cluster.stores[2].set_priority(5, is_stale=False)
    await wait_until(store.is_outranked)


@pytest.fixture
async def external(cluster, tmp_path):
    async with cluster.create_external_client(tmp_path / "external", 3) as external:
        await external.start()
        term, _ = await external.acquire_leadership(0)
        await external.stores[0].append(term, 1, [b"a"])
        yield external


async def test_replicas_that_move_to_another_etcd_in_turn_lose_nothing(external):
    for index in (2, 1, 0):
        await external.stop(index)
        external.configs[index] = replace(external.configs[index], etcd_key_prefix="moved/")
        await external.start(index)
        if index == 2:
            await wait_until(lambda: has_problem(external.stores[2], "another replica uses"))
            term, _ = await external.acquire_leadership(0)
            await external.stores[0].append(term, 2, [b"b"])
            await wait_until(lambda: external.stores[0].store.log.archive.last_index == 2)
    assert (await external.acquire_leadership(2)).last_index == 2


async def move_replicas(cluster, configs, last_index):
    archives = [store.store.log.archive for store in cluster.stores.values()]
    await wait_until(lambda: all(archive.last_index == last_index for archive in archives))
    await cluster.stop(*cluster.stores)
    cluster.configs = configs
    await cluster.start()


def change_key_prefix(configs):
    return [replace(config, etcd_key_prefix="moved/") for config in configs]


async def commit_unacknowledged_entry(cluster, external):
    """Stop the replicas, and commit the append that their leader had in flight."""
    archives = [store.store.log.archive for store in external.stores.values()]
    await wait_until(lambda: all(archive.last_index == 1 for archive in archives))
    await external.stop(*external.stores)
    tail = EtcdTail(cluster.stores[0].store.client, external.configs[0].etcd_key_prefix)
    state, _ = await run_in_store_loop(tail.read_tail(1, serializable=False))
    entries = chain_payloads(state.head.entry_hash, 2, [b"unacknowledged"] * 3)
    assert await run_in_store_loop(tail.append_batch(state.leader, state.head, entries))


async def test_an_entry_that_no_archive_has_is_not_acknowledged(external, monkeypatch):
    async def block_insert(entries):
        await asyncio.Event().wait()

    term, _ = await external.acquire_leadership(0)
    for store in external.stores.values():
        monkeypatch.setattr(store.store.log.archive, "insert_entries", block_insert)
    append = asyncio.create_task(external.stores[0].append(term, 2, [b"b"]))
    await read_payloads(external.stores[0], 2)
    await external.stores[0].resign_leadership()
    with pytest.raises(LeadershipLostError):
        await append


async def test_lagging_replicas_do_not_continue_a_tail_that_the_log_has_left(external):
    configs = external.configs
    await move_replicas(external, change_key_prefix(configs), 1)
    external.stores[0].set_priority(1, is_stale=False)
    term, _ = await external.acquire_leadership(0)
    await external.stop(1, 2)
    await external.stores[0].append(term, 2, [b"b"])
    await external.stop(0)
    external.configs = configs
    await external.start(1, 2)
    acquisition = asyncio.create_task(external.acquire_leadership(1))
    peer = external.stores[1].store.peers[1]
    await wait_until(lambda: peer.status and peer.status.tail_id)
    for _ in range(4):
        await wait_until(lambda previous=peer.status_time: peer.status_time > previous)
    assert not acquisition.done()
    assert has_problem(external.stores[1], "waits until all replicas use")
    await external.start(0)
    assert (await acquisition).last_index == 2


@pytest.mark.parametrize("moved_indices", [[1], [0, 1]])
async def test_a_replica_returns_from_a_wrong_key_prefix_while_another_is_down(
    external, moved_indices
):
    configs = external.configs
    await read_payloads(external.stores[1], 1)
    await external.stop(*moved_indices, 2)
    external.configs = change_key_prefix(configs)
    await external.start(*moved_indices)
    for index in moved_indices:
        adoption = external.stores[index].store._adoption
        await wait_until(adoption.get_tail_id)
        assert not await run_in_store_loop(adoption.try_adoption())
    await external.stop(*moved_indices)
    external.configs = configs
    await external.start(*moved_indices)
    await external.stores[0].resign_leadership()
    assert (await external.acquire_leadership(1)).last_index == 1


async def test_a_move_does_not_overwrite_the_tail_of_another_log(cluster, external):
    term, _ = await cluster.acquire_leadership(0)
    await cluster.stores[0].append(term, 1, [b"foreign"])
    prefix = cluster.configs[0].etcd_key_prefix
    await move_replicas(external, [replace(c, etcd_key_prefix=prefix) for c in external.configs], 1)
    await wait_until(lambda: any(store.store._is_stopped for store in external.stores.values()))
    await cluster.stores[0].append(term, 2, [b"b"])
    assert await read_payloads(cluster.stores[1], 2) == [b"foreign", b"b"]


@pytest.mark.parametrize("has_unarchived_entry", [False, True])
async def test_the_log_continues_under_a_key_prefix_that_it_had_left(
    cluster, external, has_unarchived_entry
):
    configs = external.configs
    if has_unarchived_entry:
        await commit_unacknowledged_entry(cluster, external)
    await move_replicas(external, change_key_prefix(configs), 1)
    term, _ = await external.acquire_leadership(0)
    await external.stores[0].append(term, 2, [b"b"])
    await move_replicas(external, configs, 2)
    leadership = await external.acquire_leadership(1)
    assert leadership.term > term
    await external.stores[1].append(leadership.term, 3, [b"c"])
    assert await read_payloads(external.stores[2], 3) == [b"a", b"b", b"c"]


async def test_the_log_returns_to_an_earlier_key_prefix_at_the_upgrade(external):
    configs = external.configs
    await move_replicas(external, change_key_prefix(configs), 1)
    term, _ = await external.acquire_leadership(0)
    await external.stores[0].append(term, 2, [b"b"])
    for store in external.stores.values():
        await read_payloads(store, 2)
        await run_in_store_loop(store.store.log.archive.write_counter(TAIL_COUNTER, UNKNOWN_TAIL))
    await move_replicas(external, configs, 2)
    assert (await external.acquire_leadership(1)).last_index == 2


async def test_replicas_return_to_their_own_members_after_two_disks_were_replaced(
    cluster, tmp_path
):
    async with cluster.create_external_client(tmp_path / "moving", 3) as moving:
        external_configs = moving.configs
        moving.configs = [
            replace(config, etcd_endpoints=(), **OWN_TLS) for config in moving.configs
        ]
        own_configs = moving.configs
        await moving.start()
        term, _ = await moving.acquire_leadership(0)
        await moving.stores[0].append(term, 1, [b"a"])
        await move_replicas(moving, external_configs, 1)
        term, _ = await moving.acquire_leadership(0)
        await moving.stores[0].append(term, 2, [b"b"])
        state_directory = own_configs[0].data_directory / "etcd"
        await wait_until(lambda: not MemberStateFile(state_directory).get_member_with_data())
        assert (state_directory / "data" / "member" / "wal").is_dir()
        for index in (1, 2):
            await moving.stop(index)
            moving.wipe_disk(index)
            await moving.start(index)
            await read_payloads(moving.stores[index], 2)
        await move_replicas(moving, own_configs, 2)
        term, _ = await moving.acquire_leadership(1)
        await moving.stores[1].append(term, 3, [b"c"])
        assert await read_payloads(moving.stores[2], 3) == [b"a", b"b", b"c"]


async def test_a_single_replica_returns_to_an_external_etcd_from_sqlite(cluster, tmp_path):
    async with cluster.create_external_client(tmp_path / "single", 1) as single:
        (external_config,) = single.configs
        sqlite_config = replace(external_config, etcd_endpoints=(), **OWN_TLS)
        for index, config in enumerate([external_config, sqlite_config, external_config], 1):
            single.configs = [config]
            await single.start()
            term, _ = await single.acquire_leadership(0)
            await single.stores[0].append(term, index, [b"%d" % index])
            assert await read_payloads(single.stores[0], index) == [b"1", b"2", b"3"][:index]
            await single.stop(0)


async def test_replicas_exit_if_the_etcd_that_they_last_used_has_lost_entries(external):
    term, _ = await external.acquire_leadership(0)
    store = external.stores[0].store
    old_head = store.log.head
    await external.stores[0].append(term, 2, [b"b"])
    await read_payloads(external.stores[1], 2)
    await external.stores[0].resign_leadership()
    state, _ = await run_in_store_loop(store.tail.read_tail(2, serializable=False))
    assert await run_in_store_loop(store.tail.initialize_keys(term + 1, old_head, state))
    with pytest.raises(StorageError, match="has lost entries"):
        await read_payloads(external.stores[1], 3)


async def test_a_leader_that_reaches_only_an_external_etcd_is_replaced(external, monkeypatch):
    disconnect_peers(monkeypatch, external.stores[0], "r1", "r2")
    assert (await external.acquire_leadership(1)).last_index == 1


async def test_a_member_that_answers_probes_but_no_write_is_avoided(external, monkeypatch):
    endpoint = external.stores[0].store.client._route.endpoint
    send_request = endpoint.send_request

    async def send_to_hung_member(method, request, timeout):
        if method is not TXN:
            return await send_request(method, request, timeout)
        await asyncio.sleep(timeout)
        raise EtcdRequestError("Deadline Exceeded")

    monkeypatch.setattr(endpoint, "send_request", send_to_hung_member)
    term, _ = await external.acquire_leadership(0)
    await external.stores[0].append(term, 2, [b"b"])
    assert await read_payloads(external.stores[1], 2) == [b"a", b"b"]


@pytest.mark.parametrize("has_seen_later_heartbeat", [True, False])
async def test_a_follower_avoids_a_hung_member_whose_head_equals_its_own(
    external, monkeypatch, has_seen_later_heartbeat
):
    term, _ = await external.acquire_leadership(0)
    await read_payloads(external.stores[1], 1)
    follower = external.stores[1].store
    send_request = Endpoint.send_request
    frozen_responses = {}
    is_hung = False

    async def send_to_member(endpoint, method, request, timeout):
        """The first member that the follower polls hangs, and answers only serializable reads."""
        nonlocal is_hung
        if method is not TXN or endpoint not in follower.client.endpoints:
            return await send_request(endpoint, method, request, timeout)
        if is_hung and endpoint in frozen_responses:
            if all(operation.request_range.serializable for operation in request.success):
                return frozen_responses[endpoint]
            await asyncio.sleep(timeout)
            raise EtcdRequestError("Deadline Exceeded")
        response = await send_request(endpoint, method, request, timeout)
        if not frozen_responses:
            frozen_responses[endpoint] = response
        (frozen_response,) = frozen_responses.values()
        is_later = response.header.revision > frozen_response.header.revision
        is_hung = is_hung or is_later or not has_seen_later_heartbeat
        return response

    monkeypatch.setattr(Endpoint, "send_request", send_to_member)
    await wait_until(lambda: is_hung)
    await external.stores[0].append(term, 2, [b"b"])
    assert await read_payloads(external.stores[1], 2) == [b"a", b"b"]
    await external.stop(0)
    assert (await external.acquire_leadership(1)).last_index == 2


async def test_replicas_exit_if_etcd_continues_a_log_that_none_has(external):
    await wait_until(lambda: all(store.get_head()[0] for store in external.stores.values()))
    await run_in_store_loop(external.stores[0].store.tail.trim_entries(1))
    await external.stop(0, 1, 2)
    for index in range(3):
        external.wipe_disk(index)
    await external.start()
    with pytest.raises(StorageError, match="new --etcd-key-prefix"):
        await read_payloads(external.stores[0], 1)
