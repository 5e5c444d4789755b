import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from blindtune.coordinator.leader.resignation import ResignationPolicy
from blindtune.coordinator.rounds.link_timing import LinkTiming
from blindtune.coordinator.scheduling.admission import share_fairly

SITES = np.ones(10, np.bool_)


def run_step(timing, key, start, delays):
    timer = timing.start_timer(key, start, SITES)
    for site_index in sorted(delays, key=delays.get):
        timing.record_response(key, site_index, start + delays[site_index])
    timing.update_lags(start + max(delays.values()))
    return timer


def create_timing_with_a_slow_site():
    timing = LinkTiming(len(SITES), 7)
    for step in range(50):
        run_step(timing, step, step, dict.fromkeys(range(9), 0.6) | {9: 1.0})
    return timing


def test_a_silent_site_costs_only_its_own_timeout():
    timing = create_timing_with_a_slow_site()
    timer = run_step(timing, "silent", 100.0, dict.fromkeys(range(1, 9), 0.6))
    is_fast = np.arange(10) < 9
    assert timing.has_timed_out(timer, is_fast, 100.7, max_lag=1.0)
    assert not timing.has_timed_out(timer, SITES, 100.95, max_lag=1.0)
    assert timing.has_timed_out(timer, SITES, 101.1, max_lag=1.0)


def test_a_delay_that_all_sites_share_expires_none():
    timing = create_timing_with_a_slow_site()
    timer = run_step(timing, "delayed", 60.0, {0: 0.6})
    assert not timing.has_timed_out(timer, SITES, 62.0, max_lag=1.0)
    run_step(timing, "congested", 63.0, dict.fromkeys(range(10), 2.6))
    assert timing.queueing_delay > 0.3


@settings(deadline=None)
@given(st.lists(st.tuples(st.integers(0, 30), st.integers(0, 30))), st.integers(0, 200))
def test_shares_are_max_min_fair(studies, total_count):
    open_counts, demands = [study[0] for study in studies], [study[1] for study in studies]
    shares = share_fairly(open_counts, demands, total_count)
    assert sum(shares) == min(total_count, sum(demands))
    rows = list(zip(open_counts, shares, demands, strict=True))
    assert all(0 <= share <= demand for _, share, demand in rows)
    served_levels = [count + share for count, share, _ in rows if share]
    unserved_levels = [count + share for count, share, demand in rows if share < demand]
    assert max(served_levels, default=0) <= min(unserved_levels, default=10**6) + 1


def test_a_standing_queue_stays_visible():
    timing = create_timing_with_a_slow_site()
    for step in range(60, 360, 3):
        run_step(timing, step, step, dict.fromkeys(range(10), 2.6))
    assert timing.queueing_delay > 1.5


def measure_tenure(policy, start, shortage_start):
    policy.start_term(start)
    times = np.arange(start, start + 1000, 0.5)
    return next(now for now in times if policy.should_resign(now >= shortage_start, now)) - start


def test_a_leader_without_sites_resigns_after_ever_longer_terms():
    policy = ResignationPolicy()
    assert measure_tenure(policy, 0, shortage_start=100) == 102
    assert [measure_tenure(policy, 200, 0) for _ in range(4)] == [16, 32, 60, 60]
    assert measure_tenure(policy, 300, shortage_start=340) == 42
    assert [measure_tenure(policy, start, 0) for start in (400, 1000)] == [16, 8]
