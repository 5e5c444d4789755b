from dataclasses import replace

import numpy as np
import pytest

from blindtune.schema.study import Estimate, Outcome, StudySpec
from blindtune.search.confirmation import CandidatePrior, recommend_confirmed
from blindtune.search.results import Population, StudyResults

SITE_COUNT = 12
GROUP_INDICES = np.arange(SITE_COUNT) // 4
ALL_SITES = np.ones(SITE_COUNT, dtype=np.bool_)
NORMAL_MARGIN = 1.6449


def build_spec(**fields):
    space = {"x": {"type": "int", "low": 0, "high": 20}}
    return StudySpec(name="s", trainer="t", search_space=space, rung_epochs=(1,), **fields)


def build_results(values, means, noise_sd=0.01, cohorts=ALL_SITES, observed=ALL_SITES, weight=1.0):
    """Return one ordinary trial with the `observed` sites, then a confirmation per value."""
    shape = (len(values) + 1, 1)
    members = np.vstack([observed, np.broadcast_to(cohorts, (len(values), SITE_COUNT))])
    return StudyResults(
        codes=np.reshape([20.0, *values], shape),
        means=np.reshape([0.99, *means], shape),
        noise_sds=np.full(shape, noise_sd),
        outcomes=np.full(shape, Outcome.COMPLETED, dtype=np.uint8),
        cohorts=np.packbits(members, axis=1, bitorder="little")[:, None],
        split_weights=np.full(shape, weight),
        is_complete=np.ones(shape, dtype=np.bool_),
        has_failed=np.zeros(shape, dtype=np.bool_),
        is_confirmation=np.arange(shape[0]) > 0,
        population=Population(np.ones(SITE_COUNT), GROUP_INDICES),
    )


def build_predictor(means=0.5, sd=1.0, group_effects=0.0, group_sd=0.0):
    def predict_prior(codes):
        shape = (len(codes), 3)
        return CandidatePrior(
            np.broadcast_to(means, len(codes)),
            sd**2 * np.eye(len(codes)),
            np.broadcast_to(group_effects, shape),
            np.full(shape, group_sd),
        )

    return predict_prior


def test_there_is_no_result_before_a_confirmation_is_released():
    assert (
        recommend_confirmed(build_spec(), build_results([1], [np.nan]), build_predictor()) is None
    )


@pytest.mark.parametrize(
    ("direction", "spacing"), [("maximize", 0), ("minimize", 0), ("maximize", 0.03)]
)
def test_interval_covers_the_winner_of_tied_and_of_distinct_candidates(direction, spacing):
    rng, spec = np.random.default_rng(0), build_spec(direction=direction)
    true_scores = 0.3 + spacing * np.arange(8)
    is_covered = []
    for _ in range(600):
        results = build_results(range(8), rng.normal(true_scores, 0.01))
        result = recommend_confirmed(spec, results, build_predictor())
        is_covered.append(result.lower_bound <= true_scores[result.trial - 1] <= result.upper_bound)
    assert np.mean(is_covered) == pytest.approx(0.9, abs=0.035)


def test_prior_decides_between_close_confirmations_but_not_against_clear_ones():
    predictor = build_predictor(means=[0.86, 0.80], sd=0.002)
    close, clear = (build_results([1, 2], means, 0.03) for means in ([0.82, 0.83], [0.6, 0.8]))
    assert recommend_confirmed(build_spec(), close, predictor).trial == 1
    assert recommend_confirmed(build_spec(), clear, predictor).trial == 2


def test_missing_group_is_named_and_filled_in_and_repeats_do_not_shrink_its_variance():
    results = build_results([1, 1], [0.9, 0.9], 1e-5, cohorts=GROUP_INDICES < 2)
    predictor = build_predictor(group_effects=[0.1, 0.1, -0.2], group_sd=0.06)
    result = recommend_confirmed(build_spec(), results, predictor)
    assert (result.missing_site_indices, result.confirmation_count) == ((8, 9, 10, 11), 2)
    assert result.estimate == pytest.approx(0.8)
    excess_shares, group_effects = np.array([[1 / 6, 1 / 6, -1 / 3], [0.1, 0.1, -0.2]])
    sampling_sd = np.sqrt(excess_shares**2 @ (0.06**2 + group_effects**2))
    assert result.upper_bound - 0.8 == pytest.approx(NORMAL_MARGIN * sampling_sd, rel=1e-3)


@pytest.mark.parametrize("direction", ["maximize", "minimize"])
def test_interval_covers_a_candidate_that_diverges_at_groups_which_the_model_does_not_know(
    direction,
):
    """Each of 40 sites is a group, 4 of them diverge, and each is missing with probability 0.14."""
    rng, spec = np.random.default_rng(0), build_spec(direction=direction)
    scores = np.abs((direction == "minimize") - 0.85 * (np.arange(40) >= 4))
    group_sds = np.full((1, 40), 0.02)
    prior = CandidatePrior(scores[-1:], np.eye(1) * 0.005**2, 0 * group_sds, group_sds)
    is_covered = []
    for cohort in rng.random((200, 40)) > 0.14:
        results = replace(
            build_results([1], [rng.normal(scores[cohort].mean(), 0.002)], 0.002),
            cohorts=np.packbits([[np.ones(40, np.bool_)], [cohort]], axis=-1, bitorder="little"),
            population=Population(np.ones(40), np.arange(40)),
        )
        result = recommend_confirmed(spec, results, lambda _: prior)
        is_covered.append(result.lower_bound <= scores.mean() <= result.upper_bound)
    assert 0.8 <= np.mean(is_covered) <= 0.95


def test_score_above_the_forecast_does_not_widen_the_interval():
    results = build_results([1], [0.8], cohorts=GROUP_INDICES < 2)
    exact, pessimistic = (
        recommend_confirmed(build_spec(), results, build_predictor(mean, 0.001, group_sd=0.02))
        for mean in (0.8, 0.6)
    )
    assert exact == pessimistic


def test_repeats_that_each_lack_another_group_cancel_the_groups_errors():
    cohorts = np.arange(3)[:, None] != GROUP_INDICES
    results = build_results([1, 1, 1], [0.75, 0.75, 0.9], cohorts=cohorts)
    result = recommend_confirmed(build_spec(), results, build_predictor(group_sd=0.2))
    assert result.missing_site_indices == ()
    assert result.upper_bound == pytest.approx(0.8 + NORMAL_MARGIN * 0.01 / np.sqrt(3), abs=1e-5)


def test_members_of_a_split_group_count_with_the_split_weight():
    mean = (8 * 0.9 + 0.1 * 2 * 0.6) / 8.2
    results = build_results([1], [mean], cohorts=np.arange(SITE_COUNT) < 10, weight=0.1)
    predictor = build_predictor(group_effects=[0.1, 0.1, -0.2])
    assert recommend_confirmed(build_spec(), results, predictor).estimate == pytest.approx(0.8)


def test_interval_allows_for_any_score_at_sites_that_are_in_no_release():
    observed = np.arange(SITE_COUNT) < 9
    results = build_results([1], [0.9], 1e-6, cohorts=observed, observed=observed)
    result = recommend_confirmed(build_spec(), results, build_predictor())
    assert (result.lower_bound, result.upper_bound) == pytest.approx((0.675, 0.925), abs=1e-4)


@pytest.mark.parametrize(("direction", "better"), [("maximize", 0.6), ("minimize", 0.4)])
def test_gain_over_the_baseline_is_positive_in_both_directions(direction, better):
    spec = build_spec(direction=direction, baseline={"x": 1})
    result = recommend_confirmed(spec, build_results([1, 2], [0.5, better]), build_predictor())
    assert (result.trial, result.is_baseline) == (2, False)
    assert result.gain.estimate == pytest.approx(0.1)
    assert result.gain.lower_bound == pytest.approx(0.1 - NORMAL_MARGIN * 0.01 * 2**0.5, abs=1e-5)


def test_baseline_wins_unless_a_confirmation_beats_it_whatever_the_prior():
    results, predictor = build_results([1, 2], [0.71, 0.7], 0.2), build_predictor([0.6, 0.8], 0.01)
    result = recommend_confirmed(build_spec(baseline={"x": 1}), results, predictor)
    assert (result.trial, result.is_baseline, result.gain) == (1, True, Estimate(0.0, 0.0, 0.0))
