"""P3: every call of a trainer needs the lease, and a trial whose release the site has not seen."""

import dataclasses
import textwrap
import time
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune import clocks
from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.deployment.addresses import ReplicaAddress
from blindtune.protocol import messages
from blindtune.protocol.messages import NO_BYTES, NO_FLOATS, NO_IDS
from blindtune.site.runtime.service import create_agent_with_backend
from blindtune.site.training.runner import child
from tests.site.builders import REPLICA_HOST, create_policy, read_trainer_events
from tests.site.mock_leader import MockLeader
from tests.site.network_mocks import LOOPBACK
from tests.support.waiting import wait_until

TRAINER = """
    import pathlib, time
    while pathlib.Path("slow-import").exists():
        pathlib.Path("importing").touch()
        time.sleep(0.01)
    def train(study_name, trial_number, **_):
        if study_name:
            is_first_call = not pathlib.Path("calls").exists()
            with open("calls", "a") as file:
                print(trial_number, file=file)
            while not pathlib.Path("proceed").exists():
                time.sleep(0.01)
            if is_first_call:
                raise ValueError
        return 0.5
"""


@pytest.fixture
def leader(replica, site_kit):
    return MockLeader(replica, site_kit.roster)


@pytest.fixture
async def agent(site_kit, replica, leader, tmp_path, start_task):
    """An agent whose first call of the trainer fails once the file `proceed` exists."""
    (tmp_path / "trainer.py").write_text(textwrap.dedent(TRAINER))
    address = ReplicaAddress("replica", LOOPBACK, replica.port, 2, 3, 4, 5)
    kit = dataclasses.replace(site_kit, replicas=(address,))
    policy = create_policy(tmp_path, function="trainer:train")
    agent, _ = create_agent_with_backend(kit, policy, tmp_path, tmp_path / "data")
    (connection,) = agent.connections
    connection.endpoint = dataclasses.replace(connection.endpoint, server_name=REPLICA_HOST)
    start_task(agent.run())
    leader.add_trial()
    await leader.synchronize()
    await wait_until(lambda: read_trial_numbers(tmp_path))
    return agent


def read_trial_numbers(directory):
    path = directory / "calls"
    return list(map(int, path.read_text().split())) if path.exists() else []


async def send_update(leader, agent, **fields):
    leader.log_index += 1
    position = messages.LogPosition(leader.log_index, GENESIS_HASH, leader.roster.version)
    update = messages.Update(
        position, leader.trial_limit, [], NO_IDS, NO_BYTES, NO_IDS, NO_IDS, NO_FLOATS, []
    )
    await leader.replica.sockets[-1].send_bytes(messages.encode_message(replace(update, **fields)))
    await wait_until(lambda: agent.ledger.state.position == position)


async def fail_first_call(agent, directory):
    (directory / "proceed").touch()
    await wait_until(lambda: not agent.backend.get_counts()["running"])


@pytest.mark.parametrize(("module", "clock_name"), [(clocks, "read_boot_time"), (time, "time")])
async def test_a_retry_awaits_a_new_lease_after_a_suspension(
    agent, leader, tmp_path, monkeypatch, module, clock_name
):
    read_clock = getattr(module, clock_name)
    monkeypatch.setattr(module, clock_name, lambda: read_clock() + 40)
    await fail_first_call(agent, tmp_path)
    assert read_trial_numbers(tmp_path) == [0]
    await leader.replica.sockets[0].close()
    await leader.synchronize()
    await wait_until(leader.get_reported_ids)
    assert read_trial_numbers(tmp_path) == [0, 0]


async def test_a_lease_must_outlast_the_import_of_the_trainer(agent, tmp_path, monkeypatch):
    (tmp_path / "slow-import").touch()
    (tmp_path / "proceed").touch()
    await wait_until((tmp_path / "importing").exists)
    read_boot_time = clocks.read_boot_time
    monkeypatch.setattr(clocks, "read_boot_time", lambda: read_boot_time() + 40)
    (tmp_path / "slow-import").unlink()
    await wait_until(lambda: not agent.backend.get_counts()["running"])
    assert read_trial_numbers(tmp_path) == [0]
    assert agent.backend.get_counts()["queued"] == 1


async def test_an_import_that_ends_during_a_failover_is_not_discarded(agent, leader, tmp_path):
    (tmp_path / "slow-import").touch()
    (tmp_path / "proceed").touch()
    await wait_until((tmp_path / "importing").exists)
    await leader.replica.sockets[0].close()
    await wait_until(lambda: not agent.core.is_synchronized)
    (tmp_path / "slow-import").unlink()
    await wait_until(lambda: not agent.backend.get_counts()["running"])
    assert read_trial_numbers(tmp_path) == [0, 0]
    await leader.synchronize()
    await wait_until(leader.get_reported_ids)
    assert read_trial_numbers(tmp_path) == [0, 0]


async def test_a_released_trial_is_not_retried(agent, leader, tmp_path):
    await send_update(leader, agent, waiting_ids=agent.ledger.state.trials.evaluation_ids)
    await fail_first_call(agent, tmp_path)
    assert read_trial_numbers(tmp_path) == [0]


async def test_an_unconfirmed_winner_is_trained_under_its_own_number(agent, leader, tmp_path):
    await leader.prune_evaluation(int(agent.ledger.state.trials.evaluation_ids[0]))
    await wait_until(lambda: not agent.backend.get_counts()["running"])
    end = messages.StudyEnd(0, 0, np.zeros(1), is_winner_confirmed=False)
    await send_update(leader, agent, study_ends=[end])
    await wait_until(lambda: len(read_trial_numbers(tmp_path)) == 2)
    assert read_trial_numbers(tmp_path) == [0, 5_000_000]


async def test_a_late_permission_starts_no_training(open_backend, tmp_path, monkeypatch):
    """The lease expires while the disk delays the permission."""
    driver, stalls, unlink = await open_backend(), [], Path.unlink
    call_count = len(read_trainer_events(tmp_path))

    def unlink_after_stall(path, **options):
        if path.name == "start":
            stalls.append(time.sleep(child.PERMISSION_SECONDS))
        unlink(path, **options)

    monkeypatch.setattr(Path, "unlink", unlink_after_stall)
    driver.backend._may_start = lambda evaluation: not stalls
    evaluation_id = driver.start_trial()
    await wait_until(lambda: stalls and not driver.backend.get_counts()["running"])
    assert len(read_trainer_events(tmp_path)) == call_count and not driver.results

    monkeypatch.setattr(Path, "unlink", unlink)
    stalls.clear()
    driver.backend.review_queue()
    await wait_until(lambda: evaluation_id in driver.results)
