"""Studies with hundreds of open trials, whose proposals come from niches."""

from dataclasses import replace

import numpy as np

from blindtune.schema.study import Outcome
from blindtune.search.history import History
from blindtune.search.model.extrapolation import Extrapolation
from blindtune.search.model.forecast import Forecast
from blindtune.search.ranking import Ranker
from blindtune.simulation.objectives import SmoothBowl
from tests.search.driver import DrivenStudy, build_spec

SITE_COUNT = 12


class OptimisticModel(Extrapolation):
    """Prefers every trial without a release."""

    def forecast_trials(self, trials: np.ndarray) -> Forecast:
        forecast = super().forecast_trials(trials)
        return forecast._replace(means=10.0 * (self._history.release_counts[trials] == 0))


def test_ranking_keeps_released_trials_behind_better_open_ones() -> None:
    objective = SmoothBowl(SITE_COUNT, 0)
    spec = build_spec(objective, trial_count=900, concurrent_trials=400, sampler="random")
    study = DrivenStudy(objective, spec)
    study.run_step()
    results = study.get_results()
    means, outcomes = results.means.copy(), results.outcomes.copy()
    outcomes[:, 0], means[100:] = Outcome.PRUNED, np.nan
    outcomes[100:, 0] = Outcome.OPEN
    history = History(spec, replace(results, means=means, outcomes=outcomes))
    ranker = Ranker(OptimisticModel())
    ranker.rank_trials(history)
    release_counts = history.release_counts[ranker.rank_trials(history).trials]
    assert release_counts[0] == 0
    assert release_counts.any()
