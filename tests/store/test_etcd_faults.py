"""Faults of real etcd members, with the stores in this process."""

import asyncio
import os
import signal
import ssl
import time
from contextlib import closing
from dataclasses import replace

import aiohttp
import pytest

from blindtune.clock_reading import ClockReading
from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.store.archive import iterate_log_entries
from blindtune.store.change_signal import ChangeSignal
from blindtune.store.etcd import election
from blindtune.store.etcd import store as etcd_store
from blindtune.store.etcd.channels import TlsIdentity
from blindtune.store.etcd.client import Endpoint, EtcdRequestError
from blindtune.store.etcd.messages import STATUS, TXN
from blindtune.store.etcd.peers import Peer
from blindtune.store.etcd.tail import CHUNK_SIZE
from blindtune.store.etcd.threaded_store import run_in_store_loop
from blindtune.store.factory import create_log_store
from blindtune.store.interface import LeadershipLostError, StorageError
from blindtune.store.log_file import LogFile, chain_payloads
from tests.store.cluster import (
    HOST,
    TIMEOUT_SECONDS,
    Cluster,
    read_payloads,
    wait_until,
    write_credentials,
)


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path, 3) as cluster:
        await cluster.start()
        yield cluster


def intercept_appends(monkeypatch, handle_append):
    """Call `await handle_append(send)` in place of each transaction that moves the head."""
    send_request = Endpoint.send_request

    async def intercept_request(endpoint, method, request, timeout):
        def send():
            return send_request(endpoint, method, request, timeout)

        return await (handle_append(send) if method is TXN and request.failure else send())

    monkeypatch.setattr(Endpoint, "send_request", intercept_request)


async def test_append_that_times_out_but_commits_is_applied_once(cluster, monkeypatch):
    term, _ = await cluster.acquire_leadership(0)
    outcomes = []

    async def drop_first_response(send):
        response = await send()
        outcomes.append(response.succeeded)
        if len(outcomes) == 1:
            raise EtcdRequestError("Deadline Exceeded")
        return response

    intercept_appends(monkeypatch, drop_first_response)
    payload = os.urandom(2 * CHUNK_SIZE + 1)
    await cluster.stores[0].append(term, 1, [payload])
    await cluster.stores[0].append(term, 2, [b"next"])
    assert outcomes[1] is False
    assert await read_payloads(cluster.stores[1], 2) == [payload, b"next"]


async def test_etcd_fences_a_delayed_append_and_its_chunks_stay_invisible(cluster, monkeypatch):
    term, _ = await cluster.acquire_leadership(0)
    delayed_sends = []

    async def delay_request(send):
        delayed_sends.append(send)
        raise EtcdRequestError("Deadline Exceeded")

    with monkeypatch.context() as patch:
        intercept_appends(patch, delay_request)
        append = asyncio.create_task(cluster.stores[0].append(term, 1, [b"x" * 4 * CHUNK_SIZE]))
        await wait_until(lambda: delayed_sends)
        new_term, _ = await cluster.acquire_leadership(0)
        with pytest.raises(LeadershipLostError):
            await append

    # The head has not moved, so only the comparison of the term can reject this request.
    assert not (await run_in_store_loop(delayed_sends[0]())).succeeded
    payload = b"y" * 2 * CHUNK_SIZE
    await cluster.stores[0].append(new_term, 1, [payload])
    assert await read_payloads(cluster.stores[2], 1) == [payload]


async def test_appends_continue_while_the_local_member_is_paused_or_killed(cluster):
    term, _ = await cluster.acquire_leadership(0)
    member_id = await cluster.wait_for_voter(0)
    process = cluster.get_supervisor(0).process
    cluster.signal_member(0, signal.SIGSTOP)
    await cluster.stores[0].append(term, 1, [b"paused"])
    cluster.signal_member(0, signal.SIGKILL)
    await cluster.stores[0].append(term, 2, [b"killed"])
    await wait_until(lambda: cluster.get_supervisor(0).process is not process)
    assert await cluster.wait_for_voter(0) == member_id
    assert await read_payloads(cluster.stores[1], 2) == [b"paused", b"killed"]


async def test_leader_ends_its_term_on_a_blocked_event_loop_or_a_lost_quorum(cluster, monkeypatch):
    store = cluster.stores[0]
    term, _ = await cluster.acquire_leadership(0)
    monkeypatch.setattr(election, "STALL_TIMEOUT_SECONDS", 1.0)
    deadline_time = time.monotonic() + TIMEOUT_SECONDS
    while store.get_leader_name() == "r0" and time.monotonic() < deadline_time:
        time.sleep(0.05)
    with pytest.raises(LeadershipLostError):
        await store.append(term, 1, [b"blocked"])

    term, _ = await cluster.acquire_leadership(0)
    for index in (1, 2):
        cluster.signal_member(index, signal.SIGSTOP)
    with pytest.raises(LeadershipLostError):
        await store.append(term, 1, [b"no quorum"])
    assert list(iterate_log_entries(cluster.configs[0].log_path)) == []
    for index in (1, 2):
        cluster.signal_member(index, signal.SIGCONT)
    assert (await cluster.acquire_leadership(1)).term > term


async def test_only_replica_certificates_are_accepted(cluster, tmp_path):
    await cluster.acquire_leadership(0)
    config = cluster.configs[0]
    replica = config.local_replica
    _, *other_credentials = write_credentials(tmp_path / "other-ca")

    async def probe_ports(credentials):
        identity = TlsIdentity.load_files(config.ca_path, *credentials)
        async with identity.open_channel(f"{HOST}:{replica.archive_port}") as channel:
            results = [await Peer("r0", channel).fetch_status() is not None]
        async with identity.open_channel(f"{HOST}:{replica.etcd_client_port}") as channel:
            try:
                await Endpoint("", channel).send_request(STATUS, STATUS.request_class(), 10)
                results.append(True)
            except EtcdRequestError:
                results.append(False)
        context = ssl.create_default_context(cafile=config.ca_path)
        context.verify_flags = ssl.VERIFY_DEFAULT
        context.load_cert_chain(*credentials)
        async with aiohttp.ClientSession() as session:
            try:
                url = f"https://{HOST}:{replica.etcd_peer_port}/members"
                results.append((await session.get(url, ssl=context)).status == 200)
            except aiohttp.ClientError:
                results.append(False)
        return results

    replica_credentials = config.certificate_path, config.key_path
    assert await run_in_store_loop(probe_ports(replica_credentials)) == [True] * 3
    assert await run_in_store_loop(probe_ports(other_credentials)) == [False] * 3


@pytest.mark.parametrize("entry_count", [1, 3], ids=["shorter", "longer"])
async def test_archive_of_another_log_stops_the_replica(cluster, entry_count):
    term, _ = await cluster.acquire_leadership(0)
    await cluster.stop(2)
    await cluster.stores[0].append(term, 1, [b"a", b"b"])
    with closing(LogFile(cluster.configs[2].log_path, is_writable=True)) as log_file:
        log_file.insert_entries(chain_payloads(GENESIS_HASH, 1, [b"other"] * entry_count))
    await cluster.start(2)
    with pytest.raises(StorageError, match="does not continue"):
        await cluster.acquire_leadership(2)


async def test_external_etcd_keeps_logs_apart_by_prefix(cluster, tmp_path):
    term, _ = await cluster.acquire_leadership(0)
    await cluster.stores[0].append(term, 1, [b"supervised"])
    async with cluster.create_external_client(tmp_path / "external", 3) as external:
        await external.start()
        term, _ = await external.acquire_leadership(1)
        await external.stores[1].append(term, 1, [b"external"])
        assert await read_payloads(external.stores[0], 1) == [b"external"]
        assert not (external.configs[0].data_directory / "etcd").exists()
    assert await read_payloads(cluster.stores[1], 1) == [b"supervised"]


async def test_start_errors_name_their_cause(tmp_path, monkeypatch):
    async with Cluster(tmp_path, 3) as cluster:
        with monkeypatch.context() as patch:
            patch.setenv("PATH", str(tmp_path))
            with pytest.raises(StorageError, match="apt-get install etcd-server"):
                await cluster.start(0)
        config = cluster.configs[0]
        with pytest.raises(StorageError, match=r"missing\.pem"):
            await create_log_store(replace(config, key_path=tmp_path / "missing.pem")).open()
        await cluster.start(1, 2)
        used_port = config.replicas[1].archive_port
        with pytest.raises(StorageError, match=f"Cannot listen on {HOST}:{used_port}"):
            await create_log_store(replace(config, archive_listen_port=used_port)).open()
        cluster.configs[0] = replace(config, etcd_peer_listen_port=used_port)
        await cluster.start(0)
        with pytest.raises(StorageError, match="address already in use"):
            await cluster.acquire_leadership(0)


async def test_store_stops_a_task_whose_timeout_expires_in_the_same_iteration(tmp_path):
    async with Cluster(tmp_path, 3) as cluster:
        await cluster.start(0)
        store = cluster.stores[0].store

        async def wait_repeatedly():
            while True:
                await ChangeSignal().wait_until(lambda: False, timeout=0.01)

        async def fail_after_stall():
            task = asyncio.create_task(wait_repeatedly())
            store._tasks.append(task)
            await asyncio.sleep(0)
            # After the stall, one iteration runs the expired timeout and then this callback.
            asyncio.get_running_loop().call_later(0.05, store._stop_with_error, StorageError())
            time.sleep(0.1)
            await asyncio.wait([task], timeout=10)
            return not task.cancel()

        assert await run_in_store_loop(fail_after_stall())


async def test_a_chunk_that_is_trimmed_during_a_read_is_not_replaced_by_the_next_key(
    cluster, monkeypatch
):
    term, _ = await cluster.acquire_leadership(0)
    await cluster.stores[0].append(term, 1, [os.urandom(2 * CHUNK_SIZE) for _ in range(2)])
    tail = cluster.stores[0].store.tail
    assemble_entry = tail._assemble_entry

    async def trim_and_assemble(record):
        await tail.trim_entries(1)
        return await assemble_entry(record)

    monkeypatch.setattr(tail, "_assemble_entry", trim_and_assemble)
    with pytest.raises(EtcdRequestError, match="Entry 1 was trimmed"):
        await run_in_store_loop(tail.read_tail(0))


async def test_a_replica_reads_the_clocks_of_the_others(cluster, monkeypatch):
    monkeypatch.setattr(etcd_store, "read_clocks", lambda: ClockReading(1e6, 2e6, 700))
    expected = dict.fromkeys(["r1", "r2"], pytest.approx((1e6, 2e6, 700), abs=2))
    await wait_until(lambda: cluster.stores[0].get_peer_clocks() == expected)


async def test_a_call_to_a_peer_fails_once_its_event_loop_stalls(cluster):
    async def reverse_request(request):
        return request[::-1] or await asyncio.Future()

    caller, request = cluster.stores[0], os.urandom(5 * 2**20)
    cluster.stores[1].set_request_handler(reverse_request)
    await wait_until(lambda: caller.list_responsive_peers() == ["r1", "r2"])
    assert await caller.call_peer("r1", request) == request[::-1]
    cluster.stores[1]._liveness_task.cancel()
    with pytest.raises(ConnectionError, match="r1 does not respond"):
        await caller.call_peer("r1", b"")
