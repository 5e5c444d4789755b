"""Cases in which a promise is known to be broken. docs/known-issues.md lists them."""

import pytest

from blindtune.privacy.exposure import DEFAULT_EXPOSURE_BUDGET
from blindtune.protocol import messages, records
from blindtune.simulation.report.schema import Report
from blindtune.simulation.scenario_faults import DegradeLinks, DisconnectSites, KillLeader
from blindtune.simulation.trace.events import Trained
from blindtune.simulation.trace.packing import unpack_batches
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.faults import ChangeRoster, ResetConnections, StepClocks
from tests.deterministic.generator import generate_scenario
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.seeds import run_seed
from tests.deterministic.verdict import build_evidence, verify_campaign
from tests.virtual.support import (
    build_cluster,
    corrupt_field,
    create_study,
    list_cohorts,
    list_events,
    list_times,
    run_without_failures,
)
from tests.virtual.test_committed_rounds import call_after_events
from tests.virtual.test_liveness import build_budgets, build_default_cluster


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    "seed",
    [
        7001775,
        pytest.param(7011594, marks=expect_failure("two cuts leave less than three round trips")),
        7005629,
        81001100,
        84020608,
        pytest.param(82013302, marks=expect_failure("a new roster awaits absent share holders")),
        87049087,
        87047122,
        87048545,
        5081,
        pytest.param(7036577, marks=expect_failure("a dropout leaves the reveal to slow links")),
        7900033,
        20179804,
        7700365,
        pytest.param(7700552, marks=expect_failure("three leaders in a row lack K sites")),
        91500153,
        pytest.param(91500440, marks=expect_failure("no leader has K sites for long enough")),
        87035839,
        87026828,
        5005573,
        7003301,
        91000857,
        84013213,
        84010910,
        82002353,
        920004845,
        920007280,
        920015091,
    ],
)
def test_a_schedule_keeps_p4_without_a_stall(seed):
    assert run_seed(seed).failures == []


@expect_failure("the K-th site queues behind a slow training")
def test_a_slow_training_costs_no_queued_evaluation_its_deadline():
    """Site 5 replaces a lost site of trial 1, and its only slot is busy beyond the deadline."""
    history = verify_campaign(VirtualCluster(generate_scenario(7005629))).state.history
    assert history["cohort"][history.evaluation_id % 2**32 == 8].any()


@pytest.mark.parametrize(
    "seed",
    [
        930003357,
        pytest.param(930001601, marks=expect_failure("delayed bounds refute no step of 5 s")),
        pytest.param(970012394, marks=expect_failure("no bound spans an outage with a step back")),
    ],
)
def test_a_step_of_the_wall_clocks_moves_no_deadline(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize("base_seconds", [(7,), (3, 7)])
def test_an_expiring_evaluation_costs_no_other_its_deadline(base_seconds):
    """The links slow down just before the first plan, which has each study's evaluation."""
    studies = tuple(
        build_study_spec(f"base-{seconds}", **create_study(1, deadline_base_seconds=seconds))
        for seconds in base_seconds
    )
    fault = DegradeLinks(at_seconds=1.6, duration_seconds=10.0, round_trip_ms=3000)
    cluster = VirtualCluster(build_scenario(studies=studies, latency=0.3, faults=(fault,)))
    history = verify_campaign(cluster).state.history
    assert history["cohort"][history.study_index == len(studies) - 1].any(axis=1).all()


@expect_failure("a new roster awaits absent share holders for 10 s")
def test_absent_share_holders_delay_no_new_roster():
    """Sites 0 and 1 are cut at the commit. The other three and an added one are K of 6 sites."""
    cluster = build_cluster(site_count=5, minimum_cohort_size=4)

    def start_faults():
        cluster.start_fault(ResetConnections(at_seconds=0.0, duration_seconds=30.0, sites=(0, 2)))
        cluster.start_fault(ChangeRoster(at_seconds=0.1, duration_seconds=0.1))

    call_after_events(cluster, records.RoundCommitted, start_faults)
    cluster.run_campaign()
    commit_time = list_times(cluster, records.RoundCommitted)[0]
    adoption_time = list_times(cluster, records.RosterAdopted)[1]
    assert adoption_time < commit_time + 2 + build_evidence(cluster).reaction_seconds


@pytest.mark.parametrize(
    "lag_seconds",
    [0.0, pytest.param(1.6, marks=expect_failure("a handshake, a report and a round each lag"))],
)
def test_a_returning_site_completes_the_cohorts_in_time(lag_seconds):
    """Site 2 is the K-th. It returns 7.5 s before the deadlines, and then lags for 4 s."""
    faults = tuple(
        DisconnectSites(at_seconds=0.9, duration_seconds=seconds, sites=(index, index + 1))
        for index, seconds in ((2, 9.5), (3, 30.0))
    )
    study = create_study(40, deadline_base_seconds=16)
    cluster = build_cluster(study, latency=0.3, faults=faults, time_limit_seconds=60.0)
    delays = cluster.network.added_delays

    def delay_after_return(site_index, message):
        has_returned = site_index == 2 and cluster.loop.get_elapsed_seconds() > 3
        if has_returned and isinstance(message, messages.Hello) and not delays:
            delays[2] = lag_seconds
            cluster.loop.call_later(4, delays.update, {2: 0.0})
        return message

    cluster.network.intercept_message = delay_after_return
    run_without_failures(cluster)


def build_cluster_with_slow_link(megabits_per_second):
    """The link of site 0 recovers at 15 s."""
    fault = DegradeLinks(
        at_seconds=3.0,
        duration_seconds=12.0,
        sites=(0, 1),
        round_trip_ms=3000,
        megabits_per_second=megabits_per_second,
    )
    study = create_study(120, concurrent_trials=12, deadline_base_seconds=30)
    return build_cluster(study, latency=0.3, faults=(fault,))


@pytest.mark.parametrize(
    "megabits_per_second",
    [0.02, pytest.param(0.002, marks=expect_failure("offers queue behind the rounds' messages"))],
)
def test_a_slow_link_delays_no_training(megabits_per_second):
    run_without_failures(build_cluster_with_slow_link(megabits_per_second))


def test_a_site_trains_promptly_after_its_link_has_recovered():
    cluster = build_cluster_with_slow_link(0.002)
    assert cluster.run_campaign()
    offer_times = list_times(cluster, records.EvaluationsAssigned)
    offers = list_events(cluster, records.EvaluationsAssigned)
    last_id = offers[offer_times.searchsorted(START_TIME + 15) - 1].evaluation_ids[-1]
    start_time = next(
        event.time
        for event in cluster.traces.events[0]
        if isinstance(event, Trained) and unpack_batches([event.evaluation_ids])[0].max() >= last_id
    )
    assert start_time < START_TIME + 15 + build_evidence(cluster).reaction_seconds


@expect_failure("the first offers leave before the capacity is known, and then await deadlines")
def test_an_overload_delays_no_deadline_and_no_offer():
    cluster = build_cluster(create_study(3000), megabits_per_second=0.02, time_limit_seconds=600.0)
    run_without_failures(cluster)


def test_a_study_whose_scores_are_near_the_worst_has_a_recommendation():
    assert run_seed(85006999).failures == []


@expect_failure("releases of split groups would be useless, and spend the exposure budgets")
def test_a_study_runs_on_k_sites_without_whole_groups():
    cluster = build_cluster(
        site_count=12,
        minimum_cohort_size=8,
        group_size=4,
        exposure_budget=DEFAULT_EXPOSURE_BUDGET,
        time_limit_seconds=40.0,
    )
    for group in cluster.roster.datasets[0].list_groups():
        cluster.start_fault(DisconnectSites(at_seconds=0.3, sites=(group[0], group[0] + 1)))
    assert cluster.run_campaign()


@expect_failure("the leader cancels offers whose releases it expects to be useless")
def test_k_sites_in_split_groups_release_their_offers():
    """One site of the only group has no budget. The other five can pay for a split release."""
    budgets = build_budgets([0] + [1e4] * 5)
    run_without_failures(
        build_default_cluster({}, site_count=6, minimum_cohort_size=4, budgets=budgets)
    )


@pytest.mark.parametrize("failover_count", [0, 5])
def test_an_offer_without_k_sites_is_abandoned_despite_failovers(failover_count):
    """Two of four sites leave, and the leader changes more often than once per deadline."""
    faults = [ResetConnections(at_seconds=1.0, sites=(0, 2))]
    faults += [
        KillLeader(at_seconds=15.0 * index + 10, duration_seconds=1.0)
        for index in range(failover_count)
    ]
    fields = {"training_slots": (1,) * 4, "training_seconds": (2.0,) * 4, "faults": tuple(faults)}
    failures = verify_campaign(build_cluster(time_limit_seconds=80.0, **fields)).failures
    assert failures == ["hang: the studies did not end"]


def test_small_steps_of_the_wall_clocks_do_not_add_up():
    steps = tuple(
        StepClocks(at_seconds=2.0 * index, duration_seconds=1.0, seconds=0.7)
        for index in range(1, 6)
    )
    run_without_failures(build_cluster(create_study(1), training_seconds=(14.0,) * 4, faults=steps))


def test_a_roster_that_ends_the_trials_delays_no_new_one():
    assert run_seed(489).failures == []


def test_a_corrupt_share_does_not_exclude_its_honest_receiver():
    def corrupt_shares(site_index, message):
        is_corrupt = site_index == 3 and isinstance(message, messages.Escrow)
        return corrupt_field(message, "share_ciphertexts") if is_corrupt else message

    cluster = build_cluster(create_study(1))
    cluster.network.intercept_message = corrupt_shares
    cluster.run_campaign()
    assert {0, 1, 2} <= list_cohorts(cluster.find_leader().core.state)[0]


def create_report(**fields):
    defaults = dict.fromkeys(Report.__struct_fields__) | {"is_finished": True}
    return Report(**defaults | fields)


def test_a_process_failure_fails_a_simulation():
    assert create_report().is_success
    assert not create_report(process_failures=["replica-1 exited with code 1"]).is_success


def test_a_stall_fails_a_simulation():
    assert not create_report(stalls=["stall: a deadline started late"]).is_success
