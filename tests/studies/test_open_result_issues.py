"""Wrong results that remain, because the releases do not show the fault."""

import numpy as np
import pytest

from blindtune.schema.study import ResultStatus
from tests.search.test_result_rule import build_results, compute_result, get_x, report_sites
from tests.studies.test_final_result import (
    LINE,
    create_campaign,
    get_recommended_x,
    run_study_with_a_late_loss,
)

DIVERGENCE_RATE = 0.3


def run_unstable_study(seed):
    """Above x = 0.5, a last rung diverges at every site for `DIVERGENCE_RATE` of the seeds."""
    rng = np.random.default_rng(seed)

    def compute_scores(x, rungs):
        has_diverged = (x > 0.5) & (rungs == 2) & (rng.random(len(x)) < DIVERGENCE_RATE)
        return (0.7 + 0.1 * x) * ~has_diverged

    campaign = create_campaign(compute_scores)
    fields = {"trial_count": 8, "total_noise": 0.02, "common_seed": True, "seed": seed}
    study = campaign.create_study(search_space=LINE, **fields)
    campaign.run_to_end()
    return study


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no training has met the divergence")
def test_settings_that_diverge_for_some_seeds_are_not_confirmed():
    for study in map(run_unstable_study, range(5)):
        is_confirmed = study.recommendation.status == ResultStatus.CONFIRMED
        assert not is_confirmed or get_recommended_x(study) <= 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a collapse has the same releases")
def test_a_large_common_overfit_leaves_the_optimum_within_a_small_max_epochs():
    _, study = run_study_with_a_late_loss(1)
    assert abs(get_recommended_x(study) - 0.3) < 0.15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the site has trained nothing")
def test_settings_that_an_offline_site_cannot_train_are_not_confirmed():
    """Site 0 is offline throughout, and its trainer would fail at x = 9."""
    results = build_results({1: 0.7, 9: 0.8}, [(9, 0.8, [0])], site_count=40)
    results.cohorts[:2] = results.cohorts[2]
    report_sites(results, 2, offline=[0])
    result = compute_result(results)
    assert get_x(results, result.trial) == 1 or result.status == ResultStatus.PROVISIONAL
