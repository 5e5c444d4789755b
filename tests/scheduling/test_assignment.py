"""Which groups train an evaluation."""

import numpy as np
import pytest

from blindtune.protocol.records import ConfirmationsPlanned, EvaluationKind, decode_record
from blindtune.simulation.model.slot_time import measure_slot_time
from tests.scheduling.support import (
    build_campaign,
    build_fault,
    get_cohorts,
    get_durations,
    list_assignments,
    list_plan_times,
    run_campaign,
)

SILENT_SITES = {"dropout_probability": 0.08, "mid_round_dropout_fraction": 0.0}


def test_slow_groups_get_fewer_evaluations_and_all_groups_stay_busy():
    result = run_campaign([1] * 6 + [2] * 6, 4, 500, training_slots=1)
    counts = np.sum([sites[-1] for sites in list_assignments(result)], axis=0)
    assert counts[:6].mean() / counts[6:].mean() == pytest.approx(2, abs=0.5)
    # The limit is 0.8, because an assignment has 5 sites and a cohort 4.
    assert result.useful_slot_share > 0.7


@pytest.mark.parametrize("slot_count", [0, 8])
def test_every_site_with_spare_slots_trains_every_trial(slot_count):
    studies = [{"concurrent_trials": 2}]
    result = run_campaign([1] * 12, 4, 40, studies=studies, training_slots=slot_count)
    assert get_cohorts(result).all()


def test_an_assignment_has_a_margin_above_k():
    result = run_campaign([1] * 30, 20, 60, training_slots=1)
    assert {sites[0].sum() for sites in list_assignments(result)[1:]} == {22}


def test_other_groups_replace_those_that_disconnect():
    outage = build_fault("disconnect_sites", 45, sites=[0, 8])
    result = run_campaign([1] * 12, 4, 250, training_slots=1, faults=[outage])
    assert result.state.fallback_release_count == 0


def test_a_silent_site_is_replaced_long_before_the_deadline():
    result = run_campaign([1] * 12, 6, 300, training_slots=1, **SILENT_SITES)
    assert result.state.fallback_release_count == 0
    assert get_durations(result).max() < 90


def test_the_group_of_a_silent_site_does_not_start_the_evaluation():
    result = run_campaign(
        np.linspace(1, 2, 16), 8, 400, training_slots=1, group_size=4, **SILENT_SITES
    )
    assert any((sites[0] & ~sites[-1]).any() for sites in list_assignments(result))


def test_slow_groups_train_complete_evaluations_and_delay_no_others():
    kinds = [EvaluationKind.PARTIAL] * 7 + [EvaluationKind.COMPLETE]
    result = run_campaign([1] * 8 + [5] * 2, 6, 400, training_slots=1, kinds=kinds)
    has_slow_group = get_cohorts(result)[:, 8:].all(axis=1)
    assert has_slow_group.sum() >= 3
    assert get_durations(result)[~has_slow_group].max() < 50
    assert result.state.release_count >= 35


def test_a_complete_evaluation_is_as_precise_as_k_average_sites():
    """The last group has half the weight, so it cannot replace either of the others."""
    result = run_campaign(
        [1] * 4 + [1.5] * 2,
        4,
        250,
        studies=[{"record_cap": 2000}] * 2,
        training_slots=1,
        kinds={0: [EvaluationKind.COMPLETE], 1: [EvaluationKind.PARTIAL]},
        privacy_overrides=[{"sites": [4, 6], "validation_records": 1000}],
    )
    cohorts, is_complete = get_cohorts(result), result.state.history.study_index == 0
    assert is_complete.sum() >= 8
    assert cohorts[is_complete, :4].all()
    assert not cohorts[~is_complete, :4].all()


def test_a_complete_first_rung_joins_the_short_queue_of_a_busy_group():
    """K needs two of the three groups, so the partial evaluations keep all of them busy."""
    kinds = {0: [EvaluationKind.COMPLETE], 1: [EvaluationKind.PARTIAL]}
    studies = [{"concurrent_trials": 1}, {}]
    result = run_campaign([1] * 6, 4, 200, studies=studies, training_slots=1, kinds=kinds)
    cohorts = get_cohorts(result)[result.state.history.study_index == 0]
    assert cohorts.all(axis=1).mean() > 0.8


def test_a_confirmation_awaits_room_at_the_slow_groups_while_another_study_uses_the_slots():
    kinds = {0: [EvaluationKind.COMPLETE], 1: [EvaluationKind.CONFIRMATION]}
    studies = [{}, {"arrival_seconds": 60}]
    result = run_campaign([1] * 8 + [5] * 2, 6, 600, studies=studies, training_slots=1, kinds=kinds)
    is_confirmation = result.state.history.is_confirmation
    assert is_confirmation.sum() >= 3
    assert get_cohorts(result)[is_confirmation].all()


def test_a_confirmation_awaits_no_room_at_a_slow_group_while_k_sites_are_idle():
    kinds = [EvaluationKind.CONFIRMATION]
    result = run_campaign([1] * 8 + [5] * 2, 6, 600, training_slots=1, kinds=kinds)
    assert result.stalls == []
    assert get_cohorts(result).all(axis=1).sum() >= 9


def run_confirmation_in_outage(start_seconds, duration_seconds):
    """A confirmation of 300 s opens at 3,000 s. Its deadline is 3,615 s later."""
    return run_campaign(
        [1] * 12,
        6,
        7000,
        studies=[{"seconds_per_epoch": 300.0, "concurrent_trials": 1, "arrival_seconds": 3000}],
        training_slots=1,
        kinds=[EvaluationKind.CONFIRMATION],
        faults=[build_fault("disconnect_sites", start_seconds, duration_seconds, sites=[0, 1])],
    )


@pytest.mark.parametrize("start_seconds", [2900, 3100])
def test_a_confirmation_outlasts_an_outage(start_seconds):
    assert get_cohorts(run_confirmation_in_outage(start_seconds, 1000))[0].all()


@pytest.mark.parametrize(("start_seconds", "max_seconds"), [(1, 400), (2900, 2500)])
def test_a_confirmation_awaits_a_site_only_while_its_return_is_likely(start_seconds, max_seconds):
    result = run_confirmation_in_outage(start_seconds, 1e6)
    assert not get_cohorts(result)[0, 0]
    assert get_durations(result)[0] < max_seconds


@pytest.mark.parametrize(("return_seconds", "is_late"), [(100, True), (2500, False)])
def test_a_site_is_late_only_if_it_had_half_of_the_deadline(return_seconds, is_late):
    """Site 0 hangs from its return on, and reconnects once more. Site 2 is slow."""
    faults = [
        build_fault("disconnect_sites", 3000, 20, sites=[0, 1]),
        build_fault("disconnect_sites", 1, return_seconds, sites=[0, 1]),
        build_fault("slow_training", 1, sites=[0, 1], cost_factor=100),
    ]
    result = run_campaign(
        [1, 1, 11] + [1] * 9,
        6,
        4000,
        studies=[{"seconds_per_epoch": 300.0, "concurrent_trials": 1, "arrival_seconds": 10}],
        training_slots=1,
        kinds=[EvaluationKind.CONFIRMATION],
        faults=faults,
    )
    events = (decode_record(payload).event for payload in result.payloads)
    event = next(event for event in events if isinstance(event, ConfirmationsPlanned))
    assert result.trainings.site_index[:12].tolist().count(0) == 1
    assert event.unfinished_sites == [[0]]
    assert bool(event.late_sites) == is_late


def test_a_group_that_connects_late_joins_a_confirmation():
    result = run_campaign(
        [1] * 8,
        4,
        20,
        studies=[{"concurrent_trials": 1, "arrival_seconds": 2}],
        training_slots=1,
        kinds=[EvaluationKind.CONFIRMATION],
        faults=[build_fault("disconnect_sites", 1, 3, sites=[6, 8])],
    )
    assert get_cohorts(result).all()


def test_a_site_that_is_idle_after_a_reconnection_is_not_awaited():
    faults = [
        build_fault("disconnect_sites", seconds, 0.5, sites=[0, 12])
        for seconds in range(15, 160, 15)
    ]
    studies = [{"concurrent_trials": 1}]
    result = run_campaign(
        [1] * 10 + [2] * 2,
        4,
        160,
        studies=studies,
        kinds=[EvaluationKind.COMPLETE],
        training_slots=1,
        faults=faults,
        **SILENT_SITES,
    )
    assert result.state.release_count >= 6


def test_other_studies_leave_the_slow_groups_free_for_a_confirmation():
    kinds = {0: [EvaluationKind.COMPLETE], 1: [EvaluationKind.CONFIRMATION]}
    studies = [{}, {"arrival_seconds": 30, "seconds_per_epoch": 10.5, "concurrent_trials": 1}]
    result = run_campaign(
        [0.5] * 8 + [6] * 2, 6, 240, studies=studies, training_slots=1, kinds=kinds
    )
    assert result.state.history.is_confirmation.any()


@pytest.mark.parametrize("slot_count", [1, 2])
def test_slower_groups_replace_all_others_without_a_missed_deadline(slot_count):
    outage = build_fault("disconnect_sites", 80, sites=[0, 4])
    run_campaign([2] * 4 + [4] * 4, 4, 220, training_slots=slot_count, faults=[outage])


LONG_DEADLINES = [{"seconds_per_epoch": 300.0}]
DROPOUTS = {"dropout_probability": 0.05, "group_size": 4}


def test_a_long_deadline_needs_no_margin():
    result = run_campaign([1] * 30, 20, 2000, studies=LONG_DEADLINES, training_slots=1)
    assert np.median([sites[-1].sum() for sites in list_assignments(result)]) == 20


def test_a_slow_site_with_many_slots_adds_no_margin_for_the_other_sites():
    overrides = [{"sites": [0, 2], "training_slots": 16}]
    result = run_campaign(
        [4.5] * 2 + [3] * 58,
        40,
        4000,
        studies=LONG_DEADLINES,
        training_slots=1,
        overrides=overrides,
    )
    assert np.median([sites[-1].sum() for sites in list_assignments(result)]) <= 42


def test_a_dropout_of_the_last_pending_site_adds_no_margin():
    """Site 0 withholds its result, long after the others have reported theirs."""
    campaign = build_campaign(
        [3] + [1] * 11,
        8,
        1000,
        studies=[{"seconds_per_epoch": 300.0, "concurrent_trials": 1}],
        training_slots=1,
        kinds=[EvaluationKind.COMPLETE],
        faults=[build_fault("set_dropout_probability", 0, sites=[0, 1], dropout_probability=1.0)],
        mid_round_dropout_fraction=0.0,
    )
    margin_flags = []

    def record_margins():
        margin_flags.extend(campaign.leader.scheduler.progress.needs_margin)

    for seconds in np.arange(600, 1000, 0.1).tolist():
        campaign.loop.call_at(campaign.loop.start_time + seconds, record_margins)
    assert campaign.run_campaign().state.release_count == 1
    assert margin_flags and not any(margin_flags)


def test_each_study_measures_a_slow_group_that_the_others_keep_busy():
    studies = [{"seconds_per_epoch": 300.0}] * 4
    kinds = [EvaluationKind.COMPLETE]
    result = run_campaign(
        [1] * 8 + [3] * 2, 6, 6000, studies=studies, training_slots=1, kinds=kinds
    )
    indices = result.state.history.study_index[get_cohorts(result)[:, 8:].all(axis=1)]
    assert sorted(indices[:4].tolist()) == [0, 1, 2, 3]


def test_an_assignment_covers_the_dropouts_that_the_sites_have_shown():
    result = run_campaign([1] * 60, 32, 6000, studies=LONG_DEADLINES, training_slots=1, **DROPOUTS)
    sizes = [sites[0].sum() for sites in list_assignments(result)]
    assert (sizes[1], np.median(sizes[-8:])) == (32, 36)


def test_the_mates_of_dropouts_count_towards_k_where_a_group_is_a_small_part_of_it():
    """The expected results of 48 sites are 46.6, of which 42.5 are in whole groups."""
    result = run_campaign([1] * 72, 48, 2400, studies=LONG_DEADLINES, training_slots=1, **DROPOUTS)
    assert np.median([sites[0].sum() for sites in list_assignments(result)[-3:]]) == 48
    assert result.exposure_fractions.max() < 1e-4


def test_aborted_rounds_cost_no_exposure_while_the_deadline_has_time_for_retries():
    dropouts = {"dropout_probability": 0.2, "mid_round_dropout_fraction": 1.0}
    result = run_campaign([1] * 24, 12, 4000, studies=LONG_DEADLINES, training_slots=1, **dropouts)
    assert len(list_plan_times(result)) > 1.5 * result.state.release_count
    assert result.state.fallback_release_count == 0 == result.exposure_fractions.max()


def test_groups_of_unequal_capacity_all_stay_busy_with_trainings_of_unequal_length():
    """K needs 4 of the 6 groups. The two with 8 slots train everything, and the others share."""
    studies = [{"seconds_per_epoch": 300.0}, {"seconds_per_epoch": 2700.0}]
    overrides = [{"sites": [8, 12], "training_slots": 8}]
    costs = [1, 1, 1, 1, 2, 2, 4, 4] + [1] * 4
    result = run_campaign(costs, 8, 25_000, studies=studies, training_slots=1, overrides=overrides)
    slot_time = measure_slot_time(result)
    assert result.duration_seconds < 1.35 * slot_time.roofline_seconds.whole_groups


def test_queued_work_moves_away_from_a_group_that_has_become_slow():
    fault = build_fault("slow_training", 1000, sites=[0, 2], cost_factor=10)
    result = run_campaign(
        [1] * 8, 4, 6000, studies=LONG_DEADLINES, training_slots=1, faults=[fault]
    )
    assert get_durations(result).max() < 6 * 300


def test_an_evaluation_gets_its_margin_before_a_last_attempt_splits_every_group():
    """Most attempts with exactly K sites abort, and a retry can start before the next revision."""
    faults = [
        build_fault("degrade_links", 0, round_trip_ms=600),
        build_fault("set_dropout_probability", 0, sites=[0, 160], dropout_probability=0.06),
    ]
    result = run_campaign(
        [1] * 160,
        120,
        5000,
        studies=LONG_DEADLINES,
        training_slots=1,
        group_size=4,
        faults=faults,
        mid_round_dropout_fraction=1.0,
    )
    assert len(list_plan_times(result)) > 5 * result.state.release_count
    assert result.exposure_fractions.max() < 1e-5
