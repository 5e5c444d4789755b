"""The noise rules of docs/how-to-plan-budgets.md."""

import numpy as np
import pytest

from tests.privacy.test_planner import COUNTS, create_budget, plan_noise, plan_total_noise


def test_each_rungs_share_follows_the_square_root_of_its_evaluation_count():
    costs = np.array(COUNTS) / np.array(plan_noise([create_budget(floor=0.0)] * 240)) ** 2
    assert costs / costs.sum() == pytest.approx(np.sqrt(COUNTS) / np.sqrt(COUNTS).sum())


@pytest.mark.parametrize(("evaluation_count", "expected_noise"), [(10, 0.03), (1000, 0.3)])
def test_the_mean_noise_of_sites_with_one_record(evaluation_count, expected_noise):
    (total_noise,) = plan_total_noise([create_budget(records=1)] * 240, [evaluation_count], 1, 160)
    mean_noise = total_noise * np.sqrt(240 / (160 - 24)) / 240
    assert mean_noise == pytest.approx(expected_noise, rel=0.15)
