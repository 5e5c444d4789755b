"""Idle slots repeat a study's result, and scarce ones train only what it needs."""

import dataclasses

import pytest
from msgspec.structs import replace

from blindtune.simulation.campaign import build_studies
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.scenario import Scenario, SitesTable, StudiesTable


@pytest.mark.parametrize(("training_slots", "has_repeats"), [(64, True), (8, True), (1, False)])
def test_only_idle_slots_repeat_the_result(training_slots, has_repeats):
    study = StudiesTable(
        name="study",
        objective="blindtune.simulation.objectives:SmoothBowl",
        trial_count=30,
        seconds_per_epoch=5.0,
    )
    sites = SitesTable(count=12, training_slots=training_slots)
    scenario = Scenario(time_limit_seconds=20000, sites=sites, studies=(study,))
    (simulated,) = build_studies(scenario)
    simulated = dataclasses.replace(simulated, spec=replace(simulated.spec, common_seed=True))
    (study,) = ModelCampaign(scenario, [simulated]).run_campaign().state.studies
    assert (study.recommendation.confirmation_count > 2) == has_repeats
