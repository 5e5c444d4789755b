"""What a study reports, and does, when some sites are late, have left, or suspend its trainer."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from blindtune.protocol import messages
from blindtune.schema.study import StudyState
from blindtune.search.history import History
from blindtune.search.results import Population
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.scenario import VirtualScenario
from tests.virtual.support import build_cluster, create_study, run_without_failures
from tests.virtual.test_short_deadlines import withhold_results

STUDY = create_study(4, deadline_base_seconds=6.0, total_noise=0.01)


def test_a_late_site_widens_the_interval_by_its_group():
    cluster = build_cluster(STUDY, site_count=12, group_size=4)
    withhold_results(cluster, {11})
    (study,) = run_without_failures(cluster).state.studies
    result = study.recommendation
    assert study.progress.unfinished_sites[result.trial] == [11]
    assert not study.progress.failed_sites
    assert len(result.missing_site_indices) == 4
    assert result.upper_bound - result.lower_bound > 0.3  # Its mates keep a little weight.
    assert result.missing_sites.late == (11,)


def test_a_reported_failure_of_a_confirmation_is_logged():
    def intercept_message(site_index, message):
        if site_index == 11 and isinstance(message, messages.Ready):
            return messages.Decline(message.evaluation_ids, messages.DeclineReason.TRAINER_FAILURE)
        return message

    cluster = build_cluster(STUDY, site_count=12, group_size=4)
    cluster.network.intercept_message = intercept_message
    (study,) = run_without_failures(cluster).state.studies
    assert study.progress.failed_sites[study.recommendation.trial] == [11]


def test_a_site_that_loses_its_report_is_a_dropout():
    def intercept_message(site_index, message):
        is_lost = site_index == 11 and isinstance(message, messages.Ready)
        return replace(message, evaluation_ids=messages.NO_IDS) if is_lost else message

    cluster = build_cluster(STUDY, site_count=12, group_size=4)
    cluster.network.intercept_message = intercept_message
    (study,) = run_without_failures(cluster).state.studies
    assert 11 in study.recommendation.missing_site_indices
    assert study.progress.unfinished_sites[study.recommendation.trial] == []


def test_the_model_accepts_a_release_whose_sites_have_all_left():
    cluster = build_cluster(STUDY, site_count=12, group_size=4)
    (study,) = run_without_failures(cluster).state.studies
    results, groups = study.copy_results(), study.population.group_indices
    results.cohorts[0] = np.packbits(groups < 2, bitorder="little")
    results = dataclasses.replace(results, population=Population(1.0 * (groups == 2), groups))
    history = History(study.spec, results)
    (shares,) = history.compute_cohort_shares(np.array([0]), np.array([0]))
    assert (shares.sum(), shares @ history.population_shares) == (1, 0)


def test_a_study_waits_for_suspended_trainers(monkeypatch):
    build_rules, loops = VirtualScenario.build_rules, []

    def build_suspended_rules(scenario, site_index):
        return dataclasses.replace(
            build_rules(scenario, site_index), is_suspended=lambda _: loops[0].now < START_TIME + 20
        )

    monkeypatch.setattr(VirtualScenario, "build_rules", build_suspended_rules)
    cluster = build_cluster(STUDY)
    loops.append(cluster.loop)
    # The traces do not show that the sites cannot train, so the checker needs that interval.
    cluster.majority_outages.append((START_TIME, START_TIME + 20))
    (study,) = run_without_failures(cluster).state.studies
    assert (study.progress.state, study.progress.finished_count) == (StudyState.COMPLETED, 4)
    assert study.progress.ended_time > START_TIME + 20
    assert np.count_nonzero(~study.trials.is_confirmation) <= 8
    assert not study.trials.has_failed.any()
