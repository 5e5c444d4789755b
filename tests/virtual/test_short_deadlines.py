"""A study whose training outlasts its deadlines ends. One whose sites are unavailable waits."""

import pytest
from msgspec.structs import replace

from blindtune.protocol import messages
from blindtune.schema.study import EndReason, StudyState
from blindtune.simulation.scenario_faults import (
    KillLeader,
    RestartSites,
)
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.faults import (
    ResetConnections,
)
from tests.deterministic.generator import generate_scenario
from tests.deterministic.scenario import (
    build_scenario,
    build_study_spec,
)
from tests.virtual.support import build_cluster, run_without_failures, silence_sites

# Each deadline is 5 s, and each period has 10 trials.
STUDY = {
    "trial_count": 20,
    "concurrent_trials": 10,
    "rung_epochs": (1,),
    "deadline_base_seconds": 4.0,
}
DEADLINE_SECONDS = 5.0
RECOVERY_SECONDS = 30.0


def withhold_results(cluster, site_indices, start_seconds=0.0, end_seconds=float("inf")):
    """The sites answer every request, but none of their trainings finishes."""
    # The traces show the withheld results as sent, so the checker needs their deadlines' interval.
    base_seconds = max(spec.deadline_base_seconds for spec in cluster.scenario.studies)
    end_time = START_TIME + end_seconds + base_seconds + 1
    cluster.majority_outages.append((START_TIME + start_seconds, end_time))

    def intercept_message(site_index, message):
        is_slow = start_seconds <= cluster.loop.now - START_TIME < end_seconds
        is_slow &= site_index in site_indices
        if is_slow and isinstance(message, messages.BarrierAnswer):
            return replace(message, pending=b"\xff" * len(message.pending))
        if is_slow and isinstance(message, messages.Hello):
            return replace(message, results=None)
        return None if is_slow and isinstance(message, messages.Ready) else message

    cluster.network.intercept_message = intercept_message


def check_completion(cluster):
    verdict = run_without_failures(cluster)
    assert verdict.counts["abandoned"] >= 30
    assert {study.progress.state for study in verdict.state.studies} == {StudyState.COMPLETED}


@pytest.mark.parametrize("deadline_seconds", [0.4, 0.9])
def test_a_deadline_that_leaves_no_time_for_training_and_a_round_ends_the_study(deadline_seconds):
    study = STUDY | {"deadline_base_seconds": deadline_seconds, "deadline_cost_factor": 0.0}
    progress = run_without_failures(build_cluster(study)).state.studies[0].progress
    assert progress.state == StudyState.INSUFFICIENT_SITES
    assert progress.end_reason == EndReason.DEADLINE_TOO_SHORT


@pytest.mark.parametrize(
    ("slow_sites", "absent_sites", "minimum_cohort_size"),
    [((0, 1), (0, 0), 3), ((0, 1), (2, 4), 2)],
)
def test_overdue_trainings_end_the_study_after_twenty_deadlines(
    slow_sites, absent_sites, minimum_cohort_size
):
    outage = ResetConnections(at_seconds=0.0, duration_seconds=1000.0, sites=absent_sites)
    cluster = build_cluster(STUDY, minimum_cohort_size=minimum_cohort_size, faults=(outage,))
    withhold_results(cluster, slow_sites)
    progress = run_without_failures(cluster).state.studies[0].progress
    assert progress.end_detail.endswith("before the deadline in 200 trials in a row")


def test_failovers_do_not_restart_the_count_of_overdue_trainings():
    faults = tuple(KillLeader(at_seconds=start, duration_seconds=1.0) for start in (40, 80))
    cluster = build_cluster(STUDY, faults=faults)
    withhold_results(cluster, range(4))
    (study,) = run_without_failures(cluster).state.studies
    assert study.progress.end_reason == EndReason.DEADLINE_TOO_SHORT
    assert len(study.trials) < 250


@pytest.mark.parametrize("start_seconds", [0.0, 1.5])
def test_a_study_outlasts_a_slow_period(start_seconds):
    cluster = build_cluster(STUDY)
    withhold_results(cluster, range(4), start_seconds, end_seconds=RECOVERY_SECONDS)
    check_completion(cluster)


def test_one_slow_site_among_exactly_k_does_not_end_the_study():
    outage = ResetConnections(at_seconds=0.0, duration_seconds=RECOVERY_SECONDS, sites=(3, 4))
    cluster = build_cluster(STUDY, faults=(outage,))
    withhold_results(cluster, {0})
    check_completion(cluster)


def test_sites_that_keep_restarting_do_not_end_the_study():
    restarts = tuple(
        RestartSites(at_seconds=start, duration_seconds=0.1, sites=(0, 2))
        for start in range(1, 30, 2)
    )
    cluster = build_cluster(STUDY, faults=restarts)
    withhold_results(cluster, {0, 1}, end_seconds=RECOVERY_SECONDS)
    check_completion(cluster)


def test_a_silent_outage_before_the_first_release_does_not_end_the_study():
    cluster = build_cluster(STUDY | {"trial_count": 30, "concurrent_trials": 30})
    silence_sites(cluster, {0, 1}, messages.Ready, end_seconds=RECOVERY_SECONDS)
    cluster.majority_outages.append((START_TIME, START_TIME + RECOVERY_SECONDS + DEADLINE_SECONDS))
    check_completion(cluster)


def test_a_study_that_waits_for_the_slots_of_another_does_not_end():
    slow_fields = {"trial_count": 10, "deadline_base_seconds": RECOVERY_SECONDS}
    studies = build_study_spec("slow", **STUDY | slow_fields), build_study_spec("queued", **STUDY)
    cluster = VirtualCluster(build_scenario(studies=studies, training_slots=(10,) * 4))
    for site in cluster.sites:
        site.compute_seconds = lambda batch: 28.0 if batch.terms.name == "slow" else 0.5
    counts = run_without_failures(cluster).counts
    assert (counts["study_completed"], counts["abandoned"]) == (2, 0)


def build_queued_cluster(fast_count, **fields):
    """K is 3, and each evaluation gets about 4 of the 12 sites. The slow ones train for 50 s."""
    seconds = (0.5,) * fast_count + (50.0,) * (12 - fast_count)
    return build_cluster(
        STUDY, site_count=12, training_slots=(1,) * 12, training_seconds=seconds, **fields
    )


@pytest.mark.parametrize("fast_count", [0, 1, 2])
def test_overdue_trainings_end_a_study_whose_evaluations_have_only_some_sites(fast_count):
    cluster = build_queued_cluster(fast_count, time_limit_seconds=1000.0)
    (study,) = run_without_failures(cluster).state.studies
    assert study.progress.end_reason == EndReason.DEADLINE_TOO_SHORT


def test_a_study_with_limited_slots_outlasts_the_absence_of_its_third_fast_site():
    outage = ResetConnections(at_seconds=0.0, duration_seconds=400.0, sites=(2, 3))
    cluster = build_queued_cluster(3, faults=(outage,), time_limit_seconds=1000.0)
    (study,) = run_without_failures(cluster).state.studies
    assert study.progress.state == StudyState.COMPLETED


def test_studies_complete_although_most_evaluations_lack_one_of_k_sites():
    """K is all 18 sites, with 10% dropouts. About 200 abandonments take 608 s."""
    scenario = replace(generate_scenario(982008735), time_limit_seconds=700.0)
    verdict = run_without_failures(VirtualCluster(scenario))
    assert verdict.counts["end_trial_count"] == 2
    assert verdict.counts["abandoned"] == verdict.counts["excused_too_few_sites"] > 100


@pytest.mark.parametrize("seed", [10097000829, 10097001059])
def test_a_study_ends_although_its_evaluations_keep_being_abandoned(seed):
    """Only K - 1 sites train within a deadline of the second study."""
    state = run_without_failures(VirtualCluster(generate_scenario(seed))).state
    assert state.studies[1].progress.end_reason == EndReason.DEADLINE_TOO_SHORT
