"""P0 against a coordinator that follows every rule, and regresses the totals."""

import numpy as np
import pytest

from tests.lying_coordinator import regression
from tests.lying_coordinator.attacks import ATTACKS

REPEAT_COUNT = 2048


def compute_rms(values):
    return np.sqrt(np.mean(values**2))


@pytest.mark.parametrize("site_count", [8, 24])
def test_random_cohorts_do_not_reveal_score_differences(site_count):
    errors = regression.regress_on_random_cohorts(site_count, 0, REPEAT_COUNT)
    assert compute_rms(errors.observed) > 0.1
    assert errors.standard_errors.min() > 0.1


def test_random_cohorts_reveal_them_without_the_exposure_budget(monkeypatch):
    ATTACKS["split_a_group_beyond_the_budget"].removals[0][0][0].apply(monkeypatch)
    assert compute_rms(regression.regress_on_random_cohorts(8, 0, REPEAT_COUNT).observed) < 0.03


@pytest.mark.parametrize("site_count", [8, 24])
def test_best_estimate_attains_the_bound_on_the_standard_error(site_count):
    errors = regression.spend_all_budgets_on_one_score(site_count, 0)
    assert 0.1 <= errors.standard_errors.min() < 0.115
    assert (np.abs(errors.observed) < 4 * errors.standard_errors).all()
