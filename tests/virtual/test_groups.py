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


def test_site_with_a_new_key_and_an_empty_disk_restores_its_charges():
    cluster = build_cluster({"trial_count": 3}, **EIGHT_SITES)
    run_without_failures(cluster)
    expected_units = cluster.sites[0].core.ledger.spent_units
    for process in (*cluster.sites, *cluster.replicas):
        process.stop_process()
    added_keys = {"site-0": cluster._add_site()}
    cluster.roster = change_roster(cluster.roster, revoked_indices=[0], added_keys=added_keys)
    for replica in cluster.replicas:
        replica.start_process(cluster.roster)
    for site in cluster.sites[1:]:
        site.start_process(cluster.roster)
    cluster.loop.run_until(cluster.loop.now + 30)
    assert cluster.sites[8].core.is_synchronized
    assert cluster.sites[8].core.ledger.spent_units / expected_units == pytest.approx(1, abs=1e-14)
    spent_rho = cluster.find_leader().core.state.spent_rho["default"]
    assert spent_rho[8] == spent_rho[0]


@pytest.mark.parametrize("slow_seconds", [1.0, 1000.0])
def test_a_mixed_group_takes_part_and_its_initial_members_never_split(slow_seconds):
    training_seconds = (slow_seconds, *[1.0] * 14)
    cluster = build_cluster(
        {"trial_count": 3}, site_count=12, minimum_cohort_size=8, group_size=4,
        training_seconds=training_seconds,
    )  # fmt: skip
    added_keys = {f"site-{index}": cluster._add_site() for index in (12, 13, 14)}
    cluster.roster = change_roster(cluster.roster, revoked_indices=[3], added_keys=added_keys)
    cluster.rosters[cluster.roster.version] = cluster.roster
    verdict = run_without_failures(cluster)
    assert verdict.counts["study_completed"] == 1
    assert (12 in set().union(*list_cohorts(verdict.state))) == (slow_seconds == 1)
    assert not verdict.state.exposure.spent["default"][12:].any()
