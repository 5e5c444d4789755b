"""Small rosters: when a round keeps whole groups."""

import numpy as np
import pytest

from blindtune.protocol.roster_changes import change_roster
from tests.virtual.support import build_cluster, list_cohorts, run_without_failures

EIGHT_SITES = {"site_count": 8, "minimum_cohort_size": 6, "group_size": 4}


@pytest.mark.parametrize(("slowest_seconds", "cohort_size"), [(30.0, 8), (200.0, 6)])
def test_a_group_is_split_only_if_its_slow_site_cannot_meet_the_deadline(
    slowest_seconds, cohort_size
):
    training_seconds = (*np.linspace(3.4, 4.0, 7).tolist(), slowest_seconds)
    study = {"deadline_base_seconds": 100.0, "trial_count": 3}
    cluster = build_cluster(study, training_seconds=training_seconds, **EIGHT_SITES)
    state = run_without_failures(cluster).state
    assert min(map(len, list_cohorts(state))) >= cohort_size
    assert state.release_count == len(state.history)
    assert state.fallback_release_count == (0 if cohort_size == 8 else state.release_count)


def test_a_roster_without_a_remaining_group_splits_every_release():
    cluster = build_cluster(site_count=5, minimum_cohort_size=4, group_size=5)
    cluster.roster = change_roster(cluster.roster, revoked_indices=[0])
    cluster.rosters[cluster.roster.version] = cluster.roster
    verdict = run_without_failures(cluster)
    assert verdict.counts["study_completed"] == 1
    assert verdict.state.fallback_release_count == verdict.state.release_count > 0
