"""After repeats, stable settings replace unstable ones, and settings that crash do not win."""

from contextlib import suppress
from itertools import count

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import ConfirmStudy, EnqueueTrials, ExtendStudy
from blindtune.protocol import records
from blindtune.schema.errors import InputError
from blindtune.schema.study import ProvisionalReason, StudyState
from tests.studies.support import SITE_COUNT, ScriptedCampaign
from tests.studies.test_final_result import LINE, create_campaign, get_recommended_x
from tests.studies.test_result_limitations import repeat_unstable_settings

BEST_X, STABLE_X, BASELINE_X = 0.875, 0.375, 0.125
SCORES = {BEST_X: 0.85, STABLE_X: 0.83, BASELINE_X: 0.62}


def create_study(diverged_indices=(), crashing_x=(), **fields):
    """The confirmations of `BEST_X` at `diverged_indices` score 0. One site fails `crashing_x`."""
    indices = count()

    def compute_scores(x, rungs):
        evaluations = campaign.state.evaluations
        for ids in evaluations.evaluation_ids[
            evaluations.is_confirmation & np.isin(x, crashing_x), None
        ]:
            sites = [SITE_COUNT - 1]
            campaign.log_event(records.ConfirmationsPlanned(ids, [sites], {0: sites}))
        scores = np.array([SCORES.get(value, 0.75) for value in x])
        for row in np.flatnonzero(evaluations.is_confirmation & (x == BEST_X)):
            scores[row] *= next(indices) not in diverged_indices
        return scores

    def release_without_failed_site():
        ScriptedCampaign.release_evaluations(campaign)
        (study,) = campaign.state.studies
        cohort = np.packbits(np.arange(SITE_COUNT) < SITE_COUNT - 1, bitorder="little")
        study.trials.cohorts[list(study.progress.failed_sites), -1] = cohort

    campaign = create_campaign(compute_scores)
    campaign.release_evaluations = release_without_failed_site
    defaults = {"trial_count": 6, "total_noise": 0.01, "sampler": "random", "seed": 1}
    defaults |= {"enqueued": ({"x": BEST_X}, {"x": STABLE_X})}
    return campaign, campaign.create_study(search_space=LINE, **defaults | fields)


def run_repeats(campaign, repeat_count, select_failing=None, **limits):
    campaign.run_to_end()
    campaign.execute_command(ConfirmStudy("study", repeat_count, **limits))
    campaign.run_to_end(select_failing)


def count_confirmations(study, x):
    is_released = study.trials.is_confirmation & ~np.isnan(study.trials.means[:, -1])
    return (study.trials.codes[is_released, 0] == x).sum()


def fail_after_first_release(study, x):
    return lambda trials: (trials.codes[:, 0] == x) & (count_confirmations(study, x) > 0)


def test_a_replacement_that_one_site_cannot_train_does_not_win():
    campaign, study = create_study([2], crashing_x=STABLE_X)
    run_repeats(campaign, 6)
    assert count_confirmations(study, STABLE_X) and get_recommended_x(study) != STABLE_X


def test_a_replacement_that_crashes_in_its_repeats_does_not_win():
    campaign, study = create_study([2])
    for repeat_count in (6, 7):
        run_repeats(campaign, repeat_count, fail_after_first_release(study, STABLE_X))
        assert count_confirmations(study, STABLE_X) == 1 and get_recommended_x(study) != STABLE_X


def test_a_retried_candidate_that_crashes_again_does_not_win():
    campaign, study = create_study()
    campaign.run_to_end(lambda trials: trials.is_confirmation)
    run_repeats(campaign, 6, fail_after_first_release(study, BEST_X))
    assert count_confirmations(study, BEST_X) == 1 and get_recommended_x(study) != BEST_X


def test_settings_that_diverged_once_win_only_provisionally_after_a_replacement_has_failed():
    campaign, study = create_study([2], crashing_x=STABLE_X)
    run_repeats(campaign, 6)
    assert get_recommended_x(study) == BEST_X
    assert ProvisionalReason.LOW_SCORE in study.recommendation.reasons


def test_stable_settings_win_after_a_replacement_has_failed():
    campaign, study = create_study(range(2, 99, 3), crashing_x=STABLE_X)
    run_repeats(campaign, 6)
    assert get_recommended_x(study) not in (BEST_X, STABLE_X)


def test_a_replacement_runs_although_the_baseline_overtakes_the_unstable_settings():
    campaign, study = create_study([1, 3, 5], baseline={"x": BASELINE_X})
    run_repeats(campaign, 6)
    assert get_recommended_x(study) == STABLE_X


def test_the_budget_of_one_further_repeat_includes_a_replacement():
    campaign, study = create_study([3], total_noise=None, budget_fraction=0.05)
    for repeat_count in (2, 3):
        run_repeats(campaign, repeat_count)
    assert count_confirmations(study, BEST_X) >= 4 and get_recommended_x(study) == STABLE_X


def test_repeats_remove_settings_that_one_site_cannot_train():
    campaign, study = create_study(crashing_x=BEST_X, baseline={"x": BASELINE_X}, max_epochs=36)
    run_repeats(campaign, 2, max_epochs=100)
    assert get_recommended_x(study) != BEST_X


def test_repeats_complete_a_study_whose_confirmations_failed_after_a_plateau():
    campaign, study = create_study(trial_count=40, plateau_trials=4, concurrent_trials=2)
    campaign.run_to_end(lambda trials: trials.is_confirmation)
    run_repeats(campaign, 2)
    assert study.progress.state == StudyState.COMPLETED


def test_an_accepted_extension_after_many_enqueued_trials_runs_an_evaluation():
    enqueued = tuple({"x": index / 200} for index in range(20))
    campaign, study = create_study(trial_count=20, max_epochs=32, enqueued=enqueued)
    campaign.run_to_end()
    used_epochs = study.progress.assigned_epochs
    with suppress(InputError):  # A refusal is correct too.
        campaign.execute_command(ExtendStudy("study", 30, max_epochs=46))
        campaign.run_to_end()
        assert study.progress.assigned_epochs > used_epochs


def test_a_replacement_runs_although_a_former_result_overtakes_the_unstable_settings():
    campaign, study = create_study([1, 3, 5], trial_count=1, enqueued=({"x": BASELINE_X},))
    campaign.run_to_end()
    campaign.execute_command(ExtendStudy("study", 8))
    campaign.execute_command(EnqueueTrials("study", [{"x": BEST_X}, {"x": STABLE_X}]))
    run_repeats(campaign, 6)
    assert get_recommended_x(study) not in (BEST_X, BASELINE_X)


def test_a_second_request_restores_no_failed_replacement(monkeypatch):
    monkeypatch.setitem(SCORES, 0.25, 0.81)
    crashing_x = (STABLE_X, 0.25)
    enqueued = tuple({"x": x} for x in (BEST_X, *crashing_x))
    campaign, study = create_study([2], crashing_x, enqueued=enqueued, trial_count=7)
    for repeat_count in (6, 7):
        run_repeats(campaign, repeat_count)
    assert get_recommended_x(study) not in crashing_x


def test_an_extension_restores_no_failed_replacement():
    campaign, study = create_study([2])
    select_failing = fail_after_first_release(study, STABLE_X)
    run_repeats(campaign, 6, select_failing)
    campaign.execute_command(ExtendStudy("study", 7))
    campaign.run_to_end(select_failing)
    assert get_recommended_x(study) != STABLE_X


def test_repeats_resolve_a_rival_that_diverges_for_half_the_seeds():
    result = repeat_unstable_settings([0.9, 0], [0.6]).recommendation
    assert result.estimate == pytest.approx(0.6, abs=0.01)
    assert result.reasons == ()
