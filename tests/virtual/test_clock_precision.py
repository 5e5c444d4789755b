"""The log's time loses nothing, and gains no more than the sites' measured latency."""

import pytest
from msgspec.structs import replace

from blindtune.protocol import messages
from blindtune.site.core.lease import Lease
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.faults import FreezeLeader, StepClocks
from tests.deterministic.generator import freeze_paused_leaders, generate_scenario
from tests.deterministic.seeds import run_seed
from tests.virtual.support import run_without_failures


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(962003022, id="a restart with a wrong wall clock, then a small step"),
        pytest.param(962004400, id="a small step, then a restart with a wrong wall clock"),
        pytest.param(962001992, id="a small step, then three restarts"),
        pytest.param(977000194, id="a step while the sites are absent"),
    ],
)
def test_small_steps_and_restarts_do_not_advance_the_time(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize("seed", [10096100557, 10097004854, 10097003631])
def test_a_slew_of_the_followers_does_not_advance_the_time_while_the_sites_are_absent(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(982020128, id="during a pause of the leader"),
        pytest.param(982027218, id="during a restart, which only one site has measured"),
        pytest.param(991006533, id="before a pause, which only one site has measured"),
    ],
)
def test_a_step_back_delays_no_deadline(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize("seed", [982003413, 982009045, 991006741])
def test_slow_handshakes_let_no_larger_step_advance_the_time(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize("pause_seconds", [13.0, 19.43, 60.0])
def test_a_grant_that_waits_during_a_pause_of_the_leader_delays_no_deadline(pause_seconds):
    """The only site with a bound on the log's time has it from that grant."""
    scenario = freeze_paused_leaders(generate_scenario(970003777))
    faults = tuple(
        replace(fault, duration_seconds=pause_seconds) if isinstance(fault, FreezeLeader) else fault
        for fault in scenario.faults
    )
    run_without_failures(VirtualCluster(replace(scenario, faults=faults)))


@pytest.mark.parametrize("replica_count", [1, 3])
def test_a_small_step_back_during_an_outage_of_all_replicas_delays_no_deadline(replica_count):
    scenario = generate_scenario(970014637)
    faults = tuple(
        replace(fault, replica_count=replica_count)
        if isinstance(fault, StepClocks) and fault.seconds == -0.7
        else fault
        for fault in scenario.faults
    )
    run_without_failures(VirtualCluster(replace(scenario, faults=faults)))


@pytest.mark.parametrize(
    ("grant_seconds", "outage_seconds", "expected"), [(0.01, 0, 1), (0.75, 0, 8), (0.01, 3600, 15)]
)
def test_a_site_reports_the_delay_and_the_drift_of_its_bound(
    grant_seconds, outage_seconds, expected
):
    now = 0.0
    lease = Lease(lambda: now, lambda: now)
    lease.start_connection()
    now += grant_seconds
    lease.accept_grant(messages.Lease(barrier_index=0, request_time=100.0, log_time=100.0))
    now += outage_seconds
    assert lease.compute_lag_deciseconds() == expected
    assert lease.get_log_time() + expected / 10 >= 100.0 + now
