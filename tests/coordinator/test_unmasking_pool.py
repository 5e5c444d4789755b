"""Rounds whose masks are removed outside the leader's step."""

import asyncio
import contextlib
import multiprocessing
import os
import signal
from concurrent.futures.process import BrokenProcessPool
from unittest import mock

import numpy as np
import pytest

from blindtune.coordinator.rounds import release_phase
from blindtune.coordinator.rounds.engine import RoundEngine
from blindtune.coordinator.runtime.unmasking_pool import UnmaskingPool
from blindtune.coordinator.runtime.worker_process import WorkerProcess
from blindtune.crypto.fixed_point import SCALE
from blindtune.crypto.masks import sum_masks
from blindtune.protocol import messages, records
from blindtune.protocol.mask_removal import MaskRemoval
from blindtune.simulation.cluster.replicas import reserve_addresses
from blindtune.store.archive import iterate_log_entries
from tests.audit.conftest import run_campaign
from tests.deterministic import replica
from tests.deterministic.verdict import verify_campaign
from tests.virtual.support import build_cluster, list_events, run_without_failures, silence_sites

TOTALS = np.array([0, 1, 2**64 - 1], np.uint64)


def create_removal():
    digest, seeds = os.urandom(32), [os.urandom(15) + b"\0" for _ in range(7)]
    masked_sum = TOTALS + sum_masks(seeds[:5], digest, 3) - sum_masks(seeds[5:], digest, 3)
    self_seeds, *pair_seeds = np.split(np.array(seeds, "V16"), [2, 5])
    return MaskRemoval(
        1,
        digest,
        masked_sum,
        np.ones(3, bool),
        np.ones((1, 3), bool),
        self_seeds[None],
        *pair_seeds,
    )


@pytest.mark.parametrize("part_count", [1, 3, 8])
def test_parts_add_up_to_the_totals(part_count):
    parts = create_removal().split_seeds(part_count)
    np.testing.assert_array_equal(sum(part.compute_totals() for part in parts), TOTALS)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_pool_returns_exact_totals_after_a_worker_is_killed(monkeypatch, signal_number):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: range(4))
    other_processes = set(multiprocessing.active_children())
    with contextlib.closing(UnmaskingPool(site_count=500)) as pool:
        pool.start_workers()
        workers = set(multiprocessing.active_children()) - other_processes
        assert len(workers) == 2
        task = asyncio.create_task(pool.compute_totals(create_removal()))
        os.kill(workers.pop().pid, signal_number)
        np.testing.assert_array_equal(await task, TOTALS)


@pytest.mark.parametrize(("error", "call_count"), [(ValueError, 1), (BrokenProcessPool, 3)])
async def test_pool_retries_only_a_failed_process_while_the_round_is_open(error, call_count):
    with (
        contextlib.closing(UnmaskingPool(site_count=100)) as pool,
        mock.patch.object(WorkerProcess, "call_function", side_effect=error) as call,
    ):
        assert await pool.compute_totals(create_removal(), lambda: call.call_count < 3) is None
    assert call.call_count == call_count


def test_deferred_removals_release_exact_totals(monkeypatch):
    monkeypatch.setattr(release_phase, "_MAX_INLINE_REMOVAL_COST", 0)
    cluster = build_cluster()
    silence_sites(cluster, {0}, messages.Submit)
    verdict = run_without_failures(cluster)
    assert (verdict.counts["study_completed"], verdict.counts["abandoned"]) == (1, 0)


def test_a_replica_completes_a_study_with_its_worker_processes(tmp_path):
    script = (
        "from blindtune.cli.main import main; "
        "from blindtune.coordinator.rounds import release_phase; "
        "release_phase._MAX_INLINE_REMOVAL_COST = 0; main()"
    )
    with reserve_addresses(1) as addresses:
        campaign = run_campaign(tmp_path, addresses, ("-c", script))
    entries = iterate_log_entries(campaign.log_path)
    events = [records.decode_record(entry.payload).event for entry in entries]
    releases = [event for event in events if isinstance(event, records.RoundReleased)]
    totals = np.concatenate([release.totals for release in releases]).astype(np.int64)
    assert len(totals) >= 30
    assert np.abs(totals).max() < 10 * SCALE


def test_totals_that_arrive_after_the_deadline_are_not_released(monkeypatch):
    monkeypatch.setattr(release_phase, "_MAX_INLINE_REMOVAL_COST", 0)
    monkeypatch.setattr(replica, "_MASK_REMOVAL_SECONDS", 60.0)
    cluster = build_cluster()
    late_round_ids = []
    handle_totals = RoundEngine.handle_totals

    def record_totals(engine, round_id, totals):
        late_round_ids.append(round_id)
        monkeypatch.setattr(replica, "_MASK_REMOVAL_SECONDS", 0.1)
        handle_totals(engine, round_id, totals)

    monkeypatch.setattr(RoundEngine, "handle_totals", record_totals)
    verdict = verify_campaign(cluster)
    # The injected delay exceeds the deadline, which violates P4 and must violate nothing else.
    assert all("P4" in failure for failure in verdict.failures), verdict.failures
    released_ids = [event.round_id for event in list_events(cluster, records.RoundReleased)]
    assert verdict.counts["abandoned"] > 0
    assert released_ids
    assert late_round_ids[0] not in released_ids
