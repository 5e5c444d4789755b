"""Studies with hundreds of open trials, whose proposals come from niches."""

from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Outcome
from blindtune.search.history import History
from blindtune.search.initial_design import CENTRAL_TRIAL_COUNT, sample_initial_codes
from blindtune.search.model.extrapolation import Extrapolation
from blindtune.search.model.features import FeatureEncoder
from blindtune.search.model.forecast import Forecast
from blindtune.search.model.rung_model import RungModel
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.niches import Niches
from blindtune.search.ranking import Ranker
from blindtune.search.search import Search
from blindtune.search.tournaments import Tournaments
from blindtune.simulation.objectives import RidgeAndCliff, SmoothBowl
from tests.search.driver import DrivenStudy, build_spec

SITE_COUNT = 12


class OptimisticModel(Extrapolation):
    """Prefers every trial without a release."""

    def forecast_trials(self, trials: np.ndarray) -> Forecast:
        forecast = super().forecast_trials(trials)
        return forecast._replace(means=10.0 * (self._history.release_counts[trials] == 0))


def test_trial_without_a_release_is_not_ranked() -> None:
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
    assert release_counts.all()


def test_only_the_first_trials_of_a_large_design_are_near_the_center() -> None:
    space, rng = TwoPeaks.space, np.random.default_rng(0)
    codes = [sample_initial_codes(space, (), 500, count, rng) for count in (0, 500)]
    radii = np.abs(np.vstack(codes) - 0.5).max(axis=1)
    assert radii[:CENTRAL_TRIAL_COUNT].min() < 0.02 < radii[CENTRAL_TRIAL_COUNT:].min()
    assert radii.max() > 0.45


class TwoPeaks:
    """An exact surrogate. Its peaks are closer than a new niche may be to another one."""

    space = SearchSpace({name: {"type": "float", "low": 0.0, "high": 1.0} for name in "abcdef"})
    encoder = FeatureEncoder(space)
    version = 1
    peaks = np.array([[0.3], [0.55]])

    def predict_values(self, codes: np.ndarray, sd_count: float = 0.0) -> np.ndarray:
        squares = ((codes[:, None] - self.peaks) ** 2).sum(axis=2)
        return -np.minimum(0.1 + 0.3 * squares[:, 0], 4 * squares[:, 1])

    def compute_sensitivities(self) -> np.ndarray:
        return np.ones(len(self.space.names))


def test_the_best_niche_gets_more_proposals_in_the_last_third_of_the_trials() -> None:
    def count_proposals_near_the_best_peak(progress: float) -> int:
        surrogate, rng = TwoPeaks(), np.random.default_rng(0)
        ranked_codes = np.vstack([np.full(6, 0.55), surrogate.space.sample_codes(rng, 200)])
        tournaments = Tournaments(surrogate.space, surrogate)
        codes = tournaments.propose_codes(ranked_codes, progress, 500, rng)
        return np.count_nonzero(surrogate.predict_values(codes) > -0.1)

    assert count_proposals_near_the_best_peak(0.7) > 1.3 * count_proposals_near_the_best_peak(0.6)


def measure_peak_distance(seed: int) -> float:
    surrogate, rng = TwoPeaks(), np.random.default_rng(seed)
    codes = surrogate.space.sample_codes(rng, 200)
    ranked_codes = codes[np.argsort(-surrogate.predict_values(codes))]
    niches = Niches(surrogate.space, surrogate)
    niches.update_centers(ranked_codes, rng)
    if surrogate.predict_values(niches.centers).max() >= -0.1:
        return np.inf  # A start on the narrow peak does not count.
    for _ in range(40):
        niches.update_centers(ranked_codes, rng)
        niches.trial_counts += 15
    return float(np.abs(niches.centers[:2] - surrogate.peaks[::-1]).max())


def test_new_niche_reaches_a_narrow_peak_near_the_incumbent() -> None:
    """Most seeds reach both peaks, so a single seed would test its own luck."""
    assert sum(measure_peak_distance(seed) < 0.02 for seed in range(8)) >= 4


def test_recommendation_is_good_before_the_last_rung_has_a_release() -> None:
    objective = SmoothBowl(SITE_COUNT, 0)
    study = DrivenStudy(objective, build_spec(objective, trial_count=5000, concurrent_trials=400))
    while study.now < 25:
        study.run_step()
    assert np.isnan(study.get_results().means[:, -1]).all()
    assert study.compute_final_score() > objective.best_accuracy - 0.02


def test_recommendation_avoids_a_cliff_at_which_some_sites_diverge() -> None:
    objective = RidgeAndCliff(4 * SITE_COUNT, 12)
    study = DrivenStudy(objective, build_spec(objective, trial_count=5000, concurrent_trials=400))
    while study.now < 65:
        study.run_step()
    trials = [trial for time, trial in study.recommended_trials if time > 40]
    assert -study.compute_true_scores(trials).min() < 1 - objective.best_accuracy + 0.05


def test_new_instance_answers_at_once_and_defers_its_fit(monkeypatch: pytest.MonkeyPatch) -> None:
    objective = SmoothBowl(SITE_COUNT, 0)
    study = DrivenStudy(objective, build_spec(objective, trial_count=5000, concurrent_trials=200))
    while np.isfinite(study.get_results().means).sum() < 1000:
        study.run_step()
    fit_releases, search = Mock(side_effect=AssertionError), Search(study.spec)
    for instance in (study.search, search):
        with monkeypatch.context() as patch:
            patch.setattr(RungModel, "fit_releases", fit_releases)
            advice = instance.compute_advice(study.get_results(), limits := study.build_limits())
        assert len(advice.steps) == limits.step_count > 0
    assert advice.recommendation is None and not len(advice.pruned_trials)
    assert search.run_deferred_step() and not search.run_deferred_step()
    monkeypatch.setattr(RungModel, "fit_releases", fit_releases)
    assert search.compute_advice(study.get_results(), limits).recommendation is not None


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_release_with_extreme_noise_does_not_affect_the_ranking(sampler: str) -> None:
    objective = SmoothBowl(SITE_COUNT, 0)
    spec = build_spec(objective, trial_count=100, concurrent_trials=25, sampler=sampler)
    results = DrivenStudy(objective, spec).run_study().get_results()

    def compute_best_scores() -> np.ndarray:
        surrogate = Surrogate(FeatureEncoder(SearchSpace(spec.search_space)), spec.rung_epochs)
        model = Extrapolation() if sampler == "random" else surrogate
        is_early = np.arange(len(results.codes))[:, None] < 60
        model.update_model(
            History(spec, replace(results, means=np.where(is_early, results.means, np.nan)))
        )
        return np.sort(Ranker(model).rank_trials(History(spec, results)).scores)[-5:]

    expected, trial = compute_best_scores(), 60 + np.nanargmin(results.means[60:, 0])
    results.means[trial, 0], results.noise_sds[trial, 0] = 60.0, 30.0
    assert compute_best_scores() == pytest.approx(expected, abs=0.02)


def test_collapsed_trial_is_forecast_by_its_own_release() -> None:
    objective = SmoothBowl(SITE_COUNT, 0)
    spec = build_spec(objective, trial_count=100, concurrent_trials=50, rung_epochs=(1,))
    results = DrivenStudy(objective, spec).run_study().get_results()
    trial = int(np.nanargmax(results.means[:100]))
    means = results.means.copy()
    means[trial] = np.nan
    surrogate = Surrogate(FeatureEncoder(SearchSpace(spec.search_space)), spec.rung_epochs)
    surrogate.update_model(History(spec, replace(results, means=means)))
    means[trial] = results.means[trial] - 0.3
    surrogate.update_model(History(spec, replace(results, means=means)))
    forecast = surrogate.forecast_trials(np.array([trial]))
    assert surrogate.convert_to_scores(forecast.means) == pytest.approx(means[trial], abs=0.03)
