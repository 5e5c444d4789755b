"""A leader's measurements give the sites' speeds and a study's real time per epoch."""

import msgspec
import numpy as np
import pytest

from blindtune.coordinator.api.workload import capture_workload
from blindtune.coordinator.leader.site_timing import STEPS_PER_DOUBLING, measure_site_timing
from blindtune.coordinator.leader.study_creation import choose_dataset
from blindtune.simulation.campaign import build_studies
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.scenario import Scenario

SITE_COSTS = np.array([1.5, 2, 2, 3, 3, 3, 4.5, 6])
STUDY = {
    "name": "running",
    "objective": "blindtune.simulation.objectives:SmoothBowl",
    "trial_count": 100,
    "seconds_per_epoch": 100.0,
    "sampler": "random",
}


def test_workload_has_the_measured_times_and_the_remaining_trials():
    sites = {"count": 8, "training_slots": 2, "group_size": 2}
    scenario = msgspec.convert(
        {"sites": sites, "studies": [STUDY], "time_limit_seconds": 1e6}, Scenario
    )
    (study,) = studies = build_studies(scenario)
    study.objective.site_costs = SITE_COSTS
    campaign = ModelCampaign(scenario, studies, ticks_per_epoch=4)
    state = campaign.run_campaign(lambda state: state.release_count >= 80).state
    specs = [
        msgspec.structs.replace(study.spec, name="same"),
        msgspec.structs.replace(study.spec, name="other", trainer="other"),
    ]
    choices = [choose_dataset(state, spec) for spec in specs]
    timing = measure_site_timing(campaign.leader)
    workload = capture_workload(state, timing, specs, choices, state.time)()

    times = [site.relative_epoch_time for site in workload.sites]
    assert times == pytest.approx(SITE_COSTS / 3, rel=0.2)
    steps = STEPS_PER_DOUBLING * np.log2(times)
    assert steps == pytest.approx(steps.round())
    assert {site.training_slots for site in workload.sites} == {2}
    assert [study.is_planned for study in workload.studies] == [False, True, True]
    running, same, other = (study.spec for study in workload.studies)
    assert 30 < running.trial_count < 75
    assert running.seconds_per_epoch == same.seconds_per_epoch == pytest.approx(300, rel=0.25)
    assert other.seconds_per_epoch == 100
