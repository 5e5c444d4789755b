"""When confirmations start, and what follows one that contradicts the search."""

import numpy as np
import pytest

from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import Outcome
from blindtune.search.search import Search
from blindtune.simulation.objectives import Params
from tests.search.driver import DrivenStudy, build_spec
from tests.search.test_search import SITE_COUNT, Hill, run_study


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
    assert result.confirmation_count == 1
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


@pytest.mark.parametrize("has_budget", [True, False])
def test_a_better_last_rung_release_during_the_confirmation_decides_the_result(has_budget):
    study = run_study(Hill(), sampler="random", trial_count=90, rung_epochs=(1, 3))
    results, confirmed = study.get_results(), study.advice.recommendation
    is_other = (results.codes != results.codes[confirmed.trial]).any(axis=1)
    is_partial = ~np.isnan(results.means[:, -1]) & ~results.is_complete[:, -1]
    trial = np.flatnonzero(is_other & is_partial)[-1]
    results.means[trial, -1] = confirmed.estimate + 0.036
    study.precision = np.inf if has_budget else 0

    study.run_step()

    if has_budget:
        np.testing.assert_equal(study.advice.steps.codes, results.codes[[trial]])
    else:
        assert study.advice.recommendation.trial == trial


def test_confirmations_that_agree_with_the_search_take_one_stage() -> None:
    assert run_study(Hill(), trial_count=100).get_results().is_confirmation.sum() == 2


@pytest.mark.parametrize(("lead", "is_replaced"), [(0.0002, False), (0.001, True)])
def test_a_new_search_replaces_the_logged_recommendation_only_on_a_lead(lead, is_replaced):
    spec = build_spec(Hill(), sampler="random", rung_epochs=(1,))
    study = DrivenStudy(Hill(), spec, noise_sds=0.002)
    study.run_step()
    study.run_step()
    means, current = study.get_results().means, study.advice.recommendation.trial
    other = np.setdiff1d(np.flatnonzero(~np.isnan(means)), current)[0]
    means[[current, other], 0] = 0.9, 0.9 + lead
    study.search = Search(spec)

    study.run_step()

    assert study.advice.recommendation.trial == (other if is_replaced else current)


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


@pytest.mark.parametrize(("shortfall", "step_count"), [(0.015, 0), (0.045, 1)])
def test_only_a_large_shortfall_of_the_winner_causes_a_further_stage(shortfall, step_count):
    study = run_study(Hill(), trial_count=60, rung_epochs=(1,))
    study.get_results().means[study.advice.recommendation.trial] -= shortfall

    study.run_step()

    assert len(study.advice.steps) == step_count
