from blindtune.coordinator.leader.commands import ExtendStudy
from blindtune.schema.study import EndReason
from tests.studies.support import ScriptedCampaign


def test_extension_after_a_plateau_runs_the_remaining_trials():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=60, plateau_trials=5)
    campaign.run_to_end()
    assert study.progress.end_reason == EndReason.PLATEAU

    assert campaign.execute_command(ExtendStudy("study", 60))
    assert not campaign.execute_command(ExtendStudy("study", 60))
    campaign.run_to_end()

    assert (study.progress.end_reason, study.progress.finished_count) == (EndReason.TRIAL_COUNT, 60)
