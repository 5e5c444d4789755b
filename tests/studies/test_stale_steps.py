"""Steps that were advised before a release do not hold back those that use it."""

import pytest

from blindtune.coordinator.leader.commands import EnqueueTrials
from tests.studies.support import ScriptedCampaign
from tests.studies.test_external_sampler import list_releases, send_request


def test_a_new_leaders_first_release_replaces_its_queued_steps():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=100, concurrent_trials=60, sampler="random")
    campaign.demand_limit = 40
    campaign.open_evaluations()
    campaign.replace_leader()
    campaign.request_advice()
    campaign.drivers.list_drivers(campaign.now)
    campaign.release_evaluations()
    campaign.open_evaluations(step_limit=5)
    assert (study.progress.open_count, study.progress.started_count) == (5, 40)


@pytest.mark.parametrize("has_answered", [False, True])
@pytest.mark.parametrize("sampler", ["random", "external"])
def test_accepted_configurations_outlast_a_new_leaders_first_release(sampler, has_answered):
    campaign, values = ScriptedCampaign(), [0.125, 0.25, 0.375]
    study = campaign.create_study(sampler=sampler)
    if sampler == "external":
        for x in values:
            send_request(campaign, x, 1)
    else:
        campaign.execute_command(EnqueueTrials("study", [{"x": x, "y": 0.5} for x in values]))
    campaign.open_evaluations(step_limit=1)
    campaign.replace_leader()
    campaign.request_advice()
    if has_answered:
        campaign.drivers.list_drivers(campaign.now)
    campaign.release_evaluations()
    campaign.run_steps(1)
    assert {(x, 0) for x in values} <= set(list_releases(study))
