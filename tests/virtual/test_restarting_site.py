"""One site's restarts should not cost the others time."""

import numpy as np
import pytest

from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.simulation.scenario_faults import RestartSites
from tests.virtual.support import build_cluster, create_study


@pytest.mark.parametrize("restart_count", [1, 40])
def test_a_restarting_site_does_not_delay_k_other_sites(restart_count):
    restarts = tuple(
        RestartSites(at_seconds=1.0 + index, duration_seconds=0.01, sites=(3, 4))
        for index in range(restart_count)
    )
    study = create_study(1, deadline_base_seconds=60.0)
    cluster = build_cluster(study, latency=0.3, faults=restarts, time_limit_seconds=30.0)
    assert cluster.run_campaign()


def test_spare_rounds_have_a_new_session_before_its_first_plan_aborts_the_older_rounds():
    restart = RestartSites(at_seconds=0.15, duration_seconds=0.01, sites=(3, 4))
    study = create_study(1, seconds_per_epoch=30.0)
    fields = {"site_count": 12, "training_seconds": (30.0,) * 12, "time_limit_seconds": 1.5}
    cluster = build_cluster(study, faults=(restart,), **fields)
    assert not cluster.run_campaign()
    rounds = cluster.find_leader().core.state.rounds.values()
    assert sum(not item.restarted_indices for item in rounds) == 4


def synchronize_first_site(sites, now):
    """Follow the order of a leader's step that answers `Hello`."""
    joined = np.arange(len(sites.is_connected)) == 0
    sites.set_connected(0, True)
    sites.last_message_times[0] = now
    sites.classify_sites(now)
    sites.is_synchronized |= joined
    sites.record_synchronized(joined, joined, now)


def test_a_site_that_disconnects_right_after_its_handshake_does_not_count_as_cut():
    sites = SiteDirectory(build_cluster().roster)
    synchronize_first_site(sites, 1.0)
    sites.set_connected(0, False)
    sites.classify_sites(1.05)
    assert not sites.may_be_cut[0]


def test_a_site_is_awaited_for_a_few_restarts_and_again_once_a_session_lasts():
    sites = SiteDirectory(build_cluster().roster)
    for restart_count in range(6):
        synchronize_first_site(sites, restart_count)
        sites.classify_sites(restart_count + 0.1)
        assert sites.is_flapping[0] == (restart_count > 3)
    sites.classify_sites(10.1)
    assert not sites.is_flapping[0]
