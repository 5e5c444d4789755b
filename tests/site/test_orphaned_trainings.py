"""Processes that outlive their agent or their runner never meet the next training."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.site.backend_driver import BackendDriver
from tests.site.builders import create_policy, is_process_running
from tests.support.waiting import wait_until

# The first training of a study starts a worker that ignores SIGTERM, and writes without end.
SOURCE = """
import os, subprocess, time
from pathlib import Path

WORKER = 'trap "" TERM; echo $$ $1 >new; mv new pids; while sleep 0.01; do touch "$0"; done'

def train(checkpoint_directory, study_name, **_):
    if study_name and not Path("pids").exists():
        arguments = ["sh", "-c", WORKER, checkpoint_directory / "foreign", str(os.getppid())]
        subprocess.run(arguments, stderr=subprocess.DEVNULL, start_new_session={is_detached})
    time.sleep(0.2 * bool(study_name))
    return len(list(checkpoint_directory.iterdir()))
"""
TRAINER_FIELDS = {"function": "trainer:train", "stop_grace_seconds": 0.2}


async def run_agent(directory):
    driver = BackendDriver(create_policy(directory, **TRAINER_FIELDS), directory)
    await driver.backend.open(driver)
    await driver.train_trial()


@pytest.fixture
def read_pids(tmp_path, exit_stack):
    """Return the ids of the worker and of the runner, and kill both after the test."""

    def kill_process(pid):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cwd").readlink() == tmp_path:
                os.kill(pid, signal.SIGKILL)

    async def read():
        await wait_until((tmp_path / "pids").exists)
        pids = list(map(int, (tmp_path / "pids").read_text().split()))
        for pid in pids:
            exit_stack.callback(kill_process, pid)
        return pids

    return read


@pytest.mark.parametrize("is_detached", [False, True])
@pytest.mark.parametrize("runner_signal", [signal.SIGKILL, signal.SIGSTOP])
async def test_a_new_agent_stops_the_trainings_of_a_killed_one(
    open_backend, read_pids, tmp_path, runner_signal, is_detached
):
    (tmp_path / "trainer.py").write_text(SOURCE.format(is_detached=is_detached))
    command = [sys.executable, "-m", "tests.site.test_orphaned_trainings", tmp_path]
    with subprocess.Popen(command, cwd=Path(__file__).parents[2]) as agent:
        try:
            worker_pid, runner_pid = await read_pids()
            agent.send_signal(signal.SIGSTOP)
            os.kill(runner_pid, runner_signal)
        finally:
            agent.kill()
    (other_site := tmp_path / "other").mkdir()
    other_driver = BackendDriver(create_policy(other_site), other_site)
    await other_driver.backend.open(other_driver)
    await other_driver.backend.close()
    assert is_process_running(worker_pid)

    driver = await open_backend(**TRAINER_FIELDS)

    assert await driver.train_trial() == 0
    assert not is_process_running(worker_pid) and not is_process_running(runner_pid)


async def test_the_retry_after_a_killed_runner_meets_no_detached_worker(open_backend, read_pids):
    driver = await open_backend(SOURCE.format(is_detached=True), **TRAINER_FIELDS)
    driver.start_trial()
    worker_pid, runner_pid = await read_pids()
    trainer_pid = int(Path(f"/proc/{worker_pid}/stat").read_text().split()[3])
    for pid in (runner_pid, trainer_pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    await wait_until(lambda: driver.results)
    assert driver.results == {0: 0}
    assert not is_process_running(worker_pid)


if __name__ == "__main__":
    asyncio.run(run_agent(Path(sys.argv[1])))
