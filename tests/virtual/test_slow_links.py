"""Links that slow down cost the other sites neither their rounds nor their deadlines (P4)."""

import numpy as np
import pytest

from blindtune.protocol import records
from blindtune.simulation.virtual_loop import START_TIME
from tests.virtual.support import build_cluster, limit_offer_rate, list_times, run_without_failures


@pytest.mark.parametrize("slow_sites", [(0, 1), (0, 2, 4, 6)])
def test_plans_continue_while_links_degrade(monkeypatch, slow_sites):
    limit_offer_rate(monkeypatch, 10)
    cluster = build_cluster(
        {
            "trial_count": 200,
            "concurrent_trials": 200,
            "rung_epochs": (1,),
            "deadline_base_seconds": 10.0,
        },
        site_count=12,
        minimum_cohort_size=4,
        group_size=2,
        latency=0.3,
    )
    for seconds, delay in ((5, 1.5), (9, 2.5), (17, 0.0)):
        delays = dict.fromkeys(slow_sites, delay)
        cluster.loop.call_later(seconds, cluster.network.added_delays.update, delays)
    assert run_without_failures(cluster).counts["abandoned"] == 0
    plan_times = list_times(cluster, records.RoundPlanned) - START_TIME
    assert np.diff(plan_times[plan_times < 20]).max() < 2
