"""Rules 3 to 6: which sites an attempt uses, how long it waits, and when it is repeated."""

import numpy as np
import pytest

from blindtune.protocol import messages, records
from blindtune.simulation.scenario_faults import DegradeLinks, DisconnectSites, WipeSites
from tests.deterministic.faults import ResetConnections
from tests.virtual.support import (
    build_cluster,
    create_study,
    list_cohorts,
    list_times,
    run_without_failures,
)
from tests.virtual.test_committed_rounds import call_after_events

TWO_GROUPS = {"site_count": 8, "minimum_cohort_size": 6, "group_size": 4}


def drop_submissions(cluster, site_indices):
    cluster.network.intercept_message = lambda site_index, message: (
        None if site_index in site_indices and isinstance(message, messages.Submit) else message
    )


def count_failed_plans(cluster):
    plan_times = list_times(cluster, records.RoundPlanned)
    return len(plan_times) - len(list_times(cluster, records.RoundReleased))


def test_a_first_attempt_without_time_for_a_retry_survives_a_dropout():
    """The results arrive 2.2 s before the deadline of 17 s."""
    cluster = build_cluster(
        create_study(1), latency=0.3, training_seconds=(14.2,) * 8, **TWO_GROUPS
    )
    drop_submissions(cluster, {0})
    assert run_without_failures(cluster).counts["abandoned"] == 0


def test_no_site_submits_to_a_round_that_cannot_finish_before_the_deadline():
    fields = {"latency": 0.3, "training_seconds": (15.5,) * 4, "time_limit_seconds": 25.0}
    cluster = build_cluster(create_study(1), **fields)
    cluster.run_campaign()
    assert len(list_times(cluster, records.EvaluationsClosed)) == 1
    assert len(list_times(cluster, records.RoundPlanned)) == 0


@pytest.mark.parametrize(
    "fault",
    [
        DisconnectSites(at_seconds=2, sites=(0, 1)),
        ResetConnections(at_seconds=5.5, sites=(0, 1)),
        WipeSites(at_seconds=5.5, duration_seconds=0.1, sites=(0, 1)),
    ],
)
def test_no_plan_relies_on_a_result_that_was_lost_after_its_report(fault):
    seconds = (1.0, *[6.0] * 7)
    study = create_study(1, seconds_per_epoch=6.0)
    cluster = build_cluster(study, training_seconds=seconds, faults=(fault,), **TWO_GROUPS)
    run_without_failures(cluster)
    assert count_failed_plans(cluster) == 0


def test_a_round_waits_for_a_site_that_is_slightly_late():
    cluster = build_cluster(site_count=8)
    cluster.network.added_delays[0] = 0.03
    assert {len(cohort) for cohort in list_cohorts(run_without_failures(cluster).state)} == {8}


def test_a_round_below_its_floor_waits_while_submissions_keep_arriving():
    """Three links slow down as the plan is sent. Each alone would abort the round."""
    delays = [
        DegradeLinks(at_seconds=3, sites=(index, index + 1), round_trip_ms=500 + 400 * index)
        for index in range(3)
    ]
    seconds = (1.0,) * 4 + (2.9,) * 4
    fields = TWO_GROUPS | {"minimum_cohort_size": 5, "training_seconds": seconds, "faults": delays}
    cluster = build_cluster(create_study(1), **fields)
    run_without_failures(cluster)
    assert count_failed_plans(cluster) == 0


def test_only_a_confirmation_is_repeated_for_a_dropout_and_only_once():
    cluster = build_cluster(create_study(3, concurrent_trials=1), site_count=8)
    drop_submissions(cluster, {0})
    assert run_without_failures(cluster).counts["confirmation"] == count_failed_plans(cluster) > 0


def test_a_confirmation_is_not_repeated_in_its_closing_window():
    cluster = build_cluster(create_study(1), site_count=8, training_seconds=(11.0,) * 8)
    drop_submissions(cluster, {0})
    assert run_without_failures(cluster).counts["confirmation"] == 1
    assert count_failed_plans(cluster) == 0


def test_results_that_sites_repeat_after_an_outage_split_no_group():
    """The results wait at the sites, and the last two sites return 0.8 s after the first K."""
    outages = (
        ResetConnections(at_seconds=3, duration_seconds=6, sites=(0, 6)),
        ResetConnections(at_seconds=3, duration_seconds=6.8, sites=(6, 8)),
    )
    fields = {"latency": 0.3, "training_seconds": (4.0,) * 8, "faults": outages}
    verdict = run_without_failures(build_cluster(create_study(4), **fields, **TWO_GROUPS))
    assert np.unique(list(map(len, list_cohorts(verdict.state)))).tolist() == [8]


def test_a_round_that_cannot_reach_its_floor_is_planned_again_after_one_round_trip():
    cluster = build_cluster(create_study(1), **TWO_GROUPS)
    drop_submissions(cluster, {0})
    run_without_failures(cluster)
    assert np.diff(list_times(cluster, records.RoundPlanned))[0] < 0.3


def test_an_attempt_without_time_for_a_retry_has_all_the_margin_that_raises_no_weight():
    """Five of ten groups lack a site. Three more lose one, which is more than a safe margin."""
    fields = {"site_count": 40, "minimum_cohort_size": 16, "group_size": 4}
    groups = build_cluster(**fields).roster.datasets[0].list_groups()
    slow_indices = {group[0] for group in groups[:5]}
    seconds = tuple(100.0 if index in slow_indices else 14.7 for index in range(40))
    cluster = build_cluster(
        create_study(1), latency=0.3, training_seconds=seconds, time_limit_seconds=20.0, **fields
    )
    drop_submissions(cluster, {group[0] for group in groups[5:8]})
    cluster.run_campaign()
    assert len(list_times(cluster, records.RoundReleased)) == 1


def test_a_retry_does_not_rely_on_the_site_whose_silence_aborted_the_round():
    """Site 0 lags behind the others, so its own timeout is longer than that of the round."""
    study = create_study(1, seconds_per_epoch=6.0)
    cluster = build_cluster(study, latency=0.3, training_seconds=(6.0,) * 8, **TWO_GROUPS)
    cluster.network.added_delays[0] = 0.2
    cut = DisconnectSites(at_seconds=0.35, sites=(0, 1))
    call_after_events(cluster, records.RoundPlanned, lambda: cluster.start_fault(cut))
    run_without_failures(cluster)
    assert count_failed_plans(cluster) == 1
