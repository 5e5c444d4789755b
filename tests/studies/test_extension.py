import pytest

from blindtune.coordinator.leader.commands import ExtendStudy
from blindtune.schema.errors import InputError
from blindtune.schema.study import EndReason
from tests.studies.support import ScriptedCampaign
from tests.studies.test_final_result import (
    LINE,
    create_campaign,
    get_recommended_x,
    run_default_study,
)


def test_extension_after_a_plateau_runs_the_remaining_trials():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=60, plateau_trials=5)
    campaign.run_to_end()
    assert study.progress.end_reason == EndReason.PLATEAU

    assert campaign.execute_command(ExtendStudy("study", 60))
    assert not campaign.execute_command(ExtendStudy("study", 60))
    campaign.run_to_end()

    assert (study.progress.end_reason, study.progress.finished_count) == (EndReason.TRIAL_COUNT, 60)


def test_an_extension_that_could_not_confirm_its_trials_is_refused():
    campaign, study = run_default_study(
        lambda x, rungs: 0.2 + 0.2 * x + 0.15 * rungs,
        trial_count=4,
        max_epochs=54,
        enqueued=tuple({"x": index / 20} for index in range(4)),
    )
    max_epochs = study.progress.assigned_epochs + 28
    with pytest.raises(InputError, match=f"at least {max_epochs}"):
        campaign.execute_command(ExtendStudy("study", 12))
    campaign.execute_command(ExtendStudy("study", 12, max_epochs=max_epochs + 3))
    campaign.run_to_end()
    assert get_recommended_x(study) > 0.3 and study.recommendation.confirmation_count


def run_study_without_a_confirmed_baseline():
    campaign = create_campaign(lambda x, rungs: 0.2 + 0.2 * x + 0.15 * rungs)
    study = campaign.create_study(
        search_space=LINE,
        trial_count=5,
        max_epochs=22,
        baseline={"x": 0.001},
        enqueued=tuple({"x": index / 50} for index in range(1, 5)),
        total_noise=0.01,
    )
    campaign.run_to_end(lambda trials: trials.codes[:, 0] == 0.001)
    return campaign, study


def test_an_extension_needs_the_epochs_to_confirm_the_baseline_and_a_candidate():
    campaign, study = run_study_without_a_confirmed_baseline()
    max_epochs = study.progress.assigned_epochs + 19
    with pytest.raises(InputError, match=f"at least {max_epochs}"):
        campaign.execute_command(ExtendStudy("study", 14, max_epochs=max_epochs - 1))
    campaign.execute_command(ExtendStudy("study", 14, max_epochs=max_epochs + 3))
    campaign.run_to_end()
    assert get_recommended_x(study) > 0.2 and study.recommendation.gain
