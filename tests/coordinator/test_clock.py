"""A replica whose wall clock is 30 days ahead."""

import time
from types import SimpleNamespace

import pytest

from blindtune.coordinator.leader.clock import find_agreed_time
from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.coordinator.runtime import leader_clock
from blindtune.protocol.handshake import create_clock_header
from blindtune.protocol.records import decode_record
from blindtune.schema.study import StudyState
from tests.coordinator.replicas import RunningReplicas
from tests.deterministic.scenario import build_study_spec
from tests.support.waiting import wait_until

DAY = 86_400.0


@pytest.mark.parametrize(
    ("local_time", "remote_times", "expected"),
    [
        (DAY, [], None),
        (DAY, [0.0], None),
        (DAY, [0.0, 1.0], 1.0),
        (0.0, [DAY, DAY + 1], DAY),
        (5.0, [0.0], 5.0),
        (5.0, [0.0, DAY], 5.0),
        (9 * DAY, [0.0, DAY, 2 * DAY], DAY),
    ],
)
def test_most_clocks_outvote_one(local_time, remote_times, expected):
    assert find_agreed_time(local_time, remote_times, minimum_cohort_size=3) == expected


async def start_leader(running, monkeypatch, clock_error):
    clocks = SimpleNamespace(time=lambda: time.time() + clock_error, monotonic=time.monotonic)
    monkeypatch.setattr(leader_clock, "time", clocks)
    replica = await running.start_replica()
    await running.wait_for_leader()
    return replica


async def connect_sites(running):
    connections = [
        await running.connect_site(index, headers=create_clock_header(time.time()))
        for index in (0, 1)
    ]
    for connection in connections:
        await running.receive_message(connection)
    return connections


async def test_a_start_with_a_wrong_clock_moves_no_time_and_ends_no_study(tmp_path, monkeypatch):
    async with RunningReplicas(tmp_path) as running:
        replica = await start_leader(running, monkeypatch, 0)
        await replica.execute_command(CreateStudy(build_study_spec("limited", max_seconds=DAY)))
        await running.stop_replica()

        replica = await start_leader(running, monkeypatch, 30 * DAY)
        connections = await connect_sites(running)
        await replica.execute_command(CreateStudy(build_study_spec("later")))

        assert not any(connection.closed for connection in connections)
        entries = await replica.store.read_entries(0)
        assert max(decode_record(entry.payload).time for entry in entries) < time.time() + 60
        async with replica.read_state() as state:
            assert state.studies[0].progress.state == StudyState.RUNNING


async def test_a_log_time_in_the_future_is_corrected(tmp_path, monkeypatch):
    async with RunningReplicas(tmp_path) as running:
        replica = await start_leader(running, monkeypatch, 30 * DAY)
        await replica.execute_command(CreateStudy(build_study_spec("early")))
        await running.stop_replica()

        replica = await start_leader(running, monkeypatch, 0)
        connection = await running.connect_site(0, headers=create_clock_header(time.time()))
        terms = [(await running.receive_message(connection)).term for _ in range(2)]
        await wait_until(lambda: replica.is_leader)
        await replica.execute_command(CreateStudy(build_study_spec("later")))

        assert terms[1] > terms[0]
        async with replica.read_state() as state:
            for study in state.studies:
                assert study.progress.created_time == pytest.approx(time.time(), abs=120)
