"""When confirmations start, and what follows one that contradicts the search."""

import numpy as np
import pytest

from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import Outcome
from blindtune.simulation.objectives import Params
from tests.search.driver import DrivenStudy, build_spec
from tests.search.test_search import SAMPLERS, SITE_COUNT, Hill, run_study


class LateOverfitting(Hill):
    """The first configuration that trains 27 epochs loses half of its score there."""

    overfitting_x: float | None = None

    def compute_scores(self, site_index: int, params: Params, epochs: FloatArray) -> FloatArray:
        if self.overfitting_x is None and (epochs == 27).any():
            self.overfitting_x = params["x"][epochs == 27][0]
        is_overfitting = (epochs == 27) & (params["x"] == self.overfitting_x)
        return super().compute_scores(site_index, params, epochs) / (1 + is_overfitting)


def test_contradicted_result_leads_to_the_confirmation_of_another_trial() -> None:
    study = run_study(LateOverfitting(), trial_count=12, rung_epochs=(1, 27))
    result = study.advice.recommendation
    assert result.confirmation_count >= 1
    assert result.estimate > 0.8


def test_without_epochs_left_a_contradicted_result_gives_way_to_an_unconfirmed_trial() -> None:
    study = run_study(LateOverfitting(), trial_count=27, rung_epochs=(1, 27), max_epochs=54)
    result = study.advice.recommendation
    assert (result.confirmation_count, study.get_results().is_confirmation.sum()) == (0, 1)
    assert result.lower_bound < 0.5 < 0.8 < study.compute_final_score()


def test_confirmations_do_not_wait_for_the_last_promotions_to_middle_rungs() -> None:
    study = DrivenStudy(Hill(), build_spec(Hill(), trial_count=200, concurrent_trials=24))
    while study.run_step() and not study.get_results().is_confirmation.any():
        pass
    results = study.get_results()
    assert np.count_nonzero(~results.is_confirmation) == 200
    assert (results.outcomes[:, 1:-1] == Outcome.OPEN).any()


def test_unconfirmed_interval_allows_for_divergence_at_sites_that_never_ran_the_trial() -> None:
    objective = Hill(cliff=0.0)
    spec = build_spec(objective, trial_count=4, concurrent_trials=4, rung_epochs=(1,))
    study = DrivenStudy(objective, spec)
    study.run_step()
    study.run_step()
    result = study.advice.recommendation
    assert result.confirmation_count == 0
    assert result.lower_bound <= study.compute_final_score() < result.estimate - 0.5 / SITE_COUNT


@pytest.mark.parametrize("sampler", SAMPLERS)
@pytest.mark.parametrize("has_budget", [True, False])
def test_a_better_last_rung_release_during_the_confirmation_decides_the_result(has_budget, sampler):
    study = run_study(Hill(), sampler=sampler, trial_count=90, rung_epochs=(1, 3))
    results, confirmed = study.get_results(), study.advice.recommendation
    is_other = (results.codes != results.codes[confirmed.trial]).any(axis=1)
    is_partial = ~np.isnan(results.means[:, -1]) & ~results.is_complete[:, -1]
    trial = np.flatnonzero(is_other & is_partial)[-1]
    results.means[trial, -1] = confirmed.estimate + 0.036
    study.precision = np.inf if has_budget else 0

    study.run_step()

    if has_budget:
        np.testing.assert_equal(study.advice.steps.codes[0], results.codes[trial])
    else:
        assert study.advice.recommendation.trial == trial


def test_confirmations_that_agree_with_the_search_take_one_stage() -> None:
    assert run_study(Hill(), trial_count=100).get_results().is_confirmation.sum() == 2


def test_negligible_leads_do_not_change_a_running_study_s_recommendation():
    study = run_study(Hill(), trial_count=300, concurrent_trials=4)
    trials = [trial for _, trial in study.recommended_trials]
    assert np.count_nonzero(np.diff(trials)) < len(trials) / 8


def test_a_large_study_keeps_the_epochs_to_confirm_a_challenger() -> None:
    study = run_study(
        Hill(), sampler="random", trial_count=1000, concurrent_trials=300, max_epochs=2000
    )
    assert study.get_results().is_confirmation.sum() == 4
    assert 27 <= 2000 - study.epochs < 54


def test_a_release_that_is_only_lucky_in_its_cohort_causes_no_further_stage() -> None:
    study = run_study(Hill(), trial_count=60, rung_epochs=(1,))
    results, result = study.get_results(), study.advice.recommendation
    is_other = (results.codes != results.codes[result.trial]).any(axis=1)
    trial = np.flatnonzero(is_other & results.is_complete[:, -1])[-1]
    results.means[trial, -1] = result.upper_bound + 0.009

    study.run_step()

    assert len(study.advice.steps) == 0


@pytest.mark.parametrize("shortfall", [0.015, 0.045])
def test_a_shortfall_of_the_winner_leaves_a_confirmed_rival_and_no_further_stage(shortfall):
    study = run_study(Hill(), trial_count=60, rung_epochs=(1,))
    trial = study.advice.recommendation.trial
    study.get_results().means[trial] -= shortfall

    study.run_step()

    result = study.advice.recommendation
    assert (len(study.advice.steps), result.reasons) == (0, ()) and result.trial != trial
