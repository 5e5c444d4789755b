"""Whole studies against ideal sites. `DrivenStudy` checks the budgets at every step."""

from collections.abc import Callable

import numpy as np
import pytest

from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import EndReason, Outcome
from blindtune.search.history import DIVERGENCE_SDS, History
from blindtune.search.proposals import MIN_MODELED_TRIAL_COUNT
from blindtune.search.search import Search
from blindtune.simulation.objectives import ConditionalOptimizers, Params, SmoothBowl
from tests.search.driver import DrivenStudy, build_spec

SAMPLERS = ["gaussian_process", "random"]
UNIT = {"type": "float", "low": 0.0, "high": 1.0}
SITE_COUNT = 10


class Hill:
    """Its optimum is at `center` in every setting. Beyond `cliff`, the slowest site scores 0."""

    direction = "maximize"
    site_costs = np.linspace(0.5, 2.0, SITE_COUNT)

    def __init__(self, center: float = 0.7, names: str = "xy", cliff: float = np.inf) -> None:
        self.search_space = dict.fromkeys(names, UNIT)
        self._center, self._cliff = center, cliff

    def compute_scores(self, site_index: int, params: Params, epochs: FloatArray) -> FloatArray:
        loss = np.mean([(column - self._center) ** 2 for column in params.values()], axis=0)
        is_stable = (params["x"] < self._cliff) | (site_index < SITE_COUNT - 1)
        return is_stable * (0.9 - 0.5 * loss - 0.1 / epochs)


def run_study(objective: object, **fields: object) -> DrivenStudy:
    return DrivenStudy(objective, build_spec(objective, **fields)).run_study()


@pytest.mark.parametrize("sampler", SAMPLERS)
@pytest.mark.parametrize("rung_epochs", [(5,), (1, 2), (1, 3, 9, 27), tuple(range(1, 9))])
@pytest.mark.parametrize(("trial_count", "concurrent_trials"), [(1, 1), (2, 16), (6, 1), (20, 8)])
def test_study_runs_every_trial_and_ends_confirmed(
    sampler: str, rung_epochs: tuple[int, ...], trial_count: int, concurrent_trials: int
) -> None:
    study = run_study(
        Hill(),
        sampler=sampler,
        rung_epochs=rung_epochs,
        trial_count=trial_count,
        concurrent_trials=concurrent_trials,
    )
    assert np.count_nonzero(~study.get_results().is_confirmation) == trial_count
    assert study.advice.end_reason is None
    assert study.advice.recommendation.confirmation_count == 1


@pytest.mark.parametrize("sampler", SAMPLERS)
@pytest.mark.parametrize("score", [0.0, 0.5, np.nan])
@pytest.mark.parametrize("noise_sd", [1e-9, 100.0])
def test_constant_scores_and_extreme_noise(sampler: str, score: float, noise_sd: float) -> None:
    objective = Hill()
    objective.compute_scores = lambda _, params, epochs: np.full(len(epochs), score)
    spec = build_spec(objective, sampler=sampler, trial_count=30)
    assert (
        0 <= DrivenStudy(objective, spec, noise_sd).run_study().advice.recommendation.estimate <= 1
    )


def test_score_range_far_wider_than_the_scores() -> None:
    assert run_study(Hill(), trial_count=30, score_range=(-1e9, 1e9)).compute_final_score() > 0.88


def test_large_study_converges_without_repeats_and_with_few_checkpoints() -> None:
    objective = ConditionalOptimizers(SITE_COUNT, 0)
    studies = [
        run_study(objective, sampler=sampler, trial_count=500, concurrent_trials=60)
        for sampler in SAMPLERS
    ]
    regret, random_regret = (objective.best_accuracy - s.compute_final_score() for s in studies)
    assert regret < random_regret / 2
    results = studies[0].get_results()
    assert len({row.tobytes() for row in results.codes[~results.is_confirmation]}) == 500
    assert 0 < studies[0].max_waiting_count <= 60


@pytest.mark.parametrize(
    ("fields", "precision", "end_reason"),
    [
        ({"max_epochs": 150}, np.inf, EndReason.MAX_EPOCHS),
        ({"max_seconds": 30}, np.inf, EndReason.MAX_SECONDS),
        ({"plateau_trials": 20}, np.inf, EndReason.PLATEAU),
        ({}, 40.5 / 0.002**2, EndReason.STUDY_BUDGET),
    ],
)
def test_limit_ends_the_study_confirmed(fields: dict, precision: float, end_reason: str) -> None:
    spec = build_spec(Hill(), trial_count=900, **fields)
    advice = DrivenStudy(Hill(), spec, precision=precision).run_study().advice
    assert advice.end_reason == end_reason
    assert advice.recommendation.confirmation_count == 1


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("concurrent_trials", [1, 4, 60])
def test_plateau_does_not_end_a_study_that_improves(concurrent_trials: int, seed: int) -> None:
    objective = SmoothBowl(SITE_COUNT, seed)
    study = run_study(
        objective,
        trial_count=60 + 3 * concurrent_trials,
        concurrent_trials=concurrent_trials,
        plateau_trials=12,
        seed=seed,
    )
    assert len(study.get_results().codes) > MIN_MODELED_TRIAL_COUNT + 12
    assert study.compute_final_score() > study.compute_true_scores(range(13)).max()


@pytest.mark.parametrize("max_epochs", [1, 20, 27, 28, 60, 120])
def test_further_confirmations_get_at_most_half_of_a_small_epoch_budget(max_epochs: int) -> None:
    study = run_study(Hill(), max_epochs=max_epochs)
    assert study.advice.recommendation is not None
    expected_count = max(max_epochs // 54, max_epochs > 27)
    assert study.get_results().is_confirmation.sum() == expected_count


@pytest.mark.parametrize("sampler", SAMPLERS)
def test_small_space_ends_the_study_without_repeats(sampler: str) -> None:
    objective = Hill()
    objective.search_space = {
        "x": UNIT | {"step": 0.2},
        "y": {"type": "categorical", "choices": [0.0, 0.3, 0.7]},
    }
    study = run_study(objective, sampler=sampler, trial_count=60, concurrent_trials=4)
    assert np.count_nonzero(~study.get_results().is_confirmation) == 18
    assert study.advice.end_reason == EndReason.SPACE_EXHAUSTED


@pytest.mark.parametrize(
    ("find_failures", "uniform_rate"),
    [
        (lambda params, rungs: params["x"] > 0.6, 0.4),
        (lambda params, rungs: (params["x"] > 0.5) & (params["y"] > 0.5), 0.25),
        (lambda params, rungs: (params["x"] > 0.6) & (rungs > 0), 0.4),
    ],
)
def test_search_avoids_failures_at_the_optimum(
    find_failures: Callable, uniform_rate: float
) -> None:
    spec = build_spec(Hill(), trial_count=100, concurrent_trials=8)
    study = DrivenStudy(Hill(), spec, find_failures=find_failures).run_study()
    assert study.get_results().has_failed.any(axis=1).mean() <= uniform_rate
    assert study.advice.recommendation.confirmation_count == 1


class Slope(Hill):
    def compute_scores(self, site_index: int, params: Params, epochs: FloatArray) -> FloatArray:
        return 0.95 - 0.8 * params["x"]


@pytest.mark.parametrize(("seed", "concurrent_trials"), [(0, 2), (1, 4), (3, 2), (4, 4)])
def test_search_stays_out_of_a_failing_region_when_nothing_else_can_improve(
    seed: int, concurrent_trials: int
) -> None:
    objective = Slope(names="x")
    spec = build_spec(objective, trial_count=100, concurrent_trials=concurrent_trials, seed=seed)
    study = DrivenStudy(objective, spec, find_failures=lambda params, _: params["x"] < 0.1875)
    assert study.run_study().get_results().has_failed.sum() <= 16


def test_study_ends_if_every_confirmation_fails() -> None:
    spec = build_spec(Hill(), trial_count=10)
    study = DrivenStudy(Hill(), spec, find_failures=lambda _, rungs: rungs == 3).run_study()
    assert study.advice.recommendation.confirmation_count == 0


@pytest.mark.parametrize("sampler", SAMPLERS)
def test_enqueued_run_first_and_the_baseline_is_confirmed(sampler: str) -> None:
    enqueued = ({"x": 0.125, "y": 0.25}, {"x": 0.125, "y": 0.25}, {"x": 0.0})
    study = run_study(
        Hill(), sampler=sampler, trial_count=3, enqueued=enqueued, baseline={"x": 0.7, "y": 0.7}
    )
    assert study.get_results().codes[:3, 0].tolist() == [0.125, 0.125, 0.0]
    assert study.advice.recommendation.is_baseline


def test_search_misses_the_slowest_sites_cliff_without_complete_evaluations(monkeypatch) -> None:
    monkeypatch.setattr("blindtune.search.completeness.COMPLETE_FRACTION", 1e-9)
    study = run_study(Hill(cliff=0.55), trial_count=150, concurrent_trials=16, seed=1)
    finalists = np.flatnonzero(study.get_results().is_confirmation)[:2]  # Not the challenger.
    assert (study.compute_true_scores(finalists) < 0.87).all()


@pytest.mark.parametrize("seed", [0, 1])
def test_search_finds_a_cliff_that_only_the_slowest_site_has(seed: int) -> None:
    study = run_study(Hill(cliff=0.55), trial_count=150, concurrent_trials=16, seed=seed)
    assert study.compute_final_score() > 0.87
    results = study.get_results()
    assert results.is_complete[results.outcomes != Outcome.NOT_STARTED].mean() < 0.3
    assert results.is_complete[~results.is_confirmation].any(axis=0)[:3].all()


def test_related_source_helps_and_misleading_source_does_no_harm() -> None:
    objective = Hill(0.85, "xabcdefg")
    related, misleading = (
        (study.spec, study.get_results())
        for center in (0.85, 0.1)
        for study in [run_study(Hill(center, "xabcdefz"), sampler="random", trial_count=80)]
    )

    def compute_regret(trial_count: int, *sources: tuple) -> float:
        spec = build_spec(objective, trial_count=trial_count, concurrent_trials=8)
        study = DrivenStudy(objective, spec, sources=sources).run_study()
        return 0.9 - 0.1 / 27 - study.compute_final_score()

    assert compute_regret(14, related, misleading) < 0.7 * compute_regret(14)
    assert compute_regret(60, misleading) < compute_regret(60) + 0.005


def test_new_instance_continues_a_study_at_any_step() -> None:
    objective = SmoothBowl(SITE_COUNT, 0)
    study = DrivenStudy(objective, build_spec(objective, trial_count=60))
    while study.run_step():
        study.search = Search(study.spec)
    assert study.get_results().is_confirmation.tolist() == [False] * 60 + [True] * 2


def test_search_discards_results_that_a_new_leader_lacks() -> None:
    finished = run_study(Hill(), trial_count=20)
    study = DrivenStudy(Hill(), finished.spec)
    study.search = finished.search
    assert np.array_equal(study.run_study().get_results().codes, finished.get_results().codes)


def test_first_rung_at_chance_level_is_not_a_divergence() -> None:
    objective = Hill()
    compute_scores = objective.compute_scores
    objective.compute_scores = lambda site, params, epochs: np.where(
        params["x"] > 0.9, 0.0, np.where(epochs > 1, compute_scores(site, params, epochs), 0.08)
    )
    spec = build_spec(objective, trial_count=60, sampler="random")
    history = History(spec, DrivenStudy(objective, spec, 0.027).run_study().get_results())
    assert (history.scores[:, 0] < DIVERGENCE_SDS * 0.027).mean() > 0.4
    assert not history.has_diverged[:, 0].any()
    history = History(spec, DrivenStudy(objective, spec, 0.002).run_study().get_results())
    is_zero = (history.codes[:, 0] > 0.9) & (history.release_counts > 0)
    assert is_zero.any() and np.array_equal(history.has_diverged[:, 0], is_zero)
