"""Which confirmations open, given the sites' spare slots and the open confirmations."""

import numpy as np
import pytest

from blindtune.schema.study import Outcome
from tests.search.test_result_rule import build_results, compute_advice, get_x, report_sites

# 20 first rungs have the epochs of 6 confirmations.
FIRST_RUNGS = {x: 0.7 - 0.002 * abs(x - 9) for x in range(20)}


def list_steps(results, trial_count=20, common_seed=False, **limit_fields):
    fields = {"trial_count": trial_count, "common_seed": common_seed}
    steps = compute_advice(results, limit_fields, **fields).steps
    return list(zip(steps.codes[:, 0].tolist(), steps.is_complete.tolist(), strict=True))


@pytest.mark.parametrize(
    ("spare_count", "rival_count", "repeat_count"), [(-1, 0, 0), (0, 1, 0), (2, 1, 2), (99, 1, 4)]
)
def test_optional_confirmations_follow_the_spare_slots(spare_count, rival_count, repeat_count):
    first_rungs = {x: 0.7 - 0.03 * abs(x - 9) for x in range(20)}
    results = build_results(first_rungs, [])
    first, *others = list_steps(results, common_seed=True, spare_count=spare_count)
    assert first == (9, True) and not any(is_complete for _, is_complete in others)
    assert (others.count((9, False)), len(others)) == (repeat_count, repeat_count + rival_count)


@pytest.mark.parametrize(
    "fields", [{"trial_count": 19}, {"common_seed": False}, {"epochs": 15}, {"precision": 5.0}]
)
def test_a_small_study_a_seed_per_site_or_a_tight_limit_gets_no_optional_repeat(fields):
    fields = {"common_seed": True, "spare_count": 99} | fields
    assert (9, False) not in list_steps(build_results(FIRST_RUNGS, []), **fields)


def test_no_optional_confirmation_follows_a_confirmed_result():
    first_rungs = {x: 0.7 - 0.03 * abs(x - 9) for x in range(20)}
    results = build_results(first_rungs, [(9, 0.7)])
    assert list_steps(results, spare_count=99) == []
    assert (9, False) not in list_steps(results, common_seed=True, spare_count=99)


def test_a_repeat_for_offline_sites_does_not_await_an_open_rival():
    results = build_results(FIRST_RUNGS, [(9, 0.7, [11]), (0, np.nan)])
    results.outcomes[-1, -1] = Outcome.OPEN
    report_sites(results, 20, offline=[8, 9, 10, 11])
    assert list_steps(results)[0] == (9, True)


@pytest.mark.parametrize(("lead", "is_rival"), [(0.025, False), (0.04, True), (0.08, True)])
def test_a_rival_without_the_slow_sites_needs_a_material_lead(lead, is_rival):
    slow_sites = [*range(160, 240)]
    results = build_results(FIRST_RUNGS, [(9, 0.7), (8, 0.7 + lead, slow_sites)], site_count=240)
    report_sites(results, 21, offline=slow_sites)
    assert list_steps(results) == [(8, True)] * is_rival
    assert bool(compute_advice(results).recommendation.reasons) == is_rival


@pytest.mark.parametrize(("spare_count", "is_switched"), [(0, True), (-1, False)])
def test_scarce_slots_await_the_first_confirmation_despite_a_small_lead(spare_count, is_switched):
    results = build_results(FIRST_RUNGS, [(2, np.nan)], noise_sd=0.0005)
    results.outcomes[-1, -1] = Outcome.OPEN
    result = compute_advice(results, {"spare_count": spare_count}, trial_count=20).recommendation
    assert (get_x(results, result.trial) != 2) == is_switched


@pytest.mark.parametrize("spare_count", [0, 3])
def test_only_idle_slots_repeat_a_result_after_one_collapse_of_similar_settings(spare_count):
    results = build_results(FIRST_RUNGS, [(8, 0.0), (9, 0.7), (10, 0.698)])
    steps = list_steps(results, common_seed=True, spare_count=spare_count)
    assert ((9, False) in steps) == bool(spare_count)


@pytest.mark.parametrize("rival_count", [1, 4])
def test_a_doubt_about_the_winner_repeats_the_winner_and_not_a_rival(rival_count):
    """Settings that are similar to the winner's have diverged, and the rival trails by 0.05."""
    confirmations = [(9, 0.8), (8, 0.0), *[(20, 0.75)] * rival_count]
    results = build_results({8: 0.8, 9: 0.8, 20: 0.75}, confirmations)
    advice = compute_advice(results, {"spare_count": -1, "step_count": 1}, trial_count=40)
    assert advice.recommendation.reasons and advice.steps.codes.tolist() == [[9]]


def test_a_clear_winner_is_confirmed_with_one_slot_after_other_settings_have_diverged():
    scores, confirmations = {8: 0.0, 9: 0.8, 20: 0.75}, [(9, 0.8), (8, 0.0)]
    while True:
        results = build_results({8: 0.8, 9: 0.8, 20: 0.75}, confirmations)
        advice = compute_advice(results, {"spare_count": -1, "step_count": 1}, trial_count=40)
        if not len(advice.steps):
            break
        confirmations += [(x, scores[x]) for x in advice.steps.codes[:, 0].astype(int)]
    assert (get_x(results, advice.recommendation.trial), advice.recommendation.reasons) == (9, ())
    assert confirmations.count((20, 0.75)) <= 1


@pytest.mark.parametrize("pending_count", [0, 1])
def test_sites_that_several_releases_lack_need_only_one_confirmation(pending_count):
    confirmations = [(9, 0.7, [11])] * 2 + [(9, np.nan)] * pending_count
    results = build_results({9: 0.7}, confirmations)
    results.outcomes[3:, -1], results.is_complete[1:3] = Outcome.OPEN, False
    for trial in (1, 2):
        report_sites(results, trial, offline=[8, 9, 10, 11])
    assert list_steps(results, trial_count=1) == [(9, True)] * (1 - pending_count)


def test_a_large_roster_does_not_repeat_a_confirmation_for_its_dropouts():
    results = build_results({9: 0.7}, [(9, 0.7, [*range(0, 132, 4)])], site_count=240)
    advice = compute_advice(results, trial_count=1)
    assert (advice.recommendation.reasons, len(advice.steps)) == ((), 0)


def test_rivals_open_beside_the_replacement_of_a_diverged_winner_one_slot_at_a_time():
    steps = list_steps(build_results(FIRST_RUNGS, [(9, 0.0)]), spare_count=-1)
    (replacement_x, _), *rivals = steps
    results = build_results(FIRST_RUNGS, [(9, 0.0), (replacement_x, np.nan)])
    results.outcomes[-1, -1] = Outcome.OPEN
    assert rivals and len(list_steps(results, spare_count=-1)) == len(rivals)


@pytest.mark.parametrize(("lead", "is_complete"), [(0.002, False), (0.015, True)])
def test_a_rival_that_will_probably_win_trains_at_every_site(lead, is_complete):
    results = build_results({8: 0.7 + lead, 9: 0.7, 0: 0.5}, [(9, np.nan)], noise_sd=0.0005)
    results.outcomes[-1, -1] = Outcome.OPEN
    advice = compute_advice(results, {"spare_count": -1}, trial_count=40)
    assert get_x(results, advice.recommendation.trial) == 9
    assert list_steps(results, trial_count=40, spare_count=-1) == [(8, is_complete)]
