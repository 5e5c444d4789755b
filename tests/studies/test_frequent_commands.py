"""A command costs a study only the advised steps for which it leaves no room."""

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import EnqueueTrials, ExtendStudy
from blindtune.schema.study import EndReason
from tests.studies.support import ScriptedCampaign


def run_commands(campaign, commands):
    """Execute each command between a request to the search and the opening of its steps."""
    for command in commands:
        campaign.request_advice()
        campaign.execute_command(command)
        campaign.open_queued_steps()
        campaign.release_evaluations()


def test_a_study_starts_trials_while_extensions_arrive_faster_than_advice():
    campaign = ScriptedCampaign()
    study = campaign.create_study(total_noise=0.01, sampler="random")
    for trial_count in range(40, 50):
        campaign.request_advice()
        campaign.execute_command(ExtendStudy("study", trial_count))
        campaign.open_queued_steps()
    assert study.progress.started_count


@pytest.mark.parametrize("trial_counts", [range(40, 50), range(50, 40, -1), [40, 41] * 5])
def test_frequent_extensions_leave_no_slot_free(trial_counts):
    campaign = ScriptedCampaign()
    study = campaign.create_study(sampler="random")
    run_commands(campaign, [ExtendStudy("study", count) for count in trial_counts])
    assert study.progress.release_count == len(trial_counts) * study.spec.concurrent_trials
    assert study.progress.release_count > study.progress.started_count
    campaign.run_to_end()
    assert study.progress.started_count == trial_counts[-1]
    assert study.progress.end_reason == EndReason.TRIAL_COUNT


def test_configurations_start_while_more_are_enqueued():
    campaign = ScriptedCampaign()
    study = campaign.create_study(sampler="random")
    values = (np.arange(1, 11) / 16).tolist()
    run_commands(campaign, [EnqueueTrials("study", [{"x": x, "y": 0.5}]) for x in values])
    assert study.trials.codes[:, 0].tolist() == values[:-1]


def test_earlier_promotions_leave_the_epochs_of_enqueued_configurations():
    campaign = ScriptedCampaign()
    study = campaign.create_study(sampler="random", trial_count=40, max_epochs=200)
    campaign.run_steps(4)
    campaign.request_advice()
    (driver,) = campaign.drivers.list_drivers(campaign.now)
    assert driver.get_steps(campaign.now).rungs.any()
    campaign.execute_command(ExtendStudy("study", max_epochs=study.compute_min_epochs(3)))
    values = [0.125, 0.25, 0.375]
    campaign.execute_command(EnqueueTrials("study", [{"x": x, "y": 0.5} for x in values]))
    campaign.open_queued_steps()
    campaign.run_to_end()
    assert np.isin(values, study.trials.codes[:, 0]).all()
    assert study.trials.is_confirmation.any()
