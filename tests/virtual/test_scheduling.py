"""Evaluations with K ready sites get a round: before their deadline (P4), and after a failover."""

from collections import Counter

import msgspec
import numpy as np
import pytest

from blindtune.coordinator.leader import announcements
from blindtune.coordinator.scheduling import cohorts, context
from blindtune.protocol import messages, records
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION, get_trial_ids
from blindtune.schema.study import StudyState
from blindtune.simulation.scenario_faults import (
    KillLeader,
    WipeSites,
)
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import (
    LARGE_BUDGET,
    TOTAL_NOISE,
    build_scenario,
    build_study_spec,
)
from tests.virtual.support import (
    build_cluster,
    limit_offer_rate,
    list_cohorts,
    list_events,
    list_times,
    run_without_failures,
)


@pytest.fixture
def steady_load(monkeypatch):
    """Plan as often as for 240 sites, and start trials evenly, so that every plan has work."""
    monkeypatch.setattr(context, "_INTERVAL_PER_SITE", 0.04)
    limit_offer_rate(monkeypatch, 20)


def build_two_study_cluster(declining_sites, group_size):
    """Return 12 sites with K = 6. The noise floor of `declining_sites` excludes one study."""
    fields = {
        "trial_count": 70,
        "concurrent_trials": 70,
        "rung_epochs": (1,),
        "deadline_base_seconds": 5.0,
    }
    strict_budget = msgspec.structs.replace(LARGE_BUDGET, minimum_total_noise=2 * TOTAL_NOISE)
    scenario = build_scenario(
        site_count=12,
        minimum_cohort_size=6,
        group_size=group_size,
        speed_spread=0.1,
        budgets=tuple(
            strict_budget if index in declining_sites else LARGE_BUDGET for index in range(12)
        ),
        studies=(
            build_study_spec("accepted", total_noise=2 * TOTAL_NOISE, **fields),
            build_study_spec("declined", **fields),
        ),
    )
    return VirtualCluster(scenario)


@pytest.mark.usefixtures("steady_load")
def test_a_study_with_exactly_k_sites_shares_no_class_with_safe_cohorts():
    cluster = build_two_study_cluster(declining_sites=range(6), group_size=1)
    assert run_without_failures(cluster).counts["abandoned"] == 0
    cohort_sizes = [
        PlanCohorts(plan, cluster.roster).sizes[plan.get_evaluation_classes() == index]
        for plan in (event.plan for event in list_events(cluster, records.RoundPlanned))
        for index in range(plan.class_count)
    ]
    assert {sizes.max() for sizes in cohort_sizes if sizes.min() == 6} == {6}


@pytest.mark.usefixtures("steady_load")
def test_a_stream_of_split_cohorts_leaves_rounds_for_marginal_cohorts():
    # One site of three of the four groups declines the second study.
    cluster = build_two_study_cluster(declining_sites={0, 3, 6}, group_size=3)
    marginal_trials, marginal_cohort = [20, 25, 30], {4, 5, 7, 8, 10, 11}

    def withhold_reports(site_index, message):
        if site_index in marginal_cohort or not isinstance(message, messages.Ready):
            return message
        trials = get_trial_ids(message.evaluation_ids) % IDS_PER_ROSTER_VERSION
        reported_ids = message.evaluation_ids[~np.isin(trials, marginal_trials)]
        return msgspec.structs.replace(message, evaluation_ids=reported_ids)

    cluster.network.intercept_message = withhold_reports
    verdict = run_without_failures(cluster)
    assert verdict.state.fallback_release_count >= 60
    assert verdict.counts["abandoned"] == 0
    assert list_cohorts(verdict.state).count(marginal_cohort) == len(marginal_trials)


@pytest.mark.usefixtures("steady_load")
def test_a_new_leader_plans_without_waiting_for_a_second_escrow():
    latency = 0.6
    cluster = build_cluster(
        {"trial_count": 300, "concurrent_trials": 150, "rung_epochs": (1,)},
        latency=latency,
        faults=(KillLeader(at_seconds=9.0, duration_seconds=1.0),),
    )
    run_without_failures(cluster)
    election_time = cluster.leader_fault_times[0]
    logged = [records.decode_record(payload) for payload in cluster.log.payloads]
    plan_times = [
        record.time
        for record in logged
        if isinstance(record.event, records.RoundPlanned) and record.time > election_time
    ]
    escrow_seconds = 4 * latency
    # The inherited evaluations are planned with `Sync`. The first offers then need a round trip.
    sync_time, *plan_times = np.unique(plan_times)
    assert plan_times[0] - sync_time < escrow_seconds
    assert np.diff(plan_times[:4]).max() < escrow_seconds / 2


def test_only_the_last_retry_lowers_the_survivor_floor_to_k(monkeypatch):
    monkeypatch.setattr(cohorts, "RETRY_COUNT", 1)
    cluster = build_cluster(
        {"trial_count": 1, "rung_epochs": (1,)}, site_count=12, minimum_cohort_size=3
    )
    submission_counts = Counter()

    def drop_submissions(site_index, message):
        """Half of the sites vanish in the first attempt, and three more in the second."""
        submission_counts[site_index] += isinstance(message, messages.Submit)
        last_attempt = 1 if site_index < 6 else 2 if site_index < 9 else np.inf
        return None if submission_counts[site_index] >= last_attempt else message

    cluster.network.intercept_message = drop_submissions
    assert list_cohorts(run_without_failures(cluster).state)[0] == {9, 10, 11}
    slacks = [event.plan.slack for event in list_events(cluster, records.RoundPlanned)]
    assert [slack == 12 for slack in slacks[:3]] == [False, False, True]


def test_cohorts_with_a_spare_site_are_not_retried_with_those_without():
    trial_count, site_count, minimum_size = 80, 20, 14
    cluster = build_cluster(
        {
            "trial_count": trial_count,
            "concurrent_trials": trial_count,
            "rung_epochs": (1,),
            "deadline_base_seconds": 4.0,
        },
        site_count=site_count,
        minimum_cohort_size=minimum_size,
    )
    # Each trial has other reporters: site 0, which never submits, and K - 1 or K more sites.
    rng = np.random.default_rng(0)
    ranks = rng.permuted(np.tile(np.arange(1, site_count), (trial_count, 1)), axis=1)
    is_reporter = ranks < minimum_size + np.arange(trial_count)[:, None] % 2

    def withhold_messages(site_index, message):
        if site_index == 0:
            return None if isinstance(message, messages.Submit) else message
        if not isinstance(message, messages.Ready):
            return message
        trials = get_trial_ids(message.evaluation_ids) % IDS_PER_ROSTER_VERSION
        is_reported = (trials >= trial_count) | is_reporter[trials % trial_count, site_index - 1]
        return msgspec.structs.replace(message, evaluation_ids=message.evaluation_ids[is_reported])

    cluster.network.intercept_message = withhold_messages
    # The traces show the suppressed messages as sent, so the checker needs the interval.
    cluster.majority_outages.append((START_TIME, np.inf))
    assert run_without_failures(cluster).counts["abandoned"] == trial_count // 2


def test_a_site_with_an_empty_disk_gets_the_study_terms_in_pages(monkeypatch):
    monkeypatch.setattr(announcements, "MAX_STUDY_PAGE_BYTES", 500)
    synchronized_counts, build_sync = [], announcements.SyncBuilder.build_sync

    def record_sync(*arguments):
        sync = build_sync(*arguments)
        synchronized_counts.append(len(sync.update.studies))
        return sync

    monkeypatch.setattr(announcements.SyncBuilder, "build_sync", record_sync)
    studies = tuple(build_study_spec(f"study-{index}", trial_count=2) for index in range(9))
    wipe = WipeSites(at_seconds=0.6, duration_seconds=0.5, sites=(0, 1))
    cluster = VirtualCluster(build_scenario(minimum_cohort_size=4, studies=studies, faults=(wipe,)))
    assert run_without_failures(cluster).counts["study_completed"] == len(studies)
    assert 0 < max(synchronized_counts) <= 3


def test_a_study_that_policies_decline_is_not_blamed_on_an_empty_budget_that_answers_first():
    strict_budget = msgspec.structs.replace(LARGE_BUDGET, minimum_total_noise=2 * TOTAL_NOISE)
    empty_budget = msgspec.structs.replace(LARGE_BUDGET, rho_budget=0.0)
    cluster = build_cluster(budgets=(empty_budget, strict_budget, strict_budget))
    cluster.network.added_delays[2] = 0.5
    progress = run_without_failures(cluster).state.studies[0].progress
    assert progress.state == StudyState.INSUFFICIENT_SITES


ONE_TRIAL = {"trial_count": 1, "rung_epochs": (1,)}


def test_partial_evaluations_leave_out_a_slow_link_and_confirmations_do_not():
    cluster = build_cluster(
        {"trial_count": 20}, site_count=8, minimum_cohort_size=3, training_seconds=(3.0,) * 8
    )
    cluster.network.added_delays[7] = 0.45
    state = run_without_failures(cluster).state
    has_slow_link = np.array([7 in cohort for cohort in list_cohorts(state)])
    assert has_slow_link[state.history.is_confirmation].all()
    assert not has_slow_link.all()


def test_a_last_attempt_needs_only_k_survivors_of_any_groups():
    cluster = build_cluster(
        ONE_TRIAL, site_count=8, minimum_cohort_size=6, group_size=4, training_seconds=(15.3,) * 8
    )
    cluster.network.intercept_message = lambda site_index, message: (
        None if site_index == 0 and isinstance(message, messages.Submit) else message
    )
    assert list_cohorts(run_without_failures(cluster).state)[0] == set(range(1, 8))


def test_an_aborted_round_is_planned_again_at_once(monkeypatch):
    monkeypatch.setattr(context, "_INTERVAL_PER_SITE", 1.0)
    cluster, lost_ids = build_cluster(ONE_TRIAL, minimum_cohort_size=4), []

    def drop_first_submission(site_index, message):
        if isinstance(message, messages.Submit) and not lost_ids:
            lost_ids.append(message.round_id)
            return None
        return message

    cluster.network.intercept_message = drop_first_submission
    run_without_failures(cluster)
    assert np.diff(list_times(cluster, records.RoundPlanned))[0] < 3


def test_a_confirmation_is_repeated_rather_than_released_without_a_late_site():
    cluster = build_cluster(ONE_TRIAL, site_count=8, minimum_cohort_size=4)
    lost_ids = []

    def drop_one_submission(site_index, message):
        is_first = isinstance(message, messages.Submit) and site_index == 0 and not lost_ids
        plans = list_events(cluster, records.RoundPlanned) if is_first else []
        if len(plans) == 2:
            lost_ids.append(message.round_id)
            return None
        return message

    cluster.network.intercept_message = drop_one_submission
    state = run_without_failures(cluster).state
    assert lost_ids and state.history.is_confirmation[1]
    assert list_cohorts(state)[1] == set(range(8))
