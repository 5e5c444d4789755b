"""What the sites cannot enforce. journal/ has the arguments."""

import numpy as np
import pytest

from blindtune.crypto.fixed_point import SCALE
from blindtune.protocol.roster_changes import change_roster
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from tests.lying_coordinator.coordinator import LyingCoordinator, create_ids, create_terms
from tests.lying_coordinator.sites import ObservedSite, create_roster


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


@pytest.mark.parametrize(
    ("added_count", "cohort_size"),
    [
        (0, None),
        (8, 11),
    ],
)
def test_a_trial_is_not_released_again_under_the_next_roster(added_count, cohort_size):
    coordinator = LyingCoordinator(4, 3, 0, group_size=4)
    coordinator.run_round(coordinator.start_trials())
    larger, coordinator.keys = create_roster(4 + added_count, 3, 0)
    added_keys = {site.name: site.identity_key for site in larger.sites[4:]}
    roster = coordinator.roster = change_roster(
        coordinator.roster, added_keys=added_keys, minimum_cohort_size=cohort_size
    )
    for index, key in enumerate(coordinator.keys):
        site = coordinator.sites.setdefault(index, ObservedSite(roster, index, key, 0))
        site.roster = roster
        site.restart()
    coordinator.everyone = coordinator.honest = list(coordinator.sites)
    coordinator.trial_limit = coordinator.round_id = roster.version * IDS_PER_ROSTER_VERSION
    coordinator.synchronize(update=coordinator.create_update(studies=[create_terms(0)]))

    (repeated_id,) = coordinator.start_trials(trial_numbers=create_ids([0]))

    ready_count = sum(repeated_id in site.trainings for site in coordinator.sites.values())
    assert ready_count < roster.minimum_cohort_size
