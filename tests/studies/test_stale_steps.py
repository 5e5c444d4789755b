"""Steps that were advised before a release do not hold back those that use it."""

from tests.studies.support import ScriptedCampaign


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
