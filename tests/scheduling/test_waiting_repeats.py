"""Requested repeats keep their `max_seconds` while another study has every slot."""

import dataclasses

from msgspec.structs import replace

from blindtune.coordinator.leader.commands import ConfirmStudy, SetStudyState
from blindtune.schema.study import StudyState
from blindtune.simulation.campaign import build_studies
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.scenario import Scenario, SitesTable, StudiesTable

OBJECTIVE = "blindtune.simulation.objectives:SmoothBowl"


def test_a_wait_for_slots_leaves_the_time_of_requested_repeats():
    timed = StudiesTable(name="timed", objective=OBJECTIVE, trial_count=3, seconds_per_epoch=0.2)
    busy = StudiesTable(
        name="busy", objective=OBJECTIVE, trial_count=1, seconds_per_epoch=900, arrival_seconds=300
    )
    sites = SitesTable(count=8, training_slots=1, dropout_probability=0)
    scenario = Scenario(time_limit_seconds=2000, sites=sites, studies=(timed, busy))
    first, second = build_studies(scenario)
    first = dataclasses.replace(first, spec=replace(first.spec, max_seconds=400))
    campaign = ModelCampaign(scenario, [first, second], tick_seconds=1)
    commands = {310: ConfirmStudy("timed", 3), 900: SetStudyState("busy", StudyState.CANCELLED)}
    for seconds, command in commands.items():
        campaign.loop.call_at(campaign.loop.start_time + seconds, campaign.submit_command, command)
    result = campaign.run_campaign()
    study = result.state.studies_by_name["timed"]
    assert study.progress.ended_time - result.start_time > 900
    assert study.recommendation.confirmation_count >= 4
    assert study.progress.get_running_seconds(study.progress.ended_time) <= 400
