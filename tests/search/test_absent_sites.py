"""Settings that a group never trains must not win because their releases lack that group."""

import numpy as np
import pytest

from tests.search.test_unequal_cohorts import BASELINE_X as STABLE_X
from tests.search.test_unequal_cohorts import AbsentGroupStudy, TwoLevels


def select_crashing_trials(results):
    return results.codes[:, 0] != STABLE_X


@pytest.mark.parametrize("concurrent_trials", [1, 8])
@pytest.mark.parametrize("direction", ["maximize", "minimize"])
@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_worse_settings_do_not_win_by_crashing_a_low_group(sampler, direction, concurrent_trials):
    objective = TwoLevels(-0.01, -0.15, direction)
    fields = {"sampler": sampler, "concurrent_trials": concurrent_trials}
    study = AbsentGroupStudy(objective, select_crashing_trials, is_late=True, **fields).run_study()
    assert study.get_recommended_x() == STABLE_X
    assert study.get_results().is_confirmation.sum() <= 5


def test_worse_settings_do_not_win_if_a_much_lower_group_is_always_late():
    objective = TwoLevels(-0.01, -0.3, "maximize")
    study = AbsentGroupStudy(
        objective, select_crashing_trials, is_late=True, sampler="random"
    ).run_study()
    assert study.get_recommended_x() == STABLE_X


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize("offset", [-0.2, 0.0])
@pytest.mark.parametrize(("missed_count", "max_count"), [(1, 3), (2, 4), (99, 5)])
def test_a_long_outage_does_not_replace_better_settings(missed_count, max_count, offset, sampler):
    def select_trials(results):
        is_during_outage = results.is_confirmation.cumsum() <= missed_count
        return is_during_outage & (np.arange(len(results.codes)) > 0)

    objective = TwoLevels(0.03, offset, "maximize")
    study = AbsentGroupStudy(objective, select_trials, sampler=sampler).run_study()
    assert study.get_recommended_x() != STABLE_X
    # With a model, one more rival trains beside the repeat.
    rival_count = int(missed_count == 1 and sampler == "gaussian_process")
    assert study.get_results().is_confirmation.sum() <= max_count + rival_count
