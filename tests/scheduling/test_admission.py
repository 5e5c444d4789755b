"""When evaluations open."""

import numpy as np
import pytest

from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.rounds.interface import RoundDurations
from blindtune.coordinator.scheduling.config import SchedulerConfig, create_config
from blindtune.coordinator.scheduling.window import InFlightWindow
from blindtune.schema.errors import InputError
from blindtune.simulation.model.rounds import IdealRoundEngine
from tests.scheduling.support import build_campaign, build_fault, get_durations, run_campaign


def test_queues_stay_short_although_the_deadlines_allow_long_ones():
    result = run_campaign([0.3] * 6, 4, 80, training_slots=1)
    assert get_durations(result).max() < 5 * 3


def test_no_queue_forms_for_a_study_that_needs_most_of_its_deadline():
    result = run_campaign([8] * 6, 4, 400, training_slots=1)
    assert result.state.release_count >= 4


def test_a_short_deadline_does_not_expire_behind_long_trainings():
    studies = [
        {"seconds_per_epoch": 40.0},
        {"seconds_per_epoch": 1.0, "arrival_seconds": 50, "trial_count": 10},
    ]
    result = run_campaign([1] * 6, 4, 220, studies=studies, training_slots=2)
    assert result.state.studies[1].progress.release_count == 10


def test_a_stream_of_short_deadlines_does_not_make_a_queued_training_miss_its_own():
    studies = [{"seconds_per_epoch": 4.0}, {"seconds_per_epoch": 0.3, "priority": 10}]
    run_campaign([5] * 4, 4, 120, studies=studies, training_slots=1, config={"lookahead": 10})


def test_studies_share_slot_time_by_priority():
    studies = [{"seconds_per_epoch": 20.0, "priority": 2}, {"arrival_seconds": 150}]
    result = run_campaign([1] * 6, 4, 450, studies=studies, training_slots=2)
    history = result.state.history
    counts = np.bincount(history.study_index[history.closed_time > result.start_time + 150])
    assert counts[0] == pytest.approx(counts[1], rel=0.25)


def test_no_trial_starts_while_no_group_is_whole_and_the_missing_sites_are_named():
    outages = [build_fault("disconnect_sites", 1, 40, sites=[each, each + 1]) for each in (0, 4)]
    campaign = build_campaign(
        [1] * 8, 5, 30, studies=[{"arrival_seconds": 10}], group_size=4, faults=outages
    )
    state = campaign.run_campaign().state
    assert len(state.studies[0].trials) == 0
    assert campaign.leader.get_awaited_sites("default").tolist() == [0, 4]
    campaign.loop.run_until(campaign.loop.now + 15)
    assert len(state.trials) > 0 == len(campaign.leader.get_awaited_sites("default"))


def test_slot_utilization_is_known_only_for_sites_with_a_limit():
    overrides = [{"sites": [0, 2], "training_slots": 4}]
    campaign = build_campaign(
        [1] * 4, 4, 5, studies=[{"concurrent_trials": 1}], overrides=overrides
    )
    campaign.run_campaign()
    expected = [0.25, 0.25, np.nan, np.nan]
    assert campaign.leader.get_slot_utilization() == pytest.approx(expected, nan_ok=True)


def simulate_window(release_rate, congestion=0.0, deadline=18.0):
    """Return the largest backlog and the last burst of a server that releases at a fixed rate."""
    window = InFlightWindow(SchedulerConfig(), 0, 0.0)
    open_count = release_count = peak_count = 0
    for _ in range(600):
        free_count = window.count_free(np.full(open_count, deadline), deadline, open_count > 0)
        count = min(free_count, int(window.rate / 10) + 1)
        released = min(open_count, release_rate // 10)
        open_count, release_count = open_count + count - released, release_count + released
        window.record_interval(release_count, congestion, count >= window.rate * 0.1, 0.1)
        peak_count = max(peak_count, open_count)
    return peak_count, count


@pytest.mark.parametrize("release_rate", [400, 4000])
def test_the_window_follows_the_release_rate(release_rate):
    peak_count, burst_count = simulate_window(release_rate)
    assert peak_count / release_rate < 12
    assert burst_count == pytest.approx(release_rate / 10, rel=0.05)


def test_congestion_slows_admission():
    assert simulate_window(4000, congestion=2.0)[1] < 10


def test_the_config_names_an_invalid_parameter():
    with pytest.raises(InputError, match=r"deadline_safety = 0.5 must be in \[1, "):
        SchedulerConfig(deadline_safety=0.5)


def test_a_leader_without_releases_opens_only_its_initial_window():
    studies = [{"concurrent_trials": 5000}]
    campaign = build_campaign(
        [1] * 4, 4, 6, studies=studies, config={"initial_rate": 27, "window_safety": 27}
    )
    assert len(campaign.run_campaign().state.trials) == pytest.approx(135 * 0.3, abs=1)


def test_a_slow_site_that_every_cohort_needs_is_not_overbooked_before_it_is_measured():
    result = run_campaign([0.5] * 3 + [7], 4, 300, training_slots=1)
    assert result.state.release_count >= 3


def test_a_leader_with_few_cores_starts_more_slowly():
    rates = [create_config(core_count).initial_rate for core_count in (1, 8, 64)]
    assert rates == [125, 1000, 2000]


def test_a_new_leader_continues_at_the_release_rate_of_the_log():
    config = {"initial_rate": 2, "rate_growth": 1}
    studies = [{"seconds_per_epoch": 0.1, "concurrent_trials": 40, "trial_count": 300}]
    state = run_campaign([1] * 4, 4, 60, studies=studies, config=config).state
    leader = LeaderCore(state, state.roster, 2, state.time, config=SchedulerConfig(**config))
    assert leader.scheduler.admission.window.rate > 10


@pytest.mark.parametrize("waits", [False, True])
def test_a_leader_with_few_cores_opens_nothing_before_its_first_round(monkeypatch, waits):
    monkeypatch.setattr(IdealRoundEngine, "get_next_round", lambda engine: None)
    campaign = build_campaign([1] * 4, 4, 5, config={"waits_for_first_round": waits})
    assert (len(campaign.run_campaign().state.trials) == 0) == waits


@pytest.mark.parametrize(("delay", "is_admitted"), [(0.0, True), (20.0, False)])
def test_nothing_opens_while_rounds_need_half_of_the_deadline(monkeypatch, delay, is_admitted):
    durations = RoundDurations(0.2, 0.1, 0.1, queueing_delay=delay)
    monkeypatch.setattr(IdealRoundEngine, "get_durations", lambda engine: durations)
    assert (len(build_campaign([1] * 4, 4, 9).run_campaign().state.trials) > 0) == is_admitted


def test_studies_prepare_enough_steps_for_a_long_admission_interval():
    config = {"initial_rate": 50, "window_safety": 0.1, "interval_per_site": 2.0}
    studies = [{"concurrent_trials": 5000, "seconds_per_epoch": 100.0}]
    campaign = build_campaign([1] * 4, 4, 42, studies=studies, config=config)
    assert len(campaign.run_campaign().state.trials) > 50 * 30
