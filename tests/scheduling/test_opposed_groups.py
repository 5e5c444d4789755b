"""A search should not follow the fast groups where a slow group's preference outweighs theirs."""

import msgspec
import numpy as np
import pytest

from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.scenario import Scenario

SITE_COUNT, SLOW_COUNT = 25, 5


class OpposedSlopes:
    """The mean rises by 0.1 from x = 0 to x = 1, although it falls at the 20 fast sites."""

    direction = "maximize"

    def __init__(self, site_count, seed):
        self.search_space = {"x": {"type": "float", "low": 0.0, "high": 1.0}}

    def compute_scores(self, site_index, params, epochs):
        return 0.01 + 0.98 * params["x"] if site_index < SLOW_COUNT else 0.6 - 0.12 * params["x"]

    def compute_epoch_costs(self, site_index, params):
        cost = 10.0 if site_index == 0 else 1.25 if site_index < SLOW_COUNT else 1.0
        return np.full(len(params["x"]), cost)


def test_no_settings_are_confirmed_that_only_the_fast_groups_prefer():
    study = {
        "name": "study",
        "objective": f"{__name__}:OpposedSlopes",
        "count": 4,
        "trial_count": 30,
        "seconds_per_epoch": 300.0,
        "arrival_interval_seconds": 40_000,
    }
    tables = {
        "time_limit_seconds": 10**6,
        "sites": {"count": SITE_COUNT, "training_slots": 2},
        "privacy": {"epsilon": 8.0, "validation_records": 20_000},
        "aggregation": {"rung_epochs": [1, 3], "deadline_cost_factor": 24},
        "studies": [study],
    }
    result = ModelCampaign(msgspec.convert(tables, Scenario), ticks_per_epoch=1).run_campaign()
    for study in result.state.studies:
        best = study.recommendation
        (params,) = study.space.decode_params(study.trials.codes[[best.trial]])
        assert best.reasons or params["x"] > 0.5


class LateLoss:
    """The slow group loses 0.6 (1 - x0) at the last rung, so the mean rises by 0.12 with x0."""

    direction = "maximize"

    def compute_scores(self, site_index, params, epochs):
        is_late = (site_index < 4) & (np.asarray(epochs) == 3)
        return 0.8 - 0.08 * params["x0"] - 0.6 * (1 - params["x0"]) * is_late

    def compute_epoch_costs(self, site_index, params):
        return np.full(len(params["x0"]), 6.0 if site_index < 4 else 0.5)


class CurvedLateLoss(LateLoss):
    """All sites also prefer 0.6 for x1 to x3, so the search converges on one point."""

    def compute_scores(self, site_index, params, epochs):
        losses = sum(0.2 * (params[f"x{index}"] - 0.6) ** 2 for index in (1, 2, 3))
        return (super().compute_scores(site_index, params, epochs) - losses).clip(0)


class SharedLateLoss:
    """Two of five groups are slow, and have a last rung of their own. K needs one of them."""

    direction = "maximize"

    def compute_scores(self, site_index, params, epochs):
        is_late = (site_index < 8) & (np.asarray(epochs) == 3)
        return np.where(is_late, 0.27 + 0.46 * params["x0"], 0.75 - 0.1 * params["x0"])

    def compute_epoch_costs(self, site_index, params):
        return np.full(len(params["x0"]), 4.0 if site_index in (0, 4) else 0.5)


def run_long_study(objective, setting_count, trial_count, seed, site_count=12, **fields):
    space = {f"x{index}": {"type": "float", "low": 0, "high": 1} for index in range(setting_count)}
    spec = StudySpec(
        name="study",
        trainer="net",
        search_space=space,
        trial_count=trial_count,
        rung_epochs=(1, 3),
        concurrent_trials=8,
        seconds_per_epoch=4.0,
        seed=seed,
        common_seed=False,
        total_noise=0.048,
        allow_high_noise=True,
        **fields,
    )
    tables = {
        "seed": seed,
        "time_limit_seconds": 20_000,
        "sites": {"count": site_count, "dropout_probability": 0, "training_slots": 256},
        "links": {"round_trip_ms": 2, "megabits_per_second": 1000},
        "studies": [{"name": "study", "objective": "unused", "trial_count": trial_count}],
    }
    simulated = SimulatedStudy(spec, objective, SearchSpace(space), 0, range(site_count))
    campaign = ModelCampaign(
        msgspec.convert(tables, Scenario),
        [simulated],
        tick_seconds=0.5,
        groups=[index // 4 for index in range(site_count)],
    )
    (study,) = campaign.run_campaign().state.studies
    return study


@pytest.mark.parametrize("seed", [0, 10])
def test_a_long_study_finds_a_preference_that_only_the_last_rung_has(seed):
    study = run_long_study(LateLoss(), 2, 130, seed)
    assert study.trials.codes[study.recommendation.trial, 0] > 0.4


@pytest.mark.parametrize("seed", [1, 11])
def test_a_converged_search_has_candidates_that_a_late_preference_favors(seed):
    """The best trials over all sites are far below the search's 32 leaders."""
    study = run_long_study(objective := CurvedLateLoss(), 4, 200, seed)
    params = study.space.decode_columns(study.trials.codes)
    scores = np.mean([objective.compute_scores(index, params, 3) for index in range(12)], axis=0)
    assert scores.max() - scores[study.recommendation.trial] < 0.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it resembles a common overfit")
def test_a_late_preference_of_groups_that_every_cohort_has_in_part_is_not_missed():
    """The mean rises by 0.124 with x0. The test ends at the first wrong result."""
    for seed in range(5):
        study = run_long_study(SharedLateLoss(), 1, 100, seed, 20, sampler="random")
        result = study.recommendation
        assert result.reasons or study.trials.codes[result.trial, 0] > 0.55
