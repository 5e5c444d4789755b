"""Single rules of the search, on the results of a finished study."""

from dataclasses import replace

import numpy as np
import pytest

from blindtune.schema.study import Outcome
from blindtune.search.acquisition import search_candidates
from blindtune.search.completeness import select_complete
from blindtune.search.history import History
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.forecast import Forecast
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.ranking import Ranking, queue_promotions
from blindtune.search.search import Search
from blindtune.search.tournaments import Tournaments
from tests.search.driver import DrivenStudy, build_spec
from tests.search.test_search_quality import CubeObjective, compute_bowl_scores

TRIAL_COUNT = 600


@pytest.fixture(scope="module")
def study() -> DrivenStudy:
    objective = CubeObjective(compute_bowl_scores)
    spec = build_spec(objective, trial_count=TRIAL_COUNT, concurrent_trials=100, sampler="random")
    return DrivenStudy(objective, spec).run_study()


def build_history(study: DrivenStudy, released_count: int, open_count: int = 0) -> History:
    """Return the first trials, with their first rung released and waiting, or still open."""
    results, count = study.get_results(), released_count + open_count
    columns = {name: rows[:count].copy() for name, rows in vars(results).items() if np.ndim(rows)}
    columns["outcomes"][:] = [Outcome.WAITING] + [Outcome.NOT_STARTED] * 3
    columns["outcomes"][released_count:, 0] = Outcome.OPEN
    columns["means"][columns["outcomes"] != Outcome.WAITING] = np.nan
    return History(study.spec, replace(results, **columns))


def fit_surrogate(study: DrivenStudy, history: History) -> Surrogate:
    surrogate = Surrogate(FeatureEncoder(study.space), study.spec.rung_epochs)
    surrogate.update_model(history)
    return surrogate


def test_incumbent_is_promoted_and_a_much_worse_trial_is_pruned(study: DrivenStudy) -> None:
    trials, ones = np.arange(3), np.ones(3)
    forecast = Forecast(np.array([0, -0.7, -9]), ones, np.array([1e-6, 1, 1]), ones, 0 * ones)
    promotions = queue_promotions(
        build_history(study, 3), Ranking(trials, forecast, ones), trials, 1
    )
    assert promotions.trials[1].tolist() == [0, 1]


def test_release_corrects_its_own_forecast_before_a_refit(study: DrivenStudy) -> None:
    surrogate, trials = fit_surrogate(study, build_history(study, 20, 50)), np.array([20, 21])
    means, history = surrogate.forecast_trials(trials).means, build_history(study, 21, 49)
    history.scores[20, 0] -= 0.2
    surrogate.update_model(history)
    changes = surrogate.forecast_trials(trials).means - means
    assert surrogate.version == 1 and changes[0] < -1 and changes[1] == 0


def test_open_promotions_reduce_the_uncertainty_of_other_trials(study: DrivenStudy) -> None:
    history, trials = build_history(study, 60), np.arange(30)
    sds = fit_surrogate(study, history).forecast_trials(trials).sds
    history.open_trials = trials + 30
    assert (fit_surrogate(study, history).forecast_trials(trials).sds < 0.9 * sds).all()


def test_jumps_reach_the_corners(study: DrivenStudy) -> None:
    history, rng = build_history(study, 12), np.random.default_rng(0)
    surrogate = fit_surrogate(study, history)
    codes = history.codes[np.argsort(-history.scores[:, 0])]
    small = [search_candidates(study.space, surrogate, codes, 1, rng)[0] for _ in range(40)]
    large = Tournaments(study.space, surrogate).propose_codes(codes, 1.0, 300, rng)
    for proposals in (small, large):
        is_corner = np.isin(proposals, [0.0, 1.0]).sum(axis=1) >= 3
        assert 0.05 < is_corner.mean() < 0.4


def test_first_evaluation_of_each_rung_is_complete() -> None:
    assert select_complete(np.arange(4), np.zeros(4, np.int64), (1, 3, 9, 27)).all()


def test_instance_without_deferred_steps_fits_its_model_eventually(study: DrivenStudy) -> None:
    search = Search(build_spec(study.objective, trial_count=TRIAL_COUNT, concurrent_trials=100))
    limits = replace(study.build_limits(), step_count=0)
    advices = [
        search.compute_advice(build_history(study, count).results, limits)
        for count in (450, 500, 550)
    ]
    assert [advice.recommendation is None for advice in advices] == [True, True, False]
