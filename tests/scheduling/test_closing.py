"""When an evaluation stops waiting, and which sites its cohort has."""

import numpy as np
import pytest

from blindtune.coordinator.scheduling import progress
from blindtune.coordinator.scheduling.closing import ClosingRule
from blindtune.privacy.effective_size import MIN_SPLIT_WEIGHT
from blindtune.protocol import records
from blindtune.protocol.records import EvaluationKind
from tests.scheduling.support import (
    build_campaign,
    build_fault,
    get_cohorts,
    get_durations,
    run_campaign,
)

ONE_SLOW_GROUP = [1] * 10 + [6] * 2
COMPLETE = [EvaluationKind.COMPLETE]


def test_a_partial_evaluation_waits_only_for_the_groups_that_keep_up():
    result = run_campaign(ONE_SLOW_GROUP, 4, 100)
    assert set(get_cohorts(result).sum(axis=1)) == {10}
    assert get_durations(result).max() < 20


def test_a_partial_evaluation_waits_while_results_keep_arriving():
    site_costs = [1] * 18 + [1.14**power for power in (1, 2, 3, 4) for _ in range(2)]
    assert get_cohorts(run_campaign(site_costs, 8, 40, training_time_log_sigma=0)).all()


@pytest.mark.parametrize("cost_base", [1.0, 1.6])
def test_a_complete_evaluation_waits_for_slow_groups(cost_base):
    fields = {"studies": [{"concurrent_trials": 100}], "kinds": COMPLETE, "cost_base": cost_base}
    result = run_campaign(ONE_SLOW_GROUP, 4, 200, **fields)
    assert get_cohorts(result).all()


def test_a_complete_evaluation_stops_waiting_for_a_group_that_cannot_meet_the_deadline():
    result = run_campaign([1] * 10 + [20] * 2, 4, 170, kinds=COMPLETE)
    assert get_durations(result)[0] > 120
    assert get_durations(result)[-1] < 20


@pytest.mark.parametrize("kind", [EvaluationKind.COMPLETE, EvaluationKind.CONFIRMATION])
def test_a_silent_site_is_not_awaited_until_the_deadline(kind):
    result = run_campaign([1] * 12, 4, 150, kinds=[kind], dropout_probability=0.1)
    assert get_durations(result).max() < 30


def test_evaluations_that_await_a_slow_group_hide_no_dropout_of_the_others(monkeypatch):
    monkeypatch.setattr(progress, "_MAX_QUERY_SIZE", 2)
    fields = {"studies": [{"concurrent_trials": 40}], "dropout_probability": 0.1}
    result = run_campaign([1] * 22 + [6] * 2, 4, 300, kinds=COMPLETE, **fields)
    assert get_durations(result).max() < 100


def test_a_group_that_slows_down_is_awaited_again():
    fault = build_fault("slow_training", 30, sites=[0, 2], cost_factor=5)
    result = run_campaign([1] * 12, 4, 150, kinds=COMPLETE, faults=[fault])
    assert get_cohorts(result)[-10:].all()


def test_a_short_cohort_gets_the_fewest_split_members_with_the_most_budget_left():
    outages = [build_fault("disconnect_sites", 1, sites=[site, site + 1]) for site in (0, 4)]
    result = run_campaign([1] * 16, 10, 60, group_size=4, faults=outages)
    cohorts = get_cohorts(result)
    assert cohorts[:, 8:].all() and set(cohorts.sum(axis=1)) == {10}
    counts = cohorts[:, [1, 2, 3, 5, 6, 7]].sum(axis=0)
    assert counts.min() > counts.max() / 2


def test_a_brief_disconnection_splits_no_group():
    fault = build_fault("disconnect_sites", 9, 2.5, sites=[0, 1])
    result = run_campaign(
        [0.5] + [1] * 7, 6, 20, group_size=4, faults=[fault], training_time_log_sigma=0
    )
    assert get_cohorts(result).all()


def test_with_few_slots_a_partial_evaluation_waits_for_its_margin_groups_too():
    result = run_campaign([1] * 30, 20, 100, training_slots=1, training_time_log_sigma=0.4)
    assert get_cohorts(result).sum(axis=1).min() >= 22


def test_the_finished_members_of_withdrawn_groups_displace_no_whole_group_from_a_margin():
    result = run_campaign([1] * 30, 20, 400, training_slots=1, training_time_log_sigma=0.5)
    assert get_cohorts(result).sum(axis=1).min() >= 22


def test_a_confirmation_waits_for_a_group_that_is_predicted_to_miss_the_deadline_narrowly():
    fault = build_fault("slow_training", 0, 120, sites=[4, 6], cost_factor=1.2)
    result = run_campaign(
        [1] * 4 + [12] * 2,
        4,
        270,
        studies=[{"concurrent_trials": 1}],
        kinds=[EvaluationKind.CONFIRMATION],
        faults=[fault],
        training_time_log_sigma=0,
    )
    assert get_cohorts(result).sum(axis=1).tolist() == [4, 6]


@pytest.mark.parametrize("slot_count", [0, 1])
def test_a_confirmation_waits_for_a_site_whose_group_has_an_absent_member(slot_count):
    result = run_campaign(
        [1] * 6 + [3] * 2,
        4,
        80,
        studies=[{"concurrent_trials": 1, "arrival_seconds": 10}],
        kinds=[EvaluationKind.CONFIRMATION],
        faults=[build_fault("disconnect_sites", 1, sites=[7, 8])],
        training_slots=slot_count,
    )
    assert get_cohorts(result)[:, :7].all()


def test_a_partial_evaluation_with_a_safe_cohort_waits_no_longer_after_a_reconnection():
    outage = build_fault("disconnect_sites", 8, 22, sites=[0, 30])
    campaign = build_campaign(
        [1] * 30, 8, 33, faults=[outage], dropout_probability=0.05, mid_round_dropout_fraction=0.0
    )
    state = campaign.run_campaign().state
    assert state.evaluations.opened_time.min() > state.history.opened_time.max()


def test_a_small_study_beside_a_large_one_does_not_await_silent_sites_until_the_reserve():
    studies = [{"concurrent_trials": count, "seconds_per_epoch": 1.0} for count in (1500, 2)]
    result = run_campaign(
        [1] * 12,
        4,
        25,
        studies=studies,
        kinds=COMPLETE,
        dropout_probability=0.1,
        training_time_log_sigma=0.01,
    )
    history = result.state.history
    is_counted = (history.study_index == 1) & (history.opened_time > result.start_time + 3)
    assert is_counted.sum() > 12 and get_durations(result)[is_counted].max() < 4


@pytest.mark.parametrize(("site_cost", "has_margin"), [(1, False), (12.7, True)])
def test_a_cohort_of_k_gets_split_members_only_in_the_closing_window(site_cost, has_margin):
    faults = [build_fault("disconnect_sites", 0, sites=[site, site + 1]) for site in (0, 4)]
    fields = {"group_size": 4, "faults": faults, "training_time_log_sigma": 0}
    fields |= {"dropout_probability": 0.01, "mid_round_dropout_fraction": 1.0}
    studies = [{"trial_count": 1}]
    result = run_campaign([site_cost] * 16, 8, 134, studies=studies, **fields)
    assert (get_cohorts(result).sum() > 8) == has_margin


def test_no_evaluation_waits_for_a_reconnection_in_its_closing_window():
    """The results arrive after 125 s. The silent site is expected for 2 s more."""
    fields = {"group_size": 4, "faults": [build_fault("disconnect_sites", 125, sites=[0, 1])]}
    result = run_campaign([0.5] + [12.5] * 7, 6, 134, training_time_log_sigma=0, **fields)
    assert get_durations(result).max() < 127


def test_an_outage_of_scattered_sites_raises_no_split_weight():
    """Half of the groups are split, so the usual margin could leave under K / 3 whole members."""
    outages = [
        build_fault("disconnect_sites", 0, sites=[site, site + 1]) for site in range(0, 130, 5)
    ]
    fields = {"group_size": 5, "faults": outages, "dropout_probability": 0.05}
    result = run_campaign([1] * 240, 160, 25, studies=[{"concurrent_trials": 200}], **fields)
    events = (records.decode_record(payload).event for payload in result.payloads)
    plans = [event.plan for event in events if isinstance(event, records.RoundPlanned)]
    weights = np.concatenate([plan.split_weights for plan in plans])
    assert len(weights) >= 200
    assert (weights > MIN_SPLIT_WEIGHT).mean() < 0.02


@pytest.mark.parametrize(
    ("kind", "awaits_return"), [(EvaluationKind.PARTIAL, False), (EvaluationKind.COMPLETE, True)]
)
def test_a_large_partial_cohort_does_not_await_silent_sites(kind, awaits_return):
    """The cut starts before the trainings end at 10 s, and leaves half of the groups whole."""
    cuts = [
        build_fault("disconnect_sites", 9.5, sites=[site, site + 1]) for site in range(0, 120, 4)
    ]
    fields = {
        "group_size": 4,
        "faults": cuts,
        "training_time_log_sigma": 0,
        "kinds": [kind],
        "dropout_probability": 0.05,
    }
    result = run_campaign([1] * 240, 160, 18, studies=[{"concurrent_trials": 5}], **fields)
    assert (get_durations(result).min() > 12.5) == awaits_return


def test_checking_one_group_first_changes_no_plan(monkeypatch):
    site_costs = [1.1**power for power in range(24)]
    faults = [build_fault("disconnect_sites", 30, 10, sites=[20, 23])]
    fields = {"kinds": list(EvaluationKind), "dropout_probability": 0.05, "faults": faults}
    select_blocked, blocked_counts = ClosingRule._select_blocked, []

    def ignore_blocked(*arguments):
        is_blocked = select_blocked(*arguments)
        blocked_counts.append(is_blocked.sum())
        return np.zeros_like(is_blocked)

    expected = build_campaign(site_costs, 8, 80, **fields).run_campaign().payloads
    monkeypatch.setattr(ClosingRule, "_select_blocked", ignore_blocked)
    assert build_campaign(site_costs, 8, 80, **fields).run_campaign().payloads == expected
    assert sum(blocked_counts) > 100
