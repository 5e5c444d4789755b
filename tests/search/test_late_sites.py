"""A late site has an unknown score. It is no reason to prefer cheaper settings."""

from dataclasses import replace

import numpy as np
import pytest

from blindtune.schema.study import ProvisionalReason
from tests.search.driver import DrivenStudy, build_spec

MAX_TIMELY_X = 0.6


class LargerIsBetter:
    """The score rises with x, equally at all sites. The last fifth of the sites is slow."""

    direction = "maximize"

    def __init__(self, site_count):
        self.search_space = {"x": {"type": "float", "low": 0, "high": 1}}
        self.site_costs = np.linspace(1, 2, site_count)

    def compute_scores(self, site_index, params, epochs):
        return 0.5 + 0.3 * params["x"] + 0 * site_index


class LateSiteStudy(DrivenStudy):
    """The `late_count` slowest sites miss each confirmation above `MAX_TIMELY_X`."""

    late_count = 1

    def get_results(self):
        results, count = super().get_results(), len(self.objective.site_costs)
        trials = np.flatnonzero(results.is_confirmation & ~np.isnan(results.means[:, -1]))
        late_trials = trials[results.codes[trials, 0] > MAX_TIMELY_X]
        is_late = np.arange(count) >= count - self.late_count
        results.cohorts[late_trials, -1] = np.packbits(~is_late, bitorder="little")
        late_sites = {int(trial): np.flatnonzero(is_late).tolist() for trial in late_trials}
        unfinished_sites = {int(trial): [] for trial in trials} | late_sites
        return replace(results, unfinished_sites=unfinished_sites, late_sites=late_sites)


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize(("site_count", "late_count"), [(12, 1), (12, 2), (96, 4)])
def test_an_optimum_with_late_sites_wins_without_further_confirmations(
    site_count, late_count, sampler
):
    objective = LargerIsBetter(site_count)
    study = LateSiteStudy(objective, build_spec(objective, trial_count=40, sampler=sampler))
    study.late_count = late_count
    result, results = study.run_study().advice.recommendation, study.get_results()
    assert results.codes[result.trial, 0] > 0.9
    assert result.reasons == (ProvisionalReason.LATE_SITES,)
    assert results.is_confirmation.sum() <= 2
