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


@pytest.mark.parametrize("seed", [0, 10])
def test_a_long_study_finds_a_preference_that_only_the_last_rung_has(seed):
    space = {name: {"type": "float", "low": 0, "high": 1} for name in ("x0", "x1")}
    spec = StudySpec(
        name="study",
        trainer="net",
        search_space=space,
        trial_count=130,
        rung_epochs=(1, 3),
        concurrent_trials=8,
        seconds_per_epoch=4.0,
        seed=seed,
        common_seed=False,
        total_noise=0.048,
        allow_high_noise=True,
    )
    tables = {
        "seed": seed,
        "time_limit_seconds": 20_000,
        "sites": {"count": 12, "dropout_probability": 0, "training_slots": 256},
        "links": {"round_trip_ms": 2, "megabits_per_second": 1000},
        "studies": [{"name": "study", "objective": "unused", "trial_count": 130}],
    }
    simulated = SimulatedStudy(spec, LateLoss(), SearchSpace(space), 0, range(12))
    campaign = ModelCampaign(
        msgspec.convert(tables, Scenario),
        [simulated],
        tick_seconds=0.5,
        groups=[index // 4 for index in range(12)],
    )
    (study,) = campaign.run_campaign().state.studies
    assert study.trials.codes[study.recommendation.trial, 0] > 0.4
