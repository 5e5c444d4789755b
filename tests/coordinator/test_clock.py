"""Replicas and sites whose wall clocks are wrong."""

import asyncio
import time
from types import SimpleNamespace

import numpy as np
import pytest
from aiohttp import WSMsgType

from blindtune.coordinator.api import views
from blindtune.coordinator.leader.clock import find_agreed_time, find_provisional_time
from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.coordinator.runtime import leader_clock
from blindtune.coordinator.runtime.gateway.hub import SiteGateway
from blindtune.protocol import records
from blindtune.protocol.handshake import create_clock_header, create_pong_payload
from blindtune.protocol.records import decode_record
from blindtune.schema.study import StudyState
from blindtune.store.sqlite_store import SqliteLogStore
from tests.coordinator.replicas import RunningReplicas
from tests.deterministic.scenario import build_study_spec
from tests.support.waiting import wait_until

DAY = 86_400.0
SMALL_CLOCK_ERROR_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/log/shared-wrong-clock.md"
)


@pytest.mark.parametrize(
    ("local_time", "remote_times", "expected"),
    [
        (DAY, [], None),
        (DAY, [0.0], None),
        (DAY, [0.0, 1.0], None),
        (DAY, [0.0, 1.0, 2.0], 1.0),
        (0.0, [DAY, DAY + 1, DAY + 2], DAY),
        (5.0, [0.0], None),
        (5.0, [0.0, DAY], None),
        (5.0, [0.0, 1.0, DAY, DAY], 5.0),
        (9 * DAY, [0.0, DAY, 2 * DAY], None),
    ],
)
def test_only_most_of_all_clocks_confirm_a_time(local_time, remote_times, expected):
    assert find_agreed_time(local_time, remote_times, machine_count=5) == expected


@pytest.mark.parametrize(
    ("local_time", "remote_times", "expected"),
    [
        (DAY, [0.0], None),
        (DAY, [0.0, 1.0], 1.0),
        (0.0, [DAY, DAY + 1], DAY),
        (5.0, [0.0], 5.0),
        (5.0, [0.0, DAY], 5.0),
    ],
)
def test_most_clocks_outvote_one(local_time, remote_times, expected):
    assert find_agreed_time(local_time, remote_times, machine_count=3) == expected


def test_clocks_that_all_disagree_give_their_median():
    assert find_provisional_time(9 * DAY, [0.0, DAY, 2 * DAY]) == DAY


def test_the_first_sites_that_connect_do_not_outvote_a_replica():
    assert find_agreed_time(0.0, [DAY] * 6, machine_count=13) is None
    assert find_provisional_time(0.0, [DAY] * 6) == 0.0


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


async def get_running_seconds(replica):
    await replica.execute_command(CreateStudy(build_study_spec(f"probe-{time.monotonic()}")))
    async with replica.read_state() as state:
        return state.studies[0].progress.get_running_seconds(state.time)


@pytest.mark.parametrize(
    ("first_error", "second_error"), [(0, 3000), (0, 30 * DAY), (-30 * DAY, 0), (DAY, -DAY)]
)
async def test_a_wrong_clock_without_sites_adds_no_running_time(
    tmp_path, monkeypatch, first_error, second_error
):
    async with RunningReplicas(tmp_path) as running:
        replica = await start_leader(running, monkeypatch, first_error)
        await replica.execute_command(CreateStudy(build_study_spec(max_seconds=1800)))
        await running.stop_replica()

        replica = await start_leader(running, monkeypatch, second_error)
        assert 0 <= await get_running_seconds(replica) < 600
        headers = create_clock_header(time.time())
        connections = [await running.connect_site(index, headers=headers) for index in (0, 1, 2)]
        await wait_until(lambda: replica.is_leader and replica._loader.state.is_time_confirmed)
        assert 0 <= await get_running_seconds(replica) < 600
        assert not any(connection.closed for connection in connections)


async def test_an_outage_counts_as_running_time_once_most_clocks_confirm_it(tmp_path, monkeypatch):
    async with RunningReplicas(tmp_path) as running:
        replica = await start_leader(running, monkeypatch, -DAY)
        headers = create_clock_header(time.time() - DAY)
        connections = [await running.connect_site(index, headers=headers) for index in (0, 1)]
        await wait_until(lambda: replica._loader.state.is_time_confirmed)
        await replica.execute_command(CreateStudy(build_study_spec()))
        await running.stop_replica()

        replica = await start_leader(running, monkeypatch, 0)
        assert await get_running_seconds(replica) < 600
        connections += await connect_sites(running)
        assert await get_running_seconds(replica) == pytest.approx(DAY, abs=600)


async def test_the_log_time_includes_a_suspension_of_the_machine(tmp_path, monkeypatch):
    async with RunningReplicas(tmp_path) as running:
        replica = await start_leader(running, monkeypatch, 0)
        connections = await connect_sites(running)
        read_clock = time.clock_gettime
        monkeypatch.setattr(time, "clock_gettime", lambda clock: read_clock(clock) + DAY)
        monkeypatch.setattr(leader_clock.time, "time", lambda: time.time() + DAY)
        await replica.execute_command(CreateStudy(build_study_spec()))
        async with replica.read_state() as state:
            assert state.time == pytest.approx(time.time() + DAY, abs=600)
        assert replica.gateway.list_site_times() == pytest.approx([state.time] * 2, abs=600)
        assert not any(connection.closed for connection in connections)


async def answer_clock_pings(connection, get_error):
    async for frame in connection:
        if frame.type == WSMsgType.PING:
            await connection.pong(create_pong_payload(frame.data, time.time() + get_error()))


@pytest.mark.parametrize(
    ("step_seconds", "site_seconds", "expected_seconds"),
    [(45, 45, 45), (45, None, 45), (DAY, DAY, DAY), (DAY, None, DAY), (45, 0, 0), (DAY, 0, 0)],
)
async def test_only_a_pause_of_the_machine_moves_the_log_time_with_the_wall_clock(
    tmp_path, monkeypatch, step_seconds, site_seconds, expected_seconds
):
    """The sites' clocks step by `site_seconds`. With None, they have closed their connections."""
    async with RunningReplicas(tmp_path) as running:
        replica, site_error = await start_leader(running, monkeypatch, 0), 0
        headers = create_clock_header(time.time())
        connections = [
            await running.connect_site(index, headers=headers, autoping=False) for index in range(3)
        ]
        for connection in connections:
            task = asyncio.create_task(answer_clock_pings(connection, lambda: site_error))
            running.callback(task.cancel)
        await wait_until(lambda: replica._loader.state.is_time_confirmed)
        if site_seconds is None:
            await asyncio.gather(*(connection.close() for connection in connections))
            await wait_until(lambda: not replica.gateway.list_site_times())

        site_error = site_seconds
        monkeypatch.setattr(leader_clock.time, "time", lambda: time.time() + step_seconds)
        await replica.execute_command(CreateStudy(build_study_spec()))
        async with replica.read_state() as state:
            created_time = state.studies[0].progress.created_time
        assert created_time == pytest.approx(time.time() + expected_seconds, abs=15)

        if expected_seconds:
            await running.stop_replica()
            replica = await start_leader(running, monkeypatch, step_seconds)
            headers = create_clock_header(time.time() + step_seconds)
            connections += [await running.connect_site(index, headers=headers) for index in (0, 1)]
            await wait_until(lambda: len(replica.gateway.list_site_times()) == 2)
            assert await get_running_seconds(replica) < 30


async def start_deadline(replica):
    """Return the state, with a confirmed time and an evaluation that has over 40 s left."""
    await replica.execute_command(CreateStudy(build_study_spec(deadline_base_seconds=40.0)))
    state, now = replica._loader.state, replica._clock.get_time()
    trial = records.TrialsStarted(state.evaluations.trial_limit, np.zeros(1, int), np.ones(2))
    replica._core.log_events([trial], now)
    replica._core.log_events([records.DeadlinesStarted(state.evaluations.evaluation_ids)], now)
    state.is_time_confirmed = replica._clock._clock.is_confirmed = True
    return state


@pytest.mark.parametrize(
    ("replica_seconds", "site_seconds"),
    [
        (7200, 0),
        (-7200, 0),
        (7200, 7200),
        (55, 55),
        pytest.param(55, 0, marks=SMALL_CLOCK_ERROR_XFAIL),
        pytest.param(0, 55, marks=SMALL_CLOCK_ERROR_XFAIL),
    ],
)
async def test_a_deadline_expires_in_a_restart_only_if_the_sites_clocks_show_it(
    tmp_path, monkeypatch, replica_seconds, site_seconds
):
    """Three replicas share a clock, and elect a leader before their 8 sites reconnect."""
    async with RunningReplicas(tmp_path) as running:
        state = await start_deadline(await start_leader(running, monkeypatch, 0))
    replica_time, site_time = state.time + replica_seconds, state.time + site_seconds
    monkeypatch.setattr(leader_clock.time, "time", lambda: replica_time)
    monkeypatch.setattr(leader_clock, "read_boot_time", lambda: 0.0)
    site_times = []
    clock = leader_clock.LeaderClock(site_times.copy, 11, lambda: [replica_time] * 2)
    _, event = clock.start_term(state)
    for site_count in range(9):
        if event:
            state.apply_payload(records.encode_record(clock.get_time(), event))
        if site_count:
            is_expired = clock.get_time() > state.evaluations.deadline_time[0]
            assert is_expired == bool(site_seconds)
        site_times.append(site_time)
        event = clock.adjust_time(state, has_commands=False)
    assert state.is_time_confirmed


@pytest.fixture
def clock_readings(monkeypatch):
    """The wall clocks of a leader and of its connected sites. Its boot clock is constant."""
    readings = SimpleNamespace(local_time=DAY, site_times=[])
    monkeypatch.setattr(leader_clock, "time", SimpleNamespace(time=lambda: readings.local_time))
    monkeypatch.setattr(leader_clock, "read_boot_time", lambda: 0.0)
    return readings


def start_term_after_outage(readings, outage_seconds):
    clock = leader_clock.LeaderClock(readings.site_times.copy, machine_count=13)
    state = SimpleNamespace(time=DAY - outage_seconds, log_index=1, is_time_confirmed=True)
    clock.start_term(state)
    return clock, state


@pytest.mark.parametrize("outage_seconds", [0, 45, 100])
@pytest.mark.parametrize("first_site_error", [0, -120])
def test_a_slow_first_site_hides_no_outage(clock_readings, outage_seconds, first_site_error):
    """Too few sites return to confirm a time. A later step of the local clock is still ignored."""
    clock_readings.site_times.append(DAY + first_site_error)
    clock, state = start_term_after_outage(clock_readings, outage_seconds)
    clock.adjust_time(state, has_commands=False)
    assert clock.get_time() == (state.time if first_site_error else DAY)

    clock_readings.site_times += [DAY] * 4
    for step_seconds in (0, 30):
        clock_readings.local_time += step_seconds
        clock.adjust_time(state, has_commands=False)
        assert clock.get_time() == DAY


def test_a_constant_error_of_the_replica_clock_hides_no_outage(clock_readings):
    clock, state = start_term_after_outage(clock_readings, 55)
    clock_readings.site_times += [DAY - 55] * 12
    clock.adjust_time(state, has_commands=False)
    assert clock.get_time() == state.time + 55


async def test_progress_follows_the_log_time_instead_of_the_wall_clock(tmp_path, monkeypatch):
    async with RunningReplicas(tmp_path) as running:
        replica = await start_leader(running, monkeypatch, -DAY)
        await replica.execute_command(CreateStudy(build_study_spec(max_seconds=DAY)))
        async with replica.read_state() as state:
            assert views.build_study(replica, state, state.studies[0]).progress < 0.01


@pytest.mark.parametrize(
    "was_open_in_pause",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="equal local clocks: journal/bugs/log/suspended-leader-clock.md",
            ),
        ),
    ],
)
async def test_a_pause_counts_only_for_what_was_open_in_it(
    tmp_path, monkeypatch, was_open_in_pause
):
    """The wall clock steps by 45 s after a pause, which can have preceded the study."""
    async with RunningReplicas(tmp_path) as running:
        replica = await start_leader(running, monkeypatch, 0)
        state = await start_deadline(replica)

        monkeypatch.setattr(leader_clock.time, "time", lambda: time.time() + 45)
        running_seconds = await get_running_seconds(replica)
        assert (running_seconds > 45, not len(state.evaluations)) == (was_open_in_pause,) * 2


@pytest.mark.parametrize("error", [30, -30])
async def test_a_new_leader_takes_the_replica_clock_that_most_machines_support(
    tmp_path, monkeypatch, error
):
    monkeypatch.setattr(SqliteLogStore, "list_peer_times", lambda _: [time.time()])
    monkeypatch.setattr(SiteGateway, "list_site_times", lambda _: [time.time() - 2] * 4)
    async with RunningReplicas(tmp_path) as running:
        replica = await start_leader(running, monkeypatch, error)
        await replica.execute_command(CreateStudy(build_study_spec()))
        assert replica._clock.get_time() == pytest.approx(time.time(), abs=15)


async def test_a_site_that_reconnects_before_the_wall_clock_steps_confirms_the_pause(tmp_path):
    async with RunningReplicas(tmp_path) as running:
        gateway = (await running.start_replica()).gateway
        await running.wait_for_leader()
        for site_error in (0, 1000):
            headers = create_clock_header(time.time() + site_error)
            connection = await running.connect_site(0, headers=headers, autoping=False)
            await connection.receive()
        running.callback(asyncio.create_task(answer_clock_pings(connection, lambda: 1000)).cancel)
        assert await gateway.measure_clock_steps(1.5) == pytest.approx([1000], abs=100)


@pytest.mark.parametrize("remote_count", [0, 1, 3])
def test_a_term_does_not_start_at_a_local_time_that_no_other_clock_supports(remote_count):
    true_time = time.time() - 1800
    clock = leader_clock.LeaderClock(lambda: [true_time] * remote_count, machine_count=7)
    state = SimpleNamespace(time=true_time, log_index=1, is_time_confirmed=True)
    assert clock.start_term(state)[0] == true_time


async def test_a_follower_reports_the_time_of_most_machines(tmp_path, monkeypatch):
    monkeypatch.setattr(SqliteLogStore, "acquire_leadership", lambda _: asyncio.Event().wait())
    monkeypatch.setattr(SiteGateway, "list_site_times", lambda _: [time.time() - DAY] * 4)
    async with RunningReplicas(tmp_path) as running:
        replica = await running.start_replica()
        await running.connect_site(0)
        assert replica.get_time() == pytest.approx(time.time() - DAY, abs=60)
