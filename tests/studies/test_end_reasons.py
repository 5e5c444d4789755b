import numpy as np
import pytest

from blindtune.coordinator.leader.commands import ExtendStudy, SetStudyState
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.study import EndReason, StudyState
from tests.studies.support import ScriptedCampaign

SIX_CHOICES = {"x": {"type": "categorical", "choices": list("abcdef")}}


@pytest.mark.parametrize(
    ("fields", "reason"),
    [
        ({}, EndReason.TRIAL_COUNT),
        ({"trial_count": 1}, EndReason.TRIAL_COUNT),
        ({"trial_count": 6, "concurrent_trials": 1}, EndReason.TRIAL_COUNT),
        ({"rung_epochs": (5,)}, EndReason.TRIAL_COUNT),
        ({"sampler": "random"}, EndReason.TRIAL_COUNT),
        ({"trial_count": 900, "max_seconds": 20}, EndReason.MAX_SECONDS),
        ({"trial_count": 900, "max_epochs": 90}, EndReason.MAX_EPOCHS),
        ({"trial_count": 900, "plateau_trials": 15}, EndReason.PLATEAU),
        ({"trial_count": 60, "search_space": SIX_CHOICES}, EndReason.SPACE_EXHAUSTED),
    ],
)
def test_a_study_ends_with_a_confirmed_result_within_its_limits(fields, reason):
    campaign = ScriptedCampaign()
    study = campaign.create_study(**fields)
    campaign.run_to_end()
    assert (study.progress.state, study.progress.end_reason) == (StudyState.COMPLETED, reason)
    assert study.trials.is_confirmation[study.recommendation.trial]
    assert study.spent_precision <= study.precision_budget
    assert study.progress.assigned_epochs <= fields.get("max_epochs", np.inf)
    is_exhaustive = study.progress.finished_count == study.spec.trial_count
    assert is_exhaustive == (reason == EndReason.TRIAL_COUNT)


@pytest.mark.parametrize("trial_count", [5, 200])
def test_a_trainer_that_always_fails_ends_the_study(trial_count):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=trial_count)
    campaign.run_to_end(lambda trials: slice(None))
    assert study.progress.end_reason == EndReason.TRAINER_FAILURES
    assert len(study.trials) <= 30


@pytest.mark.parametrize("trial_count", [6, 200])
def test_unloadable_checkpoints_end_the_study_early(trial_count):
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=trial_count)
    campaign.run_to_end(
        lambda trials: (get_rungs(trials.evaluation_ids) > 0) & ~trials.is_confirmation
    )
    assert study.progress.end_reason == EndReason.CHECKPOINT_FAILURES
    assert len(study.trials) <= 60


def test_a_study_whose_trainers_fail_at_the_last_rungs_does_not_complete():
    campaign = ScriptedCampaign()
    study = campaign.create_study(rung_epochs=(1, 3, 9, 27))
    campaign.run_to_end(lambda trials: get_rungs(trials.evaluation_ids) >= 2)
    assert study.progress.end_reason == EndReason.TRAINER_FAILURES
    assert "9 epochs" in study.progress.end_detail


def test_a_study_completes_although_some_settings_always_fail():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=60)
    campaign.run_to_end(lambda trials: trials.codes[:, 1] > 0.6)
    assert study.progress.state == StudyState.COMPLETED
    assert study.recommendation.confirmation_count
    assert 0 < study.trials.has_failed.sum() <= 40  # Uniform sampling fails 40 times on average.


def test_a_release_after_twenty_failures_lets_the_study_continue():
    campaign = ScriptedCampaign()
    study = campaign.create_study(total_noise=0.2, sampler="random")
    for _ in range(45):
        campaign.open_evaluations()
        campaign.fail_evaluations(campaign.state.evaluations.evaluation_ids[1:].copy())
    assert study.progress.failure_streak >= 20
    campaign.run_to_end()
    assert (study.progress.end_reason, study.progress.finished_count) == (EndReason.TRIAL_COUNT, 30)


def test_a_cancelled_study_prunes_its_waiting_trials_and_keeps_a_provisional_result():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=200)
    campaign.run_steps(6)
    assert study.progress.waiting_count
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    campaign.run_to_end()
    assert study.progress.end_reason == EndReason.CANCELLED
    assert study.recommendation.confirmation_count == 0


def test_an_extended_study_runs_more_trials_and_confirms_again():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=10)
    campaign.run_to_end()
    confirmation_count = study.trials.is_confirmation.sum()
    assert campaign.execute_command(ExtendStudy("study", 40))
    assert not campaign.execute_command(ExtendStudy("study", 40))
    campaign.run_to_end()
    assert (study.progress.end_reason, study.progress.finished_count) == (EndReason.TRIAL_COUNT, 40)
    assert study.trials.is_confirmation.sum() > confirmation_count
    assert study.spec.budget_fraction > study.definition.spec.budget_fraction
