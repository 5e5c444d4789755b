"""Each round costs every link a fixed number of bytes, so the leader limits their number."""

import numpy as np

from blindtune.protocol import records
from tests.scheduling.support import build_campaign, list_plan_times, run_campaign

STEADY_LOAD = {"studies": [{"seconds_per_epoch": 1.0, "concurrent_trials": 60}], "cost_base": 2.0}


def count_unused_rounds(result):
    events = [records.decode_record(payload).event for payload in result.payloads]
    opened_count = sum(isinstance(event, records.RoundOpened) for event in events)
    return opened_count - len(list_plan_times(result))


def test_160_sites_get_fewer_than_three_rounds_per_second():
    result = run_campaign([1] * 160, 80, 10, **STEADY_LOAD)
    assert 1 / 3 < np.diff(np.unique(list_plan_times(result))).min() < 2 / 3
    assert count_unused_rounds(result) <= 12


def test_a_long_run_prepares_few_rounds_that_it_does_not_use():
    result = run_campaign([1] * 8, 4, 10, **STEADY_LOAD)
    assert count_unused_rounds(result) <= 12 < len(list_plan_times(result)) / 4


def test_an_idle_leader_prepares_only_a_few_rounds():
    assert 2 <= count_unused_rounds(build_campaign([1] * 8, 4, 5).run_campaign()) <= 4
