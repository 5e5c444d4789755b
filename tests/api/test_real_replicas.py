"""The client against three coordinator processes with etcd."""

import dataclasses
import os
import signal
import subprocess
import sys

import pytest

from blindtune.client import Client
from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.deployment.kits import load_user_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.simulation.cluster.replicas import reserve_addresses
from blindtune.store.log_file import LogFile, find_chain_break
from tests.api.campaign import build_spec


@pytest.fixture
def deployment(tmp_path):
    with reserve_addresses(3) as addresses:
        consortium = provision_consortium(tmp_path / "consortium", list("abcd"), addresses)
        processes = {}
        try:
            for name, kit_directory in consortium.replica_kit_directories.items():
                command = [sys.executable, "-m", "blindtune", "coordinator", kit_directory]
                options = ["--data-directory", tmp_path / name, "--proposal-workers", "1"]
                processes[name] = subprocess.Popen(command + options, start_new_session=True)
            yield load_user_kit(consortium.user_kit_directories["researcher"]), processes
        finally:
            for process in processes.values():
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()


def test_changes_survive_the_leader_and_are_read_from_every_replica(deployment, tmp_path):
    kit, processes = deployment
    with Client(kit, timeout_seconds=120) as client:
        client.create_study(build_spec("before"))
        leader_name = client.get_status().replica_name

        os.killpg(processes[leader_name].pid, signal.SIGKILL)

        client.create_study(build_spec("after"))
        client.pause_study("before")
        assert client.get_status().replica_name != leader_name
        entry_count = client.download_log(tmp_path / "log.sqlite")
    for replica in kit.replicas:
        if replica.name != leader_name:
            with Client(
                dataclasses.replace(kit, replicas=(replica,)), timeout_seconds=120
            ) as reader:
                states = [(study.name, study.state) for study in reader.list_studies()]
            assert states == [("before", "paused"), ("after", "running")]
    log_file = LogFile(tmp_path / "log.sqlite", is_writable=False)
    entries = log_file.read_page(0)
    log_file.close()
    assert len(entries) == entry_count >= 4
    assert find_chain_break(GENESIS_HASH, entries) is None
