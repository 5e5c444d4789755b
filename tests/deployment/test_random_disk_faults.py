"""Real replicas return on old and empty disks, in random orders, while commands arrive.

`DISK_FAULT_SEEDS` and `DISK_FAULT_CYCLES` select a longer run.
"""

import itertools
import logging
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindtune.client import Client
from blindtune.schema.api import UnavailableError
from blindtune.schema.study import StudyState
from blindtune.store.restart_marker import get_marker_path
from tests.deployment.live_consortium import STUDY, LiveConsortium

SEEDS = list(map(int, os.environ.get("DISK_FAULT_SEEDS", "0").split()))
CYCLE_COUNT = int(os.environ.get("DISK_FAULT_CYCLES", "1"))
SITE_NAMES = "abc"
# A majority that starts without the others would serve within this time.
LATE_START_SECONDS = 6


class CommandStream(threading.Thread):
    """Creates and cancels studies. `states` has the last acknowledged command of each."""

    def __init__(self):
        super().__init__()
        self.states, self.error, self._is_stopped = {}, None, threading.Event()
        self.start()

    def run(self):
        try:
            with Client("out/kits/users/researcher", timeout_seconds=3) as client:
                for name in map("command-{}".format, itertools.count()):
                    if self._is_stopped.wait(0.2):
                        return
                    with suppress(UnavailableError):
                        client.create_study(replace(STUDY, name=name, trial_count=1000))
                        self.states[name] = None
                        client.cancel_study(name)
                        self.states[name] = StudyState.CANCELLED
        except Exception as error:
            self.error = error

    def close(self):
        self._is_stopped.set()
        self.join()


def kill_replicas(live, names):
    for name in names:
        live.processes[name].kill()
    live.stop_members(*names)


def copy_disk(live, name):
    """A file of the etcd member, which keeps running, can vanish during the copy."""
    live.processes[name].send_signal(signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", f"{name}/data", f"{name}/copy"], check=False)
    live.processes[name].send_signal(signal.SIGCONT)


def wait_for_commands(live, commands):
    expected_count = len(commands.states) + 2
    live.wait_until(lambda: commands.error or len(commands.states) >= expected_count)
    assert commands.error is None


def are_replicas_ready(live):
    return all(item.status and not item.status.problem for item in live.client.check_replicas())


def run_fault_cycle(live, commands, names, rng, is_worst_case):
    """Return the releases and decisions that were read before a minority of disks was lost.

    In the worst case, a majority of old and lagging disks starts long before the complete one.
    """
    names, minority_size = rng.sample(names, len(names)), len(names) // 2
    lagging, damaged, intact = names[:minority_size], names[minority_size:-1], names[-1]
    kill_replicas(live, lagging)
    wait_for_commands(live, commands)
    old_names = [name for name in damaged if is_worst_case or rng.random() < 0.6]
    for name in old_names:
        copy_disk(live, name)
    wait_for_commands(live, commands)
    live.wait_for_releases()
    releases = live.list_releases()

    kill_replicas(live, [*damaged, intact])
    for name in damaged:
        shutil.rmtree(f"{name}/data")
    for name in old_names:
        Path(f"{name}/copy").rename(f"{name}/data")
    for name in names:
        if rng.random() < 0.5:  # Its host reboots.
            get_marker_path(Path(f"{name}/data")).unlink()
    order = rng.sample(names, len(names))
    delays = {name: rng.choice([0, 0, 1, LATE_START_SECONDS]) * rng.random() for name in names}
    if is_worst_case:
        order.sort(key=intact.__eq__)
        delays = dict.fromkeys(names, 0) | {intact: LATE_START_SECONDS}
    logging.warning("lagging %s, lost %s, old %s, order %s", lagging, damaged, old_names, order)
    for name in order:
        time.sleep(delays[name])
        live.start_member(name)
    return releases


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("replica_count", [3, 5])
def test_old_and_empty_disks_lose_no_command_decision_or_release(run_cli, replica_count, seed):
    rng, names = random.Random(seed), [f"replica-{index + 1}" for index in range(replica_count)]
    with closing(LiveConsortium(run_cli)) as live:
        live.start_consortium(SITE_NAMES, replica_count)
        with closing(CommandStream()) as commands:
            for index in range(CYCLE_COUNT):
                live.wait_until(lambda: are_replicas_ready(live))
                releases = run_fault_cycle(live, commands, names, rng, is_worst_case=index % 3 == 0)
                wait_for_commands(live, commands)
                expected = dict(commands.states)
                states = {study.name: study.state for study in live.client.list_studies()}
                assert expected.keys() <= states.keys()
                assert all(state in (None, states[name]) for name, state in expected.items())
                live.wait_for_releases()
                assert releases <= live.list_releases()
        live.wait_until(lambda: are_replicas_ready(live))
        assert [live.read_site_status(name).alarms for name in SITE_NAMES] == [[]] * 3
        live.client.cancel_study(STUDY.name)
        live.audit_sites(*SITE_NAMES)
