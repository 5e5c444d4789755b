"""Which rivals keep a result provisional, and which of them train."""

from dataclasses import replace

import numpy as np
import pytest

from blindtune.schema.study import Outcome, ProvisionalReason
from tests.search.test_result_rule import (
    LAST_GROUP,
    build_results,
    compute_advice,
    get_x,
    report_sites,
)
from tests.search.test_unmeasured_sites import MEASUREMENTS, add_latencies, down_weight_first_group

UNRESOLVED = (ProvisionalReason.UNRESOLVED_RIVAL,)


@pytest.mark.parametrize("last_x", [16, 18])
def test_a_rival_that_is_unlikely_to_be_much_better_still_trains(last_x):
    """The collapses leave it a chance of over 5%, but an expected improvement below 0.01."""
    scores = {x: round(0.8 - 0.0015 * (x - 10) ** 2, 3) for x in range(21)}
    confirmations = [*((x, 0.5) for x in range(4, last_x + 1, 2)), (2, scores[2])]
    advice = compute_advice(build_results(scores, confirmations), trial_count=1000)
    assert advice.recommendation.reasons == UNRESOLVED and len(advice.steps)


@pytest.mark.parametrize("lead", [0.03, 0.08])
def test_a_group_that_was_late_for_other_settings_does_not_dismiss_a_rival(lead):
    results = build_results({1: 0.7, 5: 0.6, 9: 0.7 + lead}, [(1, 0.7), (5, 0.6, LAST_GROUP)])
    results.cohorts[:3] = results.cohorts[4]
    report_sites(results, 4, late=LAST_GROUP)
    advice = compute_advice(results, trial_count=3)
    assert advice.recommendation.reasons == UNRESOLVED and advice.steps.codes.tolist() == [[9]]


@pytest.mark.parametrize("latency", [16, 24])
def test_a_rival_whose_feasibility_depends_on_an_offline_group_does_not_train_again(latency):
    results = build_results({1: 0.6, 9: 0.7}, [(1, 0.6), (9, 0.7), (9, 0.7)], site_count=40)
    down_weight_first_group(results)
    results = add_latencies(results, [5, latency, 5, latency, latency], noise_sd=1.0)
    fields = {"constraints": ["latency_ms <= 28"], "trial_count": 2}
    advice = compute_advice(results, **fields, **MEASUREMENTS)
    assert advice.recommendation.reasons == UNRESOLVED and not len(advice.steps)


@pytest.mark.parametrize(("score", "expected_x"), [(0.704, 1), (0.708, 1), (0.72, 5)])
def test_a_small_lead_in_the_second_objective_decides_between_confirmed_ties(score, expected_x):
    results = build_results({1: 0.7, 5: 0.7, 9: 0.5}, [(1, 0.7), (5, score)])
    results = add_latencies(results, [20, 30, 150, 20, 30], noise_sd=1.0)
    fields = {"second_objective": "minimize latency_ms", "trial_count": 3}
    advice = compute_advice(results, **fields, **MEASUREMENTS)
    assert get_x(results, advice.recommendation.trial) == expected_x and not len(advice.steps)


@pytest.mark.parametrize("has_roster_change", [False, True])
def test_the_random_sampler_corrects_for_a_low_group_after_a_roster_change(has_roster_change):
    """Only x = 0 is better, and its release is one of those with the group that is 0.3 lower."""
    has_low_group = np.arange(20) % 3 == 0
    scores = 0.7 + 0.002 * np.sin(np.arange(20)) - 0.1 * has_low_group + 0.04 * (np.arange(20) == 0)
    results = build_results(dict(enumerate(scores)), [])
    results.cohorts[~has_low_group] = np.packbits(np.arange(12) < 8, bitorder="little")
    if has_roster_change:
        indices = np.repeat([[0, 0], [5, 5]], 10, axis=0)
        population = replace(results.population, log_index=5)
        results = replace(results, population=population, population_indices=indices)
    assert compute_advice(results, trial_count=20).steps.codes[0, 0] == 0


@pytest.mark.parametrize(("late_count", "expected_x"), [(4, 9), (5, 1)])
def test_an_abandonment_counts_against_settings_only_if_too_few_sites_finished(
    late_count, expected_x
):
    """The last group is always late, so one dropout leaves fewer than K sites."""
    results = build_results({1: 0.6, 9: 0.7}, [(9, np.nan), (9, np.nan), (1, 0.6, LAST_GROUP)])
    results.outcomes[2:4, -1], results.cohorts[2:4] = Outcome.ABANDONED, 0
    for trial in (2, 3):
        report_sites(results, trial, late=range(12 - late_count, 12))
    report_sites(results, 4, late=LAST_GROUP)
    advice = compute_advice(results, trial_count=2)
    assert get_x(results, advice.recommendation.trial) == expected_x


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_a_rarely_measured_half_of_the_sites_may_prefer_other_settings(sampler):
    """The fast group's slope is -0.006 and the slow one's 0.0165, which 3 of 21 releases have."""
    xs = np.arange(21)
    has_both = np.isin(xs, [9, 10, 11])
    scores = 0.65 + np.where(has_both, 0.00525, -0.006) * xs
    results = build_results(dict(enumerate(scores)), [(10, scores[10])], 0.02, site_count=8)
    results.cohorts[:21][~has_both] = np.packbits(np.arange(8) < 4, bitorder="little")
    results.is_complete[:21][~has_both] = False
    advice = compute_advice(results, sampler=sampler, trial_count=21)
    is_distant = np.abs(advice.steps.codes[:, 0] - 10) > 2
    assert advice.recommendation.reasons and advice.steps.is_complete[is_distant].all()
    assert len(advice.steps) and advice.steps.codes.max() > 15


def test_a_rarely_measured_sixth_of_the_sites_may_prefer_other_settings():
    """The mean rises by 0.1 from x = 0 to 20, and that of the fast groups falls by 0.12."""
    xs = np.arange(21)
    has_all = np.isin(xs, [0, 1, 2])
    scores = 0.65 + np.where(has_all, 0.005, -0.006) * xs
    results = build_results(dict(enumerate(scores)), [(0, 0.65), (2, 0.66)], 0.005, site_count=24)
    results.cohorts[:21][~has_all] = np.packbits(np.arange(24) < 20, bitorder="little")
    results.is_complete[:21][~has_all] = False
    assert compute_advice(
        results, sampler="gaussian_process", trial_count=21
    ).recommendation.reasons
