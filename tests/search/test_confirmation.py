from dataclasses import replace

import numpy as np
import pytest
from scipy.special import ndtri

from blindtune.schema.study import Estimate, Outcome, StudySpec
from blindtune.search.confirmation import CandidatePrior, recommend_confirmed
from blindtune.search.final_result import recommend_result
from blindtune.search.history import History
from blindtune.search.model.extrapolation import Extrapolation
from blindtune.search.ranking import Ranker
from blindtune.search.results import Population, StudyResults

SITE_COUNT = 12
GROUP_INDICES = np.arange(SITE_COUNT) // 4
ALL_SITES = np.ones(SITE_COUNT, dtype=np.bool_)
NORMAL_MARGIN = 1.6449


def build_spec(**fields):
    space = {"x": {"type": "int", "low": 0, "high": 20}}
    return StudySpec(name="s", trainer="t", search_space=space, rung_epochs=(1,), **fields)


def build_results(values, means, noise_sd=0.01, cohorts=ALL_SITES, observed=ALL_SITES, weight=1.0):
    """Return one ordinary trial with the `observed` sites, then a confirmation per value.

    The sites that a confirmation lacks are dropouts.
    """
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
        unfinished_sites={trial: [] for trial in range(shape[0])},
    )


def build_predictor(means=0.5, sd=1.0, group_effects=0.0, group_sd=0.0):
    def predict_prior(codes):
        return CandidatePrior(
            np.broadcast_to(means, len(codes)),
            np.full(len(codes), sd),
            np.broadcast_to(group_effects, 3),
            np.full(3, group_sd),
        )

    return predict_prior


def test_there_is_no_result_before_a_confirmation_is_released():
    assert (
        recommend_confirmed(build_spec(), build_results([1], [np.nan]), build_predictor()) is None
    )


def measure_intervals(true_scores, direction):
    """Return the winner's coverage, and its mean error and interval width in units of the noise."""
    rng, spec, rows = np.random.default_rng(0), build_spec(direction=direction), []
    for _ in range(600):
        results = build_results(range(len(true_scores)), rng.normal(true_scores, 0.01))
        result = recommend_confirmed(spec, results, build_predictor())
        values = np.array([result.lower_bound, result.estimate, result.upper_bound])
        rows.append((values - true_scores[result.trial - 1]) / 0.01)
    lower, errors, upper = np.transpose(rows)
    return np.mean((lower <= 0) & (upper >= 0)), errors.mean(), np.mean(upper - lower)


@pytest.mark.parametrize(
    ("count", "spacing", "tolerance"),
    [(8, 0.03, 0.035), (4, 0.02, 0.05), (4, 0.01, 0.05), (2, 0.03, 0.05)],
)
def test_interval_covers_the_winner_of_distinct_candidates(count, spacing, tolerance):
    coverage, _, _ = measure_intervals(0.3 + spacing * np.arange(count), "maximize")
    assert coverage == pytest.approx(0.9, abs=tolerance)


@pytest.mark.parametrize("direction", ["maximize", "minimize"])
def test_tied_candidates_pool_their_confirmations(direction):
    """The best of 8 releases alone is too good by 1.42 standard deviations."""
    coverage, bias, width = measure_intervals(np.full(8, 0.3), direction)
    assert coverage >= 0.9
    assert abs(bias) < 0.6
    assert width < 0.75 * 2 * NORMAL_MARGIN


@pytest.mark.parametrize(("late_sites", "max_coverage"), [([], 0.995), ([*range(6)], 1)])
def test_interval_covers_if_the_slowest_sites_miss_every_confirmation(late_sites, max_coverage):
    """Of 60 sites, 6 miss the deadline. A site's score correlates with its speed by 0.5."""
    rng, speeds = np.random.default_rng(0), ndtri(np.linspace(0.01, 0.99, 60))
    search_cohorts = speeds > rng.normal(-0.8, 0.8, (100, 1))
    cohorts = np.vstack([search_cohorts, np.tile(np.arange(60) >= 6, (4, 1))])
    results = replace(
        build_results(range(103), np.zeros(103), 0.001),
        cohorts=np.packbits(cohorts, axis=1, bitorder="little")[:, None],
        is_confirmation=np.arange(104) >= 100,
        population=Population(np.ones(60), np.arange(60)),
        unfinished_sites=dict.fromkeys(range(100, 104), late_sites),
    )
    prior = CandidatePrior(np.full(4, 0.7), np.full(4, 0.003), np.zeros(60), np.full(60, 0.03))
    is_covered = []
    for _ in range(200):
        scores = 0.8 + 0.03 * (0.5 * rng.normal() * speeds + 0.75**0.5 * rng.normal(size=60))
        means = rng.normal(cohorts @ scores / cohorts.sum(axis=1), 0.001)[:, None]
        result = recommend_confirmed(build_spec(), replace(results, means=means), lambda _: prior)
        is_covered.append(result.lower_bound <= scores.mean() <= result.upper_bound)
    assert 0.85 <= np.mean(is_covered) <= max_coverage


def test_a_release_beyond_the_score_range_keeps_an_interval():
    result = recommend_confirmed(build_spec(), build_results([1], [1.4], 0.1), build_predictor())
    assert (result.lower_bound, result.estimate) == pytest.approx((0.8355, 1), abs=1e-4)


@pytest.mark.parametrize("seed_sd", [0, 0.01, 0.04])
@pytest.mark.parametrize("repeat_count", [2, 8])
def test_repeats_cover_the_score_and_gain_of_the_settings(repeat_count, seed_sd):
    rng, spec = np.random.default_rng(0), build_spec(baseline={"x": 1})
    values, is_covered = np.repeat([1, 2], 1 + repeat_count), []
    for _ in range(300):
        results = build_results(values, rng.normal(0.3 * values, np.hypot(0.01, seed_sd)))
        result = recommend_confirmed(spec, results, build_predictor())
        intervals = (result, 0.6), (result.gain, 0.3)
        is_covered.append(
            [item.lower_bound <= true <= item.upper_bound for item, true in intervals]
        )
    assert np.mean(is_covered, axis=0) == pytest.approx([0.9, 0.9], abs=0.065)


def build_outage_results(rng, repeat_count, repeat_noise_sd, seed_sd):
    """Confirm x = 2 and x = 1 at all sites, and repeat x = 1 while the last group is offline."""
    is_repeat = np.arange(2 + repeat_count) > 1
    noise_sds = np.where(is_repeat, repeat_noise_sd, 0.001)
    means = rng.normal(0.7, np.hypot(noise_sds, seed_sd))
    cohorts = ~is_repeat[:, None] | (GROUP_INDICES < 2)
    results = build_results([2] + [1] * (1 + repeat_count), means, cohorts=cohorts)
    return replace(results, noise_sds=np.r_[0.001, noise_sds][:, None], unfinished_sites={})


@pytest.mark.parametrize("repeat_count", [2, 6])
@pytest.mark.parametrize("repeat_noise_sd", [0.0015, 0.01, 0.05])
def test_repeats_during_an_outage_do_not_hide_the_seed_variance(repeat_noise_sd, repeat_count):
    rng, predictor, is_covered = np.random.default_rng(0), build_predictor(group_sd=0.29), []
    for _ in range(300):
        results = build_outage_results(rng, repeat_count, repeat_noise_sd, 0.01)
        result = recommend_confirmed(build_spec(), results, predictor, results.codes[:, 0] == 1)
        is_covered.append(result.lower_bound <= 0.7 <= result.upper_bound)
    assert np.mean(is_covered) >= 0.85


def test_the_noise_of_repeats_does_not_become_the_seed_variance_of_other_settings():
    rng, widths = np.random.default_rng(0), []
    for _ in range(100):
        results = build_outage_results(rng, 2, 0.05, 0.0)
        results.means[1] = 0.95
        result = recommend_confirmed(build_spec(), results, build_predictor(group_sd=0.29))
        widths.append(result.upper_bound - result.lower_bound)
    assert np.quantile(widths, 0.95) < 0.004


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
    group_sds = np.full(40, 0.02)
    prior = CandidatePrior(scores[-1:], np.full(1, 0.005), 0 * group_sds, group_sds)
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


@pytest.mark.parametrize("direction", ["maximize", "minimize"])
@pytest.mark.parametrize("late_score", [0, 1])
@pytest.mark.parametrize("late_sites", [[11], [8, 9, 10, 11]])
def test_intervals_allow_for_any_score_in_the_group_of_a_late_site(
    late_sites, late_score, direction
):
    cohorts = np.array([ALL_SITES, ~np.isin(np.arange(SITE_COUNT), late_sites)])
    sign = 1 if direction == "maximize" else -1
    results = build_results([1, 2], [0.5, 0.5 + sign * 0.3], 1e-3, cohorts, weight=1 / 1024)
    results.unfinished_sites[2] = late_sites
    spec = build_spec(direction=direction, baseline={"x": 1})

    result = recommend_confirmed(spec, results, build_predictor())

    true_score = (2 * (0.5 + sign * 0.3) + late_score) / 3
    assert result.lower_bound <= true_score <= result.upper_bound
    assert result.gain.lower_bound <= sign * (true_score - 0.5) <= result.gain.upper_bound
    assert result.upper_bound - result.lower_bound < 0.34
    assert result.missing_site_indices == (8, 9, 10, 11)


@pytest.mark.parametrize(("score", "gain"), [(0.64, None), (0.3, Estimate(0.0, 0.0, 0.0))])
def test_baseline_has_no_gain_if_late_sites_could_reverse_the_order(score, gain):
    results = build_results([1, 2], [0.67, score], cohorts=np.array([ALL_SITES, GROUP_INDICES < 2]))
    results.unfinished_sites[2] = [8, 9, 10, 11]
    result = recommend_confirmed(build_spec(baseline={"x": 1}), results, build_predictor())
    assert (result.is_baseline, result.gain) == (True, gain)


@pytest.mark.parametrize(("direction", "sign"), [("maximize", 1), ("minimize", -1)])
def test_baseline_has_no_gain_if_late_sites_could_favor_any_candidate(direction, sign):
    cohorts = np.array([ALL_SITES, ALL_SITES, GROUP_INDICES < 2])
    results = build_results([1, 2, 3], 0.5 + sign * np.array([0.17, 0.14, 0.1]), cohorts=cohorts)
    results.unfinished_sites[3] = [8, 9, 10, 11]
    spec = build_spec(baseline={"x": 1}, direction=direction)
    result = recommend_confirmed(spec, results, build_predictor())
    assert (result.is_baseline, result.gain) == (True, None)


@pytest.mark.parametrize("complete_count", [0, 6])
@pytest.mark.parametrize(("last_score", "has_collapsed"), [(0.65, False), (0.3, True)])
def test_a_group_that_lower_rungs_lack_causes_no_collapse(
    last_score, has_collapsed, complete_count
):
    """The third group scores 0.15 and the others 0.9, which is 0.65 over all sites."""
    is_complete = np.arange(20) >= 20 - complete_count
    means = np.where(is_complete, 0.65, 0.9) + np.linspace(0, -0.02, 20)
    cohorts = np.vstack([is_complete[:, None] | (GROUP_INDICES < 2), ALL_SITES])
    results = build_results([*range(20), 0], [*means, last_score], 0.002, cohorts)
    results = replace(results, is_confirmation=np.arange(22) == 21)
    results.means[0] = np.nan
    assert History(build_spec(), results).has_collapsed[-1] == has_collapsed


@pytest.mark.parametrize(
    ("added_count", "shift", "later_x", "expected_x"),
    [(4, 0.15, 2, 5), (4, -0.15, 7, 7), (3, 0, 1, 5), (6, 0, 4, 5)],
    ids=["lost_in_the_same_period", "lower_level", "large_lead", "identical_sites"],
)
def test_a_former_baseline_is_not_compared_by_its_level(added_count, shift, later_x, expected_x):
    """The score is 0.4 + 0.04 x, and only `later_x` is confirmed after sites have joined."""
    spec, values = build_spec(baseline={"x": 5}), np.array([0, 2, 3, 4, later_x, 5, 2, later_x])
    is_later = np.isin(np.arange(8), [3, 4, 7])
    is_former = np.arange(SITE_COUNT) < SITE_COUNT - added_count
    cohorts = is_former | is_later[:, None]
    results = build_results(values, 0.4 + 0.04 * values + shift * is_later, 0.002, cohorts)
    results.means[0] = np.nan
    results = replace(
        results,
        is_confirmation=np.arange(9) > 5,
        population=Population(np.ones(SITE_COUNT), 1 * ~is_former),
        outdated_trials=frozenset([6, 7]),
        population_indices=9 * np.r_[0, is_later][:, None],
    )
    history, model = History(spec, results), Extrapolation()
    result = recommend_result(spec, history, model, Ranker(model).rank_trials(history), None)
    assert (results.codes[result.trial, 0], result.gain) == (expected_x, None)


def test_the_shift_of_an_earlier_change_is_not_added_to_a_later_confirmation():
    """x = 5 is confirmed before and after a shift of 0.3, and x = 7 after a second change."""
    periods, spec = np.array([0, 1, 1, 2, 2, 0, 1, 2]), build_spec()
    values = np.array([5, 5, 3, 3, 7, 5, 5, 7])
    means = 0.2 + 0.05 * values + 0.3 * (periods > 0)
    results = build_results(values, means, 0.002, periods[:, None] >= GROUP_INDICES)
    results.means[0] = np.nan
    results = replace(
        results,
        is_confirmation=np.arange(9) > 5,
        outdated_trials=frozenset([6, 7]),
        population_indices=np.r_[0, periods][:, None],
    )
    history, model = History(spec, results), Extrapolation()
    ranking = Ranker(model).rank_trials(history)
    result = recommend_result(build_spec(baseline={"x": 5}), history, model, ranking, None)
    assert results.codes[result.trial, 0] == 7
