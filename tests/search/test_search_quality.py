"""The search against controls: random proposals, and promotions that ignore the scores."""

from collections.abc import Callable

import numpy as np
import pytest

from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import Outcome
from blindtune.simulation import objectives
from tests.search.driver import DrivenStudy, build_spec

SITE_COUNT = 8
OBJECTIVE_NAMES = [
    *("SmoothBowl", "RidgeAndCliff", "FourBasins"),
    *("ConditionalOptimizers", "FastSiteBias", "RuggedFunnel"),
]
UNIT_CUBE = {f"x{index}": {"type": "float", "low": 0.0, "high": 1.0} for index in range(4)}


class CubeObjective:
    """Every site has the scores of `compute_scores`, which takes the settings and the epochs."""

    search_space = UNIT_CUBE
    direction = "maximize"
    site_costs = np.full(SITE_COUNT, 0.2)

    def __init__(self, compute_scores: Callable) -> None:
        self.compute_scores = lambda _, params, epochs: compute_scores(params, epochs)


def compute_bowl_scores(params: objectives.Params, epochs: FloatArray) -> FloatArray:
    distances = sum((params[name] - 0.3) ** 2 for name in UNIT_CUBE)
    return 0.9 / (1 + distances) * (1 - 0.3 / epochs) / (1 - 0.3 / 27)


def run_study(objective: object, **fields: object) -> DrivenStudy:
    return DrivenStudy(objective, build_spec(objective, **fields)).run_study()


def measure_lead_over_random(name: str, **fields: object) -> float:
    objective = getattr(objectives, name)(SITE_COUNT, 0)
    random_score = run_study(objective, sampler="random", **fields).compute_final_score()
    return run_study(objective, **fields).compute_final_score() - random_score


@pytest.mark.parametrize("name", OBJECTIVE_NAMES)
def test_large_study_beats_random_proposals(name: str) -> None:
    assert measure_lead_over_random(name, trial_count=500, concurrent_trials=60) > 0.01


def test_small_studies_beat_random_proposals() -> None:
    leads = [
        measure_lead_over_random(name, trial_count=100, concurrent_trials=12)
        for name in OBJECTIVE_NAMES
    ]
    assert np.median(leads) > 0.03


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_best_trials_are_promoted_first(sampler: str) -> None:
    objective = CubeObjective(compute_bowl_scores)
    study = run_study(objective, trial_count=90, concurrent_trials=90, sampler=sampler)
    ranks = (-study.compute_true_scores(range(90))).argsort().argsort()
    is_promoted = study.get_results().outcomes[:90] == Outcome.PROMOTED
    assert is_promoted[ranks == 0, :2].all()
    assert ranks[is_promoted[:, 1]].max() < 30


def test_search_follows_the_last_rung_when_the_first_rung_is_reversed() -> None:
    def compute_scores(params: objectives.Params, epochs: FloatArray) -> FloatArray:
        return compute_bowl_scores(params, epochs) / 2 + 0.1 * np.log(epochs / 3) * params["x0"]

    best_score = compute_scores(dict.fromkeys(UNIT_CUBE, 0.3) | {"x0": 0.6}, 27)
    study = run_study(CubeObjective(compute_scores), trial_count=300, concurrent_trials=40)
    # The best configuration of the first rung has a regret of 0.08.
    assert study.compute_final_score() > best_score - 0.02


def test_search_stops_short_of_a_cliff_that_appears_only_at_late_rungs() -> None:
    def compute_scores(params: objectives.Params, epochs: FloatArray) -> FloatArray:
        scores = 0.5 * compute_bowl_scores(params, epochs) + 0.5 * params["x0"]
        return np.where((params["x0"] > 0.7) & (epochs >= 9), 0.0, scores)

    study = run_study(CubeObjective(compute_scores), trial_count=600, concurrent_trials=40)
    assert study.compute_final_score() > 0.68
