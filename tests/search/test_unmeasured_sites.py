"""No estimate or status assumes anything about sites that its releases have not measured."""

from dataclasses import replace

import numpy as np
import pytest

from blindtune.schema.study import Outcome, ProvisionalReason, ResultStatus
from tests.search.test_result_rule import (
    LAST_GROUP,
    build_results,
    compute_advice,
    compute_result,
    get_x,
    report_sites,
)

MAX_LATENCY_MS = 200
MEASUREMENTS = {"measurements": {"latency_ms": (0, MAX_LATENCY_MS)}}


def skip_last_group(results, trials):
    """Make `trials` confirmations at K sites, which have not awaited the last group."""
    for trial in trials:
        results.is_complete[trial] = False
        results.unfinished_sites[trial] = results.busy_sites[trial] = LAST_GROUP


def add_latencies(results, latencies, noise_sd=2.0):
    """`latencies` has one element per trial."""
    means = (np.array(latencies)[:, None] + 0 * results.means)[..., None]
    return replace(results, tracked_means=means, tracked_noise_sds=noise_sd + 0 * means)


def down_weight_first_group(results):
    """Site 0 is offline throughout, so its three mates have almost no weight in any release."""
    results.cohorts[:] = np.packbits(
        np.arange(len(results.population.weights)) > 0, bitorder="little"
    )
    results.split_weights[:] = 0.01
    for trial in np.flatnonzero(results.is_confirmation).tolist():
        report_sites(results, trial, offline=[0])


@pytest.mark.parametrize("common_seed", [False, True])
@pytest.mark.parametrize("fast_score", [0.76, 0.8, 0.84])
def test_repeats_at_the_fast_sites_do_not_outvote_a_confirmation_at_all_sites(
    fast_score, common_seed
):
    confirmations = [(9, 0.71), (0, 0.75), *[(9, fast_score, LAST_GROUP), (0, 0.7, LAST_GROUP)] * 3]
    results = build_results({9: 0.74}, confirmations, noise_sd=0.015)
    skip_last_group(results, range(3, 9))
    result = compute_result(results, baseline={"x": 0}, common_seed=common_seed)
    assert result.is_baseline and result.gain.estimate == pytest.approx(-0.04, abs=0.02)


@pytest.mark.parametrize("repeat_count", [1, 4])
def test_repeats_at_the_fast_sites_do_not_hide_a_violated_constraint(repeat_count):
    results = build_results({9: 0.7}, [(9, 0.7), *[(9, 0.7, LAST_GROUP)] * repeat_count])
    results.cohorts[0] = results.cohorts[-1]
    skip_last_group(results, range(2, 2 + repeat_count))
    results = add_latencies(results, [48, 80, *[48] * repeat_count])
    result = compute_result(results, constraints=["latency_ms <= 65"], **MEASUREMENTS)
    assert ProvisionalReason.CONSTRAINTS_NOT_MET in result.reasons
    assert result.goals.estimates[0].lower_bound <= 80 <= result.goals.estimates[0].upper_bound


@pytest.mark.parametrize(("site_count", "is_confirmed"), [(12, False), (24, False), (40, True)])
def test_the_mates_of_an_offline_site_count_as_unmeasured(site_count, is_confirmed):
    results = build_results({9: 0.7}, [(9, 0.7)], site_count=site_count)
    down_weight_first_group(results)
    result = compute_result(results, trial_count=1)
    assert result.reasons == (ProvisionalReason.OFFLINE_SITES,) * (not is_confirmed)


def test_a_constraint_allows_for_any_value_in_a_down_weighted_group():
    results = add_latencies(build_results({9: 0.7}, [(9, 0.7)]), [15, 15])
    down_weight_first_group(results)
    goals = compute_result(results, constraints=["latency_ms <= 50"], **MEASUREMENTS).goals
    assert goals.estimates[0].upper_bound >= (2 * 15 + MAX_LATENCY_MS) / 3
    assert goals.feasibility < 0.9


@pytest.mark.parametrize("is_complete", [False, True])
def test_sites_that_a_confirmation_did_not_await_are_not_named_offline(is_complete):
    results = build_results({9: 0.7}, [(9, 0.7, LAST_GROUP)])
    results.unfinished_sites[1] = results.busy_sites[1] = LAST_GROUP
    results.is_complete[1] = is_complete
    advice = compute_advice(results, trial_count=1)
    result = advice.recommendation
    assert result.reasons == (ProvisionalReason.TOO_FEW_RELEASES,)
    assert (result.missing_sites.offline, result.missing_site_indices) == ((), tuple(LAST_GROUP))
    assert advice.steps.is_complete.tolist() == [True]


@pytest.mark.parametrize("direction", ["maximize", "minimize"])
def test_a_study_whose_trainings_all_diverged_is_not_confirmed(direction):
    rng = np.random.default_rng(0)
    for scores in rng.normal(direction == "minimize", 0.02, (30, 11)):
        best = (np.argmax if direction == "maximize" else np.argmin)(scores[:10])
        results = build_results(dict(enumerate(scores[:10])), [(best, scores[10])], 0.02)
        result = compute_result(results, direction=direction)
        assert result is None or result.status == ResultStatus.PROVISIONAL


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_a_later_release_disproves_a_divergence(sampler):
    """The best settings have the worst score during a warm-up."""
    results = build_results({x: 0.55 * (x < 8) for x in range(12)}, [])
    results.means[:, 1] = np.where(np.arange(12) < 8, 0.62, 0.9)
    results.noise_sds[:], results.outcomes[:] = 0.002, [Outcome.PROMOTED, Outcome.COMPLETED]
    assert get_x(results, compute_result(results, sampler=sampler).trial) >= 8


@pytest.mark.parametrize("is_complete", [False, True])
def test_a_result_needs_a_confirmation_that_awaits_even_a_few_slow_sites(is_complete):
    results = build_results({9: 0.7}, [(9, 0.7, LAST_GROUP)], site_count=240)
    skip_last_group(results, [1])
    results.is_complete[1] = is_complete
    reasons = compute_result(results, trial_count=1).reasons
    assert reasons == (ProvisionalReason.TOO_FEW_RELEASES,) * (not is_complete)


def build_early_outage(site_count, release_count):
    """Site 0 goes offline after `release_count` releases, too noisy to show its group's value."""
    scores = {x: 0.5 + 0.04 * x for x in range(6)}
    results = build_results(scores, [(5, 0.7)], site_count=site_count)
    first_cohort = results.cohorts[0].copy()
    down_weight_first_group(results)
    results.cohorts[:release_count] = first_cohort
    results = add_latencies(results, [10] * 7)
    results.tracked_noise_sds[:release_count] = 20
    return results


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize("release_count", [1, 3])
@pytest.mark.parametrize(("site_count", "has_margin"), [(28, False), (240, True)])
def test_an_early_outage_confirms_a_constraint_only_with_a_margin_for_its_group(
    site_count, has_margin, release_count, sampler
):
    """At 28 sites, a latency of 200 ms in that group gives a mean of 37 ms."""
    results = build_early_outage(site_count, release_count)
    fields = {"constraints": ["latency_ms <= 28"], "sampler": sampler, "trial_count": 6}
    result = compute_result(results, **fields, **MEASUREMENTS)
    assert result.reasons == (ProvisionalReason.OFFLINE_SITES,) * (not has_margin)


@pytest.mark.parametrize(("bound", "is_repeated"), [(35, True), (70, False)])
def test_a_dropout_in_a_rarely_measured_group_is_repeated_if_it_could_break_a_constraint(
    bound, is_repeated
):
    """The search has that group in one noisy release. Its latency of 130 ms gives a mean of 40."""
    results = build_results({x: 0.5 + 0.02 * x for x in range(6)}, [(5, 0.6, [0])], site_count=16)
    results.cohorts[1:] = results.cohorts[-1]
    results = add_latencies(results, [40, *[10] * 6])
    results.tracked_noise_sds[0] = 20
    fields = {"constraints": [f"latency_ms <= {bound}"], "trial_count": 6}
    advice = compute_advice(results, **fields, **MEASUREMENTS)
    assert advice.recommendation.reasons == (ProvisionalReason.TOO_FEW_RELEASES,) * is_repeated
    assert advice.steps.codes.tolist() == [[5]] * is_repeated


def compute_slow_group_result(first_latency, confirmed_latency):
    """The search has the last group in 2 of 10 releases. Those without it have 10 ms."""
    scores = {x: 0.5 + 0.02 * x for x in range(10)}
    results = build_results(scores, [(9, scores[9])], site_count=16)
    is_complete = np.isin(np.arange(10), [1, 5])
    results.cohorts[:10][~is_complete] = np.packbits(np.arange(16) < 12, bitorder="little")
    latencies = [*np.where(is_complete, first_latency, 10), confirmed_latency]
    fields = {"constraints": ["latency_ms <= 40"], "sampler": "gaussian_process", "trial_count": 10}
    results = add_latencies(results, latencies, noise_sd=3.5)
    return compute_result(results, **fields, **MEASUREMENTS)


def test_scatter_from_the_cohorts_does_not_discount_a_confirmation_at_all_sites():
    """Taken for the seeds' effect, that scatter would explain the confirmation's 45 ms."""
    assert compute_slow_group_result(45, 45).goals.feasibility < 0.9


def test_a_slow_group_within_the_bound_leaves_the_result_confirmed():
    assert compute_slow_group_result(25, 25).reasons == ()


@pytest.mark.parametrize("site_count", [48, 240])
def test_a_dropout_confirms_no_constraint_that_its_group_could_break(site_count):
    """A latency of 200 ms in the rarely measured group gives a mean above 13 ms."""
    scores = {x: 0.5 + 0.02 * x for x in range(6)}
    results = build_results(scores, [(5, 0.6, [0])], site_count=site_count)
    results.cohorts[1:] = results.cohorts[-1]
    results = add_latencies(results, [13, *[10] * 6], noise_sd=0.2)
    results.tracked_noise_sds[0] = 20
    fields = {"constraints": ["latency_ms <= 13"], "trial_count": 6}
    assert compute_result(results, **fields, **MEASUREMENTS).reasons != ()


def test_usual_dropouts_need_a_margin_for_only_one_group_of_a_large_consortium():
    """That group's worst latency gives a mean of 13 ms, and that of all twelve one of 48 ms."""
    scores, dropouts = {x: 0.5 + 0.02 * x for x in range(6)}, list(range(0, 240, 20))
    results = build_results(scores, [(5, 0.6, dropouts)], site_count=240)
    results.cohorts[1:] = results.cohorts[-1]
    results = add_latencies(results, [10] * 7, noise_sd=0.2)
    fields = {"constraints": ["latency_ms <= 20"], "trial_count": 6}
    assert compute_result(results, **fields, **MEASUREMENTS).reasons == ()


@pytest.mark.parametrize("cause", ["offline", "late"])
def test_a_constraint_s_probability_agrees_with_an_interval_beyond_its_bound(cause):
    results = build_early_outage(28, 6 if cause == "late" else 1)
    report_sites(results, 6, **{cause: [0]})
    fields = {"constraints": ["latency_ms <= 28"], "trial_count": 6}
    goals = compute_result(results, **fields, **MEASUREMENTS).goals
    assert goals.estimates[0].upper_bound > 28
    assert 0.5 <= goals.feasibility == goals.probabilities[0] < 0.9


def test_forecasts_that_miss_a_slow_group_s_latency_do_not_outweigh_a_confirmation():
    """The mean of all sites is 45 ms, which 2 of the search's 10 releases have."""
    fields = {"constraints": ["latency_ms <= 40"], "sampler": "gaussian_process", "trial_count": 10}
    is_complete = np.isin(np.arange(11), [0, 3, 10])
    for rng in map(np.random.default_rng, range(60)):
        scores = {x: 0.5 + 0.02 * x for x in rng.permutation(20)[:10]}
        results = build_results(scores, [max(scores.items())], site_count=16)
        results.cohorts[~is_complete] = np.packbits(np.arange(16) // 4 != 2, bitorder="little")
        latencies = rng.normal(np.where(is_complete, 45, 10), 3.5)
        result = compute_result(add_latencies(results, latencies, 3.5), **fields, **MEASUREMENTS)
        assert result.status == ResultStatus.PROVISIONAL
