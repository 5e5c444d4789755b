import numpy as np

from blindtune.coordinator.rounds.link_timing import LinkTiming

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


def test_a_standing_queue_stays_visible():
    timing = create_timing_with_a_slow_site()
    for step in range(60, 360, 3):
        run_step(timing, step, step, dict.fromkeys(range(10), 2.6))
    assert timing.queueing_delay > 1.5


def test_an_unanswered_request_shows_a_queue_until_a_later_one_is_answered():
    timing = create_timing_with_a_slow_site()
    timing.start_timer("unanswered", 60.0, SITES)
    timing.update_lags(63.0)
    assert timing.queueing_delay > 2
    run_step(timing, "answered", 63.0, dict.fromkeys(range(10), 0.6))
    assert timing.queueing_delay < 0.1


def test_a_site_has_a_backlog_until_it_answers_that_request_or_a_later_one():
    timing = create_timing_with_a_slow_site()
    run_step(timing, "missed", 60.0, dict.fromkeys(range(2, 10), 0.6))
    run_step(timing, "later", 62.0, dict.fromkeys(range(1, 10), 0.6))
    assert timing.backlogs.round(3).tolist() == [2.0] + [0.0] * 9
