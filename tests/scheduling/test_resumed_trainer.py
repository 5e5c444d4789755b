"""The end of a suspension must not turn a cancellation into an abandonment."""

import dataclasses

import pytest

from blindtune.protocol import records
from blindtune.schema.study import Outcome, StudyState
from tests.deterministic.scenario import VirtualScenario
from tests.virtual.support import build_cluster, create_study, list_events, run_without_failures


def suspend_at_first_offer(monkeypatch, site_indices):
    """Each of the sites declines its first offer, and reports the suspension's end at once."""
    build_rules = VirtualScenario.build_rules

    def build_suspended_rules(scenario, site_index):
        answers = iter([site_index in site_indices])
        return dataclasses.replace(
            build_rules(scenario, site_index), is_suspended=lambda terms: next(answers, False)
        )

    monkeypatch.setattr(VirtualScenario, "build_rules", build_suspended_rules)


@pytest.mark.parametrize(
    ("minimum_cohort_size", "delays_by_site", "expected_outcomes"),
    [
        pytest.param(4, {0: 0.0}, {Outcome.CANCELLED}, id="resumes before the next plan"),
        pytest.param(3, {0: 0.0, 1: 0.0}, {Outcome.CANCELLED}, id="two resume in one step"),
        pytest.param(
            3, {0: 0.0, 1: 0.3}, {Outcome.CANCELLED}, id="resumes before another declines"
        ),
        pytest.param(3, {0: 0.0}, set(), id="the other sites suffice"),
    ],
)
def test_a_suspension_that_ends_after_a_decline_abandons_nothing(
    monkeypatch, minimum_cohort_size, delays_by_site, expected_outcomes
):
    suspend_at_first_offer(monkeypatch, delays_by_site)
    cluster = build_cluster(create_study(4), minimum_cohort_size=minimum_cohort_size)
    cluster.network.added_delays = delays_by_site
    (study,) = run_without_failures(cluster).state.studies
    closings = list_events(cluster, records.EvaluationsClosed)
    assert {event.outcome for event in closings} == expected_outcomes
    assert (study.progress.state, study.progress.finished_count) == (StudyState.COMPLETED, 4)
