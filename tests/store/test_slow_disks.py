"""Raft's election timeout follows the disks of a majority."""

import signal
import time
from pathlib import Path

import pytest

from blindtune.store.etcd import member_state, raft_timing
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
    assert timing.needs_restart(has_leader=False, now=0) == (expected_timeout > 0.4)
    assert not timing.needs_restart(has_leader=True, now=0)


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
