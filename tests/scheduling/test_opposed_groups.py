"""A search should not follow the fast groups where a slow group's preference outweighs theirs."""

import msgspec
import numpy as np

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
