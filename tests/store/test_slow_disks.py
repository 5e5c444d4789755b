"""Raft's election timeout follows the disks of a majority."""

import asyncio
import os
import signal
import time
from pathlib import Path

import pytest

from blindtune.store.etcd import member_state, raft_timing, supervisor
from blindtune.store.etcd.raft_timing import RaftTiming
from tests.store.cluster import Cluster, read_payloads, wait_until


@pytest.mark.parametrize(
    ("samples", "peer_seconds", "expected_timeout"),
    [
        ([0.01, 0.01], [0.01, 0.01], 0.4),
        ([1, 1], [0.01, 0.01], 0.4),
        ([0.01, 0.01], [1, 0.01], 0.4),
        ([0.01, 9], [0.01], 0.4),
        ([9], [], 0.4),
        ([0.01, 0.01], [1], 6.4),
        ([1, 1], [1, 1], 6.4),
        ([2, 2], [0.01], 12.8),
        ([60, 60], [60], 25.6),
    ],
)
def test_only_a_majority_that_needs_a_slow_disk_raises_the_timeout(
    samples, peer_seconds, expected_timeout
):
    timing = RaftTiming(quorum_size=2)
    for seconds in samples:
        timing.record_sync(seconds)
    timing.update_requirement(peer_seconds, now=0)
    assert timing.required_timeout == expected_timeout
    assert timing.needs_restart(leaderless_seconds=0) == (expected_timeout > 0.4)
    assert not timing.needs_restart(leaderless_seconds=None)


def test_varying_syncs_restart_a_member_once():
    timing, restart_count, start_time = RaftTiming(quorum_size=2), 0, 0
    for now, seconds in enumerate([0.3, 0.1, 0.5, 0.2, 0.7, 0.05] * 30):
        timing.update_requirement([seconds], now)
        if timing.needs_restart(now - start_time if now < start_time + 10 else None):
            timing.update_requirement([0.1], now)  # The next sample arrives during the stop.
            timing.member_timeout, start_time = timing.required_timeout, now
            restart_count += 1
    assert (restart_count, timing.member_timeout) == (1, 1.6)


def test_a_member_that_stays_without_a_leader_takes_the_next_timeout():
    timing = RaftTiming(quorum_size=2)
    timing.member_timeout = 12.8
    timing.update_requirement([9], now=0)
    assert not timing.needs_restart(leaderless_seconds=100)
    assert timing.needs_restart(leaderless_seconds=110)
    timing.update_requirement([0.01], now=1)
    assert not timing.needs_restart(leaderless_seconds=110)


def test_the_timeout_follows_disks_that_recover_partly():
    timing = RaftTiming(quorum_size=2)
    timing.update_requirement([5], now=0)
    timing.member_timeout = timing.required_timeout
    timing.update_requirement([0.3], now=59)
    assert not timing.needs_restart(leaderless_seconds=None)
    timing.update_requirement([0.3], now=61)
    assert timing.needs_restart(leaderless_seconds=None)
    assert timing.required_timeout == 1.6


@pytest.mark.parametrize(
    ("own_seconds", "peer_seconds", "is_expected"),
    [(1, [0.01, 0.01], True), (0.3, [0.2, 0.1], False), (0.2, [0, 0], False), (9, [0.01], False)],
)
def test_only_a_much_slower_member_gives_up_the_raft_leadership(
    own_seconds, peer_seconds, is_expected
):
    timing = RaftTiming(quorum_size=2)
    timing.record_sync(own_seconds)
    timing.record_sync(own_seconds)
    timing.update_requirement(peer_seconds, now=0)
    assert timing.is_slower_than_quorum == is_expected


def read_election_timeout(cluster, index):
    """Return the flag of the running member in milliseconds, or 0 during a restart."""
    try:
        command = Path(f"/proc/{cluster.get_supervisor(index).process.pid}/cmdline").read_text()
    except OSError:
        return 0
    return int(command.partition("--election-timeout=")[2].partition("\0")[0] or 0)


async def test_members_without_a_leader_restart_with_a_timeout_that_covers_the_syncs(
    tmp_path, monkeypatch
):
    write_file = member_state.write_file_atomically

    def write_file_slowly(path, data):
        time.sleep(0.6)
        write_file(path, data)

    async with Cluster(tmp_path, 3) as cluster:
        await cluster.start()
        term, _ = await cluster.acquire_leadership(0)
        await cluster.stores[0].append(term, 1, [b"a"])
        await wait_until(lambda: not any(s.describe_problem() for s in cluster.stores.values()))
        await cluster.stop(2)
        with monkeypatch.context() as patch:
            patch.setattr(member_state, "write_file_atomically", write_file_slowly)
            cluster.signal_member(1, signal.SIGSTOP)  # Its vote awaits a sync.
            await wait_until(lambda: all(read_election_timeout(cluster, i) > 1200 for i in (0, 1)))
            term, _ = await cluster.acquire_leadership(0)
            await cluster.stores[0].append(term, 2, [b"b"])

        monkeypatch.setattr(raft_timing, "RECOVERY_SECONDS", 0)
        await wait_until(lambda: all(read_election_timeout(cluster, i) == 400 for i in (0, 1)))
        assert await read_payloads(cluster.stores[1], 2) == [b"a", b"b"]


async def test_a_member_that_is_slower_than_a_quorum_transfers_the_raft_leadership(
    tmp_path, monkeypatch
):
    """Only the measured syncs are slow, so no other member's election timeout expires."""
    write_file = member_state.write_file_atomically
    async with Cluster(tmp_path, 3) as cluster:
        await cluster.start()
        member_ids = [await cluster.wait_for_voter(index) for index in range(3)]
        endpoint = cluster.stores[0].store.client.endpoints[0]

        def get_raft_leader_id():
            return endpoint.status and endpoint.status.leader

        while not (slow_id := get_raft_leader_id()):
            await asyncio.sleep(0.01)
        slow_directory = cluster.configs[member_ids.index(slow_id)].data_directory

        def write_file_slowly(path, data):
            time.sleep(2 * path.is_relative_to(slow_directory))
            write_file(path, data)

        monkeypatch.setattr(member_state, "write_file_atomically", write_file_slowly)
        await wait_until(lambda: get_raft_leader_id() in set(member_ids) - {slow_id})
        term, _ = await cluster.acquire_leadership(0)
        await cluster.stores[0].append(term, 1, [b"a"])
        assert await read_payloads(cluster.stores[1], 1) == [b"a"]


async def test_a_restart_stays_pending_until_the_new_process_has_a_leader(tmp_path, monkeypatch):
    """Otherwise the next member restarts too, if its probes have missed the stop."""
    start_process, processes = supervisor.EtcdProcess, []

    def start_stopped_process(command):
        processes.append(start_process(command))
        os.kill(processes[0].pid, signal.SIGSTOP)
        return processes[0]

    async with Cluster(tmp_path, 3) as cluster:
        await cluster.start()
        await wait_until(lambda: not any(s.describe_problem() for s in cluster.stores.values()))
        monkeypatch.setattr(raft_timing, "RECOVERY_SECONDS", 0)
        member = cluster.get_supervisor(0)
        with monkeypatch.context() as patch:
            patch.setattr(supervisor, "EtcdProcess", start_stopped_process)
            member.timing.member_timeout = 25.6
            await wait_until(lambda: processes)
        await asyncio.sleep(1)
        assert member.has_pending_restart
        cluster.signal_member(0, signal.SIGCONT)
        await wait_until(lambda: not member.has_pending_restart)


async def test_a_hung_disk_is_reported_instead_of_the_member_that_it_blocks(tmp_path, monkeypatch):
    async with Cluster(tmp_path, 3) as cluster:
        await cluster.start(0)  # Its member cannot start alone.
        store = cluster.stores[0]
        assert "etcd member" in store.describe_problem()
        monkeypatch.setattr(store.store.log.archive, "describe_stall", lambda: "the disk hangs")
        assert store.describe_problem() == "the disk hangs"
