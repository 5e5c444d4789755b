import sys

import numpy as np
import pytest

from blindtune.schema.errors import InputError
from blindtune.schema.space import SearchSpace
from blindtune.simulation.objectives import (
    compute_site_scores,
    compute_true_scores,
    estimate_best_score,
    load_objective,
)

SITE_COUNT = 48
NAMES = [
    *("SmoothBowl", "FastSiteBias", "RidgeAndCliff"),
    *("FourBasins", "ConditionalOptimizers", "RuggedFunnel"),
]
SLOW_SITE_NAMES = [
    *("SlowStepBowl", "SlowCliffBowl", "SlowRegionBowl"),
    *("SlowStepFunnel", "SlowCliffRidge", "SlowRegionFunnel"),
]
OUTLIER_NAMES = ["OutlierBowl", "OutlierBasins"]
USER_MODULE = """
import numpy as np

class Parabola:
    search_space = {
        "x": {"type": "float", "low": -1.0, "high": 1.0},
        "kind": {"type": "categorical", "choices": ["a", "b", "c"]},
    }
    direction = "minimize"

    def __init__(self, site_count, seed):
        pass

    def compute_scores(self, site_index, params, epochs):
        scores = 0.1 * site_index + (params["x"] - 0.3) ** 2 / 4 + 0.1 * (params["kind"] != "b")
        return np.where((params["x"] < -0.5) & (site_index == 1), np.nan, scores)

    def compute_epoch_costs(self, site_index, params):
        return np.ones(len(params["x"]))

class WrongDirection(Parabola):
    direction = "up"

class Incomplete:
    def __init__(self, site_count, seed):
        pass
"""


def load_built_in(name, seed=1):
    return load_objective(f"blindtune.simulation.objectives:{name}", None, SITE_COUNT, seed)


def sample_params(objective, count=1000):
    space = SearchSpace(objective.search_space)
    return space.decode_columns(space.sample_codes(np.random.default_rng(0), count))


def compute_median_costs(objective):
    params = sample_params(objective)
    return np.array(
        [np.median(objective.compute_epoch_costs(i, params)) for i in range(SITE_COUNT)]
    )


@pytest.fixture
def user_directory(tmp_path, monkeypatch):
    (tmp_path / "user_objectives.py").write_text(USER_MODULE)
    monkeypatch.setattr(sys, "path", list(sys.path))
    yield tmp_path
    sys.modules.pop("user_objectives", None)


@pytest.mark.parametrize("name", NAMES + SLOW_SITE_NAMES + OUTLIER_NAMES)
def test_scores_are_in_range_or_diverged_and_match_the_matrix(name):
    objective = load_built_in(name)
    params, epochs = sample_params(objective), np.resize([1, 3, 9, 27], 1000)
    scores = np.column_stack(
        [objective.compute_scores(index, params, epochs) for index in range(SITE_COUNT)]
    )
    assert len(objective.search_space) == 12
    assert 0.03 < np.isnan(scores).mean() < 0.4
    assert np.nanmin(scores) >= 0 and np.nanmax(scores) <= 1
    np.testing.assert_allclose(objective.compute_score_matrix(params, epochs), scores)


@pytest.mark.parametrize("name", NAMES)
def test_learning_curves_improve_and_cross(name):
    objective = load_built_in(name)
    params, sign = sample_params(objective), 1 if objective.direction == "maximize" else -1
    early, late = (sign * compute_true_scores(objective, SITE_COUNT, params, e) for e in (1, 27))
    assert np.median(late - early) > 0.03
    assert 0 < len(np.intersect1d(np.argsort(early)[-50:], np.argsort(late)[-50:])) < 40


def test_site_speeds_are_shared_by_objectives_and_seeds():
    costs = [compute_median_costs(load_built_in(name, seed)) for seed, name in enumerate(NAMES)]
    assert np.corrcoef(np.log(costs)).min() > 0.95
    assert np.median(costs) == pytest.approx(1.0, abs=0.2)


def test_fastest_quarter_prefers_other_settings():
    objective = load_built_in("FastSiteBias")
    scores = compute_site_scores(objective, SITE_COUNT, sample_params(objective, 5000), 27)
    fastest = np.argsort(compute_median_costs(objective))[: SITE_COUNT // 4]
    true_scores, fast_scores = scores.mean(axis=1), scores[:, fastest].mean(axis=1)
    best, fast_best = np.argsort(true_scores)[-20:], np.argsort(fast_scores)[-20:]
    assert true_scores[best].mean() - true_scores[fast_best].mean() > 0.015


@pytest.mark.parametrize("name", SLOW_SITE_NAMES + OUTLIER_NAMES)
def test_slowest_twentieth_is_5_to_8_times_slower_than_the_median(name):
    costs = np.sort(compute_median_costs(load_built_in(name)))
    assert costs[-4] < 5 * np.median(costs) <= costs[-3] <= costs[-1] <= 8 * np.median(costs)


@pytest.mark.parametrize("name", SLOW_SITE_NAMES)
def test_fast_sites_overrate_their_best_settings(name):
    objective = load_built_in(name)
    sign = 1 if objective.direction == "maximize" else -1
    scores = sign * compute_site_scores(objective, SITE_COUNT, sample_params(objective, 5000), 27)
    fast_scores = scores[:, np.argsort(compute_median_costs(objective))[:-5]].mean(axis=1)
    best = np.argsort(fast_scores)[-50:]
    assert fast_scores[best].mean() - scores[best].mean() > 0.01


@pytest.mark.parametrize("name", OUTLIER_NAMES)
def test_outliers_are_not_the_slowest_sites(name):
    objective = load_built_in(name)
    levels = compute_site_scores(objective, SITE_COUNT, sample_params(objective), 27).mean(axis=0)
    costs = compute_median_costs(objective)
    outlier_costs = costs[levels < np.median(levels) - 0.15]
    assert len(outlier_costs) == 5 and outlier_costs.min() < np.median(costs)


def test_best_score_of_a_built_in_objective_is_near_its_upper_bound():
    objective = load_built_in("SmoothBowl")
    best_score = estimate_best_score(objective, SITE_COUNT, 27)
    assert objective.best_accuracy - 0.005 < best_score <= objective.best_accuracy


def test_user_objective_counts_divergence_as_the_worst_score(user_directory):
    objective = load_objective("user_objectives:Parabola", user_directory, 2, 0)
    params = {"x": np.array([0.3, -0.7]), "kind": np.array(["b", "b"])}
    assert compute_true_scores(objective, 2, params, 27) == pytest.approx([0.05, 0.625])
    assert estimate_best_score(objective, 2, 27) == pytest.approx(0.05, abs=1e-5)


def test_best_score_is_never_worse_than_a_known_configuration(user_directory):
    objective = load_objective("user_objectives:Parabola", user_directory, 2, 0)
    known_params = [{"x": 0.3, "kind": "b"}]
    assert estimate_best_score(objective, 2, 27, known_params, generation_count=0) == 0.05


@pytest.mark.parametrize(
    ("reference", "message"),
    [
        ("user_objectives", "must have the form"),
        ("absent_module:Parabola", "No module named 'absent_module'"),
        ("user_objectives:Absent", "has no attribute 'Absent'"),
        ("user_objectives:Incomplete", "has no attribute 'search_space'"),
        ("user_objectives:WrongDirection", "direction = 'up'"),
    ],
)
def test_invalid_reference_names_the_key_and_the_value(user_directory, reference, message):
    with pytest.raises(InputError, match=f"objective = '{reference}'.*{message}"):
        load_objective(reference, user_directory, 2, 0)
