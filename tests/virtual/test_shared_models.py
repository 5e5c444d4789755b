"""Joint tuning and comparisons with the production cores of the leader and the sites."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import asdict, replace

from blindtune.coordinator.api.model_views import build_noise_forecast
from blindtune.privacy.accounting import convert_units_to_amount
from blindtune.protocol import messages, records
from blindtune.schema.study import StudyState
from blindtune.simulation import scenario_faults as faults
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.generator import generate_scenario
from tests.deterministic.scenario import VirtualScenario, build_scenario, build_study_spec
from tests.shared_models.campaign import SOURCE, create_comparison_spec
from tests.virtual.support import list_cohorts, list_events, run_without_failures


class JointScenario(VirtualScenario, frozen=True, kw_only=True):
    has_files: bool = True

    def build_rules(self, site_index):
        rules = super().build_rules(site_index)
        return dataclasses.replace(rules, check_model=lambda *_: self.has_files)


def build_joint_cluster(seed, has_failures=False):
    scenario = generate_scenario(seed)
    fields = {"trainer": "joint", "metric": "accuracy", "shared_models": SOURCE}
    fields |= {"direction": "maximize", "score_range": (0, 1), "reported_metrics": ()}
    fields |= {"constraints": (), "second_objective": None, "measurements": {}}
    studies = tuple(replace(spec, **fields) for spec in scenario.studies)
    fields = {"has_clients": True, "job_failure_probability": 0.2 * has_failures}
    return VirtualCluster(replace(scenario, studies=studies, **fields))


@pytest.mark.parametrize("seed", range(12))
def test_joint_studies_keep_the_promises_under_random_faults(seed):
    run_without_failures(cluster := build_joint_cluster(seed))
    assert list_events(cluster, records.ModelAttached)


@pytest.mark.parametrize("seed", range(4))
def test_failed_jobs_end_only_their_trials_under_random_faults(seed):
    """The checker excuses only the trials of the jobs that the worker has reported as failed."""
    run_without_failures(cluster := build_joint_cluster(seed, has_failures=True))
    assert list_events(cluster, records.JobFailed)


def build_comparison_cluster(trusts=True, **fields):
    spec = replace(
        create_comparison_spec(), metric="accuracy", trainer_version="any", allow_high_noise=True
    )
    scenario = build_scenario(
        site_count=12, minimum_cohort_size=8, group_size=2, studies=(spec,), **fields
    )
    cluster = VirtualCluster(
        replace(scenario, distrusting_sites=() if trusts else tuple(range(12)))
    )
    for site in cluster.sites:
        site.compute_seconds = lambda batch: 20.0
    return cluster


def test_both_models_have_one_cohort_although_sites_leave_between_their_scores():
    outage = faults.DisconnectSites(at_seconds=35, duration_seconds=1000, sites=(0, 2))
    cluster = build_comparison_cluster(training_slots=[1] * 12, faults=(outage,))
    assert cluster.run_campaign()
    first, second = list_cohorts(cluster.find_leader().core.state)
    assert first == second and len(first) >= 8


def test_site_whose_trainer_fails_at_one_model_is_in_neither_cohort():
    cluster = build_comparison_cluster(training_slots=[1] * 12)
    site, finish_trainings = cluster.sites[3], cluster.sites[3]._finish_trainings
    site._finish_trainings = lambda ids, scores, _: finish_trainings(ids, scores, ids % 16 == 8)
    assert cluster.run_campaign()
    first, second = list_cohorts(cluster.find_leader().core.state)
    assert first == second and 3 not in first


def test_other_study_uses_the_only_slot_while_the_sites_download():
    studies = create_comparison_spec(total_noise=0.2), build_study_spec()
    studies = replace(studies[0], metric="accuracy", trainer_version="any"), studies[1]
    scenario = build_scenario(training_slots=[1] * 4, studies=studies, time_limit_seconds=100)
    (cluster := VirtualCluster(JointScenario(**asdict(scenario), has_files=False))).run_campaign()
    comparison, other = (study.progress for study in cluster.find_leader().core.state.studies)
    assert comparison.open_count and not comparison.release_count
    assert other.state == StudyState.COMPLETED


def test_site_with_an_empty_disk_restores_the_exposure_of_untrusted_models():
    wipe = faults.WipeSites(at_seconds=60, duration_seconds=1, sites=(0, 1))
    cluster = build_comparison_cluster(trusts=False, exposure_budget=50, faults=(wipe,))
    assert cluster.run_campaign()
    cluster.loop.run_until(cluster.loop.now + 100)

    state = cluster.find_leader().core.state
    assert state.studies[0].progress.state == StudyState.COMPLETED and cluster.fault_counts
    spent = [
        convert_units_to_amount(site.core.ledger.exposure_units["default"])
        for site in cluster.sites
    ]
    assert spent == pytest.approx(state.exposure.spent["default"])
    assert spent == pytest.approx(np.full(12, 2.5), rel=1e-4)


@pytest.mark.parametrize(
    ("site_count", "cohort_size", "absent_sites"),
    [(4, 3, []), (4, 3, [0]), (12, 8, []), (12, 8, [0]), (12, 8, [0, 4]), (24, 16, [0, 4, 8])],
)
def test_forecast_has_the_noise_of_the_releases(site_count, cohort_size, absent_sites):
    spec = replace(create_comparison_spec(total_noise=0.2), metric="accuracy")
    scenario = build_scenario(
        site_count=site_count,
        minimum_cohort_size=cohort_size,
        group_size=4,
        exposure_budget=50,
        studies=(replace(spec, trainer_version="any", allow_high_noise=True),),
        training_seconds=(20.0,) * site_count,
        time_limit_seconds=800,  # A useless release awaits its deadline.
        faults=tuple(
            faults.DisconnectSites(at_seconds=10, duration_seconds=1e5, sites=(index, index + 1))
            for index in absent_sites
        ),
    )
    cluster = VirtualCluster(scenario)
    assert cluster.run_campaign()
    state = cluster.find_leader().core.state
    forecast = build_noise_forecast(state, study := state.studies[0])

    expected = forecast.mean_noise if absent_sites else forecast.lowest_mean_noise
    if len(absent_sites) > forecast.tolerated_absence_count:
        expected = forecast.split_mean_noise
    assert study.trials.noise_sds[:, 0] == pytest.approx([expected] * 2, rel=0.03)


@pytest.mark.parametrize("seed", [10096002612, 10096002081])
def test_a_site_accepts_no_more_untrusted_models_than_it_can_pay_for_together(seed):
    """Its exposure budget covers each of them alone."""
    cluster, answers = VirtualCluster(generate_scenario(seed)), set()
    cluster.network.intercept_message = lambda _, message: (answers.add(type(message)), message)[1]
    run_without_failures(cluster)
    assert messages.Decline in answers
    assert messages.Abstain not in answers
