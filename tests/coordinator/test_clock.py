"""The rule for the time between terms, and real replicas whose wall clocks are wrong."""

import math
import time
from types import SimpleNamespace

import pytest

from blindtune.clocks import read_clocks
from blindtune.coordinator.api import views
from blindtune.coordinator.leader import core as leader_core
from blindtune.coordinator.leader.clock import compute_log_time
from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.coordinator.runtime import replica as replica_module
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import records
from blindtune.protocol.deadlines import LEASE_SECONDS
from blindtune.protocol.log_time import LogTimeBound
from tests.coordinator.replicas import RunningReplicas
from tests.deterministic.scenario import build_study_spec
from tests.support.stepped_campaign import SteppedCampaign

DAY = 86_400.0


@pytest.mark.parametrize(
    ("wall_estimate", "site_times", "expected"),
    [
        pytest.param(DAY, [DAY] * 4, None, id="fewer than K sites"),
        pytest.param(155, [100] * 5, 100.05, id="the wall clock has stepped forward"),
        pytest.param(100, [155] * 5, 156, id="the wall clock has stepped back"),
        pytest.param(155.5, [155] * 5, 155.5, id="the wall clock adds only the latency"),
        pytest.param(155.5, [40] * 4 + [155], 155.5, id="it agrees with the only current site"),
        pytest.param(0, [90] * 5, 100.05, id="the time never decreases"),
        pytest.param(0, [DAY] * 3 + [155] * 3, 156, id="half of the sites are too few"),
        pytest.param(0, [90] * 2 + [155] * 3, 156, id="slow sites hide no outage"),
        pytest.param(0, [DAY] * 2 + [155, None, None], 156, id="the colluders are too few"),
        pytest.param(155, [DAY] * 2 + [None] * 3, 155, id="only the colluders have bounds"),
        pytest.param(155, [None] * 5, 155, id="all sites have restarted"),
        pytest.param(0, [None] * 5, 100.05, id="and the wall clock has stepped back"),
    ],
)
def test_the_time_between_terms(wall_estimate, site_times, expected):
    roster = SimpleNamespace(minimum_cohort_size=5, colluder_count=2)
    assert compute_log_time(100, wall_estimate, site_times, roster) == expected


@pytest.mark.parametrize(
    ("site_times", "expected"),
    [
        pytest.param([None] * 5, 100.05, id="all sites have restarted"),
        pytest.param([100] + [None] * 4, 100.05, id="one site refutes a pause too"),
        pytest.param([155] + [None] * 4, 155.5, id="one site shows a pause of all replicas"),
    ],
)
def test_monotonic_clocks_refute_a_step_of_the_wall_clocks(site_times, expected):
    roster = SimpleNamespace(minimum_cohort_size=5, colluder_count=2)
    assert compute_log_time(100, 155.5, site_times, roster, clock_count=2) == expected


@pytest.mark.parametrize(("clock_count", "expected"), [(1, 100.05), (0, 155)])
def test_one_site_and_a_running_leader_refute_a_step_of_the_wall_clock(clock_count, expected):
    roster = SimpleNamespace(minimum_cohort_size=2, colluder_count=0)
    assert compute_log_time(100, 155, [99.5, None], roster, clock_count=clock_count) == expected


@pytest.mark.parametrize(("clock_count", "expected"), [(1, 100.05), (0, 103)])
def test_a_restarted_leader_allows_for_the_delay_of_bounds_below_its_own(clock_count, expected):
    roster = SimpleNamespace(minimum_cohort_size=2, colluder_count=0)
    assert compute_log_time(100, 0, [99, 99], roster, 4.0, clock_count=clock_count) == expected


@pytest.mark.parametrize(
    ("wall_estimate", "latency_seconds", "expected"),
    [(199.5, 1.5, 200.5), (200.4, 1.5, 200.5), (200, 9.0, 201)],
)
def test_a_restart_of_all_replicas_loses_no_time_to_a_small_step_back(
    wall_estimate, latency_seconds, expected
):
    """Each of these wall clocks can be right or wrong, for some split of the round trips."""
    roster = SimpleNamespace(minimum_cohort_size=2, colluder_count=0)
    time = compute_log_time(100, wall_estimate, [199, 199], roster, latency_seconds, clock_count=0)
    assert time == expected


@pytest.mark.parametrize("site_times", [[99.5, None], [99.5, 99.5]])
def test_sites_whose_grants_waited_during_a_pause_refute_no_wall_clock(site_times):
    roster = SimpleNamespace(minimum_cohort_size=2, colluder_count=0)
    fields = {"latency_seconds": LEASE_SECONDS + 0.5, "lag_seconds": LEASE_SECONDS}
    assert compute_log_time(100, 155, site_times, roster, **fields) == 155


@pytest.mark.parametrize(("wall_estimate", "expected"), [(DAY, 100.05), (105, 105)])
def test_slow_handshakes_refute_a_step_beyond_their_delay(wall_estimate, expected):
    roster = SimpleNamespace(minimum_cohort_size=2, colluder_count=0)
    assert compute_log_time(100, wall_estimate, [80, 80], roster, 30.0) == expected


def test_one_faulty_site_moves_no_time_without_colluders():
    roster = SimpleNamespace(minimum_cohort_size=2, colluder_count=0)
    assert compute_log_time(100, 100, [DAY, None], roster) == 100


@pytest.mark.parametrize(
    ("site_times", "last_deadline_time", "expected"),
    [
        pytest.param([155] + [None] * 4, 200, 156, id="one site shows the outage"),
        pytest.param([DAY] + [None] * 4, 200, 201, id="a faulty one only expires the deadlines"),
        pytest.param([DAY, 155] + [None] * 3, 200, 156, id="another site refutes it"),
        pytest.param([DAY] + [None] * 4, -math.inf, 120, id="no deadline is open"),
        pytest.param([90] + [None] * 4, 200, 120, id="a low bound refutes no wall clock"),
    ],
)
@pytest.mark.parametrize("clock_count", [0, 1])
def test_few_bounds_count_if_only_wall_clocks_refute_them(
    site_times, last_deadline_time, expected, clock_count
):
    roster = SimpleNamespace(minimum_cohort_size=5, colluder_count=2)
    fields = {"clock_count": clock_count, "last_deadline_time": last_deadline_time}
    assert compute_log_time(100, 120, site_times, roster, **fields) == expected


@pytest.mark.parametrize(("site_times", "clock_count"), [([DAY, 99.5], 1), ([DAY, None], 2)])
def test_two_monotonic_clocks_refute_a_faulty_site(site_times, clock_count):
    roster = SimpleNamespace(minimum_cohort_size=2, colluder_count=2)
    fields = {"clock_count": clock_count, "last_deadline_time": 200}
    assert compute_log_time(100, 100, site_times, roster, **fields) == 100


def test_a_bound_allows_for_drift_and_ignores_delayed_times():
    bound = LogTimeBound()
    assert bound.get_time(0) is None
    bound.record_time(1000, 0)
    bound.record_time(1001, 50)
    assert 1000 + DAY - 20 < bound.get_time(DAY * 1.0001) < 1000 + DAY


@pytest.mark.parametrize(
    ("events", "expected_seconds"),
    [
        ([(DAY, records.ClockCorrected(DAY, False))], 0),
        ([(DAY, records.ClockCorrected(DAY, False)), (DAY, records.ClockCorrected(0, True))], DAY),
        ([(45, records.ClockCorrected(45, True, is_lag=True))], 0),
        ([(-500, records.ClockCorrected(-500))], 0),
    ],
)
def test_the_corrections_of_earlier_formats_are_replayed(events, expected_seconds):
    campaign, state = SteppedCampaign(), CampaignState()
    campaign.create_study()
    for payload in campaign.payloads:
        state.apply_payload(payload)
    progress, start_time = state.studies[0].progress, state.time
    initial_seconds = progress.get_running_seconds(start_time)
    for seconds, event in [(0, records.ClockCorrected(0, True)), *events]:
        state.apply_payload(records.encode_record(start_time + seconds, event))
    seconds = progress.get_running_seconds(state.time) - initial_seconds
    assert seconds == pytest.approx(expected_seconds, abs=1e-6)


def set_clock_error(monkeypatch, seconds):
    monkeypatch.setattr(
        replica_module,
        "read_clocks",
        lambda: read_clocks()._replace(wall_time=time.time() + seconds),
    )


async def create_probe(replica):
    """Return the views of all studies, after a step."""
    await replica.execute_command(CreateStudy(build_study_spec(f"probe-{time.monotonic()}")))
    async with replica.read_state() as state:
        return [views.build_study(replica, state, study) for study in state.studies]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("first_error", "second_error"), [(0, 3000), (0, 30 * DAY), (-30 * DAY, 0), (DAY, -DAY)]
)
async def test_a_step_of_the_wall_clock_changes_only_displayed_times(
    tmp_path, monkeypatch, first_error, second_error, restarts
):
    # No site connects, and a study that awaits sites has no running time for a step to change.
    monkeypatch.setattr(leader_core, "list_outage_events", lambda *arguments: [])
    async with RunningReplicas(tmp_path) as running:
        set_clock_error(monkeypatch, first_error)
        replica = await running.start_replica()
        await running.wait_for_leader()
        await replica.execute_command(CreateStudy(build_study_spec()))
        first_time = replica.get_time()
        if restarts:
            await running.stop_replica()
        set_clock_error(monkeypatch, second_error)
        if restarts:
            replica = await running.start_replica()
            await running.wait_for_leader()
        study, probe = await create_probe(replica)

        assert abs(replica.get_time() - first_time) < 600
        assert abs(probe.created_time - study.created_time - study.stopped_seconds) < 600
        assert study.created_time == pytest.approx(time.time() + first_error, abs=600)
        assert probe.created_time == pytest.approx(time.time() + second_error, abs=600)


async def test_the_log_time_includes_a_suspension_of_the_machine(tmp_path, monkeypatch):
    async with RunningReplicas(tmp_path) as running:
        replica = await running.start_replica()
        await running.wait_for_leader()
        first_time, read_clock = replica.get_time(), time.clock_gettime
        monkeypatch.setattr(time, "clock_gettime", lambda clock: read_clock(clock) + DAY)
        await create_probe(replica)
        async with replica.read_state() as state:
            assert state.time == pytest.approx(first_time + DAY, abs=600)
