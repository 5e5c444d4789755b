"""A prediction may choose who trains, but costs no deadline and excludes no site for good."""

import itertools

import pytest

from blindtune.protocol.records import EvaluationKind
from tests.scheduling.support import build_campaign, get_cohorts, get_durations, run_campaign

KINDS = [EvaluationKind.PARTIAL, EvaluationKind.COMPLETE, EvaluationKind.CONFIRMATION]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("site_count", "minimum_size"), [(12, 8), (12, 4), (30, 20)])
@pytest.mark.parametrize("cost_factor", [3, 9, 12])
def test_a_training_that_exceeds_its_prediction_is_not_restarted(
    kind, site_count, minimum_size, cost_factor
):
    result = run_campaign(
        [cost_factor] * site_count,
        minimum_size,
        140,
        studies=[{"concurrent_trials": 1, "arrival_seconds": 2}],
        kinds=[kind],
        training_slots=1,
    )
    trainings = result.trainings
    sites = trainings.site_index[trainings.evaluation_id == trainings.evaluation_id[0]].tolist()
    assert len(sites) == len(set(sites))


def run_after_slow_study(sites, later_cost):
    """Return the cohorts and the durations. In an earlier study, `sites` were 30 times slower."""
    costs = [later_cost if index in sites else 1 for index in range(12)]
    studies, kinds = [{"concurrent_trials": 2, "arrival_seconds": 2}], [EvaluationKind.COMPLETE]
    campaign = build_campaign(costs, 8, 300, studies=studies, kinds=kinds, training_slots=1)

    def add_earlier_trainings():
        for trial_id, index in itertools.product(range(20), range(12)):
            seconds = 300.0 if index in sites else 10.0
            campaign.leader.scheduler.slots.times.add_training(index, 99, trial_id, 10.0, seconds)

    campaign.loop.call_later(1, add_earlier_trainings)
    result = campaign.run_campaign()
    return get_cohorts(result), get_durations(result)


@pytest.mark.parametrize("sites", [[1], [0, 1]])
def test_a_site_that_was_too_slow_returns_to_the_search(sites):
    cohorts, _ = run_after_slow_study(sites, 1)
    assert cohorts[:, 1].mean() > 0.3


@pytest.mark.parametrize("sites", [[1], [0, 1]])
def test_a_site_that_stays_too_slow_is_not_awaited_again(sites):
    cohorts, durations = run_after_slow_study(sites, 30)
    assert not cohorts[:, 1].any()
    assert durations.max() < 45


@pytest.mark.parametrize("sites", [[1], [0, 1]])
def test_a_site_that_is_too_slow_from_the_start_delays_only_the_first_evaluations(sites):
    costs = [30 if index in sites else 1 for index in range(12)]
    studies, kinds = [{"concurrent_trials": 2, "arrival_seconds": 2}], [EvaluationKind.COMPLETE]
    result = run_campaign(costs, 8, 1000, studies=studies, kinds=kinds, training_slots=1)
    durations = get_durations(result)
    assert durations[len(durations) // 2 :].max() < 45
