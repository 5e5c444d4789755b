"""Results under tight limits, and after repeats and extensions."""

import re
from itertools import cycle, product

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import ConfirmStudy, EnqueueTrials, ExtendStudy
from blindtune.schema.errors import InputError
from blindtune.schema.study import EndReason, ProvisionalReason
from tests.studies.test_accepted_requests import complete_study
from tests.studies.test_final_result import LINE, RUNG_EPOCHS, create_campaign, get_recommended_x


def run_small_study(baseline_lead, max_epochs, rung_epochs=RUNG_EPOCHS, **fields):
    campaign = create_campaign(lambda x, rungs: 0.7 + baseline_lead * (x == 0.125))
    study = campaign.create_study(
        search_space=LINE,
        baseline={"x": 0.125},
        rung_epochs=rung_epochs,
        max_epochs=max_epochs,
        total_noise=0.01,
        **{"trial_count": 20} | fields,
    )
    campaign.run_to_end()
    assert study.progress.assigned_epochs <= max_epochs
    return study


@pytest.mark.parametrize("concurrent_trials", [1, 4])
@pytest.mark.parametrize("baseline_lead", [-0.25, 0.25])
@pytest.mark.parametrize(
    ("max_epochs", "rung_epochs"),
    [(55, RUNG_EPOCHS), *product([81, 100, 107, 108], [RUNG_EPOCHS, (27,)])],
)
def test_a_better_baseline_wins_with_a_small_max_epochs(
    max_epochs, rung_epochs, baseline_lead, concurrent_trials
):
    study = run_small_study(
        baseline_lead, max_epochs, rung_epochs, concurrent_trials=concurrent_trials
    )
    assert (
        (get_recommended_x(study) == 0.125)
        == study.recommendation.is_baseline
        == (baseline_lead > 0)
    )


@pytest.mark.parametrize("trial_count", [1, 4])
@pytest.mark.parametrize("baseline_lead", [-0.25, 0.25])
def test_the_epochs_that_the_search_leaves_measure_the_gain(baseline_lead, trial_count):
    gain = run_small_study(baseline_lead, 100, trial_count=trial_count).recommendation.gain
    assert gain and gain.estimate == pytest.approx(-baseline_lead, abs=0.01)


def test_repeats_compare_the_baseline_with_a_candidate_that_has_no_confirmation():
    campaign = create_campaign(lambda x, rungs: 0.7 + 0.25 * (x == 0.125))
    study = campaign.create_study(
        search_space=LINE, baseline={"x": 0.125}, max_epochs=30, total_noise=0.01
    )
    campaign.run_to_end(lambda trials: trials.is_confirmation & (trials.codes[:, 0] != 0.125))
    campaign.execute_command(ConfirmStudy("study", 2, max_epochs=100))
    campaign.run_to_end()
    assert study.recommendation.is_baseline and study.recommendation.gain is not None


def test_a_worse_baseline_does_not_replace_a_diverged_candidate():
    campaign = create_campaign(lambda x, rungs: (0.3 + 0.6 * x) * ((x < 1) | (rungs < 3)))
    fields = {"trial_count": 9, "rung_epochs": RUNG_EPOCHS, "max_epochs": 100, "total_noise": 0.01}
    study = campaign.create_study(
        search_space=LINE, baseline={"x": 0.125}, enqueued=({"x": 1},), **fields
    )
    for _ in range(100):  # Each step has an advice while evaluations are open.
        campaign.replace_leader()
        campaign.open_evaluations()
        campaign.replace_leader()
        campaign.run_steps(1)
    campaign.run_to_end()
    assert 0.5 < get_recommended_x(study) < 1


def test_a_worse_baseline_leaves_the_only_confirmation_of_an_extension():
    campaign = create_campaign(lambda x, rungs: 0.3 + 0.4 * x + 0.1 * (x == 1))
    fields = {"trial_count": 9, "rung_epochs": RUNG_EPOCHS, "max_epochs": 60, "total_noise": 0.01}
    study = campaign.create_study(search_space=LINE, baseline={"x": 0.125}, **fields)
    campaign.run_to_end()
    campaign.execute_command(ExtendStudy("study", 12, max_epochs=90))
    campaign.execute_command(EnqueueTrials("study", [{"x": 1}]))
    campaign.run_to_end()
    assert (get_recommended_x(study), study.recommendation.confirmation_count) == (1, 1)


def test_an_abandoned_confirmation_of_the_baseline_runs_again():
    campaign = create_campaign(lambda x, rungs: 0.7 + 0.25 * (x == 0.125))
    study = campaign.create_study(search_space=LINE, baseline={"x": 0.125}, total_noise=0.01)
    while not study.trials.is_confirmation.any():
        campaign.release_evaluations()
        campaign.open_evaluations()
    campaign.abandon_evaluations()
    campaign.replace_leader()
    campaign.run_to_end()
    assert study.recommendation.is_baseline


def run_study_with_last_rung_lead(max_epochs, rung_epochs):
    """The baseline leads by 0.25 at the last rung, and trails by 0.25 at the others."""
    leads = np.where(np.array(rung_epochs) == 27, 0.25, -0.25)
    campaign = create_campaign(lambda x, rungs: 0.7 + leads[rungs] * (x == 0.125))
    study = campaign.create_study(
        search_space=LINE,
        baseline={"x": 0.125},
        trial_count=20,
        rung_epochs=rung_epochs,
        max_epochs=max_epochs,
        total_noise=0.01,
    )
    campaign.run_to_end()
    return campaign, study


@pytest.mark.parametrize(
    ("max_epochs", "rung_epochs"), [(81, (27,)), (55, RUNG_EPOCHS), (100, RUNG_EPOCHS)]
)
def test_a_baseline_that_leads_at_the_last_rung_wins_with_a_small_max_epochs(
    max_epochs, rung_epochs
):
    _, study = run_study_with_last_rung_lead(max_epochs, rung_epochs)
    assert get_recommended_x(study) == 0.125


@pytest.mark.parametrize(
    ("max_epochs", "rung_epochs", "required"), [(54, RUNG_EPOCHS, 55), (80, (27,), 81)]
)
def test_a_max_epochs_without_room_for_the_baseline_is_refused(max_epochs, rung_epochs, required):
    with pytest.raises(InputError, match=f"max_epochs = {max_epochs} must be at least {required}"):
        run_study_with_last_rung_lead(max_epochs, rung_epochs)


def extend_repeated_study(scores, seed_effects=()):
    """Confirm x = 0 seven times, and then extend the study to x = 1.

    `scores` is indexed by x, and `seed_effects` are added to the first confirmations.
    """
    effects = iter(seed_effects)

    def compute_scores(x, rungs):
        flags = campaign.state.evaluations.is_confirmation
        return scores[x.astype(int)] + [next(effects, 0) if flag else 0 for flag in flags]

    campaign = create_campaign(compute_scores)
    study = campaign.create_study(
        search_space={"x": {"type": "int", "low": 0, "high": 1}},
        trial_count=1,
        enqueued=({"x": 0},),
        total_noise=0.01,
    )
    campaign.run_to_end()
    for command in (ConfirmStudy("study", 6), ExtendStudy("study", 2)):
        campaign.execute_command(command)
        campaign.run_to_end()
    return campaign, study


@pytest.mark.parametrize("seed_sd", [0, 0.02])
def test_the_result_of_an_extension_uses_the_seed_variance_of_earlier_repeats(seed_sd):
    _, study = extend_repeated_study(np.array([0.8, 0.82]), [seed_sd, -seed_sd] * 3)
    result = study.recommendation
    assert get_recommended_x(study) == 1 and result.upper_bound > 0.82
    assert (result.lower_bound > 0.815) == (seed_sd == 0)


@pytest.mark.parametrize("loss", [0.35, 0.85])
@pytest.mark.parametrize("stable_score", [0.83, 0.9])
def test_repeats_that_collapse_do_not_displace_stable_settings(stable_score, loss):
    _, study = extend_repeated_study(np.array([0.85, stable_score]), [0, -loss, 0, -loss])
    assert get_recommended_x(study) == 1
    assert study.recommendation.estimate == pytest.approx(stable_score, abs=0.005)


def test_repeats_that_collapse_do_not_widen_the_interval_of_stable_settings():
    _, study = extend_repeated_study(np.array([0.85, 0.9]), [0, -0.85, 0, -0.85])
    assert study.recommendation.lower_bound == pytest.approx(0.9, abs=0.005)


def repeat_unstable_settings(scores, other_scores, **fields):
    """The confirmations of x = 1, which leads the search, cycle through `scores`."""
    iterators = cycle(other_scores), cycle(scores)

    def compute_scores(x, rungs):
        pairs = zip(x.astype(int), campaign.state.evaluations.is_confirmation, strict=True)
        return np.array(
            [
                next(iterators[index]) if flag else (other_scores[0], 0.85)[index]
                for index, flag in pairs
            ]
        )

    campaign = create_campaign(compute_scores)
    space = {"x": {"type": "int", "low": 0, "high": 1}}
    study = campaign.create_study(search_space=space, trial_count=2, total_noise=0.01, **fields)
    campaign.run_to_end()
    campaign.execute_command(ConfirmStudy("study", 5))
    campaign.run_to_end()
    return study


@pytest.mark.parametrize(("low_score", "stable_score"), [(0, 0.83), (0.5, 0.83), (0, 0.62)])
def test_stable_settings_replace_a_result_whose_repeats_partly_diverge(low_score, stable_score):
    study = repeat_unstable_settings([0.85, low_score, 0.85], [stable_score])
    assert get_recommended_x(study) == 0 and study.recommendation.confirmation_count >= 6


def test_a_replacement_that_diverges_more_often_does_not_win():
    study = repeat_unstable_settings([0.85, 0, 0.85], [0.83, 0])
    assert (
        get_recommended_x(study) == 1
        and ProvisionalReason.LOW_SCORE in study.recommendation.reasons
    )


def test_no_replacement_runs_beyond_max_epochs():
    study = repeat_unstable_settings([0.85, 0, 0.85], [0.83], max_epochs=100)
    assert 91 < study.progress.assigned_epochs <= 100


def test_stable_settings_replace_a_partly_diverged_result_with_a_small_max_epochs():
    assert get_recommended_x(repeat_unstable_settings([0.85, 0, 0.85], [0.83], max_epochs=100)) == 0


@pytest.mark.parametrize(("repeated_score", "expected_x"), [(0.82, 1), (0.77, 0)])
def test_the_result_of_an_extension_gets_the_requested_repeats(repeated_score, expected_x):
    """The first confirmation of x = 1 scores 0.82."""
    effects = [0] * 7 + [0.82 - repeated_score]
    _, study = extend_repeated_study(np.array([0.8, repeated_score]), effects)
    assert get_recommended_x(study) == expected_x
    assert study.recommendation.confirmation_count >= 7


def extend_after_missing_repeats():
    """Abandon every confirmation of `repeats = 6`, then complete an extension."""
    campaign, study = complete_study()
    campaign.execute_command(ConfirmStudy("study", 6))
    campaign.run_to_end(lambda trials: trials.is_confirmation)
    campaign.execute_command(ExtendStudy("study", study.spec.trial_count + 1))
    campaign.run_to_end()
    return campaign, study


def test_missing_repeats_are_run_after_an_extension():
    campaign, study = extend_after_missing_repeats()
    assert (study.recommendation.confirmation_count, study.recommendation.reasons) == (7, ())
    with pytest.raises(InputError, match="repeats = 2 is a total"):
        campaign.execute_command(ConfirmStudy("study", 2))


@pytest.mark.parametrize("best_x", [0.125, 0.75])
def test_an_unconfirmed_result_reports_whether_it_is_the_baseline(best_x):
    campaign = create_campaign(lambda x, rungs: 0.7 + 0.25 * (x == best_x))
    study = campaign.create_study(
        search_space=LINE,
        baseline={"x": 0.125},
        enqueued=({"x": 0.125}, {"x": 0.75}),
        trial_count=4,
        rung_epochs=RUNG_EPOCHS,
        max_seconds=2,
        total_noise=0.01,
    )
    campaign.run_to_end()
    result, is_baseline = study.recommendation, best_x == 0.125
    assert (get_recommended_x(study), result.confirmation_count, result.gain) == (best_x, 0, None)
    assert result.is_baseline == is_baseline
    assert "The result is provisional" in campaign.get_notice(study)


@pytest.mark.parametrize(("name", "limit"), [("max_epochs", 108), ("max_seconds", 12)])
def test_repeats_need_room_within_each_limit(name, limit):
    campaign = create_campaign(lambda x, rungs: 0.5 + 0.25 * x)
    study = campaign.create_study(search_space=LINE, rung_epochs=RUNG_EPOCHS, **{name: limit})
    campaign.run_to_end()
    with pytest.raises(InputError, match=f"{name} = {limit} leaves no room") as error:
        campaign.execute_command(ConfirmStudy("study", 3))
    required = int(re.search(r"at least (\d+)", str(error.value))[1])
    campaign.execute_command(ConfirmStudy("study", 3, **{name: required}))
    campaign.run_to_end()
    assert study.recommendation.confirmation_count == 4
    assert study.progress.assigned_epochs <= (study.spec.max_epochs or np.inf)


def test_no_repeat_opens_after_max_seconds():
    campaign, study = complete_study(max_seconds=100, concurrent_trials=1)
    campaign.execute_command(ConfirmStudy("study", 6))
    campaign.run_steps(2)
    campaign.now += 100
    trial_count = len(study.trials)
    campaign.run_to_end()
    assert len(study.trials) == trial_count
    assert study.recommendation.blocking_limit == EndReason.MAX_SECONDS


def run_study_with_early_peaks(seed):
    """Settings from x = 0.7 peak at the first rung."""

    def compute_scores(x, rungs):
        rising_scores = 0.78 - 0.5 * abs(x - 0.5) + 0.01 * 3**rungs
        return np.where(x < 0.7, rising_scores, np.array([0.92, 0.66, 0.6])[rungs])

    campaign = create_campaign(compute_scores)
    fields = {"trial_count": 30, "rung_epochs": (1, 3, 9), "max_epochs": 66, "total_noise": 0.005}
    study = campaign.create_study(search_space=LINE, baseline={"x": 0.1}, seed=seed, **fields)
    campaign.run_to_end()
    return campaign, study, compute_scores


@pytest.mark.parametrize("seed", range(8))
def test_a_peak_at_the_first_rung_never_displaces_the_optimum(seed):
    _, study, compute_scores = run_study_with_early_peaks(seed)
    assert get_recommended_x(study) < 0.7
    assert compute_scores(get_recommended_x(study), 2) > 0.75
