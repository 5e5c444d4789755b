"""A study's budget goes neither to settings that no one requested, nor to a source's again."""

import re

import pytest

from blindtune.coordinator.leader.commands import EnqueueTrials, ExtendStudy
from blindtune.schema.api import StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudyState
from tests.studies.support import ScriptedCampaign

VALUES = [0.125, 0.25]
PARAMS = [{"x": value, "y": 0.5} for value in VALUES]


def list_trial_values(study, first_trial=0):
    trials = study.trials
    return trials.codes[first_trial:, 0][~trials.is_confirmation[first_trial:]].tolist()


def enqueue_with_suggested_limits(campaign):
    """Follow each refusal's advice. Return the limits that the accepted command had."""
    limits = {}
    for _ in range(4):
        try:
            campaign.execute_command(EnqueueTrials("study", PARAMS, **limits))
            return limits
        except StudyConflictError as error:
            option, value = re.search(r"--([a-z-]+) ?(\d*)", str(error)).groups()
            limits[option.replace("-", "_")] = int(value or 1000)
    pytest.fail(f"the command is still refused with {limits}")


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
@pytest.mark.parametrize(
    "limits",
    [
        {"trial_count": 6},
        {"trial_count": 90, "max_epochs": 50},
        {"trial_count": 90, "max_seconds": 9},
        {"trial_count": 90, "plateau_trials": 2},
    ],
    ids=lambda limits: list(limits)[-1],
)
def test_an_ended_study_runs_the_enqueued_configurations_and_no_others(sampler, limits):
    campaign = ScriptedCampaign()
    study = campaign.create_study(sampler=sampler, **limits)
    campaign.run_to_end()
    first_trial = len(study.trials)

    raised_limits = enqueue_with_suggested_limits(campaign)
    campaign.replace_leader()
    campaign.run_to_end()

    assert raised_limits.keys() <= limits.keys() - {"trial_count"}
    assert list_trial_values(study, first_trial) == VALUES
    assert study.progress.state == StudyState.COMPLETED
    assert campaign.execute_command(EnqueueTrials("study", PARAMS)) is None


def test_no_proposal_replaces_an_enqueued_configuration_that_fails():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=6)
    campaign.run_to_end()
    first_trial = len(study.trials)
    campaign.execute_command(EnqueueTrials("study", PARAMS))
    campaign.run_to_end(lambda trials: trials.codes[:, 0] == VALUES[0])
    assert list_trial_values(study, first_trial) == VALUES
    assert '{"x":0.125,"y":0.5}. Enqueue them again' in campaign.get_notice(study)

    campaign.execute_command(EnqueueTrials("study", PARAMS))
    campaign.run_to_end()
    assert list_trial_values(study, first_trial) == [*VALUES, VALUES[0]]
    assert "Enqueue" not in (campaign.get_notice(study) or "")


def test_a_running_study_without_a_free_trial_gets_its_limit_with_the_configurations():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=4)
    campaign.open_evaluations()
    assert enqueue_with_suggested_limits(campaign) == {"trial_count": 6}
    campaign.run_to_end()
    assert list_trial_values(study)[4:] == VALUES


def test_an_extension_lets_the_search_propose_again():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=4)
    campaign.run_to_end()
    campaign.execute_command(EnqueueTrials("study", PARAMS[:1]))
    campaign.execute_command(EnqueueTrials("study", PARAMS))
    assert study.spec.trial_count == 6
    campaign.execute_command(ExtendStudy("study", 9))
    campaign.run_to_end()
    values = list_trial_values(study)
    assert (values[4:6], len(values)) == (VALUES, 9)


def test_an_extension_continues_a_study_that_was_given_trials_after_its_plateau():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=60, plateau_trials=2, sampler="random")
    campaign.run_to_end()
    for command in (EnqueueTrials("study", [{"x": 1.0, "y": 0.5}]), ExtendStudy("study", 60)):
        assert study.progress.started_count < 60
        campaign.execute_command(command)
        campaign.run_to_end()
    assert study.progress.started_count == 60


@pytest.mark.parametrize("limit", [{"trial_count": 29}, {"max_epochs": 10**6}])
def test_enqueueing_lowers_no_limit(limit):
    campaign = ScriptedCampaign()
    campaign.create_study(trial_count=30)
    with pytest.raises(InputError, match="would lower"):
        campaign.execute_command(EnqueueTrials("study", PARAMS, **limit))


@pytest.mark.parametrize("sampler", ["gaussian_process", "random"])
def test_a_chain_of_warm_starts_with_one_seed_repeats_no_configuration(sampler):
    campaign, values = ScriptedCampaign(), []
    for name, sources in (("a", None), ("b", "a"), ("c", "b"), ("d", ("a", "b"))):
        study = campaign.create_study(name, trial_count=8, sampler=sampler, warm_start=sources)
        campaign.run_to_end()
        values += list_trial_values(study)
    assert len(set(values)) == len(values) == 32
