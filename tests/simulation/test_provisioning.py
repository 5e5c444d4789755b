import numpy as np

from blindtune.protocol.roster import assign_groups
from blindtune.simulation.provisioning import rank_sites
from blindtune.simulation.scenario import load_scenario
from tests.simulation.simulation_support import create_study_table, write_scenario


def test_sites_that_decline_alike_share_groups(tmp_path):
    path = write_scenario(
        tmp_path,
        sites={"count": 24},
        privacy={"overrides": [{"sites": [0, 4], "epsilon": 0}]},
        studies=[create_study_table(enrolled_sites=[0, 20])],
    )
    speeds = np.random.default_rng(0).random(24)
    groups = np.array(assign_groups(rank_sites(load_scenario(path, None), speeds), 4))
    assert len(set(groups[:4])) == len(set(groups[20:])) == 1
    assert (np.diff(groups[4:20][np.argsort(speeds[4:20])]) >= 0).all()


def test_a_slow_site_with_many_slots_shares_a_group_with_fast_ones(tmp_path):
    overrides = [{"sites": [0, 1], "training_slots": 8}]
    path = write_scenario(tmp_path, sites={"count": 4, "training_slots": 1, "overrides": overrides})
    assert assign_groups(rank_sites(load_scenario(path), np.arange(1.0, 5)), 2) == [1, 0, 0, 1]
