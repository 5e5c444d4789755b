"""Deadlines and `max_seconds` under outages, steps of wall clocks and pauses of a hypervisor."""

import math

import pytest
from msgspec.structs import replace

from blindtune.protocol import records
from blindtune.schema.study import Outcome
from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.faults import FreezeLeader, StepClocks
from tests.deterministic.generator import generate_scenario
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.seeds import run_seed
from tests.virtual.support import create_study, list_events, run_without_failures
from tests.virtual.test_committed_rounds import (
    call_after_events,
    count_revealing_sites,
    delay_messages,
)

FAULT_SECONDS, TRAINING_SECONDS, DEADLINE_SECONDS = 8.0, 20.0, 40.0
STEPS = [0.0, 55.0, -55.0, 7200.0, -7200.0]


def build_cluster(*scheduled, replica_count=3, **fields):
    """Two evaluations have running deadlines at `FAULT_SECONDS`."""
    study = create_study(2, deadline_base_seconds=DEADLINE_SECONDS, **fields)
    scenario = build_scenario(
        studies=(build_study_spec(**study),),
        training_seconds=(TRAINING_SECONDS,) * 4,
        replica_count=replica_count,
        faults=scheduled,
    )
    return VirtualCluster(scenario)


def step_clocks(seconds, at_seconds=FAULT_SECONDS):
    return StepClocks(at_seconds=at_seconds, duration_seconds=math.inf, seconds=seconds)


def list_abandoned(state):
    return (state.studies[0].trials.outcomes[:2, 0] == Outcome.ABANDONED).tolist()


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("step_seconds", STEPS)
@pytest.mark.parametrize("outage_seconds", [1.0, 55.0])
def test_a_deadline_expires_in_a_restart_only_if_the_time_has_passed(
    outage_seconds, step_seconds, replica_count
):
    outage = faults.PowerLossReplicas(at_seconds=FAULT_SECONDS, duration_seconds=outage_seconds)
    cluster = build_cluster(outage, step_clocks(step_seconds), replica_count=replica_count)
    state = run_without_failures(cluster).state
    assert list_abandoned(state) == [outage_seconds > DEADLINE_SECONDS] * 2


@pytest.mark.parametrize("step_seconds", STEPS)
def test_a_step_moves_no_deadline_in_a_failover(step_seconds):
    failover = faults.KillLeader(at_seconds=FAULT_SECONDS + 3, duration_seconds=30.0)
    state = run_without_failures(build_cluster(step_clocks(step_seconds), failover)).state
    assert list_abandoned(state) == [False] * 2


@pytest.mark.parametrize("constant_error", [0.0, 55.0])
@pytest.mark.parametrize("outage_seconds", [1.0, 55.0])
def test_the_wall_clock_measures_a_restart_of_all_machines(outage_seconds, constant_error):
    fields = {"at_seconds": FAULT_SECONDS, "duration_seconds": outage_seconds}
    restarts = faults.PowerLossReplicas(**fields), faults.RestartSites(**fields)
    cluster = build_cluster(step_clocks(constant_error, at_seconds=0.0), *restarts)
    state = run_without_failures(cluster).state
    assert list_abandoned(state) == [outage_seconds > DEADLINE_SECONDS] * 2


@pytest.mark.parametrize("replica_index", range(3))
@pytest.mark.parametrize("step_seconds", [55.0, -55.0])
def test_the_other_wall_clocks_outvote_a_step_in_a_restart_of_all(step_seconds, replica_index):
    outage_seconds = 1.0 if step_seconds > 0 else 55.0
    fields = {"at_seconds": FAULT_SECONDS, "duration_seconds": outage_seconds}
    cluster = build_cluster(faults.PowerLossReplicas(**fields), faults.RestartSites(**fields))
    clock = cluster.replicas[replica_index].clock
    cluster.loop.call_later(FAULT_SECONDS + 0.5, setattr, clock, "wall_error", step_seconds)
    state = run_without_failures(cluster).state
    assert list_abandoned(state) == [outage_seconds > DEADLINE_SECONDS] * 2


@pytest.mark.parametrize("restarts_sites", [False, True])
def test_a_term_with_fewer_than_k_sites_hides_no_outage(restarts_sites):
    fields = {"at_seconds": FAULT_SECONDS, "duration_seconds": 45.0}
    cluster = build_cluster(
        faults.PowerLossReplicas(**fields),
        faults.RestartSites(**fields) if restarts_sites else step_clocks(-45.0),
        faults.DisconnectSites(at_seconds=FAULT_SECONDS, duration_seconds=58.0, sites=(0, 2)),
        faults.PowerLossReplicas(at_seconds=FAULT_SECONDS + 55, duration_seconds=1.0),
    )
    assert list_abandoned(run_without_failures(cluster).state) == [True] * 2


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("step_seconds", STEPS[::2])
@pytest.mark.parametrize("outage_seconds", [1.0, 55.0])
def test_one_site_measures_a_restart_of_all_other_machines(
    outage_seconds, step_seconds, replica_count
):
    cluster = build_cluster(
        faults.PowerLossReplicas(at_seconds=FAULT_SECONDS, duration_seconds=outage_seconds),
        faults.RestartSites(at_seconds=FAULT_SECONDS, duration_seconds=0.5, sites=(1, 4)),
        step_clocks(step_seconds, FAULT_SECONDS + 0.5),
        replica_count=replica_count,
    )
    state = run_without_failures(cluster).state
    assert list_abandoned(state) == [outage_seconds > DEADLINE_SECONDS] * 2


def measure_lag_after_pause(pause_seconds, step_seconds, replica_count, delay_seconds=0.0):
    """The leader's wall clock steps. After `delay_seconds`, both of its clocks omit a pause."""
    cluster = build_cluster(replica_count=replica_count)
    clock = cluster.replicas[0].clock

    def omit_pause():
        clock.frozen_seconds, clock.wall_error = pause_seconds, step_seconds - pause_seconds

    cluster.loop.call_later(FAULT_SECONDS, setattr, clock, "wall_error", step_seconds)
    cluster.loop.call_later(FAULT_SECONDS + delay_seconds, omit_pause)
    cluster.run_campaign()
    return cluster.loop.now - clock.get_time()


@pytest.mark.parametrize(("replica_count", "delay_seconds"), [(1, 0.0), (3, 0.0), (3, 0.25)])
@pytest.mark.parametrize("step_seconds", [-5.0, -7200.0])
def test_a_step_back_hides_no_pause_of_the_leader(step_seconds, replica_count, delay_seconds):
    """A follower's status can show the pause 0.25 s after the leader has seen the step."""
    assert -1 < measure_lag_after_pause(0.8, step_seconds, replica_count, delay_seconds) < 0.01


@pytest.mark.parametrize(
    "pause_seconds",
    [
        pytest.param(
            0.8,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a site's bound must lead by over 1 s"
            ),
        ),
        1.5,
        45.0,
    ],
)
def test_a_pause_of_both_clocks_counts_towards_deadlines(pause_seconds):
    assert measure_lag_after_pause(pause_seconds, 0.0, replica_count=1) < 0.01


@pytest.mark.parametrize("pause_seconds", [5.0, 45.0, 100.0])
def test_a_pause_of_the_monotonic_clock_counts_towards_deadlines(pause_seconds):
    pause = FreezeLeader(at_seconds=FAULT_SECONDS, duration_seconds=pause_seconds)
    cluster = build_cluster(pause, replica_count=1)
    cluster.run_campaign()
    state = cluster.replicas[0].load_state()
    assert list_abandoned(state) == [pause_seconds > DEADLINE_SECONDS] * 2
    skipped_seconds = sum(item.skipped_seconds for item in list_events(cluster, records.ClockRead))
    assert skipped_seconds == pytest.approx(pause_seconds, abs=0.01)


@pytest.mark.parametrize("pause_seconds", [0.5, 45.0])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_pause_counts_although_no_site_reports_it(pause_seconds, restarts):
    """The pause is too short for the sites' bounds, or all processes restart right after it."""
    fields = {"at_seconds": FAULT_SECONDS + pause_seconds + 0.05, "duration_seconds": 0.5}
    cluster = build_cluster(
        FreezeLeader(at_seconds=FAULT_SECONDS, duration_seconds=pause_seconds),
        *[faults.PowerLossReplicas(**fields), faults.RestartSites(**fields)] * restarts,
        replica_count=1,
    )
    cluster.run_campaign()
    assert cluster.replicas[0].clock.get_time() == pytest.approx(cluster.loop.now, abs=0.01)


@pytest.mark.parametrize("outage_seconds", [1.0, 55.0])
@pytest.mark.parametrize("errors", [(0.0, 55.0, -55.0), (55.0, 0.0, 0.0), (-55.0, 0.0, 0.0)])
def test_differences_between_wall_clocks_cancel_in_a_restart_of_all(errors, outage_seconds):
    fields = {"at_seconds": FAULT_SECONDS, "duration_seconds": outage_seconds}
    cluster = build_cluster(
        faults.KillLeader(at_seconds=FAULT_SECONDS - 0.1, duration_seconds=100.0),
        faults.PowerLossReplicas(**fields),
        faults.RestartSites(**fields),
    )
    for replica, seconds in zip(cluster.replicas, errors, strict=True):
        replica.clock.wall_error = seconds
    state = run_without_failures(cluster).state
    assert list_abandoned(state) == [outage_seconds > DEADLINE_SECONDS] * 2
    readings = list_events(cluster, records.ClockRead)
    assert sum(item.skipped_seconds for item in readings) < outage_seconds + 10


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(505, id="late"),
        pytest.param(2048, id="early"),
        pytest.param(5099, id="late after all processes restart"),
    ],
)
def test_a_frozen_clock_moves_no_deadline(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(113000456, id="no site has a bound"),
        pytest.param(113005077, id="a first leader commits nothing"),
        pytest.param(114000262, id="one site has a bound"),
    ],
)
def test_wrong_wall_clocks_move_no_deadline_in_a_small_roster(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize(
    "fault_type",
    [faults.PowerLossReplicas, faults.DisconnectSites, faults.RestartSites, FreezeLeader],
)
def test_max_seconds_counts_all_but_an_outage(fault_type):
    outage = fault_type(at_seconds=45.0, duration_seconds=200.0)
    study = build_study_spec(**create_study(10_000, concurrent_trials=1, max_seconds=90.0))
    cluster = VirtualCluster(build_scenario(studies=(study,), faults=(outage,), replica_count=1))
    assert cluster.run_campaign()
    progress = cluster.replicas[0].load_state().studies[0].progress
    assert progress.end_reason == "max_seconds"
    assert 81 <= progress.get_running_seconds(math.inf) < 95
    assert 275 < cluster.loop.now - START_TIME < 310


def test_a_study_without_max_seconds_counts_no_outage():
    """`extend` can add that limit, which includes the earlier running time."""
    outage = faults.DisconnectSites(at_seconds=2.0, duration_seconds=200.0)
    study = build_study_spec(**create_study(10, concurrent_trials=1))
    cluster = VirtualCluster(build_scenario(studies=(study,), faults=(outage,), replica_count=1))
    assert cluster.run_campaign()
    progress = cluster.replicas[0].load_state().studies[0].progress
    assert progress.stopped_seconds == pytest.approx(200, abs=15)


def test_a_restart_keeps_the_running_time_of_a_long_training():
    study = build_study_spec(**create_study(1, deadline_base_seconds=500.0, max_seconds=1000.0))
    restart = faults.PowerLossReplicas(at_seconds=200.0, duration_seconds=1.0)
    scenario = build_scenario(studies=(study,), training_seconds=(250.0,) * 4, faults=(restart,))
    cluster = VirtualCluster(scenario)
    assert cluster.run_campaign()
    progress = cluster.replicas[0].load_state().studies[0].progress
    assert cluster.loop.now - START_TIME - progress.get_running_seconds(math.inf) < 40


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(91500258, id="delayed handshakes"),
        pytest.param(91500453, id="a pause delays every site's only grant"),
        pytest.param(910645, id="fewer than K sites repeat their shares"),
        pytest.param(52000834, id="a site's bound precedes a jump"),
    ],
)
def test_a_schedule_hides_no_outage(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(301000194, id="sites join before the time is confirmed"),
        pytest.param(301000527, id="two small steps precede the confirmation"),
        pytest.param(302001056, id="a small step back precedes a restart"),
        pytest.param(302001140, id="a small step forward precedes a failover"),
    ],
)
def test_steps_near_a_confirmation_move_no_deadline(seed):
    assert run_seed(seed).failures == []


def test_a_step_is_no_pause_although_a_needed_site_has_just_joined():
    assert run_seed(43000808).failures == []


@pytest.mark.parametrize("seed", [304002087, 304003004, 304003087, 304003138, 305000126])
def test_a_step_before_the_sites_have_a_bound_moves_no_time(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize("step_seconds", [55.0, 7200.0])
@pytest.mark.parametrize("kills_leader", [False, True])
def test_a_step_moves_no_deadline_while_all_sites_restart(kills_leader, step_seconds):
    fields = {"at_seconds": FAULT_SECONDS - 0.5, "duration_seconds": 3.0}
    failovers = [faults.KillLeader(**fields)] * kills_leader
    cluster = build_cluster(faults.RestartSites(**fields), step_clocks(step_seconds), *failovers)
    assert list_abandoned(run_without_failures(cluster).state) == [False] * 2


def test_a_step_back_delays_no_release():
    cluster = build_cluster(step_clocks(-55.0))
    run_without_failures(cluster)
    assert all(item.is_confirmed for item in list_events(cluster, records.ClockRead))
    run_without_failures(VirtualCluster(generate_scenario(305001072)))


def test_a_later_term_may_end_a_lag():
    assert run_seed(52100582).failures == []


def test_a_follower_allows_for_the_latency_of_replication():
    scenario = replace(generate_scenario(52000198), overcommits_budgets=True)
    run_without_failures(VirtualCluster(scenario))


def test_no_site_answers_a_late_commit_after_a_jump_of_the_time():
    outage = faults.PowerLossReplicas(at_seconds=FAULT_SECONDS, duration_seconds=10.0)
    cluster = build_cluster(outage, replica_count=1)
    call_after_events(cluster, records.RoundCommitted, lambda: delay_messages(cluster, 1.0))
    assert cluster.run_campaign()
    assert count_revealing_sites(cluster) == 0
