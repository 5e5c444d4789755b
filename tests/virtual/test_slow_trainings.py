"""Trainings that outlast their deadlines at every site."""

from blindtune.simulation.scenario_faults import SlowTraining
from tests.virtual.support import build_cluster, create_study, run_without_failures


def test_an_outage_of_the_sites_uses_up_no_trials_despite_short_deadlines():
    study = create_study(
        60,
        rung_epochs=(1, 3, 9),
        seconds_per_epoch=0.2,
        deadline_base_seconds=2.0,
        deadline_cost_factor=12.0,
    )
    cluster = build_cluster(
        study,
        site_count=6,
        minimum_cohort_size=4,
        group_size=4,
        training_seconds=(0.2,) * 6,
        faults=(SlowTraining(at_seconds=0.2, cost_factor=1000, duration_seconds=4),),
    )
    verdict = run_without_failures(cluster)
    assert verdict.counts["study_completed"] == 1
    assert verdict.counts["abandoned"] == 60
    assert verdict.state.studies[0].progress.finished_count == 60
