"""An ended study's notice names the evaluations that gave no usable score."""

import numpy as np

from blindtune.coordinator.leader.commands import ConfirmStudy, ExtendStudy
from blindtune.schema.study import EndReason
from tests.studies.support import ScriptedCampaign


def test_the_notice_names_the_failures_that_used_up_an_extension():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=2, total_noise=0.01)
    campaign.run_to_end()
    max_epochs = study.progress.assigned_epochs + 20
    campaign.execute_command(ExtendStudy("study", 7, max_epochs=max_epochs))
    campaign.run_to_end(lambda trials: np.ones(len(trials), np.bool_))
    assert study.progress.end_reason == EndReason.MAX_EPOCHS
    failure_count = study.trials.has_failed.sum()
    assert f"failed since the last release: {failure_count}." in campaign.get_notice(study)


def test_the_notice_does_not_report_a_raised_limit_as_reached():
    campaign = ScriptedCampaign()
    study = campaign.create_study(max_epochs=20, total_noise=0.01)
    campaign.run_to_end()
    campaign.execute_command(ConfirmStudy("study", 1, max_epochs=4000))
    campaign.run_to_end()
    notice = campaign.get_notice(study)
    assert "reached max_epochs before the repeats" in notice and "4000" not in notice
