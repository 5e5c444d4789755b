"""Workers and steps that hang while the replica's event loop runs."""

import asyncio
import contextlib
import gc
import multiprocessing
import os
import signal
from concurrent.futures.process import BrokenProcessPool
from multiprocessing.queues import SimpleQueue

import pytest

from blindtune.coordinator.runtime import worker_process
from blindtune.deployment.changes import change_membership
from blindtune.deployment.kits import load_replica_kit
from blindtune.protocol.handshake import create_roster_header
from tests.coordinator.replicas import RunningReplicas, wait_until_closed
from tests.support.waiting import wait_until


@pytest.mark.parametrize(
    ("timeout_name", "function", "argument"),
    [
        ("_IDLE_TIMEOUT_SECONDS", signal.raise_signal, signal.SIGSTOP),
        ("_CALL_TIMEOUT_SECONDS", sum, range(10**15)),
    ],
)
async def test_a_hung_worker_process_is_replaced(monkeypatch, timeout_name, function, argument):
    with contextlib.closing(worker_process.WorkerProcess(gc.freeze)) as worker:
        async with asyncio.timeout(60):
            assert await worker.call_function(abs, -1, "a test") == 1
            with monkeypatch.context() as patch:
                patch.setattr(worker_process, timeout_name, 1.0)
                errors = await asyncio.gather(
                    worker.call_function(function, argument, "a test"),
                    worker.call_function(len, bytes(2**22), "a call that fills the pipe"),
                    return_exceptions=True,
                )
            assert list(map(type, errors)) == [BrokenProcessPool] * 2
            assert await worker.call_function(abs, -2, "a test") == 2


async def test_closing_a_worker_during_an_idle_step_logs_no_error(caplog):
    with contextlib.closing(worker_process.WorkerProcess(gc.enable, signal.pause)) as worker:
        await worker.call_function(abs, -1, "a test")
        await wait_until(lambda: all(item.future.running() for item in list_work_items(worker)))
    await wait_until(lambda: not worker._pending_count)
    assert caplog.records == []


def list_work_items(worker):
    return list(worker._executor._pending_work_items.values())


def exit_during_result(result_size):
    """Write the length prefix of a result, but not its content."""
    (queue,) = (item for item in gc.get_objects() if type(item) is SimpleQueue)
    os.write(queue._writer.fileno(), result_size.to_bytes(4))
    os._exit(1)


async def test_a_worker_that_dies_during_its_result_is_replaced():
    with contextlib.closing(worker_process.WorkerProcess(gc.enable)) as worker:
        # Closing the write end keeps `close` from blocking if the test fails.
        with contextlib.closing(worker._executor._result_queue._writer):
            async with asyncio.timeout(60):
                with pytest.raises(BrokenProcessPool):
                    await worker.call_function(exit_during_result, 2**20, "a test")
        assert await worker.call_function(abs, -2, "a test") == 2


async def test_a_frozen_gateway_worker_is_reported_and_replaced(tmp_path):
    async with RunningReplicas(tmp_path) as running:
        other_children = set(multiprocessing.active_children())
        replica = await running.start_replica(gateway_process_count=1)
        replica._start_workers = lambda: None
        connection = await running.join(0)
        (process,) = set(multiprocessing.active_children()) - other_children
        os.kill(process.pid, signal.SIGSTOP)

        await wait_until(lambda: "site gateway" in (replica.describe_problem() or ""))
        assert not replica.gateway.get_responsive_mask().any()
        await wait_until_closed(connection)
        assert not replica.gateway.get_connected_mask().any()
        await running.join(0)
        assert replica.describe_problem() is None


@pytest.mark.parametrize("has_new_kit", [False, True])
async def test_a_killed_gateway_worker_is_replaced_with_the_running_roster(tmp_path, has_new_kit):
    async with RunningReplicas(tmp_path) as running:
        other_children = set(multiprocessing.active_children())
        replica = await running.start_replica(gateway_process_count=1)
        replica._start_workers = lambda: None
        connection = await running.join(0)
        if has_new_kit:
            change_membership(tmp_path / "consortium")
            assert (
                load_replica_kit(replica.kit.directory).roster.digest != replica.kit.roster.digest
            )
        (process,) = set(multiprocessing.active_children()) - other_children
        os.kill(process.pid, signal.SIGKILL)

        await wait_until_closed(connection)
        headers = create_roster_header(replica.kit.roster.digest)
        await running.receive_message(await running.connect_site(1, headers=headers))
        assert replica.gateway.get_responsive_mask().tolist() == [False, True, False, False]


async def test_a_gateway_worker_gets_no_roster_through_its_start_pipe(tmp_path, monkeypatch):
    """A write above the pipe's capacity would block the replica if the worker died before it."""
    sizes, dump = [], multiprocessing.reduction.dump

    def record_size(value, file):
        dump(value, file)
        sizes.append(file.tell())

    monkeypatch.setattr(multiprocessing.reduction, "dump", record_size)
    async with RunningReplicas(tmp_path) as running:
        replica = await running.start_replica(gateway_process_count=1)
        replica._start_workers = lambda: None
        object.__setattr__(replica.kit, "padding", bytes(2**17))
        await running.join(0)
    assert 0 < max(sizes) < 2**16


async def test_a_term_without_steps_ends(tmp_path, monkeypatch):
    monkeypatch.setattr("blindtune.coordinator.runtime.replica.STEP_TIMEOUT_SECONDS", 2.0)
    async with RunningReplicas(tmp_path) as running:
        replica = await running.start_replica()
        await running.wait_for_leader()
        async with replica._state_lock:
            await wait_until(lambda: not replica.is_leader)
        await running.wait_for_leader()


async def test_a_leader_resigns_before_it_waits_for_its_snapshot(tmp_path):
    async with RunningReplicas(tmp_path) as running:
        replica, is_written = await running.start_replica(), asyncio.Event()
        running.callback(is_written.set)
        await running.wait_for_leader()
        replica._loader._writer = asyncio.create_task(is_written.wait())
        running.tasks[0].cancel()
        await wait_until(lambda: replica.get_leader_name() is None)
        assert not running.tasks[0].done()
