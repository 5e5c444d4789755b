"""What the sites cannot enforce. journal/ has the arguments."""

import numpy as np
import pytest

from blindtune.crypto.fixed_point import SCALE
from tests.lying_coordinator.coordinator import LyingCoordinator


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a group's sum can be learned")
def test_a_score_stays_hidden_where_all_mates_diverge():
    coordinator = LyingCoordinator(12, 8, 0, group_size=4)
    for index, site in coordinator.sites.items():
        site.compute_score = lambda _, index=index: np.nan if index in (1, 2, 3) else 0.7
    totals = []
    for cohort in (tuple(range(12)), tuple(range(4, 12))):
        coordinator.run_round(coordinator.start_trials(2000), cohorts=[cohort] * 2000)
        parts = (coordinator.sites[index].submissions[-1].remove_masks() for index in cohort)
        totals.append(sum(parts) / SCALE)
    estimates = (totals[0] - totals[1]).reshape(10, -1).mean(axis=1)
    assert np.sqrt(np.mean((estimates - 0.7) ** 2)) > 0.07
