"""The result rule on given releases: its winner, status, intervals and next batch."""

from dataclasses import replace

import numpy as np
import pytest

from blindtune.schema.study import (
    EndReason,
    GainVerdict,
    MissingSites,
    Outcome,
    ProvisionalReason,
    ResultStatus,
    StudySpec,
)
from blindtune.search.advice import SearchLimits, Steps
from blindtune.search.results import Population, StudyResults
from blindtune.search.search import Search
from blindtune.site.training.runner.code_files import CodeFinder
from blindtune.site.training.runner.trial_number import may_read_trial_number

SITE_COUNT = 12
GROUP_INDICES = np.arange(SITE_COUNT) // 4
LAST_GROUP = [8, 9, 10, 11]
# The default `common_seed` of a command that names its site's seed, while its container ignores it.
COMMAND_DEFAULT = may_read_trial_number(CodeFinder(None, []), ["train", "$BLINDTUNE_SEED"], "")
parametrize_directions = pytest.mark.parametrize("direction", ["maximize", "minimize"])


def build_spec(**fields):
    space = {"x": {"type": "int", "low": 0, "high": 20}}
    defaults = {"rung_epochs": (1, 3), "sampler": "random", "trial_count": 8}
    return StudySpec(name="s", trainer="t", search_space=space, **defaults | fields)


def build_results(first_rungs, confirmations, noise_sd=0.002, site_count=SITE_COUNT):
    """`first_rungs` has a score by x. A confirmation is x, its score, and any `absent` sites.

    The absent sites are dropouts. Their groups are in no cohort.
    """
    rows = [(x, score, np.nan, []) for x, score in first_rungs.items()]
    rows += [(x, np.nan, score, absent[0] if absent else []) for x, score, *absent in confirmations]
    means, groups = np.array([row[1:3] for row in rows]), np.arange(site_count) // 4
    members = np.array([[~np.isin(groups, groups[row[3]])] * 2 for row in rows])
    is_confirmation = np.arange(len(rows)) >= len(first_rungs)
    outcomes = np.where(np.isnan(means), Outcome.NOT_STARTED, [Outcome.PRUNED, Outcome.COMPLETED])
    return StudyResults(
        codes=np.array([row[:1] for row in rows], np.float64),
        means=means,
        noise_sds=noise_sd + 0 * means,
        outcomes=outcomes.astype(np.uint8),
        cohorts=np.packbits(members, axis=2, bitorder="little"),
        split_weights=np.ones(means.shape),
        is_complete=np.ones(means.shape, np.bool_),
        has_failed=np.zeros(means.shape, np.bool_),
        is_confirmation=is_confirmation,
        population=Population(np.ones(site_count), groups),
        unfinished_sites={int(trial): [] for trial in np.flatnonzero(is_confirmation)},
    )


def compute_advice(results, limit_fields=(), **fields):
    steps = Steps.create_empty(1)
    limits = SearchLimits(16, steps, steps.codes, 0, np.inf, np.ones(2), 1.0)
    limits = replace(limits, **dict(limit_fields))
    return Search(build_spec(**fields)).compute_advice(results, limits)


def compute_result(results, **fields):
    return compute_advice(results, **fields).recommendation


def get_x(results, trial):
    return results.codes[trial, 0]


def report_sites(results, trial, offline=(), failed=(), late=()):
    results.unfinished_sites[trial] = [*offline, *failed, *late]
    results.failed_sites[trial], results.late_sites[trial] = list(failed), list(late)


def test_a_result_without_a_confirmation_is_provisional_and_can_have_any_score():
    advice = compute_advice(build_results({1: 0.5, 9: 0.7}, []))
    result = advice.recommendation
    assert (result.trial, result.lower_bound, result.upper_bound) == (1, 0, 1)
    assert (result.status, result.model_score) == (ResultStatus.PROVISIONAL, None)
    assert ProvisionalReason.TOO_FEW_RELEASES in result.reasons
    assert advice.steps.codes[0] == 9 and advice.steps.is_confirmation.all()


def test_only_a_rival_needs_no_complete_cohort():
    results = build_results({1: 0.69, 9: 0.7}, [])
    steps = compute_advice(results, baseline={"x": 20}, trial_count=20).steps
    assert dict(zip(steps.codes[:, 0], steps.is_complete, strict=True)) == {9: 1, 20: 1, 1: 0}


def test_a_new_instance_gives_the_same_result():
    results = build_results({1: 0.69, 9: 0.7}, [(9, 0.72), (1, 0.1)])
    assert compute_result(results) == compute_result(results)


@pytest.mark.parametrize(
    ("limit_fields", "expected_limit"),
    [
        ({"epochs": 2}, EndReason.MAX_EPOCHS),
        ({"time_fraction": 1.0}, EndReason.MAX_SECONDS),
        ({"precision": 0.9}, EndReason.STUDY_BUDGET),
    ],
)
def test_a_limit_blocks_the_batch_and_is_named(limit_fields, expected_limit):
    advice = compute_advice(build_results({1: 0.5, 9: 0.7}, []), limit_fields)
    assert (len(advice.steps), advice.recommendation.blocking_limit) == (0, expected_limit)


@parametrize_directions
@pytest.mark.parametrize(("count", "spacing"), [(8, 0.0), (4, 0.01), (2, 0.03)])
def test_the_interval_covers_the_winner_without_a_selection_bias(count, spacing, direction):
    """The best of 8 equal candidates' releases alone is too good by 1.42 standard deviations."""
    rng, true_scores, rows = np.random.default_rng(0), 0.5 + spacing * np.arange(count), []
    for _ in range(100):
        first_scores, scores = rng.normal(true_scores, 0.01, (2, count))
        results = build_results(dict(enumerate(first_scores)), list(enumerate(scores)), 0.01)
        result = compute_result(results, direction=direction)
        values = np.array([result.lower_bound, result.estimate, result.upper_bound])
        rows.append((values - true_scores[int(get_x(results, result.trial))]) / 0.01)
    lower, errors, upper = np.transpose(rows)
    assert np.mean((lower <= 0) & (upper >= 0)) >= 0.85
    assert abs(errors.mean()) < 0.6 and np.mean(upper - lower) < 4.2


@pytest.mark.parametrize(
    ("repeat_count", "seed_sd", "common_seed"),
    [
        (2, 0, False),
        (2, 0.01, False),
        (2, 0.04, True),
        pytest.param(2, 0.04, COMMAND_DEFAULT, id="hidden_seed"),
        (8, 0, False),
        (8, 0.01, False),
        (8, 0.04, False),
    ],
)
def test_repeats_cover_the_score_and_gain_of_the_settings(repeat_count, seed_sd, common_seed):
    rng, is_covered = np.random.default_rng(0), []
    values = np.repeat([1, 2], 1 + repeat_count)
    for _ in range(300):
        scores = rng.normal(0.3 * values, np.hypot(0.01, seed_sd))
        results = build_results({2: 0.58}, list(zip(values, scores, strict=True)), 0.01)
        result = compute_result(results, baseline={"x": 1}, common_seed=common_seed)
        intervals = (result, 0.6), (result.gain, 0.3)
        is_covered.append([item.lower_bound <= x <= item.upper_bound for item, x in intervals])
    assert np.mean(is_covered, axis=0) == pytest.approx([0.9, 0.9], abs=0.065)


def test_the_exported_model_has_its_own_score_and_a_narrower_interval():
    results = build_results({1: 0.7}, [(1, 0.76), (1, 0.7), (1, 0.73), (1, 0.67)])
    result = compute_result(results)
    assert (result.trial, result.confirmation_count) == (1, 4)
    assert result.lower_bound < 0.7 < 0.725 < result.upper_bound < result.model_score.lower_bound
    assert result.model_score.estimate == pytest.approx(0.76, abs=0.001)


def test_sites_do_not_export_a_confirmation_that_diverged():
    result = compute_result(build_results({1: 0.8}, [(1, 0.0), (1, 0.8), (1, 0.8)]))
    assert (result.trial, result.reasons) == (2, (ProvisionalReason.LOW_SCORE,))
    assert result.model_score.lower_bound > 0.79 > result.upper_bound


def test_a_release_beyond_the_score_range_keeps_an_interval():
    result = compute_result(build_results({1: 0.9}, [(1, 1.15)], 0.1))
    assert 0.7 < result.lower_bound < 0.99 and result.upper_bound == 1


@pytest.mark.parametrize(("scores", "expected_x"), [((0.82, 0.83), 1), ((0.6, 0.8), 15)])
def test_the_search_decides_between_close_confirmations_but_not_clear_ones(scores, expected_x):
    results = build_results({1: 0.86, 15: 0.8}, list(zip((1, 15), scores, strict=True)), 0.03)
    results.noise_sds[:2, 0] = 0.002
    assert get_x(results, compute_result(results).trial) == expected_x


def test_a_small_lead_at_the_last_rung_of_the_search_gets_a_confirmation():
    results = build_results({1: 0.7, 5: 0.7, 9: 0.69}, [(1, 0.78), (5, 0.78)])
    results.means[2, 1], results.noise_sds[2, 1] = 0.8, 0.002
    results.means[0, 1], results.noise_sds[0, 1] = 0.78, 0.002
    advice = compute_advice(results)
    assert advice.recommendation.trial == 2 and advice.steps.codes[0] == 9


@parametrize_directions
@pytest.mark.parametrize(
    ("lead", "noise_sd", "verdict"),
    [
        (0.1, 0.01, GainVerdict.BETTER),
        (-0.1, 0.01, GainVerdict.WORSE),
        (-0.014, 0.017, GainVerdict.INCONCLUSIVE),
        (0.014, 0.017, GainVerdict.INCONCLUSIVE),
    ],
)
def test_the_gain_has_an_interval_and_a_verdict_whichever_side_wins(
    lead, noise_sd, verdict, direction
):
    score = 0.6 + (lead if direction == "maximize" else -lead)
    results = build_results({9: score}, [(9, score), (1, 0.6)], noise_sd)
    result = compute_result(results, baseline={"x": 1}, direction=direction)
    assert (result.is_baseline, result.gain_verdict, result.gain_trial) == (lead < 0, verdict, 1)
    assert result.gain.estimate == pytest.approx(lead, abs=0.003)
    assert result.gain.upper_bound - result.gain.lower_bound > 2 * 1.6 * 2**0.5 * noise_sd


def test_a_dropout_is_down_weighted_and_widens_the_interval_without_a_reason():
    complete, partial = (
        compute_result(build_results({1: 0.8}, [(1, 0.8, absent)], site_count=16))
        for absent in ([], [11])
    )
    assert (partial.reasons, partial.missing_site_indices) == ((), tuple(LAST_GROUP))
    assert partial.missing_sites == MissingSites(down_weighted=tuple(LAST_GROUP))
    assert 0.7 < partial.lower_bound < complete.lower_bound


def test_repeats_that_each_lack_another_group_cancel_the_groups_errors():
    confirmations = [(1, 0.75, [0]), (1, 0.75, [4]), (1, 0.9, [8])]
    result = compute_result(build_results({1: 0.8}, confirmations))
    assert result.missing_site_indices == ()
    assert result.estimate == pytest.approx(0.8, abs=0.005)


@parametrize_directions
@pytest.mark.parametrize("late_score", [0, 1])
@pytest.mark.parametrize("cause", ["failed", "late", "offline"])
def test_intervals_allow_for_any_score_in_the_group_of_an_unfinished_site(
    cause, late_score, direction
):
    sign = 1 if direction == "maximize" else -1
    score = 0.5 + sign * 0.4
    results = build_results({9: score}, [(9, score, [11]), (1, 0.5)], 1e-3)
    report_sites(results, 1, **{cause: [11]})

    result = compute_result(results, baseline={"x": 1}, direction=direction)

    true_score = (2 * score + late_score) / 3
    assert result.lower_bound <= true_score <= result.upper_bound
    assert result.gain.lower_bound <= sign * (true_score - 0.5) <= result.gain.upper_bound
    assert result.upper_bound - result.lower_bound < 0.37
    assert result.missing_sites == MissingSites(**{cause: (11,)}, down_weighted=(8, 9, 10))


@pytest.mark.parametrize(
    ("sites", "reasons"),
    [
        ({"offline": [*range(4)]}, ()),
        ({"offline": [*range(8)]}, (ProvisionalReason.OFFLINE_SITES,)),
        ({"failed": [0]}, (ProvisionalReason.FAILED_SITES,)),
        ({"late": [0]}, (ProvisionalReason.LATE_SITES,)),
    ],
)
def test_only_a_small_outage_confirms_a_result_without_a_site(sites, reasons):
    (absent,) = sites.values()
    results = build_results({1: 0.8}, [(1, 0.8, absent)], site_count=40)
    report_sites(results, 1, **sites)
    advice = compute_advice(results, trial_count=1)
    assert advice.recommendation.reasons == reasons
    assert len(advice.steps) == len(reasons) * ("late" not in sites)

    completed = build_results({1: 0.8}, [(1, 0.8, absent), (1, 0.8)], site_count=40)
    report_sites(completed, 1, **sites)
    result = compute_result(completed, trial_count=1)
    assert (result.trial, result.reasons, result.missing_sites) == (2, (), MissingSites())


@pytest.mark.parametrize("dropouts", [[0], [0, 4]])
def test_a_confirmation_that_lacks_a_third_of_the_sites_by_dropouts_is_repeated(dropouts):
    advice = compute_advice(build_results({1: 0.8}, [(1, 0.8, dropouts)]), trial_count=1)
    assert advice.recommendation.reasons == (ProvisionalReason.TOO_FEW_RELEASES,)
    assert advice.steps.codes.tolist() == [[1]]

    results = build_results({1: 0.8}, [(1, 0.8, [0, 4]), (1, 0.8, [8])])
    assert compute_result(results, trial_count=1).reasons == ()


def test_an_offline_site_that_failed_similar_settings_prevents_a_confirmation():
    confirmations = [(2, 0.79, [0]), (2, 0.79, [0]), (1, 0.8, [0])]
    results = build_results({1: 0.8, 2: 0.79}, confirmations, site_count=40)
    for trial, cause in ((2, "failed"), (3, "failed"), (4, "offline")):
        report_sites(results, trial, **{cause: [0]})
    assert ProvisionalReason.OFFLINE_SITES in compute_result(results).reasons


def test_failures_in_the_search_keep_a_region_from_its_first_confirmation():
    results = build_results({x: 0.6 + x / 200 for x in range(20)}, [])
    has_failed = (np.arange(20)[:, None] >= 12) & (np.arange(SITE_COUNT) == 11)
    results.cohorts[12:] = np.packbits(GROUP_INDICES < 2, bitorder="little")
    bitmaps = np.packbits(has_failed, axis=1, bitorder="little")
    assert compute_advice(replace(results, failure_bitmaps=bitmaps)).steps.codes[0] == 11


@pytest.mark.parametrize(("rival_score", "expected_x"), [(0.5, 1), (0.7, 15)])
def test_settings_that_a_site_cannot_train_win_only_by_a_large_lead(rival_score, expected_x):
    confirmations = [(1, 0.9, [11]), (15, rival_score), (1, 0.9, [11]), (1, 0.9, [11])]
    results = build_results({1: 0.9, 15: rival_score}, confirmations)
    for trial in (2, 4, 5):
        report_sites(results, trial, failed=[11])
    result = compute_result(results)
    assert get_x(results, result.trial) == expected_x
    assert (ProvisionalReason.FAILED_SITES in result.reasons) == (expected_x == 1)


def test_a_baseline_that_lacks_many_sites_is_repeated_beside_the_result():
    results = build_results({9: 0.7}, [(9, 0.7), (1, 0.64, LAST_GROUP)])
    report_sites(results, 2, offline=LAST_GROUP)
    advice = compute_advice(results, baseline={"x": 1}, trial_count=1)
    assert ProvisionalReason.BASELINE_NOT_RELEASED in advice.recommendation.reasons
    assert advice.recommendation.gain_verdict == GainVerdict.INCONCLUSIVE
    assert sorted(advice.steps.codes[:, 0]) == [1, 9]


@pytest.mark.parametrize(
    ("shift", "later_x", "expected_x"), [(0.15, 2, 5), (-0.15, 7, 7), (0, 1, 5)]
)
def test_a_former_baseline_is_not_compared_by_its_level(shift, later_x, expected_x):
    """The score is 0.4 + 0.04 x, and only `later_x` is confirmed after a group has joined."""
    first_rungs = {0: 0.4, 2: 0.48, 3: 0.52, 4: 0.56 + shift, later_x: 0.4 + 0.04 * later_x + shift}
    confirmations = [(5, 0.6, LAST_GROUP), (3, 0.52, LAST_GROUP), (later_x, first_rungs[later_x])]
    results = build_results(first_rungs, confirmations)
    is_later = np.isin(results.codes[:, 0], [4, later_x])
    results.cohorts[~is_later] = np.packbits(GROUP_INDICES < 2, bitorder="little")
    results = replace(
        results,
        population=replace(results.population, log_index=9),
        outdated_trials=frozenset(np.flatnonzero(results.is_confirmation & ~is_later).tolist()),
        population_indices=9 * np.column_stack([is_later, is_later]),
    )
    result = compute_result(results, baseline={"x": 5})
    assert (get_x(results, result.trial), result.status) == (expected_x, ResultStatus.PROVISIONAL)


@pytest.mark.parametrize(("noise_sd", "has_result"), [(0.08, True), (0.02, False)])
def test_a_result_is_withheld_only_if_the_noise_excludes_a_real_score(noise_sd, has_result):
    results = build_results({1: 0.47}, [(1, 0.03), (1, 0.01)], noise_sd)
    results.means[1:, 1] *= noise_sd / 0.02
    result = compute_result(results, trial_count=1)
    assert (result is not None) == has_result
    assert result is None or ProvisionalReason.LOW_SCORE in result.reasons


def test_sporadic_divergence_of_similar_settings_requires_repeats():
    confirmations = [(2, 0.8), (2, 0.0), (2, 0.8), (2, 0.0), (1, 0.8)]
    advice = compute_advice(build_results({1: 0.8, 2: 0.8}, confirmations))
    assert ProvisionalReason.MAY_DIVERGE in advice.recommendation.reasons
    assert advice.steps.codes[0] == 1


def test_one_collapse_of_similar_settings_requires_no_repeats():
    results = build_results({1: 0.8, 2: 0.8}, [(2, 0.0), (1, 0.8), (1, 0.8)])
    assert ProvisionalReason.MAY_DIVERGE not in compute_result(results).reasons


def test_a_poor_candidate_that_exceeds_its_forecast_makes_no_other_a_collapse():
    first_rungs = dict.fromkeys(range(12), 0.816) | {20: 0.39}
    confirmations = [*((x, 0.847) for x in range(12)), (20, 0.55)]
    result = compute_result(build_results(first_rungs, confirmations))
    assert ProvisionalReason.LOW_SCORE not in result.reasons


def test_a_high_noisy_release_of_the_search_makes_no_other_a_collapse():
    """The search has selected x = 20 for a release of an outage, which is 3 deviations too high."""
    results = build_results(dict.fromkeys(range(19), 0.76) | {20: 0.74}, [(1, 0.82)])
    results.means[:20, 1], results.outcomes[:20, 1] = 0.82, Outcome.COMPLETED
    results.noise_sds[:, 1] = 0.002
    results.means[19, 1], results.noise_sds[19, 1] = 1.4, 0.2
    result = compute_result(results)
    assert (get_x(results, result.trial), result.reasons) == (1, ())


def test_settings_at_which_each_site_diverges_by_its_own_seed_are_not_confirmed():
    """Each release lacks another number of the 12 sites' scores of 0.8."""
    scores = 0.8 * np.array([9, 10, 7, 11, 6, 8]) / SITE_COUNT
    results = build_results({1: 0.72, 20: 0.7}, [(1, score) for score in scores], 0.017)
    result = compute_result(results)
    assert get_x(results, result.trial) == 20 or result.reasons


@pytest.mark.parametrize(
    ("first_score", "expected_estimate"), [(0.75, 0.7), (0.7, 0.7), (0.65, 0.73), (0.3, 0.75)]
)
def test_the_last_rung_is_expected_to_add_a_part_of_the_previous_gain(
    first_score, expected_estimate
):
    results = build_results({1: first_score}, [])
    columns = ("means", "noise_sds", "outcomes", "cohorts", "split_weights", "is_complete")
    results = replace(
        results, **{name: getattr(results, name)[:, [0, 0, 1]] for name in (*columns, "has_failed")}
    )
    results.means[0, 1], results.outcomes[0, 0] = 0.7, Outcome.PROMOTED
    limit_fields = {"rung_precisions": np.ones(3)}
    result = compute_result(results, limit_fields=limit_fields, rung_epochs=(1, 3, 9))
    assert result.estimate == pytest.approx(expected_estimate, abs=0.005)
