"""When evaluations open."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.scheduling.serving import Serving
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
    run_campaign([5] * 4, 4, 120, studies=studies, training_slots=1)


def test_studies_share_slot_time_by_priority():
    studies = [{"seconds_per_epoch": 20.0, "priority": 2}, {"arrival_seconds": 150}]
    result = run_campaign([1] * 6, 4, 450, studies=studies, training_slots=2)
    history = result.state.history
    counts = np.bincount(history.study_index[history.closed_time > result.start_time + 150])
    assert counts[0] == pytest.approx(counts[1], rel=0.25)


def test_no_trial_starts_while_no_group_is_whole_and_the_missing_sites_are_named():
    outages = [build_fault("disconnect_sites", 1, 40, sites=[site, site + 1]) for site in (0, 4)]
    campaign = build_campaign(
        [1] * 8, 5, 30, studies=[{"arrival_seconds": 10}], group_size=4, faults=outages
    )
    state = campaign.run_campaign().state
    assert len(state.studies[0].trials) == 0
    study, connected = state.studies[0], campaign.leader.sites.is_synchronized
    assert Serving(state).find_awaited_sites(study, connected).tolist() == [0, 4]
    campaign.loop.run_until(campaign.loop.now + 15)
    assert len(state.evaluations) > 0 == len(Serving(state).find_awaited_sites(study, connected))


def test_slot_utilization_is_known_only_for_sites_with_a_limit():
    overrides = [{"sites": [0, 2], "training_slots": 4}]
    campaign = build_campaign(
        [1] * 4, 4, 5, studies=[{"concurrent_trials": 1}], overrides=overrides
    )
    campaign.run_campaign()
    expected = [0.25, 0.25, np.nan, np.nan]
    assert campaign.leader.get_slot_utilization() == pytest.approx(expected, nan_ok=True)


def test_a_slow_site_that_every_cohort_needs_is_not_overbooked_before_it_is_measured():
    result = run_campaign([0.5] * 3 + [7], 4, 300, training_slots=1)
    assert result.state.release_count >= 3


def test_a_small_study_gets_only_the_share_of_its_priority():
    studies = [{"trial_count": 4}] * 3 + [{"trial_count": 100}]
    history = run_campaign([1] * 4, 4, 90, studies=studies, training_slots=1).state.history
    assert np.bincount(history.study_index[:8]).tolist() == [2] * 4


def test_a_wrong_seconds_per_epoch_does_not_change_a_share():
    """The second study's trainings take a quarter of what it declares."""
    campaign = build_campaign([1] * 4, 4, 400, studies=[{}, {}], training_slots=1)
    study = campaign._studies[1]
    campaign._studies[1] = dataclasses.replace(
        study, spec=replace(study.spec, seconds_per_epoch=40.0)
    )
    counts = np.bincount(campaign.run_campaign().state.history.study_index)
    assert counts[0] == pytest.approx(counts[1], rel=0.25)


def test_every_study_gets_a_part_of_each_batch_of_offers():
    studies = [{"concurrent_trials": 2000}] * 8
    trials = build_campaign([1] * 4, 4, 2, studies=studies).run_campaign().state.evaluations
    assert len(set(trials.study_indices[trials.opened_time == trials.opened_time.max()])) == 8


def test_a_new_study_with_a_high_priority_goes_first():
    studies = [*[{"priority": 0.01}] * 20, {"priority": 100, "arrival_seconds": 3}]
    result = run_campaign([1] * 4, 4, 60, studies=studies, training_slots=1)
    history, urgent = result.state.history, result.state.studies[-1]
    opened_time = history.opened_time[history.study_index == urgent.index].min()
    is_later = history.opened_time > urgent.progress.created_time
    assert np.count_nonzero(is_later & (history.opened_time < opened_time)) <= 2


def test_a_study_owes_nothing_for_offers_that_no_other_study_needed():
    studies = [{"concurrent_trials": count, "seconds_per_epoch": 1.0} for count in (400, 80)]
    campaign = build_campaign([1] * 4, 4, 40, studies=studies, cost_base=2.0)
    congestion_time = campaign.loop.start_time + 20

    def limit_offers():
        window = campaign.leader.scheduler.admission.window
        window.count_free_offers = lambda now: 1

    campaign.loop.call_at(congestion_time, limit_offers)
    history = campaign.run_campaign().state.history
    counts = np.bincount(history.study_index[history.opened_time > congestion_time])
    assert counts[0] == pytest.approx(counts[1], rel=0.25)


def test_offers_resume_at_their_earlier_rate_after_an_outage():
    campaign = build_campaign(
        [1] * 8,
        6,
        44,
        studies=[{"concurrent_trials": 2000, "seconds_per_epoch": 1.0}],
        faults=[build_fault("disconnect_sites", 10, 30, sites=[0, 3])],
        training_time_log_sigma=0.3,
    )
    result = campaign.run_campaign()
    times = np.r_[result.state.history.opened_time, result.state.evaluations.opened_time]
    counts, _ = np.histogram(times - result.start_time, [6, 9, 40, 43])
    assert counts[2] > 0.7 * counts[0]


def test_a_high_priority_keeps_its_share_although_each_offer_empties_its_proposals():
    studies = [{"seconds_per_epoch": 1.0, "priority": priority} for priority in (10, 1, 1, 1)]
    history = run_campaign([1] * 4, 4, 150, studies=studies, training_slots=1).state.history
    assert np.mean(history.study_index == 0) == pytest.approx(10 / 13, rel=0.12)
