"""A constraint bounds the last rung, where a measurement can be far above its earlier values."""

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import SetStudyState
from blindtune.schema.study import ResultStatus, StudyState
from blindtune.search.goals.growth import estimate_growth_factors
from blindtune.search.history import History
from tests.search.test_result_rule import build_results, build_spec
from tests.studies.test_goals import FIELDS, LatencyCampaign

RUNG_EPOCHS = (1, 3, 9, 27)
CONSTRAINED_FIELDS = {"constraints": ["latency_ms <= 80"], "rung_epochs": RUNG_EPOCHS}


def create_campaign(fractions):
    """The last rung has 27 (1 + 6x) ms, which is 80 at x = 0.327. A rung has its `fractions`."""
    campaign = LatencyCampaign()
    campaign.compute_delays = lambda codes, rungs: (
        27 * (1 + 6 * codes[:, 0]) * np.take(fractions, rungs) - 100 * codes[:, 0]
    )
    return campaign


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize("fractions", [(1 / 27, 1 / 9, 1 / 3, 1), (0.4, 0.4, 0.4, 1)])
def test_a_study_confirms_settings_near_the_bound_of_a_growing_measurement(fractions, sampler):
    campaign = create_campaign(fractions)
    best = campaign.get_result(campaign.run_study(sampler=sampler, **CONSTRAINED_FIELDS))
    assert best.status == ResultStatus.CONFIRMED and 0.2 < best.params["x"] <= 0.327


@pytest.mark.parametrize("step_count", [1, 8])
def test_no_constraint_is_probably_met_before_the_last_rung_has_a_release(step_count):
    campaign = create_campaign((0.1, 0.1, 0.1, 1))
    fields = CONSTRAINED_FIELDS | {"second_objective": "minimize latency_ms"}
    study = campaign.create_study(**FIELDS | fields)
    campaign.run_steps(step_count)
    campaign.request_advice()
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    campaign.run_to_end()
    best = campaign.get_result(study)
    interval = best.metrics["latency_ms"]
    assert (interval.lower_bound, interval.upper_bound, best.feasibility) == (0, 200, 0.5)
    assert {trial.feasibility for trial in best.pareto_front.trials} == {0.5}


def estimate_factors(lower_values, higher_values):
    results = build_results(dict(enumerate(lower_values)), [])
    results.means[:, 1], results.noise_sds[:, 1] = higher_values, 0.002
    return estimate_growth_factors(History(build_spec(), results), (1, 3))


def test_a_change_of_a_few_trials_is_no_growth():
    """An extreme group has dropped out of the first rung of 5 of the 20 trials."""
    lower_values = np.r_[[0.1] * 5, 0.3 + 0.002 * (-1) ** np.arange(15)]
    assert estimate_factors(lower_values, 0.3).tolist() == [1, 1]
    assert estimate_factors([0.2] * 20, 0.3) == pytest.approx([1.5, 1])
