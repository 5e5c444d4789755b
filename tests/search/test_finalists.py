"""When confirmations start, and what follows one that contradicts the search."""

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import Outcome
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
