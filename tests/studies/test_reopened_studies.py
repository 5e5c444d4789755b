"""Commands that run an ended study again, which may be archived and has returned its share."""

import pytest

from blindtune.coordinator.leader.commands import CreateStudy, EnqueueTrials
from blindtune.coordinator.runtime.snapshot_archive import FileArchive, capture_ended_studies
from blindtune.protocol import records
from blindtune.schema.api import StudyConflictError
from blindtune.schema.study import EndReason, StudySpec
from tests.studies.support import SPACE, ScriptedCampaign

PARAMS = {"x": 0.61, "y": 0.5}


@pytest.fixture
def campaign(tmp_path):
    campaign = ScriptedCampaign()
    fields = {"trial_count": 40, "plateau_trials": 2, "sampler": "random", "budget_fraction": 0.5}
    study = campaign.create_study(**fields)
    campaign.run_to_end()
    assert study.progress.end_reason == EndReason.PLATEAU
    campaign.state.archive = archive = FileArchive(tmp_path, tmp_path / "log")
    (ended,) = capture_ended_studies(campaign.state)
    campaign.state.archive_studies({0: archive.write_study(ended)})
    return campaign


def assert_enqueued_trial_runs(campaign):
    campaign.run_to_end()
    trials = campaign.state.studies[0].trials
    assert trials.codes[trials.enqueued_index == 0].tolist() == [[*PARAMS.values()]]


def test_enqueue_with_the_present_trial_count_runs_an_archived_study(campaign):
    campaign.execute_command(EnqueueTrials("study", [PARAMS], trial_count=40))
    assert_enqueued_trial_runs(campaign)


def test_a_format_5_record_that_enqueues_into_an_archived_study_runs_it(campaign):
    codes = campaign.state.studies[0].space.encode_params([PARAMS]).ravel()
    campaign.log_event(records.TrialsEnqueued(0, codes))
    assert_enqueued_trial_runs(campaign)


def test_enqueue_raises_the_limits_although_its_configurations_were_tried(campaign):
    study = campaign.state.studies[0]
    params = study.space.decode_params(study.trials.codes[:1])
    assert campaign.execute_command(EnqueueTrials("study", params)) is None
    campaign.execute_command(command := EnqueueTrials("study", params, trial_count=45))
    campaign.run_to_end()
    assert study.progress.finished_count == 45
    assert campaign.execute_command(command) is None


def test_enqueue_with_the_present_trial_count_needs_a_free_share(campaign):
    spec = StudySpec(
        name="other", trainer="net", search_space=SPACE, trial_count=30, budget_fraction=0.6
    )
    campaign.execute_command(CreateStudy(spec))
    with pytest.raises(StudyConflictError, match="that other studies have left"):
        campaign.execute_command(EnqueueTrials("study", [PARAMS], trial_count=40))
