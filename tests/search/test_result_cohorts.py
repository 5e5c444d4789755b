"""The result rule on releases whose cohorts differ from the whole roster."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.special import ndtri

from blindtune.schema.study import ProvisionalReason
from blindtune.search.results import Population
from tests.search.test_result_rule import (
    COMMAND_DEFAULT,
    GROUP_INDICES,
    LAST_GROUP,
    build_results,
    compute_result,
    get_x,
    report_sites,
)

RUN_COUNT = 100


def build_cohort_results(first_xs, confirmed_xs, cohorts, means, noise_sd=0.002):
    """`cohorts` and `means` have a row per trial, which is a first rung or a confirmation."""
    count = len(first_xs)
    confirmations = list(zip(confirmed_xs, means[count:], strict=True))
    results = build_results(
        dict(enumerate(means[:count])), confirmations, noise_sd, cohorts.shape[1]
    )
    results.codes[:count, 0] = first_xs
    results.cohorts[:] = np.packbits(cohorts, axis=1, bitorder="little")[:, None]
    return results


def separate_groups(results, site_count):
    return replace(results, population=Population(np.ones(site_count), np.arange(site_count)))


def is_covered(result, score):
    return result.lower_bound <= score <= result.upper_bound


@pytest.mark.parametrize(("late_sites", "max_coverage"), [([], 0.995), ([*range(6)], 1)])
def test_the_interval_covers_if_the_slowest_sites_miss_every_confirmation(late_sites, max_coverage):
    """Of 60 sites, 6 miss the deadline. A site's score correlates with its speed by 0.5."""
    rng, speeds = np.random.default_rng(0), ndtri(np.linspace(0.01, 0.99, 60))
    search_cohorts = speeds > rng.normal(-0.8, 0.8, (20, 1))
    cohorts, hits = np.vstack([search_cohorts, np.tile(np.arange(60) >= 6, (4, 1))]), []
    for _ in range(RUN_COUNT):
        scores = 0.8 + 0.03 * (0.5 * rng.normal() * speeds + 0.75**0.5 * rng.normal(size=60))
        means = rng.normal(cohorts @ scores / cohorts.sum(axis=1), 0.001)
        results = build_cohort_results(range(20), range(4), cohorts, means, 0.001)
        for trial in range(20, 24):
            report_sites(results, trial, late=late_sites)
        hits.append(is_covered(compute_result(separate_groups(results, 60)), scores.mean()))
    assert 0.85 <= np.mean(hits) <= max_coverage


@pytest.mark.parametrize("direction", ["maximize", "minimize"])
def test_the_interval_covers_a_candidate_that_diverges_at_a_few_groups(direction):
    """Each of 40 sites is a group, 4 of them diverge, and each is missing with probability 0.14."""
    rng, site_scores, hits = np.random.default_rng(0), 0.85 * (np.arange(40) >= 4), []
    for cohort in rng.random((RUN_COUNT, 40)) > 0.14:
        means = np.array([0.85, rng.normal(site_scores[cohort].mean(), 0.002)])
        means, score = (
            np.abs((direction == "minimize") - value) for value in (means, site_scores.mean())
        )
        results = build_cohort_results([1], [1], np.array([np.ones(40, np.bool_), cohort]), means)
        result = compute_result(separate_groups(results, 40), direction=direction)
        hits.append(is_covered(result, score))
    assert np.mean(hits) >= 0.8


def build_outage_results(rng, repeat_count, repeat_noise_sd, seed_sd):
    """Confirm x = 1 at all sites, and repeat it while the last group is offline."""
    noise_sds = np.r_[0.001, np.full(repeat_count, repeat_noise_sd)]
    first_score, *scores = rng.normal(0.7, np.hypot(noise_sds, seed_sd))
    confirmations = [(1, first_score), *((1, score, LAST_GROUP) for score in scores)]
    results = build_results({1: 0.7}, confirmations)
    results.noise_sds[1:, 1] = noise_sds
    return results


@pytest.mark.parametrize(
    ("repeat_noise_sd", "repeat_count"),
    [(0.0015, 2), (0.0015, 6), (0.01, 2), (0.01, 6), (0.05, 2), (0.05, 6)],
)
def test_repeats_during_an_outage_do_not_hide_the_seed_variance(repeat_noise_sd, repeat_count):
    rng = np.random.default_rng(0)
    runs = (
        build_outage_results(rng, repeat_count, repeat_noise_sd, 0.01) for _ in range(RUN_COUNT)
    )
    assert np.mean([is_covered(compute_result(results), 0.7) for results in runs]) >= 0.85


def test_the_noise_of_repeats_does_not_widen_the_exported_models_interval():
    rng = np.random.default_rng(0)
    for _ in range(20):
        score = compute_result(build_outage_results(rng, 2, 0.05, 0.0)).model_score
        assert score.upper_bound - score.lower_bound < 0.004


def test_members_of_a_split_group_count_with_the_split_weight():
    """The groups score 0.9, 0.9 and 0.6. The confirmation has two members of the last."""
    site_scores, widths = np.array([0.9, 0.9, 0.6])[GROUP_INDICES], []
    cohorts = np.vstack([np.arange(20)[:, None] % 4 != GROUP_INDICES, np.arange(12) < 10])
    for split_weight in (1.0, 0.1):
        weights = cohorts.astype(np.float64)
        weights[-1, 8:] *= split_weight
        results = build_cohort_results(
            range(20), [3], cohorts, weights @ site_scores / weights.sum(1)
        )
        results.split_weights[-1] = split_weight
        result = compute_result(results)
        assert is_covered(result, 0.8)
        widths.append(result.upper_bound - result.lower_bound)
    assert widths[1] > 1.5 * widths[0]


@pytest.mark.parametrize(
    ("last_score", "has_collapsed", "complete_count"),
    [(0.65, False, 0), (0.65, False, 6), (0.3, True, 0), (0.3, True, 6)],
)
def test_a_group_that_lower_rungs_lack_causes_no_collapse(
    last_score, has_collapsed, complete_count
):
    """The third group scores 0.15 and the others 0.9, which is 0.65 over all sites."""
    is_complete = np.r_[np.arange(20) >= 20 - complete_count, True]
    means = np.where(is_complete, 0.65, 0.9) + np.r_[np.linspace(0, -0.02, 20), last_score - 0.65]
    means[[0, -1]] += 0.03
    cohorts = is_complete[:, None] | (GROUP_INDICES < 2)
    results = build_cohort_results(range(20), [0], cohorts, means)
    result = compute_result(results)
    is_rejected = get_x(results, result.trial) != 0 or ProvisionalReason.LOW_SCORE in result.reasons
    assert is_rejected == has_collapsed


def test_the_shift_of_an_earlier_change_is_not_added_to_a_later_confirmation():
    """x = 5 is confirmed before and after a shift of 0.3, and x = 7 after a second change."""
    periods, xs = np.array([0, 1, 1, 2, 2, 0, 1, 2]), np.array([5, 5, 3, 3, 7, 5, 5, 7])
    means = 0.2 + 0.05 * xs + 0.3 * (periods > 0)
    results = build_cohort_results(xs[:5], xs[5:], periods[:, None] >= GROUP_INDICES, means)
    results = replace(
        results,
        population=replace(results.population, log_index=2),
        outdated_trials=frozenset([5, 6]),
        population_indices=np.column_stack([periods, periods]),
    )
    assert get_x(results, compute_result(results, baseline={"x": 5}).trial) == 7


@pytest.mark.parametrize(
    ("site_count", "seed_count", "common_seed"),
    [
        (12, 12, False),
        (240, 240, False),
        (12, 1, True),
        (240, 1, True),
        pytest.param(240, 1, COMMAND_DEFAULT, id="hidden_seed"),
    ],
)
def test_one_confirmation_covers_the_mean_over_seeds(site_count, seed_count, common_seed):
    """A seed moves a site's score by 0.03, and the noise of the mean is 0.001."""
    rng, is_covered = np.random.default_rng(0), []
    for _ in range(100):
        first_score, score = rng.normal(0.7 + rng.normal(0, 0.03, (2, seed_count)).mean(1), 0.001)
        results = build_results({1: first_score}, [(1, score)], 0.001, site_count)
        result = compute_result(results, common_seed=common_seed)
        is_covered.append(result.lower_bound <= 0.7 <= result.upper_bound)
    assert np.mean(is_covered) >= 0.85


@pytest.mark.parametrize("unseen_score", [0, 1])
def test_a_dropout_that_no_release_has_widens_the_interval_by_only_its_share(unseen_score):
    results = build_results({1: 0.6}, [(1, 0.6, [39])], site_count=40)
    results.cohorts[0] = np.packbits(np.arange(40) < 36, bitorder="little")
    result = compute_result(results)
    assert result.lower_bound <= 0.9 * 0.6 + 0.1 * unseen_score <= result.upper_bound
    assert result.upper_bound - result.lower_bound < 0.1 + 0.05
