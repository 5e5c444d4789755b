"""Failures of P3 and P4 that users met, with default deadlines, groups and exposure budgets."""

import numpy as np
import pytest

from blindtune.privacy.exposure import DEFAULT_EXPOSURE_BUDGET
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION, get_trial_ids
from blindtune.schema.study import EndReason, StudyState
from blindtune.simulation import scenario_faults as faults
from blindtune.simulation.sites.dropouts import DropoutFilter
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.verdict import publish_results
from tests.virtual.support import list_times, run_with_withdrawals, run_without_failures

STUDY_DEFAULTS = {
    "rung_epochs": (1,),
    "deadline_base_seconds": 15.0,
    "deadline_cost_factor": 12.0,
    "total_noise": 0.2,
}
# With 2,000 records, at the default noise floor.
EVALUATION_RHO = 3.125e-6
THREE_GROUPS = {"site_count": 12, "minimum_cohort_size": 8}


def build_default_cluster(*studies, **fields):
    """Return a cluster with 600 ms round trips. Sites 0 to 3 form a group, and so on."""
    defaults = {
        "group_size": 4,
        "latency": 0.3,
        "megabits_per_second": 2.0,
        "handshake_round_trips": 3,
        "exposure_budget": DEFAULT_EXPOSURE_BUDGET,
    }
    specs = tuple(
        build_study_spec(f"study-{index}", **STUDY_DEFAULTS | study)
        for index, study in enumerate(studies)
    )
    return VirtualCluster(build_scenario(studies=specs, **defaults | fields))


def check_completion(cluster):
    verdict = run_without_failures(cluster)
    assert verdict.counts["abandoned"] == 0
    assert verdict.counts["study_completed"] == len(cluster.scenario.studies)


def compute_longest_gap(cluster):
    return np.diff(list_times(cluster, records.RoundReleased)).max()


@pytest.mark.parametrize("slow_trial", [(3), 5])
def test_short_rungs_do_not_expire_behind_a_slow_configuration_of_another_study(slow_trial):
    cluster = build_default_cluster(
        {"seconds_per_epoch": 8.0, "trial_count": 6},
        {"seconds_per_epoch": 1.0, "trial_count": 50},
        site_count=8,
        minimum_cohort_size=6,
        training_slots=(1,) * 8,
    )

    def compute_seconds(batch):
        if batch.terms.name == "study-1":
            return 1.0
        return 40.0 if slow_trial in batch.trial_numbers else 8.0

    for site in cluster.sites:
        site.compute_seconds = compute_seconds
    check_completion(cluster)


def test_queued_evaluations_survive_one_of_exactly_k_sites_slowing_down():
    check_completion(
        build_default_cluster(
            {"seconds_per_epoch": 5.0, "trial_count": 12, "concurrent_trials": 12},
            minimum_cohort_size=4,
            training_slots=(1,) * 4,
            training_seconds=(5.0,) * 4,
            faults=(faults.SlowTraining(at_seconds=30, sites=(0, 1), cost_factor=10),),
        )
    )


@pytest.mark.parametrize(
    ("latency", "cut_seconds"),
    [(0.005, 42.0), (0.005, 47.0), (0.3, 38.5)],
)
def test_a_leader_that_waits_for_a_slow_site_leaves_time_for_a_failover(latency, cut_seconds):
    """The deadline is 51 s. The eighth site takes 49 s for the confirmation, and the others 3 s."""
    cluster = build_default_cluster(
        {"seconds_per_epoch": 3.0, "trial_count": 1},
        site_count=8,
        minimum_cohort_size=6,
        training_seconds=(3.0,) * 8,
        latency=latency,
    )

    def compute_seconds(batch):
        if not batch.is_confirmation.any():
            return 3.0
        cluster.start_fault(faults.DisconnectLeader(at_seconds=cut_seconds, duration_seconds=30))
        return 49.0

    cluster.sites[7].compute_seconds = compute_seconds
    check_completion(cluster)


def test_a_leader_that_lacks_one_site_of_each_group_hands_over():
    cluster = build_default_cluster(
        {"trial_count": 60},
        dataset_groups={"default": [list(range(index, 12, 3)) for index in range(3)]},
        faults=(faults.DisconnectLeader(at_seconds=8, duration_seconds=45, sites=(0, 3)),),
        **THREE_GROUPS,
    )
    check_completion(cluster)
    assert compute_longest_gap(cluster) < STUDY_DEFAULTS["deadline_base_seconds"]


def test_a_study_waits_while_one_site_of_each_group_is_down():
    outages = [
        faults.DisconnectSites(at_seconds=0, duration_seconds=60, sites=(index, index + 1))
        for index in (0, 4, 8)
    ]
    cluster = build_default_cluster({}, faults=outages, **THREE_GROUPS)
    check_completion(cluster)
    assert list_times(cluster, records.TrialsStarted).min() > START_TIME + 60


def test_a_silently_cut_site_starts_no_trial_long_after_its_prune():
    """The checker reports a training that starts more than one lease after its trial's end."""
    slowdown = faults.SlowTraining(at_seconds=30, duration_seconds=20, sites=(0, 1), cost_factor=8)
    cut = faults.DisconnectSites(at_seconds=50, duration_seconds=200, sites=(0, 1))
    cluster = build_default_cluster(
        {"seconds_per_epoch": 4.0, "trial_count": 30, "concurrent_trials": 12},
        group_size=1,
        exposure_budget=1e12,
        training_slots=(1,) * 4,
        training_seconds=(4.0,) * 4,
        faults=(slowdown, cut),
    )
    check_completion(cluster)


def test_cohorts_that_fall_short_take_no_complete_cohort_with_them(monkeypatch):
    """Each trial has its own 20 sites. Sites 0 to 2 miss rounds in turn; 3 trials lack them."""
    trial_count, safe_trials = 100, [30, 60, 90]
    ranks = np.random.default_rng(0).random((trial_count, 24))
    ranks[:, :3] = 1
    ranks[safe_trials, :3] = 0
    is_silent = ranks.argsort(axis=1).argsort(axis=1) < 4
    study = {"trial_count": trial_count, "concurrent_trials": trial_count}
    cluster = build_default_cluster(
        study, site_count=24, minimum_cohort_size=20, exposure_budget=1e12
    )

    class ScriptedDropouts(DropoutFilter):
        def __init__(self, seed, site_index):
            super().__init__(seed, site_index)
            self._site_index = site_index

        def select_silent_evaluations(self, evaluation_ids, probability):
            trials = get_trial_ids(evaluation_ids) % IDS_PER_ROSTER_VERSION
            return (trials < trial_count) & is_silent[trials % trial_count, self._site_index]

        def is_message_dropped(self, message, probability):
            is_exposed = isinstance(message, messages.Submit) and cluster.loop.now < START_TIME + 30
            return is_exposed and message.round_id % 3 == self._site_index

    monkeypatch.setattr("tests.deterministic.site.DropoutFilter", ScriptedDropouts)
    means = run_without_failures(cluster).state.studies[0].trials.means
    assert np.isfinite(means[safe_trials]).all()


@pytest.mark.parametrize(
    ("fault", "deadline_base_seconds"),
    [
        pytest.param(faults.KillLeader(at_seconds=10), 10.0, id="kill_leader"),
        pytest.param(faults.PauseLeader(at_seconds=10), 10.0, id="pause_leader"),
        pytest.param(faults.DisconnectLeader(at_seconds=10), 15.0, id="disconnect_leader"),
        pytest.param(
            faults.DisconnectSites(at_seconds=10, duration_seconds=4),
            15.0,
            id="outage",
        ),
    ],
)
def test_a_fault_on_saturated_links_abandons_nothing(fault, deadline_base_seconds):
    study = {
        "trial_count": 3000,
        "concurrent_trials": 3000,
        "seconds_per_epoch": 0.25,
        "deadline_base_seconds": deadline_base_seconds,
    }
    cluster = build_default_cluster(
        study, megabits_per_second=0.05, faults=(fault,), **THREE_GROUPS
    )
    check_completion(cluster)
    assert cluster.log.term == 1 + isinstance(fault, faults.LeaderFault)


def build_budgets(evaluation_counts):
    return tuple(SiteBudget(count * EVALUATION_RHO, 2000, 0.2) for count in evaluation_counts)


def test_a_study_without_a_whole_group_that_has_a_budget_ends_and_releases_nothing():
    budgets = build_budgets([0, 1e4, 1e4, 1e4] * 3)
    cluster = build_default_cluster(
        {"trial_count": 100}, budgets=budgets, time_limit_seconds=30.0, **THREE_GROUPS
    )
    state = run_with_withdrawals(cluster).state
    assert state.release_count == 0
    assert state.studies[0].progress.end_reason == EndReason.SITE_BUDGETS


@pytest.mark.parametrize(
    ("evaluation_counts", "exposure_budget"),
    [
        ([20, 1e4, 1e4, 1e4, 30, 1e4, 1e4, 1e4, 40, 50, 1e4, 1e4], DEFAULT_EXPOSURE_BUDGET),
        ([30] + [1e4] * 7, 0.0),
    ],
)
def test_a_study_ends_with_its_best_result_when_unequal_budgets_run_out(
    evaluation_counts, exposure_budget
):
    site_count = len(evaluation_counts)
    cluster = build_default_cluster(
        {"trial_count": 1000, "concurrent_trials": 8},
        site_count=site_count,
        minimum_cohort_size=-(-2 * site_count // 3),
        budgets=build_budgets(evaluation_counts),
        exposure_budget=exposure_budget,
        time_limit_seconds=60.0,
    )
    verdict = run_with_withdrawals(cluster)
    progress = verdict.state.studies[0].progress
    assert progress.state == StudyState.BUDGET_EXHAUSTED
    assert progress.recommendations
    assert verdict.counts["abandoned"] <= 8
    assert np.nanmax(publish_results(cluster, verdict.state).noise_sds) < 0.15
