"""The search measures whether the groups that it has rarely had prefer other settings."""

from dataclasses import replace

import numpy as np
import pytest

from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Outcome
from blindtune.search.advice import Steps
from blindtune.search.completeness import spread_complete_codes
from blindtune.search.history import History
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.preferences import MAX_COEFFICIENT_COUNT, PreferenceFitter
from tests.search.test_result_rule import build_results, build_spec, compute_advice, get_x

XS = np.arange(21)
FAST_SITES = np.packbits(np.arange(24) < 20, bitorder="little")
parametrize_samplers = pytest.mark.parametrize("sampler", ["gaussian_process", "random"])


def build_rare_results(complete_xs, slope, offset=0.0, confirmed_xs=(), scale=1.0):
    """The fast groups' score falls by 0.006 per unit of x, and the mean over all has `slope`."""
    true_scores = scale * (0.6 + offset + slope * (XS - 10))
    has_all = np.isin(XS, complete_xs)
    scores = np.where(has_all, true_scores, scale * (0.6 - 0.006 * (XS - 10)))
    confirmations = [(x, true_scores[x]) for x in confirmed_xs]
    results = build_results(dict(enumerate(scores)), confirmations, 0.005 * scale, site_count=24)
    results.cohorts[:21][~has_all], results.is_complete[:21][~has_all] = FAST_SITES, False
    return results


def fit_preferences(results, **fields):
    spec = build_spec(**fields)
    encoder = FeatureEncoder(SearchSpace(spec.search_space))
    return PreferenceFitter(encoder).fit_preferences(History(spec, results))


@parametrize_samplers
@pytest.mark.parametrize("scale", [1, 1e-4])
def test_the_first_confirmation_follows_the_mean_over_all_sites(sampler, scale):
    results = build_rare_results([4, 10, 14], 0.005, scale=scale)
    assert compute_advice(results, sampler=sampler, trial_count=21).steps.codes[0, 0] >= 16


@parametrize_samplers
@pytest.mark.parametrize("offset", [0, -0.08])
def test_a_rare_group_that_is_measured_to_agree_costs_no_confirmation(sampler, offset):
    results = build_rare_results([4, 10, 16], -0.006, offset, confirmed_xs=[0, 1])
    advice = compute_advice(results, sampler=sampler, trial_count=21)
    assert not advice.recommendation.reasons and not len(advice.steps)
    assert get_x(results, advice.recommendation.trial) <= 1
    assert fit_preferences(results).probability < 0.15


@parametrize_samplers
def test_a_confirmation_shows_a_preference_that_the_search_could_not(sampler):
    """The only first rung with the slow group is at the center, which shows no slope."""
    results = build_rare_results([10], 0.005, confirmed_xs=[0])
    assert not fit_preferences(results).is_corrected
    steps = compute_advice(results, sampler=sampler, trial_count=21).steps
    assert (steps.codes[steps.is_complete, 0] >= 10).any()


def test_nothing_is_fitted_while_every_group_is_in_most_releases():
    assert fit_preferences(build_rare_results(XS[2:], 0.005)) is None


@pytest.mark.parametrize("setting_count", [12, 64])
def test_the_size_of_a_fit_is_bounded(setting_count):
    choices = {"type": "categorical", "choices": list("abcdefgh")}
    spec = build_spec()
    space = SearchSpace({f"x{index}": choices for index in range(setting_count)})
    codes = space.sample_codes(np.random.default_rng(0), len(XS))
    history = History(spec, replace(build_rare_results([4, 10], 0.005), codes=codes))
    preferences = PreferenceFitter(FeatureEncoder(space)).fit_preferences(history)
    assert (preferences is None) == (8 * setting_count > MAX_COEFFICIENT_COUNT)


@pytest.mark.parametrize(("complete_xs", "is_spread"), [([9, 10, 11], True), (XS, False)])
def test_complete_first_rungs_spread_once_a_release_lacks_a_group(complete_xs, is_spread):
    spec, codes = build_spec(), np.full((3, 1), 10.0)
    history = History(spec, build_rare_results(complete_xs, 0.005))
    spread_complete_codes(
        SearchSpace(spec.search_space),
        history,
        Steps.create_empty(1),
        codes,
        np.array([True, False, True]),
        np.random.default_rng(0),
    )
    assert (np.abs(codes[:, 0] - 10) > 4).tolist() == [is_spread, False, is_spread]


@parametrize_samplers
@pytest.mark.parametrize("complete_xs", [[4, 10, 16], XS], ids=["always slow", "slow only later"])
def test_a_confirmation_shows_a_preference_that_the_first_rungs_lack(sampler, complete_xs):
    """At the last rung, the slow group has 0.1 + 0.04 x instead of the fast groups' score."""
    results = build_rare_results(complete_xs, -0.006, confirmed_xs=[0, 1])
    results.cohorts[[0, 2, 3], -1] = FAST_SITES
    results.means[-2:, -1] = (5 * results.means[-2:, -1] + [0.1, 0.14]) / 6
    results.means[[0, 2, 3], -1], results.noise_sds[[0, 2, 3], -1] = (
        results.means[[0, 2, 3], 0],
        0.005,
    )
    results.outcomes[[0, 2, 3]] = Outcome.PROMOTED, Outcome.COMPLETED
    advice = compute_advice(results, sampler=sampler, trial_count=21)
    assert advice.recommendation.reasons
    assert (advice.steps.codes[advice.steps.is_complete, 0] >= 10).any()
