"""An ended study's notice names the evaluations that gave no usable score."""

import numpy as np

from blindtune.coordinator.api.omissions import list_omissions
from blindtune.coordinator.leader.commands import ExtendStudy
from blindtune.schema.study import EndReason
from tests.studies.support import SPACE, ScriptedCampaign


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


def test_the_notice_names_releases_of_pure_noise():
    campaign = ScriptedCampaign()
    study = campaign.create_study(
        trial_count=4, total_noise=0.01, search_space={"x": SPACE["x"]}, baseline={"x": 1.0}
    )
    campaign.run_to_end()
    assert not any(list_omissions(study))
    study.trials.noise_sds[0] *= 1e5
    study.trials.noise_sds[study.trials.codes[:, 0] == 1] *= 1e5
    assert [sentence for sentence in list_omissions(study) if sentence] == [
        "The baseline has no usable confirmation, and may be better than the result.",
        "Trials whose releases were too noisy to count: 1.",
        "Confirmations whose releases were too noisy to count: 1.",
    ]
